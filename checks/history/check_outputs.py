"""Checks what was saved and shown: promises 1 and 2."""

import math
import zlib
from collections.abc import Iterator

from kinds import REWINDS
from oracle import UNSEEN_STAMP
from record import ABSENT, STDOUT, History, Sample, is_under


def right_outputs(history: History) -> Iterator[str]:
    """A run that succeeds leaves exactly the files that one fault-free run could have given."""
    if not history.succeeded:
        return
    for path in sorted({*history.found, *history.expected.files} - {STDOUT}):
        found, wanted = history.found.get(path), history.expected.files.get(path)
        if found is None or wanted is None:
            yield f"{path} is {'missing' if found is None else 'not an output of the program'}"
        elif found != wanted:
            yield f"{path} has {len(found)} bytes, and differs from the right {len(wanted)}"


def finished_attempts(history: History) -> Iterator[str]:
    """Saved output comes from attempts that ran to their end, and a silent test saw the saved attempt."""
    ended = {(trace.name, trace.stamp) for trace in history.earlier_traces + history.traces if trace.what == "end"}
    if "liar" in history.traits and not history.succeeded:
        return
    for name, stamp in history.expected.stamps.items():
        if stamp != UNSEEN_STAMP and (name, stamp) not in ended:
            yield f"{name} never finished with the saved stamp {stamp}"


def right_stdout(history: History) -> Iterator[str]:
    """Each root prints the right bytes from the offset that it names, and together they leave no gap."""
    if history.served:
        return
    wanted, printed = history.expected.files.get(STDOUT, b""), 0
    for index, root in enumerate(history.roots):
        end = root.stdout_offset + len(root.stdout)
        if root.stdout_offset > printed:
            yield f"root {index} continues stdout from {root.stdout_offset}, but only {printed} bytes were printed"
        if root.stdout and root.given_stdout_offset not in (None, root.stdout_offset):
            yield f"root {index} continues stdout from {root.stdout_offset}, but was given {root.given_stdout_offset}"
        if root.stdout != wanted[root.stdout_offset : end]:
            yield f"root {index} printed wrong bytes between {root.stdout_offset} and {end}"
        printed = max(printed, end)
    if history.succeeded and printed != len(wanted):
        yield f"stdout got {printed} of {len(wanted)} bytes"


def shown_bytes_are_final(history: History) -> Iterator[str]:
    """A written file appears whole, and an appended one is always a prefix of its final bytes."""
    for sample in history.samples:
        if sample.promised is None and sample.length != ABSENT and sample.path not in history.expected.versions:
            grows = history.sinks.get(sample.path) == "append"
            if not grows and sample.length != len(history.expected.files.get(sample.path, b"")):
                yield f"{sample.path} had its final name with {sample.length} bytes at {sample.time:.3f}"
            elif not _is_prefix(history, sample):
                yield f"{sample.path} showed {sample.length} bytes at {sample.time:.3f} that aren't the final ones"


def nothing_retracted(history: History) -> Iterator[str]:
    """A file that has its final name never shrinks or disappears."""
    longest: dict[str, int] = {}
    for sample in history.samples:
        if sample.promised is None and sample.path not in history.expected.versions:
            if sample.length < longest.get(sample.path, 0) and not _held_nothing(history, sample, longest):
                yield f"{sample.path} went from {longest.get(sample.path)} to {sample.length} at {sample.time:.3f}"
            longest[sample.path] = sample.length


def versions_go_forward(history: History) -> Iterator[str]:
    """A file that is replaced shows only whole versions, in their order, and goes only if it is meant to."""
    reached: dict[str, int] = {}
    for sample in history.samples:
        if sample.promised is None and sample.path in history.expected.versions:
            allowed = [(len(data), zlib.crc32(data)) for data in history.expected.versions[sample.path]]
            seen, last = (sample.length, sample.crc), reached.get(sample.path, 0)
            if seen in allowed[last:]:
                reached[sample.path] = allowed.index(seen, last)
            elif sample.length != ABSENT or sample.path in history.expected.files:
                yield f"{sample.path} had {sample.length} bytes at {sample.time:.3f}: no version from {last} on"


def staged_bytes_are_saved(history: History) -> Iterator[str]:
    """The staging file that `status` names holds every acknowledged byte, and they are the final ones."""
    for sample in history.samples:
        if sample.promised is None:
            continue
        if sample.length < sample.promised or not _is_prefix(history, sample):
            yield f"{sample.path}: {sample.promised} acknowledged, {sample.length} staged or wrong at {sample.time:.3f}"


def acknowledgements_are_true(history: History) -> Iterator[str]:
    """An acknowledgement names bytes that are there, and `complete` means all of them under the final name."""
    for saved in history.acknowledgements:
        size, kind = _size(history, saved.path), history.sinks.get(saved.path)
        if saved.length > size or (saved.complete and saved.length != size):
            yield f"{saved.path}: acknowledged {saved.length} of {size} bytes, complete={saved.complete}"
        if (
            kind not in (STDOUT, "rolling")
            and (saved.complete or kind == "append")
            and max(saved.visible, 0) < saved.length
        ):
            yield f"{saved.path}: acknowledged {saved.length} bytes at {saved.seen:.3f}, but it had {saved.visible}"


def acknowledgements_stand(history: History) -> Iterator[str]:
    """Neither a later event nor a later `status` takes an acknowledgement back, across every `resume`."""
    rewound = first_rewind(history)
    best: dict[str, tuple[int, bool]] = {}
    timeline = [(saved.seen, saved.path, (saved.length, saved.complete), True) for saved in history.acknowledgements]
    for status in history.statuses:
        if status.answer:
            listed = {out["path"]: (out["acknowledged_bytes"], out["complete"]) for out in status.answer["outputs"]}
            timeline += [(status.asked, sink, listed.get(sink, (0, False)), False) for sink in history.sinks]
    for time, path, state, is_event in sorted(timeline, key=lambda entry: entry[0]):
        if time < rewound and state < best.get(path, state):
            yield f"{path}: {'an event' if is_event else 'status'} says {state} at {time:.3f}, after {best[path]}"
        if is_event:
            best[path] = max(state, best.get(path, state))


def status_is_exact(history: History) -> Iterator[str]:
    """Once a root has ended by itself, `status` lists exactly what has its final name. Success means all of it."""
    for status in history.statuses:
        root = history.roots[status.root]
        if status.visible is None or status.asked > first_rewind(history):
            continue
        if status.answer is None:
            yield f"status gave no answer after root {status.root}"
            continue
        if root.exit_code is None or root.exit_code < 0:
            if status.answer["status"] == "running":
                yield f"status says running after root {status.root} died"
            continue
        listed = {out["path"]: out for out in status.answer["outputs"]}
        for sink, kind in history.sinks.items():
            out = listed.get(sink, {"complete": False, "acknowledged_bytes": 0})
            visible = status.visible.get(sink, ABSENT)
            if root.exit_code == 0 and not out["complete"]:
                yield f"{sink} isn't complete in the status of a run that succeeded"
            if kind == "write" and (visible != ABSENT) != out["complete"]:
                yield f"{sink}: complete={out['complete']} after root {status.root}, and its size is {visible}"
            if visible > out["acknowledged_bytes"]:
                yield f"{sink} shows {visible} bytes after root {status.root}, {out['acknowledged_bytes']} acknowledged"


def first_rewind(history: History) -> float:
    return min((fault.time for fault in history.faults_of(REWINDS)), default=math.inf)


def _held_nothing(history: History, sample: Sample, longest: dict[str, int]) -> bool:
    """A power loss may take the empty file that `append` starts, while nothing of it is acknowledged."""
    is_unused = history.sinks.get(sample.path) == "append" and longest.get(sample.path, 0) <= 0
    was_saved = any(saved.path == sample.path and saved.seen <= sample.time for saved in history.acknowledgements)
    lost_power = any(fault.time < sample.time for fault in history.faults_of(frozenset({"root_power_loss"})))
    return is_unused and not was_saved and lost_power


def _size(history: History, sink: str) -> int:
    written = history.expected.files | {path: b"".join(each) for path, each in history.expected.versions.items()}
    return sum(len(data) for path, data in written.items() if is_under(path, sink))


def _is_prefix(history: History, sample: Sample) -> bool:
    wanted = memoryview(history.expected.files.get(sample.path, b""))
    return sample.length <= len(wanted) and zlib.crc32(wanted[: sample.length]) == sample.crc
