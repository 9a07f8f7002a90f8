"""The ways in and out of a run other than files: a pipe, an object store and the service, all on this machine."""

import re
import secrets
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from groups.data import SPEED, speed
from harness import checks, inputs
from harness.cluster import LOOPBACK, start_daemon
from harness.failure import require
from harness.object_store import BUCKET, object_store
from harness.rows import Figure, Row, Samples, rate
from harness.run import program_path, start, timed
from harness.settings import GIB, MIB
from harness.trial import Trial, temporary_folder


def bytes_to_pipe(trial: Trial, on_disk: bool = False) -> Samples:
    size = trial.scaled(GIB, 64 * MIB)
    source, digest = trial.random_file(size), trial.fast / "cksum"
    into_cksum = ["bash", "-o", "pipefail", "-c", '"$@" | cksum > "$0"', str(digest)]
    with start(trial, "to_stdout", out=False, state_on_disk=on_disk, prefix=into_cksum, source=source) as run:
        run.finish()
        require(digest.read_bytes().split() == timed(trial, "cksum", source)[1].split()[:2], "wrong answer")
        return speed(run, size)


def lines_to_pipe(trial: Trial) -> Samples:
    count = trial.scaled(100_000, 2000)
    with start(trial, "lines_to_stdout", out=False, state_on_disk=True, piped=True, count=count) as run:
        printed = run.stdout.read()
        run.finish()
        require(printed == checks.as_lines(range(count)), "wrong answer")
        return {"lines/s": count / run.seconds}


def equal_files(folder: Path, count: int, size: int) -> Path:
    folder.mkdir()
    whole = inputs.random_file(folder / "whole", size)
    for number, piece in enumerate(checks.pieces(whole, size // count)):
        (folder / f"{number:02}").write_bytes(piece)
    whole.unlink()
    return folder


def through_store(trial: Trial, objects: int) -> Samples:
    size = trial.scaled(GIB, 64 * MIB)
    source = trial.once(equal_files, trial.fast / "objects", objects, size)
    program, name = ("links_one_object", "/00") if objects == 1 else ("links_objects", "")
    paths = {"source": f"s3://{BUCKET}/in{name}", "out": f"s3://{BUCKET}/out{name}"}
    with object_store(trial, LOOPBACK) as store, temporary_folder(trial.fast) as folder:
        store.upload(source, "in")
        before = store.cpu_seconds()
        with start(trial, program, out=False, prefix=store.environment, parameters=paths, workers=8) as run:
            run.finish()
            store_seconds = store.cpu_seconds() - before
        store.download("out", folder / "out")
        checks.check_same_files(source, folder / "out")
    return {"s": run.seconds, "CPU-s": run.cpu_seconds, "store's CPU-s": store_seconds}


def submit(trial: Trial) -> Samples:
    with ExitStack() as stack:
        folder = stack.enter_context(temporary_folder(trial.disk))
        offshoot, log = ["env", "-C", str(folder), str(trial.binary)], folder / "service.log"
        start_daemon(stack, trial, [*offshoot, "serve", "--listen", f"{LOOPBACK.address}:0"], log, "http://")
        url = re.findall(r"http://[\d.:]+", log.read_text())[0]
        command = [*offshoot, "submit", "--service", url, "--wait", str(program_path("first_result"))]
        times = []
        for _ in range(trial.scaled(20, 3)):
            word = secrets.token_hex(8)
            seconds, printed = timed(trial, *command, f"word={word}")
            require(printed == checks.as_lines([checks.sha256([word.encode()])]), "wrong answer")
            times.append(1000 * seconds)
    return {"ms": times}


STORE = [Figure("s"), Figure("CPU-s"), Figure("store's CPU-s")]
ROWS = [
    Row("pipe", "1 GiB through `stdout()` to `cksum`", bytes_to_pipe, SPEED),
    Row("pipe-disk", "The same with the state on disk", partial(bytes_to_pipe, on_disk=True), SPEED),
    Row("pipe-lines", "100,000 items print a line each, with the state on disk", lines_to_pipe, [rate("lines/s")]),
    Row("s3-objects", "1 GiB in 32 objects, from a store through `cat` on a pool of 8, and back",
        partial(through_store, objects=32), STORE),
    Row("s3-one-object", "The same as one object, in pieces", partial(through_store, objects=1), STORE),
    Row("submit", "`first-result` through `submit --wait`, 20 times, with the service on disk", submit, [Figure("ms")]),
]  # fmt: skip
