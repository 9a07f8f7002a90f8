"""Runs one random program under random faults, resumes it until it succeeds, and records what its client saw."""

import os
import random
import re
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from lab import PATIENCE, Inconclusive, Lab, events, flip, processes, read, send, spools, tool, until
from programs import INPUT, Program
from record import Ending, Record, check

ORCHESTRATOR = "127.0.0.1:7400"
LEASE = 3
FAULTS = ["kill", "pause", "cut", "reset", "drain", "hand-off", "kill-command", "damage-spool"]
FAULTS += ["kill", "kill-root", "kill-root", "pause-root", "cancel", "kill-orchestrator"]


class Load:
    def __init__(self, lab: Lab, seed: int) -> None:
        self.lab = lab
        self.random = random.Random(f"faults {seed}")
        self.program = Program(seed, Path("trace").absolute())
        self.record = Record()
        self.repairs: list[tuple[float, Callable[[], object]]] = []
        size = self.program.model(lambda _: "00000001")
        if len(size.inputs) > 50 or sum(map(len, size.outputs.values())) > 40e6:
            raise Inconclusive("the program is too large")
        Path("input").write_bytes(INPUT)
        Path("p.flow").write_text(self.program.text)
        if lab.wait(lab.start("check", "p.flow")):
            raise Inconclusive("the program is refused")
        self.orchestrator = self.start_orchestrator()
        until(lambda: ORCHESTRATOR in tool("ss", "-Hltn"))
        options = ["--orchestrator", f"tls://{ORCHESTRATOR}", "--lease", f"{LEASE}s", "--attempts=50", "--grace=2s"]
        options += [
            option
            for option in ("--relay", "--keep-going", "--memory=64MiB", "--spool=2MiB")
            if self.random.random() < 0.2
        ]
        self.root = self.start_root("run", "p.flow", "--state", "state", *options)

    def start_orchestrator(self) -> subprocess.Popen[bytes]:
        options = ["--backend=local", "--key-file=key", "--delay=0..0.4", "--refuse=0.05"]
        return self.lab.start("orchestrator", "--listen", ORCHESTRATOR, *options)

    def start_root(self, *words: str) -> subprocess.Popen[bytes]:
        self.began, self.said = time.time(), len(read("said"))
        self.cancelled = False
        return self.lab.start(*words, "-q", stdin="input", stdout="stdout")

    def later(self, repair: Callable[[], object]) -> None:
        self.repairs.append((time.time() + LEASE * self.random.uniform(0.2, 2), repair))

    def cut(self, pid: int) -> None:
        sockets = [line.split() for line in tool("ss", "-Hatnp").splitlines() if f"pid={pid}," in line]
        if ports := ",".join({socket[3].rpartition(":")[2] for socket in sockets}):
            table = f"table inet cut{len(self.lab.faults)}"
            rules = f"tcp sport {{ {ports} }} drop; tcp dport {{ {ports} }} drop;"
            tool("nft", f"{table} {{ chain c {{ type filter hook input priority 0; {rules} }}; }}")
            self.later(lambda: tool("nft", f"delete {table}"))

    def inject(self) -> None:
        kind = self.random.choice(FAULTS)
        pid = self.root.pid
        if kind in ("kill", "pause", "cut", "drain", "kill-command"):
            if not (pids := processes("-SI" if kind == "kill-command" else "engine")):
                return
            pid = self.random.choice(pids)
        self.lab.faults.append(kind)
        self.lab.note("fault", f"{kind} {pid}")
        if kind in ("kill", "kill-root", "kill-command"):
            send(pid, signal.SIGKILL)
        elif kind in ("drain", "cancel"):
            self.cancelled |= kind == "cancel"
            send(pid, signal.SIGTERM)
        elif kind in ("pause", "pause-root"):
            send(pid, signal.SIGSTOP)
            self.later(lambda: send(pid, signal.SIGCONT))
        elif kind == "cut":
            self.cut(pid)
        elif kind == "reset":
            tool("ss", "-Ktn", "state", "established")
        elif kind == "hand-off":
            names = [event["name"].split("/") for event in events("command_started")[-3:]] or [["all", ""]]
            parts = self.random.choice(names)
            self.lab.start("hand-off", "state", "/".join(parts[: self.random.randint(1, len(parts))]))
        elif kind == "damage-spool":
            for path in spools():
                flip(path, self.random.random())
        else:
            self.orchestrator.kill()
            self.orchestrator.wait()
            self.orchestrator = self.start_orchestrator()

    def carry_on(self, code: int) -> bool:
        """Notes a root's end, and resumes the run as its user would."""
        message = read("said")[self.said :].decode(errors="replace")
        again = sorted(set(re.findall(r"--again[ =]'?([^\s'`]+)", message)))
        self.lab.note("exit", str(code))
        self.record.endings.append(Ending(self.began, time.time(), code, message, again, self.cancelled))
        if code == 0 or len(self.record.endings) > 40:
            return False
        options = [f"--again={name}" for name in again] + ["--spool=1GiB"] * (code == 5)
        if self.random.random() < 0.25:
            options.append(self.random.choice(["--single", "--single=false", "--relay", "--relay=false"]))
        self.root = self.start_root("resume", "state", *options)
        return True

    def drive(self) -> None:
        until(lambda: read("state/events.jsonl") or self.root.poll() is not None)
        wanted = self.random.choice([0, 1, 3, 6, 9, 14, 14])
        due = time.time() + self.random.choice([0.1, 0.3, 0.8, 2.5])
        while True:
            time.sleep(0.15)
            code, now = self.root.poll(), time.time()
            self.record.look(self.lab)
            for repair in [repair for repair in self.repairs if repair[0] < now]:
                self.repairs.remove(repair)
                repair[1]()
            if code is not None:
                if not self.carry_on(code):
                    return
            elif now > due and len(self.lab.faults) < wanted:
                self.inject()
                due = now + self.random.choice([0, 0.2, 0.5, 1, 1.5, 3])
            elif now > max(due, os.path.getmtime("state/events.jsonl")) + PATIENCE / 2:
                self.lab.wait(self.lab.start("status", "state", stdout="status"))
                self.lab.require("CORE-15", False, "the run stands still")
                return

    def stop(self) -> None:
        for _, repair in self.repairs:
            repair()
        for process in (self.root, self.orchestrator):
            process.terminate()
            process.wait(PATIENCE)


def run(lab: Lab, seed: int) -> None:
    load = Load(lab, seed)
    try:
        load.drive()
        check(lab, load.program, load.record)
    finally:
        load.stop()
