"""Changes the recovery code in small ways, one at a time, and says which changes the simulator's tests miss."""

import argparse
import json
import shutil
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from random import Random

import sites
from sites import Mutant
from trials import judge, survey
from workshop import CORE, PROJECT, Workshop

# The files that decide what is saved, replayed, rolled back, replaced or acknowledged.
RECOVERY = [
    *(f"checkpoints/{name}.rs" for name in ("mod", "cuts", "store", "uncaught")),
    *(f"coordinator/{name}.rs" for name in ("ledger", "once", "roster")),
    *(f"execution/{name}.rs" for name in ("recovery", "groups", "staging", "flush", "guests", "hand_offs", "failing")),
    *(f"execution/{name}.rs" for name in ("node", "each", "each/joining", "copies", "settled")),
    *(f"streams/{name}.rs" for name in ("repair", "reading", "receiving", "sending", "routing", "settled")),
    *(f"placement/{name}.rs" for name in ("hand_offs", "leasing", "moving")),
    *(f"placement/lease/{name}.rs" for name in ("asks", "children", "held", "mod", "root_clock", "tree")),
]
SUITES = ("offshoot_core", "stories", "seeds")
LIST = "mutants.json"


def sample(seed: int, count: int) -> list[Mutant]:
    """A mutant's place in the draw depends only on its own code, so the sample outlasts edits elsewhere."""
    mutants = [mutant for file in RECOVERY for mutant in sites.find(PROJECT / CORE, file)]
    print(f"Drawing {count} of {len(mutants)} mutants", file=sys.stderr)
    return sorted(mutants, key=lambda mutant: _rank(seed, mutant))[:count]


def _rank(seed: int, mutant: Mutant) -> float:
    return Random(f"{seed} {mutant.file} {mutant.change} {mutant.code}").random()


def prepare(folder: Path, mutants: dict[int, Mutant]) -> None:
    workshop = Workshop(folder / "workshop")
    built = workshop.build(mutants)
    for suite in SUITES:
        shutil.copy(workshop.binaries[suite], folder / suite)
    (folder / LIST).write_text(json.dumps({number: str(mutant) for number, mutant in built.items()}))


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 checks/mutants", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=200)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--folder", type=Path, default=PROJECT / "target/mutants", help="for what is built")
    parser.add_argument("--step", choices=("build", "test"), help="do only this, as when other machines test")
    parser.add_argument("--share", default="1/1", metavar="I/N", help="test only this share of the mutants")
    parser.add_argument("--only", type=Path, metavar="FILE", help="test only the mutants that an earlier output lists")
    parser.add_argument("--suites", nargs="+", choices=SUITES, default=list(SUITES))
    arguments = parser.parse_args()

    folder = arguments.folder.resolve()
    if arguments.step != "test":
        prepare(folder, dict(enumerate(sample(arguments.seed, arguments.count))))
    if arguments.step == "build":
        return 0
    share, shares = map(int, arguments.share.split("/"))
    mutants = {int(number): text for number, text in json.loads((folder / LIST).read_text()).items()}
    mutants = {number: text for number, text in mutants.items() if number % shares == share - 1}
    if arguments.only:
        listed = arguments.only.read_text()
        mutants = {number: text for number, text in mutants.items() if text.partition(": ")[2] + "\n" in listed}
    verdicts: Counter[str] = Counter()
    with ThreadPoolExecutor(arguments.jobs) as pool:
        tests = survey([folder / suite for suite in arguments.suites], pool)
        trials = {pool.submit(judge, tests, number): number for number in mutants}
        for trial in as_completed(trials):
            verdict, test = trial.result()
            print(f"{verdict}{test and f' ({test})'}: MUTANT={trials[trial]} {mutants[trials[trial]]}", flush=True)
            verdicts[verdict] += 1
    print(f"Of {len(mutants)}:", ", ".join(f"{count} {verdict}" for verdict, count in verdicts.most_common()))
    return 0


sys.exit(main())
