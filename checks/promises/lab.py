"""One case's folder and processes. Each case has its own network, mounts and process ids, so faults reach no others."""

import contextlib
import json
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Event = dict[str, Any]
PATIENCE = 100


class Inconclusive(Exception):
    """The case never came to what it was to check."""


def read(path: Path | str) -> bytes:
    try:
        return Path(path).read_bytes()
    except OSError:
        return b""


def send(pid: int, signal: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal)


def tool(*words: str) -> str:
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout


def until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not condition():
        if time.monotonic() > deadline:
            raise Inconclusive("a wait ran out")
        time.sleep(0.05)


def files(folder: str) -> list[Path]:
    """Those that hold anything."""
    found = []
    for parent, _, names in os.walk(folder):
        for path in (Path(parent, name) for name in names):
            with contextlib.suppress(OSError):
                found += [path] * (path.is_file() and path.stat().st_size > 0)
    return sorted(found)


def processes(word: str) -> list[int]:
    """Those of this case that have the word as their first argument."""
    pids = sorted(int(name) for name in os.listdir("/proc") if name.isdigit())
    return [pid for pid in pids if read(f"/proc/{pid}/cmdline").split(b"\0")[1:2] == [word.encode()]]


def spools() -> list[Path]:
    return [path for path in files("scratch") if path.parent.name == "spool"]


def flip(path: Path, share: float) -> None:
    """Flips a bit, that far into the file."""
    with contextlib.suppress(OSError, IndexError), path.open("r+b", buffering=0) as file:
        offset = int(os.fstat(file.fileno()).st_size * share)
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def events(*kinds: str, state: str = "state") -> list[Event]:
    found = []
    for line in read(f"{state}/events.jsonl").splitlines():
        with contextlib.suppress(ValueError):
            found.append(json.loads(line))
    return [event for event in found if not kinds or event["event"] in kinds]


class Lab:
    """Starts the binary in the working folder, and gathers what was broken."""

    def __init__(self, binary: str) -> None:
        self.binary = binary
        self.broken: list[str] = []
        self.faults: list[str] = []

    def start(self, *words: str, stdin: str = os.devnull, stdout: str = "said") -> subprocess.Popen[bytes]:
        self.note("sent", " ".join(words))
        with open(stdin, "rb") as given, open(stdout, "ab") as printed, open("said", "ab") as said:
            return subprocess.Popen([self.binary, *words], stdin=given, stdout=printed, stderr=said)

    def run(self, body: str, *options: str, state: str = "state") -> subprocess.Popen[bytes]:
        program = Path(f"{Path(state).name}.flow")
        program.write_text(f"treatment main() {{\n{body}\n}}\n".replace("@HERE", os.getcwd()))
        return self.start("run", "-q", str(program), "--state", state, *options)

    def wait(self, process: subprocess.Popen[bytes]) -> int:
        code = process.wait(PATIENCE)
        self.note("exit", str(code))
        return code

    def resume(self, *options: str, state: str = "state") -> int:
        return self.wait(self.start("resume", "-q", state, *options))

    def note(self, kind: str, text: str) -> None:
        with open("record", "a") as record:
            print(f"{time.time():.3f} {kind} {text}", file=record)

    def require(self, promise: str, held: object, otherwise: str) -> None:
        if not held and f"{promise}: {otherwise}" not in self.broken:
            self.broken.append(f"{promise}: {otherwise}")
