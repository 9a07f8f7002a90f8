"""How long a run's engines go without a command after its service's root is killed."""

import json
import os
import re
import signal
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from harness import checks
from harness.cluster import LOOPBACK, start_daemon
from harness.failure import require
from harness.rows import Figure, Row, Samples
from harness.run import program_path, timed
from harness.trial import Trial, temporary_folder

COMMANDS = 400
COMMANDS_BEFORE_KILL = 10
KILLS = 5
WAIT = "s to the next command"


def times(run: Path, event: str) -> list[float]:
    path = run / "events.jsonl"
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [it["time"] for it in map(json.loads, lines) if it["event"] == event]


def await_times(trial: Trial, look: Callable[[], list[float]]) -> list[float]:
    deadline = time.monotonic() + trial.settings.timeout
    while not (found := look()):
        require(time.monotonic() < deadline, "the run stands still")
        time.sleep(0.02)
    return found


def kill_root(trial: Trial, client: list[str], service_folder: Path) -> float:
    with temporary_folder(trial.fast) as folder:
        program = str(program_path("short_commands"))
        name = timed(trial, *client, program, f"count={COMMANDS}", f"folder={folder}")[1].decode().strip()
        run = service_folder / ".offshoot/service/runs" / name
        await_times(trial, lambda: times(run, "command_started")[COMMANDS_BEFORE_KILL:])
        killed_at = time.time()
        os.kill(int((run / "root.pid").read_text()), signal.SIGKILL)
        resumed_at = await_times(trial, lambda: times(run, "root_started")[1:])[0]
        started_at = await_times(trial, lambda: [it for it in times(run, "command_started") if it > resumed_at])[0]
        (folder / "hurry").touch()
        await_times(trial, lambda: times(run, "run_finished"))
        require((run / "stdout").read_bytes() == checks.as_lines(range(COMMANDS)), "wrong answer")
        return started_at - killed_at


def measure(trial: Trial) -> Samples:
    with ExitStack() as stack:
        folder = stack.enter_context(temporary_folder(trial.disk))
        offshoot, log = ["env", "-C", str(folder), str(trial.binary)], folder / "service.log"
        start_daemon(stack, trial, [*offshoot, "serve", "--listen", f"{LOOPBACK.address}:0"], log, "http://")
        client = [*offshoot, "submit", "--service", re.findall(r"http://[\d.:]+", log.read_text())[0]]
        return {WAIT: [kill_root(trial, client, folder) for _ in range(trial.scaled(KILLS, 1))]}


ROW = Row("served-root-loss", "A service's root is killed while a pool runs short commands", measure,
          [Figure(WAIT, target=2)], seeded=True)  # fmt: skip
