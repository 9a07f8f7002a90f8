"""Every program that a campaign draws from, with its weight. Deployments draw only from `WORKLOADS`."""

import re
from pathlib import Path
from random import Random

import workloads_checkpoints
import workloads_control
import workloads_dormancy
import workloads_holding
import workloads_keeping
import workloads_order
import workloads_sharing
from workloads import WORKLOADS, Workload

_OF_COMMANDS = workloads_holding.WORKLOADS | workloads_order.WORKLOADS | workloads_control.WORKLOADS
_OF_COMMANDS |= workloads_sharing.WORKLOADS | workloads_keeping.WORKLOADS | workloads_checkpoints.WORKLOADS
# The claims about these go by their subgraphs' names, and earlier releases are spared the last by its own.
_NAMED = {"queued", "camera", "logged", "recut"}


def lowered(random: Random) -> Workload:
    """One of those programs with all of its `main` handed off, so that its holders' parent isn't the root."""
    workload = _OF_COMMANDS[random.choice(sorted(_OF_COMMANDS.keys() - _NAMED))][0](random)
    text = (workload.inputs.get(str(workload.program)) or workload.program.read_bytes()).decode()
    (parameters,) = re.findall(r"treatment main\((.*)\)", text)
    arguments = ", ".join(re.findall(r"(\w+):", parameters))
    main = f"treatment main({parameters}) {{ lowered({arguments}) on engine() }}\n"
    workload.program = Path(f"lowered-{workload.program.name}")
    workload.inputs[str(workload.program)] = (text.replace("treatment main(", "treatment lowered(") + main).encode()
    workload.traits = [trait for trait in workload.traits if trait != "isolated_items"]
    workload.engines += 1
    return workload


PROGRAMS = WORKLOADS | _OF_COMMANDS | workloads_dormancy.WORKLOADS | {"lowered": (lowered, 60)}
