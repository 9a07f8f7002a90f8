"""One `offshoot run`: starts it, follows its events, injects faults and accounts for its processes."""

import json
import os
import shlex
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import IO, Any, TypeVar

from harness.failure import Failure, require
from harness.processes import MemoryWatch, reap_session
from harness.settings import BENCH, REPOSITORY
from harness.trial import Trial, temporary_folder

T = TypeVar("T")
Event = dict[str, Any]
POLL_SECONDS = 0.005
EXIT_GRACE_SECONDS = 3
MESSAGE_CHARACTERS_MAX = 400


def program_path(name: str) -> Path:
    """A program of the benchmark's own, or else one of the project's."""
    own = BENCH / "programs" / f"{name}.flow"
    return own if own.exists() else REPOSITORY / "programs" / f"{name}.flow"


class Run:
    def __init__(self, trial: Trial, folder: Path, state_folder: Path) -> None:
        self.trial = trial
        self.folder = folder
        self.out = folder / "out"
        self.state = state_folder / "state"
        self.events_path = folder / "events.jsonl"
        self.events_path.touch()
        self.events_offset = 0
        self.seen: list[Event] = []
        self.ended = threading.Event()
        self.seconds = self.cpu_seconds = 0.0

    def launch(self, command: list[str], piped: bool, watched: bool) -> None:
        self.command = command
        pipe = subprocess.PIPE if piped else subprocess.DEVNULL
        with (self.folder / "stderr").open("wb") as log:
            self.began = time.monotonic()
            self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=log, start_new_session=True)
        self.pid = self.process.pid
        self.watch = MemoryWatch(self.pid) if watched else None
        threading.Thread(target=self.reap, daemon=True).start()
        threading.Thread(target=self.enforce_timeout, daemon=True).start()

    def reap(self) -> None:
        _, status, usage = os.wait4(self.pid, 0)
        self.seconds = time.monotonic() - self.began
        self.process.returncode = os.waitstatus_to_exitcode(status)
        if self.watch:
            self.watch.stop()
        self.cpu_seconds = usage.ru_utime + usage.ru_stime + reap_session(self.pid, EXIT_GRACE_SECONDS)
        self.ended.set()

    def enforce_timeout(self) -> None:
        if not self.ended.wait(self.trial.settings.timeout):
            self.kill_root()

    def kill_root(self) -> None:
        if self.process.returncode is None:
            with suppress(ProcessLookupError):
                os.kill(self.pid, signal.SIGKILL)
        self.ended.wait()

    @property
    def memory(self) -> MemoryWatch:
        assert self.watch, "start the run with watched=True"
        return self.watch

    @property
    def stdin(self) -> IO[bytes]:
        assert self.process.stdin, "start the run with piped=True"
        return self.process.stdin

    @property
    def stdout(self) -> IO[bytes]:
        assert self.process.stdout, "start the run with piped=True"
        return self.process.stdout

    def events(self, kind: str) -> list[Event]:
        with self.events_path.open("rb") as file:
            file.seek(self.events_offset)
            # In one read, or the rest of a line that was being written would pass for a whole one.
            whole_lines = [line for line in file.read().splitlines(keepends=True) if line.endswith(b"\n")]
        self.events_offset += sum(map(len, whole_lines))
        self.seen += map(json.loads, whole_lines)
        return [event for event in self.seen if event["event"] == kind]

    def engines(self, depth: int | None = None) -> list[Event]:
        return [event for event in self.events("engine_started") if event["depth"] and depth in (None, event["depth"])]

    def engine_named(self, name: str) -> Event:
        found = [engine for engine in self.engines() if name in engine["subgraph"].split("/")]
        require(found, f"no engine runs `{name}`")
        return found[-1]

    def received_bytes(self) -> int:
        return sum({event["path"]: event["bytes"] for event in self.events("output_progress")}.values())

    def wait_for(self, what: str, find: Callable[[], T | None]) -> T:
        while not (found := find()):
            if self.ended.wait(POLL_SECONDS):
                self.finish()
                raise Failure(f"the run ended before {what}")
        return found

    def wait_for_bytes(self, count: float) -> None:
        self.wait_for(f"its sink had {count:.0f} bytes", lambda: self.received_bytes() >= count)

    def signal_engine(self, engine: Event, number: signal.Signals) -> None:
        require(self.process.returncode is None, "the run ended before its fault")
        os.kill(engine["pid"], number)

    def finish(self, losses: int | None = None) -> Event:
        """Waits for success and gives `run_finished`. With `losses`, at least that many engines must have been lost."""
        self.ended.wait()
        if self.process.returncode != 0:
            raise Failure(self.describe_end())
        require(len(self.events("engine_lost")) >= (losses or 0), "the fault came too late to cost an engine")
        return self.events("run_finished")[-1]

    def describe_end(self) -> str:
        timed_out = self.seconds >= self.trial.settings.timeout
        ending = "timed out" if timed_out else f"exit code {self.process.returncode}"
        said = (self.folder / "stderr").read_text(errors="replace").strip()[:MESSAGE_CHARACTERS_MAX]
        return f"{ending} after {self.seconds:.1f} s and {self.received_bytes()} bytes: {said}\n  {shlex.join(self.command)}"


@contextmanager
def start(
    trial: Trial,
    program: str | Path,
    *flags: str,
    on_disk: bool = False,
    state_on_disk: bool = False,
    piped: bool = False,
    watched: bool = False,
    out: bool = True,
    prefix: Sequence[str] = (),
    parameters: Mapping[str, object] | None = None,
    **more_parameters: object,
) -> Iterator[Run]:
    """Starts a program. Unless `out` is false, its parameter `out` is `Run.out`. Leaving ends it and removes its files."""
    with ExitStack() as stack:
        folder = stack.enter_context(temporary_folder(trial.disk if on_disk else trial.fast))
        run = Run(trial, folder, stack.enter_context(temporary_folder(trial.disk)) if state_on_disk else folder)
        path = program if isinstance(program, Path) else program_path(program)
        given = {**(parameters or {}), **more_parameters, **({"out": run.out} if out else {})}
        values = [f"{name}={value}" for name, value in given.items()]
        options = ["--state", str(run.state), "--events", str(run.events_path), *flags, *trial.settings.flags]
        run.launch(trial.pinned(*prefix, trial.binary, "run", path, *values, *options), piped, watched)
        try:
            yield run
        except BrokenPipeError as error:
            run.ended.wait()
            raise Failure(run.describe_end()) from error
        finally:
            run.kill_root()


def timed(trial: Trial, *command: str | Path) -> tuple[float, bytes]:
    """Runs any command to its end on the chosen cores, and gives its seconds and its standard output."""
    began = time.monotonic()
    done = subprocess.run(trial.pinned(*command), capture_output=True, timeout=trial.settings.timeout, check=False)
    seconds = time.monotonic() - began
    said = done.stderr.decode(errors="replace").strip()[-MESSAGE_CHARACTERS_MAX:]
    require(done.returncode == 0, f"exit code {done.returncode}: {said}\n  {shlex.join(done.args)}")
    return seconds, done.stdout
