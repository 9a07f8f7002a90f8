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


class Selection:
    """The jobs whose names start with one of the prefixes, or that may declare such a job, and all that they need."""

    def __init__(self, prefixes: list[str]) -> None:
        self._prefixes = prefixes
        self._declared: dict[str, Job] = {}
        self._chosen: set[str] = set()

    def extend(self, declarations: str) -> list[Job]:
        """Gives the jobs that these add to it."""
        wanted = []
        for job in parse(declarations):
            if self._declared.setdefault(job.name, job) is not job:
                raise ValueError(f"two jobs have one name: {job.name}")
            if any(job.name.startswith(it) or job.declares and it.startswith(f"{job.name}/") for it in self._prefixes):
                wanted.append(job)
        added = []
        for job in wanted:
            if job.name not in self._chosen:
                self._chosen.add(job.name)
                added.append(job)
                wanted += [self._declared[need] for need in job.needs if need in self._declared]
        return added


def read_seconds(path: Path) -> dict[str, float]:
    """How long jobs took in an earlier run, from lines of `SECONDS NAME`."""
    return {name: float(seconds) for seconds, name in map(str.split, path.read_text().splitlines())}
