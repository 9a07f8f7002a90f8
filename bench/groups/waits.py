"""What it costs when engines are slow to start, over many seeds."""

import random
import signal
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from statistics import median
from typing import TypeVar

from groups.data import MASKS
from harness import checks
from harness.rows import Figure, Row, Samples, limit
from harness.run import Run, start
from harness.settings import GIB, MIB
from harness.trial import Trial

T = TypeVar("T")
# The smallest input for which tree.flow needs all its 80 engines: 6 pieces of 64 MiB in each of 4 files.
FULL_TREE_BYTES = 4 * 6 * 64 * MIB
LEAVES = 48
LEAF_BYTES = 8 * MIB
DEATHS = 3
SETTLE_SECONDS = 1
ONE_WAIT_SECONDS = 21
NOT_AHEAD = ["--no-ask-ahead"]
FRUGAL = ["--extra", "0", "--spares", "0"]


@dataclass(frozen=True)
class Cost:
    seconds: float
    engine_seconds: float


@dataclass(frozen=True)
class Half:
    seconds: float
    replaced_after: float
    """Seconds from the kill until the last new engine was at work."""


def slow_starts(trial: Trial, seed: int) -> list[str]:
    return ["--delay", trial.scaled("0.5..20", "0.1..4"), "--refuse", "0.1", "--seed", str(seed)]


def over_seeds(trial: Trial, work: Callable[[list[str]], T], busy_seconds: float, size: int) -> list[T]:
    """Does the work with each seed's flags. Seeds wait side by side, but start far enough apart to work in turn."""
    settings = trial.settings
    at_once = max(1, min(settings.at_once, settings.room // size - 1))
    with ThreadPoolExecutor(at_once) as threads:
        try:
            started = []
            for seed in range(settings.first_seed, settings.first_seed + settings.seeds):
                started.append(threads.submit(work, slow_starts(trial, seed)))
                time.sleep(1.5 * busy_seconds if at_once > 1 else 0)
                for finished in filter(lambda run: run.done(), started):
                    finished.result()
            return [run.result() for run in started]
        finally:
            threads.shutdown(cancel_futures=True)


def kill_at_random(run: Run, size: int, deaths: int, dice: random.Random) -> list[int]:
    """Kills working engines, each as likely as any other, at random points of the output. Gives their depths."""
    depths = []
    for share in sorted(dice.uniform(0.05, 0.85) for _ in range(deaths)):
        run.wait_for_bytes(share * size)
        gone = {event["engine"] for kind in ("engine_lost", "engine_finished") for event in run.events(kind)}
        working = list({event["engine"]: event for event in run.engines() if event["engine"] not in gone}.values())
        for victim in dice.sample(working, min(1, len(working))):
            with suppress(ProcessLookupError):
                run.signal_engine(victim, signal.SIGKILL)
                depths.append(victim["depth"])
    return depths


def run_once(trial: Trial, program: str, size: int, flags: list[str], deaths: int = 0) -> Cost:
    is_tree = program.startswith("tree")
    source = trial.tree_folder(size) if is_tree else trial.random_file(size)
    with start(trial, program, *flags, state_on_disk=True, source=source) as run:
        depths = kill_at_random(run, size, deaths, random.Random(" ".join(flags)))
        end = run.finish(losses=min(1, deaths))
        if is_tree:
            checks.check_tree(source, run.out)
        else:
            checks.check_xor(source, run.out, MASKS["nested"])
        killed = f", killed at depths {depths}" if depths else ""
        print(
            program, *flags, f"took {run.seconds:.1f} s, {end['engine_seconds']:.0f} engine-s{killed}", file=sys.stderr
        )
        return Cost(run.seconds, end["engine_seconds"])


def paid_once(trial: Trial, program: str, size: int) -> Samples:
    work = partial(run_once, trial, program, size)
    undelayed = median(work([]).seconds for _ in range(3))
    costs = over_seeds(trial, work, undelayed, size)
    return {"s with no delay": undelayed, "s added": [cost.seconds - undelayed for cost in costs]}


def main_job(trial: Trial, program: str) -> Samples:
    size = trial.settings.long_size
    undelayed = run_once(trial, program, size, []).seconds
    costs = over_seeds(trial, partial(run_once, trial, program, size, deaths=DEATHS), undelayed, size)
    seconds, used = [cost.seconds for cost in costs], [cost.engine_seconds for cost in costs]
    return {"s with no delay or death": undelayed, "s": seconds, "engine-seconds": used}


def policies(trial: Trial, program: str) -> Samples:
    """The build given with --against runs only its defaults."""
    size = trial.settings.long_size
    work = partial(run_once, trial, program, size)
    is_ours = trial.binary == trial.settings.binary
    variants = [[], NOT_AHEAD + FRUGAL, NOT_AHEAD, FRUGAL] if is_ours else [[]]
    undelayed = work([]).seconds
    by_seed = over_seeds(trial, lambda flags: [work(flags + variant) for variant in variants], undelayed, size)
    seconds = [[cost.seconds for cost in costs] for costs in zip(*by_seed, strict=True)]
    used = [costs[0].engine_seconds for costs in by_seed]
    defaults: Samples = {"s with no delay": undelayed, "s": seconds[0], "engine-seconds": used}
    if not is_ours:
        return defaults
    ours, level_by_level, not_ahead, frugal = seconds
    frugal_used = [costs[-1].engine_seconds for costs in by_seed]
    return {
        **defaults,
        "s level by level": level_by_level,
        "median ÷ level by level": median(ours) / median(level_by_level),
        "slowest ÷ level by level": max(ours) / max(level_by_level),
        "s with --no-ask-ahead": not_ahead,
        "s with no extras or spares": frugal,
        "engine-seconds with no extras or spares": frugal_used,
        "median engine-seconds ÷ those": median(used) / median(frugal_used),
    }


def second_half(trial: Trial, commands: bool, victim_depth: int | None, flags: list[str]) -> Half:
    """Feeds every leaf half of its stream, kills the last engine to start at a depth, and times the rest.

    Holding the stream puts the kill mid-stream for certain, and keeps the first wait for engines out of the figure.
    """
    source = trial.random_file(LEAF_BYTES)
    data = source.read_bytes()
    with start(trial, "leaves", *flags, piped=True, state_on_disk=True, commands=str(commands).lower()) as run:
        run.stdin.write(data[: LEAF_BYTES // 2])
        run.stdin.flush()
        run.wait_for("all its leaves started", lambda: len(run.engines(4)) >= LEAVES)
        time.sleep(SETTLE_SECONDS)
        resumed, killed_at = time.monotonic(), time.time()
        if victim_depth:
            run.signal_engine(run.engines(victim_depth)[-1], signal.SIGKILL)
        run.stdin.write(data[LEAF_BYTES // 2 :])
        run.stdin.close()
        run.finish(losses=1 if victim_depth else 0)
        digests = (trial.once(checks.file_sha256, source, mask) for mask in range(LEAVES))
        checks.check_bytes(run.out, checks.as_lines(digests))
        return Half(run.began + run.seconds - resumed, run.events("engine_started")[-1]["time"] - killed_at)


def death(trial: Trial, commands: bool, depth: int) -> Samples:
    unharmed = median(second_half(trial, commands, None, []).seconds for _ in range(3))
    harmed = over_seeds(trial, partial(second_half, trial, commands, depth), 2 * unharmed, LEAF_BYTES)
    return {
        "s added": [half.seconds - unharmed for half in harmed],
        "s until replaced": [half.replaced_after for half in harmed],
    }


PAID_ONCE = [Figure("s with no delay"), limit("s added", ONE_WAIT_SECONDS)]
MAIN_JOB = [Figure("s with no delay or death"), Figure("s"), Figure("engine-seconds")]
POLICIES = [
    Figure("s with no delay"),
    Figure("s"),
    Figure("s level by level"),
    Figure("median ÷ level by level", target=0.5),
    Figure("slowest ÷ level by level", target=0.5),
    Figure("s with --no-ask-ahead"),
    Figure("s with no extras or spares"),
    Figure("engine-seconds"),
    Figure("engine-seconds with no extras or spares"),
    Figure("median engine-seconds ÷ those", target=1.2),
]


def rows(commands: bool) -> list[Row]:
    nested, tree = ("nested_commands", "tree_commands") if commands else ("nested", "tree")
    suffix, leaves = ("-commands", ", with commands at the leaves") if commands else ("", "")
    table = [
        ("nested", "nested.flow, 256 MiB", partial(paid_once, program=nested, size=GIB // 4), PAID_ONCE),
        ("tree", "tree.flow, 1.5 GiB", partial(paid_once, program=tree, size=FULL_TREE_BYTES), PAID_ONCE),
        ("leaf-death", "One leaf of 48 killed", partial(death, commands=commands, depth=4),
         [limit("s added", 2), Figure("s until replaced")]),
        ("branch-death", "A level-2 engine killed, with 18 below it", partial(death, commands=commands, depth=2),
         [limit("s added", ONE_WAIT_SECONDS), Figure("s until replaced")]),
        ("main-job", f"tree.flow, 20 GB, {DEATHS} random deaths", partial(main_job, program=tree), MAIN_JOB),
        ("policies", "tree.flow, 20 GB, four ways to ask", partial(policies, program=tree), POLICIES),
    ]  # fmt: skip
    return [
        Row(f"wait-{name}{suffix}", about + leaves, work, figures, seeded=True) for name, about, work, figures in table
    ]


ROWS = rows(commands=False) + rows(commands=True)
