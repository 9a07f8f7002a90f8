"""Clients use replicas through one URL while faults strike. What they record is then checked against each promise."""

import argparse
import collections
import itertools
import json
import os
import pickle
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import client
from faults import ALL_FAULTS, ENGINE_FAULTS, FAULTS, RESTORE, ROOT_FAULTS
from fleet import Fleet
from groups import Deployer, Spans
from promises import PROMISES, PROMISES_IF_FORGOTTEN, a_key_gives_one_run, a_once_command_never_starts_twice
from record import Job
from take_overs import TAKE_OVERS, a_replaced_root_stops_within_its_lease
from upgrade import SPANNING_RUNS, Upgrade

_FORGET_KEYS = """
    CREATE FUNCTION forget() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.idempotency_key = NULL; RETURN NEW; END';
    CREATE TRIGGER forget BEFORE UPDATE ON offshoot.runs FOR EACH ROW
        WHEN (NEW.status = 'succeeded') EXECUTE FUNCTION forget()"""


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="checks/replicas", description=__doc__)
    parser.add_argument("--binary", type=lambda text: Path(text).resolve(), required=True)
    parser.add_argument("--seed", type=int, default=1, help="chooses the jobs, and the faults' order and length")
    parser.add_argument("--clients", type=int, default=8)
    parser.add_argument("--faults", nargs="*", choices=ALL_FAULTS, help="by default, all that apply")
    parser.add_argument("--seconds", nargs="+", type=float, default=[1, 5, 14], help="how long a fault may last")
    parser.add_argument("--rounds", type=int, default=1, help="how often each fault strikes")
    parser.add_argument("--orchestrator", action="store_true", help="run engines on hosts, with a standby")
    parser.add_argument("--roots-on-hosts", action="store_true", help="run roots there too")
    parser.add_argument("--later", type=lambda text: Path(text).resolve(), help="upgrade to this binary under load")
    parser.add_argument("--plant", action="store_true", help="make the service forget keys, and pass if that is seen")
    parser.add_argument("--isolated-in", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    options.roots_on_hosts |= any(name in ROOT_FAULTS for name in options.faults or [])
    options.orchestrator |= options.roots_on_hosts
    if options.faults is None:
        usual = FAULTS | ENGINE_FAULTS if options.orchestrator else FAULTS
        options.faults = [] if options.later else list(ALL_FAULTS if options.roots_on_hosts else usual)
    options.orchestrator |= any(name in ENGINE_FAULTS for name in options.faults)
    return options


def draw_job(seed: int, number: int) -> Job:
    draw = random.Random(f"{seed} {number}")
    return Job(
        name=f"job-{number}",
        secret=f"secret-{draw.randbytes(12).hex()}",
        lines=draw.choice([0, 3, 15, 40]),
        upload_bytes=draw.choices([0, 100, 200_000, 5_000_000], [2, 10, 7, 1])[0],
        code=draw.choices([0, 73], [9, 1])[0],
        cancels_after=draw.uniform(0, 3) if draw.random() < 0.25 else None,
        resumes=draw.random() < 0.5,
    )


def strike(fleet: Fleet, options: argparse.Namespace) -> dict[str, Spans]:
    """Gives the spans of time of each fault."""
    draw, spans = random.Random(options.seed), collections.defaultdict(list)
    names = options.faults * options.rounds
    time.sleep(3)
    for name in draw.sample(names, len(names)):
        replica, seconds, began = draw.choice(fleet.replicas), draw.choice(options.seconds), time.time()
        print(f"{time.strftime('%T')} {name}, {replica.name}, {seconds} s", flush=True)
        with ALL_FAULTS[name](fleet, replica):
            time.sleep(seconds)
        spans[name].append((began, time.time()))
        time.sleep(draw.uniform(0, 2))
    return spans


def look_again(fleet: Fleet, jobs: list[Job]) -> None:
    """Asks each replica for every run, once one of them has lost its disk."""

    def ask(job: Job) -> None:
        try:
            job.views += [client.view(f"http://127.0.0.1:{replica.port}", job.ids[0]) for replica in fleet.replicas]
        except client.Trouble as trouble:
            job.trouble = str(trouble)

    with FAULTS["empty-disk"](fleet, fleet.replicas[0]):
        pass
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(ask, [job for job in jobs if not job.trouble]))


def find_leaks(fleet: Fleet, jobs: list[Job]) -> None:
    search = ["grep", "-raoE", "--devices=skip", "secret-[0-9a-f]{24}", str(fleet.folder)]
    found = subprocess.run(search, capture_output=True, text=True, env=os.environ | {"LC_ALL": "C"}).stdout
    for job in jobs:
        job.leaks = [line.split(":")[0] for line in found.splitlines() if line.endswith(job.secret)]


def gather_traces(fleet: Fleet, jobs: list[Job]) -> None:
    deadline = time.monotonic() + (0 if any(job.trouble for job in jobs) else client.PATIENCE_SECONDS)
    while True:
        pages = [json.loads(client.request(f"{fleet.url}/v1/runs"))]
        while pages[-1].get("next"):
            pages.append(json.loads(client.request(f"{fleet.url}/v1/runs?before={pages[-1]['next']}")))
        runs = [run for page in pages for run in page["runs"]]
        are_told = all((job.ids[0], job.views[-1].ending) in fleet.notices for job in jobs if job.views)
        if (are_told and all(run["finished_at"] for run in runs)) or time.monotonic() > deadline:
            break
        time.sleep(0.5)
    for job in jobs:
        job.listed = [run["id"] for run in runs if run["name"] == job.name]
        job.notices = [ending for run_id, ending in fleet.notices if run_id in job.ids[:1]]


def read_ledgers(fleet: Fleet, jobs: list[Job]) -> None:
    for job in jobs:
        ledger = fleet.folder / "ledger" / job.name
        job.effects = ledger.read_bytes().splitlines(keepends=True) if ledger.exists() else []
        cleanings = ledger.with_suffix(".finally")
        job.cleanings = cleanings.read_text().split() if cleanings.exists() else []


def record(options: argparse.Namespace) -> tuple[list[Job], list[Job], list[str]]:
    """Gives the jobs that the database has kept, those whose acceptance it may have lost, and what other runs broke."""
    # Fewer places than clients, so that some runs are always queued.
    places = max(1, options.clients * 3 // 4) + (SPANNING_RUNS + 1 if options.later else 0)
    fleet = Fleet(
        options.binary, options.isolated_in, places, options.orchestrator, bool(options.later), options.roots_on_hosts
    )
    if options.plant:
        fleet.sql(_FORGET_KEYS)
        fleet.forgets_keys = True
    upgrade = Upgrade(fleet, options.later) if options.later else None
    jobs, numbers, is_over = [], itertools.count(), threading.Event()

    def keep_submitting() -> None:
        while not is_over.is_set():
            jobs.append(job := draw_job(options.seed, next(numbers)))
            client.see_through(fleet, job)

    with ThreadPoolExecutor(options.clients + 1) as pool:
        clients = [pool.submit(keep_submitting) for _ in range(options.clients)]
        deployer = Deployer(fleet, options.seed)
        clients.append(pool.submit(deployer.keep_deploying, is_over))
        try:
            if upgrade:
                upgrade.carry_out()
            spans, broken = strike(fleet, options), []
            for take_over in TAKE_OVERS if options.faults else []:
                print(f"{time.strftime('%T')} {take_over.__name__}", flush=True)
                began = time.time()
                broken += [f"{take_over.__name__}: {how}" for how in take_over(fleet)]
                # In the others, no machine wakes.
                if take_over is a_replaced_root_stops_within_its_lease:
                    spans["pause-machine"].append((began, time.time()))
        finally:
            is_over.set()
        for ended in clients:
            ended.result()
    if upgrade and (strays := list(upgrade.a_run_finishes_on_its_release())):
        sys.exit(f"BROKEN a_run_finishes_on_its_release: {strays}")
    lost, pauses = spans[RESTORE], spans["pause-machine"] + spans["pause-host"]
    disorders = deployer.an_older_version_never_follows_a_newer(lost, pauses)
    broken += [f"an_older_version_never_follows_a_newer: {how}" for how in disorders]
    kept = [job for job in jobs if not any(job.sent_at < end and start < job.accepted_at for start, end in lost)]
    for job in kept:
        job.met_faults = bool(options.faults)
        job.met_restore = any(job.sent_at < end and start < job.left_at for start, end in lost)
    print(
        f"{time.strftime('%T')} {len(jobs)} runs, of which a restore may have lost {len(jobs) - len(kept)}", flush=True
    )
    find_leaks(fleet, kept)
    look_again(fleet, kept)
    gather_traces(fleet, kept)
    read_ledgers(fleet, jobs)
    return kept, [job for job in jobs if job not in kept], broken


def check(options: argparse.Namespace) -> bool:
    jobs, forgotten, others = record(options)
    (options.isolated_in / "jobs.pickle").write_bytes(pickle.dumps(jobs + forgotten))
    endings = collections.Counter(job.views[0].ending.status for job in jobs if job.views)
    broken = [(promise, job, how) for job in jobs for promise in PROMISES for how in promise(job)]
    broken += [(promise, job, how) for job in forgotten for promise in PROMISES_IF_FORGOTTEN for how in promise(job)]
    for promise, job, how in broken:
        print(f"BROKEN {promise.__name__}: {job.name} {job.ids[:1]}: {how}")
    for other in others:
        print(f"BROKEN {other}")
    print(f"Endings: {dict(endings)}. Broken promises: {len(broken) + len(others)}")
    if options.plant:
        return {a_key_gives_one_run, a_once_command_never_starts_twice} <= {promise for promise, _, _ in broken}
    return not broken and not others and endings["succeeded"] > 0


def main() -> int:
    options = parse()
    if options.isolated_in:
        return 0 if check(options) else 1
    here, folder = Path(__file__).resolve().parent, tempfile.mkdtemp(prefix="replicas-")
    code = subprocess.call([here.parent / "isolate", sys.executable, here, *sys.argv[1:], f"--isolated-in={folder}"])
    if code:
        print(f"The record, the logs and the disks are in {folder}")
    else:
        shutil.rmtree(folder)
    return code


sys.exit(main())
