"""Replicas behind one URL, with their database, their store and a webhook."""

import contextlib
import http.server
import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path

from record import Ending
from relay import LOOPBACK, Relay

TOKEN = "0123456789abcdef0123"
DATABASE_PORT = 5432
STORE_PORT = 8333
_ORCHESTRATOR_PORT = 7400
_NOBODY = 65534
_AS_NOBODY = f"setpriv --reuid {_NOBODY} --regid {_NOBODY} --clear-groups"
_START_SECONDS_MAX = 300


def eventually(attempt: Callable[[], object]) -> None:
    deadline = time.monotonic() + _START_SECONDS_MAX
    while True:
        try:
            attempt()
            return
        except (OSError, subprocess.CalledProcessError):
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


class Machine:
    """Has processes and a disk of its own, and restarts its server whenever that ends."""

    def __init__(self, disk: Path, port: int, server: str, mounted_at: str = "/run/disk") -> None:
        self.disk, self.port, self.name = disk, port, disk.name
        self.links: dict[str, Relay] = {}
        self._script = f"""
            mkdir -p {mounted_at} && mount --bind . {mounted_at} && mount -t tmpfs scratch /var/tmp || exit
            cd {mounted_at}; while :; do {server}; sleep 1; done"""
        disk.mkdir()

    def boot(self) -> None:
        words = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child", "bash", "-c", self._script]
        with self.disk.with_suffix(".log").open("a") as log:
            self._power = subprocess.Popen(words, cwd=self.disk, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def kill(self) -> None:
        while self._power.poll() is None:
            self.signal(signal.SIGKILL, b"-c")
            time.sleep(0.02)

    def signal(self, number: int, *verbs: bytes) -> None:
        """Signals those of its processes whose first argument is among `verbs`, or all of them."""
        for pid in self.processes(*verbs):
            with contextlib.suppress(OSError):
                os.kill(pid, number)

    def restart(self, *verbs: bytes) -> None:
        """Stops those, and waits until they have ended."""
        stopped = set(self.processes(*verbs))
        self.signal(signal.SIGTERM, *verbs)
        while stopped & set(self.processes(*verbs)):
            time.sleep(0.1)

    def install(self, binary: Path) -> None:
        self.disk.with_suffix(".new").symlink_to(binary)
        self.disk.with_suffix(".new").rename(self.disk.with_suffix(".program"))

    def processes(self, *verbs: bytes) -> Iterator[int]:
        parents = [self._power.pid]
        for parent in parents:
            with contextlib.suppress(OSError):
                for children in Path(f"/proc/{parent}/task").glob("*/children"):
                    parents += map(int, children.read_text().split())
        for pid in parents[1:]:
            with contextlib.suppress(OSError, IndexError):
                if not verbs or Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[1] in verbs:
                    yield pid

    def replace_disk(self, other: Path) -> None:
        shutil.rmtree(self.disk)
        other.rename(self.disk)


class Fleet:
    orchestrator_options = "--capacity 100"
    host_options = "--tags late"
    # One host is enough for all runs, but not while it has roots that were replaced.
    roots_per_host = 8

    def __init__(
        self,
        binary: Path,
        folder: Path,
        places: int,
        has_orchestrator: bool,
        keeps_releases: bool,
        has_hosted_roots: bool,
    ) -> None:
        self.binary, self.folder = binary, folder
        self.notices: list[tuple[str, Ending]] = []
        self.forgets_keys, self.has_hosted_roots = False, has_hosted_roots
        self.orchestrators: list[Machine] = []
        self.hosts: list[Machine] = []
        self._releases = "--releases releases" if keeps_releases else ""
        (folder / "ledger").mkdir()
        (folder / "key").mkdir(exist_ok=True)
        (folder / "key/token").write_text(TOKEN)
        self._start_store()
        self._start_database()
        eventually(self.probe_store)
        options = f"--webhook {self._start_webhook()} --concurrency {places} "
        if has_orchestrator:
            options += self._start_engines()
        self.replicas = [self._start_replica(number, options) for number in range(3)]
        for replica in self.replicas:
            self.await_replica(replica)
        self.balanced = list(self.replicas)
        self.balancer = Relay(lambda: random.choice(self.balanced).port)
        self.url = f"http://{LOOPBACK}:{self.balancer.port}"

    def await_replica(self, replica: Machine) -> None:
        eventually(lambda: urllib.request.urlopen(f"http://{LOOPBACK}:{replica.port}/", timeout=5).close())

    def leader(self) -> Machine:
        """By the logs. If none leads, any."""
        logs = {machine: machine.disk.with_suffix(".log").read_text() for machine in self.orchestrators}
        return max(logs, key=lambda machine: logs[machine].rfind("leading") > logs[machine].rfind("standing by"))

    def store_port_for(self, link: Relay) -> int:
        return link.port

    def database_port_for(self, link: Relay) -> int:
        return link.port

    def host_for(self, replica: Machine) -> Machine:
        return self.hosts[self.replicas.index(replica) % len(self.hosts)]

    def root_folders(self, machine: Machine, run_id: str) -> list[Path]:
        data = "scratch/roots/runs/*" if machine in self.hosts else "data"
        return list(machine.disk.glob(f"{data}/runs/{run_id}"))

    def sql(self, statement: str) -> None:
        self.database_tool("psql", "-c", statement, "postgres")

    def database_tool(self, tool: str, *words: str) -> bytes:
        return subprocess.check_output([tool, "-h", LOOPBACK, "-U", "test", *words], stderr=subprocess.DEVNULL)

    def probe_store(self) -> None:
        self._ask_store("PUT", "test")
        self._ask_store("PUT", "test/probe", "-f", "-d", "x" * 9999)

    def remove_key_notes(self) -> None:
        listed = self._ask_store("GET", "test?list-type=2&prefix=runs%2F.offshoot%2Fkeys%2F", "-f")
        for name in re.findall("<Key>([^<]*)", listed):
            self._ask_store("DELETE", f"test/{name}", "-f")

    def _ask_store(self, method: str, path: str, *words: str) -> str:
        curl = ["curl", "-sm5", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", "test:test", "-X", method]
        curl += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        return subprocess.check_output([*curl, *words, f"http://{LOOPBACK}:{STORE_PORT}/{path}"], text=True)

    def _start_store(self) -> None:
        # It names sockets in /tmp after its ports.
        server = f"""mount -t tmpfs sockets /tmp
            TMPDIR=/tmp weed server -dir=. -ip={LOOPBACK} -ip.bind={LOOPBACK} -s3 \
            -s3.config=s3.json -s3.port={STORE_PORT} -s3.port.iceberg=0 -master.telemetry=false -master.peers=none \
            -master.volumeSizeLimitMB=256 -volume.max=32 -volume.minFreeSpace=0"""
        self.store = Machine(self.folder / "store", STORE_PORT, server)
        keys = [{"accessKey": "test", "secretKey": "test"}]
        identity = {"name": "test", "credentials": keys, "actions": ["Admin", "Read", "Write", "List"]}
        (self.store.disk / "s3.json").write_text(json.dumps({"identities": [identity]}))
        self.store.boot()

    def _start_database(self) -> None:
        server = f"""chown -R {_NOBODY} .; rm -f postmaster.pid
            [ -e PG_VERSION ] || {_AS_NOBODY} initdb -A trust -U test -E UTF8 --no-locale --no-sync .
            {_AS_NOBODY} postgres -F -D . -h {LOOPBACK} -k ''"""
        self.database = Machine(self.folder / "database", DATABASE_PORT, server)
        self.database.boot()
        eventually(lambda: self.sql("SELECT"))

    def _start_webhook(self) -> str:
        notices = self.notices

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                run = json.loads(self.rfile.read(int(self.headers["content-length"])))
                is_taken = random.random() < 0.9
                if is_taken:
                    notices.append((run["id"], Ending.of(run)))
                self.send_response_only(204 if is_taken else 500)
                self.end_headers()

        server = http.server.ThreadingHTTPServer((LOOPBACK, 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return f"http://{LOOPBACK}:{server.server_port}/"

    def _start_engines(self) -> str:
        """Starts a leader, a standby and two hosts. Gives the options that use them."""
        ports, token = [_ORCHESTRATOR_PORT, _ORCHESTRATOR_PORT + 1], f"'{self.folder}/key/token'"
        url = self.engines_url = "tls://" + ",".join(f"{LOOPBACK}:{port}" for port in ports)
        for number, port in enumerate(ports):
            words = f"orchestrator --listen {LOOPBACK}:{port} --leader-lease s3://test/leader "
            words += self.orchestrator_options
            self.orchestrators.append(self.start_offshoot(f"orchestrator{number}", port, words))
            words = f"host {url} --name host{number} {self.host_options} --scratch scratch {self._releases}"
            words += f" --roots {self.roots_per_host}" if self.has_hosted_roots else ""
            self.hosts.append(self.start_offshoot(f"host{number}", 0, words))
        return f"--orchestrator {url} --orchestrator-token-file {token}" + " --roots-on-hosts" * self.has_hosted_roots

    def start_offshoot(self, name: str, port: int, words: str, mounted_at: str = "/run/disk") -> Machine:
        store = Relay(lambda: STORE_PORT)
        server = f"""AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test AWS_REGION=us-east-1 \
            AWS_ENDPOINT_URL=http://{LOOPBACK}:{self.store_port_for(store)} '{self.folder / name}.program' {words} \
            --token-file '{self.folder}/key/token'"""
        machine = Machine(self.folder / name, port, server, mounted_at)
        machine.links["store"] = store
        machine.install(self.binary)
        machine.boot()
        return machine

    def _start_replica(self, number: int, options: str) -> Machine:
        database, port = Relay(lambda: DATABASE_PORT), 7410 + number
        words = f"""serve --data data --listen {LOOPBACK}:{port} --state s3://test/runs \
            --database postgres://test@{LOOPBACK}:{self.database_port_for(database)}/postgres \
            {options} {self._releases} --resumes 100"""
        # Two have their data at the same path, and one doesn't.
        replica = self.start_offshoot(f"replica{number}", port, words, f"/run/disk{number % 2}")
        replica.links["database"] = database
        return replica
