"""Checks what docs/service.md and docs/restoring.md promise for a run that was submitted."""

from collections.abc import Iterator
from itertools import pairwise

from check_endings import STATUSES
from record import STDOUT, History

_ENDED = frozenset(STATUSES.values())


def one_run_for_a_key(history: History) -> Iterator[str]:
    """Submitting again with the same key gives the same run, whatever died in between."""
    if history.served and len(set(history.served.ids)) > 1:
        yield f"one key gave the runs {history.served.ids}"


def accepted_runs_stay(history: History) -> Iterator[str]:
    """The service never forgets a run that it accepted."""
    for time, state in history.served.states if history.served else []:
        if state == "missing":
            yield f"the service didn't know the run at {time:.3f}"


def endings_stand(history: History) -> Iterator[str]:
    """A run that the service has shown as ended stays so, unless it is resumed. A success is final."""
    if not history.served:
        return
    resumes = [request.asked for request in history.served.requests if request.kind == "resume"]
    shown = [(time, state) for time, state in history.served.states if state not in ("cancel", "resume")]
    for (since, before), (time, after) in pairwise(shown):
        was_resumed = before != "succeeded" and any(since <= asked <= time for asked in resumes)
        if before in _ENDED and after != before and not was_resumed:
            yield f"the run was {before}, and then {after} at {time:.3f}"


def requests_stand(history: History) -> Iterator[str]:
    """Once the service has confirmed a cancel or a resume, it never shows the run as if there had been none."""
    states = history.served.states if history.served else []
    requests = history.served.requests if history.served else []
    for time, state in states:
        earlier = [request for request in requests if request.asked <= time]
        if earlier and 0 < earlier[-1].confirmed <= time:
            undone = ("queued", "running") if earlier[-1].kind == "cancel" else ("cancelling", "cancelled")
            if state in undone:
                yield f"the run was {state} at {time:.3f}, after a confirmed {earlier[-1].kind}"


def waiting_gives_the_ending(history: History) -> Iterator[str]:
    """`submit --wait` waits out the service's restarts, and exits with the code of the status that the API shows."""
    for exit_code, state in history.served.endings if history.served else []:
        if STATUSES.get(exit_code) != state:
            yield f"`submit --wait` exited with {exit_code}, and the run was {state}"


def served_stdout_is_whole(history: History) -> Iterator[str]:
    """`submit --wait` prints exactly the bytes of `stdout()`, however many roots made them."""
    if history.served and history.succeeded:
        printed, wanted = history.roots[-1].stdout, history.expected.files.get(STDOUT, b"")
        if printed != wanted:
            yield f"it printed {len(printed)} bytes, which differ from the right {len(wanted)}"


def followed_stdout_is_whole(history: History) -> Iterator[str]:
    """A client that always asks for `stdout` from the offset that it has reached gets exactly its bytes."""
    if history.served and (followed := history.served.followed) is not None:
        wanted = history.expected.files.get(STDOUT, b"")
        if followed != (wanted if history.succeeded else wanted[: len(followed)]):
            yield f"it got {len(followed)} bytes, which differ from the right {len(wanted)}"
