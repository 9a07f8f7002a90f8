"""Checks what holds for a machine as a whole."""

import signal
from collections import Counter
from collections.abc import Callable, Iterator

from deployment.evidence import Log
from deployment.strikes import STRIKES


def daemons_stay_up(log: Log) -> Iterator[str]:
    """The orchestrator, a host's agent and the service exit only when they are told to."""
    told = {strike["pid"] for strike in log.of("strike") if STRIKES[strike["fault"]][1] != signal.SIGSTOP}
    for line in log.of("exit"):
        if line["pid"] not in told or line["exit_code"] not in (0, -signal.SIGKILL, -signal.SIGTERM):
            yield f"it exited with {line['exit_code']} at {line['time']}"


def machines_end_clean(log: Log) -> Iterator[str]:
    """Once all runs have ended, no machine keeps a root, an engine, a command or an engine's folder."""
    for line in log.of("end"):
        if line["left"]:
            yield f"{len(line['left'])} are left, such as {line['left'][:3]}"


def no_stray_runs(log: Log) -> Iterator[str]:
    """In the end the service lists one run for each key, and all have ended."""
    for line in log.of("end"):
        for name, count in Counter(run["name"] for run in line["runs"]).items():
            if count > 1:
                yield f"{count} runs were made for the key of {name}"
        for run in line["runs"]:
            if run["status"] in ("queued", "running"):
                yield f"run {run['name']} is still {run['status']}"


MACHINE_CLAIMS: list[Callable[[Log], Iterator[str]]] = [daemons_stay_up, machines_end_clean, no_stray_runs]
