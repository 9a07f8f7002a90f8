"""What a client saw of one run. Times are Unix seconds, and paths are relative to the run's folder."""

import dataclasses
import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]

STATE = "state"
STDOUT = "stdout"
ABSENT = -1
# The traits of a run whose sources and outputs, or whose state, are in object storage.
IN_BUCKET, STATE_IN_BUCKET = "in_bucket", "state_in_bucket"


@dataclass
class Settings:
    """The limits that the run was given."""

    lease: float = 1.0
    memory: int = 256 << 20
    attempts: int = 50
    small_spool: bool = False
    capacity: int | None = None


@dataclass
class Rules:
    """What a program says of its commands, by their names in the trace, and of its outputs."""

    # Each `once` or `live` command's subgraph, and its name.
    once: dict[str, str] = field(default_factory=dict)
    # Each output, and those that must appear before it.
    after: dict[str, list[str]] = field(default_factory=dict)
    # Outputs in which each word that ends in `.ts` names a file beside them.
    playlists: list[str] = field(default_factory=list)
    # Commands that must run to their end, though nothing that is saved shows them.
    unread: list[str] = field(default_factory=list)
    # How often each command with `retries` fails, if no attempt is lost.
    failures: dict[str, int] = field(default_factory=dict)
    # The most of the commands named `work[...]` that may run at once: in all, and on one engine.
    width: int | None = None
    slots: int | None = None
    # The size of the pool on which those commands run, with any others that `pooled` names if it has a name.
    pool: int | None = None
    pooled: list[str] = field(default_factory=list)
    # Items whose commands work for long enough to be settled.
    settled: list[str] = field(default_factory=list)
    # Each command that the run goes on without, once a command with this name in events has this outcome.
    needless_after: dict[str, tuple[str, str]] = field(default_factory=dict)
    # Commands that an earlier run has finished, and that `--reuse` must take.
    reused: list[str] = field(default_factory=list)


@dataclass
class Root:
    """One `run` or `resume`, from its start to its exit."""

    pid: int
    started: float
    # Set when every request for an engine is refused.
    starved_deadline: float | None = None
    ended: float = 0.0
    exit_code: int | None = None
    hung: bool = False
    events: list[Json] = field(default_factory=list)
    stdout: bytes = b""
    stdout_offset: int = 0
    given_stdout_offset: int | None = None
    # Set while a step of the program is sure to fail.
    has_failing_step: bool = False
    # Set for a `resume --again`.
    again: bool = False


@dataclass
class Fault:
    """A fault that reached a live run."""

    kind: str
    time: float
    root: int
    until: float = 0.0
    engines: list[int] = field(default_factory=list)
    exit_code: int | None = None
    # In a deployment, a fault near the run isn't known to have reached it. It may excuse, but isn't counted.
    landed: bool = True
    machine: str = ""
    # Set if its victims had finished their commands, and were only holding output.
    on_holder: bool = False


@dataclass
class Sample:
    """A file under its final name whenever it changed, or the acknowledged part of a staging file."""

    time: float
    path: str
    length: int
    crc: int
    # For a staging file, the bytes that `status` had just called acknowledged.
    promised: int | None = None


@dataclass
class Acknowledgement:
    """An `output_acknowledged` event, and how much had its final name just after."""

    seen: float
    path: str
    length: int
    complete: bool
    visible: int


@dataclass
class Status:
    """An answer of `status --json`."""

    asked: float
    root: int
    answer: Json | None
    # When no root was alive, the bytes under each sink's final name.
    visible: dict[str, int] | None = None


@dataclass
class Process:
    """A descendant of the run. `engine` is the pid of the nearest engine at or above it."""

    pid: int
    role: str
    engine: int
    last_seen: float
    peak_rss: int = 0


@dataclass
class Trace:
    """A line that a command wrote outside the run's outputs."""

    pid: int
    time: float
    name: str = ""
    stamp: str = ""
    what: str = "tick"
    # The pid of the engine that ran it.
    engine: int = 0
    # Whose clock gave the time.
    machine: str = ""


@dataclass
class Remains:
    """What was left once a root had ended by itself and a lease had passed."""

    root: int
    processes: list[str]
    scratch: list[str]
    lost_log_lines: list[str]
    # The lines that `logs` gave.
    log: list[str] | None = None


@dataclass
class Repeat:
    """A new run without faults, on the cache, state folder or orchestrator of a run that succeeded."""

    exit_code: int | None
    started: list[str]
    is_right: bool


@dataclass
class Request:
    """A cancel or a resume that was sent to the service."""

    kind: str
    asked: float
    confirmed: float = 0.0


@dataclass
class Served:
    """What the service said of a run. Each `Root` is then one `submit --wait`, which may outlast several roots."""

    # The answer to each submission with the run's key.
    ids: list[str] = field(default_factory=list)
    # Each change of its status, which may also be `cancelling` or `missing`. A confirmed request counts as a change.
    states: list[tuple[float, str]] = field(default_factory=list)
    requests: list[Request] = field(default_factory=list)
    # Each exit code of `submit --wait`, and the status just after.
    endings: list[tuple[int, str]] = field(default_factory=list)
    # The run's `stdout`, as read by a client that always asks from the offset that it has reached.
    followed: bytes | None = None


@dataclass
class Expected:
    """The one right result, given the attempts whose stamps the outputs show."""

    files: dict[str, bytes]
    # The stamp that each named command must have finished with.
    stamps: dict[str, str] = field(default_factory=dict)
    # All that each path of `publish`, or of `write_files` with `retain`, holds in turn.
    versions: dict[str, list[bytes]] = field(default_factory=dict)


@dataclass
class History:
    """Everything that the checkers may look at."""

    workload: str
    settings: Settings
    # Each sink's path, and its built-in: write, write_files, append or stdout. Or `rolling`, if it has versions.
    sinks: dict[str, str]
    # What is special about the program: once, liar, flaky, poison, long, isolated_items, keep_going or cleaned.
    # Also live (beside once), cached, duplicated, and holds, for outputs large enough to wait on their engines.
    # With reuses or folders, it builds on an earlier run through `--reuse` or `cache_folders`.
    # With outgrows_spool, it always has its small spool, and more `stdin()` or `live` output than that.
    # With warm, it has an orchestrator of its own that keeps warm engines.
    # With own_orchestrator, it has one that outlives its roots. With dormant, its commands can be frozen.
    # With shares_capacity, other runs compete for its engines.
    traits: list[str] = field(default_factory=list)
    command: list[str] = field(default_factory=list)
    rules: Rules = field(default_factory=Rules)
    # The state folder, or its URL.
    state: str = STATE
    roots: list[Root] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    samples: list[Sample] = field(default_factory=list)
    acknowledgements: list[Acknowledgement] = field(default_factory=list)
    statuses: list[Status] = field(default_factory=list)
    processes: dict[int, Process] = field(default_factory=dict)
    traces: list[Trace] = field(default_factory=list)
    # Those of the run that came first, to fill the cache or to be reused.
    earlier_traces: list[Trace] = field(default_factory=list)
    # Those of the `repeat`.
    later_traces: list[Trace] = field(default_factory=list)
    remains: list[Remains] = field(default_factory=list)
    # Where a line of the run's secret was found.
    leaks: list[str] = field(default_factory=list)
    # When each named command's stamp first showed under a final name.
    shown: dict[str, float] = field(default_factory=dict)
    # When `status` first said of each engine that it has a protected command.
    protected: dict[int, float] = field(default_factory=dict)
    # Each output that was seen, with one that should have come before it and wasn't there just after.
    premature: list[tuple[str, str]] = field(default_factory=list)
    repeat: Repeat | None = None
    served: Served | None = None
    found: dict[str, bytes] = field(default_factory=dict)
    expected: Expected = field(default_factory=lambda: Expected({}))

    @property
    def succeeded(self) -> bool:
        return self.roots[-1].exit_code == 0

    @property
    def needs_store(self) -> bool:
        return IN_BUCKET in self.traits or STATE_IN_BUCKET in self.traits

    def events(self, name: str) -> list[Json]:
        return [event for root in self.roots for event in root.events if event.get("event") == name]

    def wakings(self, pid: int) -> list[Json]:
        """The first `engine_started` of each later engine that a process became."""
        firsts: dict[int, Json] = {}
        for event in self.events("engine_started"):
            if event["pid"] == pid:
                firsts.setdefault(event["engine"], event)
        return list(firsts.values())[1:]

    def faults_of(self, kinds: frozenset[str]) -> list[Fault]:
        return [fault for fault in self.faults if fault.kind in kinds]

    def sink_of(self, path: str) -> str:
        return next((sink for sink in self.sinks if is_under(path, sink)), path)

    def note_first_showings(self) -> None:
        for name, stamp in self.expected.stamps.items():
            places = {path: data.find(f"{name} {stamp}".encode()) for path, data in self.expected.files.items()}
            times = [sample.time for sample in self.samples if 0 <= places.get(sample.path, -1) < sample.length]
            if times:
                self.shown[name] = min(times)

    def save(self, path: Path) -> None:
        text = json.dumps(dataclasses.asdict(self), indent=1, default=lambda data: f"{len(data)} bytes")
        path.write_text(text)


def is_under(path: str, sink: str) -> bool:
    return path == sink or path.startswith(sink + "/")
