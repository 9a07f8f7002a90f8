"""Reads processes from outside, through /proc."""

import ctypes
import os
import signal
import threading
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
SAMPLE_SECONDS = 0.02


def adopt_orphans() -> None:
    """Makes engines that outlive their root our children, so that their CPU time counts and none is left behind."""
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)


def read_proc(path: str) -> str:
    """A file under /proc, or nothing if its process has gone."""
    try:
        return Path("/proc", path).read_text(errors="replace")
    except OSError:
        return ""


def children(pid: int) -> list[int]:
    try:
        threads = os.listdir(f"/proc/{pid}/task")
    except OSError:
        return []
    return [int(child) for thread in threads for child in read_proc(f"{pid}/task/{thread}/children").split()]


def status(pid: int, field: str) -> int:
    """A number from the process's status, or 0 if it has gone. Sizes are in KiB."""
    _, found, rest = read_proc(f"{pid}/status").partition(f"\n{field}:")
    return int(rest.split(maxsplit=1)[0]) if found else 0


def subcommand(pid: int) -> str:
    return (read_proc(f"{pid}/cmdline").split("\0") + [""])[1]


def reap_session(session: int, grace_seconds: float) -> float:
    """Waits for what a dead root left behind, kills what outstays the grace, and gives their CPU seconds."""
    deadline, cpu_seconds = time.monotonic() + grace_seconds, 0.0
    while left := [pid for pid in children(os.getpid()) if status(pid, "NSsid") == session]:
        for pid in left:
            if time.monotonic() > deadline:
                os.kill(pid, signal.SIGKILL)
            with suppress(ChildProcessError):
                reaped, _, usage = os.wait4(pid, os.WNOHANG)
                cpu_seconds += usage.ru_utime + usage.ru_stime if reaped else 0
        time.sleep(0.005)
    return cpu_seconds


class MemoryWatch:
    """Keeps the peak resident size (VmHWM) of a root, its engines and their guards, but not of their commands."""

    def __init__(self, root: int) -> None:
        self.root = root
        self.own_kib: dict[int, int] = defaultdict(int)
        self.guard_kib: dict[int, int] = defaultdict(int)
        self.stopped = threading.Event()
        self.thread = threading.Thread(target=self.watch, daemon=True)
        self.thread.start()

    def watch(self) -> None:
        while not self.stopped.wait(SAMPLE_SECONDS):
            engines = [pid for pid in children(self.root) if subcommand(pid) == "engine"]
            for engine in [self.root, *engines]:
                self.own_kib[engine] = max(self.own_kib[engine], status(engine, "VmHWM"))
                guards = sum(status(pid, "VmHWM") for pid in children(engine) if subcommand(pid) == "guard")
                self.guard_kib[engine] = max(self.guard_kib[engine], guards)

    def stop(self) -> None:
        self.stopped.set()
        self.thread.join()

    def peak_mib(self, pid: int) -> float:
        return (self.own_kib.get(pid, 0) + self.guard_kib.get(pid, 0)) / 1024

    def highest_mib(self) -> float:
        return max(map(self.peak_mib, list(self.own_kib)))
