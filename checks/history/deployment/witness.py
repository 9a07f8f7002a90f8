"""Logs what a machine lives through. Faults from outside are worked out later from the gaps in these logs."""

import contextlib
import os
import socket
import time

import processes
from background import Watchers
from deployment.site import WITNESS_PORT, Site

BEAT_SECONDS = 0.1
LOOK_SECONDS = 0.2
_NAME_BYTES_MAX = 256


class Witness:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.bind((site.name, WITNESS_PORT))
        self._socket.setblocking(False)
        self._others = {peer: socket.gethostbyname(peer) for peer in site.peers if peer != site.name}
        self._watchers = Watchers()

    def start(self) -> None:
        self._watchers.every(BEAT_SECONDS, self._beat)
        self._watchers.every(LOOK_SECONDS, self.look)

    def stop(self) -> None:
        self._watchers.stop()

    def look(self) -> list[processes.Live]:
        """Logs the roots, engines and guards that are alive, and gives all of this machine's processes."""
        live = processes.descendants(str(self._site.binary))
        # A child that hasn't reached `exec` yet looks like its parent.
        roles = {process.pid: process.role for process in live}
        live = [process for process in live if process.role == "command" or roles.get(process.parent) != process.role]
        rows = [
            [process.pid, process.role, process.parent, process.peak_rss, run_of(process)]
            for process in live
            if process.role in ("root", "engine", "guard")
        ]
        self._site.log("look", time.time(), processes=rows)
        return live

    def _beat(self) -> None:
        """Sends this machine's name to the others, and logs whose names have come."""
        for address in self._others.values():
            with contextlib.suppress(OSError):
                self._socket.sendto(self._site.name.encode(), (address, WITNESS_PORT))
        heard = set()
        with contextlib.suppress(OSError):
            while True:
                heard.add(self._socket.recv(_NAME_BYTES_MAX).decode(errors="replace"))
        self._site.log("beat", time.time(), heard=sorted(heard & self._others.keys()))


def run_of(process: processes.Live) -> str:
    """A root works in its run's folder, which is named after the seed."""
    with contextlib.suppress(OSError):
        if process.role == "root":
            return os.path.basename(os.readlink(f"/proc/{process.pid}/cwd"))
    return ""
