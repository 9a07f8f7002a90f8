"""Starts a job so that its engines could outlive its root."""

import re
import secrets
from contextlib import ExitStack
from pathlib import Path

from harness.cluster import LOOPBACK, start_daemon
from harness.run import Run
from harness.trial import Trial, temporary_folder


def outside_orchestrator(trial: Trial, stack: ExitStack) -> list[str]:
    """Gives the options of a run that uses it."""
    folder = stack.enter_context(temporary_folder(trial.fast))
    (folder / "token").write_text(secrets.token_hex(24))
    token, log = ["--token-file", str(folder / "token")], folder / "orchestrator.log"
    command = [str(trial.binary), "orchestrator", "--backend", "local", "--listen", f"{LOOPBACK.address}:0", *token]
    start_daemon(stack, trial, command, log, "://")
    return ["--orchestrator", re.findall(r"\w+://\S*\w", log.read_text())[0], *token]


def submit(trial: Trial, stack: ExitStack, program: Path, *flags: str) -> Run:
    """To a service of its own. The run's process is the client that waits for it."""
    folder = stack.enter_context(temporary_folder(trial.fast))
    offshoot, log = ["env", "-C", str(folder), str(trial.binary)], folder / "service.log"
    start_daemon(stack, trial, [*offshoot, "serve", "--listen", f"{LOOPBACK.address}:0"], log, "http://")
    run, url = Run(trial, folder, folder), re.findall(r"http://[\d.:]+", log.read_text())[0]
    client = [*offshoot, "submit", "--service", url, "--wait", str(program), f"out={run.out}", *flags]
    run.launch(trial.pinned(*client), False, False)
    stack.callback(run.kill_root)
    events = ".offshoot/service/runs/*/events.jsonl"
    run.events_path = run.wait_for("it had events", lambda: next(folder.glob(events), None))
    return run
