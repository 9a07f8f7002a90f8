"""Which job starts next. It starts no process and reads no clock."""

from jobs import PHASES, Job

# For a job that has no earlier time. It is then neither first nor last.
_SECONDS_USUAL = 10


class Schedule:
    """Jobs that compile start at once. Of the others the longest goes first, once there is room for it.

    Most tests wait more than they compute, but one with a short lease fails on a machine that is overloaded. So there
    is always room for `slots_min`, and for up to `slots_max` while the load is light.
    """

    def __init__(self, seconds: dict[str, float], slots_min: int, slots_max: int) -> None:
        self._seconds, self._slots_min, self._slots_max = seconds, slots_min, slots_max
        self._waiting: list[Job] = []
        self._running: list[Job] = []
        self._has_passed: dict[str, bool] = {}

    @property
    def is_over(self) -> bool:
        return not self._waiting and not self._running

    @property
    def slots_taken(self) -> int:
        return sum(job.slots for job in self._running if _takes_slots(job))

    def add(self, jobs: list[Job]) -> None:
        self._waiting += jobs
        self._waiting.sort(key=lambda job: -self._seconds.get(job.name, _SECONDS_USUAL))
        phases = {job.name: _rank(job) for job in self._waiting + self._running} | dict.fromkeys(self._has_passed, -1)
        for job in jobs:
            for need in job.needs:
                if need not in phases or phases[need] > _rank(job):
                    raise ValueError(f"{job.name} needs {need}, which is no job of its phase or an earlier one")

    def end(self, job: Job, has_passed: bool) -> None:
        (self._running if job in self._running else self._waiting).remove(job)
        self._has_passed[job.name] = has_passed

    def blocked(self) -> tuple[Job, str] | None:
        """A job that can never start, and the one that it needs."""
        pairs = ((job, need) for job in self._waiting for need in job.needs if self._has_passed.get(need) is False)
        return next(pairs, None)

    def start_next(self, is_load_light: bool) -> Job | None:
        phase = min((_rank(job) for job in self._waiting + self._running if job.phase), default=0)
        ready = (job for job in self._waiting if _rank(job) <= phase and all(map(self._has_passed.get, job.needs)))
        job = next(ready, None)
        if not job or not self._has_room_for(job, is_load_light):
            return None
        self._waiting.remove(job)
        self._running.append(job)
        return job

    def _has_room_for(self, job: Job, is_load_light: bool) -> bool:
        room = self._slots_min if job.phase == "quiet" or not is_load_light else self._slots_max
        return not _takes_slots(job) or not self.slots_taken or self.slots_taken + job.slots <= room


def _rank(job: Job) -> int:
    return PHASES.index(job.phase) if job.phase else -1


def _takes_slots(job: Job) -> bool:
    return _rank(job) > 0
