"""What a run prints, and leaves beside its logs."""

from pathlib import Path

from failures import reason
from jobs import PHASES
from machine import Sample
from running import Ended

# The last lines share this room for their reasons, so that a short end of the output has them all.
_REASONS_CHARACTERS = 1000
_REASON_CHARACTERS_MIN = 160
_END_LINES = 30
_LONGEST_SHOWN = 15
# Shorter jobs can go in any order.
_SECONDS_NOTED_MIN = 15


def tell(ended: Ended, origin: Sample) -> None:
    """Tests and cases are many, so their output is shown only if they fail."""
    verdict = f"FAILED ({ended.fault})" if ended.fault else "passed"
    times = f"from {ended.start.at - origin.at:.0f} s, for {ended.seconds:.1f} s, CPU {ended.cpu_seconds:.1f} s"
    print(f"== {verdict}: {ended.job.name}: {times}")
    if ended.fault:
        print(f"Meanwhile: {ended.end.since(ended.start)}")
    if ended.output and (ended.fault or "/" not in ended.job.name):
        print(ended.output.rstrip("\n"))


def sum_up(jobs: list[Ended], origin: Sample, logs: Path) -> None:
    """A reader may be shown only the end of the output, so failures come last."""
    longest = sorted(jobs, key=lambda it: -it.seconds)
    noted = sorted((it.job.name, it.seconds) for it in jobs if it.seconds >= _SECONDS_NOTED_MIN)
    (logs / "seconds").write_text("".join(f"{seconds:.0f} {name}\n" for name, seconds in noted))
    print("\n== The longest jobs")
    for it in longest[:_LONGEST_SHOWN]:
        print(f"{it.seconds:6.0f} s, until {it.end.at - origin.at:4.0f} s: {it.job.name}")
    print("\n== Phases")
    for phase in PHASES:
        if members := [it for it in jobs if it.job.phase == phase and it.seconds]:
            print(f"{phase}: {_span(members, origin)}")

    failed = [it for it in jobs if it.fault]
    for it in failed:
        if it.output:
            print(f"\n-- The end of {it.job.name}", *it.output.splitlines()[-_END_LINES:], sep="\n")
    print(f"\n== {'Failed' if failed else 'Passed'} in {Sample.take().at - origin.at:.0f} s. The logs are in {logs}.")
    unstarted = [it for it in failed if not it.seconds]
    if unstarted:
        print(f"{len(unstarted)} jobs weren't started, since they need one that failed.")
    _name_failures([it for it in failed if it.seconds])
    print(f"Jobs: {len(jobs) - len(failed)} passed, {len(failed)} failed")


def _name_failures(failed: list[Ended]) -> None:
    room = max(_REASON_CHARACTERS_MIN, _REASONS_CHARACTERS // max(1, sum(len(it.failed_parts) or 1 for it in failed)))
    for it in failed:
        print(f"FAILED {it.job.name} ({it.fault})")
        for part, state in (it.failed_parts or {"": it.end.briefly_since(it.start)}).items():
            if part and not part.startswith(f"test {it.job.name.rpartition('/')[2]} "):
                print(f"    {part}")
            print(f"      {reason(it.output, part)[:room]} [{state}]")


def _span(jobs: list[Ended], origin: Sample) -> str:
    start = min((it.start for it in jobs), key=lambda sample: sample.at)
    end = max((it.end for it in jobs), key=lambda sample: sample.at)
    return (
        f"from {start.at - origin.at:.0f} s to {end.at - origin.at:.0f} s. {len(jobs)} jobs, with "
        f"{sum(it.seconds for it in jobs) / 60:.1f} minutes summed and {sum(it.cpu_seconds for it in jobs) / 60:.1f} "
        f"of CPU. On the machine: {end.since(start)}"
    )
