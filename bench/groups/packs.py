"""The main job, scaled down: builds, and packs that read them, on one pool behind capped links. Commands only sleep."""

import random
from dataclasses import dataclass
from functools import partial

from harness.capped_network import capped_network
from harness.cluster import cluster
from harness.failure import require
from harness.rows import Figure, Row, Samples
from harness.run import start
from harness.trial import Trial, temporary_folder

ENGINES_A_HOST = 4
MBIT = 100
BYTES_A_SECOND = 1_800_000
"""Of a build's work. A host's builds then make over half of what its link can carry, as they do at full size."""


@dataclass(frozen=True)
class Shape:
    builds_a_slot: int
    packs_a_slot: int
    mean_seconds: float


def measure(shape: Shape, trial: Trial) -> Samples:
    dice, hosts, mean = random.Random(trial.settings.first_seed), trial.scaled(8, 2), shape.mean_seconds
    slots = hosts * ENGINES_A_HOST

    def uneven(count_a_slot: int, usual: float) -> list[float]:
        count = slots * trial.scaled(count_a_slot, 2)
        return [round(usual * min(4, dice.lognormvariate(-0.32, 0.8)), 3) for _ in range(count)]

    builds, packs = (uneven(count, trial.scaled(mean, 0.2)) for count in (shape.builds_a_slot, shape.packs_a_slot))
    sizes = [round(size) for size in uneven(shape.builds_a_slot, trial.scaled(mean, 0.2) * BYTES_A_SECOND)]
    given, samples = {"builds": builds, "sizes": sizes, "packs": packs, "slots": slots}, {}
    with capped_network([MBIT] * (1 + hosts), 0, None) as network, temporary_folder(trial.fast) as cache:
        root, *others = network.machines
        with cluster(trial, root, others, "--engines", str(ENGINES_A_HOST)) as engines:
            for name in ("first", "second"):
                flags = [*engines.flags, "--cache", str(cache)]
                with start(trial, "builds_and_packs", *flags, prefix=root.enter, parameters=given) as run:
                    samples[f"engine-seconds, {name} run"] = run.finish()["engine_seconds"]
                    samples[f"{name} run ÷ limit"] = run.seconds / (sum(builds + packs) / slots)
                    built, packed = (sorted((run.out / it).read_text().splitlines()) for it in ("built", "packed"))
                    require(built == packed and len(built) == len(builds), "the packs didn't get what was built")
    return samples


def row(name: str, about: str, shape: Shape, first: float, second: float) -> Row:
    figures = [Figure("first run ÷ limit", target=first), Figure("second run ÷ limit", target=second)]
    figures += [Figure(f"engine-seconds, {name} run") for name in ("first", "second")]
    return Row(name, f"{about} (needs root)", partial(measure, shape), figures)


ROWS = [
    row("packs-uneven", "160 builds and 64 packs of uneven lengths share 32 slots", Shape(5, 2, 2), 1.6, 1.25),
    row("packs-small", "The same with 1,280 and 512, of 0.5 s", Shape(40, 16, 0.5), 1.12, 1.12),
]
