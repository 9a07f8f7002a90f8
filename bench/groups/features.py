"""The language's features for daily work, each on a small and a large job, from start to exit."""

import json
import os
import random
import signal
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

from groups.builtins import main_for
from harness import checks, inputs
from harness.failure import require
from harness.rows import Figure, Row, Samples, rate
from harness.run import Run, start, timed
from harness.settings import REPOSITORY
from harness.trial import Trial

Job = Callable[[Trial, int], float]
"""Does so many units of work, checks the answer and gives the seconds."""
ENTRIES_PER_FOLDER = 50
SPIKE_EVERY = 100


def program(trial: Trial, name: str) -> Path:
    return trial.once(main_for, trial.fast / "main.flow", name, "features")


def ends_as(run: Run, status: str) -> str:
    run.ended.wait()
    ending = run.events("run_finished")
    require(bool(ending) and ending[-1]["status"] == status, run.describe_end())
    return str(ending[-1]["message"])


def caught(name: str, trial: Trial, count: int) -> float:
    with start(trial, program(trial, name), source="", size=count) as run:
        run.finish()
        checks.check_bytes(run.out, checks.as_lines(["true", "false"] * (count // 2)))
    return run.seconds


def keep_going(trial: Trial, count: int) -> float:
    with start(trial, program(trial, "keep_going"), source="", size=count) as run:
        require(ends_as(run, "failed").startswith(f"{count // 2} steps failed"), "wrong count of failures")
        require({path.name for path in run.out.glob("[0-9]*")} == set(map(str, range(0, count, 2))), "wrong outputs")
    return run.seconds


def clean_up(trial: Trial, count: int) -> float:
    """From the cancel on."""
    with start(trial, "cleaned_up", count=count) as run:
        run.wait_for("its commands started", lambda: len(list(run.out.glob("*"))) == count)
        began = time.monotonic()
        os.kill(run.pid, signal.SIGTERM)
        ends_as(run, "cancelled")
        checks.check_bytes(run.out / "status", b"cancelled\n")
    return run.began + run.seconds - began


def masking(trial: Trial, lines: int) -> float:
    source, secret = trial.log_file(lines), trial.fast / "secret"
    secret.write_text("DEBUG")
    with start(trial, "masked", "--quiet", out=False, source=source, secret=f"file:{secret}") as run:
        run.finish()
        logged = timed(trial, trial.binary, "logs", run.state)[1].partition(b"<==\n")[2]
    require(logged == source.read_bytes().replace(b"DEBUG", b"***"), "the log isn't the masked file")
    return run.seconds


def make_tree(top: Path, count: int) -> Path:
    """Of every ten entries, one each is a link, an empty folder and executable, and two are to be left out."""
    for number in range(count):
        folder = top / str(number // ENTRIES_PER_FOLDER % 10) / str(number // ENTRIES_PER_FOLDER)
        folder.mkdir(parents=True, exist_ok=True)
        path = folder / f"{number}{ {3: '.o', 4: '.skip'}.get(number % 10, '') }"
        if number % 10 == 0:
            path.symlink_to(str(number + 2))
        elif number % 10 == 1:
            path.mkdir()
        else:
            path.write_bytes(os.urandom(random.randrange(8192)))
            path.chmod(0o755 if number % 10 == 2 else 0o644)
    return top


def describe_tree(top: Path) -> dict[Path, object]:
    def describe(path: Path) -> object:
        return path.readlink() if path.is_symlink() else path.is_dir() or (path.stat().st_mode, path.read_bytes())

    return {path.relative_to(top): describe(path) for path in top.rglob("*")}


def file_tree(trial: Trial, count: int) -> float:
    source = trial.once(make_tree, trial.fast / f"tree-{count}", count)
    with start(trial, program(trial, "file_tree"), "--scratch", str(trial.fast), source=source, size=count) as run:
        run.finish()
        wanted = {path: what for path, what in describe_tree(source).items() if not path.suffix}
        require(describe_tree(run.out) == wanted, "wrong tree")
    return run.seconds


def steps(trial: Trial, count: int) -> float:
    path, scripts = trial.fast / "steps.flow", "".join(f"s{n}: '''echo {n} >> shared''',\n" for n in range(count))
    path.write_text(
        f'treatment main(out: String) {{ steps(({scripts}), keep: ["*"]).files on engine() | write_files(out) }}'
    )
    with start(trial, path) as run:
        run.finish()
        checks.check_bytes(run.out / "shared", checks.as_lines(range(count)))
    return run.seconds


def matrix(trial: Trial, count: int) -> float:
    with start(trial, program(trial, "matrix"), source="", size=count) as run:
        run.finish()
        jobs = (f"{system}-{shard}" for system in ("linux", "macos") for shard in range(count // 2))
        checks.check_bytes(run.out, checks.as_lines(jobs))
    return run.seconds


def maps(trial: Trial, lines: int) -> float:
    source = trial.log_file(lines)
    with start(trial, program(trial, "maps"), source=source, size=lines) as run:
        run.finish()
        counts = Counter(line[30:32] for line in source.read_text().splitlines())
        checks.check_bytes(run.out, checks.as_lines(f"{key} {count}" for key, count in sorted(counts.items())))
    return run.seconds


def make_readings(path: Path, count: int) -> Path:
    values = (random.uniform(1, 2) * (9 if n % SPIKE_EVERY == SPIKE_EVERY - 1 else 1) for n in range(count))
    path.write_text("".join(f'{{"time": {n}, "value": {value:.3f}}}\n' for n, value in enumerate(values)))
    return inputs.settled(path)


def rust_treatment(trial: Trial, count: int) -> float:
    binary = trial.binary.with_name("spikes")
    require(binary.is_file(), f"{binary} is missing. Build it with `cargo build --release -p spikes`")
    source = trial.once(make_readings, trial.fast / f"readings-{count}", count)
    flow = REPOSITORY / "examples/spikes/spikes.flow"
    with start(replace(trial, binary=binary), flow, piped=True, out=False, source=source) as run:
        found = [json.loads(line)["time"] for line in run.stdout]
        run.finish()
    require(found == list(range(SPIKE_EVERY - 1, count, SPIKE_EVERY)), "wrong spikes")
    return run.seconds


def measure(trial: Trial, job: Job, small: int, large: int) -> Samples:
    large //= trial.scaled(1, 10)
    return {"ms, small": 1000 * job(trial, small), "a second, large": large / job(trial, large)}


def row(name: str, about: str, job: Job, small: int, large: int) -> Row:
    figures = [Figure("ms, small"), rate("a second, large")]
    return Row(
        name, about.format(f"{small:,} and {large:,}"), partial(measure, job=job, small=small, large=large), figures
    )


ROWS = [
    row("try-commands", "{} commands in a `try` each, half of which fail", partial(caught, "caught_commands"), 2, 2000),
    row("try-input", "The same for {} items of `parse_json`", partial(caught, "caught_input"), 2, 20_000),
    row("keep-going", "{} commands with an output each, half of which fail", keep_going, 4, 2000),
    row("clean-up", "{} commands cancelled, until `finally` has run", clean_up, 1, 200),
    row("masking", "{} lines logged, a tenth of them with a secret", masking, 100, 200_000),
    row("file-tree", "{} files, links and folders through a command on another engine", file_tree, 10, 20_000),
    row("steps", "{} steps that share a folder", steps, 3, 200),
    row("matrix", "{} combinations through `each`", matrix, 6, 100_000),
    row("maps", "{} lines counted in a `Map` of up to 256 keys", maps, 100, 500_000),
    row("rust-treatment", "{} readings through examples/spikes", rust_treatment, 100, 3_000_000),
]
