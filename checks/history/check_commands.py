"""Checks when commands ran, how often, and what they found."""

from collections import Counter
from collections.abc import Iterator
from itertools import groupby

from check_engines import CLOCK_SKEW_SECONDS_MAX, KILL_SLACK_SECONDS
from kinds import CANCELS, HARMFUL, MOVES, REWINDS
from oracle import REPEATED_STAMP, UNSEEN_STAMP
from record import History, Trace

FIRST_PAUSE_SECONDS = 0.5


def outputs_wait_for_commands(history: History) -> Iterator[str]:
    """No output appears before the commands that it is made from have ended, unless they are repeatable or live."""
    if "liar" in history.traits:
        return
    for trace in history.traces:
        is_saved = trace.what == "end" and history.expected.stamps.get(trace.name) == trace.stamp != REPEATED_STAMP
        is_live = "live" in history.traits and trace.name in history.rules.once.values()
        skew = CLOCK_SKEW_SECONDS_MAX if trace.machine else 0
        if is_saved and not is_live and history.shown.get(trace.name, trace.time) < trace.time - skew:
            yield f"output of {trace.name} appeared {trace.time - history.shown[trace.name]:.3f} s before its end"


def results_follow_outputs(history: History) -> Iterator[str]:
    """Whatever waits for a sink's result finds that output, and nothing made from the result appears first."""
    for trace in noted(history, "missing"):
        yield f"{trace.name} didn't find an output that it runs after, at {trace.time:.3f}"
    for later, earlier in history.premature:
        yield f"{later} appeared before {earlier}"
    # A resumed root may announce again, in any order, what an earlier one had saved.
    completed = [saved.path for saved in history.acknowledgements if saved.complete and len(history.roots) == 1]
    for later, paths in history.rules.after.items():
        sink = history.sink_of(later)
        for earlier in map(history.sink_of, paths):
            if sink in completed and earlier not in completed[: completed.index(sink)]:
                yield f"{sink} was acknowledged before {earlier}"


def inputs_end_truly(history: History) -> Iterator[str]:
    """A command sees the end of an input only when it has had all of it, and never if that input failed."""
    for trace in noted(history, "truncated"):
        yield f"{trace.name} saw the end of an input with the wrong length at {trace.time:.3f}"


def unread_work_runs(history: History) -> Iterator[str]:
    """A checked command, and each item that holds one, runs to its end however little of it is read."""
    ended = {trace.name for trace in noted(history, "end")}
    for name in history.rules.unread:
        if history.succeeded and name not in ended:
            yield f"the run succeeded, and {name} never finished"


def retries_are_exact(history: History) -> Iterator[str]:
    """A lost attempt uses up none of a command's `retries`, and without losses it gets no more than those."""
    failures = Counter(trace.name for trace in noted(history, "failed"))
    for name, wanted in history.rules.failures.items():
        if (history.succeeded and failures[name] < wanted) or (failures[name] > wanted and is_calm(history)):
            yield f"{name} failed {failures[name]} times, not {wanted}"


def retries_pause(history: History) -> Iterator[str]:
    """Without losses, a first retry comes half a second after the failure, and each later one after twice as long."""
    for name in history.rules.failures if is_calm(history) else []:
        failures = [trace.time for trace in noted(history, "failed") if trace.name == name]
        starts = [trace.time for trace in noted(history, "start") if trace.name == name]
        for index, (failed, retried) in enumerate(zip(failures, starts[1:], strict=False)):
            if retried - failed < FIRST_PAUSE_SECONDS * 2**index:
                yield f"retry {index + 1} of {name} came {retried - failed:.2f} s after its failure"


def width_is_kept(history: History) -> Iterator[str]:
    """An engine never runs more commands than its `slots`. Without orphans, an `each` keeps to its `width`."""
    attempts = [stint for stint in all_stints(history) if stint[0].name.startswith("work[")]
    rules = history.rules
    for first, *_ in attempts:
        running = [other[0] for other in attempts if other[0].time <= first.time <= other[-1].time]
        beside = [other.name for other in running if other.engine == first.engine != 0]
        if rules.slots and len(beside) > rules.slots:
            yield f"{beside} ran at once on one engine at {first.time:.3f}, with {rules.slots} slots"
        if rules.width and len(running) > rules.width and is_calm(history):
            yield f"{[other.name for other in running]} ran at once at {first.time:.3f}, with a width of {rules.width}"


def endings_are_reported(history: History) -> Iterator[str]:
    """In a success with no loss or move, no saved command is reported as stopped, and the log has its last line."""
    log = history.remains[-1].log if history.remains else None
    if log is None or not history.succeeded or not is_calm(history):
        return
    finishes = history.events("command_finished")
    if "duplicated" in history.traits:
        # Of two attempts that race, the loser is stopped after the winner's end.
        finishes.sort(key=lambda event: event["outcome"] != "stopped")
    outcomes = {event["name"]: event["outcome"] for event in finishes}
    ended = {name for name, outcome in outcomes.items() if outcome in ("succeeded", "failed", "cached")}
    saved = {name: stamp for name, stamp in history.expected.stamps.items() if stamp != UNSEEN_STAMP}
    if len(ended) < len(saved):
        yield f"{len(saved)} commands were saved, {len(ended)} reported, and not {sorted(outcomes.keys() - ended)}"
    for name, stamp in saved.items():
        # A reused command's log stays with the earlier run.
        if name not in history.rules.reused and not any(f"{name} {stamp} end" in line for line in log):
            yield f"the log lacks the last line of {name}"


def finally_waits(history: History) -> Iterator[str]:
    """`finally` starts only once the commands of its root's `main` have stopped."""
    # The guard of an engine that was killed needs a moment.
    slack = KILL_SLACK_SECONDS if history.faults_of(HARMFUL - CANCELS) else 0
    for root in history.roots:
        engines = {event["pid"] for event in root.events if event.get("event") == "engine_started"}
        starts = (trace for trace in noted(history, "start") if trace.name == "finally" and not trace.machine)
        began = next((trace.time for trace in starts if root.started < trace.time < root.ended), None)
        for trace in history.traces:
            if began and trace.name != "finally" and trace.engine in engines and trace.time > began + slack:
                yield f"{trace.name} noted `{trace.what}` {trace.time - began:.2f} s after `finally` had started"


def cache_is_kept(history: History) -> Iterator[str]:
    """After a success, a new run gives right outputs from the cache, and starts no command unless that was damaged."""
    repeat = history.repeat
    if repeat and (repeat.exit_code != 0 or not repeat.is_right):
        yield f"a new run on the cache exited with {repeat.exit_code}, and its outputs' rightness is {repeat.is_right}"
    if repeat and repeat.started and "cached" in history.traits and not history.faults_of(REWINDS | {"damaged_cache"}):
        yield f"a new run on the cache started {repeat.started}"


def attempts_of(history: History) -> list[list[Trace]]:
    """The traces of each attempt at a command, in order."""
    attempts: dict[tuple[str, str, int], list[Trace]] = {}
    for trace in history.traces:
        if trace.name:
            # All attempts at a repeatable command have one stamp.
            attempts.setdefault((trace.name, trace.stamp, trace.pid), []).append(trace)
    return list(attempts.values())


def stints_of(history: History, attempt: list[Trace]) -> list[list[Trace]]:
    """Its traces under each engine that ran it. Between two of those it was frozen."""
    wakings = [event["time"] for event in history.wakings(attempt[0].engine)]
    return [list(stint) for _, stint in groupby(attempt, lambda trace: sum(at < trace.time for at in wakings))]


def all_stints(history: History) -> list[list[Trace]]:
    return [stint for attempt in attempts_of(history) for stint in stints_of(history, attempt)]


def noted(history: History, what: str) -> list[Trace]:
    return [trace for trace in history.traces if trace.what == what]


def is_calm(history: History) -> bool:
    """Whether no attempt can have been lost or moved."""
    return not history.faults_of(HARMFUL | MOVES) and not history.events("engine_lost") and len(history.roots) == 1
