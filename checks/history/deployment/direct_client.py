"""A client that starts its own roots, with `offshoot run` and `resume`."""

import shutil
import socket
import subprocess
import time
from pathlib import Path

from background import feed
from deployment.client import EXIT_CANCELLED, LocalClient
from observer import stdout_offset
from record import IN_BUCKET, STATE, STATE_IN_BUCKET, Remains
from workloads import Workload


class DirectClient(LocalClient):
    def draw_storage(self) -> list[str]:
        return [trait for trait in (IN_BUCKET, STATE_IN_BUCKET) if self.random.random() < 0.6]

    def suits(self, name: str, workload: Workload) -> bool:
        return True

    def launch(self) -> subprocess.Popen[bytes]:
        site, history = self.site, self.history
        events = f"--events={self.record}/events.{len(history.roots)}"
        if self._has_state():
            process = self.spawn(["resume", history.state, events, "--compare-stdin"])
        else:
            shutil.rmtree(STATE, ignore_errors=True)
            if STATE_IN_BUCKET in history.traits:
                history.state = f"{self.url}{STATE}.{len(history.roots)}"
            supply = [f"--orchestrator={site.orchestrator_url}", f"--token-file={site.token_file}"]
            listen = f"--listen={socket.gethostbyname(site.name)}"
            process = self.spawn(["run", *history.command, f"--state={history.state}", events, listen, *supply])
        feed(process.stdin, self.workload)
        return process

    def read_events(self) -> None:
        if self.file("events").exists():
            self.take_new_events(self.file("events").read_bytes().split(b"\n")[:-1])

    def cancel(self) -> None:
        began = time.time()
        # Noted first, since the machine may lose power before the answer.
        self.note_fault("cancel", began)
        self.save()
        if self.observer.client("cancel", self.history.state)[0] not in (0, None):
            self.history.faults[-1].landed = False

    def note_ending(self) -> None:
        history, root = self.history, self.history.roots[-1]
        self.read_events()
        self.observer.sample_outputs()
        if self._has_state():
            self.observer.ask_status(at_rest=True)
        if self.file("stderr").exists():
            root.stdout = self.file("stdout").read_bytes()
            root.stdout_offset = stdout_offset(self.file("stderr").read_bytes())
        scratch = [str(path) for path in Path(STATE, "scratch").rglob("*") if path.is_file()]
        remains = Remains(len(history.roots) - 1, [], scratch, [])
        if root.exit_code == EXIT_CANCELLED and history.state == STATE:
            remains.log = self.observer.client("logs", STATE)[1].splitlines()
        history.remains.append(remains)

    def _has_state(self) -> bool:
        """A root that dies before it has saved anything may leave no run to resume."""
        return bool(self.history.acknowledgements or (self.history.roots and self.observer.fetch_status()))
