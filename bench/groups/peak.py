"""More runs than a fleet can carry, from several teams."""

import json
import os
import random
import secrets
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from statistics import median

from harness.cluster import LOOPBACK, Cluster, Machine, cluster
from harness.failure import require
from harness.processes import children
from harness.rows import Figure, Row, Samples, rate
from harness.run import MESSAGE_CHARACTERS_MAX, program_path
from harness.trial import Trial, temporary_folder

HOSTS = 6
ENGINES_A_HOST = 8
LOAD = 1.25
TEAMS = {"a": 8, "b": 4, "c": 2, "d": 1}
WAITS = ["to start", "for a first engine", "for other engines", "to end"]


@dataclass(frozen=True)
class Arrival:
    at: float
    team: str
    size: int
    rounds: int
    seconds: float

    @property
    def items(self) -> int:
        return self.size * self.rounds

    @property
    def floor(self) -> float:
        return self.rounds * self.seconds


@dataclass(frozen=True)
class Result:
    seconds: float
    items: list[tuple[float, float]]
    """When the work of each began and ended."""
    starts: int
    waits: list[float]
    """Where the time beyond its floor went, as in `WAITS`."""


def arrivals(length: float) -> list[Arrival]:
    """85% want up to 4 engines, 13% want 8 and 2% want 24. Each of the three brings about a third of the work."""
    dice, plan = random.Random(), list[Arrival]()
    while sum(it.items * it.seconds for it in plan) < LOAD * HOSTS * ENGINES_A_HOST * length:
        turn = len(plan) % 50
        size, rounds = (24, 8) if turn == 25 else (8, 4) if turn % 8 == 4 else (dice.randint(1, 4), dice.randint(1, 3))
        team = dice.choices(list(TEAMS), list(TEAMS.values()))[0]
        plan.append(Arrival(0, team, size, rounds, round(dice.uniform(1, 3), 2)))
    return [replace(it, at=at) for it, at in zip(plan, sorted(dice.uniform(0, length) for _ in plan), strict=True)]


def one_run(trial: Trial, fleet: Cluster, state: Path, arrival: Arrival) -> Result:
    word = secrets.token_hex(4)
    values = [f"items={arrival.items}", f"size={arrival.size}", f"seconds={arrival.seconds}", f"word={word}"]
    options = ["-q", "--no-cache", "--state", str(state), *fleet.flags]
    command = trial.pinned(trial.binary, "run", program_path("peak"), *values, *options)
    began, variables = time.time(), os.environ | {"OFFSHOOT_TEAM": arrival.team}
    timeout = trial.settings.timeout
    done = subprocess.run(command, capture_output=True, text=True, check=False, timeout=timeout, env=variables)
    seconds = time.time() - began
    require(done.returncode == 0, f"a run failed: {done.stderr[-MESSAGE_CHARACTERS_MAX:]}")
    require(done.stdout.split() == [f"{word}{n}" for n in range(arrival.items)], "a run gave a wrong answer")
    events = [json.loads(line) for line in (state / "events.jsonl").read_text().splitlines()]
    ends = [it["time"] for it in events if it["event"] == "command_finished" and it["outcome"] == "succeeded"]
    starts = [it["time"] for it in events if it["event"] == "command_started"]
    asked = next(it["time"] for it in events if it["event"] == "engine_requested")
    waits = [asked - began, starts[0] - asked, ends[-1] - starts[0] - arrival.floor, began + seconds - ends[-1]]
    return Result(seconds, [(end - arrival.seconds, end) for end in ends], len(starts), waits)


def freeze(pid: int, frozen: list[int]) -> None:
    """A machine that is lost closes no connection."""
    with suppress(ProcessLookupError):
        os.kill(pid, signal.SIGSTOP)
        frozen.append(pid)
    for child in children(pid):
        freeze(child, frozen)


def measure(trial: Trial, loses_host: bool) -> Samples:
    length = trial.scaled(60, 3)
    plan, frozen = trial.once(arrivals, length), list[int]()
    hosts = [Machine(f"127.0.0.{2 + number}", ()) for number in range(HOSTS)]
    with (
        temporary_folder(trial.fast) as folder,
        cluster(trial, LOOPBACK, hosts, "--engines", str(ENGINES_A_HOST)) as fleet,
    ):
        loss = threading.Timer(length / 2, freeze, [fleet.host_pids[0], frozen])
        try:
            with ThreadPoolExecutor(len(plan)) as threads:
                began, runs = time.time(), []
                if loses_host:
                    loss.start()
                for number, arrival in enumerate(plan):
                    time.sleep(max(0, began + arrival.at - time.time()))
                    runs.append(threads.submit(one_run, trial, fleet, folder / str(number), arrival))
                results = [run.result() for run in runs]
        finally:
            loss.cancel()
            for pid in reversed(frozen):
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
    ratios = sorted(result.seconds / arrival.floor for arrival, result in zip(plan, results, strict=True))
    # By the second half there is a backlog.
    first, last = began + length / 2, began + length
    worked = sum(max(0, min(end, last) - max(start, first)) for it in results for start, end in it.items)
    waits = {f"ms {name}": 1000 * median(it.waits[at] for it in results) for at, name in enumerate(WAITS)}
    return waits | {
        "median time ÷ floor": median(ratios),
        "slowest 1%": ratios[len(ratios) * 99 // 100],
        "% of the fleet in use": 100 * worked / (last - first) / ((HOSTS - loses_host) * ENGINES_A_HOST),
        "% of commands started again": 100 * (sum(it.starts for it in results) / sum(it.items for it in plan) - 1),
    }


def row(name: str, about: str, loses_host: bool, middle: float, slowest: float) -> Row:
    figures = [
        Figure("median time ÷ floor", target=middle),
        Figure("slowest 1%", target=slowest),
        rate("% of the fleet in use", None if loses_host else 92),
        Figure("% of commands started again"),
        *(Figure(f"ms {name}") for name in WAITS),
    ]
    return Row(name, about, partial(measure, loses_host=loses_host), figures)


ROWS = [
    row("peak-load", "a minute of runs from four teams, at 125% of what six hosts can do", False, 1.1, 2),
    row("peak-loss", "the same, and a host falls silent half-way", True, 1.15, 4),
]
