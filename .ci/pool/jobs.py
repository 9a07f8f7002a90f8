"""What a job is, and how one is declared: as a line of shell words."""

import argparse
import shlex
from dataclasses import dataclass
from pathlib import Path

# A phase begins when all jobs of those before it have ended. A job with no phase holds up only those that need it.
PHASES = ("compile", "test", "quiet")


@dataclass(frozen=True)
class Job:
    name: str
    command: list[str]
    phase: str | None
    # These must have passed.
    needs: list[str]
    # How many tests or runs it has going at once.
    slots: int
    seconds_max: float
    # Its output must have this text, as proof that it checked something.
    prints: str
    # What it writes to its standard output declares more jobs, whose names start with its own.
    declares: bool


def parse(text: str) -> list[Job]:
    """Each line is `NAME [OPTION ...] -- COMMAND [ARGUMENT ...]`."""
    parser = argparse.ArgumentParser(prog="job")
    parser.add_argument("name")
    parser.add_argument("--phase", choices=PHASES)
    parser.add_argument("--needs", nargs="*", default=[])
    parser.add_argument("--slots", type=int, default=1)
    parser.add_argument("--seconds-max", type=float, default=3600)
    parser.add_argument("--prints", default="")
    parser.add_argument("--declares", action="store_true")
    jobs = []
    for words in map(shlex.split, text.splitlines()):
        split = words.index("--")
        jobs.append(Job(command=words[split + 1 :], **vars(parser.parse_args(words[:split]))))
    return jobs


def choose(jobs: list[Job], prefixes: list[str]) -> list[Job]:
    """Those whose names start with one of the prefixes, or that may declare such a job, and all that they need."""
    by_name = {job.name: job for job in jobs}
    if len(by_name) < len(jobs):
        raise ValueError("two jobs have one name")
    wanted = [
        job.name
        for job in jobs
        if any(job.name.startswith(it) or (job.declares and it.startswith(f"{job.name}/")) for it in prefixes)
    ]
    for name in wanted:
        wanted += [need for need in by_name[name].needs if need in by_name and need not in wanted]
    return [job for job in jobs if job.name in wanted]


def read_seconds(path: Path) -> dict[str, float]:
    """How long jobs took in an earlier run, from lines of `SECONDS NAME`."""
    return {name: float(seconds) for seconds, name in map(str.split, path.read_text().splitlines())}
