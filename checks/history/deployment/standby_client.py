"""A client on the store's machine. It gives its run to one standby, and finds it again at whichever takes it over."""

import re
import subprocess
import time

from check_endings import STATUSES
from check_standbys import ENDED, MISSING, TAKEN_OVER, needs_a_standby
from deployment.client import SILENCE_SECONDS_MAX, Client
from deployment.service_api import ServiceApi
from deployment.site import SERVICE_PORT, STANDBY_STATE, Site
from observer import parse, stdout_offset
from record import IN_BUCKET, STATE_IN_BUCKET, Holder, Json, Served
from workloads import Workload, printed

_EXIT_CODES = {status: code for code, status in STATUSES.items()}
_FOLLOWING = re.compile(rb"following run (\w+)")
# A lost run that needs no standby is given up after this long.
_UNSAVED_SECONDS_MAX = 30
_NOT_FOUND = 404
_OK = 200


class StandbyClient(Client):
    def __init__(self, site: Site, seed: int) -> None:
        super().__init__(site, seed)
        self._served = self.history.served = Served()
        self._apis = {machine: ServiceApi(site, machine) for machine in site.standbys}
        self._first = self.random.choice(site.standbys)
        self._submit = ["submit", f"--service=https://{self._first}:{SERVICE_PORT}", f"--ca-file={site.tls_cert}"]
        self._submit.append(f"--token-file={site.token_file}")

    def draw_storage(self) -> list[str]:
        return [IN_BUCKET, STATE_IN_BUCKET]

    def draw_workload(self) -> tuple[str, Workload]:
        return ("printed", printed()) if self.random.random() < 0.3 else super().draw_workload()

    def suits(self, name: str, workload: Workload) -> bool:
        # Files on this machine are out of a standby's reach.
        return not workload.stdin and name not in ("cleaned", "secret", "generated")

    def goes_on(self) -> bool:
        return not self.history.holders and not self.history.roots[-1].hung

    def launch(self) -> subprocess.Popen[bytes]:
        naming = [f"--key=key-{self.seed}", f"--name={self.seed}"]
        return self.spawn([*self._submit, *self.history.command, *naming, "--wait"])

    def follow(self, process: subprocess.Popen[bytes]) -> int | None:
        with process:
            exit_code = self._await_ending(process) if self._is_accepted(process) else None
            process.kill()
        return exit_code

    def read_events(self) -> None:
        holder = self.history.holders[-1]
        self.take_new_events(self._read(holder, "events").split(b"\n")[:-1])

    def note_ending(self) -> None:
        history, root = self.history, self.history.roots[-1]
        if not history.holders:
            return
        self.read_events()
        self.observer.sample_outputs()
        self.observer.ask_status(at_rest=root.exit_code == 0)
        root.stdout = self.file("stdout").read_bytes()

    def _is_accepted(self, process: subprocess.Popen[bytes]) -> bool:
        while not (following := _FOLLOWING.search(self.file("stderr").read_bytes())):
            if process.poll() is not None:
                time.sleep(1)
                # Replacing a machine may take minutes, but every one is back by the end.
                self.history.roots[-1].hung = time.time() > self.site.until + SILENCE_SECONDS_MAX
                return False
            time.sleep(0.02)
        run, self._moved = following[1].decode(), time.monotonic()
        self._served.ids.append(run)
        self.history.holders.append(Holder(self._first, run, self.history.roots[0].started))
        self.history.state = f"{STANDBY_STATE}/{run}"
        return True

    def _await_ending(self, process: subprocess.Popen[bytes]) -> int | None:
        holders = self.history.holders
        while self.silence < SILENCE_SECONDS_MAX:
            time.sleep(0.2)
            if self.takes_turn_to_cancel():
                self._cancel()
            self._look_for_holders()
            self.read_events()
            self.observer.ask_status()
            if any(holder.status not in (*ENDED, MISSING) for holder in holders):
                continue
            endings = [holder.status for holder in holders if holder.status in ENDED and not _gave_up(holder)]
            if len(holders) == 1 and endings:
                # Its exit code and its output are checked, so it must have its say.
                if process.poll() is not None:
                    return self._ending_of_wait(process.returncode)
            elif "succeeded" in endings or (endings and holders[-1].status in ENDED and not _gave_up(holders[-1])):
                return 0 if "succeeded" in endings else _EXIT_CODES[endings[-1]]
            elif self.silence > _UNSAVED_SECONDS_MAX and not needs_a_standby(self.history):
                return None
        # A run that no service holds is for `lost_runs_are_taken_over` to report.
        self.history.roots[-1].hung = holders[-1].status != MISSING
        return None

    def _cancel(self) -> None:
        first = self.history.holders[0]
        self.note_fault("cancel", time.time())
        self.history.faults[-1].landed = self.observer.client(*self._submit, f"--cancel={first.id}")[0] == 0
        if self.history.faults[-1].landed:
            first.closed = time.time()

    def _ending_of_wait(self, exit_code: int) -> int | None:
        first = self.history.holders[0]
        if self._apis[first.machine].get(f"runs/{first.id}")[0] == _NOT_FOUND:
            return None
        self._served.endings.append((exit_code, first.status))
        return exit_code

    def _look_for_holders(self) -> None:
        holders = self.history.holders
        for machine, api in self._apis.items():
            if not (answer := api.try_get("runs?limit=100")):
                continue
            for run in (parse(answer[1]) or {}).get("runs", []):
                if run["name"] == self.history.state and all(run["id"] != holder.id for holder in holders):
                    holders.append(Holder(machine, run["id"], run["submitted_at"]))
            for holder in (holder for holder in holders if holder.machine == machine):
                if holder.status not in ENDED and (answer := api.try_get(f"runs/{holder.id}")):
                    self._update(holder, {"status": MISSING} if answer[0] == _NOT_FOUND else parse(answer[1]) or {})
        holders.sort(key=lambda holder: holder.since)

    def _update(self, holder: Holder, run: Json) -> None:
        if run.get("status") in ENDED:
            api = self._apis[holder.machine]
            files = [api.try_get(f"runs/{holder.id}/{name}") for name in ("stdout", "stderr")]
            if not files[0] or not files[1] or (files[0][0], files[1][0]) != (_OK, _OK):
                return
            holder.stdout, holder.stdout_offset = files[0][1], stdout_offset(files[1][1])
        holder.status, holder.message = run.get("status", holder.status), run.get("message") or ""
        if holder.status == "failed" and not _gave_up(holder):
            holder.closed = holder.closed or time.time()

    def _read(self, holder: Holder, name: str) -> bytes:
        answer = self._apis[holder.machine].try_get(f"runs/{holder.id}/{name}")
        return answer[1] if answer and answer[0] == _OK else b""


def _gave_up(holder: Holder) -> bool:
    return holder.status == "failed" and bool(TAKEN_OVER.search(holder.message))
