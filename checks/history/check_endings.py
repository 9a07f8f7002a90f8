"""Checks how each root ended and what it left: promise 4, the exit codes, the events and cancelling."""

import re
import signal
from collections.abc import Iterator
from itertools import pairwise

from kinds import (
    CANCELS,
    ENGINE_LOSSES,
    HARMFUL,
    MOVES,
    REWINDS,
    ROOT_KILLS,
    SERVICE_FAULTS,
    STORE_ABSENCES,
    STORE_FAULTS,
)
from record import STATE_IN_BUCKET, Fault, History, Json, Root

STATUSES = {0: "succeeded", 1: "failed", 2: "invalid", 3: "no_engine", 4: "diverged", 5: "over_limit", 130: "cancelled"}
FIELDS = {
    "engine_requested": {"subgraph", "parent", "attempt"},
    "engine_started": {"engine", "parent", "depth", "pid", "subgraph", "attempt"},
    "engine_lost": {"engine", "reason"},
    "engine_finished": {"engine"},
    "command_started": {"name", "attempt", "engine"},
    "command_finished": {"name", "attempt", "engine", "outcome", "exit_code", "seconds"},
    "subgraph_moved": {"subgraph", "engine", "reason"},
    "output_progress": {"path", "bytes"},
    "output_acknowledged": {"path", "bytes", "complete"},
    "run_finished": {"status", "message", "engine_seconds", "bytes_redone"},
}
# The command at fault in deploy.flow and liar.flow.
WORK = "work/sh"
OUT_OF_REACH = "the run's state couldn't be reached for a whole --lease"
# How long a question to the store may have been under way when that went away.
_ASKING_SLACK_SECONDS = 0.5
# Time for a root to start, notice and shut down on a loaded machine.
ENDING_SLACK_SECONDS = 3.0
# Time for the root to store a `once` command's output after its exit.
STORING_SLACK_SECONDS = 1.0
# In a deployment these keep the root or the service from acting, until this long after they are over.
_HALTS = SERVICE_FAULTS | {"freeze_root", "root_paused", "root_paused_briefly", "root_power_loss"}
# And these, if the run needs object storage.
_STORAGE_HALTS = STORE_FAULTS | {"root_destroyed", "root_cut_off", "root_cut_off_briefly"}
_BOOT_SECONDS = 2.0


def no_hang(history: History) -> Iterator[str]:
    """Every root ends once the faults stop."""
    for index, root in enumerate(history.roots):
        if root.hung:
            yield f"root {index} was still running after {root.ended - root.started:.0f} s"


def survives(history: History) -> Iterator[str]:
    """Faults cost time only: a run ends without success only for a cause that the contract names."""
    for index, root in enumerate(history.roots):
        # A `submit --wait` that never reached the service has no exit code of the run's.
        if not root.hung and root.exit_code is not None and root.exit_code not in _allowed_exits(history, index):
            yield f"root {index} exited with {root.exit_code}: {_finish(history, root).get('message')}"


def deadline_kept(history: History) -> Iterator[str]:
    """With no engine to be had, the run ends at the deadline as `no_engine`, and names the subgraph."""
    for root in history.roots:
        if root.starved_deadline is not None and root.exit_code == 3:
            finish = _finish(history, root)
            took = finish.get("time", root.ended) - root.started
            if not root.starved_deadline <= took <= root.starved_deadline + ENDING_SLACK_SECONDS:
                yield f"no_engine came after {took:.2f} s, with a deadline of {root.starved_deadline} s"
            if not finish.get("subgraph"):
                yield "no_engine names no subgraph"


def attempts_bounded(history: History) -> Iterator[str]:
    """A step that kills every engine that it lands on ends the run after `--attempts`."""
    lost = len(history.events("engine_lost"))
    starts = sum(trace.what == "start" for trace in history.traces)
    if "poison" in history.traits and not starts <= history.settings.attempts <= lost:
        yield f"{starts} starts and {lost} lost engines, with --attempts {history.settings.attempts}"


def events_are_well_formed(history: History) -> Iterator[str]:
    """Events have their fields, and `run_finished` comes once, last, and agrees with the exit code."""
    for index, root in enumerate(history.roots):
        for event in root.events:
            fields = FIELDS.get(event.get("event", ""), set()) | {"time", "event"}
            if not fields <= event.keys():
                yield f"malformed event {event}"
        # A root with nothing to do, or one that can't read its options, has nowhere to write.
        silent = index > 0 and not root.events and root.exit_code in (0, 2)
        if root.exit_code in STATUSES and not silent and not history.served:
            finishes = [event for event in root.events if event.get("event") == "run_finished"]
            if finishes != root.events[-1:] or _finish(history, root).get("status") != STATUSES[root.exit_code]:
                yield f"root {index} exited with {root.exit_code}, and its events end with {root.events[-1:]}"


def one_root(history: History) -> Iterator[str]:
    """A second root on a live state folder is refused as `invalid`."""
    for fault in history.faults_of(frozenset({"second_root"})):
        if fault.exit_code != 2:
            yield f"a second root exited with {fault.exit_code}"


def cancel_is_prompt(history: History) -> Iterator[str]:
    """A cancelled run ends within a lease, even when some engine doesn't answer."""
    for fault in history.faults_of(CANCELS):
        ended = history.roots[fault.root].ended
        if fault.landed and _is_late(history, fault.time, ended):
            yield f"{fault.kind} took {ended - fault.time:.1f} s"


def success_is_prompt(history: History) -> Iterator[str]:
    """Once the last output is acknowledged and the last engine is gone, the run ends within a lease."""
    for root in history.roots:
        for before, finish in pairwise(root.events):
            is_all_done = before.get("event") == "engine_finished" or before.get("complete")
            if (
                is_all_done
                and finish.get("status") == "succeeded"
                and _is_late(history, before["time"], finish["time"])
            ):
                yield f"run_finished came {finish['time'] - before['time']:.1f} s after {before['event']}"


def nothing_left(history: History) -> Iterator[str]:
    """No process outlives the run. Success and cancelling remove scratch data, and logs survive a cancel."""
    for remains in history.remains:
        exit_code = history.roots[remains.root].exit_code
        if remains.processes:
            yield f"still alive after root {remains.root}: {remains.processes}"
        if remains.scratch and exit_code in (0, 130) and history.roots[remains.root].events:
            yield f"scratch data after root {remains.root} exited with {exit_code}: {remains.scratch[:3]}"
        if remains.lost_log_lines:
            yield f"the log lost {remains.lost_log_lines[:3]}"


def _is_late(history: History, began: float, ended: float) -> bool:
    allowed = history.settings.lease + ENDING_SLACK_SECONDS
    due = began + allowed
    for halt in history.faults:
        if not halt.machine or halt.time > due:
            continue
        if halt.kind in _HALTS:
            due = max(due, halt.until + _BOOT_SECONDS + allowed)
        elif halt.kind in _STORAGE_HALTS and history.needs_store:
            # Pauses between retries double, so the next may come as long after the fault as that lasted.
            due = max(due, halt.until + (halt.until - halt.time) + _BOOT_SECONDS + allowed)
    return ended > due


def _finish(history: History, root: Root) -> Json:
    if history.served:
        return [{}, *history.events("run_finished")][-1]
    return next((event for event in root.events if event.get("event") == "run_finished"), {})


def _allowed_exits(history: History, index: int) -> set[int]:
    root = history.roots[index]
    during = {fault.kind for fault in history.faults if fault.root == index}
    before = {fault.kind for fault in history.faults if fault.root < index}
    causes = [
        (during & ROOT_KILLS, {-signal.SIGKILL}),
        (during & CANCELS, {130}),
        (root.starved_deadline, {3}),
        (before & REWINDS, {1, 2, 4}),
        ("changed_source" in before, {1}),
        ("liar" in history.traits and (during | before) & (HARMFUL | MOVES) and _blames_work(history, root), {4}),
        ("once" in history.traits and _once_was_lost(history, root), {1}),
        (_state_was_out_of_reach(history, root), {1}),
    ]
    plain = {1} if "poison" in history.traits or root.has_failing_step else {0}
    return plain.union(*(codes for cause, codes in causes if cause))


def _state_was_out_of_reach(history: History, root: Root) -> bool:
    """Whether a root that no service would replace blames its state's store, and had none for over a lease."""
    finish, lease = _finish(history, root), history.settings.lease
    if history.served or STATE_IN_BUCKET not in history.traits or OUT_OF_REACH not in (finish.get("message") or ""):
        return False
    # The lease counts from the last answer, which may have come a quarter of one before the pause.
    soonest, latest = lease * 0.75 - _ASKING_SLACK_SECONDS, lease + ENDING_SLACK_SECONDS
    return any(
        pause.until - max(pause.time, root.started) > lease
        and pause.time + soonest < finish["time"] < pause.until + latest
        for pause in history.faults_of(STORE_ABSENCES)
    )


def _once_was_lost(history: History, root: Root) -> bool:
    """Whether the run blames a `once` or `live` command, and a fault did strike before all its output was stored."""
    finish = _finish(history, root)
    blamed = finish.get("subgraph", "")
    name = history.rules.once.get(blamed)
    if name is None or root.again or not re.search("once|live", finish["message"]):
        return False
    ends = [trace.time for trace in history.traces if (trace.name, trace.what) == (name, "end")]
    stored = min(ends, default=root.ended) + STORING_SLACK_SECONDS
    if "outgrows_spool" in history.traits:
        # Its output is stored only as fast as its readers make room.
        stored = min((saved.seen for saved in history.acknowledgements if saved.complete), default=root.ended)
    was_shown = "live" not in history.traits and name in history.shown
    was_shown |= any(saved.path == "out/receipt" and saved.length for saved in history.acknowledgements)
    starts = [event for event in history.events("engine_started") if event["subgraph"] == blamed]
    hosts = {event["engine"] for event in starts} | {event["parent"] for event in starts if event["depth"] > 1}
    # A fault may take a lease to be felt, but no longer.
    exposed = min((event["time"] for event in starts), default=0) - history.settings.lease - STORING_SLACK_SECONDS
    struck = any(
        exposed < fault.until and fault.time < stored and (fault.kind not in ENGINE_LOSSES or _reaches(fault, hosts))
        for fault in history.faults_of(HARMFUL)
    )
    # A run that fails stops its other commands too.
    begun = [trace.time for trace in history.traces if (trace.name, trace.what) == (name, "start")]
    struck |= any(
        earlier.exit_code == 1 and min(begun, default=exposed) < earlier.ended < min(stored, root.ended)
        for earlier in history.roots
    )
    return struck and not was_shown


def _reaches(fault: Fault, engines: set[int]) -> bool:
    # A partition also keeps every other engine from opening connections, and of a machine's engines only
    # those that a look caught are known.
    return fault.kind == "partition" or fault.kind.startswith("host_") or not engines.isdisjoint(fault.engines)


def _blames_work(history: History, root: Root) -> bool:
    return _finish(history, root).get("subgraph") == WORK
