"""Upgrades a fleet one process at a time, while runs that began before go on."""

import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import client
from fleet import TOKEN, Fleet, eventually

SPANNING_RUNS = 6


def _submit(fleet: Fleet, gate: Path) -> subprocess.Popen[bytes]:
    program = Path(__file__).with_name("spanning.flow")
    settings = {"OFFSHOOT_SERVICE": fleet.url, "OFFSHOOT_SERVICE_TOKEN": TOKEN}
    words = [str(fleet.binary), "submit", "--wait", program.name, f"gate={gate}"]
    waiting = subprocess.Popen(words, cwd=program.parent, env=settings, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    eventually(lambda: waiting.poll() is not None or gate.with_suffix(".waits").stat())
    return waiting


class Upgrade:
    def __init__(self, fleet: Fleet, later: Path) -> None:
        self._fleet, self._later = fleet, later
        gates = [fleet.folder / f"gate{number}" for number in range(SPANNING_RUNS)]
        self._runs = [(gate, fleet.binary, _submit(fleet, gate)) for gate in gates]

    def carry_out(self) -> None:
        """The last replica first restarts as it was, with a database that the others have changed."""
        fleet = self._fleet
        steps = [(machine, self._later) for machine in fleet.orchestrators + fleet.hosts + fleet.replicas]
        for machine, binary in [*steps[:-1], (fleet.replicas[-1], fleet.binary), steps[-1]]:
            print(f"{time.strftime('%T')} {machine.name} restarts as {_version(binary).decode()}", end="", flush=True)
            machine.install(binary)
            machine.restart(b"orchestrator", b"host", b"serve")
            if machine in fleet.replicas:
                fleet.await_replica(machine)
            time.sleep(4)
        gate = fleet.folder / "last-gate"
        self._runs.append((gate, self._later, _submit(fleet, gate)))

    def a_run_finishes_on_its_release(self) -> Iterator[str]:
        """Even with a new root."""
        machines = self._fleet.hosts if self._fleet.has_hosted_roots else self._fleet.replicas
        if not any(pid for machine in machines for pid in machine.processes(b"run", b"resume")):
            yield f"no root is on {[machine.name for machine in machines]}"
        for machine in machines:
            machine.signal(signal.SIGKILL, b"run", b"resume")
        for gate, _, _ in self._runs:
            gate.touch()
        for gate, binary, waiting in self._runs:
            printed, said = waiting.communicate(timeout=client.PATIENCE_SECONDS)
            if waiting.returncode or printed != _version(binary) * 4:
                yield f"{gate.name} printed {printed!r}, and said {said[-500:]!r}"


def _version(binary: Path) -> bytes:
    return subprocess.check_output([binary, "--version"])
