"""Checks what is kept from finished work: settled commands, `--reuse` and `cache_folders`."""

from collections.abc import Iterator

from check_commands import is_calm, noted
from check_outputs import first_rewind
from record import History

# The manual's second, and time to copy and sync the output on a loaded machine.
SETTLING_SECONDS = 2.5


def settled_work_stays_done(history: History) -> Iterator[str]:
    """An item that is worth settling never starts again once it has been over for a few undisturbed seconds."""
    upsets = [(fault.time, max(fault.time, fault.until) + history.settings.lease) for fault in history.faults]
    upsets += [(event["time"], event["time"]) for event in history.events("engine_lost")]
    for name in history.rules.settled:
        finishes = (event for event in history.events("command_finished") if f"{name}/" in event["name"])
        for ended in (event["time"] for event in finishes if event["outcome"] == "succeeded"):
            settled = ended + SETTLING_SECONDS
            if any(began < settled and ended <= over for began, over in upsets):
                continue
            for trace in noted(history, "start"):
                if trace.name == name and settled < trace.time < first_rewind(history):
                    yield f"{name} started again {trace.time - ended:.2f} s after it had succeeded"


def unchanged_work_is_reused(history: History) -> Iterator[str]:
    """`--reuse` takes what the earlier run had finished, whatever is lost. After a calm run it takes everything."""
    for trace in noted(history, "start"):
        if trace.name in history.rules.reused:
            yield f"{trace.name} ran again, though the reused run had finished it"
    if "reuses" in history.traits and history.repeat and history.repeat.started and is_calm(history):
        yield f"a run that reused this one started {history.repeat.started}"


def folders_come_from_successes(history: History) -> Iterator[str]:
    """`cache_folders` start whole as one success of that step left them. Only a fault may leave them empty."""
    if "folders" not in history.traits:
        return
    ends = {(trace.name, trace.stamp) for trace in history.earlier_traces + history.traces if trace.what == "end"}
    found = [trace for trace in history.traces if trace.what.startswith("folder:")]
    for trace in found:
        if (trace.name, trace.what.removeprefix("folder:")) not in ends:
            yield f"{trace.name} started with `{trace.what}`, which no success of it left"
    if is_calm(history) and all(fault.kind != "damaged_cache" for fault in history.faults):
        for name in sorted({trace.name for trace in noted(history, "end")} - {trace.name for trace in found}):
            yield f"{name} started without its folder"
