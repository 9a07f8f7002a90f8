"""Each function aims a fault at a run that would never end, and yields how its take-over goes wrong."""

import contextlib
import json
import time
from collections.abc import Callable, Iterator

import client
from faults import FAULTS, paused
from fleet import Fleet, Machine
from pulses import Trace

_LEASE_SECONDS = 10
# A process on a busy machine may stand still for this long.
_SLACK_SECONDS = 3


def a_root_that_answers_is_not_replaced(fleet: Fleet) -> Iterator[str]:
    with _endless_run(fleet, "answering") as (trace, run_id, machine), _unwatched(fleet, machine):
        _until(lambda: _is_taken_over(fleet, run_id), "it was never taken over")
        time.sleep(_LEASE_SECONDS + _SLACK_SECONDS)
        yield from _cancel(_other_than(fleet, machine), run_id, trace)


def a_cancel_outlasts_the_machine_that_was_to_act_on_it(fleet: Fleet) -> Iterator[str]:
    with _endless_run(fleet, "cancelled") as (trace, run_id, machine), FAULTS["pause-machine"](fleet, machine):
        client.request(f"{_other_than(fleet, machine)}/v1/runs/{run_id}/cancel", "POST")
        with FAULTS["kill-machine"](fleet, machine):
            yield from _is_cancelled(_other_than(fleet, machine), run_id, trace)


def a_replaced_root_stops_within_its_lease(fleet: Fleet) -> Iterator[str]:
    with _endless_run(fleet, "replaced") as (trace, _, machine):
        with FAULTS["pause-machine"](fleet, machine):
            _until(lambda: len(trace.attempts()) > 1, "it never got another root")
        due = time.time() + _LEASE_SECONDS
        _until(lambda: trace.beats()[-1].time > due + 1, "its new root has stopped")
        first = trace.attempts()[0]
        if any(beat.attempt == first and beat.time > due for beat in trace.beats()):
            yield "its command still ran a lease after its machine woke"


def _unwatched(fleet: Fleet, machine: Machine) -> contextlib.AbstractContextManager[None]:
    return paused(machine, b"host") if fleet.has_hosted_roots else FAULTS["cut-database"](fleet, machine)


@contextlib.contextmanager
def _endless_run(fleet: Fleet, name: str) -> Iterator[tuple[Trace, str, Machine]]:
    """Also gives the machine of its root."""
    for replica in fleet.replicas:
        fleet.await_replica(replica)
    trace = Trace(fleet, name)
    run_id = trace.submit(0, 100_000, _LEASE_SECONDS, True, priority=9)
    _until(lambda: bool(trace.beats()), "it never started")
    yield trace, run_id, next(it for it in fleet.replicas + fleet.hosts if fleet.root_folders(it, run_id))
    client.request(f"{fleet.url}/v1/runs/{run_id}/cancel", "POST")


def _cancel(url: str, run_id: str, trace: Trace) -> Iterator[str]:
    client.request(f"{url}/v1/runs/{run_id}/cancel", "POST")
    yield from _is_cancelled(url, run_id, trace)


def _is_cancelled(url: str, run_id: str, trace: Trace) -> Iterator[str]:
    def look() -> dict[str, object]:
        return dict(json.loads(client.request(f"{url}/v1/runs/{run_id}")))

    # A run whose cancel is lost would never end.
    _until(lambda: len(trace.attempts()) > 1 or bool(look()["finished_at"]), "a cancelled run never ended")
    run = look()
    if (run["status"], run["deaths"], len(trace.attempts())) != ("cancelled", 0, 1):
        yield f"its command started {len(trace.attempts())} times, and it ended as {run}"


def _other_than(fleet: Fleet, replica: Machine) -> str:
    return next(f"http://127.0.0.1:{other.port}" for other in fleet.replicas if other is not replica)


def _is_taken_over(fleet: Fleet, run_id: str) -> bool:
    return any(f"{run_id} takes over".encode() in it.disk.with_suffix(".log").read_bytes() for it in fleet.replicas)


def _until(is_so: Callable[[], bool], otherwise: str) -> None:
    deadline = time.monotonic() + client.PATIENCE_SECONDS
    while not is_so():
        if time.monotonic() > deadline:
            raise client.Trouble(otherwise)
        time.sleep(0.2)


TAKE_OVERS = [
    a_root_that_answers_is_not_replaced,
    a_cancel_outlasts_the_machine_that_was_to_act_on_it,
    a_replaced_root_stops_within_its_lease,
]
