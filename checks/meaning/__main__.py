"""Compares the binary with an independent interpreter, on random programs. See README.md."""

import argparse
import os
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from binary import Binary
from setting import FEATURES
from trial import Finding, Trial

MEMORY_DISK = Path("/dev/shm")


def seed_range(text: str) -> range:
    start, _, end = text.partition("..")
    return range(int(start), int(end) if end else int(start) + 1)


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 checks/meaning",
        description=__doc__,
        epilog="features:\n" + "\n".join(f"  {name:16} {what}" for name, what in FEATURES.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    scratch = MEMORY_DISK if MEMORY_DISK.is_dir() else Path(tempfile.gettempdir())
    parser.add_argument("--binary", type=Path, default=Path("target/debug/offshoot"))
    parser.add_argument("--seeds", type=seed_range, default=range(500), help="one seed, or a range such as 0..500")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--without", nargs="+", choices=FEATURES, default=[], metavar="FEATURE")
    parser.add_argument("--shrink", type=int, default=3, metavar="N", help="shrink and show the first N differences")
    parser.add_argument("--scratch", type=Path, default=scratch, help="where the programs run")
    return parser.parse_args()


def main() -> int:
    chosen = options()
    trial = Trial(Binary(chosen.binary.resolve(), chosen.scratch.resolve()), frozenset(FEATURES) - set(chosen.without))
    findings: list[Finding] = []
    totals: Counter[str] = Counter()
    started = time.monotonic()
    with ProcessPoolExecutor(chosen.jobs) as pool:
        for expected, finding in pool.map(trial.run, chosen.seeds):
            totals.update(failing=expected.exit_code, commands=len(expected.commands), outputs=len(expected.outputs))
            if finding:
                print(finding.headline()[:200], flush=True)
                findings.append(finding)
        seconds = time.monotonic() - started
        for finding in pool.map(trial.shrink, findings[: chosen.shrink]):
            print(finding.report(), flush=True)
    print(
        f"{len(findings)} of {len(chosen.seeds)} programs differ, in {seconds:.1f} s. {totals['failing']} are meant "
        f"to fail. They have {totals['commands']} commands and {totals['outputs']} outputs."
    )
    return 1 if findings else 0


if __name__ == "__main__":
    sys.exit(main())
