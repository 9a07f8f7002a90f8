"""SeaweedFS on a machine that the benchmark made, with one bucket."""

import json
import os
import secrets
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

from harness.cluster import Machine
from harness.failure import require
from harness.trial import Trial, temporary_folder

BUCKET = "bench"
KEY = "bench"
RETRY_SECONDS = 0.1
# SeaweedFS names sockets in /tmp after its ports, so two stores must differ even in separate networks.
FIRST_PORTS = range(1100, 7100, 4)
QUICK_ELECTION = ["-master.peers=none", "-master.electionTimeout=1s"]


@dataclass(frozen=True)
class Store:
    machine: Machine
    endpoint: str
    pid: int

    def cpu_seconds(self) -> float:
        user, system = Path(f"/proc/{self.pid}/stat").read_text().rpartition(")")[2].split()[11:13]
        return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")

    @property
    def environment(self) -> list[str]:
        """The words that give a command the store's address and keys."""
        keys = [f"AWS_ACCESS_KEY_ID={KEY}", f"AWS_SECRET_ACCESS_KEY={KEY}"]
        return ["env", *keys, f"AWS_ENDPOINT_URL={self.endpoint}"]

    def try_request(self, path: str, *words: str | Path) -> subprocess.CompletedProcess[bytes]:
        signed = ["--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{KEY}:{KEY}"]
        unhashed = ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        curl = ["curl", "-sSf", "--noproxy", "*", *signed, *unhashed, *words, f"{self.endpoint}/{BUCKET}{path}"]
        return subprocess.run([*self.machine.enter, *curl], capture_output=True, check=False)

    def request(self, path: str, *words: str | Path) -> bytes:
        done = self.try_request(path, *words)
        require(done.returncode == 0, f"the store refused {path}: {done.stderr.decode(errors='replace')}")
        return done.stdout

    def upload(self, folder: Path, prefix: str) -> None:
        for file in folder.iterdir():
            self.request(f"/{prefix}/{file.name}", "-T", file)

    def download(self, prefix: str, folder: Path) -> None:
        """Makes the folder, with every object under the prefix."""
        folder.mkdir()
        listing = ElementTree.fromstring(self.request(f"?prefix={prefix}%2F"))
        for key in (element.text or "" for element in listing.iterfind("{*}Contents/{*}Key")):
            self.request(f"/{key}", "-o", folder / key.removeprefix(f"{prefix}/"))


def insist(trial: Trial, store: Store, path: str, words: Sequence[str]) -> None:
    deadline = time.monotonic() + trial.settings.timeout
    while store.try_request(path, *words).returncode != 0:
        require(time.monotonic() < deadline, "the store didn't start")
        time.sleep(RETRY_SECONDS)


@contextmanager
def object_store(trial: Trial, machine: Machine, is_public: bool = False) -> Iterator[Store]:
    with ExitStack() as stack:
        folder, port = stack.enter_context(temporary_folder(trial.fast)), secrets.choice(FIRST_PORTS)
        user = {"name": KEY, "credentials": [{"accessKey": KEY, "secretKey": KEY}], "actions": ["Admin"]}
        readers = [{"name": "anonymous", "actions": ["Read"]}] if is_public else []
        (folder / "keys.json").write_text(json.dumps({"identities": [user, *readers]}))
        ports = [f"-{part}.port={port + n}" for n, part in enumerate(["s3", "master", "volume", "filer"])]
        limits = ["-master.volumeSizeLimitMB=2000", "-volume.max=100", "-master.telemetry=false", *QUICK_ELECTION]
        weed = ["weed", "server", "-s3", "-s3.config=keys.json", "-dir=.", f"-ip={machine.address}", *ports, *limits]
        quiet = subprocess.DEVNULL
        server = subprocess.Popen(trial.pinned(*machine.enter, *weed), cwd=folder, stdout=quiet, stderr=quiet)
        stack.callback(server.wait)
        stack.callback(server.kill)
        store = Store(machine, f"http://{machine.address}:{port}", server.pid)
        insist(trial, store, "", ["-XPUT"])
        # Version 4.18 takes one object at once, and the next only 15 s after its start.
        for _ in range(2):
            insist(trial, store, "/probe", ["-XPUT", "-d", "x" * 9999])
        yield store
