"""What a client saw of a random run, and its check against the promises."""

import re
import zlib
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import pairwise

import job
from lab import Lab, events, files, read
from programs import RACED, Model, Program

SLACK = 0.5


@dataclass
class Ending:
    began: float
    ended: float
    code: int
    message: str
    again: list[str]
    cancelled: bool


@dataclass
class Attempt:
    nonce: str
    first: float
    last: float
    notes: dict[str, int] = field(default_factory=dict)


@dataclass
class Record:
    endings: list[Ending] = field(default_factory=list)
    outputs: dict[str, bytes] = field(default_factory=dict)

    def look(self, lab: Lab) -> None:
        """Compares the outputs with what has been acknowledged, and with the last look."""
        acknowledged = events("output_acknowledged")
        now = {str(path.relative_to("out")): read(path) for path in files("out")} | {"stdout": read("stdout")}
        for name, before in self.outputs.items():
            lab.require("B4", now.get(name, b"").startswith(before), f"{name} was taken back")
            if name.startswith(("write", "tree")):
                lab.require("OUT-2", now.get(name) == before, f"{name} changed after it had appeared")
        for event in acknowledged:
            name = event["path"].rpartition("/")[2]
            if name.startswith("append") or (name.startswith("write") and event["complete"]):
                lab.require("OUT-1", len(now.get(name, b"")) >= event["bytes"], f"{name} lacks acknowledged bytes")
        self.outputs = now


def read_trace() -> tuple[dict[str, list[Attempt]], list[tuple[float, str]]]:
    """Each command's attempts, and when `finally` heard which status."""
    attempts: dict[str, dict[str, Attempt]] = defaultdict(dict)
    clean_ups = []
    for line in read("trace").decode().splitlines():
        when, name, nonce, what, value = line.split()
        if name == "finally":
            clean_ups.append((float(when), nonce))
        else:
            attempt = attempts[name].setdefault(nonce, Attempt(nonce, float(when), float(when)))
            attempt.last, attempt.notes[what] = float(when), int(value)
    return {name: list(each.values()) for name, each in attempts.items()}, clean_ups


def check_outputs(lab: Lab, program: Program, record: Record, attempts: dict[str, list[Attempt]]) -> Model:
    shown: dict[str, set[str]] = defaultdict(set)
    for data in record.outputs.values():
        for name, nonce in re.findall(rb"<([\w-]+):(\w{8})>", data):
            shown[name.decode()].add(nonce.decode())
    for name, nonces in shown.items():
        lab.require("CORE-2", len(nonces) == 1, f"the outputs mix attempts {sorted(nonces)} of {name}")

    def choose(name: str) -> str:
        ended = [attempt.nonce for attempt in attempts.get(name, []) if "end" in attempt.notes]
        return min(shown[name]) if name in shown else (ended or [job.STEADY])[-1]

    model = program.model(choose)
    for name in model.outputs.keys() | record.outputs.keys():
        lab.require("CORE-1", model.outputs.get(name, b"") == record.outputs.get(name, b""), f"{name} is wrong")
    for name in shown.keys() & model.inputs.keys():
        for attempt in attempts.get(name, []):
            if attempt.nonce in shown[name]:
                whole = attempt.notes.get("input") == zlib.crc32(model.inputs[name])
                lab.require("CMD-3", whole, f"the saved attempt of {name} had another input")
                ended = attempt.notes.get("end") == job.status(model.modes[name], attempt.nonce)
                lab.require("CORE-4", ended, f"the saved attempt of {name} didn't succeed")
    return model


def check_starts(lab: Lab, model: Model, record: Record, attempts: dict[str, list[Attempt]]) -> None:
    calm = (
        not lab.faults
        and not events("engine_lost", "subgraph_moved")
        and set(job.SECOND_TRY_MODES).isdisjoint(model.modes.values())
    )
    for name, each in attempts.items():
        if name.startswith(RACED):
            continue
        lab.require("CORE-8", not calm or name not in model.modes or len(each) == 1, f"{name} started twice")
        for earlier, later in pairwise(each):
            lab.require("CORE-13", earlier.last < later.first + SLACK, f"two attempts of {name} ran at once")
            if model.modes.get(name) == "once":
                allowed = any(end.again and earlier.first - SLACK < end.ended < later.first for end in record.endings)
                lab.require("CMD-8", allowed, f"{name} started twice with no --again")


def check(lab: Lab, program: Program, record: Record) -> None:
    attempts, clean_ups = read_trace()
    for end in record.endings:
        expected = end.code in (0, -9) or end.cancelled or end.again or f"status {job.FIRST_STATUS}" in end.message
        is_full = end.code == 5 and "--spool" in end.message
        lab.require("CORE-3", expected or is_full, f"the run ended with {end.code}: {end.message[-300:]}")
        heard = [status for when, status in clean_ups if end.began < when < end.ended]
        if end.code == 0 and len(record.endings) == 1:
            lab.require("FAIL-7", heard == ["succeeded"], f"`finally` heard {heard}")
    if not record.endings or record.endings[-1].code != 0:
        lab.require("RES-1", False, "no resume succeeded")
        return
    last = max((attempt.last for each in attempts.values() for attempt in each), default=0)
    cleaned = any(status == "succeeded" and when > last - SLACK for when, status in clean_ups)
    lab.require("FAIL-7", cleaned, "`finally` didn't hear `succeeded` after the last command")
    check_starts(lab, check_outputs(lab, program, record, attempts), record, attempts)
