"""Resets and partitions, inside the network namespace that each run has to itself."""

import contextlib
import os
import re
import shutil
import subprocess
from pathlib import Path

ISOLATE = ["unshare", "--net"]


def why_unavailable() -> str | None:
    missing = [name for name in ("unshare", "nsenter", "ip", "nft", "ss") if not shutil.which(name)]
    if os.geteuid() != 0:
        return "they need root"
    if missing:
        return f"they need {', '.join(missing)}"
    probe = subprocess.run([*ISOLATE, "nft", "add table inet probe"], capture_output=True, text=True, check=False)
    return probe.stderr.strip() if probe.returncode else None


def require_own_namespace() -> None:
    if os.readlink("/proc/self/ns/net") == os.readlink(f"/proc/{os.getppid()}/ns/net"):
        raise RuntimeError("network faults need a network namespace of their own")


class Network:
    """Exists only in a private namespace, so that no fault can reach another program's sockets."""

    def __init__(self) -> None:
        require_own_namespace()
        tool("ip", "link", "set", "lo", "up")

    def cap(self, mbit: int) -> None:
        """Makes all the run's processes share one slow link, where the system can."""
        with contextlib.suppress(OSError, subprocess.CalledProcessError):
            tool("tc", *f"qdisc add dev lo root tbf rate {mbit}mbit burst 256kb latency 50ms".split())

    def reset(self, pid: int | None) -> bool:
        """Resets one process's connections, or all of them. Says whether there were any."""
        pairs = _connections(pid) if pid else []
        if pid and not pairs:
            return False
        chosen = " or ".join(f"( sport = :{near} and dport = :{far} )" for near, far in pairs)
        return bool(tool("ss", "--kill", "--tcp", "--no-header", "state", "established", *chosen.split()).strip())

    def cut_off(self, pid: int) -> None:
        """Silently drops a process's packets, both ways.

        On loopback nothing tells its next connection from another process's, so no new ones open until `heal`.
        """
        chain = "chain wire { type filter hook input priority 0; tcp flags & (syn | ack) == syn counter drop; }"
        tool("nft", f"table inet cut {{ {chain}; }}")
        pairs = ", ".join(f"{near} . {far}, {far} . {near}" for near, far in _connections(pid))
        if pairs:
            tool("nft", f"add rule inet cut wire tcp sport . tcp dport {{ {pairs} }} counter drop")

    def heal(self) -> bool:
        """Ends the partition, and says whether it dropped anything."""
        counters = tool("nft", "list table inet cut")
        tool("nft", "delete table inet cut")
        return re.search(r"packets [1-9]", counters) is not None


def tool(*command: str) -> str:
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def _connections(pid: int) -> list[tuple[int, int]]:
    """The local and the remote port of each of a process's connections."""
    held = set()
    with contextlib.suppress(OSError):
        for descriptor in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(OSError):
                held.add(os.readlink(f"/proc/{pid}/fd/{descriptor}"))
    rows = (line.split() for line in Path("/proc/self/net/tcp").read_text().splitlines()[1:])
    ports = ((int(row[1][-4:], 16), int(row[2][-4:], 16)) for row in rows if f"socket:[{row[9]}]" in held)
    return [(near, far) for near, far in ports if far]
