"""What docs/service.md and docs/replicas.md promise. Each function yields how a job's record breaks one."""

import json
from collections.abc import Iterator
from itertools import pairwise

from record import Job, View

_EXIT_CODES = {"succeeded": 0, "failed": 1, "cancelled": 130}


def an_accepted_run_can_be_followed_to_its_end(job: Job) -> Iterator[str]:
    if job.trouble:
        yield job.trouble


def a_key_gives_one_run(job: Job) -> Iterator[str]:
    if len(set(job.ids)) > 1 or job.listed != job.ids[:1]:
        yield f"it was given {job.ids}, and the list has {job.listed}"


def a_key_outlasts_a_restore(job: Job) -> Iterator[str]:
    if len(set(job.ids)) > 1:
        yield f"it was given {job.ids}"


def a_once_command_never_starts_twice(job: Job) -> Iterator[str]:
    if len(job.effects) > 1:
        yield f"it started {len(job.effects)} times"


def a_run_ends_once(job: Job) -> Iterator[str]:
    """A restored database records an ending again, and may have forgotten a cancel."""
    endings = {view.ending for view in job.views} | {it for it in job.notices if it != job.resumed_from}
    distinct = {ending.status if job.met_restore else ending for ending in endings}
    if len(distinct) > 1 and not _may_lose_cancel(job):
        yield str(endings)


def the_webhook_hears_of_each_ending(job: Job) -> Iterator[str]:
    if job.views and job.views[-1].ending not in job.notices:
        yield f"it got {job.notices}"


def faults_fail_only_a_once_command(job: Job) -> Iterator[str]:
    for view in job.views[:1]:
        status, message = view.ending.status, view.ending.message
        is_right = {
            "succeeded": job.code == 0 and bool(job.effects),
            "cancelled": job.cancelled is not None or _may_lose_cancel(job),
            "failed": ("--again" in message and job.met_faults)
            or (job.code != 0 and str(job.code) in message and bool(job.effects)),
        }
        if not is_right.get(status):
            yield f"it ended as {status}: {message}"


def a_cancel_stands(job: Job) -> Iterator[str]:
    if job.cancelled and job.views and not job.met_restore:
        # One that was waiting is queued for its `finally`.
        is_owed = job.cancelled["status"] == "queued" and job.cancelled["cancelling"]
        if not is_owed and job.cancelled["status"] not in ("running", job.views[-1].ending.status):
            yield f"it was {job.cancelled['status']}, and then {job.views[-1].ending.status}"
        if job.cancelled["status"] == "running" and not job.cancelled["cancelling"]:
            yield "it was not noted"
        if job.cancelled["started_at"] is None and not is_owed and (job.effects or job.printed):
            yield "it ran, though it was cancelled in the queue"


def finally_follows_what_has_begun(job: Job) -> Iterator[str]:
    for view in job.views[-1:]:
        if (job.effects or view.stdout) and job.cleanings[-1:] != [view.ending.status] and not _may_lose_cancel(job):
            yield f"it was told {job.cleanings}, and the run ended as {view.ending}"


def submit_exits_as_the_run_did(job: Job) -> Iterator[str]:
    if job.views and job.exit_code != _EXIT_CODES.get(job.views[0].ending.status) and not _may_lose_cancel(job):
        yield f"it gave {job.exit_code} for {job.views[0].ending}: {job.said[-300:]!r}"


def stdout_is_whole(job: Job) -> Iterator[str]:
    right = job.right_stdout()
    copies = [(view.stdout, view.ending.status == "succeeded") for view in job.views]
    for number, (got, must_be_whole) in enumerate([(job.printed, job.exit_code == 0), *copies]):
        if got != (right if must_be_whole else right[: len(got)]):
            yield f"copy {number} is wrong, with {len(got)} of {len(right)} bytes"


def outputs_are_whole(job: Job) -> Iterator[str]:
    """Only a run that didn't succeed may lack any, or give the start of what it appended."""
    copies = [(view.outputs, view.ending.status == "succeeded") for view in job.views]
    for number, (got, must_be_whole) in enumerate([(job.downloaded, job.exit_code == 0), *copies]):
        right = job.right_outputs()
        if not must_be_whole and (shown := got.get("out/growing")):
            right["out/growing"] = right["out/growing"][: len(shown)]
        if wrong := [name for name in (got | right if must_be_whole else got) if got.get(name) != right.get(name)]:
            yield f"copy {number} has {sorted(got)}, and is wrong in {wrong}"


def logs_and_events_are_whole(job: Job) -> Iterator[str]:
    for view in job.views[-1:]:
        right = ["".join(f"step {number + 1}\n" for number in range(job.lines)) + "key ***\n", "deployed\n"]
        attempts = _logs_by_attempt(view, right[0])
        for attempt, text in attempts.items():
            if not any(log.startswith(text.partition("Its stdout:")[0]) for log in right):
                yield f"{attempt} logged {text!r}"
        if view.ending.status == "succeeded":
            if not set(right) <= set(attempts.values()):
                yield f"the logs end with { ({attempt: text[-20:] for attempt, text in attempts.items()}) }"
            if b"deployed" not in view.stderr:
                yield f"`stderr` ends with {view.stderr[-200:]!r}"
            events = [json.loads(line) for line in view.events.splitlines()]
            if [(event["event"], event.get("status")) for event in events[-1:]] != [("run_finished", "succeeded")]:
                yield f"the events end with {events[-1:]}"


def every_replica_gives_the_same(job: Job) -> Iterator[str]:
    """It is also what the client saw. After a restore, a run that had failed may get another root."""
    views = job.views[1:] if job.met_restore and job.exit_code != 0 else job.views
    for part in ("events", "outputs"):
        copies = [getattr(view, part) for view in views]
        if any(copy != copies[0] for copy in copies):
            yield f"the copies of `{part}` have the lengths {[len(copy) for copy in copies]}"
    if views is job.views and views and job.downloaded != views[0].outputs:
        yield f"`submit` got {sorted(job.downloaded)}"
    if job.views and not job.views[0].stdout.startswith(job.printed):
        yield f"`submit` printed {len(job.printed)} bytes, and `stdout` then had {len(job.views[0].stdout)}"
    # A replaced root may still print what it had acknowledged, unless the run has succeeded.
    may_grow = job.exit_code != 0 and _may_have_replaced_root(job)
    for part in ("stdout", "stderr", "logs"):
        for earlier, later in pairwise(getattr(view, part) for view in job.views):
            if earlier != (later[: len(earlier)] if may_grow and (part == "stdout" or job.met_restore) else later):
                yield f"`{part}` had {len(earlier)} bytes, and then {len(later)} others"


def a_secret_is_never_shown_or_stored(job: Job) -> Iterator[str]:
    shown = [job.said, *(view.stderr + view.logs + view.events + view.ending.message.encode() for view in job.views)]
    if any(job.secret.encode() in text for text in shown):
        yield "it was shown"
    yield from (f"it is in {path}" for path in job.leaks)


def _logs_by_attempt(view: View, whole: str) -> dict[tuple[str, int], str]:
    """A thawed attempt's log goes on from the one before. Nothing is there twice, and nothing is missing."""
    events = map(json.loads, view.events.splitlines())
    thawed = {(event["name"], event.get("log_attempt", event["attempt"])) for event in events if event.get("thawed")}
    pieces: dict[tuple[str, int], list[str]] = {}
    for entry in map(json.loads, view.logs.splitlines()):
        pieces.setdefault((entry["name"], entry["attempt"]), []).append(entry["text"])
    logs = {attempt: "".join(texts) for attempt, texts in pieces.items()}
    for earlier, later in pairwise(sorted(logs)):
        start = whole.find(logs[later].partition("Its stdout:")[0])
        if later in thawed and earlier[0] == later[0] and start == len(logs[earlier].partition("Its stdout:")[0]):
            logs[later] = whole[:start] + logs[later]
    return logs


def _may_have_replaced_root(job: Job) -> bool:
    """A cancel counts no death, and a resume or a restore forgets them."""
    return job.met_restore or job.cancels_after is not None or any(view.deaths for view in job.views)


def _may_lose_cancel(job: Job) -> bool:
    return job.met_restore and job.cancels_after is not None


# For a run whose acceptance a restored database may have lost.
PROMISES_IF_FORGOTTEN = [a_key_outlasts_a_restore, a_once_command_never_starts_twice]
PROMISES = [
    an_accepted_run_can_be_followed_to_its_end,
    a_key_gives_one_run,
    a_once_command_never_starts_twice,
    a_run_ends_once,
    the_webhook_hears_of_each_ending,
    faults_fail_only_a_once_command,
    a_cancel_stands,
    finally_follows_what_has_begun,
    submit_exits_as_the_run_did,
    stdout_is_whole,
    outputs_are_whole,
    logs_and_events_are_whole,
    every_replica_gives_the_same,
    a_secret_is_never_shown_or_stored,
]
