"""Programs whose items share something: a worker, files, a pool, a link, an orchestrator, or one another's results."""

import json
from random import Random

from oracle import emitted, numbered, sha256, taken_in
from record import Rules
from workloads import MIB, Workload, with_kit, with_stamps
from workloads_holding import LINES, holding


def items_named(count: int) -> list[str]:
    return [f"work[{n}]" for n in range(count)]


def served(_: Random) -> Workload:
    names = items_named(4)

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        answers = [emitted(name, stamps[name], 3, 1) for name in names]
        return {f"out/left/{n}/farewell": data for n, data in enumerate(answers)} | {"out/report": b"".join(answers)}

    workload = holding("served", {"out/report": "append", "out/left": "write_files"}, with_stamps(names, files), 1.0, 1)
    workload.rules = Rules(width=2, slots=1, pool=2)
    return workload


def _on_slots(workload: Workload, random: Random) -> Workload:
    slots = random.choice([1, 2])
    workload.arguments.append(f"slots={slots}")
    workload.rules = Rules(width=4, slots=slots, pool=2)
    return workload


def _answered_with_files(random: Random) -> Workload:
    photos = {name: random.randbytes(random.choice([0, 900, 150_000, 2 * MIB])) for name in items_named(10)}

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        made = (b"large\nsmall\n" + emitted(name, stamps[name], 2, 1) + photo for name, photo in photos.items())
        return {f"out/large/{n}": data for n, data in enumerate(made)}

    workload = holding("answered_with_files", {"out/large": "write_files"}, with_stamps(photos, files), 0.8, 1)
    workload.inputs = {f"in/{n}": photo for n, photo in enumerate(photos.values())}
    return _on_slots(workload, random)


def answered(random: Random) -> Workload:
    if random.random() < 0.5:
        return _answered_with_files(random)
    names = items_named(16)

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        model = f"build {stamps['build']} 1 ".encode()
        return {"out/report": b"".join(model + emitted(name, stamps[name], 1, 1) for name in names)}

    oracle = with_stamps(["build", *names], files)
    return _on_slots(holding("answered", {"out/report": "append"}, oracle, 0.8, 2), random)


def lent(random: Random) -> Workload:
    names = items_named(10)

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        seen = taken_in(numbered("build", stamps["build"], 2 * LINES))
        return {"out/report": b"".join(seen + emitted(name, stamps[name], 2, 1) for name in names)}

    return _on_slots(holding("lent", {"out/report": "append"}, with_stamps(["build", *names], files), 0.9, 2), random)


def pooled(random: Random) -> Workload:
    pairs = [(f"{item}/item/make", f"{item}/item/verify") for item in items_named(4)]

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        def item(make: str, verify: str) -> bytes:
            made = numbered(make, stamps[make], LINES)
            return taken_in(made) + emitted(verify, stamps[verify], 1, 1) + made

        whole = b"".join(item(*pair) for pair in pairs)
        return {"out/all": whole, "out/sum": taken_in(whole) + emitted("sum", stamps["sum"], 1, 1)}

    oracle = with_stamps(["sum", *(name for pair in pairs for name in pair)], files)
    workload = holding("pooled", {"out/all": "append", "out/sum": "write"}, oracle, 1.0, 1)
    size = random.choice([1, 2, 3])
    workload.arguments.append(f"size={size}")
    workload.rules = Rules(pool=size, pooled=["sum"])
    return workload


def packages(random: Random) -> Workload:
    names, lines, size = items_named(7), random.choice([10, LINES]), random.choice([2, 3])
    needs = [random.sample(range(n), min(n, random.randrange(4))) for n in range(len(names))]

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        built = [numbered(name, stamps[name], lines) for name in names]
        logs = (
            b"".join(taken_in(built[other]) for other in needed) + emitted(name, stamps[name], 2, 1)
            for name, needed in zip(names, needs, strict=True)
        )
        return {f"out/built/{n}.bin": data for n, data in enumerate(built)} | {"out/report": b"".join(logs)}

    sinks = {"out/built": "write_files", "out/report": "append"}
    workload = holding("packages", sinks, with_stamps(names, files), 0.9, 1)
    graph = json.dumps([list(map(str, needed)) for needed in needs])
    workload.arguments += [f"needs={graph}", f"lines={lines}", f"size={size}"]
    workload.rules = Rules(width=3, slots=1, pool=size)
    return workload


def batched(_: Random) -> Workload:
    names, size = items_named(6), 50

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        frames = [numbered("build", stamps["build"], 1 + n * n % 900) for n in range(size * len(names))]
        digests = [sha256([frame]) + b"\n" for frame in reversed(frames)]
        logs = (
            b"".join(sorted(digests[n * size : (n + 1) * size])) + emitted(name, stamps[name], 2, 1)
            for n, name in enumerate(names)
        )
        return {f"out/frames/{n}.txt": frame for n, frame in enumerate(frames)} | {"out/report": b"".join(logs)}

    sinks = {"out/frames": "write_files", "out/report": "append"}
    workload = holding("batched", sinks, with_stamps(["build", *names], files), 0.9, 3)
    workload.rules = Rules(width=2, slots=1, pool=2)
    return workload


def turns(random: Random) -> Workload:
    parts = {name: random.randbytes(random.randrange(MIB + 1, 3 * MIB)) for name in items_named(8)}

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        logs = (sha256([part]) + b"\n" + emitted(name, stamps[name], 1, 1) for name, part in parts.items())
        return {"out/report": b"".join(logs)}

    workload = holding("turns", {"out/report": "append"}, with_stamps(parts, files), 1.3, 1)
    workload.inputs = {f"in/{n}": part for n, part in enumerate(parts.values())}
    workload.link_mbit = 100
    return workload


def raced(random: Random) -> Workload:
    names, lines = items_named(14), random.choice([10, LINES])

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        sides = [numbered(name, stamps[name], lines) for name in names]
        whole = b"".join(side + numbered(name, stamps[name], 2) for name, side in zip(names, sides, strict=True))
        return {f"out/left/{n}/side": side for n, side in enumerate(sides)} | {"out/all": whole}

    workload = holding("raced", {"out/all": "append", "out/left": "write_files"}, with_stamps(names, files), 1.0, 1)
    workload.arguments += [f"lag={random.choice([3, 4, 5, 6, 8, 12, 20])}", f"lines={lines}"]
    workload.traits.append("duplicated")
    workload.rules = Rules(slots=1)
    return workload


def warmed(_: Random) -> Workload:
    names = items_named(8)
    oracle = with_stamps(
        names, lambda stamps: {"out/report": b"".join(emitted(name, stamps[name], 4, 1) for name in names)}
    )
    workload = with_kit("warmed", {"out/report": "append"}, oracle, 0.8, 1)
    # The orchestrator keeps a stock only after some seconds of demand.
    workload.traits, workload.earlier = ["warm"], ["ticks=28"]
    return workload


_PROGRAMS = (served, answered, lent, pooled, packages, batched, turns, raced, warmed)
WORKLOADS = {make.__name__: (make, 12.0) for make in _PROGRAMS}
