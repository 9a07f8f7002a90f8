"""Programs whose outputs are over a megabyte, so that they wait on their engines and travel by reference."""

from random import Random

from oracle import emitted, numbered, taken_in
from record import Rules
from workloads import MIB, Oracle, Workload, with_kit, with_stamps

# As in the programs: a little over a megabyte of numbered lines.
LINES = 50_000


def holding(name: str, sinks: dict[str, str], oracle: Oracle, seconds: float, engines: int) -> Workload:
    workload = with_kit(name, sinks, oracle, seconds, engines)
    workload.traits, workload.small_spool = ["holds"], 64 * MIB
    return workload


def broadcast(random: Random) -> Workload:
    names = [f"work[{n}]" for n in range(6)]

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        tested = taken_in(numbered("build", stamps["build"], 3 * LINES))
        return {"out/report": b"".join(tested + emitted(name, stamps[name], 3, 10) for name in names)}

    oracle = with_stamps(["build", *names], files)
    workload = holding("broadcast", {"out/report": "append"}, oracle, 1.2, 2)
    workload.arguments += [f"pooled={random.choice(['true', 'false'])}", f"pause={random.choice([0, 0, 1.1])}"]
    workload.traits.append("isolated_items")
    workload.rules, workload.small_spool = Rules(width=3, slots=1), random.choice([8, 64]) * MIB
    return workload


def chain(_: Random) -> Workload:
    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        data = numbered("build", stamps["build"], LINES)
        for name in ("link", "pack"):
            data = taken_in(data) + numbered(name, stamps[name], LINES) + data
        return {"out/package": data}

    return holding("chain", {"out/package": "write"}, with_stamps(["build", "link", "pack"], files), 1.2, 4)


def shuffle(_: Random) -> Workload:
    mappers, reducers = ([f"{name}[{n}]" for n in range(3)] for name in ("parts", "work"))

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        def reduced(n: int, name: str) -> bytes:
            parts = (numbered(mapper, stamps[mapper], LINES + n) for mapper in mappers)
            return b"".join(map(taken_in, parts)) + numbered(name, stamps[name], LINES)

        return {f"out/sums/{n}": reduced(n, name) for n, name in enumerate(reducers)}

    return holding("shuffle", {"out/sums": "write_files"}, with_stamps(mappers + reducers, files), 1.4, 2)


def _joined(program: str, count: int) -> Workload:
    names = [f"work[{n}]" for n in range(count)]

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        joined = b"".join(numbered(name, stamps[name], LINES) for name in names)
        return {"out/all": joined, "out/sum": taken_in(joined) + emitted("sum", stamps["sum"], 1, 1)}

    sinks = {"out/all": "append", "out/sum": "write"}
    return holding(program, sinks, with_stamps([*names, "sum"], files), 1.3, 3)


def straggling(_: Random) -> Workload:
    workload = _joined("straggling", 12)
    workload.traits.append("duplicated")
    return workload


def gathered(random: Random) -> Workload:
    workload = _joined("gathered", 6)
    workload.arguments.append(f"pooled={random.choice(['true', 'false'])}")
    workload.rules = Rules(width=3, slots=1)
    return workload


def grid(_: Random) -> Workload:
    rows = {f"work[{row}]/base": [f"work[{row}]/cells[{n}]" for n in range(3)] for row in range(3)}

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        def row(base: str) -> bytes:
            seen = taken_in(numbered(base, stamps[base], LINES))
            return b"".join(seen + numbered(cell, stamps[cell], LINES) for cell in rows[base])

        return {"out/grid": b"".join(map(row, rows))}

    names = [name for base, cells in rows.items() for name in (base, *cells)]
    return holding("grid", {"out/grid": "append"}, with_stamps(names, files), 1.4, 3)


def queued(random: Random) -> Workload:
    names, once = [f"work[{n}]" for n in range(12)], random.random() < 0.3

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        return {
            f"out/{n}.log": taken_in(b"".join(b"%d\n" % (n + line) for line in range(4 * LINES)))
            + emitted(name, stamps[name], 1 + n % 2, 1)
            for n, name in enumerate(names)
        }

    sinks = {f"out/{n}.log": "write" for n in range(len(names))}
    workload = holding("queued_once" if once else "queued", sinks, with_stamps(names, files), 1.0, 1)
    slots = random.choice([1, 1, 2])
    workload.arguments.append(f"slots={slots}")
    workload.rules = Rules(width=3, slots=slots, pool=2, once={f"{name}/sh": name for name in names if once})
    workload.traits = ["once"] if once else ["isolated_items"]
    return workload


WORKLOADS = {make.__name__: (make, 14.0) for make in (broadcast, chain, shuffle, gathered, straggling, grid, queued)}
