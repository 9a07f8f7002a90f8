"""Checks what shares an engine or a pool, and that a replacement never runs beside what it replaces."""

import re
from collections import Counter
from collections.abc import Iterator

from check_commands import all_stints, attempts_of, is_calm, noted
from check_engines import KILL_SLACK_SECONDS, pids_below
from kinds import ENGINE_LOSSES
from record import History, Root


def replacements_wait(history: History) -> Iterator[str]:
    """Without `duplicate`, a root starts a command again only when its attempt below a silent engine has stopped."""
    if "duplicated" in history.traits or history.served:
        return
    attempts = [attempt for attempt in attempts_of(history) if not attempt[0].machine]
    for fault in history.faults_of(ENGINE_LOSSES):
        doomed, own = pids_below(history, fault), _pids(history.roots[fault.root])
        for old in (attempt for attempt in attempts if attempt[0].engine in doomed):
            for new, *_ in attempts:
                is_next = new.name == old[0].name and new.engine in own - doomed and new.time > fault.time
                if is_next and old[-1].time > new.time + KILL_SLACK_SECONDS:
                    yield f"{new.name} started again {old[-1].time - new.time:.2f} s before its lost attempt stopped"


def pools_keep_their_size(history: History) -> Iterator[str]:
    """A pool never works on more than `size` engines. Without losses it holds no more, and a named one keeps them."""
    size, names = history.rules.pool, ("work[", *history.rules.pooled)
    if not size:
        return
    pooled = [stint for stint in all_stints(history) if stint[0].name.startswith(names)]
    for root in history.roots:
        own = [attempt for attempt in pooled if attempt[0].engine in _pids(root)]
        for first, *_ in own:
            busy = {
                other[0].engine for other in own if other[0].time <= first.time <= other[-1].time - KILL_SLACK_SECONDS
            }
            if len(busy | {first.engine}) > size:
                yield f"{first.name} started at {first.time:.3f} beside {sorted(busy)}, in a pool of {size}"
        used = {attempt[0].engine for attempt in own}
        if not is_calm(history):
            continue
        if (held := _most_held(root, used)) > size:
            yield f"a pool of {size} held {held} engines at once"
        # Where capacity is short, idle engines are given back and asked for again.
        if len(used) > size and history.rules.pooled and not history.settings.capacity:
            yield f"a named pool of {size} used {len(used)} engines"


def engines_are_fresh(history: History) -> Iterator[str]:
    """`on engine()` gets an engine that has run nothing else, for this run or another, even where engines are warm."""
    runs = {"earlier": history.earlier_traces, "this": history.traces, "later": history.later_traces}
    firsts: dict[tuple[int, str], tuple[str, str]] = {}
    for run, traces in runs.items():
        # A command that is being killed may not find its engine any more.
        for trace in (trace for trace in traces if re.fullmatch(r"born:\d+", trace.what)):
            first = firsts.setdefault((trace.engine, trace.what), (run, trace.name))
            if first != (run, trace.name):
                yield f"the engine with pid {trace.engine} ran both {first} and {(run, trace.name)}"


def workers_start_once(history: History) -> Iterator[str]:
    """Without losses or moves, an engine starts a worker at most once for each of its slots."""
    starts = Counter(trace.engine for trace in noted(history, "start") if trace.name.startswith("worker."))
    for engine, count in starts.items():
        if count > (history.rules.slots or 1) and is_calm(history):
            yield f"the engine with pid {engine} started {count} workers"


def shared_files_come_once(history: History) -> Iterator[str]:
    """Without losses or moves, all the items on an engine have links to one copy of a `shared` file."""
    copies = {(trace.engine, trace.what) for trace in history.traces if trace.what.startswith("copy:")}
    for engine, count in Counter(engine for engine, _ in copies).items():
        if count > 1 and is_calm(history):
            yield f"the engine with pid {engine} laid a shared file out {count} times"


def services_come_first(history: History) -> Iterator[str]:
    """A command starts only once its own attempt's service is ready."""
    for trace in noted(history, "unserved"):
        yield f"{trace.name} started before its service was ready, at {trace.time:.3f}"


def _pids(root: Root) -> set[int]:
    return {event["pid"] for event in root.events if event.get("event") == "engine_started"}


def _most_held(root: Root, pids: set[int]) -> int:
    """The most of these engines that had started work and weren't yet released."""
    held, most = set(), 0
    for event in root.events:
        if event.get("event") == "engine_started" and event["pid"] in pids:
            held.add(event["engine"])
        elif event.get("event") == "engine_finished":
            held.discard(event["engine"])
        most = max(most, len(held))
    return most
