"""Checks what engines and commands did: promises 3 and 5, and how much work was redone."""

import math
from collections import Counter
from collections.abc import Iterator

from check_outputs import first_rewind
from kinds import ENGINE_LOSSES, HARMFUL, MOVES, ROOT_ABSENCES, ROOT_KILLS
from record import Fault, History, Json, Trace

# Time for a guard to be scheduled and kill its commands on a loaded machine.
KILL_SLACK_SECONDS = 0.25
# An engine that has stopped working may take this much longer to exit.
EXIT_SLACK_SECONDS = 2.0
CLOCK_SKEW_SECONDS_MAX = 0.1
# A command that has run for this long may be frozen, for at most the longer time.
PROTECTED_AFTER_SECONDS = 2.0
DORMANCY_SECONDS_MAX = 120
REDONE_BYTES_MAX = 256_000_000
_CUTS = ENGINE_LOSSES | ROOT_KILLS | ROOT_ABSENCES


def memory_bounded(history: History) -> Iterator[str]:
    """No engine's peak resident memory, with its guard's, passes `--memory`."""
    guards: dict[int, int] = {}
    for process in history.processes.values():
        if process.role == "guard":
            guards[process.engine] = max(process.peak_rss, guards.get(process.engine, 0))
    for process in history.processes.values():
        peak = process.peak_rss + guards.get(process.pid, 0)
        if process.role in ("root", "engine") and peak > history.settings.memory:
            yield f"{process.role} {process.pid} reached {peak / (1 << 20):.1f} MiB, over its limit"


def orphans_stop(history: History) -> Iterator[str]:
    """Below an engine that is killed, frozen or cut off, commands stop writing within the lease.

    They write again only once they are thawed on a new engine. An engine exits, unless it has such a command.
    """
    for fault in history.faults_of(_CUTS):
        doomed = pids_below(history, fault)
        expiry = fault.time + history.settings.lease
        for trace in history.traces:
            writer = history.processes.get(trace.pid)
            if not writer or writer.engine not in doomed or trace.time <= expiry + KILL_SLACK_SECONDS:
                continue
            if not _has_new_leave(history, fault, writer.engine, trace):
                yield f"command {trace.pid} wrote {trace.time - fault.time:.2f} s after {fault.kind} {fault.engines}"
        thawed = max(other.until for other in history.faults)
        for pid in doomed & history.processes.keys():
            dormancy = DORMANCY_SECONDS_MAX * _may_lie_dormant(history, pid, expiry)
            process = history.processes[pid]
            # On a busy machine its id goes to a command or a guard within seconds.
            is_same = process.engine == pid
            if is_same and process.last_seen > max(expiry, thawed) + EXIT_SLACK_SECONDS + dormancy:
                yield f"engine with pid {pid} outlived {fault.kind} {fault.engines}"


def _has_new_leave(history: History, fault: Fault, pid: int, trace: Trace) -> bool:
    """Whether the process had become a new engine, on which this command was thawed or started."""
    woken = [event for event in history.wakings(pid) if fault.time < event["time"] <= trace.time + KILL_SLACK_SECONDS]
    if not woken:
        return False
    is_old = any(other.pid == trace.pid and other.time < fault.time for other in history.traces)
    starts = [event for event in history.events("command_started") if event["engine"] == woken[-1]["engine"]]
    # Word of the start is lost with an engine that is struck just then.
    since, until = woken[0]["time"] - KILL_SLACK_SECONDS, trace.time + history.settings.lease
    is_untold = any(since < other.time < until for other in history.faults if other != fault)
    return is_untold or any(start.get("thawed") or not is_old for start in starts)


def _may_lie_dormant(history: History, pid: int, expiry: float) -> bool:
    engines = {event["engine"] for event in history.events("engine_started") if event["pid"] == pid}
    times = [event["time"] for event in history.events("command_started") if event["engine"] in engines]
    times += [trace.time for trace in history.traces if trace.engine == pid]
    return min(times, default=math.inf) + PROTECTED_AFTER_SECONDS < expiry + KILL_SLACK_SECONDS


def redone_through_parent(history: History) -> Iterator[str]:
    """An engine starts only under a parent that asked for one and isn't lost. A lost engine gets no more work."""
    for root in history.roots:
        lost: set[int] = set()
        asked: set[int] = set()
        for event in root.events:
            if event.get("event") == "engine_requested":
                asked.add(event["parent"])
            elif event.get("event") == "engine_lost":
                lost.add(event["engine"])
            elif event.get("event") == "engine_started" and (
                event["parent"] not in asked or lost & {event["parent"], event["engine"]}
            ):
                yield f"started without a live parent's request: {event}"


def once_runs_once(history: History) -> Iterator[str]:
    """A `once` or `live` command starts twice only with `--again`, and what runs `after` it waits for its end."""
    allowed = min((root.started for root in history.roots if root.again), default=math.inf)
    starts = Counter((trace.name, trace.time > allowed) for trace in history.traces if trace.what == "start")
    for (name, _), count in starts.items():
        if count > 1 and name in history.rules.once.values():
            yield f"the once or live command {name} started {count} times"
    ends = [trace for trace in history.traces if (trace.name, trace.what) == ("deploy", "end")]
    for trace in history.traces:
        if trace.name == "smoke" and not any(_may_precede(end, trace) for end in ends):
            yield "a command started before the one that it runs after had ended"


def saved_work_stays_done(history: History) -> Iterator[str]:
    """A command whose output has been shown never starts again, unless its engine or root can't know that yet."""
    if "liar" in history.traits:
        return
    for trace in history.traces:
        shown = history.shown.get(trace.name)
        if (
            shown
            and trace.what == "start"
            and shown < trace.time < first_rewind(history)
            and not _is_on_fresh_orphan(history, trace)
        ):
            yield f"{trace.name} started again {trace.time - shown:.2f} s after its output was saved"


def items_fail_alone(history: History) -> Iterator[str]:
    """Losing an item's engine redoes that engine's items only, and never the build that feeds them."""
    others = (HARMFUL - ENGINE_LOSSES) | MOVES | {"starve"}
    if "isolated_items" not in history.traits or history.settings.small_spool or history.faults_of(others):
        return
    victims = {engine for fault in history.faults_of(ENGINE_LOSSES) for engine in fault.engines}
    victims |= {event["engine"] for event in history.events("engine_lost")}
    hit = {event["subgraph"].split("/")[0] for event in history.events("engine_started") if event["engine"] in victims}
    # An engine that is cut off may start an item that was queued on it, and no event tells of that.
    pids = {event["pid"] for event in history.events("engine_started") if event["engine"] in victims}
    hit |= {trace.name for trace in history.traces if trace.engine in pids}
    if "build" not in hit:
        for name in sorted(set(restarted(history)) - hit):
            yield f"{name} restarted, though only the engines of {sorted(hit)} were lost"


def little_is_redone(history: History) -> Iterator[str]:
    """One death in a long chain of built-ins redoes under 256 MB of the stream."""
    if "long" in history.traits and len(history.faults) == 1:
        for finish in history.events("run_finished"):
            if finish["bytes_redone"] >= REDONE_BYTES_MAX:
                yield f"{finish['bytes_redone']} bytes were redone after one {history.faults[0].kind}"


def drained_engines_leave(history: History) -> Iterator[str]:
    """An engine that is drained, or gets SIGTERM, takes no further subgraph, and is released."""
    if history.faults_of(HARMFUL):
        return
    released = {event["engine"] for event in history.events("engine_finished")}
    # `no_false_death` judges whether it was right to give it back.
    released |= {event["engine"] for event in history.events("engine_lost") if "given back" in event["reason"]}
    for fault in history.faults_of(frozenset({"drain", "sigterm"})):
        for event in history.events("engine_started"):
            if event["engine"] in fault.engines and event["time"] > fault.time + KILL_SLACK_SECONDS:
                yield f"engine {event['engine']} took {event['subgraph']} after {fault.kind}"
        if not released.issuperset(fault.engines):
            yield f"engine {fault.engines} was never released after {fault.kind}"


def restarted(history: History) -> list[str]:
    starts = Counter(trace.name for trace in history.traces if trace.what == "start")
    return [name for name, count in starts.items() if count > 1]


def _may_precede(first: Trace, second: Trace) -> bool:
    return first.time <= second.time + (CLOCK_SKEW_SECONDS_MAX if first.machine != second.machine else 0)


def _is_on_fresh_orphan(history: History, trace: Trace) -> bool:
    """Such an engine can't know that its work was redone elsewhere. `orphans_stop` holds it to its lease."""
    writer = history.processes.get(trace.pid)
    return writer is not None and any(
        fault.time < trace.time <= fault.time + history.settings.lease and writer.engine in pids_below(history, fault)
        for fault in history.faults_of(_CUTS)
    )


def pids_below(history: History, fault: Fault) -> set[int]:
    """The victims and their descendants at the time of the fault. A frozen root itself carries on."""
    events = history.roots[0 if history.served else fault.root].events
    starts: dict[int, Json] = {event["engine"]: event for event in events if event.get("event") == "engine_started"}
    earlier = {engine: start for engine, start in starts.items() if start["time"] < fault.time}
    if fault.kind not in ENGINE_LOSSES:
        return {start["pid"] for start in earlier.values()}
    doomed = set(fault.engines)
    for engine, start in sorted(earlier.items(), key=lambda item: item[1]["depth"]):
        if start["parent"] in doomed:
            doomed.add(engine)
    return {starts[engine]["pid"] for engine in doomed & starts.keys()}
