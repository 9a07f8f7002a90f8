"""Shows that faults are read rightly from the machines' logs, and that each claim about a machine can fail."""

import os
from collections.abc import Callable, Iterator
from pathlib import Path

from check_engines import memory_bounded, orphans_stop
from claims import violations
from deployment import site
from deployment.check_machines import MACHINE_CLAIMS
from deployment.evidence import Log, interpret
from deployment.merging import Run, merge
from record import History, Json, Root, Settings

_SECONDS = 20
_ENGINE_PID = 7
Logs = dict[str, Log]


def _line(kind: str, time: float, **fields: object) -> Json:
    return {"kind": kind, "time": time, **fields}


def _quiet() -> Logs:
    """Three machines that hear each other throughout. The host has an engine for the first six seconds."""
    names = [site.HOST, site.SERVICE, site.ORCHESTRATOR]
    logs = {name: Log(name, name, [_line("boot", 0, has_new_disk=True)]) for name in names}
    for log in logs.values():
        others = [name for name in names if name != log.name]
        log.lines += [_line("beat", tenth / 10, heard=list(others)) for tenth in range(1, _SECONDS * 10)]
        log.lines.append(_line("end", _SECONDS, left=[], runs=[{"name": "1", "status": "succeeded"}]))
    _keep_engine(logs, 6)
    return logs


def _keep_engine(logs: Logs, until: int, peak_rss: int = 1 << 20) -> None:
    row = [_ENGINE_PID, "engine", 1, peak_rss, ""]
    logs[site.HOST].lines += [_line("look", second, processes=[row]) for second in range(1, until + 1)]


def _cut_off(logs: Logs) -> None:
    """From the fifth second to the tenth, the host and the others don't hear each other."""
    for log in logs.values():
        for beat in (beat for beat in log.of("beat") if 5 < beat["time"] < 10):
            beat["heard"] = [name for name in beat["heard"] if site.HOST not in (name, log.name)]


def _split(logs: Logs, deaf: str) -> None:
    """For the same time, one other machine doesn't hear the host."""
    for beat in (beat for beat in logs[deaf].of("beat") if 5 < beat["time"] < 10):
        beat["heard"].remove(site.HOST)


def _stop(logs: Logs) -> None:
    _cut_off(logs)
    host = logs[site.HOST]
    host.lines = [line for line in host.lines if not 5 < line["time"] < 10]


def _boot(logs: Logs, has_new_disk: bool) -> None:
    logs[site.HOST].lines.append(_line("boot", 9.9, has_new_disk=has_new_disk))


def _strike(logs: Logs, fault: str, pid: int) -> None:
    logs[site.HOST].lines.append(_line("strike", 5, fault=fault, pid=pid, until=5))


def _exit(logs: Logs, exit_code: int) -> None:
    logs[site.HOST].lines.append(_line("exit", 6, pid=3, exit_code=exit_code))


def _ending(logs: Logs) -> Json:
    return logs[site.SERVICE].of("end")[0]


def _merged(logs: Logs) -> History:
    started = {"event": "engine_started", "time": 1, "engine": 1, "parent": 0, "depth": 1, "pid": _ENGINE_PID}
    history = History("any", Settings(lease=2), {}, roots=[Root(0, 0.5, ended=15, events=[started])])
    interpret(list(logs.values()))
    owners = {Path(os.devnull, name): log for name, log in logs.items()}
    merge([Run("1", logs[site.SERVICE], history, {}, is_concluded=True)], owners)
    return history


# Edits, the faults that must be read from the logs, and the claims that those must break.
_CASES: list[tuple[list[Callable[[Logs], object]], list[str], set[str]]] = [
    ([], [], set()),
    ([_cut_off], ["host_cut_off"], set()),
    ([lambda logs: _split(logs, site.SERVICE)], ["host_split"], set()),
    ([lambda logs: _split(logs, site.SERVICE), lambda logs: _keep_engine(logs, 14)], ["host_split"], {"orphans_stop"}),
    (
        [lambda logs: _split(logs, site.ORCHESTRATOR), lambda logs: _keep_engine(logs, 14)],
        ["orchestrator_split"],
        set(),
    ),
    ([_stop], ["host_paused"], set()),
    ([_stop, lambda logs: _boot(logs, False)], ["host_power_loss"], set()),
    ([_stop, lambda logs: _boot(logs, True)], ["host_destroyed"], set()),
    ([lambda logs: _strike(logs, "kill", _ENGINE_PID)], ["kill"], set()),
    ([lambda logs: _strike(logs, "kill", _ENGINE_PID + 1)], [], set()),
    ([lambda logs: _strike(logs, "kill_host", 3), lambda logs: _exit(logs, -9)], ["kill_host"], set()),
    ([lambda logs: _strike(logs, "drain_host", 3), lambda logs: _exit(logs, 101)], ["drain_host"], {"daemons_stay_up"}),
    ([lambda logs: _exit(logs, 0)], [], {"daemons_stay_up"}),
    ([_cut_off, lambda logs: _keep_engine(logs, 14)], ["host_cut_off"], {"orphans_stop"}),
    ([lambda logs: _keep_engine(logs, 7, 1 << 30)], [], {"memory_bounded"}),
    ([lambda logs: _ending(logs)["left"].append("7 offshoot engine")], [], {"machines_end_clean"}),
    ([lambda logs: _ending(logs)["runs"].append({"name": "1", "status": "failed"})], [], {"no_stray_runs"}),
    ([lambda logs: _ending(logs)["runs"].append({"name": "2", "status": "queued"})], [], {"no_stray_runs"}),
]
DOCTORED_LOGS = sum(bool(claims) for _, _, claims in _CASES)


def problems() -> Iterator[str]:
    for index, (edits, faults, claims) in enumerate(_CASES):
        logs = _quiet()
        for edit in edits:
            edit(logs)
        history = _merged(logs)
        found = [fault.kind for fault in history.faults if fault.landed]
        broken = {claim for log in logs.values() for claim in violations(log, MACHINE_CLAIMS)}
        broken |= violations(history, [orphans_stop, memory_bounded]).keys()
        if (found, broken) != (faults, claims):
            yield f"logs {index} gave the faults {found}, and broke {sorted(broken)}"
    for claim in MACHINE_CLAIMS:
        if not any(claim.__name__ in claims for _, _, claims in _CASES):
            yield f"no doctoring for {claim.__name__}"
