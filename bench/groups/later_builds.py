"""ripgrep is built with one line changed, after a branch that added a file, by a step and in a kept checkout."""

import json
import os
import shutil
import subprocess
import time
from functools import partial
from pathlib import Path

from harness import checks
from harness.rows import Figure, Row, Samples
from harness.run import start
from harness.trial import Trial, temporary_folder

VERSION, JOBS = "15.1.0", 8
MANIFEST = f"""[package]
name = "fetcher"
edition = "2021"
[lib]
path = "lib.rs"
[dependencies]
ripgrep = "={VERSION}"
[workspace]
resolver = "3"
"""
PROGRAM = """treatment main(source: String, script: String, out: String) {
    exec(["sh", "-ec", script], files: read_files("{source}/**"), cache_folders: ["target"]) on engine() | write(out)
}"""
MAIN, OPENING = "crates/core/main.rs", "fn main() -> ExitCode {"


def fetch(folder: Path) -> Path:
    """Gives the sources, with all that they need in cargo's own cache."""
    folder.mkdir()
    (folder / "Cargo.toml").write_text(MANIFEST)
    (folder / "lib.rs").touch()
    subprocess.run(
        ["cargo", "vendor", "--quiet", "--respect-source-config"], cwd=folder, check=True, capture_output=True
    )
    source = folder / "vendor/ripgrep"
    with (source / "Cargo.toml").open("a") as manifest:
        manifest.write("\n[workspace]\n")
    subprocess.run(["cargo", "fetch", "--quiet"], cwd=source, check=True)
    return source


def check_out(folder: Path, original: str, line: str, has_new_file: bool) -> None:
    """The program is to print `line`, and end."""
    said, added = json.dumps(line), folder / "crates/core/added.rs"
    added.unlink(missing_ok=True)
    if has_new_file:
        added.write_text(said)
        said = 'include!("added.rs")'
    edit = f'{OPENING} if std::env::args().len() == 1 {{ print!("{{}}", {said}); return ExitCode::SUCCESS; }}'
    (folder / MAIN).write_text(original.replace(OPENING, edit))


def measure(profile: str, trial: Trial) -> Samples:
    source = trial.once(fetch, trial.disk / "ripgrep")
    homes = {f"{it.upper()}_HOME": str(Path.home() / f".{it}") for it in ("cargo", "rustup")}
    script = " ".join(f"{name}='{os.environ.get(name, usual)}'" for name, usual in homes.items())
    script += f" cargo run --quiet --offline --jobs {JOBS} --profile {profile} --target-dir target"
    with temporary_folder(trial.disk) as folder:
        given, kept = (shutil.copytree(source, folder / name) for name in ("given", "kept"))
        program, original = folder / "build.flow", (source / MAIN).read_text()
        program.write_text(PROGRAM)
        flags = ["--cache", str(folder / "cache"), "--scratch", str(folder / "scratch")]

        def build(line: str, has_new_file: bool) -> tuple[float, float]:
            for checkout in (given, kept):
                check_out(checkout, original, line, has_new_file)
            with start(trial, program, *flags, source=given, script=script) as run:
                run.finish()
                checks.check_bytes(run.out, line.encode())
            began = time.monotonic()
            subprocess.run(trial.pinned("sh", "-ec", script), cwd=kept, check=True, capture_output=True)
            return run.seconds, time.monotonic() - began

        first, pairs = build("first", False), []
        for number in range(trial.scaled(3, 1)):
            build(f"branch {number}", True)
            pairs.append(build(f"main {number}", False))
    return {
        "s, from nothing": first[0],
        "s": [ours for ours, _ in pairs],
        "s, a kept checkout": [theirs for _, theirs in pairs],
        "÷ a kept checkout": [ours / theirs for ours, theirs in pairs],
    }


FIGURES = [*map(Figure, ["s, from nothing", "s", "s, a kept checkout"]), Figure("÷ a kept checkout", target=1.1)]
ROWS = [
    Row(
        f"later-cargo-{it}",
        f"ripgrep's {it} build, with branches interleaved (needs cargo)",
        partial(measure, it),
        FIGURES,
    )
    for it in ("release", "dev")
]
