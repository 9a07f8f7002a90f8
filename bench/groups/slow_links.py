"""The main job's shape with one host's link far slower than the rest, against a calm run. Both are second runs."""

import random
from dataclasses import dataclass
from functools import partial

from harness.capped_network import BUCKET, Network, capped_network, configure, port
from harness.cluster import cluster
from harness.failure import require
from harness.rows import Figure, Row, Samples
from harness.run import Run, start
from harness.settings import MB
from harness.trial import Trial, temporary_folder

OVER_CALM, ENGINE_SECONDS, AGAIN = "÷ a calm run", "engine-seconds ÷ a calm run's", "commands that ran again"


@dataclass(frozen=True)
class Shape:
    hosts: int
    engines: int
    builds: int
    packs: int
    seconds: float
    """A command's mean."""
    megabytes: int
    """Of each build."""
    mbit: int
    slow_mbit: int


SMALL = Shape(hosts=10, engines=2, builds=100, packs=60, seconds=1.5, megabytes=5, mbit=400, slow_mbit=10)
LARGE = Shape(hosts=6, engines=4, builds=96, packs=40, seconds=4, megabytes=16, mbit=300, slow_mbit=30)


def slow_down(network: Network, number: int, mbit: int) -> None:
    for enter, device in ((network.switch, port(number)), (network.machines[number].enter, "uplink")):
        configure(enter, "tc", "-batch", "-", script=[f"qdisc replace dev {device} root tbf rate {mbit}mbit {BUCKET}"])


def has_begun_packing(run: Run) -> bool:
    return any(event["name"].startswith("packed[") for event in run.events("command_started"))


def measure(shape: Shape, is_late: bool, trial: Trial) -> Samples:
    dice, mean = random.Random(trial.settings.first_seed), trial.scaled(shape.seconds, shape.seconds / 4)
    builds, packs = (
        [round(mean * min(4, dice.lognormvariate(-0.32, 0.8)), 2) for _ in range(trial.scaled(count, count // 4))]
        for count in (shape.builds, shape.packs)
    )
    values = {"builds": builds, "packs": packs, "bytes": shape.megabytes * MB, "slots": shape.hosts * shape.engines}
    victim, found = dice.randint(1, shape.hosts), []
    with (
        capped_network([None, *[shape.mbit] * shape.hosts]) as network,
        cluster(trial, network.machines[0], network.machines[1:], "--engines", str(shape.engines)) as engines,
        temporary_folder(trial.fast) as cache,
    ):
        flags, root = [*engines.flags, "--cache", str(cache)], network.machines[0]
        for is_slow in (False, False, True):
            if is_slow and not is_late:
                slow_down(network, victim, shape.slow_mbit)
            with start(trial, "slow_link", *flags, prefix=root.enter, parameters=values) as run:
                if is_slow and is_late:
                    run.wait_for("a pack had started", partial(has_begun_packing, run))
                    slow_down(network, victim, shape.slow_mbit)
                used = run.finish()["engine_seconds"]
                built, packed = (sorted((run.out / name).read_text().splitlines()) for name in ("built", "packed"))
                require(built == packed and len(built) == len(builds), "a pack has other files than were built")
                found.append((run.seconds, used, len(run.events("command_started")) - len(builds) - len(packs)))
    _, (calm_seconds, calm_used, _), (seconds, used, again) = found
    return {"s": seconds, OVER_CALM: seconds / calm_seconds, ENGINE_SECONDS: used / calm_used, AGAIN: again}


def row(name: str, about: str, shape: Shape, is_late: bool, target: float | None) -> Row:
    figures = [Figure("s"), Figure(OVER_CALM, target=target), Figure(ENGINE_SECONDS), Figure(AGAIN)]
    return Row(name, f"{about} (needs root)", partial(measure, shape, is_late), figures)


ROWS = [
    row("slow-link", "100 builds and 60 packs on 10 hosts, one with a fortieth of the others' rate", SMALL, False, 1.4),
    row("slow-link-late", "The same, with a link that drops as the packs begin", SMALL, True, None),
    row("slow-link-large", "Larger builds on 6 hosts of 4 engines, one with a tenth of the rate", LARGE, False, 1.4),
    row("slow-link-large-late", "The same, with a link that drops as the packs begin", LARGE, True, None),
]
