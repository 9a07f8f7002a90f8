"""Runs a program, and reads the peak memory of its engines from the system."""

import os
import re
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

POLL_SECONDS = 0.05
PEAK = re.compile(r"VmHWM:\s+(\d+) kB")


@dataclass(frozen=True)
class Ending:
    exit_code: int
    errors: str
    seconds: float
    peak_mib: float
    """Of the largest engine, with its guard."""
    root_seconds: float
    """The root's own processor time."""


def children(pid: int) -> list[int]:
    found = []
    for listing in Path(f"/proc/{pid}/task").glob("*/children"):
        try:
            found += [int(child) for child in listing.read_text().split()]
        except OSError:
            continue
    return found


class Peaks:
    """The highest resident size of each process of the binary, and the engine that it counts for."""

    def __init__(self) -> None:
        self.kibibytes: dict[int, tuple[int, int]] = {}

    def read(self, pid: int, parent: int) -> None:
        try:
            words = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
            peak = PEAK.search(Path(f"/proc/{pid}/status").read_text())
            below = children(pid)
        except OSError:
            return
        role = words[1] if len(words) > 1 else b""
        # Between its fork and its exec, a child still looks like its parent.
        is_fresh_fork = role == b"run" and parent != pid
        if peak and role in (b"run", b"engine", b"guard") and not is_fresh_fork:
            self.kibibytes[pid] = (parent if role == b"guard" else pid, int(peak[1]))
            for child in below if role != b"guard" else []:
                self.read(child, pid)

    def highest_mib(self) -> float:
        engines: dict[int, int] = {}
        for engine, kibibytes in self.kibibytes.values():
            engines[engine] = engines.get(engine, 0) + kibibytes
        return max(engines.values(), default=0) / 1024


def processor_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def run(binary: Path, arguments: list[str], folder: Path, patience: float) -> Ending:
    started, peaks, root_seconds = time.monotonic(), Peaks(), 0.0
    with (folder / "errors").open("w") as errors:
        root = subprocess.Popen([binary, "run", *arguments], cwd=folder, stderr=errors, start_new_session=True)
        while root.poll() is None:
            peaks.read(root.pid, root.pid)
            root_seconds = processor_seconds(root.pid)
            if time.monotonic() > started + patience:
                os.killpg(root.pid, signal.SIGKILL)
            time.sleep(POLL_SECONDS)
    seconds = time.monotonic() - started
    return Ending(root.returncode, (folder / "errors").read_text(), seconds, peaks.highest_mib(), root_seconds)
