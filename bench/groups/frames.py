"""Many files as a collection: sorted and batched against a shell, and read one by one from a large folder."""

import hashlib
import os
from functools import partial
from pathlib import Path

from harness import checks
from harness.failure import require
from harness.rows import Figure, Row, Samples
from harness.run import start, timed
from harness.trial import Trial

BATCH = 100
WIDTH = 4
LONG_AGO = 1_000_000_000
SHELL = f"""cd "$0"; printf '%s\\n' *.png | sort -n | xargs -n {BATCH} -P {WIDTH} sh -c 'cat "$@" | sha256sum' sh"""


def make_frames(folder: Path, count: int, size: int) -> Path:
    folder.mkdir()
    for number in range(count):
        (folder / f"{number}.png").write_bytes(os.urandom(size))
    os.utime(folder, (LONG_AGO, LONG_AGO))
    return folder


def frames(trial: Trial, count: int, size: int) -> Path:
    return trial.once(make_frames, trial.fast / f"frames-{count}-{size}", count, size)


def digests(source: Path, count: int) -> list[str]:
    def digest(first: int) -> str:
        numbers = range(first, min(first + BATCH, count))
        return hashlib.sha256(b"".join((source / f"{number}.png").read_bytes() for number in numbers)).hexdigest()

    return [f"{digest(first)}  -" for first in range(0, count, BATCH)]


def batched(trial: Trial, count: int, size: int) -> float:
    source = frames(trial, count, size)
    with start(trial, "frames", "--scratch", str(trial.fast), source=source, width=WIDTH) as run:
        run.finish()
        checks.check_bytes(run.out, checks.as_lines(trial.once(digests, source, count)))
    return run.seconds


def against_shell(trial: Trial) -> Samples:
    count, size = trial.scaled(20_000, 1000), 100_000
    source = frames(trial, count, size)
    shell, printed = timed(trial, "bash", "-c", SHELL, source)
    require(sorted(printed.decode().splitlines()) == sorted(trial.once(digests, source, count)), "the shell is wrong")
    seconds = batched(trial, count, size)
    return {"s": seconds, "s, shell": shell, "times the shell": seconds / shell}


def by_name(trial: Trial, count: int, size: int, ending: str) -> float:
    with start(trial, "frames_by_name", source=frames(trial, count, size), count=count, ending=ending) as run:
        run.finish()
        checks.check_bytes(run.out, checks.as_lines([size] * count))
    return run.seconds


def growth(trial: Trial, ending: str) -> Samples:
    job = partial(by_name, ending=ending) if ending else batched
    few = trial.scaled(20_000, 1000)
    small, large = job(trial, few, 100), job(trial, 10 * few, 100)
    return {"s, few": small, "s, ten times as many": large, "growth": large / small}


GROWTH = [Figure("s, few"), Figure("s, ten times as many"), Figure("growth")]

ROWS = [
    Row(
        "frames-shell",
        "20,000 frames of 100 KB, sorted by number and hashed in batches of 100, against `xargs`",
        against_shell,
        [Figure("s"), Figure("s, shell"), Figure("times the shell")],
    ),
    Row("frames-growth", "The same on 20,000 and 200,000 files of 100 bytes", partial(growth, ending=""), GROWTH),
    Row("frames-by-name", "A `read_files` for each of those files", partial(growth, ending="png"), GROWTH),
    Row("frames-by-glob", "The same with a wildcard in each", partial(growth, ending="*"), GROWTH),
]
