"""Shows that each checker passes a sound history, and fails one that is doctored against it."""

import signal
import zlib
from collections.abc import Callable
from random import Random

import workloads
from check_endings import OUT_OF_REACH, WORK
from claims import CLAIMS, violations
from deployment import selftest as deployment
from deployment.check_machines import MACHINE_CLAIMS
from oracle import emitted
from record import (
    Acknowledgement,
    Fault,
    History,
    Json,
    Process,
    Remains,
    Repeat,
    Request,
    Root,
    Sample,
    Served,
    Settings,
    Status,
    Trace,
)

SAVED, OTHER = "a" * 16, "b" * 16
ARTIFACT = "out/artifact"
MASKED = "out/masked"
ENGINE_PID, COMMAND_PID = 102, 200

Edits = list[Callable[[History], object]]


def _event(name: str, time: float, **fields: object) -> Json:
    return {"event": name, "time": time, **fields}


def _started(engine: int, parent: int, depth: int, subgraph: str) -> Json:
    place = {"parent": parent, "depth": depth, "subgraph": subgraph}
    return _event("engine_started", 0.1, engine=engine, pid=100 + engine, attempt=1, **place)


def _sample(time: float, path: str, data: bytes, promised: int | None = None) -> Sample:
    return Sample(time, path, len(data), zlib.crc32(data), promised)


def _sound() -> History:
    """A fault-free run of stamped.flow that takes nine seconds."""
    workload = workloads.stamped(Random(0))
    expected = workload.oracle([emitted("build", SAVED, 1, 1)])
    found = dict(expected.files)
    events = [
        _event("engine_requested", 0, subgraph="work[0]", parent=0, attempt=1),
        _started(1, 0, 1, "work[0]"),
        _event("engine_requested", 0.1, subgraph="work[0]/sh", parent=1, attempt=1),
        _started(2, 1, 2, "work[0]/sh"),
        _event("run_finished", 9, status="succeeded", message="", engine_seconds=18, bytes_redone=0),
    ]
    history = History("stamped", Settings(), workload.sinks, found=found, expected=expected)
    history.rules.once = {WORK: "deploy"}
    history.roots = [Root(100, 0, None, 9, 0, events=events, stdout=found.pop("stdout"))]
    history.samples = [_sample(8, path, data) for path, data in found.items()]
    history.processes = {
        ENGINE_PID: Process(ENGINE_PID, "engine", ENGINE_PID, 1, 10 << 20),
        COMMAND_PID: Process(COMMAND_PID, "command", ENGINE_PID, 1),
    }
    history.traces = [
        Trace(COMMAND_PID, time, name, SAVED, what, ENGINE_PID)
        for name in ("build", "test")
        for time, what in ((0.2, "start"), (1, "end"))
    ]
    sizes = {history.sink_of(path): len(data) for path, data in expected.files.items()}
    history.acknowledgements = [Acknowledgement(8, sink, size, True, size) for sink, size in sizes.items()]
    outputs = [{"path": sink, "acknowledged_bytes": size, "complete": True} for sink, size in sizes.items()]
    history.statuses = [Status(9.5, 0, {"status": "succeeded", "outputs": outputs}, sizes)]
    history.note_first_showings()
    history.remains = [Remains(0, [], [], [])]
    return history


def _listed(history: History) -> Json:
    """What the last `status` says of the artifact."""
    output: Json = (history.statuses[-1].answer or {})["outputs"][0]
    return output


def _strike(history: History, kind: str, engine: int = 1) -> None:
    history.faults.append(Fault(kind, 0.5, 0, 0.5, [engine]))


def _restart(history: History, name: str, time: float = 0.6) -> None:
    history.traces += [Trace(201, time, name, OTHER, "start")] * 2


def _wake(history: History, thawed: bool = True) -> None:
    """Its parent is killed, and the command carries on at 3 s on a new engine."""
    _strike(history, "kill")
    woken = _started(3, 0, 1, "work[0]/sh") | {"pid": ENGINE_PID, "time": 2.5}
    thaw = _event("command_started", 3, attempt=2, engine=3, thawed=thawed) | {"name": "build"}
    history.roots[0].events[-1:-1] = [woken, thaw]
    history.traces.append(Trace(COMMAND_PID, 3, "build", SAVED, "tick", ENGINE_PID))


def _start_early(history: History, seconds: float, machine: str) -> None:
    history.traces += [Trace(0, 5, "deploy", SAVED, "end"), Trace(0, 5 - seconds, "smoke", SAVED, "start", 0, machine)]


def _restart_on_orphan(history: History, struck: float) -> None:
    history.faults.append(Fault("kill", struck, 0, struck, [1]))
    history.traces.append(Trace(COMMAND_PID, 8.5, "build", OTHER, "start"))


def _lose(history: History, engine: int, place: int) -> None:
    history.roots[0].events.insert(place, _event("engine_lost", 0.1, engine=engine, reason="silent"))


def _end(history: History, exit_code: int, **fields: object) -> None:
    history.roots[0].exit_code = exit_code
    history.roots[0].events[-1].update(fields)


def _starve(history: History, deadline: float, subgraph: str) -> None:
    history.roots[0].starved_deadline = deadline
    _end(history, 3, status="no_engine", subgraph=subgraph)


def _mixture(history: History) -> bytes:
    """An artifact whose last line comes from another attempt."""
    head, _, tail = history.found[ARTIFACT].rpartition(SAVED.encode())
    return head + OTHER.encode() + tail


def _give_back(history: History, victim: str = "work[1]/sh", time: float = 2.5, capacity: int = 3) -> None:
    """With these defaults, a later item rightly gives way to an essential subgraph that has waited for 2 s."""
    history.settings.capacity = capacity
    history.roots[0].events[4:4] = [
        _started(3, 0, 1, victim),
        _event("engine_requested", 0.3, subgraph="work[0]/sh/deeper", parent=2, attempt=1),
        _event("engine_lost", time, engine=3, reason="it was given back"),
    ]


def _fail_one(history: History) -> None:
    history.roots[0].has_failing_step = True
    _end(history, 1, status="failed")


def _clean_up(history: History, status: str) -> None:
    history.traits.append("cleaned")
    history.traces.append(Trace(COMMAND_PID, 8.5, "finally", OTHER, status))


def _cancel_while(history: History, kind: str, until: float) -> None:
    history.traits.append("state_in_bucket")
    history.faults += [Fault("cancel", 0.5, 0, 0.5), Fault(kind, 1, 0, until, machine="a")]


def _lose_touch(history: History, paused: float = 7, leases: float = 1.1, kind: str = "store_paused") -> None:
    history.traits.append("state_in_bucket")
    history.faults.append(Fault(kind, paused, 0, paused + leases * history.settings.lease, machine="a"))
    _end(history, 1, status="failed", message=OUT_OF_REACH)
    history.statuses = []


def _cancel_late(history: History) -> None:
    history.faults.append(Fault("cancel", 8, 0, 8))
    history.traces.append(Trace(COMMAND_PID, 8.1, "build", SAVED, "stopped"))
    history.remains[0].log = [f"{trace.name} {trace.stamp} {trace.what}" for trace in history.traces]


def _serve(history: History, *changes: str, **fields: object) -> None:
    """Makes it a run of the service, whose status changes once a second. A request is confirmed at once."""
    states = [(float(time), state) for time, state in enumerate(changes or ["running", "succeeded"], 1)]
    requests = [Request(state, time - 0.1, time) for time, state in states if state in ("cancel", "resume")]
    history.served = Served(["a", "a"], states, requests, [(0, "succeeded")])
    vars(history.served).update(fields)


def _lose_once(history: History, time: float) -> None:
    """The run blames its `once` command, whose engine started at 5 s, and the root was frozen at `time`."""
    history.traits.append("once")
    history.roots[0].events.insert(4, _started(3, 0, 1, WORK) | {"time": 5})
    history.faults.append(Fault("freeze_root", time, 0, time + 1))
    _end(history, 1, status="failed", message="a once command was lost", subgraph=WORK)


def _lose_protected(history: History, since: float, last_seen: float) -> None:
    """Its last sign of work was at 7.8 s, near the end of its lease."""
    _lose_once(history, 7)
    history.traits.append("dormant")
    history.protected[3] = since
    history.traces.append(Trace(300, 7.8, "deploy", SAVED))
    history.processes[300] = Process(300, "command", 103, last_seen)


def _lose_empty_file(history: History) -> None:
    history.samples[:0] = [_sample(0.2, MASKED, b""), Sample(1, MASKED, -1, 0)]


def _replace_staged(history: History, time: float) -> None:
    """Other bytes were staged at `time`, and then the root was killed and its folder rewound."""
    history.samples.insert(0, _sample(time, ARTIFACT, b"other", 5))
    history.faults += [Fault(kind, time + 0.1, 0) for kind in ("kill_root", "older_state")]
    history.roots[0].exit_code = -signal.SIGKILL


def _note(history: History, name: str, what: str, time: float = 0.7) -> None:
    history.traces.append(Trace(COMMAND_PID, time, name, OTHER, what, ENGINE_PID))


def _report(history: History, outcome: str = "succeeded") -> None:
    history.remains[0].log = [f"{trace.name} {trace.stamp} {trace.what}" for trace in history.traces]
    fields = {"attempt": 1, "engine": 2, "outcome": outcome, "exit_code": 0, "seconds": 1}
    history.roots[0].events[4:4] = [
        _event("command_finished", 1, **fields) | {"name": name} for name in ("build", "test")
    ]


def _overlap(history: History) -> None:
    for name, start, end in (("work[0]", 0.2, 0.6), ("work[1]", 0.5, 0.9)):
        _note(history, name, "start", start)
        _note(history, name, "end", end)


def _replace_silent(history: History, time: float) -> None:
    """The build's engine freezes at 0.5 s, its command runs on until 1 s, and another attempt starts at `time`."""
    _strike(history, "freeze", 2)
    history.roots[0].events.insert(4, _started(3, 1, 2, "work[0]/sh") | {"time": 0.55})
    history.traces.append(Trace(201, time, "build", OTHER, "start", 103))


def _spread(history: History, size: int, start: float) -> None:
    """Two items of a pool run for a second each, on two engines."""
    history.rules.pool = size
    for name, engine, began in (("work[0]", 101, 2.0), ("work[1]", 102, start)):
        history.traces += [Trace(0, began + at, name, OTHER, what, engine) for at, what in enumerate(("start", "end"))]


def _lose_settled(history: History, time: float) -> None:
    """An item succeeded at 1 s, an engine was killed at `time`, and the item started again."""
    history.rules.settled = ["work[0]"]
    fields = {"attempt": 1, "engine": 2, "outcome": "succeeded", "exit_code": 0, "seconds": 1}
    history.roots[0].events.insert(4, _event("command_finished", 1, **fields) | {"name": "work[0]/sh"})
    history.faults.append(Fault("kill", time, 0, time, [7]))
    _note(history, "work[0]", "start", 6)


def _retry(history: History, *pauses: float) -> None:
    history.rules.failures["flaky"], time = len(pauses), 0.2
    _note(history, "flaky", "start", time)
    for pause in pauses:
        _note(history, "flaky", "failed", time)
        time += pause
        _note(history, "flaky", "start", time)


def _restore(history: History, stamp: str) -> None:
    history.traits.append("folders")
    history.earlier_traces = [Trace(0, -1, name, OTHER, "end") for name in ("build", "test")]
    for name in ("build", "test"):
        _note(history, name, f"folder:{stamp}")


def _race(history: History, *starts: float) -> None:
    """The first attempt at an item ends at 1 s, and others start at these times."""
    history.traits.append("duplicated")
    fields = {"name": "work[0]/sh", "attempt": 1, "engine": 2, "outcome": "succeeded", "exit_code": 0, "seconds": 1}
    history.roots[0].events.insert(4, _event("command_finished", 1) | fields)
    for time in reversed((0.2, *starts)):
        history.roots[0].events.insert(4, _event("command_started", time) | fields)
        _note(history, "work[0]", "start", time)


def _miss_cache(history: History) -> None:
    history.traits.append("cached")
    history.repeat = Repeat(0, ["build"], True)


def _serve_later(history: History, what: str) -> None:
    history.later_traces.append(Trace(0, 10, "work[0]", SAVED, what, ENGINE_PID))


def _fail_input(history: History, outcome: str) -> None:
    """The log lacks the last line of a cancelled command, whose input's command had ended with `outcome`."""
    _cancel_late(history)
    (history.remains[0].log or []).pop()
    history.rules.needless_after["build"] = ("made/sh", "failed")
    fields = {"attempt": 1, "engine": 2, "outcome": outcome, "exit_code": 0, "seconds": 1}
    history.roots[0].events.insert(4, _event("command_finished", 7.8, **fields) | {"name": "made/sh"})


# Histories that come close to breaking a claim, and don't.
_NEAR_MISSES: list[Edits] = [
    [_wake],
    [lambda h: _lose_protected(h, 7.5, 8.9)],
    [lambda h: _lose_protected(h, 6.5, 8)],
    [],
    [_give_back, lambda h: _restart(h, "work[1]")],
    [lambda h: _clean_up(h, "succeeded")],
    [lambda h: _start_early(h, 0.05, "other")],
    [_overlap, lambda h: vars(h.rules).update(width=2, slots=2)],
    [lambda h: _note(h, "finally", "start", 1.1)],
    [lambda h: h.rules.after.update({MASKED: [ARTIFACT]})],
    [_miss_cache, lambda h: _strike(h, "damaged_cache")],
    [lambda h: _note(h, "work[0]", "born:7"), lambda h: _serve_later(h, "born:8")],
    [_report],
    [lambda h: _race(h, 0.8)],
    [lambda h: _replace_silent(h, 1.1)],
    [lambda h: _spread(h, 2, 2.5)],
    [lambda h: _spread(h, 1, 3.5), lambda h: _strike(h, "kill", 7)],
    [lambda h: _lose_settled(h, 2)],
    [lambda h: _retry(h, 0.6, 1.1)],
    [lambda h: _restore(h, OTHER)],
    [lambda h: _fail_input(h, "failed")],
    [lambda h: _serve(h, followed=h.roots[0].stdout)],
    [lambda h: _lose_once(h, 5.5)],
    [lambda h: _restart_on_orphan(h, 7.8)],
    [_cancel_late],
    [_lose_touch],
    [_lose_touch, lambda h: _restart(h, "work[1]", 8)],
    [lambda h: _lose_touch(h, kind="root_store_split")],
    [lambda h: _cancel_while(h, "store_paused", 2.5)],
    [lambda h: _cancel_while(h, "freeze_service", 4)],
    [_lose_empty_file, lambda h: _strike(h, "root_power_loss")],
    [lambda h: _serve(h, "queued", "cancel", "cancelling", "cancelled", "resume", "running", "succeeded")],
]
# Each doctoring is a list of edits, after the claim that it must break.
_DOCTORINGS: list[tuple[str, Edits]] = [
    ("right_outputs", [lambda h: h.found.update({ARTIFACT: _mixture(h)})]),
    ("right_outputs", [lambda h: h.found.update({ARTIFACT: h.found[ARTIFACT][:-1]})]),
    ("right_outputs", [lambda h: h.found.pop(MASKED)]),
    ("right_outputs", [lambda h: h.found.update({"out/stray": b""})]),
    ("finished_attempts", [lambda h: setattr(h.traces[-1], "stamp", OTHER)]),
    ("right_stdout", [lambda h: setattr(h.roots[0], "stdout", h.roots[0].stdout * 2)]),
    ("right_stdout", [lambda h: setattr(h.roots[0], "stdout", h.roots[0].stdout[:-1])]),
    ("right_stdout", [lambda h: vars(h.roots[0]).update(stdout=h.roots[0].stdout[5:], stdout_offset=5)]),
    ("right_stdout", [lambda h: vars(h.roots[0]).update(given_stdout_offset=5)]),
    ("shown_bytes_are_final", [lambda h: h.samples.insert(0, _sample(7, ARTIFACT, h.found[ARTIFACT][:9]))]),
    ("shown_bytes_are_final", [lambda h: h.samples.insert(0, _sample(7, ARTIFACT, _mixture(h)))]),
    ("shown_bytes_are_final", [lambda h: h.samples.insert(0, _sample(7, MASKED, b"other"))]),
    ("nothing_retracted", [lambda h: h.samples.append(_sample(8.5, MASKED, h.found[MASKED][:9]))]),
    ("nothing_retracted", [lambda h: h.samples.append(Sample(8.5, ARTIFACT, -1, 0))]),
    ("nothing_retracted", [_lose_empty_file]),
    (
        "nothing_retracted",
        [lambda h: _strike(h, "root_power_loss"), lambda h: h.samples.append(Sample(9, MASKED, -1, 0))],
    ),
    ("staged_bytes_are_saved", [lambda h: h.samples.append(_sample(7, ARTIFACT, h.found[ARTIFACT][:9], 10))]),
    ("staged_bytes_are_saved", [lambda h: h.samples.append(_sample(7, ARTIFACT, b"other", 5))]),
    ("staged_bytes_are_saved", [lambda h: _replace_staged(h, 7)]),
    ("staged_bytes_are_saved", [lambda h: _replace_staged(h, 8.5)]),
    ("acknowledgements_are_true", [lambda h: setattr(h.acknowledgements[0], "length", 9)]),
    ("acknowledgements_are_true", [lambda h: setattr(h.acknowledgements[0], "visible", -1)]),
    ("acknowledgements_stand", [lambda h: h.acknowledgements.append(Acknowledgement(8.5, MASKED, 9, False, 9))]),
    ("acknowledgements_stand", [lambda h: _listed(h).update(acknowledged_bytes=9)]),
    ("status_is_exact", [lambda h: _end(h, 130), lambda h: _listed(h).update(complete=False)]),
    ("status_is_exact", [lambda h: setattr(h.statuses[-1], "answer", None)]),
    ("memory_bounded", [lambda h: setattr(h.processes[ENGINE_PID], "peak_rss", h.settings.memory + 1)]),
    ("memory_bounded", [lambda h: h.processes.update({9: Process(9, "guard", ENGINE_PID, 1, 250 << 20)})]),
    ("orphans_stop", [lambda h: _strike(h, "kill"), lambda h: h.traces.append(Trace(COMMAND_PID, 1.8))]),
    ("orphans_stop", [lambda h: _strike(h, "kill_root"), lambda h: setattr(h.processes[ENGINE_PID], "last_seen", 4)]),
    ("orphans_stop", [lambda h: _wake(h, thawed=False)]),
    ("orphans_stop", [_wake, lambda h: h.traces.append(Trace(COMMAND_PID, 2))]),
    ("only_the_latest_thaws", [_wake, lambda h: _restart(h, "build", 2)]),
    ("only_the_latest_thaws", [_wake, lambda h: h.roots[0].events[-1].update(time=2)]),
    ("protected_commands_survive", [lambda h: _lose_protected(h, 6.5, 8.9)]),
    ("redone_through_parent", [lambda h: _lose(h, 1, 3)]),
    ("redone_through_parent", [lambda h: h.roots[0].events.pop(2)]),
    ("no_false_death", [lambda h: _strike(h, "reset"), lambda h: _lose(h, 2, 4)]),
    ("no_false_death", [lambda h: _strike(h, "pause"), lambda h: _restart(h, "build")]),
    ("no_false_death", [lambda h: _strike(h, "kill_orchestrator"), lambda h: _lose(h, 2, 4)]),
    ("no_false_death", [_lose_touch, lambda h: _lose(h, 2, 4)]),
    ("no_false_death", [_lose_touch, lambda h: _restart(h, "build")]),
    ("no_false_death", [lambda h: _give_back(h, capacity=4)]),
    ("no_false_death", [lambda h: _give_back(h, victim="build/sh")]),
    ("no_false_death", [lambda h: _give_back(h, victim="work[0]/other")]),
    ("no_false_death", [lambda h: _give_back(h, time=1)]),
    ("no_false_death", [_give_back, lambda h: _restart(h, "work[0]")]),
    ("no_false_death", [lambda h: _race(h, 1.5)]),
    ("no_false_death", [lambda h: _race(h, 0.6, 0.8)]),
    ("once_runs_once", [lambda h: _restart(h, "deploy")]),
    ("once_runs_once", [lambda h: _restart(h, "smoke")]),
    ("once_runs_once", [lambda h: _start_early(h, 0.01, "")]),
    ("once_runs_once", [lambda h: _start_early(h, 0.15, "other")]),
    ("saved_work_stays_done", [lambda h: _restart(h, "build", 8.5)]),
    ("saved_work_stays_done", [lambda h: _restart_on_orphan(h, 7.4)]),
    ("saved_work_stays_done", [lambda h: _restart_on_orphan(h, 7.8), lambda h: _restart(h, "build", 8.5)]),
    (
        "items_fail_alone",
        [lambda h: h.traits.append("isolated_items"), lambda h: _strike(h, "kill"), lambda h: _restart(h, "build")],
    ),
    (
        "little_is_redone",
        [lambda h: h.traits.append("long"), lambda h: _strike(h, "kill"), lambda h: _end(h, 0, bytes_redone=1 << 28)],
    ),
    ("drained_engines_leave", [lambda h: _strike(h, "drain")]),
    ("drained_engines_leave", [lambda h: _strike(h, "drain", 2), lambda h: _lose(h, 2, 4)]),
    ("no_hang", [lambda h: setattr(h.roots[0], "hung", True)]),
    ("survives", [lambda h: _strike(h, "kill"), lambda h: _end(h, 1, status="failed")]),
    ("survives", [lambda h: h.traits.append("once"), lambda h: _end(h, 1, message="a once command was lost")]),
    ("survives", [lambda h: _lose_once(h, 0.5)]),
    ("survives", [lambda h: h.traits.append("outgrows_spool"), lambda h: _lose_once(h, 8.5)]),
    ("survives", [lambda h: h.traits.append("poison")]),
    ("survives", [lambda h: _lose_touch(h, leases=0.9)]),
    ("survives", [lambda h: _lose_touch(h, paused=0.1)]),
    ("survives", [lambda h: _lose_touch(h, paused=8.9)]),
    ("survives", [_lose_touch, lambda h: h.traits.remove("state_in_bucket")]),
    ("survives", [_lose_touch, lambda h: _end(h, 1, message="cannot write an object")]),
    ("survives", [_lose_touch, _serve]),
    ("survives", [lambda h: _lose_touch(h, kind="store_split")]),
    ("survives", [lambda h: _lose_touch(h, leases=0.9, kind="root_store_split")]),
    ("deadline_kept", [lambda h: _starve(h, 1, "work")]),
    ("deadline_kept", [lambda h: _starve(h, 20, "work")]),
    ("deadline_kept", [lambda h: _starve(h, 8, "")]),
    ("attempts_bounded", [lambda h: h.traits.append("poison")]),
    ("events_are_well_formed", [lambda h: h.roots[0].events[1].pop("attempt")]),
    ("events_are_well_formed", [lambda h: _end(h, 0, status="failed")]),
    ("events_are_well_formed", [lambda h: _lose(h, 2, 5)]),
    ("one_root", [lambda h: h.faults.append(Fault("second_root", 0.5, 0, exit_code=0))]),
    ("cancel_is_prompt", [lambda h: _strike(h, "cancel")]),
    ("cancel_is_prompt", [lambda h: _cancel_while(h, "store_paused", 1.5)]),
    ("cancel_is_prompt", [lambda h: _cancel_while(h, "freeze_service", 2)]),
    ("success_is_prompt", [lambda h: h.roots[0].events.insert(4, _event("engine_finished", 1, engine=1))]),
    ("nothing_left", [lambda h: h.remains[0].processes.append("102 offshoot engine")]),
    ("nothing_left", [lambda h: h.remains[0].scratch.append("state/scratch/spool")]),
    ("nothing_left", [lambda h: h.remains[0].lost_log_lines.append("build began")]),
    ("others_keep_going", [_fail_one, lambda h: _listed(h).update(complete=False)]),
    ("finally_runs", [lambda h: _clean_up(h, "failed")]),
    ("finally_runs", [lambda h: _clean_up(h, "succeeded"), lambda h: h.samples.clear()]),
    ("last_lines_are_logged", [_cancel_late, lambda h: (h.remains[0].log or []).pop()]),
    ("last_lines_are_logged", [_cancel_late, lambda h: h.traces.append(h.traces[0])]),
    (
        "logs_keep_attempts_apart",
        [
            lambda h: setattr(h.remains[0], "log", ["==> build <==", f"build {SAVED} start", f"build {OTHER} stopped"]),
            lambda h: _note(h, "build", "start"),
        ],
    ),
    ("secrets_stay_hidden", [lambda h: h.leaks.append("state/commands.log")]),
    ("outputs_wait_for_commands", [lambda h: setattr(h.traces[1], "time", 8.5)]),
    (
        "versions_go_forward",
        [
            lambda h: h.expected.versions.update({"out/now": [b"1", b"2"]}),
            lambda h: h.samples.extend([_sample(8, "out/now", b"2"), _sample(8.5, "out/now", b"1")]),
        ],
    ),
    ("results_follow_outputs", [lambda h: h.premature.append((MASKED, ARTIFACT))]),
    ("results_follow_outputs", [lambda h: _note(h, "announce", "missing")]),
    ("results_follow_outputs", [lambda h: h.rules.after.update({ARTIFACT: [MASKED]})]),
    ("inputs_end_truly", [lambda h: _note(h, "test", "truncated")]),
    ("unread_work_runs", [lambda h: h.rules.unread.append("work[3]")]),
    ("retries_are_exact", [lambda h: h.rules.failures.update(build=1), lambda h: _strike(h, "kill")]),
    ("retries_are_exact", [lambda h: h.rules.failures.update(build=1), *[lambda h: _note(h, "build", "failed")] * 2]),
    ("width_is_kept", [_overlap, lambda h: setattr(h.rules, "width", 1)]),
    ("width_is_kept", [_overlap, lambda h: setattr(h.rules, "slots", 1), lambda h: _strike(h, "kill")]),
    ("endings_are_reported", [lambda h: _report(h, "stopped")]),
    ("endings_are_reported", [_report, lambda h: (h.remains[0].log or []).pop()]),
    ("finally_waits", [lambda h: _note(h, "finally", "start", 0.5)]),
    ("cache_is_kept", [_miss_cache]),
    ("engines_are_fresh", [lambda h: _note(h, "work[0]", "born:7"), lambda h: _serve_later(h, "born:7")]),
    ("cache_is_kept", [lambda h: setattr(h, "repeat", Repeat(0, [], False)), lambda h: _strike(h, "damaged_cache")]),
    ("last_lines_are_logged", [lambda h: _fail_input(h, "succeeded")]),
    ("last_lines_are_logged", [lambda h: _fail_input(h, "failed"), lambda h: (h.remains[0].log or []).pop(0)]),
    ("retries_pause", [lambda h: _retry(h, 0.3)]),
    ("retries_pause", [lambda h: _retry(h, 0.6, 0.6)]),
    ("settled_work_stays_done", [lambda h: _lose_settled(h, 4)]),
    ("unchanged_work_is_reused", [lambda h: h.rules.reused.append("build")]),
    (
        "unchanged_work_is_reused",
        [lambda h: h.traits.append("reuses"), lambda h: setattr(h, "repeat", Repeat(0, ["build"], True))],
    ),
    ("folders_come_from_successes", [lambda h: _restore(h, f"{SAVED}+{OTHER}")]),
    ("folders_come_from_successes", [lambda h: _restore(h, OTHER), lambda h: h.earlier_traces.pop()]),
    ("folders_come_from_successes", [lambda h: h.traits.append("folders")]),
    ("replacements_wait", [lambda h: _replace_silent(h, 0.6)]),
    ("pools_keep_their_size", [lambda h: _spread(h, 1, 2.5), lambda h: _strike(h, "kill", 7)]),
    ("pools_keep_their_size", [lambda h: _spread(h, 1, 3.5)]),
    (
        "pools_keep_their_size",
        [
            lambda h: _spread(h, 1, 3.5),
            lambda h: h.roots[0].events.insert(2, _event("engine_finished", 0.1, engine=1)),
            lambda h: h.rules.pooled.append("sum"),
        ],
    ),
    ("workers_start_once", [lambda h: _note(h, "worker.1", "start"), lambda h: _note(h, "worker.2", "start")]),
    ("shared_files_come_once", [lambda h: _note(h, "work[0]", "copy:1"), lambda h: _note(h, "work[1]", "copy:2")]),
    ("services_come_first", [lambda h: _note(h, "work[0]", "unserved")]),
    ("one_run_for_a_key", [lambda h: _serve(h, ids=["a", "b"])]),
    ("accepted_runs_stay", [lambda h: _serve(h, "queued", "missing")]),
    ("endings_stand", [lambda h: _serve(h, "cancelled", "running")]),
    ("endings_stand", [lambda h: _serve(h, "succeeded", "resume", "queued")]),
    ("requests_stand", [lambda h: _serve(h, "running", "cancel", "running")]),
    ("requests_stand", [lambda h: _serve(h, "cancelled", "resume", "cancelled")]),
    ("waiting_gives_the_ending", [lambda h: _serve(h, endings=[(1, "running")])]),
    ("served_stdout_is_whole", [_serve, lambda h: setattr(h.roots[0], "stdout", h.roots[0].stdout * 2)]),
    ("served_stdout_is_whole", [_serve, lambda h: setattr(h.roots[0], "stdout", b"")]),
    ("followed_stdout_is_whole", [lambda h: _serve(h, followed=h.roots[0].stdout[:5] + h.roots[0].stdout)]),
    ("followed_stdout_is_whole", [lambda h: _serve(h, followed=h.roots[0].stdout[:-1])]),
]


def _edited(edits: Edits) -> History:
    history = _sound()
    for edit in edits:
        edit(history)
    return history


def self_test() -> bool:
    problems = [
        f"sound history {index} breaks {claim}: {why}"
        for index, edits in enumerate(_NEAR_MISSES)
        for claim, why in violations(_edited(edits), CLAIMS).items()
    ]
    for index, (claim, edits) in enumerate(_DOCTORINGS):
        if claim not in violations(_edited(edits), CLAIMS):
            problems.append(f"{claim} missed doctoring {index}")
    untested = {claim.__name__ for claim in CLAIMS} - {claim for claim, _ in _DOCTORINGS}
    problems += [f"no doctoring for {claim}" for claim in sorted(untested)]
    problems += deployment.problems()
    checkers, doctored = len(CLAIMS) + len(MACHINE_CLAIMS), len(_DOCTORINGS) + deployment.DOCTORED_LOGS
    print("\n".join(problems) or f"All {checkers} checkers caught their {doctored} doctored records.")
    return not problems
