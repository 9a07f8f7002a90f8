"""Programs in which not everything runs once to its end: retries, `try`, early stops, `finally` and the cache."""

from random import Random

from oracle import emitted, numbered, taken_in
from record import Rules
from workloads import Workload, with_kit, with_stamps
from workloads_holding import LINES, holding


def retried(_: Random) -> Workload:
    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        artifact = numbered("build", stamps["build"], LINES)
        return {
            "out/artifact": artifact,
            "out/tested": taken_in(artifact) + emitted("check", stamps["check"], 2, 1),
            "out/verdict": b"false 1\n" + emitted("hopeless", stamps["hopeless"], 2, 1),
        }

    sinks = {"out/artifact": "append", "out/tested": "write", "out/verdict": "write"}
    workload = holding("retried", sinks, with_stamps(["build", "check", "hopeless"], files), 1.0, 3)
    workload.rules = Rules(
        failures={"build": 2, "hopeless": 3, "check": 0}, needless_after={"check": ("build/sh", "failed")}
    )
    return workload


def tried(_: Random) -> Workload:
    names = [f"work[{n}]" for n in range(4)]

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        def item(name: str) -> bytes:
            if stamps[name] < "8":
                return b"false\n" + numbered(name, stamps[name], LINES - 1)
            data = numbered(name, stamps[name], LINES)
            return b"true\n" + taken_in(data) + data

        return {"out/report": b"".join(map(item, names))}

    workload = holding("tried", {"out/report": "append"}, with_stamps(names, files), 1.0, 3)
    workload.rules.needless_after = {f"reader[{n}]": (f"work[{n}]/attempt/made/sh", "failed") for n in range(4)}
    return workload


def early(_: Random) -> Workload:
    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        return {
            "out/head": numbered("build", stamps["build"], 2),
            "out/few": numbered("work[0]", stamps["work[0]"], 3),
            "out/found": emitted("search[2]", stamps["search[2]"], 2, 1),
            "out/endless": b"y\n" * 5,
        }

    sinks = dict.fromkeys(["out/head", "out/few", "out/found", "out/endless"], "write")
    workload = holding("early", sinks, with_stamps(["build", "work[0]", "search[2]"], files), 0.9, 5)
    workload.rules = Rules(unread=["build", *(f"work[{n}]" for n in range(4))], width=2)
    workload.rules.needless_after = {f"search[{n}]": ("search[2]/sh", "succeeded") for n in range(3, 12)}
    return workload


def tidied(_: Random) -> Workload:
    names = [f"work[{n}]" for n in range(3)]
    oracle = with_stamps(
        names, lambda stamps: {"out/artifact": b"".join(emitted(name, stamps[name], 10, 5000) for name in names)}
    )
    workload = with_kit("tidied", {"out/artifact": "write"}, oracle, 0.8, 2)
    workload.traits = ["cleaned"]
    return workload


def cached(random: Random) -> Workload:
    names = [f"work[{n}]" for n in range(5)]

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        artifact = numbered("build", stamps["build"], LINES)
        logs = (taken_in(artifact) + numbered(name, stamps[name], LINES) for name in names)
        return {"out/built/artifact": artifact, "out/report": b"".join(logs)}

    sinks = {"out/built": "write_files", "out/report": "append"}
    workload = holding("cached", sinks, with_stamps(["build", *names], files), 0.8, 2)
    workload.traits.append("cached")
    workload.earlier = random.choice([[], ["count=1"], ["count=3"]])
    return workload


WORKLOADS = {make.__name__: (make, 12.0) for make in (retried, tried, early, tidied, cached)}
