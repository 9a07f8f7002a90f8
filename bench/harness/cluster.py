"""An orchestrator and its hosts, each on a machine that the benchmark made."""

import secrets
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness.failure import require
from harness.run import MESSAGE_CHARACTERS_MAX, POLL_SECONDS
from harness.trial import Trial, temporary_folder

PORT = 7400


@dataclass(frozen=True)
class Machine:
    address: str
    enter: Sequence[str]
    """The words that run a command on it."""


LOOPBACK = Machine("127.0.0.1", ())


@dataclass(frozen=True)
class Cluster:
    flags: Sequence[str]
    """The options for a run on the orchestrator's machine."""
    host_pids: Sequence[int]


def start_daemon(stack: ExitStack, trial: Trial, command: Sequence[str | Path], log: Path, ready: str) -> int:
    """Gives its process id, once it has printed `ready`."""
    with log.open("wb") as file:
        daemon = subprocess.Popen(trial.pinned(*command), stdin=subprocess.DEVNULL, stdout=file, stderr=file)
    # Popen's own exit wouldn't wait after Ctrl-C, and a host must end before its orchestrator does.
    stack.callback(daemon.wait)
    stack.callback(daemon.terminate)
    deadline = time.monotonic() + trial.settings.timeout
    while ready not in (said := log.read_text(errors="replace")):
        waiting = daemon.poll() is None and time.monotonic() < deadline
        require(waiting, f"the {log.stem} didn't start: {said[:MESSAGE_CHARACTERS_MAX]}")
        time.sleep(POLL_SECONDS)
    return daemon.pid


@contextmanager
def cluster(
    trial: Trial,
    root: Machine,
    hosts: Sequence[Machine],
    *host_flags: str,
    orchestrator_flags: Sequence[str] = (),
    on_disk: bool = False,
) -> Iterator[Cluster]:
    with ExitStack() as stack:
        folder = stack.enter_context(temporary_folder(trial.disk if on_disk else trial.fast))
        (folder / "key").mkdir()
        (folder / "key/token").write_text(secrets.token_hex(24))
        listen, token = f"{root.address}:{PORT}", ["--token-file", str(folder / "key/token")]
        url, binary, pids = f"tls://{listen}", str(trial.binary), []
        command = [*root.enter, binary, "orchestrator", "--listen", listen, *token, *orchestrator_flags]
        start_daemon(stack, trial, command, folder / "orchestrator.log", "tls://")
        for host in hosts:
            scratch = folder / host.address
            scratch.mkdir()
            own = ["--name", host.address, "--listen", host.address, "--scratch", str(scratch), *host_flags]
            command = [*host.enter, binary, "host", url, *token, *own]
            pids.append(start_daemon(stack, trial, command, folder / f"host {host.address}.log", "offshoot: joined"))
        yield Cluster(["--orchestrator", url, *token, "--listen", root.address], pids)
