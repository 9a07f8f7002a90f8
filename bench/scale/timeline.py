"""Says where the time of a run of main_job.flow went, from its record and each machine's samples."""

import argparse
import json
from collections import Counter, defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

Line = dict[str, Any]
STEPS = {"build": "built[", "pack": "packed["}


@dataclass
class Attempt:
    """Times count from the run's start. The command's own are known only if its output was used."""

    step: str
    number: int
    engine: int
    started: float
    finished: float
    own: Line | None = None


def lines(path: Path) -> list[Line]:
    return [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]


def attempts_of(record: Path, run: Line) -> list[Attempt]:
    attempts: dict[tuple[str, int], Attempt] = {}
    for event in lines(record / "events"):
        at = event["time"] - run["began"]
        if event["event"] == "command_started":
            step = next(step for step, name in STEPS.items() if name in event["name"])
            *product, item = event["items"]
            number = sum(product) * run["pieces"] + item
            attempts[event["name"], event["attempt"]] = Attempt(step, number, event["engine"], at, at)
        elif event["event"] == "command_finished":
            attempts[event["name"], event["attempt"]].finished = at
    by_command = defaultdict(list)
    for attempt in attempts.values():
        by_command[attempt.step, attempt.number].append(attempt)
    for line in lines(record / "log"):
        own = line | {"began": line["began"] - run["began"], "ended": line["ended"] - run["began"]}
        min(by_command[own["step"], own["number"]], key=lambda it: abs(it.finished - own["ended"])).own = own
    return sorted(attempts.values(), key=lambda it: it.started)


def slot_seconds(attempts: list[Attempt], first: float, last: float) -> dict[str, float]:
    spent, free_at = defaultdict[str, float](float), dict[int, float]()

    def add(state: str, start: float, end: float) -> None:
        spent[state] += max(0, min(end, last) - max(start, first))

    for it in attempts:
        if it.engine in free_at:
            add("waiting for the next item or its input", free_at[it.engine], it.started)
        free_at[it.engine] = it.finished
        if it.own is None:
            add("work that was thrown away", it.started, it.finished)
            continue
        add("starting a command, with its files", it.started, it.own["began"])
        add("running a command", it.own["began"], it.own["ended"])
        add("taking in its output", it.own["ended"], it.finished)
    return spent


def growth(samples: list[Line], first: float, last: float) -> Counter[str]:
    """Of each count, between the samples that are nearest to those times."""
    start, end = (min(samples, key=lambda it: abs(it["time"] - at)) for at in (first, last))
    return Counter({name: end[name] - start.get(name, 0) for name in end if name != "machine"})


def shares(spent: Mapping[str, float], whole: float) -> str:
    return ", ".join(f"{name} {100 * part / whole:.0f}%" for name, part in spent.items() if part >= whole / 200)


def machine_use(machines: list[list[Line]], first: float, last: float, network: str) -> str:
    each = [growth(samples, first, last) for samples in machines]
    total = sum(each, Counter[str]())
    engines, tunnels = total["cpu offshoot"], total[f"cpu {network}"]
    spent = {"commands and kernel": total["busy"] - engines - tunnels, "engines": engines, "network": tunnels}
    spent |= {"waiting for the disk": total["disk_wait"], "stolen": total["stolen"], "idle": total["idle"]}
    rates = {way: max(it[way] / max(it["time"], 0.1) for it in each) / 1e6 for way in ("sent", "received", "written")}
    most = ", ".join(f"{way} {rate:.0f}" for way, rate in rates.items())
    return f"{shares(spent, sum(spent.values()) or 1)}. Most MB/s on a machine: {most}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("samples", type=Path, nargs="+")
    parser.add_argument("--network", default="", help="the name of a process that carries the machines' traffic")
    options = parser.parse_args()
    run = json.loads((options.record / "run.json").read_text())
    machines = {samples[0]["machine"]: samples for samples in map(lines, options.samples)}
    root, began, wall = machines.pop(run["root"]), run["began"], run["ended"] - run["began"]
    attempts = attempts_of(options.record, run)
    used = [it.own for it in attempts if it.own]
    slots, cpu = run["products"] * run["slots"], {(it["step"], it["number"]): it["cpu"] for it in used}

    def pack_of(piece: int) -> int:
        return int(piece - piece % run["pieces"] + piece % run["pieces"] % run["packs"])

    chain = max(seconds + cpu["pack", pack_of(number)] for (step, number), seconds in cpu.items() if step == "build")
    spread = sum(cpu.values()) / slots
    print(f"{wall:.1f} s, {wall / max(spread, chain):.2f} times the limit: work {spread:.1f} s, chain {chain:.1f} s")
    print(f"{len(attempts) - len(used)} of {len(attempts)} attempts were thrown away")
    for step in STEPS:
        mine = sorted((it for it in used if it["step"] == step), key=lambda it: it["ended"])
        ends = sorted({it["machine"]: it["ended"] for it in mine}.values())
        first, most = min(it.started for it in attempts if it.step == step), ends[(len(ends) * 9 - 1) // 10]
        print(
            f"\n{step}: from {first:.1f} s. Machines done: half {median(ends):.1f}, 90% {most:.1f}, all {ends[-1]:.1f}"
        )
        spent, whole = slot_seconds(attempts, first, most), slots * (most - first)
        print("  slots:", shares(spent | {"no engine, or nothing more to do": whole - sum(spent.values())}, whole))
        print("  hosts:", machine_use(list(machines.values()), began + first, began + most, options.network))
        print("  root:", machine_use([root], began + first, began + most, options.network))
        typical = median(it["cpu"] for it in mine)
        for it in mine[-3:]:
            length = f"{it['ended'] - it['began']:.1f} s, {it['cpu'] / typical:.1f} times the typical work"
            print(f"  last: {it['number']} on {it['machine']}, from {it['began']:.1f} s for {length}")
    last = max(it["ended"] for it in used)
    print(f"\nsaving: {wall - last:.1f} s after the last command")
    print("  root:", machine_use([root], began + last, began + wall, options.network))


if __name__ == "__main__":
    main()
