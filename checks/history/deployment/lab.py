"""A whole deployment on this machine. Each of its machines is a network namespace with a disk of its own."""

import os
import secrets
import signal
import subprocess
import sys
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from random import Random

import processes
from deployment import site
from deployment.client import SILENCE_SECONDS_MAX
from deployment.disk import Disk
from deployment.machine import DONE
from network import require_own_namespace, tool

# Each with its weight in the draw.
OUTAGES = {"cut_off": 4, "paused": 3, "power_loss": 4, "destroyed": 1, "split": 3}
_ROLES = [site.HOST] * 3 + [site.ROOTS, site.SERVICE, site.ORCHESTRATOR]
_OUTAGE_SECONDS = (1.2, 7.0)
# Object storage is trusted to keep what it has taken.
_STORE_OUTAGES = ("cut_off", "paused", "split")
_ENDING_SECONDS_MAX = 3 * SILENCE_SECONDS_MAX
_CHECK = Path(__file__).resolve().parents[1]


class _Box:
    """One machine. Each kind of outage is the method of that name."""

    def __init__(self, index: int, role: str, folder: Path) -> None:
        self.name, self.role, self._port = f"10.0.0.{index + 1}", role, f"port{index}"
        self.record, self._disk = folder / self.name / "record", Disk(folder / self.name / "disk")
        self.options: list[str] = []
        self.others: list[str] = []
        self._random = Random(index)
        self.process: subprocess.Popen[bytes]
        # The namespace lasts while this process waits for input, which is through every power loss.
        holder = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        self._holder = subprocess.Popen(holder, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._holder.stdout and self._holder.stdout.readline()
        self._enter = ["nsenter", f"--net=/proc/{self._holder.pid}/ns/net"]
        tool(*f"ip link add name {self._port} up type veth peer name eth0 netns {self._holder.pid}".split())
        for change in ("link set lo up", "link set eth0 up", f"address add {self.name}/24 dev eth0"):
            tool(*self._enter, "ip", *change.split())
        self._plug(True)

    def boot(self) -> None:
        own = [f"--name={self.name}", f"--role={self.role}", f"--disk={self._disk.path}", f"--record={self.record}"]
        self.process = subprocess.Popen([*self._enter, sys.executable, str(_CHECK), "machine", *own, *self.options])

    def cut_off(self, seconds: float) -> None:
        self._plug(False)
        time.sleep(seconds)
        self._plug(True)

    def split(self, seconds: float) -> None:
        """It stops hearing half of the others, which still hear it."""
        unheard = ", ".join(self._random.sample(self.others, len(self.others) // 2))
        chain = f"chain wire {{ type filter hook input priority 0; ip saddr {{ {unheard} }} drop; }}"
        tool(*self._enter, "nft", f"table inet split {{ {chain}; }}")
        time.sleep(seconds)
        tool(*self._enter, "nft", "delete table inet split")

    def paused(self, seconds: float) -> None:
        stopped = processes.stop_tree(self.process.pid)
        time.sleep(seconds)
        for pid in stopped:
            processes.send(pid, signal.SIGCONT)

    def power_loss(self, seconds: float, loses_disk: bool = False) -> None:
        """Nobody hears of it until the machine is back."""
        self._plug(False)
        processes.stop_tree(self.process.pid)
        self._disk.lose_unsynced_writes()
        for pid in [*(process.pid for process in processes.descendants("", self.process.pid)), self.process.pid]:
            processes.send(pid, signal.SIGKILL)
        self.process.wait()
        time.sleep(seconds / 2)
        if loses_disk:
            self._disk.replace()
        else:
            self._disk.recover()
        self._plug(True)
        self.boot()
        time.sleep(1)

    def destroyed(self, seconds: float) -> None:
        self.power_loss(seconds, loses_disk=True)

    def _plug(self, is_in: bool) -> None:
        tool("ip", "link", "set", self._port, *(["master", "switch"] if is_in else ["nomaster"]))


@dataclass
class Lab:
    folder: Path
    seed: int
    seconds: float
    outages: list[str]
    outage_every: float
    # The roles of the machines that outages hit.
    victims: list[str]
    # Options for every machine.
    options: list[str]

    def run(self, weed: Path | None) -> list[Path]:
        """Gives the machines' records. With `weed`, there is also a store."""
        require_own_namespace()
        processes.adopt_orphans()
        crashes: list[BaseException | None] = []
        threading.excepthook = lambda failure: crashes.append(failure.exc_value)
        tool("ip", "link", "add", "name", "switch", "up", "type", "bridge")
        token, until = self.folder / "token", time.time() + self.seconds
        token.write_text(secrets.token_hex(24))
        try:
            roles = [site.STORE] * bool(weed) + _ROLES
            boxes = [_Box(index, role, self.folder) for index, role in enumerate(roles)]
            if weed:
                self.options += [f"--store={boxes[0].name}", f"--weed={weed}"]
            for box in boxes:
                box.options = [*self.options, f"--seed={self.seed}", f"--until={until}", f"--token-file={token}"]
                box.options += [f"--orchestrator={boxes[-1].name}", "--peers", *(box.name for box in boxes)]
                box.others = [other.name for other in boxes if other is not box]
                box.boot()
            self._deal_outages([box for box in boxes if box.role in self.victims], until)
            time.sleep(max(0, until - time.time()))
            if crashes:
                raise RuntimeError(crashes)
            _shut_down(boxes)
        finally:
            processes.kill_all()
        return [box.record for box in boxes]

    def _deal_outages(self, boxes: list[_Box], until: float) -> None:
        random = Random(self.seed)
        busy: dict[_Box, threading.Thread] = {}
        while boxes and self.outages and (wait := random.uniform(0.5, 1.5) * self.outage_every) < until - time.time():
            time.sleep(wait)
            box = random.choice(boxes)
            kinds = [kind for kind in self.outages if box.role != site.STORE or kind in _STORE_OUTAGES]
            if kinds and (box not in busy or not busy[box].is_alive()):
                kind = random.choices(kinds, [OUTAGES[kind] for kind in kinds])[0]
                seconds = random.uniform(*_OUTAGE_SECONDS)
                busy[box] = threading.Thread(target=getattr(box, kind), args=[seconds])
                busy[box].start()
        for outage in busy.values():
            outage.join()


def _shut_down(boxes: list[_Box]) -> None:
    until = time.monotonic() + _ENDING_SECONDS_MAX
    for box in boxes:
        while box.role in site.ROLES_WITH_CLIENTS and time.monotonic() < until and not (box.record / DONE).exists():
            time.sleep(0.2)
    # The orchestrator goes last, since it reaps what vanished runs left. Those may still need the store.
    last = [box for box in boxes if box.role in (site.ORCHESTRATOR, site.STORE)]
    for group in ([box for box in boxes if box not in last], last):
        for box in group:
            os.kill(box.process.pid, signal.SIGTERM)
        for box in group:
            box.process.wait()
