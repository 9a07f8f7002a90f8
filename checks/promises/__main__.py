"""Checks real runs against the core's promises. Needs Linux, root, `unshare`, `ip`, `ss`, `tc` and `nft`."""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import load
from lab import Inconclusive, Lab, tool
from scenarios import SCENARIOS

UNSHARE = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
# The shell stays as process 1, to reap orphans.
REAPER = ["bash", "-c", '"$@"; exit', "reaper"]


def inside(binary: str, case: str) -> None:
    """Runs one case in the working folder, and prints its result."""
    if os.getppid() != 1 or os.getpid() != 2:
        sys.exit("--inside is only for a case's own namespaces")
    tool("ip", "link", "set", "lo", "up")
    os.environ.update(OFFSHOOT_TOKEN=os.urandom(16).hex(), OFFSHOOT_SCRATCH=os.path.abspath("scratch"))
    lab, skipped = Lab(binary), ""
    try:
        if case.isdigit():
            load.run(lab, int(case))
        else:
            SCENARIOS[case](lab)
    except Inconclusive as reason:
        skipped = str(reason)
    except subprocess.TimeoutExpired as error:
        lab.require("CORE-15", False, str(error))
    print(json.dumps({"broken": lab.broken, "faults": lab.faults, "skipped": skipped}))


def outside(binary: str, case: str) -> Counter[str]:
    """Runs one case in namespaces of its own. Its folder is kept if it breaks a promise."""
    folder, began = tempfile.mkdtemp(prefix=f"promises-{case}-"), time.monotonic()
    command = [*UNSHARE, *REAPER, sys.executable, str(Path(__file__).resolve()), "--binary", binary, "--inside", case]
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True)
    crashed = {"broken": [f"the check itself failed: {done.stderr[-600:]}"], "faults": [], "skipped": ""}
    result = crashed if done.returncode else json.loads(done.stdout)
    verdict = "broken" if result["broken"] else "skipped" if result["skipped"] else "held"
    detail = "\n    ".join([folder, *result["broken"][:5]]) if result["broken"] else result["skipped"]
    print(f"{case} {verdict} in {time.monotonic() - began:.0f} s {detail}", flush=True)
    if not result["broken"]:
        shutil.rmtree(folder)
    return Counter([verdict, *result["faults"]])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/offshoot", type=os.path.abspath)
    parser.add_argument("--runs", type=int, default=12, help="how many random programs to run")
    parser.add_argument("--seed", type=int, default=1, help="the first one's seed")
    parser.add_argument("--scenarios", nargs="*", choices=SCENARIOS, default=list(SCENARIOS), metavar="NAME")
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=float("inf"), help="start no case after this long")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        inside(options.binary, options.inside)
        return 0
    deadline = time.monotonic() + options.seconds

    def run(case: str) -> Counter[str]:
        return outside(options.binary, case) if time.monotonic() < deadline else Counter()

    cases = [*options.scenarios, *map(str, range(options.seed, options.seed + options.runs))]
    with ThreadPoolExecutor(options.jobs) as pool:
        totals = sum(pool.map(run, cases), Counter[str]())
    print(", ".join(f"{count} {name}" for name, count in sorted(totals.items())))
    return 1 if totals["broken"] or not totals["held"] else 0


if __name__ == "__main__":
    sys.exit(main())
