"""Each fault lasts for as long as its `with` block."""

import contextlib
import signal
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

from fleet import Fleet, Machine, eventually

Fault = Callable[[Fleet, Machine], contextlib.AbstractContextManager[None]]
RESTORE = "restore-database"


@contextlib.contextmanager
def _killed(machine: Machine, new_disk: Path | None = None) -> Iterator[None]:
    machine.kill()
    if new_disk:
        machine.replace_disk(new_disk)
    yield
    machine.boot()


@contextlib.contextmanager
def paused(machine: Machine, *verbs: bytes) -> Iterator[None]:
    machine.signal(signal.SIGSTOP, *verbs)
    yield
    machine.signal(signal.SIGCONT)


@contextlib.contextmanager
def _signalled(machine: Machine, number: int, *verbs: bytes) -> Iterator[None]:
    machine.signal(number, *verbs)
    yield


@contextlib.contextmanager
def _cut(machine: Machine, *links: str) -> Iterator[None]:
    for link in links:
        machine.links[link].is_whole.clear()
    yield
    for link in links:
        machine.links[link].is_whole.set()


@contextlib.contextmanager
def _frozen(fleet: Fleet, replica: Machine) -> Iterator[None]:
    """The balancer notices."""
    with paused(replica):
        fleet.balanced = [other for other in fleet.replicas if other is not replica]
        fleet.balancer.hang_up(replica.port)
        yield
    fleet.balanced = list(fleet.replicas)


@contextlib.contextmanager
def _with_old_disk(fleet: Fleet, replica: Machine) -> Iterator[None]:
    backup = _empty_disk(fleet)
    with paused(replica):
        subprocess.run(["cp", "-aT", replica.disk, backup], stderr=subprocess.DEVNULL)
    yield
    with _killed(replica, backup):
        pass


@contextlib.contextmanager
def _restored(fleet: Fleet, _: Machine) -> Iterator[None]:
    backup = _empty_disk(fleet)
    eventually(lambda: fleet.database_tool("pg_basebackup", "--checkpoint=fast", "--no-sync", f"--pgdata={backup}"))
    yield
    with _killed(fleet.database, backup):
        pass


@contextlib.contextmanager
def _without_store(fleet: Fleet, _: Machine) -> Iterator[None]:
    with _killed(fleet.store):
        yield
    eventually(fleet.probe_store)


def _empty_disk(fleet: Fleet) -> Path:
    return Path(tempfile.mkdtemp(dir=fleet.folder))


FAULTS: dict[str, Fault] = {
    "kill-service": lambda _, replica: _signalled(replica, signal.SIGKILL, b"serve"),
    "stop-service": lambda _, replica: _signalled(replica, signal.SIGTERM, b"serve"),
    "pause-service": lambda _, replica: paused(replica, b"serve"),
    "kill-roots": lambda _, replica: _signalled(replica, signal.SIGKILL, b"run", b"resume"),
    "pause-roots": lambda _, replica: paused(replica, b"run", b"resume"),
    "kill-machine": lambda _, replica: _killed(replica),
    "empty-disk": lambda fleet, replica: _killed(replica, _empty_disk(fleet)),
    "old-disk": _with_old_disk,
    "pause-machine": _frozen,
    "cut-database": lambda _, replica: _cut(replica, "database"),
    "cut-store": lambda _, replica: _cut(replica, "store"),
    "cut-both": lambda _, replica: _cut(replica, "database", "store"),
    "kill-database": lambda fleet, _: _killed(fleet.database),
    "pause-database": lambda fleet, _: paused(fleet.database),
    RESTORE: _restored,
    "kill-store": _without_store,
    "pause-store": lambda fleet, _: paused(fleet.store),
}
# With --orchestrator.
ENGINE_FAULTS: dict[str, Fault] = {
    "kill-leader": lambda fleet, _: _killed(fleet.leader(), _empty_disk(fleet)),
    "stop-leader": lambda fleet, _: _signalled(fleet.leader(), signal.SIGTERM, b"orchestrator"),
    "pause-leader": lambda fleet, _: paused(fleet.leader()),
    "cut-leader": lambda fleet, _: _cut(fleet.leader(), "store"),
    "kill-agent": lambda fleet, replica: _signalled(fleet.host_for(replica), signal.SIGKILL, b"host"),
    "drain-host": lambda fleet, replica: _signalled(fleet.host_for(replica), signal.SIGTERM, b"host"),
    "kill-host": lambda fleet, replica: _killed(fleet.host_for(replica), _empty_disk(fleet)),
    "pause-host": lambda fleet, replica: paused(fleet.host_for(replica)),
    "old-host-disk": lambda fleet, replica: _with_old_disk(fleet, fleet.host_for(replica)),
}
# With --roots-on-hosts.
ROOT_FAULTS: dict[str, Fault] = {
    "pause-agent": lambda fleet, replica: paused(fleet.host_for(replica), b"host"),
    "cut-host": lambda fleet, replica: _cut(fleet.host_for(replica), "store"),
    "kill-hosted-roots": lambda fleet, replica: _signalled(fleet.host_for(replica), signal.SIGKILL, b"run", b"resume"),
    "pause-hosted-roots": lambda fleet, replica: paused(fleet.host_for(replica), b"run", b"resume"),
}
ALL_FAULTS = FAULTS | ENGINE_FAULTS | ROOT_FAULTS
