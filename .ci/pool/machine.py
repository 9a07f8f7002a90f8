"""How busy the machine is, from `/proc/stat`."""

import os
import time
from dataclasses import dataclass
from pathlib import Path

CORES = len(os.sched_getaffinity(0))


@dataclass(frozen=True)
class Sample:
    at: float
    runnable_threads: int
    user_seconds: float
    kernel_seconds: float
    stolen_seconds: float
    forks: int

    @staticmethod
    def take() -> "Sample":
        rows = {name: numbers for name, *numbers in map(str.split, Path("/proc/stat").read_text().splitlines())}
        ticks_a_second = os.sysconf("SC_CLK_TCK")
        user, nice, system, _, _, hard, soft, stolen = (int(it) / ticks_a_second for it in rows["cpu"][:8])
        runnable, forks = int(rows["procs_running"][0]), int(rows["processes"][0])
        return Sample(time.monotonic(), runnable, user + nice, system + hard + soft, stolen, forks)

    def since(self, earlier: "Sample") -> str:
        seconds = max(self.at - earlier.at, 0.001)
        user, kernel = self.user_seconds - earlier.user_seconds, self.kernel_seconds - earlier.kernel_seconds
        return (
            f"{(user + kernel) / seconds:.1f} cores busy, {kernel / seconds:.1f} of them in the kernel, "
            f"{(self.stolen_seconds - earlier.stolen_seconds) / seconds:.1f} stolen by the host, "
            f"{(self.forks - earlier.forks) / seconds:.0f} processes and threads started a second"
        )
