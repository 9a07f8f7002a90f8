"""Uneven work against its floor, in a program's first run and in its second. Commands only sleep."""

import json
import os
import random
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import asdict, dataclass
from functools import partial
from pathlib import Path

from groups.graphs import Package, check_products, critical_path
from harness.cluster import Machine, cluster
from harness.failure import require
from harness.rows import Figure, Row, Samples
from harness.run import Run, start
from harness.trial import Trial, temporary_folder

SEEDS = 10
SLOTS = 16
HOSTS = 8
SLOWNESS_MAX = 2.5
LEASE = "3s"
"""The builds are short, so the wait for a lost host is shortened too."""
LOSS_AT = 0.4
"""Of the floor with no loss."""


@dataclass(frozen=True)
class Outcome:
    over_floor: float
    first_output_seconds: float
    engine_seconds: float


def outcome(run: Run, floor: float) -> Outcome:
    end = run.finish()
    began = end["time"] - run.seconds
    name = next(event["name"] for event in run.events("command_started") if event.get("items") == [0])
    first_item = next(event for event in run.events("command_finished") if event["name"] == name)
    return Outcome(run.seconds / floor, first_item["time"] - began, end["engine_seconds"])


def skewed_items(trial: Trial, seed: int) -> list[Outcome]:
    """Each length is off by about a tenth from one run to the next."""
    dice, outcomes = random.Random(seed), []
    usual = [dice.lognormvariate(0, 1) * trial.scaled(600, 30) for _ in range(trial.scaled(200, 40))]
    names = [f"job-{dice.getrandbits(48):x}" for _ in usual]
    with temporary_folder(trial.fast) as folder:
        (folder / "jobs").write_text("\n".join(names))
        for _ in range(2):
            lengths = [round(length * dice.lognormvariate(0, 0.1)) for length in usual]
            for name, length in zip(names, lengths, strict=True):
                (folder / name).write_text(f"{length}e-3")
            with start(trial, "skewed_items", "--cache", str(folder / "cache"), folder=folder, slots=SLOTS) as run:
                outcomes.append(outcome(run, max(sum(lengths) / SLOTS, *lengths) / 1000))
                require(run.out.read_text().split() == names, "the results are not in order")
    return outcomes


def skewed_graph(dice: random.Random, count: int, seconds: float) -> list[Package]:
    """Each needs up to three earlier ones, and the earliest are needed by many."""
    packages = []
    for n in range(count):
        needs = {f"p{int(n * dice.random() ** 2)}" for _ in range(dice.choice([0, 1, 2, 3]) if n else 0)}
        packages.append(Package(f"p{n}", sorted(needs), round(dice.lognormvariate(0, 1) * seconds, 3)))
    return packages


def kill_tree(pid: int) -> None:
    with suppress(FileNotFoundError, ProcessLookupError):
        os.kill(pid, signal.SIGSTOP)
        children = [
            int(child)
            for task in Path(f"/proc/{pid}/task").iterdir()
            for child in (task / "children").read_text().split()
        ]
        os.kill(pid, signal.SIGKILL)
        for child in children:
            kill_tree(child)


def skewed_build(trial: Trial, seed: int, loses_host: bool) -> list[Outcome]:
    """The floor is the longest chain on the fastest host, or all the work on all the slots that there are."""
    dice, outcomes = random.Random(seed), []
    packages = skewed_graph(dice, trial.scaled(150, 40), trial.scaled(0.5, 0.1))
    percents = [100, round(100 * SLOWNESS_MAX)] + [round(100 * SLOWNESS_MAX ** dice.random()) for _ in range(HOSTS - 2)]
    dice.shuffle(percents)
    hosts = [Machine(f"127.{seed % 250 + 1}.{n}.{percent}", ()) for n, percent in enumerate(percents)]
    speeds = [SLOTS / HOSTS * 100 / percent for percent in percents]
    work, chain = sum(package.seconds for package in packages), critical_path(packages)
    floor = max(chain, work / sum(speeds))
    root = Machine(f"127.0.{seed % 250 + 1}.1", ())
    with (
        temporary_folder(trial.fast) as folder,
        cluster(trial, root, hosts, "--engines", str(SLOTS // HOSTS), orchestrator_flags=["--warm", "0"]) as engines,
    ):
        (folder / "packages").write_text(
            "".join(json.dumps(asdict(it)) + "\n" for it in dice.sample(packages, len(packages)))
        )
        flags = [*engines.flags, "--cache", str(folder / "cache"), "--lease", LEASE]
        for is_second in (False, True):
            with start(trial, "skewed_build", *flags, source=folder / "packages", slots=SLOTS) as run:
                if loses_host and is_second:
                    time.sleep(lost_at := LOSS_AT * floor)
                    busy = run.wait_for("a command had started", partial(run.events, "command_started"))[-1]["engine"]
                    address = next(engine["host"] for engine in run.engines() if engine["engine"] == busy)
                    victim = [host.address for host in hosts].index(address)
                    kill_tree(engines.host_pids[victim])
                    floor = max(chain, (work - speeds[victim] * lost_at) / (sum(speeds) - speeds[victim]))
                    run.finish(losses=1)
                outcomes.append(outcome(run, floor))
                check_products(packages, run.out)
    return outcomes


def measure(trial: Trial, case: Callable[[Trial, int], list[Outcome]]) -> Samples:
    seeds = range(trial.settings.first_seed, trial.settings.first_seed + trial.scaled(SEEDS, 1))
    with ThreadPoolExecutor(trial.settings.at_once) as pool:
        runs = list(pool.map(partial(case, trial), seeds))
    return {
        "first run ÷ floor": [first.over_floor for first, _ in runs],
        "second run ÷ floor": [second.over_floor for _, second in runs],
        "s to the first item's end, second run": [second.first_output_seconds for _, second in runs],
        "engine-seconds, second run": [second.engine_seconds for _, second in runs],
    }


def row(name: str, about: str, case: Callable[[Trial, int], list[Outcome]], target: float) -> Row:
    figures = [
        Figure("first run ÷ floor"),
        Figure("second run ÷ floor", target=target),
        Figure("s to the first item's end, second run"),
        Figure("engine-seconds, second run"),
    ]
    return Row(name, about, partial(measure, case=case), figures, True)


ROWS = [
    row("skewed-items", "200 items of log-normal length on 16 slots", skewed_items, 1.05),
    row("skewed-build", "150 such packages on 8 hosts that differ by up to 2.5 times", partial(skewed_build, loses_host=False), 1.15),
    row("skewed-build-loss", "The same, with a host lost in the second run", partial(skewed_build, loses_host=True), 1.35),
]  # fmt: skip
