"""Two network namespaces, NEAR and FAR, between which every packet takes 20 ms, so that a round trip takes 40.

To engines they are two machines, so streams between them are throttled as on a real network. Each packet leaves through
a TUN device and is written to the other one later, which needs root but not netem. The namespaces have no other way
out, and end with the process that holds them.
"""

import ctypes
import fcntl
import os
import queue
import socket
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

NEAR, FAR = "192.0.2.1", "192.0.2.2"
ONE_WAY_SECONDS = 0.02
# Large packets keep this program from being the limit.
PACKET_BYTES = 65000
PACKETS_MAX = 10_000
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
TUNSETOFFLOAD, IFF_TAP, IFF_VNET_HDR, TUN_F_CSUM, TUN_F_TSO4 = 0x400454D0, 0x2, 0x4000, 0x1, 0x2
CLONE_NEWNET = 0x40000000
PLAIN_PORT = 7000


@contextmanager
def delay_line() -> Iterator[tuple[list[str], list[str]]]:
    """Gives the words that run a command at NEAR, and those that run one at FAR."""
    command = [sys.executable, "-P", __file__, "hold"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as holder:
        if not (holder.stdout and (namespaces := holder.stdout.readline().split())):
            raise OSError("can't make network namespaces with TUN devices, which needs root")
        near, far = (["nsenter", f"--net=/proc/{holder.pid}/fd/{namespace}"] for namespace in namespaces)
        yield near, far


def plain_tcp_command(size: int, far: list[str]) -> list[str]:
    """A command for NEAR that sends `size` bytes to FAR, and prints the seconds for that and for connecting."""
    return [sys.executable, "-P", __file__, "send", str(size), *far]


def enter_namespace(address: str) -> tuple[int, int]:
    """Moves this thread to a new namespace, and gives the descriptors of that and of its device."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        sys.exit(1)
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"slow", IFF_TUN | IFF_NO_PI))
    setup = f"""
        link set lo up
        link set slow mtu {PACKET_BYTES} txqueuelen {PACKETS_MAX} up
        address add {address}/24 dev slow"""
    subprocess.run(["ip", "-batch", "-"], input=setup, text=True, check=True)
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY), device


def carry(source: int, target: int, seconds: float = ONE_WAY_SECONDS) -> None:
    travelling: queue.Queue[tuple[float, bytes]] = queue.Queue(PACKETS_MAX)

    def take() -> None:
        while packet := os.read(source, 2 * PACKET_BYTES):
            travelling.put((time.monotonic() + seconds, packet))

    def give() -> None:
        while True:
            due, packet = travelling.get()
            if (early := due - time.monotonic()) > 0:
                time.sleep(early)
            # A device that is not up yet refuses the packet, which is then lost as on a real cable.
            with suppress(OSError):
                os.write(target, packet)

    for work in take, give:
        threading.Thread(target=work, daemon=True).start()


def hold() -> None:
    (near, near_device), (far, far_device) = enter_namespace(NEAR), enter_namespace(FAR)
    carry(near_device, far_device)
    carry(far_device, near_device)
    print(near, far, flush=True)
    sys.stdin.read()


@contextmanager
def long_cable(seconds: float, ends: dict[str, str]) -> Iterator[None]:
    """Joins two namespaces, which `ends` gives by the name of the Ethernet device that each gets."""
    command = [sys.executable, "-P", __file__, "join", str(seconds), *(word for end in ends.items() for word in end)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not (holder.stdout and holder.stdout.readline()):
            raise OSError("can't make TAP devices, which needs root")
        yield


def plug(name: str, namespace: str) -> int:
    """The device passes on a burst of segments as one packet, which keeps this program from being the limit."""
    if ctypes.CDLL(None).setns(os.open(namespace, os.O_RDONLY), CLONE_NEWNET) != 0:
        sys.exit(1)
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TAP | IFF_NO_PI | IFF_VNET_HDR))
    fcntl.ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)
    return device


def join(seconds: float, ends: list[str]) -> None:
    near, far = plug(*ends[:2]), plug(*ends[2:])
    carry(near, far, seconds)
    carry(far, near, seconds)
    print("ready", flush=True)
    sys.stdin.read()


def send_plain(size: int, far: list[str]) -> None:
    with subprocess.Popen([*far, sys.executable, "-P", __file__, "receive"], stdout=subprocess.PIPE) as receiver:
        assert receiver.stdout and receiver.stdout.readline()
        began = time.monotonic()
        connection = socket.create_connection((FAR, PLAIN_PORT))
        round_trip = time.monotonic() - began
        connection.sendall(bytes(size))
        connection.shutdown(socket.SHUT_WR)
        assert int(receiver.stdout.readline()) == size
        print(time.monotonic() - began, round_trip)


def receive_plain() -> None:
    server = socket.create_server((FAR, PLAIN_PORT))
    print("ready", flush=True)
    connection, _ = server.accept()
    buffer = bytearray(1 << 20)
    print(sum(iter(lambda: connection.recv_into(buffer), 0)), flush=True)


if __name__ == "__main__":
    if sys.argv[1] == "hold":
        hold()
    elif sys.argv[1] == "join":
        join(float(sys.argv[2]), sys.argv[3:])
    elif sys.argv[1] == "send":
        send_plain(int(sys.argv[2]), sys.argv[3:])
    else:
        receive_plain()
