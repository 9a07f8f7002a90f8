"""Runs the jobs that its standard input declares, side by side, and fails unless each passes. It never retries one."""

import argparse
import shutil
import signal
import sys
import time
from pathlib import Path

import jobs
import report
from machine import CORES, Load, Sample
from running import Ended, Running
from schedule import Schedule

# At most one job starts in each, so that its load is seen before many more have started.
_TURN_SECONDS = 0.1
_LOAD_NOTE_SECONDS = 5


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    parser.add_argument("prefixes", nargs="*", default=[""], metavar="PREFIX", help="only jobs whose names start so")
    parser.add_argument("--list", action="store_true", help="print the jobs' names, and run nothing")
    parser.add_argument("--slots-min", type=int, default=CORES * 5 // 8, help="tests at once on a busy machine")
    parser.add_argument("--slots-max", type=int, default=CORES * 5 // 4, help="tests at once while the load is light")
    return parser.parse_args()


def run(schedule: Schedule, selection: jobs.Selection, logs: Path, origin: Sample) -> list[Ended]:
    running: list[Running] = []
    results: list[Ended] = []
    load, noted = Load(origin), origin

    def conclude(ended: Ended) -> None:
        schedule.end(ended.job, not ended.fault)
        results.append(ended)

    try:
        while not schedule.is_over:
            time.sleep(_TURN_SECONDS)
            now = Sample.take()
            load.note(now)
            for process in list(running):
                if ended := process.poll(now):
                    running.remove(process)
                    conclude(ended)
                    report.tell(ended, origin)
                    if not ended.fault and process.job.declares:
                        schedule.add(selection.extend(process.declared()))
            while blocked := schedule.blocked():
                conclude(Ended(blocked[0], f"it needs {blocked[1]}", now, now))
            if job := schedule.start_next(load.is_light):
                running.append(Running(job, logs, now))
            if now.at - noted.at >= _LOAD_NOTE_SECONDS:
                with (logs / "load").open("a") as file:
                    state = f"{schedule.slots_taken} slots taken, {load.runnable_threads:.0f} threads runnable"
                    print(f"{now.at - origin.at:.0f} s: {state}, {now.since(noted)}", file=file)
                noted = now
            sys.stdout.flush()
    finally:
        for process in running:
            process.kill()
    return results


def main() -> int:
    chosen = options()
    selection = jobs.Selection(chosen.prefixes)
    first = selection.extend(sys.stdin.read())
    if chosen.list:
        print(*(job.name + "/..." * job.declares for job in first), sep="\n")
        return 0
    # Jobs must not inherit an ignored signal, as they would under `nohup` or `&`.
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT):
        signal.signal(number, lambda number, _: sys.exit(128 + number))
    schedule = Schedule(jobs.read_seconds(Path(__file__).parents[1] / "seconds"), chosen.slots_min, chosen.slots_max)
    schedule.add(first)
    logs, origin = Path("target/ci-logs").resolve(), Sample.take()
    shutil.rmtree(logs, ignore_errors=True)
    logs.mkdir(parents=True)
    results = run(schedule, selection, logs, origin)
    report.sum_up(results, origin, logs)
    unmatched = [prefix for prefix in chosen.prefixes if not any(it.job.name.startswith(prefix) for it in results)]
    for prefix in unmatched:
        print(f"No job's name starts with `{prefix}`.")
    return 1 if unmatched or any(it.fault for it in results) else 0


sys.exit(main())
