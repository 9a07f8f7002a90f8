"""How busy the machine is, from `/proc/stat` and `/proc/pressure`."""

import os
import time
from dataclasses import dataclass
from pathlib import Path

CORES = len(os.sched_getaffinity(0))
# The weight of the latest sample in a mean.
_SMOOTHING = 0.1
# Stolen time comes in bursts, so it is remembered for longer.
_SLOW_SMOOTHING = 0.01
_STOLEN_SHARE_MAX = 0.03
_DISK_WAIT_SHARE_MAX = 0.5


@dataclass(frozen=True)
class Sample:
    at: float
    runnable_threads: int
    user_seconds: float
    kernel_seconds: float
    stolen_seconds: float
    # In which any thread waited for a disk.
    disk_wait_seconds: float
    forks: int

    @staticmethod
    def take() -> "Sample":
        rows = {name: numbers for name, *numbers in map(str.split, Path("/proc/stat").read_text().splitlines())}
        ticks_a_second = os.sysconf("SC_CLK_TCK")
        user, nice, system, _, _, hard, soft, stolen = (int(it) / ticks_a_second for it in rows["cpu"][:8])
        runnable, forks = int(rows["procs_running"][0]), int(rows["processes"][0])
        kernel = system + hard + soft
        return Sample(time.monotonic(), runnable, user + nice, kernel, stolen, _disk_wait_seconds(), forks)

    def shares_lost(self, earlier: "Sample") -> tuple[float, float]:
        """Of the processors' time to the host, and of the clock's time to the disk."""
        seconds = max(self.at - earlier.at, 0.001)
        stolen, waited = (
            self.stolen_seconds - earlier.stolen_seconds,
            self.disk_wait_seconds - earlier.disk_wait_seconds,
        )
        return stolen / seconds / (os.cpu_count() or CORES), waited / seconds

    def briefly_since(self, earlier: "Sample") -> str:
        stolen, disk_wait = self.shares_lost(earlier)
        return f"{stolen:.0%} stolen, {disk_wait:.0%} disk wait, {self.runnable_threads} runnable"

    def since(self, earlier: "Sample") -> str:
        seconds = max(self.at - earlier.at, 0.001)
        user, kernel = self.user_seconds - earlier.user_seconds, self.kernel_seconds - earlier.kernel_seconds
        return (
            f"{(user + kernel) / seconds:.1f} cores busy, {kernel / seconds:.1f} of them in the kernel, "
            f"{(self.stolen_seconds - earlier.stolen_seconds) / seconds:.1f} stolen by the host, "
            f"{self.shares_lost(earlier)[1]:.0%} of the time with a wait for the disk, "
            f"{(self.forks - earlier.forks) / seconds:.0f} processes and threads started a second"
        )


class Load:
    """The recent samples, smoothed."""

    def __init__(self, first: Sample) -> None:
        self._last = first
        self.runnable_threads = self._stolen = self._disk_wait = 0.0

    def note(self, now: Sample) -> None:
        stolen, disk_wait = now.shares_lost(self._last)
        self.runnable_threads += (now.runnable_threads - self.runnable_threads) * _SMOOTHING
        self._stolen += (stolen - self._stolen) * _SLOW_SMOOTHING
        self._disk_wait += (disk_wait - self._disk_wait) * _SLOW_SMOOTHING
        self._last = now

    @property
    def is_light(self) -> bool:
        is_starved = self._stolen > _STOLEN_SHARE_MAX or self._disk_wait > _DISK_WAIT_SHARE_MAX
        return self.runnable_threads < CORES and not is_starved


def _disk_wait_seconds() -> float:
    try:
        return int(Path("/proc/pressure/io").read_text().split()[4].removeprefix("total=")) / 1e6
    except OSError:
        return 0
