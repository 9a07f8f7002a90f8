"""Runs that an earlier release starts and today's binary finishes."""

import io
import os
import subprocess
import tarfile
from pathlib import Path
from random import Random

import check_endings
import check_engines
import check_outputs
import store
from catalogue import PROGRAMS
from deployment.bucket import Bucket
from deployment.site import BUCKET
from plan import Plan, Step, make_plan
from record import IN_BUCKET, STATE_IN_BUCKET
from session import MENDED, ROOT_SECONDS_MAX, Session
from workloads import WORKLOADS

CLAIMS = [
    check_outputs.right_outputs,
    check_outputs.right_stdout,
    check_outputs.finished_attempts,
    check_outputs.shown_bytes_are_final,
    check_outputs.staged_bytes_are_saved,
    check_outputs.nothing_retracted,
    check_outputs.acknowledgements_are_true,
    check_outputs.acknowledgements_stand,
    check_engines.once_runs_once,
    check_engines.saved_work_stays_done,
    check_endings.no_hang,
    check_endings.survives,
]
# The others can't succeed, or add only bulk.
_PROGRAMS = [name for name in WORKLOADS if name not in ("poison", "liar", "orphans", "unrepeatable", "live_cut")]
# Each release's commit, and the programs that it can run.
RELEASES = {"e4f34fd": _PROGRAMS, "7c2986b": _PROGRAMS + [name for name in PROGRAMS if name not in WORKLOADS]}
_STOPS = ["kill_root", "kill_root", "power_loss", "cancel", "interrupt"]
_CUES = [None, "output_acknowledged", "output_acknowledged", "engine_finished"]


def build_release(repository: Path, commit: str) -> Path:
    """Builds the released commit, once, under `target`."""
    folder = repository / "target" / f"released-{commit}"
    binary = folder / "target/debug/offshoot"
    if not binary.exists():
        sources = subprocess.check_output(["git", "archive", commit], cwd=repository)
        with tarfile.open(fileobj=io.BytesIO(sources)) as archive:
            archive.extractall(folder, filter="data")
        subprocess.run(["cargo", "build", "--locked", "-p", "offshoot", "--target-dir=target"], cwd=folder, check=True)
    return binary


class UpgradeSession(Session):
    """The release runs the first one or two roots. Today's binary runs the rest, and may be stopped too."""

    def __init__(self, released: str, binary: str, seed: int, only: list[str], store_port: int | None) -> None:
        random = Random(f"upgrade {seed}")
        self._today = binary
        self._released_roots = random.choice([1, 1, 1, 2])
        super().__init__(released, self._plan(seed, only, random))
        self._prefix = f"{seed}/"
        self._bucket = Bucket(store.LOOPBACK, store_port) if store_port else None
        if store_port and self.plan.name in WORKLOADS:
            os.environ.update(store.environment(store.LOOPBACK, store_port), TMPDIR=os.getcwd())
            self._use_store(random.choice([[], [], [], [IN_BUCKET], [STATE_IN_BUCKET], [IN_BUCKET, STATE_IN_BUCKET]]))

    def start(self) -> None:
        super().start()
        # A slow store may take seconds to record the run, and until then there is nothing to resume.
        self.wait_until(self.observer.fetch_status, ROOT_SECONDS_MAX)

    def resume(self, starved: bool = False) -> None:
        if len(self.history.roots) >= self._released_roots or MENDED.exists():
            self._upgrade()
        super().resume(starved)

    def finish(self) -> None:
        """A run that ended before it could be stopped must still open, and do nothing more."""
        if self.observer.binary != self._today:
            self._upgrade()
            super().resume()
            self.await_root()
            self.root.stdout_offset = len(self.history.roots[-2].stdout) + self.history.roots[-2].stdout_offset

    def clean_up(self) -> None:
        if self._bucket:
            self._bucket.remove(self._prefix)

    def _plan(self, seed: int, only: list[str], random: Random) -> Plan:
        plan = make_plan(seed, only, [], has_network=False)
        plan.starts_starved = False
        kinds = ["kill"] * (random.random() < 0.2) + random.choices(_STOPS, k=self._released_roots)
        span = plan.workload.seconds / len(kinds)
        plan.steps = [Step(kind, random.uniform(0, span), random.choice(_CUES)) for kind in kinds]
        if random.random() < 0.3:
            plan.steps.append(Step(random.choice(_STOPS), random.uniform(0, span / 4), None))
        return plan

    def _use_store(self, traits: list[str]) -> None:
        bucket, workload, url = self._bucket, self.plan.workload, f"s3://{BUCKET}/{self._prefix}"
        assert bucket
        self.history.traits = [*workload.traits, *traits]
        if STATE_IN_BUCKET in traits:
            self.history.state = f"{url}state"
        if IN_BUCKET in traits:
            for path in workload.move_to(url):
                bucket.put(self._prefix + path, workload.inputs[path])
            self.history.sinks, self.observer.url = workload.sinks, url
            self.observer.fetch_outputs = lambda: bucket.mirror(f"{self._prefix}out/", Path("out"))

    def _upgrade(self) -> None:
        if self.observer.binary != self._today:
            self.kill_everything()
            self.observer.binary = self._today
            self.observer.ask_status(at_rest=True)
