"""How well each plain shape of run uses the links, when every engine has a machine of its own. Commands do no work."""

import subprocess
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from groups.waits import FULL_TREE_BYTES
from harness import capped_job, checks, inputs
from harness.capped_job import OBJECTS_IN, OBJECTS_OUT, Job, link_seconds
from harness.failure import require
from harness.rows import Row
from harness.run import Run
from harness.settings import MB
from harness.trial import Trial

QUICK_DIVISOR = 16
QUICK_WORKERS = 4
BUSY_PIECES_PER_WORKER = 12
OBJECTS_PER_WORKER = 4
SMALL_OBJECT_BYTES = 200_000
NESTED_OTHER_ENGINES = 10
TREE_ENGINES = 80
CLOUD_CONNECTION_MBIT = 5000


@dataclass(frozen=True)
class Load:
    size: int
    mbit: int
    workers: int


def check_checksums(size: int, parts: int, readers: int, run: Run) -> None:
    """The output must have each part's line from `cksum`, with the right size: once as made, and once for each reader."""
    copies = Counter(run.out.read_text().splitlines())
    require(len(copies) == parts, f"wrong answer: {len(copies)} different checksums for {parts} parts")
    for line, count in copies.items():
        require(line.split()[1:2] == [str(size // parts)], f"wrong answer: the size in {line!r}")
        require(count == 1 + readers, f"wrong answer: {line!r} came {count} times")


def summed(load: Load, program: str, parts: int = 1, readers: int = 1, shared_by: int = 1, **parameters: object) -> Job:
    """A program that makes its payload in equal parts, each read by `readers` steps. At best `shared_by` links share it."""
    check = partial(check_checksums, load.size, parts, readers)
    given = {**parameters, "size": load.size}
    return Job(program, given, check, load.mbit, load.workers, payload=load.size, least=load.size / shared_by)


def fanout(_: Trial, load: Load) -> Job:
    return summed(load, "links_fanout", readers=load.workers, shards=load.workers)


def fanout_small(_: Trial, load: Load) -> Job:
    return summed(load, "links_small_files", readers=load.workers, shards=load.workers)


def nested(_: Trial, load: Load) -> Job:
    job = summed(load, "links_nested", parts=2, readers=load.workers // 2, shards=load.workers // 2)
    return replace(job, workers=load.workers + NESTED_OTHER_ENGINES)


def chain(_: Trial, load: Load) -> Job:
    return summed(load, "links_chain")


def scatter(_: Trial, load: Load) -> Job:
    return summed(load, "links_scatter", workers=load.workers)


def shuffle(_: Trial, load: Load) -> Job:
    count = load.workers
    return replace(summed(load, "links_shuffle", parts=count**2, shared_by=count, workers=count), workers=2 * count)


def busy(_: Trial, load: Load) -> Job:
    work = link_seconds(load.size / load.workers / BUSY_PIECES_PER_WORKER, load.mbit)
    job = summed(load, "links_busy", shared_by=load.workers, workers=load.workers, work=work)
    return replace(job, root_capped=False)


def busy_far(trial: Trial, load: Load) -> Job:
    return replace(busy(trial, load), round_trip=0.07)


def compressible(_: Trial, load: Load) -> Job:
    return summed(load, "links_compressible")


def stored(trial: Trial, load: Load, program: str, count: int, tail: str) -> Job:
    """A program that copies `count` objects through a pool. `tail` names the one object, if it takes no folder."""
    folder = trial.fast / "objects"
    folder.mkdir()
    for number in range(count):
        inputs.random_file(folder / f"{number:03}", load.size // count)
    given = {"source": OBJECTS_IN + tail, "out": OBJECTS_OUT + tail, "workers": load.workers}
    share = load.size / load.workers

    def check(run: Run) -> None:
        checks.check_same_files(folder, run.out)

    return Job(program, given, check, load.mbit, load.workers, payload=load.size, least=share, objects=folder)


def objects(trial: Trial, load: Load) -> Job:
    return stored(trial, load, "links_objects", OBJECTS_PER_WORKER * load.workers, "")


def small_objects(trial: Trial, load: Load) -> Job:
    return stored(trial, load, "links_objects", load.size // SMALL_OBJECT_BYTES, "")


def one_object(trial: Trial, load: Load) -> Job:
    return stored(trial, load, "links_one_object", 1, "/000")


def tree(trial: Trial, load: Load) -> Job:
    source = trial.tree_folder(load.size)

    def check(run: Run) -> None:
        checks.check_tree(source, run.out)

    return Job("tree", {"source": source}, check, load.mbit, TREE_ENGINES, payload=load.size, least=load.size)


def capped_pair(trial: Trial, load: Load) -> Job:
    source = trial.tree_folder(load.size)

    def check(run: Run) -> None:
        digests = [trial.once(checks.file_sha256, file) for file in sorted(source.iterdir())]
        checks.check_bytes(run.out, checks.as_lines(digests))

    job = Job("links_pair", {"source": source}, check, load.mbit, load.workers, payload=load.size, least=load.size)
    return replace(job, connection_mbit=CLOUD_CONNECTION_MBIT)


def capped_stream(trial: Trial, load: Load) -> Job:
    source = trial.random_file(load.size)

    def check(run: Run) -> None:
        checks.check_bytes(run.out, trial.once(cksum, source))

    job = Job("links_stream", {"source": source}, check, load.mbit, load.workers, payload=load.size, least=load.size)
    return replace(job, connection_mbit=CLOUD_CONNECTION_MBIT)


def cksum(path: Path) -> bytes:
    with path.open("rb") as file:
        return subprocess.check_output(["cksum"], stdin=file)


def scaled(job: Callable[[Trial, Load], Job], full: Load, trial: Trial) -> Job:
    return job(trial, trial.scaled(full, Load(full.size // QUICK_DIVISOR, full.mbit, QUICK_WORKERS)))


def row(
    name: str, about: str, job: Callable[[Trial, Load], Job], full: Load, target: float | None, spares_root: bool = True
) -> Row:
    about = f"{about}: {full.size // MB} MB at {full.mbit} Mbit/s"
    return capped_job.row(name, about, partial(scaled, job, full), target, spares_root)


USUAL = Load(256 * MB, mbit=400, workers=16)
STORED = Load(2000 * MB, mbit=200, workers=16)
STORED_QUARTER = Load(500 * MB, mbit=200, workers=4)
TREE = Load(FULL_TREE_BYTES, mbit=800, workers=TREE_ENGINES)
CLOUD = Load(8000 * MB, mbit=25_000, workers=1)
ROWS = [
    row("fanout", "One build to 16 shards", fanout, USUAL, 1.5),
    row("fanout-slow", "One build to 16 shards", fanout, Load(128 * MB, mbit=100, workers=16), 1.3),
    row("fanout-64", "One build to 64 shards", fanout, Load(128 * MB, mbit=100, workers=64), 2),
    row("fanout-small", "A build of 40,000 files to 8 shards", fanout_small, Load(64 * MB, 25, 8), 1.5),
    row("nested-links", "Two results of a scatter, each to 4 shards, three engines down", nested, Load(128 * MB, 100, 8), 1.3),
    row("chain", "Five commands in a row", chain, USUAL, 1.12),
    row("scatter", "A stream's segments through a pool of 16", scatter, USUAL, 1.15),
    row("objects", "64 objects from a store, through a pool of 16 and back", objects, STORED, 1.25),
    row("one-object", "One object, the same way in pieces", one_object, STORED, 1.25),
    row("objects-4", "A quarter of `objects`, for a machine with few cores", objects, STORED_QUARTER, 1.25),
    row("one-object-4", "A quarter of `one-object`", one_object, STORED_QUARTER, 1.25),
    row("objects-small", "500 objects, as `objects` on a pool of 4", small_objects, Load(100 * MB, 20, 4), 1.25),
    row("shuffle", "16 producers to 16 consumers", shuffle, Load(512 * MB, mbit=50, workers=16), 1.4),
    row("busy", "A pool of 4 whose work takes as long as its transfer", busy, Load(384 * MB, 100, 4), 1.35, False),
    row("busy-far", "The same, with the root 70 ms away", busy_far, Load(384 * MB, 100, 4), None, False),
    row("compressible", "The start of /usr/lib, over one hop", compressible, USUAL, 0.6),
    row("capped-pair", "Four files to one host, at 5 Gbit/s a connection", capped_pair, CLOUD, 1.25, False),
    row("capped-stream", "One file to a command, at 5 Gbit/s a connection", capped_stream, CLOUD, None, False),
    row("links-tree", "tree.flow on 80 engines", tree, TREE, None, False),
]  # fmt: skip
ROUGH_ROWS = [capped_job.rough_row("links-tree", partial(scaled, tree, TREE))]
