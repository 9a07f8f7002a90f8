"""Machines with capped links: a network namespace for each, and one more for the switch that joins them.

The namespaces have no names and no way out. They last as long as our descriptors for them, or a process inside.
"""

import ctypes
import json
import os
import subprocess
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass

from harness.cluster import Machine
from harness.delay_line import CLONE_NEWNET, long_cable
from harness.failure import require

BUCKET = "burst 512kb latency 50ms"
# A prime, so that two connections seldom share a class.
CONNECTION_CLASSES = 1021
# Classic BPF that gives class 1:(2 + (source port + destination port) % CONNECTION_CLASSES), for IPv4 without options.
CLASS_OF_CONNECTION = f"7,40 0 0 34,7 0 0 0,40 0 0 36,12 0 0 0,148 0 0 {CONNECTION_CLASSES},4 0 0 {0x10002},22 0 0 0"


@dataclass(frozen=True)
class Network:
    switch: Sequence[str]
    machines: Sequence[Machine]

    def carried_bytes(self) -> list[int]:
        """For each machine, the greater of what it has sent and what it has received, as the switch counts them."""
        links = json.loads(configure(self.switch, "ip", "-json", "-statistics", "link", "show"))
        counts = {link["ifname"]: link["stats64"] for link in links}
        return [max(counts[port(n)][way]["bytes"] for way in ("rx", "tx")) for n in range(len(self.machines))]


def port(number: int) -> str:
    return f"port{number}"


def address(number: int) -> str:
    return f"192.0.2.{number + 1}"


def hardware_address(number: int) -> str:
    return f"02:00:00:00:00:{number + 1:02x}"


def configure(enter: Sequence[str], *command: str, script: Sequence[str] = ()) -> str:
    lines = "".join(f"{line}\n" for line in script)
    done = subprocess.run([*enter, *command], input=lines, capture_output=True, text=True, check=False)
    require(done.returncode == 0, f"`{command[0]}` failed: {done.stderr.strip()}")
    return done.stdout


def move_to_new_namespace() -> int:
    require(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "can't make a network namespace, which needs root")
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def new_namespace(stack: ExitStack) -> str:
    """Gives the namespace's path. A thread of its own makes it, so that the benchmark stays where it is."""
    with ThreadPoolExecutor(1) as thread:
        descriptor = thread.submit(move_to_new_namespace).result()
    stack.callback(os.close, descriptor)
    return f"/proc/{os.getpid()}/fd/{descriptor}"


def entering(namespace: str) -> list[str]:
    return ["nsenter", f"--net={namespace}"]


def lay_cable(stack: ExitStack, switch: str, namespace: str, number: int, round_trip: float) -> None:
    if round_trip:
        stack.enter_context(long_cable(round_trip / 2, {port(number): switch, "uplink": namespace}))
        line = f"link set {port(number)} up master switch"
    else:
        line = f"link add {port(number)} up master switch type veth peer name uplink netns {namespace}"
    configure(entering(switch), "ip", "-batch", "-", script=[line])


def set_up(namespace: str, number: int, count: int) -> Machine:
    setup = ["link set lo up", f"link set uplink address {hardware_address(number)} up"]
    setup += [f"address add {address(number)}/24 dev uplink"]
    # All namespaces share one small table of learnt neighbours, which an all-to-all would fill. Fixed ones don't count.
    setup += [
        f"neighbour add {address(n)} lladdr {hardware_address(n)} dev uplink" for n in range(count) if n != number
    ]
    configure(entering(namespace), "ip", "-batch", "-", script=setup)
    return Machine(address(number), entering(namespace))


def cap(enter: Sequence[str], device: str, mbit: int) -> None:
    configure(enter, "tc", "-batch", "-", script=[f"qdisc add dev {device} root tbf rate {mbit}mbit {BUCKET}"])


def cap_connections(enter: Sequence[str], device: str, mbit: int) -> None:
    """Only a machine's own end has these. The link's cap is at the switch, on the way to the other machine."""
    rate = f"htb rate {mbit}mbit burst 512kb cburst 512kb quantum 65536"
    classes = [f"class add dev {device} parent 1: classid 1:{2 + n:x} {rate}" for n in range(CONNECTION_CLASSES)]
    classify = f"filter add dev {device} parent 1: bpf bytecode '{CLASS_OF_CONNECTION}'"
    configure(enter, "tc", "-batch", "-", script=[f"qdisc add dev {device} root handle 1: htb", *classes, classify])


@contextmanager
def capped_network(
    rates: Sequence[int | None], round_trip: float = 0, connection_mbit: int | None = None
) -> Iterator[Network]:
    """One machine for each rate, which is its link's Mbit/s in each direction, or None for no cap.

    The first machine is `round_trip` seconds from the others. No connection carries more than `connection_mbit`.
    """
    with ExitStack() as stack:
        hub = new_namespace(stack)
        switch, machines = entering(hub), []
        configure(switch, "ip", "link", "add", "switch", "up", "type", "bridge")
        for number, mbit in enumerate(rates):
            namespace = new_namespace(stack)
            lay_cable(stack, hub, namespace, number, 0 if number else round_trip)
            machines.append(set_up(namespace, number, len(rates)))
            if mbit:
                cap(switch, port(number), mbit)
            if connection_mbit:
                cap_connections(machines[number].enter, "uplink", connection_mbit)
            elif mbit:
                cap(machines[number].enter, "uplink", mbit)
        yield Network(switch, machines)
