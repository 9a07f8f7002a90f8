"""Runs one root, and measures it from outside."""

import json
import os
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import Any

from scale.data import require

Figures = dict[str, Any]

PROGRAMS = Path(__file__).parent / "programs"
SHARED_PROGRAMS = Path(__file__).parents[2] / "programs"
SAMPLE_PERIOD_S = 0.1
SAMPLES_PER_WINDOW = 10


def usage(pid: int) -> tuple[float, float]:
    """A process's CPU seconds so far, and its peak resident memory in MiB."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    status = Path(f"/proc/{pid}/status").read_text().splitlines()
    peak_kib = next((int(line.split()[1]) for line in status if line.startswith("VmHWM")), 0)
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), peak_kib / 1024


def watch(command: list[str], timeout_s: float) -> Figures:
    started = time.monotonic()
    samples, peak_mib = [(started, 0.0)], 0.0
    with subprocess.Popen(command) as root:
        while root.poll() is None:
            cpu_s, memory_mib = usage(root.pid)
            samples.append((time.monotonic(), cpu_s))
            peak_mib = max(peak_mib, memory_mib)
            if time.monotonic() - started > timeout_s:
                root.kill()
            time.sleep(SAMPLE_PERIOD_S)
    seconds = time.monotonic() - started
    require(root.returncode == 0, f"the root exited with {root.returncode} after {seconds:.0f} s")
    windows = zip(samples, samples[SAMPLES_PER_WINDOW:], strict=False)
    busiest = max(((end[1] - start[1]) / (end[0] - start[0]) for start, end in windows), default=0)
    return {
        "seconds": round(seconds, 1),
        "root_peak_mib": round(peak_mib),
        "root_cores": round(samples[-1][1] / seconds, 2),
        "root_cores_busiest_second": round(busiest, 2),
    }


def summarize(events_file: Path) -> Figures:
    """A resumed run's engines are counted too, but aren't live together with the dead root's."""
    events = [json.loads(line) for line in events_file.read_text().splitlines() if line.endswith("}")]
    depths: dict[int, int] = {}
    live: set[int] = set()
    at_once = root = 0
    for event in events:
        if event["event"] == "engine_started":
            depths[event["engine"]] = event["depth"]
            if event["depth"] == 1 and event["parent"] != root:
                root, live = event["parent"], set()
            live.add(event["engine"])
            at_once = max(at_once, len(live))
        elif event["event"] in ("engine_finished", "engine_lost"):
            live.discard(event["engine"])
    return {
        "engines": len(depths),
        "engines_at_once": at_once,
        "levels": max(depths.values(), default=0),
        "lost": Counter(event["reason"] for event in events if event["event"] == "engine_lost"),
        "bytes_redone": events[-1]["bytes_redone"],
    }
