"""Measures one row: our binary, the other binary and the peers take turns, so that noise reaches them alike."""

import json
import subprocess
import sys
import tarfile
import zlib
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from functools import partial

from harness.failure import Failure, require
from harness.rows import Row, Samples
from harness.run import timed
from harness.settings import Peer, Settings
from harness.trial import Trial, temporary_folder

# What a failed run, a missing tool or a damaged output can raise. Anything else is a bug in the benchmark.
ROW_ERRORS = (Failure, OSError, ValueError, EOFError, subprocess.SubprocessError, tarfile.TarError, zlib.error)


@dataclass
class Contender:
    name: str
    measure: Callable[[], Samples]
    samples: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    failure: str | None = None

    def take_turn(self, row: Row) -> None:
        try:
            for name, value in self.measure().items():
                self.samples[name] += value if isinstance(value, Sequence) else [value]
        except ROW_ERRORS as error:
            self.failure = str(error)
            print(f"{row.name} ({self.name}) failed: {error}", file=sys.stderr)


def measure_peer(trial: Trial, row: Row, peer: Peer) -> Samples:
    _, printed = timed(trial, "sh", "-c", peer.command)
    figures = json.loads(printed.strip().rpartition(b"\n")[2])
    known = {figure.name for figure in row.figures}
    require(isinstance(figures, dict) and set(figures) <= known, f"a peer's figures are {sorted(known)}")
    return {name: float(value) for name, value in figures.items()}


def measure_row(settings: Settings, row: Row) -> list[Contender]:
    """Gives what each contender measured. Ours is the first."""
    with temporary_folder(settings.fast_dir) as fast, temporary_folder(settings.disk_dir) as disk:
        trial = Trial(settings, settings.binary, fast, disk)
        contenders = [Contender("ours", partial(row.measure, trial))]
        if settings.against:
            contenders.append(Contender("other", partial(row.measure, replace(trial, binary=settings.against))))
        peers = [peer for peer in settings.peers if peer.row == row.name]
        contenders += [Contender(peer.name, partial(measure_peer, trial, row, peer)) for peer in peers]
        for _ in range(1 if row.seeded else settings.runs):
            for contender in contenders:
                if contender.failure is None:
                    contender.take_turn(row)
        return contenders
