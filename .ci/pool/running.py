"""One job's process, from its start to its verdict."""

import contextlib
import os
import signal
import subprocess
from collections import deque
from dataclasses import dataclass, field
from pathlib import Path

from failures import FAILED_PART
from jobs import Job
from machine import Sample

# How far back the machine's state is taken when a part of a job fails.
_RECENT_SECONDS = 30


@dataclass(frozen=True)
class Ended:
    job: Job
    # Why it failed, or nothing.
    fault: str
    start: Sample
    end: Sample
    cpu_seconds: float = 0
    output: str = ""
    # The line that names each part that failed, and the machine's state until it was printed.
    failed_parts: dict[str, str] = field(default_factory=dict)

    @property
    def seconds(self) -> float:
        return self.end.at - self.start.at


class Running:
    def __init__(self, job: Job, logs: Path, now: Sample) -> None:
        self.job, self._start = job, now
        self._log, self._declared = logs / f"{job.name}.log", logs / f"{job.name}.jobs"
        self._is_overdue = False
        self._recent = deque([now], _RECENT_SECONDS)
        self._failed_parts: dict[str, str] = {}
        self._bytes_searched = 0
        self._log.parent.mkdir(parents=True, exist_ok=True)
        with self._log.open("ab") as log, (self._declared if job.declares else self._log).open("ab") as out:
            # With `env`, a missing program fails the job and not the pool.
            command = ["env", *job.command]
            self._process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=out, stderr=log, start_new_session=True
            )

    def poll(self, now: Sample) -> Ended | None:
        pid, status, usage = os.wait4(self._process.pid, os.WNOHANG)
        if pid or now.at - self._recent[-1].at >= 1:
            self._note_failed_parts(now)
        if not pid:
            if now.at - self._start.at > self.job.seconds_max:
                self._is_overdue = True
                self.kill()
            return None
        code = self._process.returncode = os.waitstatus_to_exitcode(status)
        output = self._log.read_text(errors="replace")
        if self._is_overdue:
            fault = f"killed after {self.job.seconds_max:.0f} s"
        elif code:
            fault = f"exit status {code}"
        else:
            fault = "" if self.job.prints in output else f"didn't print `{self.job.prints}`"
        return Ended(self.job, fault, self._start, now, usage.ru_utime + usage.ru_stime, output, self._failed_parts)

    def _note_failed_parts(self, now: Sample) -> None:
        with self._log.open("rb") as log:
            log.seek(self._bytes_searched)
            lines = log.read().rpartition(b"\n")[0]
        self._bytes_searched += len(lines)
        for part in FAILED_PART.findall(lines.decode(errors="replace")):
            self._failed_parts[part] = now.briefly_since(self._recent[0])
        self._recent.append(now)

    def declared(self) -> str:
        return self._declared.read_text() if self.job.declares else ""

    def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._process.pid, signal.SIGKILL)
