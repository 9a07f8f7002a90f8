"""One run of the product in the current folder, through all of its roots."""

import os
import re
import shlex
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import objects
import processes
from background import Watchers, feed
from observer import EVENTS, Observer, output_files, read_traces, stdout_offset
from patience import SLOWDOWN_MAX, Patience
from plan import Plan
from record import STATE, History, Json, Remains, Repeat, Root
from workloads import KIT

# A run hangs when neither events nor traces have moved for this long, or when one root takes the longer time.
SILENCE_SECONDS_MAX = 20
ROOT_SECONDS_MAX = 90
# How long past the lease processes may take to go away.
EXIT_SLACK_SECONDS = 3
STARVED_DEADLINE_SECONDS = 0.6
# Once this exists, the step that fails in onward.flow passes.
MENDED = Path("mended")
EARLIER_STATE = "earlier.state"


class Session:
    # The binary of an earlier release, if one takes part. It lacks newer options.
    _released = ""

    def __init__(self, binary: str, plan: Plan) -> None:
        self.plan = plan
        self.history = History(plan.name, plan.settings, plan.workload.sinks, plan.workload.traits)
        self.history.rules = plan.workload.rules
        self.observer = Observer(binary, self.history, plan.workload.secret)
        self._watchers = Watchers()
        self._program: list[str] = []
        self._process: subprocess.Popen[bytes]

    @property
    def root(self) -> Root:
        return self.history.roots[-1]

    @property
    def running(self) -> bool:
        return self._process.poll() is None

    def start(self) -> None:
        program = self.plan.workload.lay_out(f"here={shlex.quote(os.getcwd())}; . {shlex.quote(str(KIT))}")
        self.history.command = ["run", *program, f"--state={self.history.state}", *self.plan.options]
        self._program = program
        if self.plan.workload.objects:
            objects.serve()
        if self.plan.workload.earlier:
            objects.CONTENT = self.plan.workload.earlier_objects
            self._run_earlier()
        objects.CONTENT = self.plan.workload.objects
        self._launch([*self.history.command, f"--events={EVENTS}"], self.plan.starts_starved)
        self._watchers.every(0.003, self.observer.read_events)
        if self.history.rules.after:
            self._watchers.every(0.001, self.observer.sample_order)
        self._watchers.every(0.03, self.observer.sample_outputs)
        self._watchers.every(0.04, self.observer.sample_processes)
        self._watchers.every(0.25, self._poll_status)

    def resume(self, starved: bool = False) -> None:
        self._launch(["resume", self.history.state], starved)

    def finish(self) -> None:
        """Whatever follows the last fault's last root."""
        said = "".join(event.get("message") or "" for event in self.root.events[-1:])
        may_ask = any(fault.kind == "older_state" for fault in self.history.faults) and not self.history.rules.once
        if may_ask and self.root.exit_code == 2 and "may have been saved since" in said:
            names = re.findall(r"--again '([^']*)'", said)
            self._launch(["resume", self.history.state, *(f"--again={name}" for name in names)], False)
            self.await_root()
        if "live" in self.history.traits and self.root.exit_code == 1:
            part = "lowered/work" if "dormant" in self.history.traits else "work"
            self._launch(["resume", self.history.state, f"--again={part}"], False)
            self.root.again = True
            self.await_root()

    def clean_up(self) -> None:
        """Removes what a run that kept every claim has left outside its folder."""

    def wait_until(self, condition: Callable[[], object], seconds: float) -> bool:
        """Says whether the root still runs once the condition holds or the time is up."""
        until = time.monotonic() + seconds
        while self.running and not condition() and time.monotonic() < until:
            time.sleep(0.002)
        return self.running

    def engines(self) -> list[Json]:
        """The latest `engine_started` of each engine that this root's events show as working."""
        working: dict[int, Json] = {}
        for event in list(self.root.events):
            if event.get("event") == "engine_started":
                working[event["engine"]] = event
            elif event.get("event") in ("engine_lost", "engine_finished"):
                working.pop(event["engine"], None)
        return list(working.values())

    def holders(self) -> list[Json]:
        """The `engine_started` of each live engine that has run commands, runs none now, and has no child."""
        events = list(self.root.events)
        begun, ended = (
            Counter(event["engine"] for event in events if event.get("event") == name)
            for name in ("command_started", "command_finished")
        )
        parents = {engine["parent"] for engine in self.engines()}
        return [
            engine
            for engine in self.engines()
            if 0 < begun[engine["engine"]] <= ended[engine["engine"]]
            if engine["engine"] not in parents
        ]

    def await_root(self) -> None:
        """Waits for the root's exit, or for proof that it hangs, and records how things stand."""
        root = self.root
        if root.ended:
            return
        patience = Patience(self.observer.binary)
        while self.running and not root.hung:
            patience.look()
            if self._is_hanging(patience):
                # A slow store may have kept the observer from the events.
                self.observer.read_events()
                root.hung = self._is_hanging(patience) and self.running
            time.sleep(0.005)
        if root.hung:
            self.observer.ask_status()
            self._process.kill()
        root.exit_code, root.ended = self._process.wait(), time.time()
        self.observer.read_events()
        self.observer.sample_outputs()
        self.observer.ask_status(at_rest=True)
        index = len(self.history.roots) - 1
        root.stdout = Path(f"stdout.{index}").read_bytes()
        root.stdout_offset = stdout_offset(Path(f"stderr.{index}").read_bytes())
        self.observer.look_for_secret(Path())

    def record_remains(self, log_before: str = "") -> None:
        until = time.monotonic() + self.plan.settings.lease + EXIT_SLACK_SECONDS
        while (live := self._leftovers()) and time.monotonic() < until:
            time.sleep(0.02)
        scratch = [str(path) for path in Path(STATE, "scratch").rglob("*") if path.is_file()]
        log = self.observer.client("logs", self.history.state)[1].splitlines()
        lost = [line for line in log_before.splitlines() if not any(line in kept for kept in log)]
        left = [f"{process.pid} {process.command[:100]}" for process in live]
        self.history.remains.append(Remains(len(self.history.roots) - 1, left, scratch, lost, log))

    def kill_everything(self) -> None:
        while live := self.observer.sample_processes():
            for process in live:
                processes.send(process.pid, signal.SIGKILL)
            time.sleep(0.005)

    def repeat(self) -> None:
        """Follows a success with a run that may build on it."""
        if {"cached", "reuses", "warm"} & {*self.history.traits} and self.history.succeeded:
            self._watchers.stop()
            self.history.repeat = self._repeat()

    def conclude(self) -> History:
        self._watchers.stop()
        traces = read_traces(Path("trace"))
        self.history.traces = traces[len(self.history.earlier_traces) : len(traces) - len(self.history.later_traces)]
        self.observer.conclude(self.plan.workload.oracle, [root.stdout for root in self.history.roots])
        return self.history

    def _leftovers(self) -> list[processes.Live]:
        return self.observer.sample_processes()

    def _supply(self, refuse: float) -> list[str]:
        """The options that say where a root gets its engines."""
        return [f"--refuse={refuse}"]

    def _run_earlier(self) -> None:
        for number, parameters in enumerate(self.plan.workload.earliest):
            if self._run_aside(f"earliest-{number}", [*parameters, f"--state={EARLIER_STATE}-{number}"]) != 0:
                raise RuntimeError(f"the run with {parameters} failed")
        reuses = "reuses" in self.history.traits
        exit_code = self._run_aside("earlier", [*self.plan.workload.earlier, f"--state={EARLIER_STATE}"])
        # A run that is to be reused fails.
        if exit_code != int(reuses):
            raise RuntimeError(f"the earlier run exited with {exit_code}")
        self.history.earlier_traces = read_traces(Path("trace"))
        self.history.command += [f"--reuse={EARLIER_STATE}"] * reuses

    def _repeat(self) -> Repeat:
        known = len(read_traces(Path("trace")))
        exit_code = self._run_aside("repeat", [f"--reuse={self.history.state}"] * ("reuses" in self.history.traits))
        traces = read_traces(Path("trace"))
        found = {path.replace("repeat", "out", 1): Path(path).read_bytes() for path in output_files("repeat")}
        expected = self.plan.workload.oracle(list(found.values()))
        ended = {(trace.name, trace.stamp) for trace in traces if trace.what == "end"}
        self.history.later_traces = traces[known:]
        started = [trace.name for trace in traces[known:] if trace.what == "start"]
        return Repeat(exit_code, started, found == expected.files and ended.issuperset(expected.stamps.items()))

    def _run_aside(self, out: str, parameters: list[str]) -> int | None:
        """Runs the program without faults, with other outputs and the same cache."""
        program = [f"out={out}" if word == "out=out" else word for word in self._program]
        arguments = [*program, *parameters, *self._supply(0), f"--events={out}.events"]
        return self.observer.client("run", *arguments, seconds_max=ROOT_SECONDS_MAX * SLOWDOWN_MAX)[0]

    def _launch(self, arguments: list[str], starved: bool) -> None:
        deadline = STARVED_DEADLINE_SECONDS if starved else ROOT_SECONDS_MAX
        supply = [*self._supply(1 if starved else self.plan.refuse), f"--deadline={deadline * 1000:.0f}ms"]
        if arguments[0] == "resume" and self.observer.binary != self._released:
            supply.append("--compare-stdin")
        index = len(self.history.roots)
        root = Root(0, time.time(), deadline if starved else None)
        root.has_failing_step = "keep_going" in self.history.traits and not MENDED.exists()
        with self.observer.state_lock, open(f"stdout.{index}", "wb") as out, open(f"stderr.{index}", "wb") as err:
            self.history.roots.append(root)
            command = [self.observer.binary, *arguments, *supply]
            self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=out, stderr=err)
        root.pid = self._process.pid
        feed(self._process.stdin, self.plan.workload)

    def _is_hanging(self, patience: Patience) -> bool:
        changes = [self.observer.work_seen_at, os.path.getmtime("trace") if os.path.exists("trace") else 0]
        moved = max([self.root.started, *changes, *(fault.until for fault in self.history.faults)])
        silence, total = patience.seconds_since(moved), patience.seconds_since(self.root.started)
        return silence > SILENCE_SECONDS_MAX or total > ROOT_SECONDS_MAX

    def _poll_status(self) -> None:
        with self.observer.state_lock:
            if self.root.events and not self.root.ended:
                self.observer.ask_status()
