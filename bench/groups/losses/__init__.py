"""What lost engines cost jobs of several shapes, in time and in work that is done again."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

from groups.losses import served_root, silent_host
from groups.losses.ordeal import undergo
from groups.losses.shapes import SHAPES
from harness.rows import Figure, Row, Samples, limit
from harness.trial import Trial

SEEDS = 5
UNHARMED_RUNS = 2
SLOWDOWN = "time ÷ unharmed"
WASTE = "s redone beyond 1.1 times the unavoidable"
FAULTS = {
    "one-loss": ("one engine is killed at 70% of the work", 1.2),
    "churn": ("an engine is killed every 3 s", 1.5),
    "wave": ("half of the engines are killed at 70%, with --attempts 2", None),
    "root-loss": ("the root is killed at 70%, and resumed by hand with an outside orchestrator", None),
    "served-loss": ("a service's root is killed at 70%", None),
    "parent-loss": ("the engine above a pool is killed at 70%", None),
}
"""Each with its target for the time."""
DASK_SLOWDOWN = 1.3


def measure(trial: Trial, shape: str, fault: str) -> Samples:
    seeds = range(trial.settings.first_seed, trial.settings.first_seed + trial.scaled(SEEDS, 1))
    cases = [*[None] * UNHARMED_RUNS, *seeds]
    with ThreadPoolExecutor(trial.settings.at_once) as pool:
        outcomes = list(pool.map(lambda seed: undergo(trial, shape, fault, seed), cases))
    # Load only ever adds time.
    unharmed, harmed = min(it.seconds for it in outcomes[:UNHARMED_RUNS]), outcomes[UNHARMED_RUNS:]
    return {
        "s unharmed": unharmed,
        SLOWDOWN: [it.seconds / unharmed for it in harmed],
        "s redone": [it.redone for it in harmed],
        "s unavoidable": [it.unavoidable for it in harmed],
        WASTE: [max(0, it.redone - 1.1 * it.unavoidable) for it in harmed],
        "runs failed or unfinished": sum(not it.has_succeeded for it in harmed),
    }


def row(shape: str, fault: str) -> Row:
    about, slowdown = FAULTS[fault]
    figures = [
        Figure("s unharmed"),
        Figure(SLOWDOWN, target=DASK_SLOWDOWN if (shape, fault) == ("pack-after", "churn") else slowdown),
        Figure("s redone"),
        Figure("s unavoidable"),
        Figure(WASTE, target=1),
        limit("runs failed or unfinished", 0),
    ]
    return Row(f"{fault}-{shape}", f"{shape}: {about}", partial(measure, shape=shape, fault=fault), figures, True)


GROUPS = {fault: [row(shape, fault) for shape in SHAPES] for fault in FAULTS}
GROUPS["root-loss"] += [served_root.ROW, silent_host.ROW]
