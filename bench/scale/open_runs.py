"""Holds many runs open at a service's replicas, times a burst of new ones, and then what the loss of a machine has cost.

Each step is a command of its own, and they share a file of ids. Times are compared between machines, so set their clocks.
"""

import argparse
import json
import sys
import time
import urllib.request
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

QUICK = 'treatment main(n: Int) { exec(["date", "+{n} %s.%N"]) on engine() | stdout() }'
WAITING = QUICK.replace("engine()", 'engine(tags: ["scarce"])')
STEADY = """treatment main(n: Int) {
    range(n) | each(i => exec(["sh", "-c", "sleep 1; echo {i}"]) on pool(size: 1)) | stdout()
}"""
POOL = ThreadPoolExecutor(48)


class Replicas:
    def __init__(self, urls: list[str], token: str) -> None:
        self.urls, self.headers = urls, {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}

    def call(self, turn: int, path: str, body: object = None) -> bytes:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"{self.urls[turn % len(self.urls)]}/v1/runs{path}", data, self.headers)
        with urllib.request.urlopen(request, timeout=3600) as answer:
            return bytes(answer.read())

    def submit(self, program: str, parameters: list[int], rate: float) -> list[tuple[str, float]]:
        """Gives each run's id, and when it was due."""
        began = time.time()

        def submit(turn: int, n: int) -> tuple[str, float]:
            time.sleep(max(0, began + turn / rate - time.time()))
            body = {"program": "p", "files": {"p": program}, "parameters": {"n": str(n)}, "options": {"deadline": "2h"}}
            return json.loads(self.call(turn, "", body))["id"], began + turn / rate

        return list(POOL.map(submit, range(len(parameters)), parameters))

    def printed(self, turn: int, run: str) -> list[str]:
        """Waits for the run to succeed."""
        words = self.call(turn, f"/{run}/stdout?follow=true").decode().split()
        ended = json.loads(self.call(turn, f"/{run}"))
        if ended["status"] != "succeeded":
            sys.exit(f"run {run} has ended as {ended['status']}: {ended['message']}")
        return words

    def command_time(self, number: int, run: str) -> float:
        words = self.printed(number, run)
        if len(words) != 2 or words[0] != str(number):
            sys.exit(f"run {run} has a wrong answer")
        return float(words[1])

    def wait_after(self, turn: int, run: str, lost_at: float, event: str) -> float | None:
        """Until that event of a root that began after the loss, if the run has had one."""
        events = [json.loads(line) for line in self.call(turn, f"/{run}/events").splitlines()]
        roots = [it["time"] for it in events if it["event"] == "root_started" and it["time"] > lost_at]
        later = (it["time"] - lost_at for it in events if roots and it["event"] == event and it["time"] >= roots[0])
        return next(later, None)


def spread(seconds: Iterable[float | None]) -> dict[str, float]:
    times = sorted(it for it in seconds if it is not None)
    shares = {"median": 0.5, "slowest_1%": 0.99, "most": 1} if times else {}
    return {"runs": len(times), **{name: round(times[round(it * (len(times) - 1))], 3) for name, it in shares.items()}}


def open_runs(replicas: Replicas, options: argparse.Namespace) -> object:
    waiting = replicas.submit(WAITING, list(range(options.waiting)), options.rate)
    steady = replicas.submit(STEADY, [options.commands] * options.steady, options.rate)
    ids = {"waiting": [run for run, _ in waiting], "steady": [run for run, _ in steady], "commands": options.commands}
    options.ids.write_text(json.dumps(ids))
    return {"open": len(waiting) + len(steady)}


def burst(replicas: Replicas, options: argparse.Namespace) -> object:
    runs = replicas.submit(QUICK, list(range(options.count)), options.rate)
    times = POOL.map(replicas.command_time, range(len(runs)), [run for run, _ in runs])
    return {"first_command_s": spread(started - due for started, (_, due) in zip(times, runs, strict=True))}


def finish_steady(replicas: Replicas, options: argparse.Namespace) -> object:
    ids = json.loads(options.ids.read_text())

    def finish(turn: int, run: str) -> float | None:
        if replicas.printed(turn, run) != list(map(str, range(ids["commands"]))):
            sys.exit(f"run {run} has a wrong answer")
        return replicas.wait_after(turn, run, options.lost_at, "command_started")

    return {"next_command_s": spread(POOL.map(finish, range(len(ids["steady"])), ids["steady"]))}


def finish_waiting(replicas: Replicas, options: argparse.Namespace) -> object:
    runs = json.loads(options.ids.read_text())["waiting"]
    return {"right": len(list(POOL.map(replicas.command_time, range(len(runs)), runs)))}


def main() -> None:
    steps = {step.__name__.replace("_", "-"): step for step in (open_runs, burst, finish_steady, finish_waiting)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=steps)
    parser.add_argument("urls", nargs="+", help="of the replicas")
    parser.add_argument("--token-file", type=Path, required=True)
    parser.add_argument("--ids", type=Path, default=Path("open-runs.json"))
    parser.add_argument("--waiting", type=int, default=9500, help="runs that wait for a host with `--tags scarce`")
    parser.add_argument("--steady", type=int, default=500, help="runs that keep one engine at commands of a second")
    parser.add_argument("--commands", type=int, default=180, help="of each steady run")
    parser.add_argument("--count", type=int, default=750, help="of the burst's runs")
    parser.add_argument("--rate", type=float, default=50, help="submissions a second")
    parser.add_argument("--lost-at", type=float, default=float("inf"), help="the Unix time of a machine's loss")
    options = parser.parse_args()
    print(json.dumps(steps[options.step](Replicas(options.urls, options.token_file.read_text().strip()), options)))


if __name__ == "__main__":
    main()
