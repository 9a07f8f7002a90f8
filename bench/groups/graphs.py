"""Build graphs that are known only at run time, and a pool that the levels of a recursion share."""

import hashlib
import json
import random
from dataclasses import asdict, dataclass
from functools import partial
from pathlib import Path

from harness.failure import require
from harness.rows import Figure, Row, Samples, limit
from harness.run import start
from harness.trial import Trial

PRODUCT_BYTES = 100_000
DELAY_SECONDS = 3
LONGEST_DELAY_SECONDS = 20


@dataclass(frozen=True)
class Package:
    name: str
    needs: list[str]
    seconds: float


def random_graph(count: int, levels: int, seconds: float) -> list[Package]:
    """Each package needs one of the level below and up to two of any lower one, and takes 0.3 to 1.7 times `seconds`."""
    dice, packages = random.Random(count), []
    layers = [[f"p{n}" for n in range(count) if n * levels // count == level] for level in range(levels)]
    for level, names in enumerate(layers):
        lower = [name for layer in layers[:level] for name in layer]
        for name in names:
            needs = {dice.choice(layers[level - 1]), dice.choice(lower), dice.choice(lower)} if level else set()
            packages.append(Package(name, sorted(needs), round(dice.uniform(0.3, 1.7) * seconds, 2)))
    return packages


def critical_path(packages: list[Package]) -> float:
    ends: dict[str, float] = {}
    for package in packages:
        ends[package.name] = package.seconds + max((ends[name] for name in package.needs), default=0)
    return max(ends.values())


def check_products(packages: list[Package], out: Path) -> None:
    for package in packages:
        digest = hashlib.sha256(b"".join((out / name).read_bytes() for name in package.needs)).hexdigest()
        require((out / package.name).read_bytes().startswith(digest.encode()), f"{package.name} had other inputs")


def build(trial: Trial, packages: list[Package], flags: list[str], size: int, slots: int) -> tuple[float, float]:
    """Gives the run's seconds and its engines'."""
    source = trial.fast / "packages.jsonl"
    source.write_text("".join(json.dumps(asdict(package)) + "\n" for package in reversed(packages)))
    given = {"source": source, "bytes": PRODUCT_BYTES, "width": len(packages), "size": size, "slots": slots}
    with start(trial, "packages", "--no-cache", *flags, parameters=given) as run:
        end = run.finish()
        check_products(packages, run.out)
        require(len(run.events("command_started")) == len(packages) + 1, "a package was built twice")
        return run.seconds, end["engine_seconds"]


def graph(trial: Trial, count: int, levels: int, seconds: float, size: int, slots: int = 1) -> Samples:
    packages = random_graph(trial.scaled(count, min(count, 60)), levels, trial.scaled(seconds, 0.1))
    path, longest = critical_path(packages), trial.scaled(LONGEST_DELAY_SECONDS, 1)
    prompt, _ = build(trial, packages, [], size, slots)
    delayed, used = build(trial, packages, ["--delay", f"0.5..{longest}"], size, slots)
    return {
        "s of the critical path": path,
        "÷ the critical path": prompt / path,
        "s with slow starts": delayed,
        "less one wait, ÷ the critical path": (delayed - longest) / path,
        "engine-seconds with slow starts": used,
    }


def refine(trial: Trial, *flags: str) -> tuple[float, int]:
    with start(trial, "refinement", "--no-cache", *flags, clips=4, levels=4, size=2) as run:
        run.finish()
        require(run.out.read_text() == "line\n" * 16, "a level is missing")
        return run.seconds, len({engine["engine"] for engine in run.engines()})


def named_pool(trial: Trial) -> Samples:
    (prompt, _), (delayed, engines) = refine(trial), refine(trial, "--delay", f"{DELAY_SECONDS}..{DELAY_SECONDS}")
    return {"s with no delay": prompt, "waits for engines": (delayed - prompt) / DELAY_SECONDS, "engines": engines}


GRAPH = [
    Figure("s of the critical path"),
    Figure("÷ the critical path", target=1.05),
    Figure("s with slow starts"),
    limit("less one wait, ÷ the critical path", 1.05),
    Figure("engine-seconds with slow starts"),
]
SMALL = partial(graph, count=24, levels=6, seconds=1)
ROWS = [
    Row("graph-24", "24 packages in 6 levels, on a pool of 8", partial(SMALL, size=8), GRAPH),
    Row("graph-24-engines", "The same, each on an engine of its own", partial(SMALL, size=0), GRAPH),
    Row("graph-2000", "2,000 packages in 10 levels, on 50 engines with 12 slots",
        partial(graph, count=2000, levels=10, seconds=2, size=50, slots=12), GRAPH),
    Row("named-pool", f"4 clips, 4 levels and 2 steps on a pool of 2, with starts of {DELAY_SECONDS} s", named_pool,
        [Figure("s with no delay"), limit("waits for engines", 1.1), limit("engines", 2)]),
]  # fmt: skip
