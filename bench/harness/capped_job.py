"""Runs a program with every engine behind a capped link, and compares its time with the least that is possible."""

import os
import random
import signal
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from harness.capped_network import capped_network
from harness.cluster import cluster
from harness.object_store import BUCKET, object_store
from harness.rows import Figure, Row, Samples
from harness.run import Run, start
from harness.settings import MB
from harness.trial import Trial, temporary_folder

# For the steps that aren't workers, and for engines that are asked for ahead.
OTHER_HOSTS = 5
HOST_FLAGS = ["--engines", "1", "--tags", "gpu"]
OBJECTS_IN, OBJECTS_OUT = f"s3://{BUCKET}/in", f"s3://{BUCKET}/out"
OVER_FLOOR, BUSIEST, ROOT_SHARE = "÷ the floor", "busiest link ÷ the least", "root's link ÷ the payload"


@dataclass(frozen=True)
class Job:
    program: str | Path
    parameters: Mapping[str, object]
    check: Callable[[Run], object]
    mbit: int
    workers: int
    payload: float
    """The bytes that the job is about."""
    least: float
    """The fewest bytes that the busiest link could carry in one direction, or 0 if that is unknown."""
    path_bytes: float = 0
    """The bytes that must cross links one after another, where that is more than `least`."""
    path_seconds: float = 0
    """The work on that path, during which none of those bytes can move."""
    other_paths: Sequence[tuple[float, float]] = ()
    """The bytes and seconds of more paths, which may be the longest on faster links."""
    root_capped: bool = True
    round_trip: float = 0
    """In seconds, between the root and the hosts."""
    connection_mbit: int | None = None
    objects: Path | None = None
    """A folder that is put at `OBJECTS_IN`. What the run writes at `OBJECTS_OUT` is then fetched to `Run.out`."""

    @property
    def floor(self) -> float:
        paths = [(max(self.least, self.path_bytes), self.path_seconds), *self.other_paths]
        return max(link_seconds(count, self.mbit) + seconds for count, seconds in paths)


def link_seconds(count: float, mbit: int) -> float:
    return count * 8 / (mbit * 1e6)


def busy_core_seconds() -> float:
    """Of the whole machine, since it started."""
    user, nice, system, _idle, _disk, hard, soft = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + hard + soft) / os.sysconf("SC_CLK_TCK")


def kill_one(run: Run, after_seconds: float) -> None:
    """Kills an engine that long after the first has started. It has a command running, if the program has any."""
    run.wait_for("an engine started", run.engines)
    run.ended.wait(after_seconds)

    def working() -> list[int]:
        started, gone = run.events("command_started"), {event["engine"] for event in run.events("engine_finished")}
        ended = {(event["name"], event["attempt"]) for event in run.events("command_finished")}
        busy = {event["engine"] for event in started if (event["name"], event["attempt"]) not in ended}
        return [it["pid"] for it in run.engines() if it["engine"] not in gone and (it["engine"] in busy or not started)]

    with suppress(ProcessLookupError):
        os.kill(random.choice(run.wait_for("an engine could be killed", working)), signal.SIGKILL)


def measure(trial: Trial, job: Job, is_rough: bool = False) -> Samples:
    hosts = job.workers + OTHER_HOSTS
    rates = [job.mbit if job.root_capped else None, *[job.mbit] * hosts, *([None] if job.objects else [])]
    with ExitStack() as stack:
        network = stack.enter_context(capped_network(rates, job.round_trip, job.connection_mbit))
        machines, parameters, store = network.machines[: 1 + hosts], job.parameters, None
        if job.objects:
            store = stack.enter_context(object_store(trial, network.machines[-1]))
            store.upload(job.objects, "in")
            machines = [replace(machine, enter=[*machine.enter, *store.environment]) for machine in machines]
        root, *others = machines
        late = ["--delay", trial.scaled("0.5..5", "0.1..0.5"), "--refuse", "0.1"] if is_rough else []
        engines = stack.enter_context(cluster(trial, root, others, *HOST_FLAGS, orchestrator_flags=late))
        flags = [*engines.flags, "--cache", str(stack.enter_context(temporary_folder(trial.fast)))]
        has_own_out = "out" in parameters
        busy_before = busy_core_seconds()
        with start(trial, job.program, *flags, out=not has_own_out, prefix=root.enter, parameters=parameters) as run:
            if is_rough:
                kill_one(run, job.floor / 4)
            used = run.finish()["engine_seconds"]
            busy, carried = busy_core_seconds() - busy_before, network.carried_bytes()[: 1 + hosts]
            if store and has_own_out:
                store.download("out", run.out)
            job.check(run)
    busiest = max(carried if job.root_capped else carried[1:])
    plain = {
        "s": run.seconds,
        "engine-seconds": used,
        "MB on the busiest link": busiest / MB,
        "cores in use": busy / run.seconds,
    }
    if not job.least:
        return plain
    times = {"s of the floor": job.floor, OVER_FLOOR: run.seconds / job.floor}
    return plain | times | {BUSIEST: busiest / job.least, ROOT_SHARE: carried[0] / job.payload}


def row(name: str, about: str, job: Callable[[Trial], Job], target: float | None, spares_root: bool = False) -> Row:
    """`spares_root` says that none of the payload needs to cross the root's link."""
    figures = [
        Figure("s"),
        Figure("s of the floor"),
        Figure(OVER_FLOOR, target=target),
        Figure(BUSIEST, target=1.25),
        Figure(ROOT_SHARE, target=0.05 if spares_root else None),
        Figure("engine-seconds"),
        Figure("cores in use"),
    ]
    return Row(name, f"{about} (needs root)", partial(measure_made, job, False), figures)


def seconds_row(name: str, about: str, job: Callable[[Trial], Job], is_rough: bool = False) -> Row:
    figures = [Figure("s"), Figure("MB on the busiest link")]
    return Row(name, f"{about} (needs root)", partial(measure_made, job, is_rough), figures)


def rough_row(name: str, job: Callable[[Trial], Job]) -> Row:
    about = f"`{name}`, with starts of 0.5 to 5 s, a tenth refused, and one working engine killed"
    return seconds_row(f"{name}-rough", about, job, is_rough=True)


def measure_made(job: Callable[[Trial], Job], is_rough: bool, trial: Trial) -> Samples:
    # Both binaries get the same inputs, so the key mustn't hold the trial.
    if job not in trial.made:
        trial.made[job] = job(trial)
    return measure(trial, trial.made[job], is_rough)
