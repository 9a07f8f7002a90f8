"""Whether engines keep to the lowest memory limit, and what they take at rest and at length."""

import os
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from functools import partial
from itertools import repeat

from groups.data import MASKS
from groups.storms import seeded_digests
from harness import checks, inputs, processes
from harness.failure import require
from harness.rows import Figure, Row, Samples, limit
from harness.run import Run, start
from harness.settings import GB, GIB, MB, MIB
from harness.trial import Trial

LIMIT_MIB = 64
STALL_SECONDS = 4


def limited(trial: Trial, program: str, piped: bool = False, **parameters: object) -> AbstractContextManager[Run]:
    memory = ("--memory", f"{LIMIT_MIB}MiB")
    return start(
        trial, program, *memory, state_on_disk=True, watched=True, piped=piped, out=not piped, parameters=parameters
    )


def stream_size(trial: Trial) -> int:
    return trial.scaled(2 * GIB, 512 * MIB)


def freeze(run: Run) -> None:
    engine = run.engines()[1]
    run.signal_engine(engine, signal.SIGSTOP)
    time.sleep(STALL_SECONDS)
    run.signal_engine(engine, signal.SIGCONT)


def kill_last_stage(run: Run) -> None:
    run.signal_engine(run.engine_named("last"), signal.SIGKILL)
    run.finish(losses=1)


def stream(trial: Trial, program: str, fault: Callable[[Run], None] | None = None) -> Run:
    source = trial.random_file(stream_size(trial))
    with limited(trial, program, source=source) as run:
        if fault:
            run.wait_for_bytes(0.3 * stream_size(trial))
            fault(run)
        run.finish()
        checks.check_xor(source, run.out, MASKS[program])
        return run


def tree(trial: Trial) -> Run:
    source = trial.tree_folder(stream_size(trial))
    with limited(trial, "tree", source=source) as run:
        run.finish()
        checks.check_tree(source, run.out)
        return run


def records(trial: Trial) -> Run:
    source = trial.log_file(trial.scaled(20_000_000, 4_000_000))
    with limited(trial, "records", source=source) as run:
        run.finish()
        require(checks.file_sha256(run.out) == trial.once(checks.tidy_sha256, source), "wrong answer")
        return run


def diamond(trial: Trial) -> Run:
    source = trial.random_file(stream_size(trial))
    with limited(trial, "diamond", source=source) as run:
        run.finish()
        checks.check_xor(source, run.out, 0, prefix=checks.as_lines([trial.once(checks.file_sha256, source)]))
        return run


def live_cut(trial: Trial) -> Run:
    source = trial.random_file(stream_size(trial))
    with limited(trial, "live_cut", source=source) as run:
        run.finish()
        checks.check_bytes(run.out, checks.as_lines([trial.once(checks.file_sha256, source, 15)]))
        return run


def storm(trial: Trial) -> Run:
    count, size = 300, trial.scaled(16 * MIB, 2 * MIB)
    expected = trial.once(seeded_digests, trial, count, size)
    with limited(trial, "storm", count=count, size=size) as run:
        run.finish()
        checks.check_bytes(run.out, expected)
        return run


def unrepeatable(trial: Trial) -> Run:
    with limited(trial, "unrepeatable") as run:
        run.finish()
        artifact = run.out / "artifact"
        checks.check_bytes(artifact, checks.read_at(artifact, 0, 17) * 4_000_000)
        checks.check_bytes(run.out / "artifact.sha256", checks.as_lines([checks.file_sha256(artifact)]))
        return run


def stalled_sink(trial: Trial) -> Run:
    source = trial.random_file(stream_size(trial))
    with limited(trial, "relay_to_stdout", piped=True, source=source) as run:
        time.sleep(STALL_SECONDS)
        printed = checks.sha256(iter(partial(run.stdout.read, MIB), b""))
        run.finish()
        require(printed == trial.once(checks.file_sha256, source, 15), "wrong answer")
        return run


def giant_file(trial: Trial) -> Run:
    source = trial.random_file(10 * LIMIT_MIB * MIB)
    with limited(trial, "copy_files", glob=f"{source}*") as run:
        run.finish()
        checks.check_xor(source, run.out / source.name, 0)
        return run


def tiny_files(trial: Trial) -> Run:
    source = trial.once(inputs.small_files, trial.fast / "tiny", trial.scaled(1_000_000, 20_000), 64)
    with limited(trial, "copy_files", glob=f"{source}/**") as run:
        run.finish()
        checks.check_small_files(source, run.out)
        return run


def limit_row(name: str, about: str, scenario: Callable[[Trial], Run]) -> Row:
    def measure(trial: Trial) -> Samples:
        run = scenario(trial)
        return {"peak MiB": run.memory.highest_mib(), "s": run.seconds}

    return Row(f"limit-{name}", f"--memory 64MiB: {about}", measure, [limit("peak MiB", LIMIT_MIB), Figure("s")])


def streamed_peak(trial: Trial, size: int) -> float:
    piece_bytes = 200 * MB
    source, times = trial.random_file(piece_bytes), size // piece_bytes
    with (
        ThreadPoolExecutor() as background,
        start(trial, "endless", state_on_disk=True, watched=True, source=source, times=times) as run,
    ):
        expected = background.submit(checks.sha256, repeat(checks.xor(source.read_bytes(), 15), times))
        run.finish()
        checks.check_bytes(run.out, checks.as_lines([expected.result()]))
        return run.memory.highest_mib()


def long_stream(trial: Trial) -> Samples:
    short, long = (streamed_peak(trial, size) for size in (2 * GB, trial.scaled(200 * GB, 8 * GB)))
    return {"peak MiB at 2 GB": short, "peak MiB at 200 GB": long, "200 GB ÷ 2 GB": long / short}


def idle(trial: Trial) -> Samples:
    data = os.urandom(16)
    with start(trial, "relay_from_stdin", piped=True, watched=True) as run:
        run.wait_for("its engines started", lambda: len(run.engines()) == 4)
        time.sleep(2)
        pids = [engine["pid"] for engine in run.engines()]
        figures: Samples = {
            "engine's MiB": [run.memory.peak_mib(pid) for pid in pids],
            "engine's own MiB": [processes.status(pid, "RssAnon") / 1024 for pid in pids],
            "engine's threads": [processes.status(pid, "Threads") for pid in pids],
            "root's MiB": run.memory.peak_mib(run.pid),
            "root's threads": processes.status(run.pid, "Threads"),
        }
        run.stdin.write(data)
        run.stdin.close()
        run.finish()
        checks.check_bytes(run.out, checks.xor(data, 15))
        return figures


def tree_levels(trial: Trial) -> Samples:
    source = trial.tree_folder(trial.settings.long_size)
    with start(trial, "tree", state_on_disk=True, watched=True, source=source) as run:
        run.finish()
        checks.check_tree(source, run.out)
        pids = [[run.pid], *([engine["pid"] for engine in run.engines(depth)] for depth in range(1, 5))]
        peaks = {f"peak MiB at depth {depth}": list(map(run.memory.peak_mib, pids[depth])) for depth in range(5)}
        return {"s": run.seconds, "distinct engines": len({engine["pid"] for engine in run.engines()}), **peaks}


ROWS = [
    limit_row("relay", "relay.flow, 2 GiB", partial(stream, program="relay")),
    limit_row("nested", "nested.flow, 2 GiB", partial(stream, program="nested")),
    limit_row("tree", "tree.flow, 2 GiB", tree),
    limit_row("records", "records.flow, 20 million lines", records),
    limit_row("diamond", "diamond.flow, 2 GiB", diamond),
    limit_row("live-cut", "live_cut.flow, 2 GiB", live_cut),
    limit_row("storm", "storm.flow, 300 hand-offs of 16 MiB", storm),
    limit_row("unrepeatable", "unrepeatable.flow", unrepeatable),
    limit_row("stalled-sink", "nobody reads standard output for 4 s", stalled_sink),
    limit_row("frozen-child", "an engine of relay.flow stops for 4 s", partial(stream, program="relay", fault=freeze)),
    limit_row("replay", "a command's reader is killed", partial(stream, program="relay_command", fault=kill_last_stage)),
    limit_row("giant-file", "one File of 640 MiB crosses a cut", giant_file),
    limit_row("tiny-files", "a million tiny files cross a cut", tiny_files),
    Row("long-stream", "2 GB and then 200 GB through two engines, with no disk", long_stream,
        [Figure("peak MiB at 2 GB"), limit("peak MiB at 200 GB", 256), Figure("200 GB ÷ 2 GB", target=1.1)]),
    Row("idle", "Four engines that wait for input", idle,
        [limit("engine's MiB", 10), Figure("engine's own MiB"), Figure("engine's threads"),
         Figure("root's MiB"), Figure("root's threads")]),
    Row("tree-levels", "tree.flow, 20 GB: every engine's peak", tree_levels,
        [Figure("s"), Figure("distinct engines", more_is_better=True),
         *(limit(f"peak MiB at depth {depth}", 256) for depth in range(5))]),
]  # fmt: skip
