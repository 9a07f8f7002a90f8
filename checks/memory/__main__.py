"""Checks that every engine keeps to --memory, on random programs that are wide and nested. See docs/limits.md."""

import argparse
import hashlib
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import main_job
import watch
from programs import INPUT, LIBRARY, Program, generate, storm

PATIENCE_SECONDS = 600
# With this much, little waits or spills, so the outputs show whether that changes anything.
AMPLE_MEMORY_MIB = 2 << 10


def seed_range(text: str) -> range:
    start, _, end = text.partition("..")
    return range(int(start), int(end) if end else int(start) + 1)


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 checks/memory", description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/debug/offshoot"))
    parser.add_argument("--seeds", type=seed_range, default=range(100), help="one seed, or a range such as 0..100")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--mib", type=int, default=300, help="how much data a program's items have between them")
    parser.add_argument("--storms", action="store_true", help="make storms of items that read a file, and wait")
    parser.add_argument("--builds", type=int, help="run the main job's shape at this size, and at a tenth of it")
    parser.add_argument("--show", action="store_true", help="print the programs, and run nothing")
    return parser.parse_args()


def attempt(binary: Path, program: Program, memory_mib: int) -> tuple[watch.Ending, str]:
    """With a digest of all that it wrote."""
    with tempfile.TemporaryDirectory(prefix="offshoot-memory-") as name:
        folder = Path(name)
        (folder / "p.flow").write_text(program.text)
        (folder / "input").write_bytes(INPUT)
        arguments = ["p.flow", "-q", "--state", "state", "--scratch", name, "--memory", f"{memory_mib}MiB"]
        ending = watch.run(binary, arguments + program.options, folder, PATIENCE_SECONDS)
        written = hashlib.sha256()
        for path in sorted([*folder.glob("digest"), *folder.glob("parts/*")]):
            written.update(path.name.encode() + path.read_bytes())
        return ending, written.hexdigest()


def check(binary: Path, seed: int, program: Program) -> bool:
    ending, written = attempt(binary, program, program.memory_mib)
    ample, expected = attempt(binary, program, AMPLE_MEMORY_MIB)
    faults = [f"exit {it.exit_code}: {it.errors.strip()[:300]}" for it in (ending, ample) if it.exit_code != 0]
    if not faults and written != expected:
        faults.append("the outputs differ")
    if not 0 < ending.peak_mib <= program.memory_mib:
        faults.append("over its limit")
    summary = (
        f"seed {seed}: {ending.peak_mib:.0f} of {program.memory_mib} MiB in {ending.seconds:.1f} s, "
        f"and with ample memory {ample.peak_mib:.0f} MiB in {ample.seconds:.1f} s"
    )
    print(". ".join([summary, *faults]), flush=True)
    return not faults


def main() -> int:
    chosen = options()
    if chosen.builds:
        binary = chosen.binary.resolve()
        kept = [main_job.check(binary, chosen.builds, memory_mib, PATIENCE_SECONDS) for memory_mib in (64, 256)]
        return 0 if all(kept) else 1
    make = storm if chosen.storms else generate
    if chosen.show:
        for seed in chosen.seeds:
            print(f"# seed {seed}", make(seed, chosen.mib).text.removeprefix(LIBRARY))
        return 0
    with ThreadPoolExecutor(chosen.jobs) as pool:
        binary = chosen.binary.resolve()
        passed = list(pool.map(lambda seed: check(binary, seed, make(seed, chosen.mib)), chosen.seeds))
    print(f"{passed.count(False)} of {len(passed)} programs fail")
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
