"""Takes one run to thousands of engines, or to terabytes. Needs only the standard library. See README.md."""

import argparse
import hashlib
import json
import os
import random
import shlex
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

PROGRAMS = Path(__file__).parent / "programs"
Figures = dict[str, object]


def peak_mib(pid: int) -> int:
    with suppress(OSError, IndexError):
        return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    return 0


def disk_kib(*paths: Path) -> int:
    listing = subprocess.run(["du", "-sk", *paths], capture_output=True, text=True, check=False).stdout
    return sum(int(line.split()[0]) for line in listing.splitlines())


class Run:
    def __init__(self, options: argparse.Namespace, program: str, *parameters: str) -> None:
        self.folder: Path = options.folder
        (self.folder / "events").touch()
        self.events, self.unfinished = (self.folder / "events").open(), ""
        self.counts: Counter[str] = Counter()
        self.reasons: Counter[str] = Counter()
        self.alive: dict[int, tuple[str, int, str]] = {}
        self.began = time.monotonic()
        places = [f"--{name}={self.folder / name}" for name in ("events", "state", "scratch")]
        line = [options.binary, "run", "-q", PROGRAMS / program, f"folder={self.folder}", f"count={options.count}"]
        self.root = subprocess.Popen([*line, *parameters, *places, *shlex.split(options.flags)])

    def follow(self, is_done: Callable[[], bool]) -> None:
        while not is_done() and self.root.poll() is None:
            time.sleep(0.1)
            self.read_events()

    def wait(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        self.follow(lambda: time.monotonic() > end)

    def read_events(self) -> None:
        *lines, self.unfinished = (self.unfinished + self.events.read()).split("\n")
        for event in map(json.loads, lines):
            self.counts[event["event"]] += 1
            if event["event"] == "engine_started":
                self.alive[event["engine"]] = event["host"], event["pid"], event["subgraph"]
            elif event["event"] == "engine_lost":
                self.alive.pop(event["engine"], None)
                self.reasons[event["reason"]] += 1

    def report(self, phase: str, **more: object) -> None:
        figures: Figures = {"phase": phase, "at_s": round(time.monotonic() - self.began, 1)}
        with suppress(OSError):
            ticks = Path(f"/proc/{self.root.pid}/stat").read_text().rsplit(")")[-1].split()[11:13]
            figures["root_cpu_s"] = sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
            figures["root_peak_mib"] = peak_mib(self.root.pid)
        print(json.dumps(figures | {"lost": self.counts["engine_lost"]} | more), flush=True)

    def is_right(self, expected: str, lost: int) -> bool:
        self.follow(lambda: False)
        self.read_events()
        is_right = self.root.returncode == 0 and (self.folder / "out").read_text() == expected
        self.report("over", is_right=is_right, reasons=dict(self.reasons.most_common(3)))
        return is_right and self.counts["engine_lost"] == lost


def many_engines(options: argparse.Namespace) -> bool:
    data = random.randbytes(options.size)
    (options.folder / "input").write_bytes(data)
    run = Run(options, "shared_input.flow", f"fan={options.fan}")
    engines = options.count + (options.count // options.fan if options.fan else 0)
    run.follow(lambda: len(run.alive) == engines)
    run.report("all up")
    run.wait(options.hold)
    run.report("held")
    leaves = [f"{host} {pid}\n" for host, pid, subgraph in run.alive.values() if "leaf" in subgraph]
    victims = random.sample(leaves, len(leaves) // 10) if options.kill else []
    if victims:
        subprocess.run(options.kill, shell=True, input="".join(victims), text=True, check=True)
        run.follow(lambda: run.counts["engine_lost"] > 0)
        run.report("first loss")
        run.follow(lambda: run.counts["engine_lost"] >= len(victims) and len(run.alive) == engines)
        run.report("all replaced")
        run.wait(options.hold)
        run.report("held again")
    (options.folder / "gate").touch()
    digest = hashlib.sha256(data).hexdigest()
    return run.is_right("".join(f"{n} {digest}\n" for n in range(options.count)), len(victims))


def many_bytes(options: argparse.Namespace) -> bool:
    run = Run(options, "long_streams.flow", f"size={options.size}")
    run.wait(options.hold)
    while run.root.poll() is None:
        run.report(
            f"{run.counts['command_finished'] * 64 >> 10} GiB",
            engine_peak_mib=max((peak_mib(pid) for _, pid, _ in run.alive.values()), default=0),
            scratch_mib=disk_kib(options.folder / "scratch") >> 10,
            state_kib=disk_kib(options.folder / "state"),
        )
        run.wait(options.hold)
    return run.is_right("".join(f"{n} {options.size} true\n" for n in range(options.count)), 0)


def main() -> None:
    tests = {"engines": many_engines, "bytes": many_bytes}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("test", choices=tests)
    parser.add_argument("--folder", type=lambda text: Path(text).absolute(), required=True, help="a new one")
    parser.add_argument("--count", type=int, required=True, help="engines, or streams")
    parser.add_argument("--size", type=int, default=1 << 20, help="bytes in the shared input, or in each stream")
    parser.add_argument("--fan", type=int, default=0, help="makes a tree, with this many leaves under each branch")
    parser.add_argument("--hold", type=float, default=30, help="seconds between reports")
    parser.add_argument("--kill", help="a shell command that kills the engines on its input, each `ADDRESS PID`")
    parser.add_argument("--binary", default="offshoot")
    parser.add_argument("--flags", default="", help="for `offshoot run`")
    options = parser.parse_args()
    options.folder.mkdir(parents=True)
    sys.exit(not tests[options.test](options))


if __name__ == "__main__":
    main()
