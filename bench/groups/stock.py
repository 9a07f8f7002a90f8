"""Waiting for engines over many runs, and paying for idle ones."""

import json
import os
import random
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from statistics import median

from groups.waits import slow_starts
from harness.failure import require
from harness.rows import Figure, Row, Samples, limit
from harness.run import Run, program_path, start
from harness.trial import Trial, temporary_folder

MINIMUM_CHARGE_SECONDS = 60
MEAN_START_SECONDS = 10.25
# The first runs find no stock, since none has been earned.
WARM_UP_SECONDS = 600
POLL_SECONDS = 0.02


@dataclass(frozen=True)
class Load:
    runs_a_day: int
    runs: int
    speed: float
    """How many times faster than life it runs. Figures are scaled back, so a process's own start counts as much more."""
    dying: float = 0
    """The share of machines that are killed, each at a random moment."""


@dataclass(frozen=True)
class Arrival:
    at: float
    engines: int
    work: float


def arrivals(load: Load) -> list[Arrival]:
    """90% have 3 engines, 9% have 12 and 1% have 80. Their work is from 50 to 450 s, with a median of 150."""
    dice, at, plan = random.Random(1), 0.0, []
    for _ in range(load.runs):
        at += dice.expovariate(load.runs_a_day / 86400)
        plan.append(Arrival(at, dice.choices([3, 12, 80], [90, 9, 1])[0], 150 * 3 ** dice.uniform(-1, 1)))
    return plan


class Cloud:
    """An orchestrator, and from outside it the life of each machine that it starts, from its folder."""

    def __init__(self, trial: Trial, folder: Path, load: Load, warm: list[str]) -> None:
        self.scratch, self.load, self.dice = folder / "engines", load, random.Random(2)
        self.scratch.mkdir()
        self.token = folder / "token"
        self.token.write_text(os.urandom(16).hex())
        options = ["--backend", "local", "--listen", "127.0.0.1:0", "--scratch", str(self.scratch), *warm]
        delays = ["--delay", f"{0.5 / load.speed}..{20 / load.speed}", "--refuse", "0.1", "--seed", "1"]
        command = trial.pinned(trial.binary, "orchestrator", "--token-file", self.token, *options, *delays)
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        assert self.process.stdout
        self.url = self.process.stdout.readline().strip()
        self.lives: list[float] = []
        self.is_over = threading.Event()
        self.watcher = threading.Thread(target=self.watch)
        self.watcher.start()

    def watch(self) -> None:
        born: dict[str, float] = {}
        doomed: dict[str, float] = {}
        while born or not self.is_over.is_set():
            now, names = time.monotonic(), set(os.listdir(self.scratch))
            for name in names - born.keys():
                born[name] = now
                if self.dice.random() < self.load.dying:
                    doomed[name] = now + self.dice.uniform(0, 50) / self.load.speed
            self.lives += [(now - born.pop(name)) * self.load.speed for name in born.keys() - names]
            for name in [name for name, at in doomed.items() if at <= now]:
                del doomed[name]
                with suppress(OSError, ValueError):
                    os.kill(json.loads((self.scratch / name / "engine.json").read_text())["pid"], signal.SIGKILL)
            time.sleep(POLL_SECONDS)

    def close(self) -> None:
        """Waits until the stock has run out."""
        self.is_over.set()
        self.watcher.join()
        self.process.terminate()
        self.process.wait()


def one_run(trial: Trial, cloud: Cloud, folder: Path, number: int, arrival: Arrival) -> float:
    """Gives the seconds until its last engine had begun, and checks its output."""
    state = folder / str(number)
    values = [f"engines={arrival.engines}", f"seconds={arrival.work / cloud.load.speed:.3f}"]
    options = ["-q", "--state", str(state), "--orchestrator", cloud.url, "--token-file", str(cloud.token)]
    command = trial.pinned(trial.binary, "run", program_path("steady"), *values, *options)
    done = subprocess.run(command, capture_output=True, text=True, check=False, timeout=trial.settings.timeout)
    require(done.stdout.split() == list(map(str, range(arrival.engines))), f"a run failed: {done.stderr[-400:]}")
    events = [json.loads(line) for line in (state / "events.jsonl").read_text().splitlines()]
    asked = {(it["subgraph"], it["attempt"]): it["time"] for it in events if it["event"] == "engine_requested"}
    waits: dict[str, float] = {}
    for event in (it for it in events if it["event"] == "engine_started" and it["depth"]):
        waited = event["time"] - asked[event["subgraph"], event["attempt"]]
        waits[event["subgraph"]] = waits.get(event["subgraph"], 0) + waited
    return max(waits.values()) * cloud.load.speed


def one_day(trial: Trial, load: Load, warm: list[str]) -> tuple[list[tuple[Arrival, float]], list[float]]:
    """Gives each run's wait, and what each machine that came up is charged for: its life, and a mean start."""
    plan = arrivals(load)
    with temporary_folder(trial.fast) as folder:
        cloud = Cloud(trial, folder, load, warm)
        try:
            with ThreadPoolExecutor(len(plan)) as threads:
                began, runs = time.monotonic(), []
                for number, arrival in enumerate(plan):
                    time.sleep(max(0, began + arrival.at / load.speed - time.monotonic()))
                    runs.append(threads.submit(one_run, trial, cloud, folder, number, arrival))
                waits = [run.result() for run in runs]
        finally:
            cloud.close()
    return list(zip(plan, waits, strict=True)), [life + MEAN_START_SECONDS for life in cloud.lives]


def steady(trial: Trial, load: Load) -> Samples:
    load = trial.scaled(load, Load(load.runs_a_day, 40, load.speed, load.dying))
    figures: dict[str, float] = {}
    (cold, cold_lives), (warm, warm_lives) = (one_day(trial, load, flags) for flags in (["--warm", "0"], []))
    for suffix, day in (("", warm), (" with --warm 0", cold)):
        day = [(arrival, wait) for arrival, wait in day if arrival.at > trial.scaled(WARM_UP_SECONDS, 0)]
        waits = sorted(wait for _, wait in day)
        figures[f"median s waited{suffix}"] = median(waits)
        figures[f"slowest 1%{suffix}"] = waits[len(waits) * 99 // 100]
        figures[f"median with 80 engines{suffix}"] = median([wait for it, wait in day if it.engines == 80] or waits)
    figures["engine time ÷ that with --warm 0"] = sum(warm_lives) / sum(cold_lives)
    charged = [sum(max(life, MINIMUM_CHARGE_SECONDS) for life in lives) for lives in (warm_lives, cold_lives)]
    figures["the same with a 60 s minimum"] = charged[0] / charged[1]
    return figures


def steady_figures(targets: dict[str, float]) -> list[Figure]:
    waits = ["median s waited", "slowest 1%", "median with 80 engines"]
    names = [name + suffix for name in waits for suffix in ("", " with --warm 0")]
    names += ["engine time ÷ that with --warm 0", "the same with a 60 s minimum"]
    return [Figure(name, target=targets.get(name)) for name in names]


def staged(trial: Trial, seed: int, program: Path, cache: Path) -> tuple[float, float, float]:
    """Gives a run's seconds, its engine-seconds, and how long it waited for engines once the build had ended."""
    build = trial.scaled(120, 8)
    caching = ["--cache", str(cache)] if trial.binary == trial.settings.binary else []
    with start(trial, program, *slow_starts(trial, seed), *caching, build=build) as run:
        end = run.finish()
        require(run.out.read_text().split()[1:] == ["1000000", "app"], "the shards disagree about the build")
        return run.seconds, end["engine_seconds"], waited_after_build(run)


def waited_after_build(run: Run) -> float:
    build = run.engine_named("built")["engine"]
    built_at: float = next(event["time"] for event in run.events("engine_finished") if event["engine"] == build)
    return max(0, *(engine["time"] - built_at for engine in run.engines()))


def staged_runs(trial: Trial, estimate: str) -> Samples:
    def work(seed: int) -> tuple[float, float, float]:
        with temporary_folder(trial.fast) as folder:
            text = program_path("staged").read_text()
            if estimate == "expect":
                text = text.replace('keep: ["app"]', f'keep: ["app"], expect: {trial.scaled(120, 8)}s')
            (folder / "staged.flow").write_text(text)
            if estimate == "past":
                staged(trial, seed + 1000, folder / "staged.flow", folder)
            return staged(trial, seed, folder / "staged.flow", folder)

    seeds = range(trial.settings.first_seed, trial.settings.first_seed + trial.settings.seeds)
    with ThreadPoolExecutor(trial.settings.at_once) as threads:
        seconds, used, waited = zip(*threads.map(work, seeds), strict=True)
    return {"s": seconds, "engine-seconds": used, "s waited after the build": waited}


def staged_row(estimate: str, about: str, most_used: float | None, most_waited: float) -> Row:
    figures = [Figure("s"), Figure("engine-seconds", target=most_used), limit("s waited after the build", most_waited)]
    return Row(f"staged-{estimate}", f"staged.flow, {about}", partial(staged_runs, estimate=estimate), figures, True)


QUIET_TARGETS = {"median s waited": 0.5, "engine time ÷ that with --warm 0": 1.15}
BUSY_TARGETS = {"slowest 1%": 3, "median with 80 engines": 5, "engine time ÷ that with --warm 0": 1.2}
ROWS = [
    Row(
        f"steady-{runs_a_day // 1000}k{suffix}",
        f"{runs_a_day:,} runs a day, {speed} times as fast{about}",
        partial(steady, load=Load(runs_a_day, runs, speed, dying)),
        steady_figures({} if dying else targets),
        seeded=True,
    )
    for runs_a_day, runs, speed, targets in [(5000, 600, 30, QUIET_TARGETS), (50_000, 1500, 10, BUSY_TARGETS)]
    for dying, suffix, about in [(0, "", ""), (0.1, "-deaths", ", and a tenth of the machines die")]
] + [
    staged_row("past", "once it has run before", 0.35 * 7600, 3),
    staged_row("expect", "with `expect:`", 0.35 * 7600, 3),
    staged_row("unknown", "with no estimate", None, 21),
]
