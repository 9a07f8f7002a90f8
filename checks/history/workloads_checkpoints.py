"""A program whose commands carry on from their checkpoints."""

from random import Random

from oracle import numbered, sha256
from record import Rules
from workloads import Workload, with_kit, with_stamps
from workloads_sharing import items_named


def carried_on(_: Random) -> Workload:
    names = items_named(3)

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        build = numbered("build", stamps["build"], 5000)
        steps = b"".join(b"%d %s\n" % (step + 1, sha256([build])) for step in range(12))
        return {"out/report": build + b"".join(steps + numbered(name, stamps[name], 1) for name in names)}

    workload = with_kit("carried_on", {"out/report": "write"}, with_stamps(["build", *names], files), 2.2, 3)
    workload.rules = Rules(failures=dict.fromkeys(names, 1))
    return workload


WORKLOADS = {"carried_on": (carried_on, 12.0)}
