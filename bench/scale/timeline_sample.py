"""Prints what this machine has done so far as a line of JSON, twice a second, until it is stopped."""

import json
import os
import socket
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

PERIOD_S = 0.5
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512


def processes() -> dict[tuple[str, str], int]:
    ticks = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            head, _, tail = path.read_text().rpartition(")")
            pid, _, name = head.partition(" (")
            ticks[pid, name] = sum(map(int, tail.split()[11:13]))
    return ticks


def machine(interface: str) -> dict[str, float]:
    ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
    idle, disk_wait, stolen = ticks[3], ticks[4], ticks[7]
    link = Path("/sys/class/net", interface, "statistics")
    disks = [(it / "stat").read_text().split() for it in Path("/sys/block").iterdir() if (it / "device").exists()]
    return {
        "busy": (sum(ticks) - idle - disk_wait - stolen) / TICKS_A_SECOND,
        "idle": idle / TICKS_A_SECOND,
        "disk_wait": disk_wait / TICKS_A_SECOND,
        "stolen": stolen / TICKS_A_SECOND,
        "sent": int((link / "tx_bytes").read_text()),
        "received": int((link / "rx_bytes").read_text()),
        "written": sum(int(it[6]) for it in disks) * SECTOR_BYTES,
    }


def main(interface: str) -> None:
    before, by_name = processes(), Counter[str]()
    while True:
        now = processes()
        for (pid, name), ticks in now.items():
            by_name[name] += ticks - before.get((pid, name), 0)
        before = now
        used = {f"cpu {name}": ticks / TICKS_A_SECOND for name, ticks in by_name.items() if ticks >= TICKS_A_SECOND}
        about = {"time": time.time(), "machine": socket.gethostname(), "cores": os.cpu_count()}
        print(json.dumps(about | machine(interface) | used), flush=True)
        time.sleep(PERIOD_S)


if __name__ == "__main__":
    main(*sys.argv[1:])
