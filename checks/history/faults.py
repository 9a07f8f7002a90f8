"""Injects a plan's faults into a session, and records those that land."""

import contextlib
import os
import shutil
import signal
import threading
import time
from collections.abc import Callable
from pathlib import Path
from random import Random

import processes
from network import Network
from record import STATE, Fault, Json
from session import MENDED, Session

JOURNAL = Path(STATE, "journal")
CACHE = Path(".offshoot", "cache")
_ENGINE_WAIT_SECONDS_MAX = 3
_EXIT_FAILED = 1
_EXIT_NO_ENGINE = 3
_EXIT_CANCELLED = 130


class Injector:
    """Each kind of fault is the method of that name."""

    def __init__(self, session: Session, random: Random, network: Network | None) -> None:
        self._session = session
        self._random = random
        self._network = network
        self._lease = session.plan.settings.lease
        self._client = session.observer.client
        self._state = session.history.state
        self._thaws: dict[int, threading.Timer] = {}
        self._healing: threading.Timer | None = None
        # If there are any, the next victims are among these.
        self._holders: list[Json] = []

    def run(self) -> None:
        session = self._session
        if session.plan.starts_starved:
            self._outlast_starvation()
        for step in session.plan.steps:
            if not self._let_it_work(step.wait, step.cue):
                break
            if step.at_holder and not session.wait_until(session.holders, session.plan.workload.seconds):
                break
            self._holders = session.holders() if step.at_holder else []
            getattr(self, step.kind)()
        session.await_root()
        self._await_repairs()
        if session.root.has_failing_step and session.root.exit_code == _EXIT_FAILED:
            MENDED.touch()
            session.resume()
            session.await_root()
        session.finish()
        session.record_remains()

    def kill(self) -> None:
        self._signal("kill", self._victims(1), signal.SIGKILL)

    def wave(self) -> None:
        self._signal("wave", self._victims(self._random.randint(2, 8)), signal.SIGKILL)

    def kill_replacement(self) -> None:
        known = {engine["engine"] for engine in self._session.engines()}

        def newcomers() -> list[Json]:
            return [engine for engine in self._session.engines() if engine["engine"] not in known]

        self.kill()
        self._session.wait_until(newcomers, self._lease)
        time.sleep(self._random.uniform(0, 0.02))
        self._signal("kill_replacement", newcomers()[:1], signal.SIGKILL)

    def kill_parent(self) -> None:
        self._signal("kill", self._parent(), signal.SIGKILL)

    def freeze_parent(self) -> None:
        self._stop("freeze", self._parent(), self._past_the_lease())

    def cut_off_parent(self) -> None:
        self._cut("partition", self._past_the_lease(), self._parent)

    def drain_parent(self) -> None:
        self._signal("sigterm", self._parent(), signal.SIGTERM)

    def kill_guard(self) -> None:
        live = self._session.observer.sample_processes()
        # A command that hasn't reached `exec` yet looks like its guard, and killing it would be its own failure.
        engines = {process.pid for process in live if process.role in ("root", "engine")}
        guards = [process.pid for process in live if process.role == "guard" and process.parent in engines]
        if guards and processes.send(self._random.choice(guards), signal.SIGKILL):
            self._record("kill_guard")

    def sigterm(self) -> None:
        self._signal("sigterm", self._victims(1), signal.SIGTERM)

    def pause(self) -> None:
        self._stop("pause", self._victims(1), self._briefly())

    def freeze(self) -> None:
        self._stop("freeze", self._victims(1), self._past_the_lease())

    def pause_root(self) -> None:
        self._stop("pause_root", [self._root_engine()], self._briefly())
        self._await_repairs()

    def freeze_root(self) -> None:
        self._stop("freeze_root", [self._root_engine()], self._past_the_lease())
        self._await_repairs()

    def reset(self) -> None:
        for victim in self._victims(1):
            if self._network and self._network.reset(victim["pid"]):
                self._record("reset", [victim])

    def reset_all(self) -> None:
        if self._network and self._network.reset(None):
            self._record("reset_all")

    def blink(self) -> None:
        self._cut("blink", self._briefly())
        self._await_repairs()

    def partition(self) -> None:
        self._cut("partition", self._past_the_lease())

    def hand_off(self) -> None:
        parts = [engine["subgraph"].split("/")[0].split("[")[0] for engine in self._victims(1)]
        began = time.time()
        if self._client("hand-off", self._state, self._random.choice(["work", *parts]))[0] == 0:
            self._record("hand_off").time = began

    def drain(self) -> None:
        for victim in self._victims(1):
            if self._client("drain", self._state, str(victim["engine"]))[0] == 0:
                self._record("drain", [victim])
            else:
                # It fails if a `live` command stays, though the rest moves. The signal does just that, and is recorded.
                self._signal("sigterm", [victim], signal.SIGTERM)

    def second_root(self) -> None:
        exit_code = self._client("resume", self._state)[0]
        # It may rightly take over from a root that was just ending.
        if self._session.wait_until(lambda: False, 0.1) and not self._has_finished():
            self._record("second_root").exit_code = exit_code

    def cancel(self) -> None:
        self._cancel("cancel", lambda: self._client("cancel", self._state)[0] == 0)

    def interrupt(self) -> None:
        number = self._random.choice([signal.SIGINT, signal.SIGTERM])
        self._cancel("interrupt", lambda: processes.send(self._session.root.pid, number))

    def kill_root(self) -> None:
        if self._kill_root():
            # Mostly the old engines are still alive when the new root starts.
            time.sleep(self._random.choice([0, 0, 0, self._past_the_lease()]))
            self._session.resume()

    def power_loss(self) -> None:
        if not self._kill_root("power_loss"):
            return
        observer = self._session.observer
        for output in observer.staging_files(observer.ask_status(at_rest=True)):
            with contextlib.suppress(FileNotFoundError):
                self._lose_tail(output["staging"], max(output["acknowledged_bytes"], output.get("needed_bytes") or 0))
        shutil.rmtree(Path(STATE, "scratch"), ignore_errors=True)
        self._session.resume()

    def torn_journal(self) -> None:
        """A record that was being written: the start of a plausible one, noise or zeros."""
        if self._kill_root():
            size = self._random.randint(1, 60)
            tail = self._random.choice([JOURNAL.read_bytes()[-200:][:size], self._random.randbytes(size), bytes(size)])
            with JOURNAL.open("ab") as journal:
                journal.write(tail)
            self._record("torn_journal")
            self._session.resume()

    def shortened_journal(self) -> None:
        if self._kill_root():
            self._record("shortened_journal")
            os.truncate(JOURNAL, JOURNAL.stat().st_size - self._random.randint(1, 60))
            self._session.resume()

    def older_state(self) -> None:
        session = self._session
        if not self._kill_root():
            return
        shutil.copytree(STATE, "older", ignore=shutil.ignore_patterns("scratch"))
        session.resume()
        self._let_it_work(self._random.uniform(0, 1.5 * session.plan.workload.seconds))
        self._kill_root()
        with session.observer.state_lock:
            self._record("older_state")
            os.rename(STATE, f"newer.{len(session.history.roots)}")
            os.rename("older", STATE)
        session.resume()

    def changed_source(self) -> None:
        if not self._kill_root():
            return
        # Until something is saved, a run over the new bytes would be just as right.
        if any(saved.length for saved in self._session.history.acknowledgements):
            Path("source").write_bytes(self._session.plan.workload.inputs["source"][::-1])
            self._record("changed_source")
        self._session.resume()

    def damaged_cache(self) -> None:
        """Some of its files go, lose their ends, or get a wrong byte."""
        files = [Path(folder, name) for folder, _, names in os.walk(CACHE) for name in names]
        for path in self._random.sample(sorted(files), (len(files) + 1) // 2):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                file.seek(self._random.randint(0, path.stat().st_size))
                harms: list[Callable[[], object]] = [path.unlink, file.truncate, lambda: file.write(b"\xff")]
                self._random.choice(harms)()
        if files:
            self._record("damaged_cache")

    def starve(self) -> None:
        if self._kill_root():
            self._session.resume(starved=True)
            self._outlast_starvation()

    def _outlast_starvation(self) -> None:
        self._session.await_root()
        if self._session.root.exit_code == _EXIT_NO_ENGINE:
            self._record("starve")
            self._session.resume()

    def _let_it_work(self, seconds: float, cue: str | None = None) -> bool:
        session = self._session
        needs_engines = session.plan.name != "live_cut"
        session.wait_until(lambda: session.engines() or not needs_engines, _ENGINE_WAIT_SECONDS_MAX)
        session.wait_until(lambda: session.root.events or JOURNAL.exists(), _ENGINE_WAIT_SECONDS_MAX)
        session.wait_until(lambda: False, seconds)
        if cue:
            seen = len(session.history.events(cue))
            session.wait_until(lambda: len(session.history.events(cue)) > seen, session.plan.workload.seconds / 4)
        return session.running and not self._has_finished()

    def _has_finished(self) -> bool:
        return any(event.get("event") == "run_finished" for event in self._session.root.events)

    def _record(self, kind: str, victims: list[Json] | None = None, seconds: float = 0) -> Fault:
        history, now = self._session.history, time.time()
        fault = Fault(kind, now, len(history.roots) - 1, now + seconds, [victim["engine"] for victim in victims or []])
        fault.on_holder = bool(self._holders)
        history.faults.append(fault)
        return fault

    def _victims(self, most: int) -> list[Json]:
        engines = [engine for engine in self._holders or self._session.engines() if not self._is_stopped(engine["pid"])]
        return self._random.sample(engines, min(most, len(engines)))

    def _parent(self) -> list[Json]:
        parents = {engine["parent"] for engine in self._session.engines()}
        return [engine for engine in self._victims(len(self._session.engines())) if engine["engine"] in parents][:1]

    def _root_engine(self) -> Json:
        return {"engine": (len(self._session.history.roots) - 1) * 10**9, "pid": self._session.root.pid}

    def _briefly(self) -> float:
        return self._lease * self._random.uniform(0.02, 0.2)

    def _past_the_lease(self) -> float:
        return self._lease + self._random.uniform(0.1, 0.9)

    def _is_stopped(self, pid: int) -> bool:
        return pid in self._thaws and self._thaws[pid].is_alive()

    def _signal(self, kind: str, victims: list[Json], number: signal.Signals) -> None:
        if hit := [victim for victim in victims if processes.send(victim["pid"], number)]:
            self._record(kind, hit)

    def _stop(self, kind: str, victims: list[Json], seconds: float) -> None:
        for victim in victims:
            if processes.send(victim["pid"], signal.SIGSTOP):
                self._record(kind, [victim], seconds)
                self._thaws[victim["pid"]] = _later(seconds, processes.send, victim["pid"], signal.SIGCONT)

    def _cut(self, kind: str, seconds: float, choose: Callable[[], list[Json]] | None = None) -> None:
        network = self._network
        if self._healing:
            self._healing.join()
        victims = choose() if choose else self._victims(1)
        if not network or not victims:
            return
        network.cut_off(victims[0]["pid"])
        fault = self._record(kind, victims, seconds)

        def heal() -> None:
            if not network.heal():
                self._session.history.faults.remove(fault)

        self._healing = _later(seconds, heal)

    def _await_repairs(self) -> None:
        for repair in [*self._thaws.values(), self._healing]:
            if repair:
                repair.join()

    def _cancel(self, kind: str, deliver: Callable[[], bool]) -> None:
        session = self._session
        if self._healing:
            self._healing.join()
        log, began = self._client("logs", self._state)[1], time.time()
        if not deliver():
            return
        self._record(kind).time = began
        session.await_root()
        if session.root.exit_code == _EXIT_CANCELLED:
            self._await_repairs()
            session.record_remains(log)
            session.resume()

    def _kill_root(self, kind: str = "kill_root") -> bool:
        session = self._session
        hit = processes.send(session.root.pid, signal.SIGKILL)
        if hit:
            self._record(kind, [self._root_engine()])
        if hit and kind == "power_loss":
            session.kill_everything()
        session.await_root()
        return hit

    def _lose_tail(self, path: str, synced: int) -> None:
        size = os.path.getsize(path)
        if size > synced:
            os.truncate(path, self._random.choice([synced, self._random.randrange(synced, size)]))
            self._record("lost_staged_bytes")


def _later(seconds: float, action: Callable[..., object], *arguments: object) -> threading.Timer:
    timer = threading.Timer(seconds, action, arguments)
    timer.start()
    return timer
