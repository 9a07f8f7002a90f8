"""Checks what docs/service.md promises for standbys."""

import math
import re
from collections.abc import Iterator
from itertools import pairwise

from check_endings import STATUSES
from check_engines import KILL_SLACK_SECONDS, may_be_of_replaced_root
from kinds import CANCELS
from record import STDOUT, History, Holder

ENDED = frozenset(STATUSES.values())
MISSING = "missing"
TAKEN_OVER = re.compile("taken over|took it over")
TAKE_OVER_SECONDS = 10
# A service lists its runs at least this often.
_LISTING_SECONDS = 2
# How long after a fault a service may take to start and reach the store again.
_RECOVERY_SECONDS = 2
# A standby that is itself struck may act this long after the silence.
_DECIDING_SECONDS_MAX = 30


def lost_runs_are_taken_over(history: History) -> Iterator[str]:
    """When the machine of an unfinished run that has saved something is gone, a standby resumes that run."""
    if history.holders and history.holders[-1].status == MISSING and needs_a_standby(history):
        yield f"no standby took over from {history.holders[-1].machine}"


def live_runs_are_left_alone(history: History) -> Iterator[str]:
    """A standby takes a run only from a service that faults may have kept silent for `--take-over-after`."""
    for before, after in pairwise(history.holders):
        faults = [
            fault
            for fault in history.faults
            if fault.time < after.since < fault.until + _DECIDING_SECONDS_MAX
            and (fault.machine == before.machine or fault.kind.startswith("store_"))
            and not fault.kind.endswith(("_root", "_guard"))
        ]
        silent = sum(min(fault.until, after.since) - fault.time + _RECOVERY_SECONDS for fault in faults)
        if before.status != MISSING and silent < TAKE_OVER_SECONDS - _LISTING_SECONDS:
            yield f"{after.machine} took over at {after.since:.3f}, after {silent:.1f} s of faults on {before.machine}"


def taken_runs_are_given_up(history: History) -> Iterator[str]:
    """A service that comes back shows a run that was taken from it as `failed`, says why, and doesn't take it back."""
    for holder in history.holders[:-1]:
        if holder.status == "failed" and not TAKEN_OVER.search(holder.message) and "once" not in history.traits:
            yield f"{holder.machine} says: {holder.message}"
    for holder in history.holders[-1:]:
        if TAKEN_OVER.search(holder.message):
            yield f"the last to take the run, {holder.machine}, says: {holder.message}"


def closed_runs_are_not_taken(history: History) -> Iterator[str]:
    """No standby resumes a run whose cancel was confirmed, or that was shown as failed with the store in reach."""
    times = [*history.take_overs, *(holder.since for holder in history.holders)]
    for holder in history.holders:
        successor = min((time for time in times if time > holder.since), default=-math.inf)
        if holder.closed is not None and successor > holder.closed and not _failed_without_store(history, holder):
            yield f"it was taken over {successor - holder.closed:.1f} s after {holder.machine} had closed it"


def replaced_roots_stop(history: History) -> Iterator[str]:
    """A root that was taken over stops its commands within a lease of running and reaching the store again."""
    successes = [finish["time"] for finish in history.events("run_finished") if finish["status"] == "succeeded"]
    for trace in history.traces if len(history.holders) > 1 and successes else []:
        # Only after the run's end is it sure whose commands they are. Its own engines may take a lease to stop.
        late = trace.time - successes[0]
        if late > history.settings.lease + KILL_SLACK_SECONDS and not may_be_of_replaced_root(history, trace):
            yield f"{trace.name} wrote {late:.1f} s after the run had succeeded"


def taken_stdout_continues(history: History) -> Iterator[str]:
    """Each service's `stdout` of a run has the right bytes from the offset that its `stderr` names."""
    wanted = history.expected.files.get(STDOUT, b"")
    for index, holder in enumerate(history.holders):
        # The first one's `stderr` names the offsets at which its own later roots continued the same file.
        start = holder.stdout_offset if index else 0
        end = start + len(holder.stdout)
        if holder.stdout != wanted[start:end]:
            yield f"{holder.machine} has wrong bytes between {start} and {end}"
        # Resuming a run that has succeeded does nothing.
        if holder.status == "succeeded" and end != len(wanted) and (end or not index):
            yield f"{holder.machine} succeeded with bytes {start} to {end} of {len(wanted)}"


def needs_a_standby(history: History) -> bool:
    """Whether the run has saved something, but not everything, and wasn't cancelled."""
    outputs = (history.statuses[-1].answer or {}).get("outputs", []) if history.statuses else []
    has_ended = {output["path"] for output in outputs if output["complete"]} == history.sinks.keys()
    return bool(history.acknowledgements) and not history.faults_of(CANCELS) and not has_ended


def _failed_without_store(history: History, holder: Holder) -> bool:
    cuts = (fault for fault in history.faults if fault.kind.startswith("store_") or "root_cut_off" in fault.kind)
    closed = holder.closed or 0
    return holder.status == "failed" and any(cut.time < closed < cut.until + _RECOVERY_SECONDS for cut in cuts)
