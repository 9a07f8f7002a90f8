"""Checks the commands that were frozen when they were orphaned, and carried on later."""

from collections.abc import Iterator

from check_commands import attempts_of, stints_of
from record import History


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
