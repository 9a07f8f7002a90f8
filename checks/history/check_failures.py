"""Checks what docs/failures.md and docs/secrets.md add to the promises."""

from collections.abc import Iterator

from check_endings import STATUSES
from check_outputs import first_rewind
from kinds import CANCELS
from record import History, Root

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


def secrets_stay_hidden(history: History) -> Iterator[str]:
    """No line of a secret is in the state folder, the events, a log or a command line."""
    for place in sorted(history.leaks):
        yield f"the secret is in {place}"


def _was_cancelled_after_main(history: History, index: int) -> bool:
    """A cancel that finds `finally` running ends the run at once."""
    cancelled = any(fault.root == index for fault in history.faults_of(CANCELS))
    return cancelled and _has_saved_everything(history, history.roots[index])


def _has_saved_everything(history: History, root: Root) -> bool:
    at_rest = (status for status in history.statuses if status.visible and history.roots[status.root] is root)
    return any(min((status.visible or {}).values()) >= 0 for status in at_rest)
