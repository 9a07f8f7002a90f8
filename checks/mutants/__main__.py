"""Changes the recovery code in small ways, one at a time, and says which changes the simulator's tests miss."""

import argparse
import os
import signal
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import sites
from sites import Mutant
from workshop import CORE, PROJECT, Workshop

# The files that decide what is saved, replayed, rolled back, replaced or acknowledged.
RECOVERY = [
    *(f"checkpoints/{name}.rs" for name in ("mod", "cuts", "store", "uncaught")),
    *(f"coordinator/{name}.rs" for name in ("ledger", "once", "roster")),
    *(f"execution/{name}.rs" for name in ("recovery", "groups", "staging", "flush", "guests", "hand_offs", "failing")),
    *(f"execution/{name}.rs" for name in ("node", "each", "each/joining", "copies", "settled")),
    *(f"streams/{name}.rs" for name in ("repair", "reading", "receiving", "sending", "routing", "settled")),
    *(f"placement/{name}.rs" for name in ("hand_offs", "lease", "leasing", "moving")),
]
# The quickest first.
SUITES = ("stories", "seeds")
# Far above what the tests need. A mutant that passes either is caught. Time on the clock would depend on the load.
CPU_SECONDS_MAX = 600
MEMORY_BYTES_MAX = 4 << 30


def sample(seed: int, count: int) -> list[Mutant]:
    """A mutant's place in the draw depends only on its own code, so the sample outlasts edits elsewhere."""
    mutants = [mutant for file in RECOVERY for mutant in sites.find(PROJECT / CORE, file)]
    print(f"Drawing {count} of {len(mutants)} mutants", file=sys.stderr)
    return sorted(mutants, key=lambda mutant: _rank(seed, mutant))[:count]


def _rank(seed: int, mutant: Mutant) -> float:
    return Random(f"{seed} {mutant.file} {mutant.change} {mutant.code}").random()


def passes(command: list[str], mutant: int | None) -> bool:
    limited = [
        "prlimit",
        f"--as={MEMORY_BYTES_MAX}",
        f"--cpu={CPU_SECONDS_MAX}",
        "--core=0",
        *command,
    ]
    environment = os.environ | {"MUTANT": str(mutant), "RUST_BACKTRACE": "0"}
    with subprocess.Popen(
        limited, env=environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, process_group=0
    ) as process:
        assert process.stdout
        # A test program would go on to its other tests.
        if any(line.endswith(b"FAILED\n") for line in process.stdout):
            os.killpg(process.pid, signal.SIGKILL)
    return process.returncode == 0


def judge(workshop: Workshop, mutant: int | None, suites: list[str], more_seeds: int) -> str:
    for suite in suites:
        if not passes([workshop.binaries[suite], "--test-threads=1"], mutant):
            return f"caught by {suite}"
    campaign = [workshop.binaries["offshoot-sim"], f"--seeds=1000000..{1000000 + more_seeds}", "--size=8", "--jobs=1"]
    return "missed, and breaks a promise" if more_seeds and not passes(campaign, mutant) else "survived"


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 checks/mutants", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=200)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--folder", type=Path, default=PROJECT / "target/mutants", help="for the scratch copy")
    parser.add_argument("--only", type=Path, metavar="FILE", help="try only the mutants that an earlier output lists")
    parser.add_argument("--suites", nargs="+", choices=SUITES, default=list(SUITES))
    parser.add_argument("--more-seeds", type=int, default=0, metavar="N", help="then give survivors this many more")
    arguments = parser.parse_args()

    workshop = Workshop(arguments.folder.resolve())
    mutants = workshop.build(dict(enumerate(sample(arguments.seed, arguments.count))))
    if arguments.only:
        listed = arguments.only.read_text()
        mutants = {
            number: mutant for number, mutant in mutants.items() if f": {mutant.change}: {mutant.code}\n" in listed
        }
    verdicts: Counter[str] = Counter()
    with ThreadPoolExecutor(arguments.jobs) as pool:
        results = pool.map(
            lambda number: judge(workshop, number, arguments.suites, arguments.more_seeds), [None, *mutants]
        )
        if next(results) != "survived":
            pool.shutdown(cancel_futures=True)
            sys.exit("the tests fail without any mutant")
        for (number, mutant), verdict in zip(mutants.items(), results, strict=True):
            print(f"{verdict}: MUTANT={number} {mutant}", flush=True)
            verdicts[verdict] += 1
    print(
        f"Of {len(mutants)} that compile:", ", ".join(f"{count} {verdict}" for verdict, count in verdicts.most_common())
    )
    return 0


sys.exit(main())
