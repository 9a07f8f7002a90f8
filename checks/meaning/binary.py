"""Runs a program on the real binary, in a folder of its own, and sees what it did."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

from generator import Program
from interpreter import MAIN
from values import Outcome

MODES = {"single": ["--single"], "handed-off": ["--delay", "0..0.02"]}
# The value of `at`, with which every path starts, as the interpreter sees it.
PREFIX = "p"
TIMEOUT_SECONDS = 30
HUNG = -1


@dataclass(frozen=True)
class Binary:
    path: Path
    scratch: Path

    def run(self, program: Program, mode: str, seed: int) -> Outcome:
        with TemporaryDirectory(prefix="meaning-", dir=self.scratch, ignore_cleanup_errors=True) as name:
            folder = Path(name)
            for path, source in program.sources.items():
                (folder / path).write_text(source)
            command = [str(self.path), "run", MAIN, f"at={folder / PREFIX}", *arguments(program), *MODES[mode]]
            command += ["--seed", str(seed), "--quiet", "--state", "state", "--scratch", str(folder / "scratch")]
            try:
                ended = subprocess.run(
                    command,
                    cwd=folder,
                    stdin=subprocess.DEVNULL,
                    capture_output=True,
                    timeout=TIMEOUT_SECONDS,
                    check=False,
                )
                outcome = Outcome(ended.returncode, message=ended.stderr.decode(errors="replace"))
            except subprocess.TimeoutExpired:
                outcome = Outcome(HUNG, message=f"It had not ended after {TIMEOUT_SECONDS} s.")
            outcome.outputs = {path.name: path.read_text() for path in folder.glob(f"{PREFIX}*.out")}
            outcome.commands = {f"{path.name} {n}" for path in folder.glob("*.ran") for n in path.read_text().split()}
            return outcome


def arguments(program: Program) -> list[str]:
    return [f"{name}={json.dumps(value)}" for name, value in program.arguments.items()]
