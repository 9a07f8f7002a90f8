"""Checks the commands that were frozen when they were orphaned, and carried on later."""

import math
from collections.abc import Iterator

from check_commands import attempts_of, stints_of
from check_engines import KILL_SLACK_SECONDS
from kinds import GENTLE
from record import Fault, History, Json, Trace

_TICK_SECONDS_MAX = 0.3


def only_the_latest_thaws(history: History) -> Iterator[str]:
    """A frozen command never carries on once it has been started again, or once a root has ended the run."""
    attempts = attempts_of(history)
    for attempt in attempts:
        for thawed, *_ in stints_of(history, attempt)[1:]:
            for other, *_ in attempts:
                if other.name == thawed.name and attempt[0].time < other.time < thawed.time:
                    yield f"{thawed.name} carried on at {thawed.time:.3f}, after another start at {other.time:.3f}"
            # A served root also ends when it loses its store, which doesn't end the run.
            for end in [] if history.served or history.needs_store else history.events("run_finished"):
                if attempt[0].time < end["time"] < thawed.time and end["status"] != "invalid":
                    yield f"{thawed.name} carried on at {thawed.time:.3f}, after the run had ended as {end['status']}"


def protected_commands_survive(history: History) -> Iterator[str]:
    """A run never loses a `once` or `live` command to faults that came above it while it was protected."""
    if history.settings.capacity is not None or "dormant" not in history.traits:
        return
    for end in history.events("run_finished"):
        if end["status"] != "failed" or end.get("subgraph") not in history.rules.once:
            continue
        hosts = [start for start in history.events("engine_started") if start["subgraph"] == end["subgraph"]]
        faults = [fault for fault in history.faults if fault.time < end["time"] and fault.kind not in GENTLE]
        if not faults or not all(_spares(history, fault, hosts) for fault in faults):
            continue
        name = history.rules.once[end["subgraph"]]
        last = max((it for it in history.traces if it.name == name and it.time < end["time"]), key=lambda it: it.time)
        had_finished = last.what == "end" and last.time < faults[-1].time
        if not had_finished and not _may_have_frozen_late(history, last, faults[0]):
            yield f"{end['subgraph']} was protected, and was lost to {[fault.kind for fault in faults]}"


def _spares(history: History, fault: Fault, hosts: list[Json]) -> bool:
    """Whether it left the command's machine and orchestrator alone, and came while the command was protected."""
    host = next((start for start in reversed(hosts) if start["time"] < fault.time), None)
    if not host or history.protected.get(host["engine"], math.inf) > fault.time:
        return False
    if fault.kind == "kill_root":
        # The events of a thaw may be lost with the root, and it takes a moment to be protected again.
        may_have_thawed = any(host["time"] < other.time < fault.time for other in history.faults)
        return "own_orchestrator" in history.traits and not may_have_thawed
    return fault.kind in ("kill", "freeze", "freeze_root", "sigterm", "drain") and host["engine"] not in fault.engines


def _may_have_frozen_late(history: History, last: Trace, fault: Fault) -> bool:
    """A guard begins to freeze with an eighth of the lease left, and kills what isn't surely frozen by its end."""
    process, lease = history.processes.get(last.pid), history.settings.lease
    latest = last.time + _TICK_SECONDS_MAX + lease / 8 + KILL_SLACK_SECONDS
    return process is None or fault.time + lease / 4 < process.last_seen < latest
