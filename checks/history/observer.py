"""Watches a run from outside, in the current folder, and writes what it sees into a history."""

import contextlib
import json
import os
import re
import subprocess
import threading
import time
import zlib
from collections.abc import Callable
from pathlib import Path

import processes
from record import ABSENT, STDOUT, Acknowledgement, History, Json, Process, Sample, Status, Trace, is_under
from workloads import SECRET_FILE, Oracle

EVENTS = "events"
CLIENT_SECONDS_MAX = 20


class Observer:
    def __init__(self, binary: str, history: History, secret: bytes) -> None:
        self._secret_lines = secret.split()
        self.binary = binary
        self.history = history
        self.work_seen_at = 0.0
        # The start of the most that `status` has called acknowledged in each staging file, where stamps can be read.
        self.staged: dict[str, bytes] = {}
        # Held while the state folder is asked about or tampered with.
        self.state_lock = threading.RLock()
        # A client of the service asks that instead.
        self.fetch_status: Callable[[], Json | None] = self._read_status
        # For outputs in object storage: what their paths start with, and what copies them to this folder.
        self.url = ""
        self.fetch_outputs: Callable[[], None] = lambda: None
        self._lock = threading.RLock()
        self._events_read = 0
        # A history that is carried on already names files, which must be missed if they are gone.
        self._versions = {sample.path: (0, 0, 0) for sample in history.samples if sample.promised is None}

    def client(self, *arguments: str, seconds_max: float = CLIENT_SECONDS_MAX) -> tuple[int | None, str]:
        """Runs a subcommand, and gives its exit code, or None if it hung, and its output."""
        command = [self.binary, *arguments]
        try:
            done = subprocess.run(
                command, stdin=subprocess.DEVNULL, capture_output=True, timeout=seconds_max, check=False
            )
        except subprocess.TimeoutExpired:
            return None, ""
        return done.returncode, done.stdout.decode(errors="replace")

    def read_events(self) -> None:
        with self._lock, contextlib.suppress(FileNotFoundError):
            if os.stat(EVENTS).st_size <= self._events_read:
                return
            with open(EVENTS, "rb") as file:
                file.seek(self._events_read)
                lines = file.read().split(b"\n")[:-1]
            self._events_read += sum(len(line) + 1 for line in lines)
            self.take_events(lines)

    def take_events(self, lines: list[bytes]) -> None:
        events = [parse(line) or {"unreadable": repr(line)} for line in lines]
        # These two tell of no work, and would pass for a sign of it.
        events = [event for event in events if event.get("event") not in ("root_started", "engine_time")]
        self.history.roots[-1].events += events
        if events:
            self.work_seen_at = time.time()
        for event in events:
            if event.get("event") == "output_acknowledged":
                path, seen = event["path"].removeprefix(self.url), time.time()
                acknowledgement = Acknowledgement(seen, path, event["bytes"], event["complete"], self._visible(path))
                self.history.acknowledgements.append(acknowledgement)
                self.sample_outputs()

    def sample_outputs(self) -> None:
        with self._lock:
            self.fetch_outputs()
            for path in sorted({*output_files(), *self._versions}):
                try:
                    facts = os.stat(path)
                    version = (facts.st_ino, facts.st_size, facts.st_mtime_ns)
                    if self._versions.get(path) != version:
                        self._versions[path] = version
                        data = Path(path).read_bytes()
                        self.history.samples.append(Sample(time.time(), path, len(data), zlib.crc32(data)))
                except FileNotFoundError:
                    self._versions.pop(path, None)
                    self.history.samples.append(Sample(time.time(), path, ABSENT, 0))

    def sample_order(self) -> None:
        for later, earlier in self.history.rules.after.items():
            if os.path.exists(later):
                absent = {(later, path) for path in earlier if not os.path.exists(path)}
                self.history.premature += sorted(absent - set(self.history.premature))
        for playlist in map(Path, self.history.rules.playlists):
            with contextlib.suppress(FileNotFoundError):
                text = playlist.read_text()
                named = [playlist.with_name(word) for word in text.split() if word.endswith(".ts")]
                absent = {(str(playlist), str(path)) for path in named if not path.exists()}
                if absent and playlist.read_text() == text:
                    self.history.premature += sorted(absent - set(self.history.premature))

    def sample_processes(self) -> list[processes.Live]:
        now = time.time()
        live = [process for process in processes.descendants(self.binary) if process.role != "client"]
        known = self.history.processes
        for process in live:
            above = known[process.parent].engine if process.parent in known else 0
            seen = known.setdefault(process.pid, Process(process.pid, process.role, above, now))
            seen.role, seen.last_seen = process.role, now
            # A child that hasn't reached `exec` yet looks like its parent, so the last look decides.
            seen.engine = process.pid if process.role in ("root", "engine") else above or seen.engine
            seen.peak_rss = process.peak_rss
            self._note_leak(f"the command line of {process.pid}", process.command.encode())
        return live

    def look_for_secret(self, *folders: Path) -> None:
        if not self._secret_lines:
            return
        for path in (path for folder in folders for path in folder.rglob("*") if path.name != SECRET_FILE):
            with contextlib.suppress(OSError):
                if path.is_file():
                    self._note_leak(str(path), path.read_bytes())

    def conclude(self, oracle: Oracle, printed: list[bytes]) -> None:
        """Adds what the outputs hold in the end, and what they should hold."""
        self.sample_outputs()
        history = self.history
        history.found = {path: Path(path).read_bytes() for path in output_files()}
        history.expected = oracle([*history.found.values(), *self.staged.values(), *printed])
        history.note_first_showings()

    def ask_status(self, at_rest: bool = False) -> Json | None:
        with self.state_lock:
            asked, root = time.time(), len(self.history.roots) - 1
            answer = self.fetch_status()
            for output in answer["outputs"] if answer else []:
                output["path"] = output["path"].removeprefix(self.url)
            visible = {sink: self._visible(sink) for sink in self.history.sinks if sink != STDOUT} if at_rest else None
            self.history.statuses.append(Status(asked, root, answer, visible))
            if answer and not self.history.roots[-1].hung:
                # The parts are too many to keep. Their sum still tells a stall from a crawl.
                engines = answer.pop("engines", [])
                answer["bytes_out"] = sum(part["bytes_out"] for engine in engines for part in engine["parts"])
                for engine in engines:
                    if engine.get("protected_commands"):
                        self.history.protected.setdefault(engine["engine"], time.time())
            for output in self.staging_files(answer):
                self._sample_staging(output, at_rest)
            return answer

    def staging_files(self, status: Json | None) -> list[Json]:
        outputs = status["outputs"] if status else []
        return [out for out in outputs if out["staging"] and self.history.sinks.get(out["path"]) == "write"]

    def _read_status(self) -> Json | None:
        return parse(self.client("status", self.history.state, "--json")[1].encode())

    def _visible(self, sink: str) -> int:
        with self._lock:
            self.fetch_outputs()
            sizes = [_size_unless_removed(path) for path in output_files() if is_under(path, sink)]
        return sum(sizes) if sizes else ABSENT

    def _note_leak(self, place: str, data: bytes) -> None:
        if place not in self.history.leaks and any(line in data for line in self._secret_lines):
            self.history.leaks.append(place)

    def _sample_staging(self, output: Json, at_rest: bool) -> None:
        path, promised = output["path"], output["acknowledged_bytes"]
        if not promised:
            return
        # The staging file may take its final name at any moment.
        for place in (output["staging"], path):
            with contextlib.suppress(FileNotFoundError), open(place, "rb") as file:
                data = file.read(promised)
                # A rewound state folder knows of fewer bytes than were acknowledged.
                self.staged[path] = max(self.staged.get(path, b""), data[: 1 << 20], key=len)
                self.history.samples.append(Sample(time.time(), path, len(data), zlib.crc32(data), promised))
                return
        if at_rest:
            self.history.samples.append(Sample(time.time(), path, 0, 0, promised))


def _size_unless_removed(path: str) -> int:
    with contextlib.suppress(FileNotFoundError):
        return os.path.getsize(path)
    return 0


def output_files(top: str = "out") -> list[str]:
    """The files that have a final name. Staging files and folders are hidden."""
    found = []
    for folder, folders, names in os.walk(top):
        folders[:] = [name for name in folders if not name.startswith(".")]
        found += [f"{folder}/{name}" for name in names if not name.startswith(".")]
    return sorted(found)


def read_traces(path: Path) -> list[Trace]:
    lines = path.read_text().splitlines() if path.exists() else []
    # A command that was killed while it read the clock leaves a line with no time.
    rows = [row for row in (line.split(" ") for line in lines) if len(row) > 1 and row[1]]
    traces = [Trace(int(row[0]), float(row[1])) for row in rows]
    for trace, row in zip(traces, rows, strict=True):
        if row[2:]:
            trace.name, trace.stamp, trace.what = row[2:5]
            trace.engine = int(row[5]) if row[5].isdigit() else 0
    return traces


def stdout_offset(stderr: bytes) -> int:
    """Where the process began to print. One that carries on after an outage of its store prints to the same file."""
    named = re.search(rb"stdout continues from offset (\d+)", stderr.partition(b"so the run has stopped")[0])
    return int(named[1]) if named else 0


def parse(line: bytes) -> Json | None:
    try:
        value = json.loads(line)
    except ValueError:
        return None
    return value if isinstance(value, dict) else None
