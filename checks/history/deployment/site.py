"""What one machine of the deployment is told, and where it keeps things."""

import json
import os
from dataclasses import dataclass
from pathlib import Path

from record import Json

ROLES = ("orchestrator", "host", "roots", "service", "store")
ORCHESTRATOR, HOST, ROOTS, SERVICE, STORE = ROLES
ROLES_WITH_CLIENTS = (ROOTS, SERVICE)
ORCHESTRATOR_PORT = 7400
SERVICE_PORT = 7410
WITNESS_PORT = 7420
STORE_PORT = 7430
BUCKET = "history"
LOG = "witness.jsonl"
# Commands find this file on their `PATH`. It loads kit.sh, and points it at the machine's record.
KIT_LOADER = "history-kit.sh"


@dataclass
class Site:
    binary: Path
    role: str
    # Each machine is known by an address or name at which the others reach it.
    name: str
    peers: list[str]
    orchestrator: str
    token_file: Path
    # What the product writes. Faults may drop its unsynced writes, or all of it.
    disk: Path
    # What the check writes. It must survive every fault.
    record: Path
    seed: int
    jobs: int
    # The Unix time after which no run and no strike starts.
    until: float
    strikes: list[str]
    strike_every: float
    capacity: int | None
    # With a machine that has object storage, some runs keep their data or their state there.
    store: str | None
    weed: Path | None

    @property
    def orchestrator_url(self) -> str:
        return f"tls://{self.orchestrator}:{ORCHESTRATOR_PORT}"

    @property
    def service_data(self) -> Path:
        return self.disk / "service"

    @property
    def scratch(self) -> Path:
        return self.disk / "scratch"

    def run_folder(self, seed: int) -> Path:
        return self.disk / "runs" / str(seed)

    def run_record(self, seed: int) -> Path:
        return self.record / "runs" / str(seed)

    def log(self, kind: str, time: float, **fields: object) -> None:
        """One write to a file that is open for appending, so that lines from several threads stay whole."""
        line: Json = {"kind": kind, "time": round(time, 3), **fields}
        with open(self.record / LOG, "ab", buffering=0) as file:
            file.write(json.dumps(line, separators=(",", ":")).encode() + b"\n")


def sync(*paths: Path) -> None:
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)
