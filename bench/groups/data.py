"""How fast bytes, records and items move."""

import signal
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

from harness import checks
from harness.cluster import Machine, cluster
from harness.delay_line import FAR, NEAR, ONE_WAY_SECONDS, delay_line, plain_tcp_command
from harness.failure import require
from harness.processes import MemoryWatch
from harness.rows import Figure, Row, Samples, limit, rate
from harness.run import Run, start, timed
from harness.settings import GB, GIB, KIB, MIB
from harness.trial import Trial, temporary_folder

MASKS = {
    "relay_commands": 15,
    "relay": 15,
    "nested": 1 ^ 2 ^ 3 ^ 4,
    "relay_command": 15,
    "relay_from_stdin": 15,
    "through_cat": 0,
}
SPEED = [rate("GB/s"), Figure("CPU-s/GB")]


def stream_size(trial: Trial) -> int:
    return trial.scaled(4 * GIB, 512 * MIB)


def speed(run: Run, size: int) -> dict[str, float]:
    return {"GB/s": size / GB / run.seconds, "CPU-s/GB": run.cpu_seconds / (size / GB)}


def stream(trial: Trial, program: str, flags: tuple[str, ...] = (), on_disk: bool = False) -> dict[str, float]:
    source = trial.random_file(stream_size(trial), on_disk)
    with start(trial, program, *flags, on_disk=on_disk, source=source) as run:
        run.finish()
        checks.check_xor(source, run.out, MASKS[program])
        return speed(run, stream_size(trial))


def tree(trial: Trial, flags: tuple[str, ...] = ()) -> Samples:
    source = trial.tree_folder(stream_size(trial))
    with start(trial, "tree", *flags, source=source) as run:
        run.finish()
        checks.check_tree(source, run.out)
        return speed(run, stream_size(trial))


def records(trial: Trial, on_disk: bool = False) -> Samples:
    lines = trial.scaled(20_000_000, 2_000_000)
    source = trial.log_file(lines, on_disk)
    with start(trial, "records", on_disk=on_disk, source=source) as run:
        run.finish()
        require(checks.file_sha256(run.out) == trial.once(checks.tidy_sha256, source), "wrong answer")
        return {"M lines/s": lines / 1e6 / run.seconds}


def relay_kill(trial: Trial) -> Samples:
    size = trial.scaled(4 * GIB, GIB)
    source = trial.random_file(size)
    seconds = []
    # The first run only warms the memory that the output goes to.
    for losses in 0, 0, 1:
        with start(trial, "relay", source=source) as run:
            if losses:
                run.wait_for_bytes(0.3 * size)
                run.signal_engine(run.engine_named("xor#2"), signal.SIGKILL)
            run.finish(losses)
            checks.check_xor(source, run.out, MASKS["relay"])
            seconds.append(run.seconds)
    return {"s added": seconds[2] - seconds[1]}


def through_cat(trial: Trial) -> Samples:
    ours = stream(trial, "through_cat")["GB/s"]
    source = trial.random_file(stream_size(trial))
    with temporary_folder(trial.fast) as folder:
        seconds, _ = timed(trial, "sh", "-c", 'cat "$1" | cat > "$2"', "sh", source, folder / "out")
        checks.check_xor(source, folder / "out", 0)
    pipe = stream_size(trial) / GB / seconds
    return {"GB/s": ours, "GB/s of the pipe": pipe, "÷ the pipe": ours / pipe}


def small_items(trial: Trial, flags: tuple[str, ...] = ()) -> Samples:
    count = trial.scaled(200_000, 10_000)
    source = trial.random_file(count * KIB)
    with start(trial, "small_items", *flags, source=source) as run:
        run.finish()
        checks.check_bytes(run.out, trial.once(checks.chunk_digests, source, KIB))
        return {"items/s": count / run.seconds}


@contextmanager
def far_host(trial: Trial, near: list[str], far: list[str]) -> Iterator[tuple[list[str], MemoryWatch]]:
    """An orchestrator at the near end with one host at the far end. Gives a run's options, and the host's memory."""
    with cluster(trial, Machine(NEAR, near), [Machine(FAR, far)]) as engines:
        memory = MemoryWatch(engines.host_pids[0])
        try:
            yield list(engines.flags), memory
        finally:
            memory.stop()


def long_link(trial: Trial) -> Samples:
    size = trial.scaled(GIB, 128 * MIB)
    source = trial.random_file(size)
    with delay_line() as (near, far), far_host(trial, near, far) as (flags, far_memory):
        plain_seconds, round_trip = map(float, timed(trial, *near, *plain_tcp_command(size, far))[1].split())
        require(round_trip >= 2 * ONE_WAY_SECONDS, "the delay isn't in the path")
        with start(trial, "one_hop", *flags, prefix=near, watched=True, source=source) as run:
            run.finish()
            checks.check_bytes(run.out, checks.as_lines([trial.once(checks.file_sha256, source)]))
    return {
        "GB/s": size / GB / run.seconds,
        "GB/s of plain TCP": size / GB / plain_seconds,
        "÷ plain TCP": plain_seconds / run.seconds,
        "peak MiB": max(run.memory.highest_mib(), far_memory.highest_mib()),
    }


RELAYED = ("--relay",)
ROWS = [
    Row("relay", "relay.flow, 4 GiB in memory", partial(stream, program="relay"),
        [Figure("GB/s", True, peer_targets={"flink": 2}), Figure("CPU-s/GB", peer_targets={"floor": 1.1})]),
    Row("relay-disk", "The same on disk", partial(stream, program="relay", on_disk=True), SPEED),
    Row("relay-relayed", "The same in memory, with --relay", partial(stream, program="relay", flags=RELAYED), SPEED),
    Row("nested", "nested.flow, 4 GiB in memory", partial(stream, program="nested"), SPEED),
    Row("nested-relayed", "The same with --relay", partial(stream, program="nested", flags=RELAYED), SPEED),
    Row("tree", "tree.flow, 4 GiB in memory", tree, SPEED),
    Row("tree-relayed", "The same with --relay", partial(tree, flags=RELAYED), SPEED),
    Row("records", "records.flow, 20 million lines in memory", records,
        [Figure("M lines/s", True, peer_targets={"timely": 2})]),
    Row("records-disk", "The same on disk", partial(records, on_disk=True), [rate("M lines/s")]),
    Row("relay-kill", "relay.flow, 4 GiB, second engine killed at 30%", relay_kill, [Figure("s added", target=0.25)]),
    Row("cat", "4 GiB through cat on another engine, and through a shell pipe", through_cat,
        [rate("GB/s"), rate("GB/s of the pipe"), rate("÷ the pipe", 1)]),
    Row("each-single", "200,000 items of 1 KiB through sha256, on one engine",
        partial(small_items, flags=("--single",)), [rate("items/s", 50_000)]),
    Row("each-pool", "The same on a pool of 4", small_items, [rate("items/s", 20_000)]),
    Row("long-link", "1 GiB to another host, over a 40 ms round trip (needs root)", long_link,
        [rate("GB/s"), rate("GB/s of plain TCP"), rate("÷ plain TCP", 0.8), limit("peak MiB", 256)]),
]  # fmt: skip
