"""Memory while hundreds of hand-offs wait for engines."""

import random
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from harness import blake3, checks
from harness.failure import require
from harness.rows import Figure, Row, Samples, limit
from harness.run import Run, start
from harness.settings import MIB
from harness.trial import Trial

SAMPLED_DIGESTS = 4


@dataclass(frozen=True)
class Storm:
    program: str
    parameters: dict[str, object]
    expected: bytes
    depth: int = 0
    """The depth of the engine that hands the items off."""


def seeded_digests(trial: Trial, count: int, size: int) -> bytes:
    """What storm.flow must give. BLAKE3 in Python is too slow for all of it, so it vouches for a run on one engine."""
    with start(trial, "storm", "--single", count=count, size=size) as run:
        run.finish()
        digests = run.out.read_text().split()
    require(len(set(digests)) == count, "wrong number of digests on one engine")
    for seed in random.sample(range(count), SAMPLED_DIGESTS):
        require(digests[seed] == checks.sha256(blake3.random_bytes(seed, size)), "wrong answer on one engine")
    return checks.as_lines(digests)


def seeded(trial: Trial, count: int, size: int, program: str = "storm", depth: int = 0) -> Storm:
    return Storm(program, {"count": count, "size": size}, trial.once(seeded_digests, trial, count, size), depth)


def from_one_file(trial: Trial, count: int, size: int, program: str) -> Storm:
    source = trial.random_file(size)
    return Storm(program, {"count": count, "source": source}, checks.numbered_digests(source, count))


def in_chunks(trial: Trial, count: int, size: int) -> Storm:
    source = trial.random_file(count * size)
    expected = trial.once(checks.chunk_digests, source, size)
    return Storm("storm_chunks", {"count": count, "size": size, "source": source}, expected)


def parent_of_storm(run: Run, depth: int) -> int:
    return int(run.wait_for("the storm's parent started", lambda: run.engines(depth))[0]["pid"]) if depth else run.pid


def waiting(trial: Trial, prepare: Callable[[Trial, int, int], Storm], count: int = 300, mib: int = 64) -> Samples:
    storm = prepare(trial, count, trial.scaled(mib, 2) * MIB)
    delay = trial.scaled(20, 3)
    flags = ["--delay", f"{delay}..{delay}"]
    if storm.depth:
        # Otherwise the items' engines arrive together with their parent, and nothing waits.
        flags.append("--no-ask-ahead")
    with start(trial, storm.program, *flags, state_on_disk=True, watched=True, parameters=storm.parameters) as run:
        parent = parent_of_storm(run, storm.depth)
        time.sleep(delay - 1)
        while_waiting = run.memory.peak_mib(parent)
        requested = len(run.events("engine_requested")) - storm.depth
        run.finish()
        checks.check_bytes(run.out, storm.expected)
        return {
            "hand-offs not requested at once": count - requested,
            "parent's MiB while waiting": while_waiting,
            "parent's peak MiB": run.memory.peak_mib(parent),
            "peak MiB": run.memory.highest_mib(),
        }


def scarce(trial: Trial) -> Samples:
    storm = seeded(trial, 3000, trial.scaled(8 * MIB, MIB // 4))
    flags = ["--capacity", "200", "--delay", "1..1"]
    with start(trial, storm.program, *flags, state_on_disk=True, watched=True, parameters=storm.parameters) as run:
        run.finish()
        checks.check_bytes(run.out, storm.expected)
        return {"peak MiB": run.memory.highest_mib(), "s": run.seconds}


FIGURES = [
    limit("hand-offs not requested at once", 0),
    limit("parent's MiB while waiting", 64),
    limit("parent's peak MiB", 256),
    limit("peak MiB", 256),
]
ROWS = [
    Row("storm-30", "storm.flow, 30 hand-offs, --delay 20..20", partial(waiting, prepare=seeded, count=30), FIGURES),
    Row("storm-300", "The same with 300", partial(waiting, prepare=seeded), FIGURES),
    Row("storm-3000", "3,000 of 8 MiB, --capacity 200 --delay 1..1", scarce, [limit("peak MiB", 256), Figure("s")]),
    Row("storm-deep", "300 from an engine at depth 3",
        partial(waiting, prepare=partial(seeded, program="storm_deep", depth=3)), FIGURES),
    Row("storm-commands", "300, each fed 16 MiB by a running command",
        partial(waiting, prepare=partial(from_one_file, program="storm_commands"), mib=16), FIGURES),
    Row("storm-shared", "300 that all read one stream of 64 MiB",
        partial(waiting, prepare=partial(from_one_file, program="storm_shared")), FIGURES),
    Row("storm-chunks", "300 that each take 16 MiB of one stream", partial(waiting, prepare=in_chunks, mib=16), FIGURES),
]  # fmt: skip
