"""Runs random refactorings of a gate. Each must be refused, or keep its `once` command from starting."""

import argparse
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from programs import EXCUSED, HEAD, program, with_main

# A slow machine can only hide an open gate, and never make one.
CHECK_TENTHS = 10
HANG_SECONDS = 300
REFUSALS = ("`once` command could start", "`after` passes over")
WRONG = ("opens", "hangs", "breaks")


def verdict(binary: Path, text: str, options: list[str], tenths: int = CHECK_TENTHS) -> str:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "p.flow").write_text(HEAD % (folder, tenths) + text)
        command = [str(binary), "run", "-q", "p.flow", *options]
        try:
            ended = subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=HANG_SECONDS)
        except subprocess.TimeoutExpired:
            return "hangs"
        if ended.returncode == 2:
            return "refused" if any(words in ended.stderr for words in REFUSALS) else "invalid"
        if ended.returncode == 1:
            return "opens" if Path(folder, "deployed").exists() else "waits"
        # Nothing needed the check, as in a branch that wasn't taken.
        return "passes" if ended.returncode == 0 else "breaks"


def seed_range(text: str) -> range:
    start, _, end = text.partition("..")
    return range(int(start), int(end) if end else int(start) + 1)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 checks/gates", description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/debug/offshoot"))
    parser.add_argument("--seeds", type=seed_range, default=range(400), help="one seed, or a range such as 0..400")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--show", nargs="+", default=[], metavar="VERDICT", help="also print the programs with these")
    options = parser.parse_args()
    binary, totals = options.binary.resolve(), Counter[str]()

    with ThreadPoolExecutor(options.jobs) as pool:
        verdicts = pool.map(lambda seed: verdict(binary, *program(seed)), options.seeds)
        for seed, got in zip(options.seeds, verdicts, strict=True):
            totals[got] += 1
            if got in (*WRONG, *options.show):
                text, words = program(seed)
                print(f"seed {seed} {got}:", *words, text, end="")
    print(", ".join(f"{got}: {count}" for got, count in totals.most_common()))

    if verdict(binary, with_main(EXCUSED), [], tenths=5 * HANG_SECONDS) != "opens":
        sys.exit("the check didn't see a gate that `beside` leaves open")
    if len(options.seeds) >= 100 and totals["waits"] < len(options.seeds) / 8:
        sys.exit("too few programs compile")
    return int(any(totals[got] for got in WRONG))


sys.exit(main())
