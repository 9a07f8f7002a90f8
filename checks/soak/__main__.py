"""Plays a live channel fast, with faults, and fails if anything that it keeps grows with its age.

Usage: python3 checks/soak --binary target/release/offshoot --segments 1000000 [-- MORE OPTIONS FOR THE RUN]
"""

import argparse
import itertools
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from camera import newest, segment

HERE = Path(__file__).resolve().parent
SAMPLE_SECONDS = 2
# Small limits, so that all which is bounded by one has reached it early.
LIMITS = ["--memory=64MiB", "--spool=32MiB", "--log-limit=4MiB", "--lease=3s", "--attempts=1000000"]
# A measure may differ by this much between its medians in two thirds of the run.
NOISE_BYTES = 2 << 20
Sample = dict[str, int]


def disk_bytes(*paths: Path) -> int:
    total = 0
    for path in paths:
        with suppress(OSError):
            total += path.stat().st_blocks * 512 + (disk_bytes(*path.iterdir()) if path.is_dir() else 0)
    return total


def memory_bytes(pid: int) -> int:
    with suppress(OSError):
        return sum(int(kib) << 10 for kib in re.findall(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text()))
    return 0


class Channel:
    def __init__(self, args: argparse.Namespace, folder: Path) -> None:
        self.binary, self.size = args.binary.resolve(), args.size
        self.state, self.out = folder / "state", folder / "out"
        values = [f"script={HERE}/camera.py", f"out={self.out}", f"segments={args.segments}", f"size={args.size}"]
        self.root = self.launch("run", str(args.program), *values, f"--state={self.state}", *LIMITS, *args.more)

    def launch(self, *words: str) -> subprocess.Popen[bytes]:
        return subprocess.Popen([self.binary, *words, "-q"], stdin=subprocess.DEVNULL)

    def engines(self) -> dict[str, int]:
        """The process of the root, of the camera's engine and of an encoder's, as far as they can be told just now."""
        asked = subprocess.run([self.binary, "status", self.state, "--json"], capture_output=True, check=False)
        found = {"root": self.root.pid}
        for engine in json.loads(asked.stdout or "{}").get("engines") or []:
            if engine["depth"] > 0 and engine["answered"]:
                is_camera = any(part["name"].startswith("camera") for part in engine["parts"])
                found["camera" if is_camera else "encoder"] = engine["pid"]
        return found

    def strike(self, victim: str) -> bool:
        pid = self.engines().get(victim)
        if pid is not None:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        if victim == "root":
            self.root.wait()
            self.root = self.launch("resume", str(self.state))
        return pid is not None

    def check_playlist(self) -> None:
        listed = (self.out / "list").read_text()
        numbers = [int(name) for name in listed.split()]
        assert numbers == list(range(numbers[0], numbers[-1] + 1)), f"the playlist has a gap: {numbers}"
        for number in numbers:
            try:
                assert (self.out / str(number)).read_bytes() == segment(number, self.size), f"{number} is wrong"
            except FileNotFoundError:
                assert (self.out / "list").read_text() != listed, f"the playlist names {number}, which is missing"

    def sample(self) -> Sample:
        return {f"{name} memory": memory_bytes(pid) for name, pid in self.engines().items()} | {
            "journal": disk_bytes(self.state / "journal", self.state / "ledger"),
            "data": disk_bytes(self.state / "data"),
            "scratch": disk_bytes(self.state / "scratch"),
            "events": disk_bytes(*self.state.glob("events.*")),
            "logs": disk_bytes(*self.state.glob("commands.*")),
            "output": disk_bytes(self.out),
        }


def play(channel: Channel, victims: list[str], fault_every: int) -> dict[int, Sample]:
    """Gives the samples, by the newest segment in the playlist."""
    samples: dict[int, Sample] = {}
    turns, faults, shown = itertools.cycle(victims), 0, -1
    while channel.root.poll() is None:
        before, shown = shown, newest(channel.out / "list")
        assert before <= shown, f"the playlist went back from {before} to {shown}"
        if shown >= 0:
            channel.check_playlist()
            samples[shown] = channel.sample()
            print(json.dumps({"segments": shown, "faults": faults} | samples[shown]), file=sys.stderr, flush=True)
        if victims and shown >= (faults + 1) * fault_every:
            faults += channel.strike(next(turns))
        time.sleep(SAMPLE_SECONDS)
    assert channel.root.returncode == 0, f"the run ended with status {channel.root.returncode}"
    return samples


def report(samples: dict[int, Sample], segments: int) -> bool:
    """Compares each measure's median in the last third with that in the third before. Says whether all are flat."""
    are_flat = True
    print(f"{'':16}{'median MiB by third':>24}{'bytes a segment':>18}")
    for name in sorted({name for sample in samples.values() for name in sample}):
        thirds = [[it.get(name, 0) for at, it in samples.items() if at * 3 // segments == third] for third in range(3)]
        medians = [statistics.median(third or [0]) for third in thirds]
        grows = medians[2] - medians[1] > NOISE_BYTES
        are_flat &= not grows
        shown = "".join(f"{median / 2**20:8.1f}" for median in medians)
        print(f"{name:16}{shown}{(medians[2] - medians[1]) * 3 / segments:18.1f}{'  grows' * grows}")
    return are_flat


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, required=True)
    parser.add_argument("--program", type=Path, default=HERE / "channel.flow")
    parser.add_argument(
        "--segments", type=int, default=1_000_000, help="under 100,000, the limits aren't reached in time"
    )
    parser.add_argument("--size", type=int, default=4096, help="of a segment")
    parser.add_argument("--victims", nargs="*", default=["encoder", "camera"], choices=["encoder", "camera", "root"])
    parser.add_argument("--fault-every", type=int, default=10_000, metavar="SEGMENTS")
    parser.add_argument("more", nargs="*")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="offshoot-soak-", ignore_cleanup_errors=True) as folder:
        channel = Channel(args, Path(folder))
        try:
            samples = play(channel, args.victims, args.fault_every)
        finally:
            channel.root.kill()
        assert newest(channel.out / "list") == args.segments - 1, "the last segment is missing"
    return 0 if report(samples, args.segments) else 1


if __name__ == "__main__":
    sys.exit(main())
