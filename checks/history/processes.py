"""Finds and signals this process's own descendants, and no others."""

import contextlib
import ctypes
import os
import re
import signal
import time
from dataclasses import dataclass
from pathlib import Path

_PR_SET_CHILD_SUBREAPER = 36
_ANCESTRY_TRIES_MAX = 10
_PEAK_RSS = re.compile(r"VmHWM:\s+(\d+) kB")
_ROLES = {"run": "root", "resume": "root", "engine": "engine", "guard": "guard"}
_ROLES |= {"host": "host", "orchestrator": "orchestrator", "serve": "service"}


@dataclass
class Live:
    pid: int
    parent: int
    role: str
    peak_rss: int
    command: str


def adopt_orphans() -> None:
    """Keeps whatever outlives its parent among our descendants, where it can be seen."""
    if ctypes.CDLL(None, use_errno=True).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0):
        raise OSError(ctypes.get_errno(), "can't adopt orphans")


def descendants(binary: str, top: int | None = None) -> list[Live]:
    """Parents come before their children. Zombies are left out."""
    found: list[Live] = []
    parents = [top or os.getpid()]
    while parents:
        parent = parents.pop()
        for pid in _children(parent):
            with contextlib.suppress(OSError):
                # In this order, a child that reaches `exec` in between doesn't get its parent's memory.
                words = Path(f"/proc/{pid}/cmdline").read_text(errors="replace").split("\0")
                peak = _PEAK_RSS.search(Path(f"/proc/{pid}/status").read_text())
                if peak and len(words) > 1:
                    role = _ROLES.get(words[1], "client") if words[0] == binary else "command"
                    found.append(Live(pid, parent, role, int(peak[1]) << 10, " ".join(words)))
                parents.append(pid)
    return found


def send(pid: int, number: signal.Signals) -> bool:
    """Signals `pid` if it is a live descendant. The descriptor pins it, so a reused pid is never hit."""
    try:
        descriptor = os.pidfd_open(pid)
    except OSError:
        return False
    try:
        if not _is_ours(pid):
            return False
        signal.pidfd_send_signal(descriptor, number)
    except OSError:
        return False
    finally:
        os.close(descriptor)
    return True


def stop_tree(top: int) -> list[int]:
    """Stops a descendant and all below it, and gives those that weren't stopped already."""
    seen: set[int] = set()
    stopped = []
    while fresh := [pid for pid in (top, *(process.pid for process in descendants("", top))) if pid not in seen]:
        seen.update(fresh)
        for pid in fresh:
            with contextlib.suppress(OSError):
                if _state_and_parent(pid)[0] != "T" and send(pid, signal.SIGSTOP):
                    stopped.append(pid)
    return stopped


def kill_all() -> None:
    while live := descendants(""):
        for process in live:
            send(process.pid, signal.SIGKILL)
        time.sleep(0.005)


def reap(awaited: set[int]) -> None:
    """Collects adopted orphans that have ended, and leaves the children that someone waits for."""
    for pid in set(_children(os.getpid())) - awaited:
        with contextlib.suppress(ChildProcessError):
            os.waitpid(pid, os.WNOHANG)


def is_at_work(pid: int) -> bool:
    """Whether any of its threads runs, or waits for a processor or a disk."""
    with contextlib.suppress(OSError):
        return any(_state_and_parent(int(thread))[0] in "RD" for thread in os.listdir(f"/proc/{pid}/task"))
    return False


def _is_ours(pid: int) -> bool:
    """Whether it is a live descendant. An ancestor may be dying meanwhile, which must not hide it."""
    for _ in range(_ANCESTRY_TRIES_MAX):
        state, ancestor = _state_and_parent(pid)
        if state == "Z":
            return False
        with contextlib.suppress(OSError):
            while ancestor > 1 and ancestor != os.getpid():
                ancestor = _state_and_parent(ancestor)[1]
            if ancestor:
                return ancestor == os.getpid()
    return False


def _state_and_parent(pid: int) -> tuple[str, int]:
    state, parent = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[:2]
    return state, int(parent)


def _children(pid: int) -> list[int]:
    children: list[int] = []
    with contextlib.suppress(OSError):
        for task in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError), open(f"/proc/{pid}/task/{task}/children", "rb") as listing:
                children += map(int, listing.read().split())
    return children
