"""Programs whose commands are old enough to lie dormant when a fault comes."""

from collections.abc import Callable
from pathlib import Path
from random import Random

import workloads
import workloads_order
from oracle import emitted, taken_in
from record import Rules
from workloads import Workload, with_kit, with_stamps
from workloads_sharing import items_named


def _lasting(workload: Workload, random: Random, edit: Callable[[str], str]) -> Workload:
    text = edit(workload.program.read_text())
    workload.program = Path(f"lasting-{workload.program.name}")
    workload.inputs[str(workload.program)] = text.encode()
    workload.seconds = 4.5
    workload.traits += ["dormant", *["own_orchestrator"] * (random.random() < 0.7)]
    return workload


def outliving(random: Random) -> Workload:
    names, rest = items_named(3), b"".join(b"%d\n" % n for n in range(1, 20000))

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        return {"out/report": b"".join(emitted(name, stamps[name], 70, 300) + taken_in(rest) for name in names)}

    workload = with_kit("outliving", {"out/report": "append"}, with_stamps(names, files), 0, 4)
    place, workload.rules = random.choice(
        [
            ("engine()", Rules(slots=1)),
            ("pool(size: 3, slots: 1)", Rules(slots=1, pool=3)),
            ("pool(size: 2, slots: 2)", Rules(slots=2, pool=2)),
        ]
    )
    return _lasting(workload, random, lambda text: text.replace("n) on engine()", f"n) on {place}"))


def _below_a_parent(workload: Workload, random: Random, old: str, new: str) -> Workload:
    def edit(text: str) -> str:
        main = "treatment main(kit: String, out: String) { lowered(kit, out) on engine() }\n"
        return text.replace(old, new).replace("treatment main(", "treatment lowered(") + main

    workload.engines += 1
    workload.rules.once = {f"lowered/{subgraph}": name for subgraph, name in workload.rules.once.items()}
    return _lasting(workload, random, edit)


def long_deploy(random: Random) -> Workload:
    return _below_a_parent(workloads.deploy(random), random, "emit 4 1; ", "emit 4 1; emit 70 0; ")


def long_camera(random: Random) -> Workload:
    """It prints all the while."""
    slowly = 'sleep() { command sleep 0.3; }; eval "$KIT"'
    return _below_a_parent(workloads_order.camera(random), random, 'eval "$KIT"', slowly)


WORKLOADS = {"outliving": (outliving, 16.0), "long_deploy": (long_deploy, 4.0), "long_camera": (long_camera, 4.0)}
