"""How long one small thing takes."""

import os
import select
import time
from statistics import median, quantiles

from groups.data import MASKS
from harness import checks
from harness.failure import require
from harness.rows import Figure, Row, Samples
from harness.run import Run, start
from harness.settings import GIB
from harness.trial import Trial, temporary_folder

PING_GAP_SECONDS = 0.001
PINGS_MIN = 20


def first_result(trial: Trial) -> Samples:
    after_request, whole = [], []
    for _ in range(trial.scaled(20, 5)):
        word = os.urandom(8).hex()
        with start(trial, "first_result", piped=True, out=False, word=word) as run:
            answer, arrived = run.stdout.readline(), time.time()
            run.finish()
            require(answer == checks.as_lines([checks.sha256([word.encode()])]), "wrong answer")
            after_request.append(1000 * (arrived - run.events("engine_requested")[0]["time"]))
            whole.append(1000 * run.seconds)
    return {"ms from the request": after_request, "ms for the whole run": whole}


def ping(run: Run, there: int, back: int) -> float:
    """Sends one line down the levels, and gives the milliseconds until it is back."""
    item = os.urandom(8).hex().encode()
    began = time.monotonic()
    os.write(there, item + b"\n")
    run.wait_for("a small item came back", lambda: select.select([back], [], [], 1)[0])
    milliseconds = 1000 * (time.monotonic() - began)
    require(os.read(back, 4096) == item + b" 4 3 2 1\n", "wrong answer for a small item")
    return milliseconds


def small_beside_bulk(trial: Trial) -> Samples:
    size = trial.scaled(8 * GIB, GIB)
    source = trial.random_file(size)
    with temporary_folder(trial.fast) as folder:
        for name in "there", "back":
            os.mkfifo(folder / name)
        with (
            (folder / "there").open("r+b", buffering=0) as there,
            (folder / "back").open("r+b", buffering=0) as back,
            start(trial, "small_beside_bulk", source=source, pipes=folder) as run,
        ):
            ping(run, there.fileno(), back.fileno())
            run.wait_for_bytes(1)
            times = []
            while not run.out.exists():
                times.append(ping(run, there.fileno(), back.fileno()))
                time.sleep(PING_GAP_SECONDS)
            there.close()
            run.finish()
            checks.check_xor(source, run.out, MASKS["nested"])
    require(len(times) >= PINGS_MIN, f"only {len(times)} small items travelled beside the bulk")
    slowest = quantiles(times, n=100, method="inclusive")[-1]
    return {"ms, slowest 1%": slowest, "ms, median": median(times), "GB/s of the bulk": size / 1e9 / run.seconds}


ROWS = [
    Row("first-result", "One digest from a fresh engine to standard output, 20 times", first_result,
        [Figure("ms from the request", target=20), Figure("ms for the whole run")]),
    Row("small-item", "Lines down 4 levels and back, while 8 GiB take the same way", small_beside_bulk,
        [Figure("ms, slowest 1%", target=5), Figure("ms, median"), Figure("GB/s of the bulk", True)]),
]  # fmt: skip
