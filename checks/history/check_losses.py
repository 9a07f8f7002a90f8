"""Checks that no engine is lost and no command restarts without a cause that the docs name."""

import math
import re
from collections.abc import Iterator
from itertools import pairwise

from check_endings import ENDING_SLACK_SECONDS
from check_engines import restarted
from kinds import BYSTANDERS, GENTLE, MOVES, STORE_ABSENCES
from record import STATE_IN_BUCKET, History, Json

# How long an essential subgraph waits before it takes an engine that doesn't wait for a child.
PATIENCE_SECONDS = 2.0
# The root writes a child's request down a moment after it is made.
_EVENT_SLACK_SECONDS = 0.1
_INDEX = re.compile(r"\[(\d+)\]")


def no_false_death(history: History) -> Iterator[str]:
    """Resets, short pauses, moves and faults on daemons lose no engine. Without moves, no command restarts."""
    kinds = {fault.kind for fault in history.faults}
    if not kinds <= GENTLE | MOVES | BYSTANDERS or "poison" in history.traits:
        return
    may_restart = {"work[1]"} if "keep_going" in history.traits else set()
    # `retries_are_exact` counts these.
    may_restart |= history.rules.failures.keys()
    outages = _outages(history)
    starts = [trace for trace in history.traces if trace.what == "start"]
    for name in restarted(history):
        times = sorted(start.time for start in starts if start.name == name)
        if all(any(one <= end and begin <= other for begin, end in outages) for one, other in pairwise(times)):
            may_restart.add(name)
    for root in history.roots:
        given_back: set[int] = set()
        for place, event in enumerate(root.events):
            if event.get("event") != "engine_lost" or event["engine"] in given_back:
                continue
            if any(begin <= event["time"] <= end for begin, end in outages):
                continue
            before = _Engines(root.events[:place])
            if objection := _objection(history, before, event):
                yield f"engine {event['engine']} was lost ({event['reason']}) under only {sorted(kinds)}: {objection}"
            given_back |= before.subtree(event["engine"])
            for start in before.took(event["engine"]):
                may_restart |= {_command_of(start["subgraph"]), re.sub(r"^lowered/|/block|/sh$", "", start["subgraph"])}
    if "duplicated" in history.traits and (moves := history.events("subgraph_moved")):
        # The command that had read a straggler's output starts again too.
        may_restart |= {"sum", *(_command_of(move["subgraph"]) for move in moves)}
    if "duplicated" in history.traits:
        may_restart |= set(map(_command_of, _raced_once(history)))
    if not kinds & MOVES and "flaky" not in history.traits:
        for name in sorted(set(restarted(history)) - may_restart):
            yield f"{name} restarted under only {sorted(kinds)}"


def _outages(history: History) -> list[tuple[float, float]]:
    """When a root may have had to stop its engines, since the last answer of its state's store was a lease old."""
    return [
        (fault.time, fault.until + ENDING_SLACK_SECONDS)
        for fault in history.faults_of(STORE_ABSENCES)
        if STATE_IN_BUCKET in history.traits and fault.until - fault.time > history.settings.lease
    ]


def _raced_once(history: History) -> Iterator[str]:
    """The commands with just two attempts, of which the second began while the first ran."""
    starts, finishes = history.events("command_started"), history.events("command_finished")
    for name in {start["name"] for start in starts}:
        began, ended = ([event["time"] for event in events if event["name"] == name] for events in (starts, finishes))
        if len(began) == 2 and began[1] <= min(ended, default=math.inf) + _EVENT_SLACK_SECONDS:
            yield name


def _command_of(subgraph: str) -> str:
    """The name under which an item's command leaves its trace."""
    item = _INDEX.search(subgraph)
    return f"work{item[0]}" if item else subgraph


class _Engines:
    """Which engines work and which requests wait, after some events."""

    def __init__(self, events: list[Json]) -> None:
        self._starts = [event for event in events if event.get("event") == "engine_started"]
        self.working: dict[int, Json] = {}
        self.waiting: dict[str, Json] = {}
        for event in events:
            if event.get("event") == "engine_requested":
                self.waiting.setdefault(event["subgraph"], event)
            elif event.get("event") == "engine_started":
                self.working[event["engine"]] = event
                self.waiting.pop(event["subgraph"], None)
            elif event.get("event") in ("engine_lost", "engine_finished"):
                self._remove(event["engine"])

    def took(self, engine: int) -> list[Json]:
        return [start for start in self._starts if start["engine"] == engine]

    def subtree(self, engine: int) -> set[int]:
        children = [child for child, start in self.working.items() if start["parent"] == engine]
        return {engine}.union(*map(self.subtree, children))

    def _remove(self, engine: int) -> None:
        gone = self.subtree(engine)
        self.working = {other: start for other, start in self.working.items() if other not in gone}
        self.waiting = {name: request for name, request in self.waiting.items() if request["parent"] not in gone}


def _objection(history: History, before: _Engines, loss: Json) -> str | None:
    """Why "When engines are scarce" in docs/orchestrator.md doesn't allow this engine to be given back."""
    victim = before.working.get(loss["engine"])
    if "given back" not in loss["reason"] or not victim:
        return "it wasn't given back"
    once = history.rules.once.get(victim["subgraph"])
    if any(trace.name == once for trace in history.traces):
        return "it had started a `once` command"
    if "shares_capacity" in history.traits:
        return None
    capacity = history.settings.capacity
    if capacity is None or not before.waiting or len(before.working) + len(before.waiting) <= capacity:
        return "capacity wasn't short"
    if not _is_later_item(before, victim) and not _is_further_pool_engine(before, victim):
        return f"{victim['subgraph']} is neither a later item nor on a further engine of a pool"
    below = before.subtree(loss["engine"])
    waits_for_child = any(request["parent"] in below for request in before.waiting.values())
    waited = loss["time"] - min(request["time"] for request in before.waiting.values())
    if not waits_for_child and waited < PATIENCE_SECONDS - _EVENT_SLACK_SECONDS:
        return f"it waited for no child, and no request had waited longer than {waited:.2f} s"
    return None


def _is_later_item(before: _Engines, victim: Json) -> bool:
    """Whether an earlier item of an `each` that it is part of has an engine or waits for one."""
    name = victim["subgraph"]
    others = [*before.waiting, *(start["subgraph"] for start in before.working.values())]
    for mine in _INDEX.finditer(name):
        siblings = (_INDEX.match(other, mine.start()) for other in others if other.startswith(name[: mine.start()]))
        if any(theirs and int(theirs[1]) < int(mine[1]) for theirs in siblings):
            return True
    return False


def _is_further_pool_engine(before: _Engines, victim: Json) -> bool:
    """Whether it has served several items, as only a pool's engine does, and its pool has another engine."""

    def place(start: Json) -> tuple[int, str]:
        return start["parent"], _INDEX.sub("", start["subgraph"])

    peers = [start for start in before.working.values() if place(start) == place(victim)]
    return len(peers) > 1 and any(len(before.took(peer["engine"])) > 1 for peer in peers)
