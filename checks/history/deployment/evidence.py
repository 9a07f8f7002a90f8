"""Reads the machines' logs, and works out from them what happened to each."""

import json
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

from deployment.site import LOG
from record import Json

# A shorter gap is taken for load, not for a fault.
GAP_SECONDS_MIN = 0.9
# A fault has surely begun this long after the last sign of life.
ONSET_SECONDS = 0.3
# A process may live this long before the first look that sees it, and after the last.
SIGHT_SLACK_SECONDS = 0.5


@dataclass
class Outage:
    """A fault on a whole machine: power_loss, destroyed, paused, cut_off, or split from only some."""

    what: str
    time: float
    until: float
    # In a split, the machine that it didn't hear.
    peer: str = ""


@dataclass(eq=False)
class Sighting:
    """One life of a root, an engine or a guard."""

    machine: str
    pid: int
    role: str
    parent: int
    run: str
    first: float
    last: float = 0.0
    peak_rss: int = 0


@dataclass
class Log:
    """All that one machine logged, through every boot."""

    name: str
    role: str
    lines: list[Json] = field(default_factory=list)
    outages: list[Outage] = field(default_factory=list)
    sightings: dict[int, list[Sighting]] = field(default_factory=dict)

    def of(self, kind: str) -> list[Json]:
        return [line for line in self.lines if line["kind"] == kind]

    def find(self, pid: int, time: float) -> Sighting | None:
        lives = self.sightings.get(pid, [])
        near = (life for life in lives if life.first - SIGHT_SLACK_SECONDS <= time <= self._latest_end(life))
        return next(near, None)

    def _latest_end(self, life: Sighting) -> float:
        """A paused machine takes no looks, so a process may outlive its last by a whole pause."""
        end = life.last + SIGHT_SLACK_SECONDS
        pauses = (pause for pause in self.outages if pause.what == "paused" and life.last < pause.time <= end)
        return max((pause.until + SIGHT_SLACK_SECONDS for pause in pauses), default=end)


def read_logs(records: list[Path]) -> tuple[dict[str, Log], dict[Path, Log]]:
    """By name, and by folder. A machine that was replaced may have left several."""
    logs: dict[str, Log] = {}
    owners = {}
    for record in records:
        # A copy that was made while the machine ran may end in half a line.
        lines = [json.loads(line) for line in (record / LOG).read_bytes().split(b"\n")[:-1]]
        owners[record] = logs.setdefault(lines[0]["name"], Log(lines[0]["name"], lines[0]["role"]))
        owners[record].lines += lines
    interpret(list(logs.values()))
    return logs, owners


def interpret(logs: list[Log]) -> None:
    heard: dict[str, list[float]] = defaultdict(list)
    for log in logs:
        log.lines.sort(key=lambda line: line["time"])
        for beat in log.of("beat"):
            for name in beat["heard"]:
                heard[name].append(beat["time"])
    for log in logs:
        log.outages = list(_stops(log))
        hearing = [beat["time"] for beat in log.of("beat") if beat["heard"]]
        for contacts in (hearing, sorted(heard[log.name])):
            log.outages += list(_cuts(contacts, log.outages))
        log.sightings = _sightings(log)
    splits = [(log, outage) for log in logs for peer in logs for outage in _splits(log, peer)]
    for log, outage in splits:
        log.outages.append(outage)


def _stops(log: Log) -> Iterator[Outage]:
    signs = [line for line in log.lines if line["kind"] in ("boot", "beat")]
    for before, after in pairwise(signs):
        began = min(before["time"] + ONSET_SECONDS, after["time"])
        if after["kind"] == "boot":
            yield Outage("destroyed" if after["has_new_disk"] else "power_loss", began, after["time"])
        elif after["time"] - before["time"] > GAP_SECONDS_MIN:
            yield Outage("paused", began, after["time"])
    if not log.of("end"):
        yield Outage("destroyed", signs[-1]["time"] + ONSET_SECONDS, math.inf)


def _cuts(contacts: list[float], known: list[Outage]) -> Iterator[Outage]:
    """The gaps in a machine's contacts that no known outage explains."""
    for before, after in pairwise(contacts):
        if after - before > GAP_SECONDS_MIN:
            explained = sum(max(0, min(after, other.until) - max(before, other.time)) for other in known)
            if after - before - explained > GAP_SECONDS_MIN:
                yield Outage("cut_off", before + ONSET_SECONDS, after)


def _splits(log: Log, peer: Log) -> Iterator[Outage]:
    contacts = [beat["time"] for beat in log.of("beat") if peer.name in beat["heard"]]
    for gap in _cuts(contacts, log.outages + peer.outages):
        yield Outage("split", gap.time, gap.until, peer.name)


def _sightings(log: Log) -> dict[int, list[Sighting]]:
    lives: dict[int, list[Sighting]] = defaultdict(list)
    # Looks come from two threads, so one that misses a process doesn't prove it gone.
    last_looks: dict[int, int] = {}
    for index, look in enumerate(log.of("look")):
        for pid, role, parent, peak_rss, run in look["processes"]:
            if index - last_looks.get(pid, -math.inf) > 3 or lives[pid][-1].role != role:
                lives[pid].append(Sighting(log.name, pid, role, parent, run, look["time"]))
            last_looks[pid] = index
            life = lives[pid][-1]
            life.last, life.peak_rss, life.run = look["time"], peak_rss, life.run or run
    return lives
