"""examples/live.flow in a bucket, which ffmpeg plays while an encoder's machine, the ingest machine and the root are lost."""

import os
import re
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from harness.capped_network import Network, capped_network, configure, port
from harness.cluster import Cluster, cluster
from harness.failure import require
from harness.object_store import BUCKET, Store, object_store
from harness.rows import Figure, Row, Samples, limit
from harness.run import Event, Run, start
from harness.settings import REPOSITORY
from harness.trial import Trial

SEGMENTS, SEGMENT_SECONDS, FRAMES_A_SEGMENT = 24, 2, 50
HEIGHTS = [540, 360, 240]
HOSTS, MBIT = 8, 400
# Each fault follows this segment.
ENCODER, INGEST, ROOT = 6, 12, 17


class Viewer:
    """Notes when each segment is first listed, and checks that it is there by then."""

    def __init__(self, store: Store, timeout: float) -> None:
        self.store, self.deadline = store, time.monotonic() + timeout
        self.lags: dict[int, float] = {}

    def until_listed(self, wanted: int, is_going: Callable[[], bool]) -> None:
        while wanted not in self.lags:
            may_come = is_going() and time.monotonic() < self.deadline
            listed, now = self.store.try_request(f"/live/{HEIGHTS[-1]}p/index.m3u8").stdout.decode(), time.monotonic()
            for number in {int(name) for name in re.findall(r"(\d+)\.ts", listed)} - self.lags.keys():
                self.lags[number] = now - number * SEGMENT_SECONDS
                for height in HEIGHTS:
                    self.store.request(f"/live/{height}p/{number}.ts", "-I")
            require(may_come or wanted in self.lags, f"segment {wanted} never came")
            time.sleep(0.03)

    def delay_after(self, fault: int) -> float:
        usual = min(self.lags[number] for number in range(fault - 2, fault + 1))
        return max(self.lags[number] for number in range(fault + 1, fault + 5)) - usual


def starts_of(run: Run, step: str) -> list[Event]:
    return [event for event in run.events("command_started") if step in event["name"].split("/")]


def host_of(run: Run, command: Event) -> str:
    return str(next(engine["host"] for engine in run.engines() if engine["engine"] == command["engine"]))


def tree(pid: int) -> list[int]:
    children = []
    for task in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            children += task.read_text().split()
    return [pid, *(below for child in children for below in tree(int(child)))]


def power_off(network: Network, hosts: Cluster, address: str) -> None:
    """Its link goes first, so that nobody hears of its end."""
    number = [machine.address for machine in network.machines].index(address)
    configure(network.switch, "ip", "link", "set", port(number), "down")
    for pid in tree(hosts.host_pids[number - 1]):
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


def lose_each(trial: Trial) -> Samples:
    with ExitStack() as stack:
        network = stack.enter_context(capped_network([MBIT] * (HOSTS + 2)))
        root, *workers, keeper = network.machines
        store = stack.enter_context(object_store(trial, keeper, is_public=True))
        hosts = stack.enter_context(cluster(trial, root, workers, "--engines", "1"))
        on_root, program = [*root.enter, *store.environment], REPOSITORY / "examples/live.flow"
        values = {"out": f"s3://{BUCKET}/live", "segments": SEGMENTS}
        flags = [*hosts.flags, "--lease", "3s"]
        run = stack.enter_context(start(trial, program, *flags, out=False, prefix=on_root, parameters=values))

        def launch(*command: str | Path) -> subprocess.Popen[bytes]:
            pipe = subprocess.PIPE
            process = subprocess.Popen(trial.pinned(*on_root, *command), stdin=subprocess.DEVNULL, stderr=pipe)
            stack.callback(process.wait)
            stack.callback(process.kill)
            return process

        def is_going() -> bool:
            require(not run.ended.is_set(), run.describe_end())
            return True

        viewer, frames = Viewer(store, trial.settings.timeout), run.folder / "frames"
        viewer.until_listed(1, is_going)
        source = ["-live_start_index", "0", "-i", f"{store.endpoint}/{BUCKET}/live/master.m3u8"]
        player = launch(
            "ffmpeg", "-v", "error", "-xerror", *source, "-map", "0", "-vsync", "0", "-f", "framecrc", frames
        )
        viewer.until_listed(ENCODER, is_going)
        earlier = len(starts_of(run, "encode"))
        victim, *_ = run.wait_for("an encoder started", lambda: starts_of(run, "encode")[earlier:])
        power_off(network, hosts, host_of(run, victim))
        viewer.until_listed(INGEST, is_going)
        ends = [event["outcome"] for event in run.events("command_finished") if event["engine"] == victim["engine"]]
        require(ends[-1] != "succeeded", "the encoder's machine was lost with no work on it")
        power_off(network, hosts, host_of(run, starts_of(run, "ingest")[-1]))
        viewer.until_listed(ROOT, is_going)
        run.kill_root()
        resumed = launch(trial.binary, "resume", run.state, "-q")
        viewer.until_listed(SEGMENTS - 1, lambda: resumed.poll() is None)
        for name, process in ("the run", resumed), ("the player", player):
            said = process.communicate(timeout=trial.settings.timeout)[1].decode()
            require(process.returncode == 0 and (process is resumed or not said), f"{name} complained: {said}")
        pictures = re.findall(r"^#media_type (\d+): video", frames.read_text(), re.MULTILINE)
        counts = [len(re.findall(rf"^{stream},", frames.read_text(), re.MULTILINE)) for stream in pictures]
        require(counts == [SEGMENTS * FRAMES_A_SEGMENT] * len(HEIGHTS), f"the player got {counts} frames")
    return {
        figure.name: viewer.delay_after(fault) for figure, fault in zip(DELAYS, (ENCODER, INGEST, ROOT), strict=True)
    }


DELAYS = [limit("s for an encoder", 3), Figure("s for the ingest"), Figure("s for the root")]
ROWS = [
    Row("kill-channel", "How much later the segments of examples/live.flow come after each loss", lose_each, DELAYS)
]
