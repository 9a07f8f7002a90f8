"""A client that gives its run to the service, and follows it with `offshoot submit --wait`."""

import contextlib
import subprocess
import time
from pathlib import Path

from deployment.client import EXIT_CANCELLED, KILLED, LocalClient
from deployment.service_api import OUTAGE_SECONDS_MAX, ServiceApi
from deployment.site import Site
from observer import parse
from record import IN_BUCKET, STDOUT, Json, Request, Served
from workloads import Workload

_EXIT_INVALID = 2
_NOT_FOUND = 404


class ServiceClient(LocalClient):
    def __init__(self, site: Site, seed: int) -> None:
        super().__init__(site, seed)
        self._api = ServiceApi(site)
        self._served = self.history.served = self.history.served or Served()
        self._submit = ["submit", f"--token-file={site.token_file}"]
        self._submission = [*self._submit, *self.history.command, f"--key=key-{seed}", f"--name={seed}"]
        self._state = ""
        self.observer.fetch_status = self._fetch_status

    def draw_storage(self) -> list[str]:
        return [IN_BUCKET] if self.random.random() < 0.4 else []

    def suits(self, name: str, workload: Workload) -> bool:
        # The service gives no standard input, and may end a run that has no root to run `finally`.
        return not workload.stdin and name != "cleaned"

    def goes_on(self) -> bool:
        return super().goes_on() or self._never_followed()

    def launch(self) -> subprocess.Popen[bytes]:
        served, roots = self._served, self.history.roots
        if not served.ids and self.random.random() < 0.3:
            self._submit_without_listening()
        served.ids.append(self._insist(self._submission).strip())
        if roots and roots[-1].exit_code == EXIT_CANCELLED:
            self._request("resume")
        elif served.requests and not served.requests[-1].confirmed:
            self._request(served.requests[-1].kind)
        process = self.spawn([*self._submission, "--wait"])
        assert process.stdin
        process.stdin.close()
        return process

    def read_events(self) -> None:
        asked, path = time.time(), f"runs/{self._served.ids[0]}"
        code, body = self._api.get(path)
        run = parse(body) or {}
        self._state = run.get("state", self._state)
        state = "missing" if code == _NOT_FOUND else run.get("status")
        if state in ("queued", "running") and run["cancelling"]:
            state = "cancelling"
        if state and state != (self._served.states or [(0, "")])[-1][1]:
            self._served.states.append((asked, state))
        code, body = self._api.get(f"{path}/events")
        if code == 200:
            self.take_new_events(body.split(b"\n")[:-1])
        if STDOUT in self.history.sinks:
            self._follow_stdout(path)

    def cancel(self) -> None:
        self.note_fault("cancel", time.time())
        self._request("cancel")

    def note_ending(self) -> None:
        history, root = self.history, self.history.roots[-1]
        self.read_events()
        if self._never_followed():
            root.exit_code = None
        if root.exit_code in (KILLED, None):
            return
        if root.exit_code == EXIT_CANCELLED and history.faults:
            history.faults[-1].root = len(history.roots) - 1
        self._served.endings.append((root.exit_code, self._served.states[-1][1]))
        self.observer.sample_outputs()
        if history.acknowledgements:
            self.observer.ask_status(at_rest=True)
        root.stdout = self.file("stdout").read_bytes()
        if STDOUT in history.sinks:
            self._served.followed = (self.record / "stdout.followed").read_bytes()
        self.observer.look_for_secret(Path(self._state).parent)

    def _follow_stdout(self, path: str) -> None:
        """What it has read is in the record, so it carries on after a power loss as a client elsewhere would."""
        with open(self.record / "stdout.followed", "a+b") as file:
            code, body = self._api.get(f"{path}/stdout?offset={file.tell()}")
            file.write(body if code == 200 else b"")

    def _never_followed(self) -> bool:
        """`submit` waits out a restart only once it has found the run."""
        stderr = self.file("stderr").read_bytes() if self.file("stderr").exists() else b""
        return b"following run" not in stderr and not self.history.roots[-1].hung

    def _submit_without_listening(self) -> None:
        """The answer is lost, so only the key keeps the next submission from making a second run."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            command = [str(self.site.binary), *self._submission]
            subprocess.run(command, capture_output=True, timeout=self.random.uniform(0.005, 0.05), check=False)

    def _request(self, kind: str) -> None:
        request = Request(kind, time.time())
        self._served.requests.append(request)
        self.save()
        # A repeated `resume` may find that the run has succeeded.
        self._insist([*self._submit, f"--{kind}={self._served.ids[0]}"], (0, _EXIT_INVALID))
        request.confirmed = time.time()
        self._served.states.append((request.confirmed, kind))
        self.save()

    def _insist(self, arguments: list[str], exit_codes: tuple[int, ...] = (0,)) -> str:
        until = time.monotonic() + OUTAGE_SECONDS_MAX
        while (answer := self.observer.client(*arguments))[0] not in exit_codes:
            if time.monotonic() > until:
                raise TimeoutError(f"{arguments} still exits with {answer[0]}")
            time.sleep(0.05)
        return answer[1]

    def _fetch_status(self) -> Json | None:
        code, body = self._api.get(f"runs/{self._served.ids[0]}/status")
        return parse(body) if code == 200 else None
