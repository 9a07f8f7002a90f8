"""Programs about when outputs appear: sinks whose results are used, settled commands, `live` and `emit`."""

import re
from collections.abc import Callable
from random import Random

from oracle import UNSEEN_STAMP, emitted, numbered, stamp_of, taken_in, xor
from record import Expected, Rules
from workloads import Workload, with_kit, with_stamps
from workloads_holding import LINES, holding


def published(_: Random) -> Workload:
    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        artifact = numbered("build", stamps["build"], LINES)
        return {
            "out/artifact": artifact,
            "out/size": b"%d\n" % len(artifact),
            "out/announced": taken_in(artifact) + emitted("announce", stamps["announce"], 2, 1),
            "out/tested": taken_in(artifact) + emitted("check", stamps["check"], 10, 1),
            "out/approved": xor(artifact, 1),
            "out/index": b"ready\n",
        }

    paths = [f"out/{name}" for name in ("artifact", "size", "announced", "tested", "approved", "index")]
    oracle = with_stamps(["build", "announce", "check"], files)
    workload = holding("published", dict.fromkeys(paths, "write"), oracle, 1.2, 3)
    after = {path: ["out/artifact"] for path in ("out/size", "out/announced")}
    workload.rules = Rules(after=after | {"out/approved": ["out/tested"], "out/index": ["out/size", "out/approved"]})
    return workload


def stepwise(_: Random) -> Workload:
    names = [f"work[{n}]/{step}" for n in range(4) for step in ("make", "verify")]

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        seen = taken_in(numbered("build", stamps["build"], LINES))
        made = [seen + numbered(name, stamps[name], LINES) for name in names[::2]]
        report = (
            taken_in(data) + emitted(name, stamps[name], 2, 1) for data, name in zip(made, names[1::2], strict=True)
        )
        return {f"out/{n}.bin": data for n, data in enumerate(made)} | {"out/report": b"".join(report)}

    paths = [f"out/{n}.bin" for n in range(4)]
    sinks = dict.fromkeys([*paths, "out/report"], "write")
    workload = holding("stepwise", sinks, with_stamps(["build", *names], files), 1.4, 3)
    workload.rules = Rules(after={"out/report": paths})
    return workload


def live_feed(outputs: list[bytes], attempt: Callable[[str], bytes]) -> bytes:
    """After `--again`, a whole attempt at `camera` follows what was saved of the lost one."""
    feed = max((data for data in outputs if data.startswith(b"c")), key=len, default=b"")
    stamps = [stamp.decode() for stamp in re.findall(rb"camera ([0-9a-f]{16}) ", feed)] or [UNSEEN_STAMP]
    return attempt(stamps[0])[: max(feed.find(f"camera {stamps[-1]}".encode()), 0)] + attempt(stamps[-1])


def camera(_: Random) -> Workload:
    def oracle(outputs: list[bytes]) -> Expected:
        whole = live_feed(outputs, lambda stamp: emitted("camera", stamp, 16, 4000))
        return Expected({"out/feed": whole, "out/masked": xor(whole, 1)})

    workload = holding("camera", {"out/feed": "append", "out/masked": "append"}, oracle, 1.4, 3)
    workload.traits, workload.rules = ["once", "live"], Rules(once={"work/sh": "camera"})
    return workload


def segments(_: Random) -> Workload:
    names = [f"work[{n}]" for n in range(8, 13)]

    def oracle(outputs: list[bytes]) -> Expected:
        stamps = {name: stamp_of(name, outputs) for name in ("cutter", *names)}
        parts = {n: numbered("cutter", stamps["cutter"], LINES + n) for n in range(8, 13)}
        files = {f"out/segments/{n}.ts": part for n, part in parts.items()}
        coded = (taken_in(parts[n]) + emitted(name, stamps[name], 1, 1) for n, name in enumerate(names, 8))
        return Expected(files | {"out/playlist": b"".join(coded)}, stamps)

    workload = holding("segments", {"out/segments": "write_files", "out/playlist": "write"}, oracle, 1.0, 3)
    workload.rules = Rules(after={"out/playlist": [f"out/segments/{n}.ts" for n in range(8, 13)]})
    return workload


def rolling(_: Random) -> Workload:
    names = [b"%d.ts" % n for n in range(10)]
    windows = [(max(end - 3, 0), end, b"false") for end in range(1, 11)] + [(7, 10, b"true")]
    versions = {f"out/hls/{n}.ts": [b"".join(b"%d\n" % line for line in range(n, 2001))] for n in range(10)}
    versions["out/hls/list"] = [b" ".join([b"%d" % first, ended, *names[first:end]]) for first, end, ended in windows]
    versions["out/newest"] = names
    lasting = {path: each[-1] for path, each in list(versions.items())[7:]}
    sinks = dict.fromkeys(["out/hls", "out/newest"], "rolling")
    workload = holding("rolling", sinks, lambda _: Expected(lasting, versions=versions), 1.0, 2)
    workload.rules = Rules(playlists=["out/hls/list"])
    return workload


def channel(random: Random) -> Workload:
    def counted(first: int, last: int) -> bytes:
        return b"".join(b"%d\n" % n for n in range(first, last + 1))

    # A lost attempt has its output logged, and the check of the log takes long over many different lines.
    feed = b"".join(b"%01999d\n" % n for n in range(1, 651))
    files = {f"out/segments/{n}.ts": counted(n, 9000) for n in range(16)} | {"out/feed": feed}
    name = random.choice(["channel", "channel_in_steps"])
    return with_kit(name, {"out/feed": "append", "out/segments": "write_files"}, lambda _: Expected(files), 1.4, 3)


WORKLOADS = {make.__name__: (make, 14.0) for make in (published, stepwise, camera, segments, rolling, channel)}
