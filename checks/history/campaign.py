"""Runs many seeds at once, keeps the histories that break a claim, and counts what was tried."""

import json
import shutil
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

import network
from check_endings import STATUSES
from record import Json

HERE = Path(__file__).resolve().parent


@dataclass
class Campaign:
    binary: Path
    seeds: range
    jobs: int
    folder: Path
    # The `--only` and `--faults` options, which a replay needs too.
    selection: list[str]
    # The release that starts each run, if today's binary is only to finish it, and its binary.
    release: str | None = None
    released: Path | None = None
    store_port: int | None = None

    def run(self) -> bool:
        """Says whether every run kept every claim."""
        obstacle = "an upgrade has only stops and kills" if self.released else network.why_unavailable()
        if obstacle:
            print(f"Skipping resets and partitions: {obstacle}.")
        began = time.monotonic()
        verdicts = []
        pool = ThreadPoolExecutor(self.jobs)
        try:
            for done in as_completed([pool.submit(self._try, seed, not obstacle) for seed in self.seeds]):
                verdicts.append(done.result())
                self._announce(verdicts[-1])
        finally:
            pool.shutdown(cancel_futures=True)
        summarise(verdicts, time.monotonic() - began)
        if self.released:
            refused = sum(verdict.get("is_refused", False) for verdict in verdicts)
            print(f"Runs that were refused, and left to their release: {refused}")
        return not any(verdict["violations"] for verdict in verdicts)

    def _try(self, seed: int, isolated: bool) -> Json:
        folder = self.folder / str(seed)
        folder.mkdir()
        command = [sys.executable, str(HERE / "trial.py"), str(self.binary), str(seed), *self.selection]
        if self.released:
            command += [
                f"--release={self.release}",
                f"--released={self.released}",
                f"--store-port={self.store_port or 0}",
            ]
        if isolated:
            command = [*network.ISOLATE, *command, "--network"]
        done = subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False)
        crash: Json = {
            "workload": "unknown",
            "faults": [],
            "exit_code": None,
            "violations": {"check_crashed": done.stderr},
        }
        verdict: Json = crash if done.returncode else json.loads(done.stdout)
        if not verdict["violations"]:
            shutil.rmtree(folder)
        return verdict | {"seed": seed}

    def _announce(self, verdict: Json) -> None:
        if not verdict["violations"]:
            return
        seed = verdict["seed"]
        print(f"VIOLATION seed {seed}, {verdict['workload']}, after {' '.join(verdict['faults']) or 'no fault'}")
        for claim, detail in verdict["violations"].items():
            print(f"  {claim}: {detail}")
        print(f"  kept in {self.folder / str(seed)}")
        mode = (
            [f"--upgrade {self.release} --released-binary {self.released}", *["--weed"] * bool(self.store_port)]
            if self.released
            else []
        )
        print(
            f"  replay: python3 checks/history --runs 1 --seed {seed} --binary {self.binary}",
            *self.selection,
            *mode,
            flush=True,
        )


def summarise(verdicts: list[Json], seconds: float) -> None:
    faults = Counter(kind for verdict in verdicts for kind in verdict["faults"])
    faulty = sum(bool(verdict["faults"]) for verdict in verdicts)
    print(f"{len(verdicts)} runs in {seconds:.0f} s. {faults.total()} faults landed, in {faulty} of them.")
    print(f"Commands thawed: {sum(verdict.get('thaws', 0) for verdict in verdicts)}")
    tables = {
        "Programs": Counter(verdict["workload"] for verdict in verdicts),
        "Faults": faults,
        "Endings": Counter(STATUSES.get(verdict["exit_code"], "other") for verdict in verdicts),
        "Broken claims": Counter(claim for verdict in verdicts for claim in verdict["violations"]),
    }
    for title, counts in tables.items():
        print(f"{title}: {', '.join(f'{name} {count}' for name, count in counts.most_common()) or 'none'}")
    print(f"Runs with violations: {sum(bool(verdict['violations']) for verdict in verdicts)}")
