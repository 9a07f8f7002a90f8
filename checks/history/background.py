"""What a client does beside waiting for its run."""

import contextlib
import threading
import time
from collections.abc import Callable
from typing import IO

from workloads import Workload

_STDIN_PIECES = 40


class Watchers:
    def __init__(self) -> None:
        self._over = threading.Event()
        self._threads: list[threading.Thread] = []

    def every(self, seconds: float, look: Callable[[], object]) -> None:
        def watch() -> None:
            while not self._over.wait(seconds):
                look()

        self._threads.append(threading.Thread(target=watch, daemon=True))
        self._threads[-1].start()

    def stop(self) -> None:
        self._over.set()
        for thread in self._threads:
            thread.join()


def feed(pipe: IO[bytes] | None, workload: Workload) -> None:
    """Gives a root the whole input from its start, slowly enough for faults to fall inside it."""
    assert pipe
    data, size = workload.stdin, len(workload.stdin) // _STDIN_PIECES + 1

    def write() -> None:
        with contextlib.suppress(BrokenPipeError), pipe:
            for at in range(0, len(data), size):
                pipe.write(data[at : at + size])
                pipe.flush()
                time.sleep(workload.seconds / _STDIN_PIECES)

    threading.Thread(target=write, daemon=True).start()
