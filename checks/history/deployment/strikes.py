"""Faults that a machine deals to its own processes."""

import signal
import threading
import time
from collections import Counter
from random import Random

import processes
from deployment.site import Site
from deployment.witness import Witness, run_of

# Longer than any lease that a client draws.
_FREEZE_SECONDS = (3.5, 6.0)
# At most a fifth of any lease.
_PAUSE_SECONDS = (0.05, 0.4)

# Each with the role of its victim, its signal, and its weight in the draw.
STRIKES = {
    "kill": ("engine", signal.SIGKILL, 6),
    "freeze": ("engine", signal.SIGSTOP, 2),
    "pause": ("engine", signal.SIGSTOP, 1),
    "sigterm": ("engine", signal.SIGTERM, 2),
    "kill_guard": ("guard", signal.SIGKILL, 1),
    "kill_root": ("root", signal.SIGKILL, 8),
    "freeze_root": ("root", signal.SIGSTOP, 2),
    "kill_host": ("host", signal.SIGKILL, 1),
    "freeze_host": ("host", signal.SIGSTOP, 0.4),
    "drain_host": ("host", signal.SIGTERM, 0.6),
    "kill_orchestrator": ("orchestrator", signal.SIGKILL, 1),
    "freeze_orchestrator": ("orchestrator", signal.SIGSTOP, 0.3),
    "stop_orchestrator": ("orchestrator", signal.SIGTERM, 0.4),
    "kill_service": ("service", signal.SIGKILL, 2),
    "freeze_service": ("service", signal.SIGSTOP, 0.4),
    "stop_service": ("service", signal.SIGTERM, 0.8),
}
# Draws are made against this total, so a machine with few kinds of victim is struck less often.
_WEIGHT_OF_A_DRAW = 14
# Without this limit, the longest runs would draw every strike, and never get the time to finish.
_STRIKES_ON_A_RUNS_ROOTS_MAX = 3


class Striker:
    def __init__(self, site: Site, witness: Witness) -> None:
        self._site = site
        self._witness = witness
        self._random = Random(f"{site.seed} {site.name} {time.time()}")
        self._thaws: dict[int, threading.Timer] = {}
        self._struck_roots: Counter[str] = Counter()

    def strike(self) -> None:
        random = self._random
        time.sleep(random.uniform(0, 2 * self._site.strike_every))
        if time.time() > self._site.until:
            return
        self._thaws = {pid: thaw for pid, thaw in self._thaws.items() if thaw.is_alive()}
        live = [process for process in self._witness.look() if process.pid not in self._thaws]
        live = [process for process in live if self._struck_roots[run_of(process)] < _STRIKES_ON_A_RUNS_ROOTS_MAX]
        roles = {process.role for process in live}
        kinds = [kind for kind in self._site.strikes if STRIKES[kind][0] in roles]
        weights = [STRIKES[kind][2] for kind in kinds]
        if random.uniform(0, _WEIGHT_OF_A_DRAW) < sum(weights):
            kind = random.choices(kinds, weights)[0]
            victim = random.choice([process for process in live if process.role == STRIKES[kind][0]])
            if run := run_of(victim):
                self._struck_roots[run] += 1
            self._hit(kind, victim.pid)

    def _hit(self, kind: str, pid: int) -> None:
        number, seconds = STRIKES[kind][1], 0.0
        if not processes.send(pid, number):
            return
        now = time.time()
        if number == signal.SIGSTOP:
            seconds = self._random.uniform(*(_PAUSE_SECONDS if kind == "pause" else _FREEZE_SECONDS))
            self._thaws[pid] = threading.Timer(seconds, processes.send, [pid, signal.SIGCONT])
            self._thaws[pid].start()
        self._site.log("strike", now, fault=kind, pid=pid, until=now + seconds)
