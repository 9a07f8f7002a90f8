"""Runs that an earlier release starts and today's binary finishes."""

import os
import re
import subprocess
from pathlib import Path
from random import Random

import changes
import check_endings
import check_engines
import check_outputs
import store
from catalogue import PROGRAMS
from deployment.bucket import Bucket
from deployment.site import BUCKET
from plan import Plan, Step, make_plan
from record import IN_BUCKET, STATE, STATE_IN_BUCKET
from session import MENDED, ROOT_SECONDS_MAX, Session
from workloads import FLOWS, WORKLOADS, Workload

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
_LATER_PROGRAMS = _PROGRAMS + [name for name in PROGRAMS if name not in (*WORKLOADS, "recut")]
# Each release's commit, and the programs that it can run.
RELEASES = {"e4f34fd": _PROGRAMS} | dict.fromkeys(
    ["7c2986b", "c1bc4a6", "25e31cf", "616db0ab", "bf8c07d9"], _LATER_PROGRAMS
)
_BEFORE_0_3 = ("e4f34fd", "7c2986b", "c1bc4a6")
_STORES = [[], [], [], [IN_BUCKET], [STATE_IN_BUCKET], [IN_BUCKET, STATE_IN_BUCKET]]
# One seed in this many takes any program. The others draw again until theirs must resume.
_ANY_PROGRAM_EVERY = 4
_DRAWS_MAX = 100
_EXIT_INVALID = 2
_STOPS = ["kill_root", "kill_root", "power_loss", "cancel", "interrupt"]
_CUES = [None, "output_acknowledged", "output_acknowledged", "engine_finished"]


def build_release(repository: Path, commit: str) -> Path:
    """Builds the released commit, unless this machine has done so before."""
    return Path(subprocess.check_output([repository / "checks/released", commit], text=True).strip())


class UpgradeSession(Session):
    """The release runs the first one or two roots. Today's binary runs the rest, and may be stopped too.

    If it refuses the run, the release must be able to finish it.
    """

    def __init__(
        self, release: str, released: str, binary: str, seed: int, only: list[str], store_port: int | None
    ) -> None:
        random = Random(f"upgrade {seed}")
        self._released, self._today = released, binary
        self._released_roots = random.choice([1, 1, 1, 2])
        self._is_upgraded = False
        self.is_refused = False
        self.refusal_faults: list[str] = []
        for draw in range(_DRAWS_MAX):
            plan = self._plan(seed + (draw << 40), only, random)
            traits = random.choice(_STORES) if store_port and plan.name in WORKLOADS else []
            must_resume = seed % _ANY_PROGRAM_EVERY > 0
            text = _write_for(release, plan.workload, must_resume)
            text += " s3://" * (IN_BUCKET in traits) + " --reuse" * ("reuses" in plan.workload.traits)
            self._changes = changes.used(release, text)
            is_too_new = release in _BEFORE_0_3 and any(
                f"{option}:" in text
                for option in ("checkpoint", "dependency_folders", "retain", "restart", "item_files")
            )
            if not is_too_new and not (must_resume and self._changes):
                break
        self._release, self._prints = release, "stdout()" in text
        self._has_launched_today = False
        super().__init__(released, plan)
        self._prefix = f"{seed}/"
        self._bucket = Bucket(store.LOOPBACK, store_port) if store_port else None
        if store_port and self.plan.name in WORKLOADS:
            os.environ.update(store.environment(store.LOOPBACK, store_port), TMPDIR=os.getcwd())
            self._use_store(traits)

    def start(self) -> None:
        super().start()
        # A slow store may take seconds to record the run, and until then there is nothing to resume.
        self.wait_until(self.observer.fetch_status, ROOT_SECONDS_MAX)

    def resume(self, starved: bool = False) -> None:
        if not self._is_upgraded and (len(self.history.roots) >= self._released_roots or MENDED.exists()):
            self._upgrade_and_resume()
        else:
            super().resume(starved)

    def finish(self) -> None:
        """A run that ended before it could be stopped must still open, and do nothing more."""
        if not self._is_upgraded:
            self._upgrade_and_resume()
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

    def _upgrade_and_resume(self) -> None:
        self.kill_everything()
        self._is_upgraded, self.observer.binary = True, self._today
        self.observer.ask_status(at_rest=True)
        before = self._stored() if self._changes else set()
        super().resume()
        # Any other run that is refused breaks `survives`.
        if self._changes and (named := self._await_refusal()):
            after = self._stored()
            self.refusal_faults += [f"the program doesn't use {name}" for name in sorted(named - self._changes)]
            self.refusal_faults += sorted({f"{path} has changed" for path, _ in after ^ before})
            with self.observer.state_lock:
                self.history.roots.pop()
                self.is_refused, self.observer.binary = True, self._released
            super().resume()

    def _launch(self, arguments: list[str], starved: bool) -> None:
        printed = max((root.stdout_offset + len(root.stdout) for root in self.history.roots), default=0)
        # A file that isn't on record can't be told from a pipe. The first release recorded none, and the others
        # only as they began to print. The second didn't sync that to the disk or the bucket.
        has_lost_power = any(it.kind == "power_loss" for it in self.history.faults)
        is_lossy = self._release == "7c2986b" and (STATE_IN_BUCKET in self.history.traits or has_lost_power)
        is_unrecorded = self._prints and (self._release == "e4f34fd" or printed == 0 or is_lossy)
        may_ask = is_unrecorded and self._is_upgraded and not self._has_launched_today
        self._has_launched_today = self._is_upgraded
        super()._launch(arguments, starved)
        if may_ask and "`--stdout-offset BYTES`" in self._await_objection():
            if Path(f"stdout.{len(self.history.roots) - 1}").read_bytes():
                self.refusal_faults.append("a root printed although it asked for `--stdout-offset`")
            with self.observer.state_lock:
                self.history.roots.pop()
            super()._launch([*arguments, f"--stdout-offset={printed}"], starved)
            self.root.given_stdout_offset = printed

    def _await_refusal(self) -> set[str]:
        """The changes that the latest root names, unless it gets to work."""
        said = self._await_objection()
        return changes.named_in(said) if "Finish it with offshoot 0." in said else set()

    def _await_objection(self) -> str:
        """What the latest root says as it exits with `invalid`, or nothing if it gets to work."""
        self.wait_until(lambda: len(self.root.events) > 1, ROOT_SECONDS_MAX)
        if self._process.poll() != _EXIT_INVALID:
            return ""
        self.observer.read_events()
        return Path(f"stderr.{len(self.history.roots) - 1}").read_text()

    def _stored(self) -> set[tuple[Path, int]]:
        """Each file of the state and the outputs, with a hash of its content."""
        if self._bucket:
            self._bucket.mirror(self._prefix, Path("stored"))
        files = (path for folder in (STATE, "out", "stored") for path in [Path(folder), *Path(folder).rglob("*")])
        return {(path, hash(path.read_bytes())) for path in files if path.is_file()}


def _write_for(release: str, workload: Workload, must_resume: bool) -> str:
    """Spells the program as that release needs it, and gives the text of all its files."""
    text = (workload.inputs.get(str(workload.program)) or workload.program.read_bytes()).decode()
    files = {name: (FLOWS / name).read_text() for name in re.findall(r'^use "(.*)"', text, re.MULTILINE)}
    workload.program = Path(workload.program.name)
    files[str(workload.program)] = text
    for name in files:
        # It changes no graph.
        files[name] = re.sub(r",\s*beside: \[[^]]*\]", "", files[name])
        if release in _BEFORE_0_3:
            files[name] = re.sub(r',\s*emit_when: "\w+"', "", files[name]).replace('"$OFFSHOOT_EMIT"', "/dev/null")
        if release == "e4f34fd" and must_resume:
            # It is what `sh` meant there.
            files[name] = re.sub(r"\bsh\(('''.*?''')", r'exec(["sh", "-ec", \1]', files[name], flags=re.DOTALL)
        workload.inputs[name] = files[name].encode()
    return "\n".join(files.values())
