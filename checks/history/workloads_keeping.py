"""Programs about what is kept and what is dropped: settled items, old input, `--reuse` and `cache_folders`."""

from pathlib import Path
from random import Random

from oracle import emitted, numbered, sha256, taken_in
from record import Expected, Rules
from workloads import MIB, Workload, noise, with_kit, with_stamps
from workloads_holding import holding
from workloads_order import live_feed
from workloads_sharing import items_named


def packed(random: Random) -> Workload:
    names, lines = items_named(6), random.choice([10, 40_000])

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        whole = b"".join(numbered(name, stamps[name], lines) for name in names)
        return {"out/package": taken_in(whole) + whole}

    workload = holding("packed", {"out/package": "write"}, with_stamps(names, files), 5.0, 4)
    pooled, slow = random.choice(["true", "false"]), random.choice([-1, 0, 5])
    workload.arguments += [f"pooled={pooled}", f"slow={slow}", f"lines={lines}"]
    workload.rules = Rules(width=3, slots=1, settled=names)
    return workload


def _outgrowing(workload: Workload) -> Workload:
    workload.small_spool = 32 * MIB
    workload.traits.append("outgrows_spool")
    return workload


def trimmed(random: Random) -> Workload:
    data, size = noise(random, 48 * MIB, 64 * MIB), 2 * MIB
    sums = b"".join(sha256([data[at : at + size]]) + b"  -\n" for at in range(0, len(data), size))
    workload = with_kit("trimmed", {"out/sums": "append"}, lambda _: Expected({"out/sums": sums}), 1.2, 1)
    workload.stdin = data
    return _outgrowing(workload)


def recut(random: Random) -> Workload:
    data, size = noise(random, 48 * MIB, 64 * MIB), 1500 << 10
    sums = b"".join(sha256([data[at : at + size]]) + b"  -\n" for at in range(0, len(data), size))
    expected = Expected({"out/sums": sums, "out/head": data[:100]})
    workload = with_kit("recut", {"out/sums": "append", "out/head": "write"}, lambda _: expected, 2.0, 2)
    workload.stdin = data
    return _outgrowing(workload)


def logged(_: Random) -> Workload:
    def attempt(stamp: str) -> bytes:
        return "".join(f"camera {stamp} {n + 1}000\n" for n in range(1600)).encode()

    sinks = {"out/feed": "append"}
    workload = with_kit("logged", sinks, lambda outputs: Expected({"out/feed": live_feed(outputs, attempt)}), 1.2, 2)
    workload.traits, workload.rules = ["once", "live"], Rules(once={"work/sh": "camera"})
    return _outgrowing(workload)


def mended(_: Random) -> Workload:
    names = items_named(6)

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        seen = taken_in(numbered("build", stamps["build"], 100))
        whole = b"".join(seen + emitted(name, stamps[name], 4, 1) for name in names)
        return {"out/report": taken_in(whole) + whole}

    workload = with_kit("mended", {"out/report": "write"}, with_stamps(["build", *names], files), 0.8, 3)
    workload.traits, workload.earlier = ["reuses"], ["edition=1"]
    workload.rules = Rules(reused=["build", *names[::2]])
    return workload


def incremental(_: Random) -> Workload:
    names = items_named(3)

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        return {"out/report": b"".join(emitted(name, stamps[name], 1, 4) + b"2\n" for name in names)}

    workload = with_kit("incremental", {"out/report": "append"}, with_stamps(names, files), 0.7, 1)
    # Otherwise the machine's copies of the folders would outlast the check.
    workload.arguments.append("--scratch={here}/scratch")
    workload.traits, workload.earlier = ["folders"], ["edition=1"]
    return workload


def interleaved(random: Random) -> Workload:
    def edited(tree: dict[str, bytes]) -> dict[str, bytes]:
        return {path: data[::-1] if random.random() < 0.2 else data for path, data in tree.items()}

    names, sizes = items_named(3), [random.randrange(9000) for _ in range(20)] + [3 * MIB // 2]
    main = {f"{1 + n % 2}-{n:02}": random.randbytes(size) for n, size in enumerate(sizes)}
    other = edited(main) | {"1-99": b"added"}
    latest = edited(random.choice([main, main, other]))
    if random.random() < 0.3:
        del latest["2-01"]
    seen = sha256([latest[path] for path in sorted(latest)]) + b"  -\n"

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        return {"out/report": b"".join(emitted(name, stamps[name], 1, 2) + seen for name in names)}

    workload = with_kit("interleaved", {"out/report": "append"}, with_stamps(names, files), 0.6, 1)
    branches = {"main": main, "other": other, "latest": latest}
    workload.inputs = {f"{branch}/{path}": data for branch, tree in branches.items() for path, data in tree.items()}
    workload.arguments += ["--scratch={here}/scratch", "--cache-from=main"]
    workload.earliest = [["branch=main", f"--cache-scope={random.choice(['main', ''])}"]]
    workload.traits, workload.earlier = ["folders"], ["branch=other"]
    return workload


def branched(random: Random) -> Workload:
    names, is_shared, slots = items_named(6), random.choice(["true", "false"]), random.choice([1, 2])
    earlier = {f"{n // 20}/{n}": random.randbytes(random.randrange(9000)) for n in range(100)}
    earlier["large"] = noise(random, 2 * MIB, 12 * MIB)
    changed = {path: data[::-1] if random.random() < 0.2 else data for path, data in earlier.items()}
    tree = {path + ".new" * (random.random() < 0.1): data for path, data in changed.items()}
    seen = sha256([sha256([tree[path]]) + f"  {path}\n".encode() for path in sorted(tree)]) + b"  -\n"

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        return {"out/report": b"".join(seen + emitted(name, stamps[name], 2, 1) for name in names)}

    workload = with_kit("branched", {"out/report": "append"}, with_stamps(names, files), 0.8, 1)
    workload.inputs = {f"branch-{n}/{path}": it[path] for n, it in enumerate([earlier, tree], 1) for path in it}
    workload.arguments += [f"is_shared={is_shared}", f"slots={slots}", "--scratch={here}/scratch"]
    workload.earlier, workload.rules = ["edition=1"], Rules(width=4, slots=slots, pool=2)
    return workload


def restocked(random: Random) -> Workload:
    """As `branched`, but the later tree has replaced the earlier one in a bucket."""
    workload = branched(random)
    workload.earlier_objects, workload.objects = (
        {path.replace(branch, "tree"): data for path, data in workload.inputs.items() if path.startswith(branch)}
        for branch in ("branch-1", "branch-2")
    )
    text = workload.program.read_bytes().replace(b"./branch-{edition}", b"s3://sources/tree")
    workload.program, workload.inputs = Path("restocked.flow"), {"restocked.flow": text}
    return workload


# The slow and the heavy ones come up less often.
_WEIGHTS = {mended: 12.0, incremental: 12.0, interleaved: 12.0, branched: 12.0, packed: 6.0, trimmed: 6.0, logged: 6.0}
_WEIGHTS |= {recut: 4.0, restocked: 8.0}
WORKLOADS = {make.__name__: (make, weight) for make, weight in _WEIGHTS.items()}
