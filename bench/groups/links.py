"""How well a run uses the links, when every engine has a machine of its own and the links are the limit."""

from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from harness.capped_network import capped_network
from harness.cluster import cluster
from harness.failure import require
from harness.rows import Figure, Row, Samples
from harness.run import start
from harness.settings import MB
from harness.trial import Trial, temporary_folder

QUICK_DIVISOR = 16
QUICK_WORKERS = 4
# For the steps that aren't workers, and for engines that are asked for ahead.
OTHER_HOSTS = 5
BUSY_PIECES_PER_WORKER = 12


@dataclass(frozen=True)
class Load:
    size: int
    mbit: int
    workers: int

    def seconds(self, count: float) -> float:
        """How long one link takes for that many bytes."""
        return count * 8 / (self.mbit * 1e6)


@dataclass(frozen=True)
class Shape:
    program: str
    parameters: Mapping[str, object] = field(default_factory=dict)
    parts: int = 1
    """The payload is made as this many equal parts, each with its own checksum."""
    readers: int = 1
    """How many steps read each part and print its checksum again."""
    shared_by: int = 1
    """How many links can share the payload, at best."""
    hosts_per_worker: int = 1
    root_capped: bool = True


def fanout(load: Load) -> Shape:
    return Shape("links_fanout", {"shards": load.workers}, readers=load.workers)


def chain(_: Load) -> Shape:
    return Shape("links_chain")


def scatter(load: Load) -> Shape:
    return Shape("links_scatter", {"workers": load.workers})


def shuffle(load: Load) -> Shape:
    count = load.workers
    return Shape("links_shuffle", {"workers": count}, parts=count**2, shared_by=count, hosts_per_worker=2)


def busy(load: Load) -> Shape:
    work = load.seconds(load.size / load.workers / BUSY_PIECES_PER_WORKER)
    return Shape("links_busy", {"workers": load.workers, "work": work}, shared_by=load.workers, root_capped=False)


def compressible(_: Load) -> Shape:
    return Shape("links_compressible")


def check_checksums(out: Path, shape: Shape, size: int) -> None:
    """`out` must have each part's line from `cksum`, with the right size: once as made, and once for each reader."""
    copies = Counter(out.read_text().splitlines())
    require(len(copies) == shape.parts, f"wrong answer: {len(copies)} different checksums for {shape.parts} parts")
    for line, count in copies.items():
        require(line.split()[1:2] == [str(size // shape.parts)], f"wrong answer: the size in {line!r}")
        require(count == 1 + shape.readers, f"wrong answer: {line!r} came {count} times")


def measure(trial: Trial, shape_for: Callable[[Load], Shape], full: Load) -> Samples:
    load = trial.scaled(full, Load(full.size // QUICK_DIVISOR, full.mbit, QUICK_WORKERS))
    shape = shape_for(load)
    hosts = load.workers * shape.hosts_per_worker + OTHER_HOSTS
    with capped_network([load.mbit if shape.root_capped else None] + [load.mbit] * hosts) as network:
        root, *others = network.machines
        with cluster(trial, root, others, "--engines", "1") as engines, temporary_folder(trial.fast) as cache:
            flags = [*engines.flags, "--cache", str(cache)]
            parameters = {**shape.parameters, "size": load.size}
            with start(trial, shape.program, *flags, prefix=root.enter, parameters=parameters) as run:
                run.finish()
                carried = network.carried_bytes()
                check_checksums(run.out, shape, load.size)
    least = load.size / shape.shared_by
    return {
        "s": run.seconds,
        "÷ the floor": run.seconds / load.seconds(least),
        "busiest link ÷ the least": max(carried if shape.root_capped else carried[1:]) / least,
        "root's share": carried[0] / load.size,
    }


def row(name: str, about: str, shape_for: Callable[[Load], Shape], load: Load, target: float) -> Row:
    figures = [
        Figure("s"),
        Figure("÷ the floor", target=target),
        Figure("busiest link ÷ the least", target=1.25),
        Figure("root's share", target=0.05 if shape_for(load).root_capped else None),
    ]
    about = f"{about}: {load.size // MB} MB at {load.mbit} Mbit/s (needs root)"
    return Row(name, about, partial(measure, shape_for=shape_for, full=load), figures)


USUAL = Load(256 * MB, mbit=400, workers=16)
ROWS = [
    row("fanout", "One build to 16 shards", fanout, USUAL, 1.5),
    row("fanout-slow", "One build to 16 shards", fanout, Load(128 * MB, mbit=100, workers=16), 1.3),
    row("chain", "Five commands in a row", chain, USUAL, 1.12),
    row("scatter", "A stream's segments through a pool of 16", scatter, USUAL, 1.15),
    row("shuffle", "16 producers to 16 consumers", shuffle, Load(512 * MB, mbit=50, workers=16), 1.4),
    row(
        "busy", "A pool of 4 whose work takes as long as its transfer", busy, Load(384 * MB, mbit=100, workers=4), 1.35
    ),
    row("compressible", "The start of /usr/lib, over one hop", compressible, USUAL, 0.6),
]
