"""Tells a hang from a slow machine."""

import time

import processes

# How much slower than a good one a machine's processors or disk may be.
SLOWDOWN_MAX = 10
_LOOK_SECONDS = 0.25


class Patience:
    """Time counts in full while all of a run's processes sleep, as in a deadlock or a crawl from timeout to timeout.

    How long they compute, or wait for a processor or the disk, is up to the machine, and counts for less.
    """

    def __init__(self, binary: str) -> None:
        self._binary = binary
        self._looked = time.time()
        self._spells_of_work: list[tuple[float, float]] = []

    def look(self) -> None:
        """Call it often."""
        now = time.time()
        if now >= self._looked + _LOOK_SECONDS:
            if any(processes.is_at_work(it.pid) for it in processes.descendants(self._binary) if it.role != "client"):
                self._spells_of_work.append((self._looked, now))
            self._looked = now

    def seconds_since(self, start: float) -> float:
        at_work = sum(end - max(begin, start) for begin, end in self._spells_of_work if end > start)
        return self._looked - start - at_work + at_work / SLOWDOWN_MAX
