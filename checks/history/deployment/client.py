"""Sees one run through, and carries on from its checkpoint if the machine loses power meanwhile."""

import json
import os
import pickle
import shutil
import signal
import subprocess
import threading
import time
from abc import ABC, abstractmethod
from pathlib import Path
from random import Random

from background import Watchers
from claims import NEED_BYTES, violations
from deployment.bucket import Bucket
from deployment.site import BUCKET, KIT_LOADER, Site, sync
from observer import Observer, parse
from plan import draw_options
from record import IN_BUCKET, STATE_IN_BUCKET, Fault, History, Root, Settings
from workloads import MIB, WORKLOADS, Workload

SITE = "site.pickle"
CHECKPOINT = "checkpoint.pickle"
CONCLUDED = "concluded.pickle"
EXIT_CANCELLED = 130
KILLED = -signal.SIGKILL
# A request that a lost machine took is made again after half of this.
DEADLINE_SECONDS = 90
SILENCE_SECONDS_MAX = DEADLINE_SECONDS + 30
_CANCEL_CHANCE = 0.15
# The store frees what was deleted only much later.
_BUCKET_INPUT_BYTES_MAX = 32 * MIB
# These need all their commands to share a disk.
_ONE_MACHINE_ONLY = {"orphans", "flaky", "onward", "poison"}


class Client(ABC):
    """A subclass says how a root is started and followed."""

    def __init__(self, site: Site, seed: int) -> None:
        self.site = site
        self.seed = seed
        self.record = site.run_record(seed)
        self.random = Random(seed)
        self._saving = threading.RLock()
        site.run_folder(seed).mkdir(exist_ok=True)
        os.chdir(site.run_folder(seed))
        saved = self.record / CHECKPOINT
        self.url = f"s3://{BUCKET}/{seed}/"
        self._bucket = Bucket(site.store or "")
        self._storage = self.draw_storage() if site.store else []
        name, self.workload = self.draw_workload()
        self._sources = self.workload.move_to(self.url) if IN_BUCKET in self._storage else []
        self._cancel_after = self.random.uniform(0, self.workload.seconds)
        self._may_cancel = self.random.random() < _CANCEL_CHANCE and not saved.exists()
        self.history: History = pickle.loads(saved.read_bytes()) if saved.exists() else self._begin(name)
        self.observer = Observer(str(site.binary), self.history, self.workload.secret)
        if IN_BUCKET in self._storage:
            self.observer.url = self.url
            self.observer.fetch_outputs = lambda: self._bucket.mirror(f"{seed}/out/", Path("out"))
        self._known_events = {json.dumps(event) for root in self.history.roots for event in root.events}
        self._moved = time.monotonic()

    @property
    def silence(self) -> float:
        """Seconds since the last new event."""
        return time.monotonic() - self._moved

    @abstractmethod
    def draw_storage(self) -> list[str]:
        """What this run keeps in object storage, as traits."""

    @abstractmethod
    def suits(self, name: str, workload: Workload) -> bool: ...

    @abstractmethod
    def launch(self) -> subprocess.Popen[bytes]:
        """Starts the process whose exit code is the run's, through `spawn`."""

    @abstractmethod
    def read_events(self) -> None: ...

    @abstractmethod
    def follow(self, process: subprocess.Popen[bytes]) -> int | None:
        """Watches the run until it ends, and gives its exit code."""

    @abstractmethod
    def note_ending(self) -> None:
        """Records how things stand once that process has ended."""

    def run(self) -> None:
        crashes: list[BaseException | None] = []
        threading.excepthook = lambda failure: crashes.append(failure.exc_value)
        roots = self.history.roots
        self.observer.sample_outputs()
        if roots and not roots[-1].ended:
            self._end_root(KILLED)
        watchers = Watchers()
        watchers.every(0.05, self.observer.sample_outputs)
        watchers.every(0.2, self.save)
        while not roots or self.goes_on():
            self._end_root(self.follow(self.launch()))
        watchers.stop()
        if crashes:
            raise RuntimeError(crashes)
        self._conclude()

    def goes_on(self) -> bool:
        root = self.history.roots[-1]
        return root.exit_code in (KILLED, EXIT_CANCELLED) and not root.hung

    def spawn(self, arguments: list[str]) -> subprocess.Popen[bytes]:
        self.history.roots.append(Root(0, time.time()))
        self.save()
        with open(self.file("stdout"), "wb") as out, open(self.file("stderr"), "wb") as err:
            return subprocess.Popen([self.site.binary, *arguments], stdin=subprocess.PIPE, stdout=out, stderr=err)

    def file(self, name: str) -> Path:
        """One of the latest root's files. They are in the record, so a power loss takes nothing from them."""
        return self.record / f"{name}.{len(self.history.roots) - 1}"

    def take_new_events(self, lines: list[bytes]) -> None:
        keys = {json.dumps(parse(line) or {"unreadable": repr(line)}): line for line in lines}
        fresh = [line for key, line in keys.items() if key not in self._known_events]
        self._known_events.update(keys)
        self.observer.take_events(fresh)
        if fresh:
            self._moved = time.monotonic()

    def takes_turn_to_cancel(self) -> bool:
        """True at most once, at the moment that was drawn for this run."""
        is_due = self._may_cancel and time.time() > self.history.roots[-1].started + self._cancel_after
        self._may_cancel &= not is_due
        return is_due

    def note_fault(self, kind: str, began: float) -> None:
        self.history.faults.append(Fault(kind, began, len(self.history.roots) - 1, began))

    def save(self) -> None:
        with self._saving:
            _replace(self.record / CHECKPOINT, self.history)

    def draw_workload(self) -> tuple[str, Workload]:
        names = [name for name in WORKLOADS if name not in _ONE_MACHINE_ONLY]
        while True:
            name = self.random.choices(names, [WORKLOADS[name][1] for name in names])[0]
            workload = WORKLOADS[name][0](self.random)
            fits = IN_BUCKET not in self._storage or sum(map(len, workload.inputs.values())) < _BUCKET_INPUT_BYTES_MAX
            if fits and self.suits(name, workload):
                return name, workload

    def _begin(self, name: str) -> History:
        random, workload = self.random, self.workload
        settings = Settings(random.choice([2.0, 3.0]), random.choice([64, 256]) * MIB, 50, random.random() < 0.25)
        traits = workload.traits + ["shares_capacity"] * bool(self.site.capacity) + self._storage
        if self._storage:
            self._bucket.create()
        for source in self._sources:
            self._bucket.put(f"{self.seed}/{source}", workload.inputs[source])
        program = workload.lay_out(f"run={self.seed}; . {KIT_LOADER}")
        inputs = [Path(name) for name in workload.inputs]
        sync(*inputs, *{path.parent for path in inputs}, Path(), Path(".."))
        options = [*draw_options(random, workload, settings), f"--deadline={DEADLINE_SECONDS}s"]
        return History(name, settings, workload.sinks, traits, program + options, workload.rules)

    def _end_root(self, exit_code: int | None) -> None:
        root, now = self.history.roots[-1], time.time()
        root.exit_code = exit_code
        self.note_ending()
        root.ended = now
        self.save()

    def _conclude(self) -> None:
        """Checks the claims that need the outputs' bytes, which are too many to keep."""
        history = self.history
        if STATE_IN_BUCKET in self._storage and self.workload.secret:
            self._bucket.mirror(history.state.removeprefix(f"s3://{BUCKET}/") + "/", Path("state-in-bucket"))
        self.observer.look_for_secret(Path(), self.record)
        self.observer.conclude(self.workload.oracle, [root.stdout for root in history.roots])
        broken = violations(history, NEED_BYTES)
        history.found, history.expected.files = {}, {}
        for root in history.roots:
            root.stdout = b""
        if history.served:
            history.served.followed = None
        _replace(self.record / CONCLUDED, (history, broken))
        (self.record / CHECKPOINT).unlink()
        if not broken and not history.roots[-1].hung:
            shutil.rmtree(self.site.run_folder(self.seed))
            if self._storage:
                self._bucket.remove(f"{self.seed}/")
            for path in [*self.record.glob("stdout.*"), *self.record.glob("events.*")]:
                path.unlink()


class LocalClient(Client):
    """Follows a run on its own machine, and sometimes cancels it."""

    @abstractmethod
    def cancel(self) -> None: ...

    def follow(self, process: subprocess.Popen[bytes]) -> int | None:
        root, self._moved, status_due = self.history.roots[-1], time.monotonic(), 0.0
        while process.poll() is None:
            time.sleep(0.02)
            self.read_events()
            if root.events and time.monotonic() > status_due:
                self.observer.ask_status()
                status_due = time.monotonic() + 0.3
            if self.takes_turn_to_cancel():
                self.cancel()
            if self.silence > SILENCE_SECONDS_MAX:
                root.hung = True
                self.observer.ask_status()
                process.kill()
        return process.returncode


def _replace(path: Path, value: object) -> None:
    draft = path.with_suffix(".draft")
    draft.write_bytes(pickle.dumps(value))
    draft.replace(path)
