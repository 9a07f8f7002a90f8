"""The work that losses have cost, and the work that they had to."""

import math
from dataclasses import dataclass, field

from groups.losses.shapes import LAST, Command


@dataclass(eq=False)
class Attempt:
    name: str
    engine: int
    began: float
    ended: float = math.inf
    succeeded: bool = False


@dataclass
class Kill:
    time: float
    engines: list[int]
    is_root: bool = False
    orphans: list[int] = field(default_factory=list)


def worked(commands: dict[str, Command], attempt: Attempt, until: float = math.inf) -> float:
    """Only sleep counts, so a busy machine changes little."""
    seconds = commands[attempt.name].seconds
    if attempt.succeeded and attempt.ended <= until:
        return seconds
    return max(0, min(seconds, min(attempt.ended, until) - attempt.began))


def redone_seconds(commands: dict[str, Command], attempts: list[Attempt]) -> float:
    once = sum(commands[name].seconds for name in {it.name for it in attempts if it.succeeded})
    return sum(worked(commands, it) for it in attempts) - once


def unavoidable_seconds(commands: dict[str, Command], attempts: list[Attempt], kills: list[Kill]) -> float:
    """What ran on a victim, and what had been made on one and was still needed by an unfinished command.

    It is what recomputing by lineage would cost with no second copies, so a run that has copies can do better.
    The death of a root or a parent is allowed every command that was running below it, which is too short to be frozen.
    """
    lost: dict[Attempt, float] = {}
    dead: set[int] = set()
    for kill in kills:
        dead.update(kill.engines)
        latest: dict[str, Attempt] = {}
        for it in sorted(attempts, key=lambda it: it.ended):
            if it.succeeded and it.ended <= kill.time:
                latest[it.name] = it
            elif it.began <= kill.time <= it.ended and (kill.is_root or it.engine in kill.engines + kill.orphans):
                lost[it] = worked(commands, it, kill.time)
        needed = [LAST]
        for name in needed:
            made = latest.get(name)
            if made is None or made.engine in dead:
                needed += commands[name].producers().difference(needed)
                lost.update({made: commands[name].seconds} if made else {})
    return sum(lost.values())
