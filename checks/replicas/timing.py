"""Times a fleet of replicas whose store is 25 ms away, and checks every answer. Run it under checks/isolate."""

import argparse
import contextlib
import functools
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import urllib.parse
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from fleet import DATABASE_PORT, STORE_PORT, TOKEN, Fleet, Machine, eventually

Figures = dict[str, object]
_DISTANT_PORT = 8300
_DISTANT_DATABASE_PORT = 8301
_QUICK = 'treatment main(n: Int) { exec(["date", "+{n} %s.%N"]) on engine() | stdout() }'
# A run that lacks two kinds of engine keeps its root.
_WAITING = """treatment main(n: Int) {
    let other = exec(["true"]) on engine(tags: ["scarce"], os: "linux")
    exec(["date", "+{n} %s.%N"]) on engine(tags: ["scarce"]) | stdout() }"""
_WORKING = """treatment main(n: Int, gate: String) {
    exec(["flock", "-s", gate, "date", "+{n} %s.%N"]) on engine() | stdout() }"""
_WRITING = """treatment main(n: Int, objects: Int) {
    let saved = range(objects) | each(i => bytes("{i}") | file("{i}"), width: 64) | write_files("s3://test/out")
    exec(["date", "+{n} %s.%N"], after: [saved]) | text() | bytes()
        | exec(["cat"]) on engine(tags: ["scarce"]) | stdout()
}"""
_BUSY = """treatment main(commands: Int) {
    range(commands) | each(i => sh('''printf "%0200d\\n" "$I" >&2; echo "$I"''', env: { I: "{i}" }), width: 8)
        | stdout()
}"""
# Each command holds its item's lock, so a second attempt beside it would fail the run.
_STEADY = """treatment main(n: Int, gate: String) {
    range(400) | each(i => sh('''exec 9>"$GATE.$N.$I"; flock -n 9 && { [ -e "$GATE" ] || sleep 1; } && echo "$I"''',
        env: { GATE: gate, N: "{n}", I: "{i}" }) on pool(size: 1, tags: ["scarce"])) | stdout()
}"""
_pool = ThreadPoolExecutor(48)


class DistantFleet(Fleet):
    orchestrator_options = "--autoscaled --capacity 100000"
    host_options = "--engines 5000"
    roots_per_host = 10_000
    database_port = DATABASE_PORT

    def store_port_for(self, _: object) -> int:
        return _DISTANT_PORT

    def database_port_for(self, _: object) -> int:
        """A relay in this process would have each query wait for the interpreter's lock."""
        return self.database_port

    def root_folders(self, machine: Machine, run_id: str) -> list[Path]:
        if machine not in self.hosts:
            return super().root_folders(machine, run_id)
        stays = f"{machine.disk}/scratch/roots/runs"
        with contextlib.suppress(OSError):
            for name in os.listdir(stays):
                with contextlib.suppress(OSError, IndexError):
                    if _run_in(stays, name) == run_id:
                        return [Path(stays, name, "runs", run_id)]
        return []

    def call(self, replica: Machine, path: str, body: object = None) -> bytes:
        headers = {"Authorization": f"Bearer {TOKEN}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"http://127.0.0.1:{replica.port}/v1/runs{path}", data, headers)
        with urllib.request.urlopen(request, timeout=120) as answer:
            return bytes(answer.read())

    def submit(self, replica: Machine, program: str, **given: object) -> str:
        parameters = {name: str(value) for name, value in given.items()}
        body = {"program": "p", "files": {"p": program}, "parameters": parameters, "options": {"deadline": "1h"}}
        return str(json.loads(self.call(replica, "", body))["id"])

    def await_event(self, run: str, name: str, machines: list[Machine], after_root: float = 0) -> float:
        """Reads the disks, so as to put no load on the store. It passes over roots that began before `after_root`."""
        for _ in range(600):
            for path in [it / "events.jsonl" for machine in machines for it in self.root_folders(machine, run)]:
                with contextlib.suppress(OSError, ValueError, StopIteration):
                    events = list(map(json.loads, path.read_text().splitlines()))
                    if events and events[0]["time"] > after_root:
                        return float(next(event["time"] for event in events if event["event"].startswith(name)))
            time.sleep(0.3)
        raise TimeoutError(f"run {run} has had no {name}: {self.call(self.replicas[-1], f'/{run}')!r}")

    def results(self, runs: list[str], deaths: int = 0) -> list[float]:
        """Waits for each run to succeed, and gives the time that its command printed."""

        def result(number: int, run: str) -> float:
            printed = self.call(self.replicas[-1], f"/{run}/stdout?follow=true").split()
            ended = json.loads(self.call(self.replicas[-1], f"/{run}"))
            assert (ended["status"], ended["deaths"], printed[:1]) == ("succeeded", deaths, [b"%d" % number]), ended
            return float(printed[1])

        return list(_pool.map(result, range(len(runs)), runs))

    def open_runs(self, count: int, replicas: list[Machine], program: str, event: str, **given: object) -> list[str]:
        def begin(number: int) -> str:
            run = self.submit(replicas[number % len(replicas)], program, n=number, **given)
            self.await_event(run, event, self.hosts if self.has_hosted_roots else self.replicas)
            return run

        return list(_pool.map(begin, range(count)))

    def end_scarcity(self, engines: int = 32) -> None:
        self.start_offshoot("scarce", 0, f"host {self.engines_url} --tags scarce --engines {engines} --scratch scratch")

    def lose_replica(self, runs: list[str], is_silent: bool) -> Figures:
        """A paused machine answers nothing, as a lost one does. A killed one frees its memory and process ids."""
        lost, *heirs = self.replicas
        began = time.time()
        lost.signal(signal.SIGSTOP) if is_silent else lost.kill()
        time.sleep(max(0, began + 7 - time.time()))
        before = self.cpu_seconds()
        time.sleep(2)
        waits = self.new_roots(runs, heirs, began)
        return {"new_root_s": waits, "cpu_s": self.cpu_seconds() - before}

    def cpu_seconds(self) -> Counter[str]:
        """By kind of process. Those that have ended count only in `all`."""
        user, nice, system, _, _, interrupts, deferred = map(int, Path("/proc/stat").read_text().split()[1:8])
        ticks = Counter(all=user + nice + system + interrupts + deferred)
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError, ValueError):
                program, verb, *_ = (process / "cmdline").read_text().split("\0")
                kind = verb if verb.isalpha() else (process / "comm").read_text().strip()
                ticks["store" if program == "weed" else kind] += _ticks([process])
        return Counter({kind: count // 100 for kind, count in ticks.items()})

    def requests(self) -> int:
        time.sleep(0.3)
        return sum(path.read_text().count("\n") for path in self.folder.glob("*.requests"))

    def show_timeline(self, run: str, since: float, seconds: float) -> None:
        """Prints a run's requests and events to stderr, with the milliseconds at which each began and ended."""
        time.sleep(0.3)
        lines = (line for path in self.folder.glob("*.requests") for line in path.read_text().splitlines())
        requests = (urllib.parse.unquote(line).split(" ", 2) for line in lines if run in line)
        steps = [(float(sent), float(answered), what.replace(run, "ID")) for sent, answered, what in requests]
        row = json.loads(self.call(self.replicas[-1], f"/{run}"))
        steps += [(row[name], row[name], name) for name in ("submitted_at", "started_at")]
        for folder in (it for machine in self.replicas + self.hosts for it in self.root_folders(machine, run)):
            events = map(json.loads, (folder / "events.jsonl").read_text().splitlines())
            steps += [(event["time"], event["time"], event["event"]) for event in events]
            steps += [(it.stat().st_mtime, it.stat().st_mtime, "spawned") for it in folder.glob("*.pid")]
        for began, ended, what in sorted(steps):
            if since <= began <= since + seconds:
                print(f"{(began - since) * 1000:6.0f} {(ended - since) * 1000:6.0f} {what}", file=sys.stderr)

    def new_roots(self, runs: list[str], machines: list[Machine], since: float) -> list[float]:
        waits = list(_pool.map(lambda run: self.await_event(run, "", machines) - since, runs))
        wait, run = max(zip(waits, runs, strict=True))
        self.show_timeline(run, since, wait)
        return _spread(waits)


@functools.cache
def _run_in(stays: str, name: str) -> str:
    return list(Path(stays, name, "runs").iterdir()).pop().name


def _spread(seconds: Iterable[float]) -> list[float]:
    """The median, the 99th percentile and the most."""
    times = sorted(seconds)
    return [round(times[round(share * (len(times) - 1))], 3) for share in (0.5, 0.99, 1)]


def _ticks(processes: Iterable[Path]) -> int:
    return sum(sum(map(int, (it / "stat").read_text().split()[13:15])) for it in processes)


def _idle_costs(fleet: DistantFleet) -> Figures:
    roots = [Path(f"/proc/{pid}") for replica in fleet.replicas for pid in replica.processes(b"run")]

    def mean(file: str, name: str) -> int:
        return sum(int((it / file).read_text().split(name)[1].split()[0]) for it in roots[:20]) // len(roots[:20])

    requests, before = fleet.requests(), _ticks(roots)
    time.sleep(9.7)
    costs = {"idle_requests_per_s": (fleet.requests() - requests) / 10, "idle_cores": (_ticks(roots) - before) / 1000}
    return {**costs, "root_threads": mean("status", "Threads:"), "root_kib": mean("smaps_rollup", "Pss:")}


def lose_working(fleet: DistantFleet, count: int) -> Figures:
    gate = fleet.folder / "gate"
    with subprocess.Popen(["flock", gate, "cat"], stdin=subprocess.PIPE):
        runs = fleet.open_runs(count, fleet.replicas[:1], _WORKING, "command_started", gate=gate)
        figures = fleet.lose_replica(runs, is_silent=True)
    fleet.results(runs, deaths=1)
    return figures


def lose_waiting(fleet: DistantFleet, count: int) -> Figures:
    runs = fleet.open_runs(count, fleet.replicas[:1], _WAITING, "engine_requested")
    figures = fleet.lose_replica(runs, is_silent=False)
    fleet.end_scarcity()
    fleet.results(runs, deaths=1)
    return figures


def lose_host(fleet: DistantFleet, count: int) -> Figures:
    """All roots are on one host, and the other is free."""
    lost, heir = fleet.hosts
    heir.kill()
    runs = fleet.open_runs(count, fleet.replicas, _WAITING, "engine_requested")
    heir.boot()
    began = time.time()
    lost.signal(signal.SIGSTOP)
    time.sleep(12)
    waits = fleet.new_roots(runs, [heir], began)
    fleet.end_scarcity()
    fleet.results(runs, deaths=1)
    return {"new_root_s": waits}


def _disturb_steady_runs(fleet: DistantFleet, count: int, disturb: Callable[[Machine, Machine], Machine]) -> Figures:
    """All roots are on one host, and the engines on a third. `disturb` gives the host of the next roots."""
    first, other = fleet.hosts
    other.kill()
    fleet.end_scarcity(4 * count)
    gate = fleet.folder / "gate"
    runs = fleet.open_runs(count, fleet.replicas, _STEADY, "command_finished", gate=gate)
    before, began = fleet.requests(), time.time()
    heir = disturb(first, other)
    waits = list(_pool.map(lambda run: fleet.await_event(run, "command_started", [heir], after_root=began), runs))
    requests, (wait, slowest) = fleet.requests() - before, max(zip(waits, runs, strict=True))
    fleet.show_timeline(slowest, began, wait - began)
    gate.touch()
    for run in runs:
        assert fleet.call(fleet.replicas[-1], f"/{run}/stdout?follow=true").split() == [b"%d" % it for it in range(400)]
    return {"next_command_s": _spread(it - began for it in waits), "requests_per_run": round(requests / count)}


def silent_host(fleet: DistantFleet, count: int) -> Figures:
    def pause(lost: Machine, heir: Machine) -> Machine:
        lost.signal(signal.SIGSTOP)
        heir.boot()
        return heir

    return _disturb_steady_runs(fleet, count, pause)


def killed_roots(fleet: DistantFleet, count: int) -> Figures:
    def kill(host: Machine, _: Machine) -> Machine:
        host.signal(signal.SIGKILL, b"run")
        return host

    return _disturb_steady_runs(fleet, count, kill)


def lose_writer(fleet: DistantFleet, count: int) -> Figures:
    runs = fleet.open_runs(1, fleet.replicas[:1], _WRITING, "command_finished", objects=count)
    before = fleet.requests()
    figures = fleet.lose_replica(runs, is_silent=True) | {"requests": fleet.requests() - before}
    fleet.end_scarcity()
    fleet.results(runs, deaths=1)
    return figures


def lose_busy(fleet: DistantFleet, count: int) -> Figures:
    """The root is at full speed, and has finished `count` commands."""
    lost, *heirs = fleet.replicas
    run = fleet.submit(lost, _BUSY, commands=count + 2000)
    fleet.await_event(run, "command_finished", [lost])
    with (lost.disk / "data/runs" / run / "events.jsonl").open("rb") as events:
        finished = 0
        while finished < count:
            time.sleep(0.05)
            finished += events.read().count(b"command_finished")
    began = time.time()
    lost.signal(signal.SIGSTOP)
    before = fleet.requests()
    figures: Figures = {"first_command_s": round(fleet.await_event(run, "command_started", heirs) - began, 2)}
    figures["requests"] = fleet.requests() - before
    assert fleet.call(heirs[0], f"/{run}/stdout?follow=true").split() == [b"%d" % it for it in range(count + 2000)]
    return figures


def lose_database(fleet: DistantFleet, count: int) -> Figures:
    runs = fleet.open_runs(count, fleet.replicas, _WAITING, "engine_requested")
    fleet.database.kill()
    time.sleep(60)
    fleet.database.boot()
    eventually(lambda: fleet.call(fleet.replicas[-1], ""))
    time.sleep(20)
    fleet.end_scarcity()
    return {"kept_their_roots": len(fleet.results(runs))}


def lose_leader(fleet: DistantFleet, count: int) -> Figures:
    runs = fleet.open_runs(count, fleet.replicas, _WAITING, "engine_requested")
    time.sleep(1)
    fleet.leader().signal(signal.SIGSTOP)
    began = time.time()
    fleet.end_scarcity()
    return {"first_command_s": _spread(printed - began for printed in fleet.results(runs))}


def start(fleet: DistantFleet, count: int) -> Figures:
    """50 runs a second, while `count` others wait for engines."""
    fleet.open_runs(count, fleet.replicas, _WAITING, "engine_requested")
    time.sleep(12)
    figures, before, cpu_before, began = _idle_costs(fleet), fleet.requests(), fleet.cpu_seconds(), time.time()

    def submit(number: int) -> str:
        time.sleep(max(0, began + number / 50 - time.time()))
        return fleet.submit(fleet.replicas[number % 3], _QUICK, n=number)

    runs = list(_pool.map(submit, range(750)))
    time.sleep(2)
    figures["cpu_s"] = fleet.cpu_seconds() - cpu_before
    figures["requests_per_run"] = round((fleet.requests() - before) / len(runs))
    waits = [printed - began - number / 50 for number, printed in enumerate(fleet.results(runs))]
    for share in (0.5, 0.99):
        number = waits.index(sorted(waits)[int(share * len(waits))])
        fleet.show_timeline(runs[number], began + number / 50, waits[number])
    figures["first_command_s"] = _spread(waits)
    asked = (fleet.await_event(run, "engine_requested", fleet.replicas) for run in runs)
    return figures | {"engine_requested_s": _spread(time - began - number / 50 for number, time in enumerate(asked))}


def _delay(port: int, server_port: int, seconds: float, folder: Path) -> None:
    """It ends with checks/isolate, as the fleet does."""
    words = [sys.executable, Path(__file__).with_name("distance.py"), port, server_port, seconds, folder]
    subprocess.Popen(list(map(str, words)), stderr=subprocess.DEVNULL)


def main() -> None:
    on_hosts = (lose_host, silent_host, killed_roots)
    all_cases = (lose_working, lose_waiting, lose_writer, lose_busy, lose_database, lose_leader, start, *on_hosts)
    cases: dict[str, Callable[..., Any]] = {case.__name__.replace("_", "-"): case for case in all_cases}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=lambda text: Path(text).resolve())
    parser.add_argument("case", choices=cases)
    parser.add_argument("count", type=int, help="of runs, of the writer's objects or of the busy run's commands")
    parser.add_argument("--database-ms", type=float, help="put the database this far away")
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="timing-"))
    _delay(_DISTANT_PORT, STORE_PORT, 0.025, folder)
    if options.database_ms:
        DistantFleet.database_port = _DISTANT_DATABASE_PORT
        _delay(_DISTANT_DATABASE_PORT, DATABASE_PORT, options.database_ms / 1000, folder)
    fleet = DistantFleet(
        options.binary,
        folder,
        100_000,
        has_orchestrator=True,
        keeps_releases=False,
        has_hosted_roots=cases[options.case] in on_hosts,
    )
    # A fresh store is slow at first.
    fleet.results(fleet.open_runs(30, fleet.replicas, _QUICK, "engine_requested"))
    # A replica that has just freed a place may claim a run that another has accepted.
    time.sleep(2)
    print(options.case, options.count, json.dumps(cases[options.case](fleet, options.count)), flush=True)
    subprocess.run(["rm", "-rf", folder], stderr=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
