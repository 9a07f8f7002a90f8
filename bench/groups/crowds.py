"""More items at once than the root's link can feed, against a width that was chosen by hand."""

from functools import partial
from pathlib import Path

from harness import capped_job, checks, inputs
from harness.capped_job import OVER_FLOOR, Job
from harness.rows import Figure, Row, Samples
from harness.run import Run
from harness.settings import MB
from harness.trial import Trial

ITEMS, LARGE_ITEM, NARROW = 60, 20, 3
MBIT = 200
ENGINE_SECONDS = "engine-seconds"


def uneven_files(folder: Path, size: int) -> Path:
    """One of them is a third of `size`."""
    folder.mkdir()
    for number in range(ITEMS):
        inputs.random_file(folder / f"{number:02}", size // 3 if number == LARGE_ITEM else size * 2 // 3 // (ITEMS - 1))
    return folder


def measure(program: str, is_streamed: bool, trial: Trial) -> Samples:
    size = trial.scaled(1000 * MB, 250 * MB)
    source = trial.once(uneven_files, trial.fast / "uneven", size)
    # Unless it is streamed, the large item has to go out whole before any of it comes back.
    path_bytes = size if is_streamed else size * 4 / 3

    def at(width: int) -> Samples:
        cost: dict[str, float] = {}

        def check(run: Run) -> None:
            checks.check_same_files(source, run.out)
            cost[ENGINE_SECONDS] = run.finish()["engine_seconds"]

        job = Job(program, {"source": source, "width": width}, check, MBIT, ITEMS, size, size, path_bytes)
        return {**capped_job.measure(trial, job), **cost}

    wide, narrow = at(ITEMS), at(NARROW)
    return {**wide, **{f"{name} at width {NARROW}": narrow[name] for name in ("s", ENGINE_SECONDS)}}


FIGURES = [
    Figure(name)
    for name in ("s", f"s at width {NARROW}", ENGINE_SECONDS, f"{ENGINE_SECONDS} at width {NARROW}", OVER_FLOOR)
]
ABOUT = f"{ITEMS} uneven files of 1 GB in all, to fresh engines and back through {MBIT} Mbit/s (needs root)"
ROWS = [
    Row("crowd", ABOUT, partial(measure, "links_crowd", False), FIGURES),
    Row("crowd-streamed", "As `crowd`, through `cat`", partial(measure, "links_crowd_streamed", True), FIGURES),
]
