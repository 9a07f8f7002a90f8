"""One run of a job, whose engines or root are killed."""

import math
import os
import random
import re
import signal
import sys
import time
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from groups.losses.answers import find_mistake, read_records
from groups.losses.costs import Attempt, Kill, redone_seconds, unavoidable_seconds
from groups.losses.hosting import outside_orchestrator, submit
from groups.losses.shapes import ENGINES, LAST, STEP, Job, make_job
from harness.failure import require
from harness.run import Event, Run, start
from harness.trial import Trial, temporary_folder

FAULT_AT_SHARE = 0.7
"""Of the work, for a fault that comes once."""
KILL_PERIOD_SECONDS = 3
SECONDS_MAX = 60
POLL_SECONDS = 0.05


@dataclass(frozen=True)
class Outcome:
    seconds: float
    has_succeeded: bool
    redone: float
    unavoidable: float


class Ordeal:
    def __init__(self, job: Job, records: Path, run: Run, flags: list[str]) -> None:
        self.job, self.records, self.run, self.flags = job, records, run, flags
        self.events_taken = 0
        self.attempts: list[Attempt] = []
        self.thawed: list[Attempt] = []
        self.kills: list[Kill] = []
        self.pids: dict[int, int] = {}
        """Of the engines that are alive."""
        self.parents: dict[int, int] = {}

    def follow(self) -> None:
        self.run.events("run_finished")
        for event in self.run.seen[self.events_taken :]:
            self.take(event)
        self.events_taken = len(self.run.seen)

    def take(self, event: Event) -> None:
        match event["event"]:
            case "engine_started" if event["depth"] and all(event["engine"] not in it.engines for it in self.kills):
                self.pids[event["engine"]], self.parents[event["engine"]] = event["pid"], event["parent"]
            case "engine_lost" | "engine_finished":
                self.pids.pop(event["engine"], None)
            case "command_started" if event.get("thawed"):
                earlier = [it for it in self.attempts if it.name == self.name_of(event["name"])]
                self.thawed.extend(earlier[-1:])
            case "command_started":
                self.attempts.append(Attempt(self.name_of(event["name"]), event["engine"], event["time"]))
            case "command_finished":
                key = (self.name_of(event["name"]), event["engine"])
                for attempt in [it for it in self.running() if (it.name, it.engine) == key][:1]:
                    attempt.ended, attempt.succeeded = event["time"], event["outcome"] == "succeeded"
                for attempt in [it for it in self.thawed if it.name == key[0] and not it.succeeded]:
                    attempt.ended, attempt.succeeded = event["time"], event["outcome"] == "succeeded"
                self.thawed = [it for it in self.thawed if it.name != key[0]]

    def name_of(self, path: str) -> str:
        """`branches[1]/branch/leaves[4]/sh` is `leaves.1.4`."""
        stages = {name.split(".")[0] for name in self.job.commands}
        stage = [word for word in re.findall(r"(?:^|/)(\w+)", path) if word in stages][-1]
        return ".".join([stage, *re.findall(r"\[(\d+)]", path)])

    def running(self) -> list[Attempt]:
        return [it for it in self.attempts if it.ended == math.inf]

    def share_done(self) -> float:
        """Until the first fault."""
        commands, now = self.job.commands, time.time()
        done = sum(min(commands[it.name].seconds, now - it.began) for it in read_records(self.records).values())
        return done / sum(it.seconds for it in commands.values())

    def strike(self, fault: str, dice: random.Random, stack: ExitStack) -> None:
        alive = sorted(self.pids)
        match fault:
            case "one-loss":
                readers = [it.engine for it in self.running() if it.name == LAST]
                workers = [engine for engine in alive if engine not in readers]
                self.kill(dice.sample(workers, min(1, len(workers))))
            case "wave":
                self.kill(dice.sample(alive, math.ceil(len(alive) / 2)))
            case "churn":
                # A job that has few engines for a while is hit less often, as it would be on spot machines.
                machine = dice.randrange(max(ENGINES, len(alive)))
                self.kill(alive[machine : machine + 1])
            case "root-loss":
                self.replace_root(stack)
            case "served-loss":
                self.kills.append(Kill(time.time(), [], is_root=True))
                os.kill(int((self.run.events_path.parent / "root.pid").read_text()), signal.SIGKILL)
                self.cut_attempts_short()
            case "parent-loss":
                self.kill(dice.sample([engine for engine in alive if engine in self.parents.values()], 1))

    def kill(self, engines: list[int]) -> None:
        below = list(engines)
        for above in below:
            below += [engine for engine, parent in self.parents.items() if parent == above]
        self.kills.append(Kill(time.time(), engines, orphans=below[len(engines) :]))
        for engine in engines:
            with suppress(ProcessLookupError):
                os.kill(self.pids.pop(engine), signal.SIGKILL)

    def replace_root(self, stack: ExitStack) -> None:
        old, trial = self.run, self.run.trial
        self.kills.append(Kill(time.time(), [], is_root=True))
        os.kill(old.pid, signal.SIGKILL)
        while old.process.returncode is None:
            time.sleep(POLL_SECONDS)
        self.cut_attempts_short()
        self.pids.clear()
        self.run, self.events_taken = Run(trial, stack.enter_context(temporary_folder(trial.fast)), old.state.parent), 0
        resume = trial.pinned(trial.binary, "resume", old.state, "--events", self.run.events_path, *self.flags)
        self.run.launch(resume, False, False)
        stack.callback(self.run.kill_root)

    def cut_attempts_short(self) -> None:
        self.follow()
        for attempt in self.running():
            attempt.ended = time.time()

    def disturb(self, fault: str, dice: random.Random, stack: ExitStack) -> None:
        """Returns once the run has ended, or has taken too long."""
        deadline = time.time() + SECONDS_MAX
        due = time.time() + KILL_PERIOD_SECONDS * dice.uniform(0.5, 1) if fault == "churn" else None
        while self.run.process.returncode is None and time.time() < deadline:
            time.sleep(POLL_SECONDS)
            self.follow()
            if due is None and fault and self.share_done() >= FAULT_AT_SHARE:
                due = time.time() + dice.uniform(0, 0.3)
            if due is not None and time.time() >= due:
                due = due + KILL_PERIOD_SECONDS if fault == "churn" else math.inf
                self.strike(fault, dice, stack)

    def costs(self) -> tuple[float, float]:
        """An attempt begins when its script did, and not when it began to wait for its files."""
        self.cut_attempts_short()
        records, commands = read_records(self.records).values(), self.job.commands
        for it in self.attempts:
            starts = [record.began for record in records if record.name == it.name]
            it.began = min((began for began in starts if it.began - 0.2 <= began <= it.ended), default=it.ended)
        return redone_seconds(commands, self.attempts), unavoidable_seconds(commands, self.attempts, self.kills)


def undergo(trial: Trial, shape: str, fault: str, seed: int | None) -> Outcome:
    """The seed picks the victims and the moments, but not which engine gets which item. Without one, nothing is killed."""
    job = make_job(shape, has_parent=fault == "parent-loss")
    with ExitStack() as stack:
        folder = stack.enter_context(temporary_folder(trial.fast))
        (folder / "records").mkdir()
        (folder / "step.sh").write_text(STEP)
        (folder / "job.flow").write_text(job.text.replace("STEP", str(folder / "step.sh")))
        # A subgraph that is charged twice for the wave fails its run.
        flags = ["--no-cache", *(["--attempts", "2"] if fault == "wave" else [])]
        outside = outside_orchestrator(trial, stack) if fault == "root-loss" else []
        if fault == "served-loss":
            first = submit(trial, stack, folder / "job.flow", *flags)
        else:
            first = stack.enter_context(start(trial, folder / "job.flow", *flags, *outside))
        ordeal, fault = Ordeal(job, folder / "records", first, outside), "" if seed is None else fault
        ordeal.disturb(fault, random.Random(f"{seed} {shape} {fault}"), stack)
        seconds, has_succeeded = time.monotonic() - first.began, ordeal.run.process.returncode == 0
        costs = ordeal.costs()
        if has_succeeded:
            mistake = find_mistake(job.commands, read_records(folder / "records"), first.out.read_text().strip())
            require(mistake is None, f"seed {seed}: {mistake}")
        elif not fault:
            first.kill_root()
            first.finish()
        else:
            endings = [event["message"] for event in ordeal.run.events("run_finished")]
            print(f"{fault}-{shape}, seed {seed}: {endings[-1] if endings else 'unfinished'}", file=sys.stderr)
        return Outcome(seconds, has_succeeded, *costs)
