"""Far more runs at once than a service's machines can carry."""

import json
import os
import random
import re
import secrets
import signal
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial
from statistics import median

from harness.cluster import LOOPBACK, Machine, cluster, start_daemon
from harness.failure import require
from harness.processes import children
from harness.rows import Figure, Row, Samples, limit, rate
from harness.run import program_path
from harness.trial import Trial, temporary_folder

HOSTS = 2
LOOK_SECONDS = 0.5


@dataclass(frozen=True)
class Load:
    cores: int
    engines_a_host: int
    count: int
    """How far the median command counts."""
    rest: float
    runs: int
    enough: int
    """This many runs at once keep the machines busy."""


@dataclass(frozen=True)
class Service:
    url: str
    token: str
    pid: int

    def ask(self, path: str, body: object = None) -> str:
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        request = urllib.request.Request(self.url + path, None if body is None else json.dumps(body).encode(), headers)
        with urllib.request.urlopen(request, timeout=600) as answer:
            return str(answer.read().decode())

    def finished(self) -> float:
        counts = re.findall(r"^offshoot_runs_finished_total\S* (\S+)", self.ask("/metrics"), re.MULTILINE)
        return sum(map(float, counts))


def end_roots(pid: int) -> None:
    """They would outlive their service."""
    os.kill(pid, signal.SIGSTOP)
    for process in [*children(pid), pid]:
        with suppress(ProcessLookupError):
            os.kill(process, signal.SIGKILL)


@contextmanager
def service(trial: Trial, load: Load, concurrency: int) -> Iterator[Service]:
    hosts = [Machine(f"127.0.0.{2 + number}", ()) for number in range(HOSTS)]
    with ExitStack() as stack:
        fleet = stack.enter_context(cluster(trial, LOOPBACK, hosts, "--engines", str(load.engines_a_host)))
        folder, token = stack.enter_context(temporary_folder(trial.fast)), secrets.token_hex(24)
        (folder / "key").mkdir()
        (folder / "key/token").write_text(token)
        own = ["--data", str(folder / "data"), "--listen", "127.0.0.1:0", "--token-file", str(folder / "key/token")]
        engines = ["--orchestrator", fleet.flags[1], "--orchestrator-token-file", fleet.flags[3]]
        command = [str(trial.binary), "serve", *own, *engines, "--concurrency", str(concurrency)]
        pid = start_daemon(stack, trial, command, folder / "service.log", "http://")
        stack.callback(end_roots, pid)
        yield Service(re.findall(r"http://[\d.:]+", (folder / "service.log").read_text())[0], token, pid)


def carry(trial: Trial, load: Load, weights: list[float], concurrency: int) -> tuple[float, int, float]:
    """Gives the work that was done in a second, the runs that failed, and the median number of roots."""
    text, roots = program_path("overload").read_text(), []
    with service(trial, load, concurrency) as served, ThreadPoolExecutor(8) as threads:

        def submit(weight: float) -> tuple[str, list[str]]:
            word, count = secrets.token_hex(4), round(load.count * weight)
            values = {"word": word, "count": str(count), "rest": f"{load.rest * weight:.3f}"}
            run = served.ask("/v1/runs", {"program": "p.flow", "files": {"p.flow": text}, "parameters": values})
            return json.loads(run)["id"], [f"{word}{n}-{count}" for n in range(3)]

        began = time.time()
        submitted = list(threads.map(submit, weights))
        while served.finished() < len(weights):
            require(time.time() < began + trial.settings.timeout, "the runs didn't end in time")
            roots.append(len(children(served.pid)))
            time.sleep(LOOK_SECONDS)
        done, ended = [], began
        for weight, (name, lines) in zip(weights, submitted, strict=True):
            run = json.loads(served.ask(f"/v1/runs/{name}"))
            ended = max(ended, run["finished_at"])
            if run["status"] == "succeeded":
                require(served.ask(f"/v1/runs/{name}/stdout").split() == lines, "a run gave a wrong answer")
                done.append(weight)
    return sum(done) / (ended - began), len(weights) - len(done), median(roots or [0])


def measure(trial: Trial, load: Load) -> Samples:
    if not trial.settings.cpus:
        cores = sorted(os.sched_getaffinity(0))[-load.cores :]
        trial = replace(trial, settings=replace(trial.settings, cpus=",".join(map(str, cores))))
    weights = [min(random.lognormvariate(0, 0.7), 5) for _ in range(trial.scaled(load.runs, 12))]
    best, failed, _ = carry(trial, load, weights, load.enough)
    require(failed == 0, "a run failed although few ran at once")
    throughput, failed, roots = carry(trial, load, weights, len(weights))
    return {"runs that failed": failed, "% of the best throughput": 100 * throughput / best, "roots": roots}


FIGURES = [limit("runs that failed", 0), rate("% of the best throughput", 90), Figure("roots")]
ROWS = [
    Row("overload-cores", "300 runs at once on one core, whose hosts offer engines for all of them",
        partial(measure, load=Load(1, 5000, 10_000, 0, 300, 4)), FIGURES),
    Row("overload-engines", "1,500 runs at once for 48 engines",
        partial(measure, load=Load(8, 24, 0, 0.5, 1500, 64)), FIGURES),
]  # fmt: skip
