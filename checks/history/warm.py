"""A run that shares an orchestrator, and its warm engines, with one before it and one after."""

import os
import re
import secrets
import subprocess
import time
from pathlib import Path

import processes
from plan import Plan
from session import ROOT_SECONDS_MAX, Session

_LOG = Path("orchestrator.log")
# These belong to the orchestrator, and not to its runs.
_SUPPLY = ("--seed", "--delay", "--capacity")


class WarmSession(Session):
    def __init__(self, binary: str, plan: Plan) -> None:
        super().__init__(binary, plan)
        os.environ["OFFSHOOT_TOKEN"] = secrets.token_hex(24)
        plan.options = [option for option in plan.options if not option.startswith(_SUPPLY)]
        plan.settings.capacity = None
        self._orchestrator: subprocess.Popen[bytes] | None = None
        self._url = ""

    def kill_everything(self) -> None:
        super().kill_everything()
        # It is out of sight before it can be reaped, and until then would seem to need no replacement.
        if self._orchestrator:
            self._orchestrator.wait()

    def _leftovers(self) -> list[processes.Live]:
        """The orchestrator stays, and so may the engines that took no work."""
        used = {event["pid"] for event in self.history.events("engine_started")}
        live = super()._leftovers()
        return [process for process in live if process.role not in ("orchestrator", "engine") or process.pid in used]

    def _supply(self, refuse: float) -> list[str]:
        if not self._orchestrator or self._orchestrator.poll() is not None:
            self._start_orchestrator()
        return [f"--orchestrator={self._url}"]

    def _start_orchestrator(self) -> None:
        options = ["--backend=local", "--listen=127.0.0.1:0", "--delay=0.12..0.2", "--warm=1", "--scratch=engines"]
        with _LOG.open("wb") as log:
            command = [self.observer.binary, "orchestrator", *options, f"--refuse={self.plan.refuse}"]
            self._orchestrator = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        until = time.monotonic() + ROOT_SECONDS_MAX
        while not (named := re.search(r"(\w+://\S+:\d+)\s", _LOG.read_text())):
            if time.monotonic() > until or self._orchestrator.poll() is not None:
                raise RuntimeError(f"the orchestrator didn't start: {_LOG.read_text()}")
            time.sleep(0.01)
        self._url = named[1]
