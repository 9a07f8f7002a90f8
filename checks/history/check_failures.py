"""Checks what docs/failures.md and docs/secrets.md add to the promises."""

import re
from collections import Counter
from collections.abc import Iterator

from check_endings import STATUSES
from check_outputs import first_rewind
from kinds import CANCELS, HARMFUL, MOVES
from record import History, Json, Root, Trace

# The output of the shard that fails in onward.flow.
FAILING_SINK = "out/1.log"


def others_keep_going(history: History) -> Iterator[str]:
    """With `keep_going`, a failed item saves nothing, and every output that doesn't depend on it is acknowledged."""
    for status in history.statuses:
        root = history.roots[status.root]
        if root.has_failing_step and root.exit_code == 1 and status.visible and root.ended < first_rewind(history):
            complete = {out["path"] for out in (status.answer or {}).get("outputs", []) if out["complete"]}
            if complete != history.sinks.keys() - {FAILING_SINK}:
                yield f"root {status.root} failed with {sorted(complete)} complete"


def finally_runs(history: History) -> Iterator[str]:
    """A root that ends by itself has run `finally` with its status, and with `succeeded` only once all is saved."""
    if "cleaned" not in history.traits:
        return
    notes = [trace for trace in history.traces if trace.name == "finally"]
    for index, root in enumerate(history.roots):
        if root.exit_code not in STATUSES or root.ended > first_rewind(history):
            continue
        status = STATUSES[root.exit_code]
        # Resuming a run that has succeeded does nothing.
        since = 0 if status == "succeeded" else root.started
        ran = any(note.what == status and since <= note.time <= root.ended for note in notes)
        if not ran and not _was_cancelled_after_main(history, index):
            yield f"root {index} ended as {status}, and `finally` didn't run with that"
    saved = min((sample.time for sample in history.samples if sample.promised is None), default=None)
    for note in notes:
        if note.what == "succeeded" and saved is None:
            yield "`finally` was told of a success, and nothing was saved"


def last_lines_are_logged(history: History) -> Iterator[str]:
    """After a cancel that nothing else disturbed, the log has all that commands printed, during their grace too."""
    for remains in history.remains:
        root = history.roots[remains.root]
        during = [fault for fault in history.faults if root.started <= fault.until and fault.time <= root.ended]
        cancels = [fault.time for fault in during if fault.kind in CANCELS]
        is_disturbed = any(fault.kind in (HARMFUL | MOVES) - CANCELS for fault in during)
        if remains.log is None or not cancels or is_disturbed or any(map(_is_loss, root.events)):
            continue
        # Orphans of an earlier root may still be writing traces.
        own = {trace.stamp for trace in history.traces if trace.what == "start" and trace.time > root.started}
        if remains.root and history.roots[remains.root - 1].ended + history.settings.lease > root.started:
            own &= {word for line in remains.log for word in line.split()}
        # A command that was stopped earlier was one that the run went on without.
        own -= {trace.stamp for trace in history.traces if trace.what == "stopped" and trace.time < min(cancels)}
        traces = [trace for trace in history.traces if trace.stamp in own and trace.time <= root.ended]
        traces = [trace for trace in traces if trace.what != "stopped" or not _was_needless(history, root, trace)]
        printed = Counter(f"{trace.name} {trace.stamp} {trace.what}" for trace in traces)
        for line, count in printed.items():
            if (logged := sum(line in kept for kept in remains.log)) < count:
                yield f"the log of root {remains.root} has `{line}` {logged} times, not {count}"


def logs_keep_attempts_apart(history: History) -> Iterator[str]:
    """No heading of the log has lines from two attempts at a command, even if they overlapped."""
    # Some commands go on to use a stamp that isn't their attempt's own.
    drawn = {(trace.name, trace.stamp) for trace in history.traces if trace.what == "start"}
    for remains in history.remains:
        heading, stamps = "", dict[tuple[str, str], str]()
        for line in (remains.log or []) if history.roots[remains.root].ended < first_rewind(history) else []:
            if line.startswith("==> "):
                heading = line
            elif note := re.fullmatch(r"(\S+) ([0-9a-f]{16}) (start|tick|end|stopped)", line):
                name, stamp, _ = note.groups()
                if heading and (name, stamp) in drawn and stamps.setdefault((heading, name), stamp) != stamp:
                    yield f"`{heading}` has lines of two attempts at {name}"


def secrets_stay_hidden(history: History) -> Iterator[str]:
    """No line of a secret is in the state folder, the events, a log or a command line."""
    for place in sorted(history.leaks):
        yield f"the secret is in {place}"


def _was_needless(history: History, root: Root, stop: Trace) -> bool:
    """Whether the run had another reason than the cancel to stop this command, just as that came."""
    cause, outcome = history.rules.needless_after.get(stop.name, ("", ""))
    finishes = [
        event for event in root.events if event.get("event") == "command_finished" and event["name"].endswith(cause)
    ]
    return [event["outcome"] for event in finishes if event["time"] < stop.time][-1:] == [outcome]


def _is_loss(event: Json) -> bool:
    return event.get("event") in ("engine_lost", "subgraph_moved")


def _was_cancelled_after_main(history: History, index: int) -> bool:
    """A cancel that finds `finally` running ends the run at once."""
    cancelled = any(fault.root == index for fault in history.faults_of(CANCELS))
    return cancelled and _has_saved_everything(history, history.roots[index])


def _has_saved_everything(history: History, root: Root) -> bool:
    at_rest = (status for status in history.statuses if status.visible and history.roots[status.root] is root)
    return any(min((status.visible or {}).values()) >= 0 for status in at_rest)
