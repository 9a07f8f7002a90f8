"""Watches a run from outside, in the current folder, and writes what it sees into a history."""

import contextlib
import json
import os
import subprocess
import threading
import time
import zlib
from pathlib import Path

import processes
from record import ABSENT, STDOUT, Acknowledgement, History, Json, Process, Sample, Status, Trace, is_under

STATE = "state"
EVENTS = "events"
CLIENT_SECONDS_MAX = 20


class Observer:
    def __init__(self, binary: str, history: History) -> None:
        self.binary = binary
        self.history = history
        # The start of what `status` last called acknowledged in each staging file, where stamps can be read.
        self.staged: dict[str, bytes] = {}
        # Held while the state folder is asked about or tampered with.
        self.state_lock = threading.RLock()
        self._lock = threading.RLock()
        self._events_read = 0
        self._versions: dict[str, tuple[int, int, int]] = {}

    def client(self, *arguments: str) -> tuple[int | None, str]:
        """Runs a subcommand, and gives its exit code, or None if it hung, and its output."""
        command = [self.binary, *arguments]
        try:
            done = subprocess.run(
                command, stdin=subprocess.DEVNULL, capture_output=True, timeout=CLIENT_SECONDS_MAX, check=False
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
            events = [_parse(line) or {"unreadable": repr(line)} for line in lines]
            self.history.roots[-1].events += events
            for event in events:
                if event.get("event") == "output_acknowledged":
                    path, seen = event["path"], time.time()
                    acknowledgement = Acknowledgement(seen, path, event["bytes"], event["complete"], _visible(path))
                    self.history.acknowledgements.append(acknowledgement)
                    self.sample_outputs()

    def sample_outputs(self) -> None:
        with self._lock:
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
        return live

    def ask_status(self, at_rest: bool = False) -> Json | None:
        with self.state_lock:
            asked, root = time.time(), len(self.history.roots) - 1
            answer = _parse(self.client("status", STATE, "--json")[1].encode())
            visible = {sink: _visible(sink) for sink in self.history.sinks if sink != STDOUT} if at_rest else None
            self.history.statuses.append(Status(asked, root, answer, visible))
            for output in self.staging_files(answer):
                self._sample_staging(output, at_rest)
            return answer

    def staging_files(self, status: Json | None) -> list[Json]:
        outputs = status["outputs"] if status else []
        return [out for out in outputs if out["staging"] and self.history.sinks.get(out["path"]) == "write"]

    def _sample_staging(self, output: Json, at_rest: bool) -> None:
        path, promised = output["path"], output["acknowledged_bytes"]
        if not promised:
            return
        # The staging file may take its final name at any moment.
        for place in (output["staging"], path):
            with contextlib.suppress(FileNotFoundError), open(place, "rb") as file:
                data = file.read(promised)
                self.staged[path] = data[: 1 << 20]
                self.history.samples.append(Sample(time.time(), path, len(data), zlib.crc32(data), promised))
                return
        if at_rest:
            self.history.samples.append(Sample(time.time(), path, 0, 0, promised))


def output_files(top: str = "out") -> list[str]:
    """The files that have a final name. Staging files and folders are hidden."""
    found = []
    for folder, folders, names in os.walk(top):
        folders[:] = [name for name in folders if not name.startswith(".")]
        found += [f"{folder}/{name}" for name in names if not name.startswith(".")]
    return sorted(found)


def read_traces() -> list[Trace]:
    lines = Path("trace").read_text().splitlines() if os.path.exists("trace") else []
    # A command that was killed while it read the clock leaves a line with no time.
    rows = [row for row in (line.split(" ") for line in lines) if len(row) > 1 and row[1]]
    return [Trace(int(row[0]), float(row[1]), *row[2:5]) for row in rows]


def _visible(sink: str) -> int:
    sizes = [os.path.getsize(path) for path in output_files() if is_under(path, sink)]
    return sum(sizes) if sizes else ABSENT


def _parse(line: bytes) -> Json | None:
    try:
        value = json.loads(line)
    except ValueError:
        return None
    return value if isinstance(value, dict) else None
