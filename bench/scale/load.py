"""Many runs through the run service: a steady stream of timed ones, beside others that are held open."""

import json
import random
import shutil
import statistics
import time
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import asdict, dataclass
from multiprocessing import get_context
from os import nice
from pathlib import Path
from threading import Thread

from scale.data import Wrong, check_file, make_file, require
from scale.root import PROGRAMS, SHARED_PROGRAMS, Figures
from scale.service import Service

MIX = {"small": 90, "medium": 9, "tree": 1}
FILE_BYTES = {"small": 10**7, "medium": 2 * 10**8, "tree": 5 * 10**8}
TREE_FILES = 4
ALONE_REPEATS = 3
POLL_PERIOD_S = 1
CANCEL_AFTER_S = 1
CHECKERS = 4
NEVER = 2**32


@dataclass(frozen=True)
class Load:
    service: Service
    folder: Path
    rate: float
    runs: int
    held: int
    held_rate: float
    seed: int
    timeout_s: float
    part: int
    """Which of the services that share the load this one is."""
    parts: int
    trees_apart: bool
    start_at: float | None


@dataclass
class Job:
    number: int
    kind: str
    fate: str = "succeeded"
    due: float = 0
    """When it is to be submitted. Times count from here, so a slow answer to a submission is counted."""
    until: int = 0
    id: str = ""
    seconds: float = 0


def draw(count: int, first: int, kinds: list[str], rng: random.Random) -> list[Job]:
    """The mix in exact shares. A fifth fail or are cancelled, though never `tree.flow`, which has no way to fail."""
    deck = [kind for kind in kinds for _ in range(MIX[kind])]
    drawn = [kind for _ in range(0, count, len(deck)) for kind in rng.sample(deck, len(deck))][:count]
    jobs = [Job(first + index, kind) for index, kind in enumerate(drawn)]
    for index, job in enumerate(rng.sample([job for job in jobs if job.kind != "tree"], count // 5)):
        job.fate = ("failed", "cancelled")[index % 2]
    return jobs


def submit(load: Load, job: Job) -> None:
    parameters: dict[str, object] = {"out": load.folder / str(job.number)}
    if job.kind == "tree":
        files = [SHARED_PROGRAMS / "tree.flow"]
        parameters["source"] = load.folder / "source"
    else:
        files = [PROGRAMS / f"{job.kind}.flow", PROGRAMS / "gate.flow"]
        until = NEVER if job.fate == "cancelled" else job.until
        parameters |= {"seed": job.number, "until": until, "status": 3 if job.fate == "failed" else 0}
    body = {
        "program": files[0].name,
        "files": {file.name: file.read_text() for file in files},
        "parameters": {name: str(value) for name, value in parameters.items()},
    }
    job.id = load.service.call("POST", "runs", body)["id"]


def check(job: Job, status: str, message: str, out: Path) -> None:
    try:
        require(status == job.fate, f"{job.kind} run {job.id} ended as {status}, not {job.fate}: {message}")
        if status == "succeeded":
            for index, seed in enumerate(range(TREE_FILES) if job.kind == "tree" else [job.number]):
                check_file(out / f"{index}.bin", FILE_BYTES[job.kind], seed, 15)
        else:
            require(not (out / "0.bin").exists(), f"run {job.id} has an output, though it {status}")
            require(status != "failed" or "status 3" in message, f"run {job.id} failed otherwise: {message}")
    finally:
        shutil.rmtree(out, ignore_errors=True)


def act(load: Load, jobs: list[Job]) -> None:
    """Submits and cancels on schedule, however slowly the service answers."""

    def cancel(job: Job) -> None:
        submissions[job.number].result()
        load.service.call("POST", f"runs/{job.id}/cancel")

    submissions: dict[int, Future[None]] = {}
    steps = [(job.due, False, job) for job in jobs]
    steps += [(max(job.due + CANCEL_AFTER_S, job.until), True, job) for job in jobs if job.fate == "cancelled"]
    with ThreadPoolExecutor(64) as pool:
        cancels = []
        for due, is_cancel, job in sorted(steps, key=lambda step: step[:2]):
            time.sleep(max(0, due - time.time()))
            if is_cancel:
                cancels.append(pool.submit(cancel, job))
            else:
                submissions[job.number] = pool.submit(submit, load, job)
    for request in [*submissions.values(), *cancels]:
        request.result()


def play(load: Load, jobs: list[Job]) -> tuple[dict[str, int], list[str]]:
    """Gives how many runs were running in each second of the clock, and everything that was wrong."""
    Thread(target=act, args=(load, jobs), daemon=True).start()
    deadline = max(max(job.due, job.until) for job in jobs) + load.timeout_s
    left, checks, at_once = list(jobs), [], {}
    with ProcessPoolExecutor(CHECKERS, get_context("spawn"), nice, (19,)) as checkers:
        while left and time.time() < deadline:
            time.sleep(POLL_PERIOD_S)
            submitted = [job for job in left if job.id]
            queued, running = load.service.ids("queued"), load.service.ids("running")
            at_once[f"{time.time():.0f}"] = len(running)
            for job in submitted:
                if job.id in queued or job.id in running:
                    continue
                run = load.service.call("GET", f"runs/{job.id}")
                if run["finished_at"] is not None:
                    left.remove(job)
                    job.seconds = run["finished_at"] - max(job.due, job.until)
                    out = load.folder / str(job.number)
                    checks.append(checkers.submit(check, job, run["status"], run["message"] or "", out))
    wrong = [str(error) for done in checks if (error := done.exception())]
    return at_once, wrong + [f"{job.kind} run {job.id or job.number} didn't end" for job in left]


def time_alone(load: Load, kind: str, number: int) -> float:
    jobs = [Job(number + repeat, kind) for repeat in range(ALONE_REPEATS)]
    for job in jobs:
        job.due = time.time()
        if wrong := play(load, [job])[1]:
            raise Wrong(wrong[0])
    return statistics.median(job.seconds for job in jobs)


def alone_times(load: Load) -> dict[str, float]:
    """Kept in the folder, so that services which share hosts can take turns to measure them."""
    saved = load.folder / "alone.json"
    if not saved.exists():
        saved.write_text(json.dumps({kind: time_alone(load, kind, load.held + load.runs) for kind in MIX}))
    times: dict[str, float] = json.loads(saved.read_text())
    return times


def part_of(load: Load, job: Job) -> int:
    if not load.trees_apart:
        return job.number % load.parts
    return 0 if job.kind == "tree" else 1 + job.number % (load.parts - 1)


def measure(load: Load) -> Figures:
    """Gives this service's report, and saves it in the folder."""
    for index in range(TREE_FILES):
        make_file(load.folder / "source" / f"{index}.bin", FILE_BYTES["tree"], index)
    rng = random.Random(load.seed)
    held, timed = draw(load.held, 0, ["small", "medium"], rng), draw(load.runs, load.held, list(MIX), rng)
    alone = alone_times(load)
    start = load.start_at or time.time()
    stream_start = start + load.held / load.held_rate
    for index, job in enumerate(timed):
        job.due = stream_start + index / load.rate
    for index, job in enumerate(held):
        job.due = start + index / load.held_rate
        job.until = int(stream_start + load.runs / load.rate + index / load.held_rate) + 1
    print(f"alone: {alone}; timed runs start at {stream_start:.0f}", flush=True)
    jobs = [job for job in held + timed if part_of(load, job) == load.part]
    running, wrong = play(load, jobs) if jobs else ({}, [])
    runs = [asdict(job) | {"held": job.number < load.held} for job in jobs]
    report = {"alone_s": alone, "running": running, "runs": runs, "wrong": wrong}
    (load.folder / "report.json").write_text(json.dumps(report))
    return report
