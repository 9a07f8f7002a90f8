"""How long a streaming sink stands still while its producer moves to another engine."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import pairwise

from harness import checks
from harness.failure import require
from harness.rows import Figure, Row, Samples, limit
from harness.run import Run, start, timed
from harness.settings import GIB
from harness.trial import Trial

POLL_SECONDS = 0.001
MOVE_AT_SHARE = 0.2


def growth_times(run: Run) -> list[float]:
    """The moments at which the appended file was seen to have grown."""
    moments, size = [], 0
    while not run.ended.wait(POLL_SECONDS):
        if run.out.exists() and (now := run.out.stat().st_size) > size:
            moments.append(time.time())
            size = now
    return moments


def longest_gap_ms(moments: list[float]) -> float:
    return 1000 * max((later - earlier for earlier, later in pairwise(moments)), default=0)


def move(trial: Trial, command: str, program: str) -> Samples:
    size = trial.scaled(8 * GIB, 4 * GIB)
    source = trial.random_file(size)
    with ThreadPoolExecutor() as background, start(trial, program, "--delay", "0.3..0.3", source=source) as run:
        growth = background.submit(growth_times, run)
        run.wait_for_bytes(MOVE_AT_SHARE * size)
        before, ordered = run.engines(), time.time()
        timed(trial, trial.binary, command, run.state, str(before[0]["engine"]) if command == "drain" else "work")
        run.finish()
        moments = growth.result()
        arrivals = run.engines()[len(before) :]
        require(arrivals and arrivals[0]["time"] < moments[-1], "the stream ended before it had moved")
        checks.check_xor(source, run.out, 15)
    earlier = [moment for moment in moments if moment < ordered]
    return {
        "longest gap before, ms": longest_gap_ms(earlier),
        "longest gap from the order on, ms": longest_gap_ms(moments[max(0, len(earlier) - 1) :]),
    }


FIGURES = [Figure("longest gap before, ms"), limit("longest gap from the order on, ms", 100)]
ROWS = [
    Row("hand-off", "A subgraph leaves the root while 8 GiB flow to `append`",
        partial(move, command="hand-off", program="append_uncut"), FIGURES),
    Row("drain", "The same from a drained engine", partial(move, command="drain", program="append_cut"), FIGURES),
]  # fmt: skip
