"""Plays one machine: supervises its part of the product, runs its clients, and logs what happens to it.

Start it again with the same options after every power loss. SIGTERM makes it note what is left, and end.
"""

import os
import pickle
import shlex
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from random import Random

import processes
from background import Watchers
from deployment import daemons
from deployment import site as sites
from deployment.client import CHECKPOINT, CONCLUDED, SITE
from deployment.service_api import ServiceApi
from deployment.site import Site
from deployment.strikes import Striker
from deployment.witness import Witness
from workloads import KIT

# Written to the record once the time is up and every run has ended.
DONE = "done"
# The orchestrator keeps a vanished run's engines for 60 s, after 20 s of silence.
_LEFTOVER_SECONDS_MAX = 90
# Clients get this long to look at what a power loss left, before the service resumes their runs.
_SERVICE_DELAY_SECONDS = 1.5
_RESTART_SECONDS = (0.0, 0.0, 0.3, 1.5)
_SEEDS_OF_A_MACHINE = 100_000
_CHECK = Path(__file__).resolve().parents[1]


class Machine:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._witness = Witness(site)
        self._random = Random()
        self._stopping = threading.Event()
        self._daemon: subprocess.Popen[bytes] | None = None
        self._daemon_due = time.monotonic() + (_SERVICE_DELAY_SECONDS if site.role == sites.SERVICE else 0)
        self._clients: list[subprocess.Popen[bytes]] = []
        self._next_seed = site.seed + site.peers.index(site.name) * _SEEDS_OF_A_MACHINE

    def run(self) -> None:
        signal.signal(signal.SIGTERM, lambda *_: self._stopping.set())
        threading.excepthook = lambda failure: self._site.log("crash", time.time(), error=repr(failure.exc_value))
        processes.adopt_orphans()
        self._boot()
        self._witness.start()
        strikes = Watchers()
        striker = Striker(self._site, self._witness)
        strikes.every(0, striker.strike)
        while not self._stopping.wait(0.02):
            self._keep_daemon_up()
            self._keep_clients_busy()
            processes.reap({process.pid for process in (*self._clients, self._daemon) if process})
        strikes.stop()
        self._note_what_is_left()
        self._witness.stop()
        processes.kill_all()

    def _boot(self) -> None:
        site = self._site
        is_new = not (site.disk / "runs").exists()
        for folder in (site.disk / "runs", site.scratch, site.record / "runs", site.record / "bin"):
            folder.mkdir(parents=True, exist_ok=True)
        sites.sync(site.disk)
        traces = shlex.quote(str(site.record / "traces"))
        loader = f'here={traces}/$run; mkdir -p "$here"; . {shlex.quote(str(KIT))}\n'
        (site.record / "bin" / sites.KIT_LOADER).write_text(loader)
        os.environ["PATH"] += f":{site.record / 'bin'}"
        if site.store:
            # A root whose state is in object storage works in a temporary folder.
            (site.disk / "tmp").mkdir(exist_ok=True)
            os.environ.update(daemons.store_environment(site.store), TMPDIR=str(site.disk / "tmp"))
        (site.record / SITE).write_bytes(pickle.dumps(site))
        site.log("boot", time.time(), name=site.name, role=site.role, has_new_disk=is_new)
        for record in (site.record / "runs").iterdir():
            seed = int(record.name)
            self._next_seed = max(self._next_seed, seed + 1)
            if (record / CHECKPOINT).exists() and not (record / CONCLUDED).exists() and site.run_folder(seed).exists():
                self._start_client(seed)

    def _keep_daemon_up(self) -> None:
        if self._daemon and self._daemon.poll() is not None:
            self._site.log("exit", time.time(), pid=self._daemon.pid, exit_code=self._daemon.returncode)
            self._daemon, self._daemon_due = None, time.monotonic() + self._random.choice(_RESTART_SECONDS)
        if not self._daemon and self._site.role != sites.ROOTS and time.monotonic() >= self._daemon_due:
            self._daemon = self._spawn(daemons.command(self._site), "daemon.log")

    def _keep_clients_busy(self) -> None:
        site = self._site
        self._clients = [client for client in self._clients if client.poll() is None]
        if site.role not in sites.ROLES_WITH_CLIENTS:
            return
        if time.time() < site.until and len(self._clients) < site.jobs:
            self._start_client(self._next_seed)
            self._next_seed += 1
        elif not self._clients:
            (site.record / DONE).touch()

    def _start_client(self, seed: int) -> None:
        self._site.run_record(seed).mkdir(exist_ok=True)
        command = [sys.executable, str(_CHECK), "client", str(self._site.record), str(seed)]
        self._clients.append(self._spawn(command, f"runs/{seed}/client.log"))

    def _spawn(self, command: list[str], log: str) -> subprocess.Popen[bytes]:
        with open(self._site.record / log, "ab") as file:
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=file, stderr=file, cwd=self._site.disk)

    def _note_what_is_left(self) -> None:
        site, until = self._site, time.monotonic() + _LEFTOVER_SECONDS_MAX
        while True:
            self._keep_daemon_up()
            others = [
                process for process in self._witness.look() if not self._daemon or process.pid != self._daemon.pid
            ]
            left = [f"{process.pid} {process.command[:100]}" for process in others]
            left += [str(path.relative_to(site.disk)) for path in site.scratch.glob("*/*") if path.is_dir()]
            if not left or time.monotonic() > until:
                break
            time.sleep(0.5)
        runs = ServiceApi(site).list_runs() if site.role == sites.SERVICE else []
        site.log("end", time.time(), left=left, runs=runs)
