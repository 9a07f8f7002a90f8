"""A scratch copy of the project, with many mutants built into one set of binaries."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import sites
from sites import Mutant

PROJECT = Path(__file__).resolve().parents[2]
CORE = Path("crates/core/src")
# Quick to build and to run, with the checks that tests have.
_PROFILE = {
    "LTO": "off",
    "CODEGEN_UNITS": "16",
    "OPT_LEVEL": "2",
    "STRIP": "true",
    "DEBUG_ASSERTIONS": "true",
    "OVERFLOW_CHECKS": "true",
}


class Workshop:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        # The test programs, by name.
        self.binaries: dict[str, str] = {}
        listed = subprocess.check_output(["git", "ls-files", "-co", "--exclude-standard"], cwd=PROJECT, text=True)
        shutil.rmtree(folder / "crates", ignore_errors=True)
        for name in (name for name in listed.splitlines() if (PROJECT / name).is_file()):
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy2(PROJECT / name, folder / name)

    def build(self, mutants: dict[int, Mutant]) -> dict[int, Mutant]:
        """Gives those that compile."""
        files = {mutant.file for mutant in mutants.values()}
        originals = {file: (self.folder / CORE / file).read_bytes() for file in files}
        with open(self.folder / CORE / "lib.rs", "a") as root:
            root.write(sites.SUPPORT)
        while True:
            for file, source in originals.items():
                own = {number: mutant for number, mutant in mutants.items() if mutant.file == file}
                (self.folder / CORE / file).write_bytes(sites.apply(source, own))
            if not (places := self._compile()):
                return mutants
            sound = {n: mutant for n, mutant in mutants.items() if (str(CORE / mutant.file), mutant.line) not in places}
            if len(sound) == len(mutants):
                raise RuntimeError(f"no mutant explains the errors at {sorted(places)}")
            mutants = sound

    def _compile(self) -> set[tuple[str, int]]:
        """Gives the lines that errors name."""
        environment = os.environ | {f"CARGO_PROFILE_RELEASE_{name}": value for name, value in _PROFILE.items()}
        command = [
            "cargo",
            "test",
            "--release",
            "--no-run",
            "-p",
            "offshoot-sim",
            "-p",
            "offshoot-core",
            "--tests",
            "--message-format=json",
        ]
        environment["CARGO_TARGET_DIR"] = str(self.folder / "target")
        done = subprocess.run(command, cwd=self.folder, env=environment, capture_output=True, text=True, check=False)
        places = set()
        for message in map(json.loads, done.stdout.splitlines()):
            if message["reason"] == "compiler-message" and message["message"]["level"] == "error":
                for span in message["message"]["spans"]:
                    places |= {(span["file_name"], line) for line in range(span["line_start"], span["line_end"] + 1)}
            elif message.get("executable") and message["profile"]["test"]:
                self.binaries[message["target"]["name"]] = message["executable"]
        if done.returncode and not places:
            raise RuntimeError(done.stderr)
        return places
