"""Checks the records of a deployment's machines against every claim."""

import pickle
from collections import Counter
from pathlib import Path

from campaign import summarise
from check_engines import once_runs_once, orphans_stop
from claims import CLAIMS, NEED_BYTES, violations
from deployment.check_machines import MACHINE_CLAIMS
from deployment.client import CHECKPOINT, CONCLUDED
from deployment.evidence import Log, read_logs
from deployment.merging import Run, merge
from record import IN_BUCKET, STATE_IN_BUCKET, Json

# These hold even for a run whose disk was destroyed.
_WITHOUT_AN_END = [orphans_stop, once_runs_once]


def verify(records: list[Path]) -> bool:
    logs, owners = read_logs(records)
    folders = {folder: owners[record] for record in records for folder in sorted(record.glob("runs/*"))}
    runs = {folder: run for folder, home in folders.items() if (run := _load(folder, home))}
    merge(list(runs.values()), owners)
    verdicts = [_judge(run, folder) for folder, run in runs.items()]
    problems = [
        *(
            f"{log.name}, {claim}: {why}"
            for log in logs.values()
            for claim, why in violations(log, MACHINE_CLAIMS).items()
        ),
        *(f"{log.name}, the check crashed: {line['error']}" for log in logs.values() for line in log.of("crash")),
        *(f"{folder}, the client crashed" for folder in folders if _has_crashed(folder)),
    ]
    for problem in problems:
        print(f"VIOLATION {problem}")
    times = [line["time"] for log in logs.values() for line in (log.lines[0], log.lines[-1])]
    summarise(verdicts, max(times) - min(times))
    dealt = Counter(f"{log.role}_{outage.what}" for log in logs.values() for outage in log.outages)
    dealt += Counter(strike["fault"] for log in logs.values() for strike in log.of("strike"))
    print(f"Dealt to {len(logs)} machines: {dealt.total()}:", ", ".join(f"{k} {n}" for k, n in dealt.most_common()))
    print(f"Through the service: {sum(bool(run.history.served) for run in runs.values())}")
    traits = Counter(trait for run in runs.values() for trait in run.history.traits)
    print(f"In object storage: the data of {traits[IN_BUCKET]}, and the state of {traits[STATE_IN_BUCKET]}")
    return bool(runs) and not problems and not any(verdict["violations"] for verdict in verdicts)


def _has_crashed(folder: Path) -> bool:
    return (folder / "client.log").exists() and b"Traceback" in (folder / "client.log").read_bytes()


def _load(folder: Path, home: Log) -> Run | None:
    if (folder / CONCLUDED).exists():
        history, broken = pickle.loads((folder / CONCLUDED).read_bytes())
        return Run(folder.name, home, history, broken, is_concluded=True)
    history = pickle.loads((folder / CHECKPOINT).read_bytes()) if (folder / CHECKPOINT).exists() else None
    if not history or not history.roots:
        return None
    began = history.roots[-1].started
    lost = (outage.time for outage in home.outages if outage.what == "destroyed" and outage.time > began)
    history.roots[-1].ended = min(lost, default=home.lines[-1]["time"]) + 0.001
    return Run(folder.name, home, history, {}, is_concluded=False)


def _judge(run: Run, folder: Path) -> Json:
    history = run.history
    claims = [claim for claim in CLAIMS if claim not in NEED_BYTES] if run.is_concluded else _WITHOUT_AN_END
    broken = run.broken | violations(history, claims)
    if not run.is_concluded and not history.faults_of(frozenset({"root_destroyed"})):
        broken["no_hang"] = "its client never saw it end"
    faults = [fault.kind for fault in history.faults if fault.landed]
    if broken:
        history.save(folder / "history.json")
        print(
            f"VIOLATION run {run.seed} on {run.home.name}, {history.workload}, after {' '.join(faults) or 'no fault'}"
        )
        print(*(f"  {claim}: {why}" for claim, why in broken.items()), f"  kept in {folder}", sep="\n")
    exit_code = history.roots[-1].exit_code if run.is_concluded else None
    return {"workload": history.workload, "faults": faults, "exit_code": exit_code, "violations": broken}
