"""A network namespace in which every packet to ADDRESS takes 20 ms, so that a round trip takes 40.

The packets leave through a TUN device and are written back later, which needs root but not netem. The namespace has
no way out, and ends with the process that holds it.
"""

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
from contextlib import contextmanager
from pathlib import Path

ADDRESS = "192.0.2.1"
ONE_WAY_SECONDS = 0.02
# Large packets keep this program from being the limit.
PACKET_BYTES = 65000
PACKETS_MAX = 10_000
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
# The rule for local addresses moves behind one that sends our own packets through the device.
SETUP = f"""
link set lo up
link set slow mtu {PACKET_BYTES} txqueuelen {PACKETS_MAX} up
address add {ADDRESS}/32 dev slow
route add {ADDRESS}/32 dev slow table 100
rule add priority 10 iif lo to {ADDRESS} lookup 100
rule add priority 20 lookup local
rule delete priority 0
"""


@contextmanager
def delay_line() -> Iterator[list[str]]:
    """Gives the words that run a command inside the namespace."""
    command = ["unshare", "--net", sys.executable, "-P", __file__, "hold"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not (holder.stdout and holder.stdout.readline()):
            raise OSError("can't make a network namespace with a TUN device, which needs root")
        yield ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]


def plain_tcp_command(size: int) -> list[str]:
    """A command that sends `size` bytes over one connection, and prints the seconds for that and for connecting."""
    return [sys.executable, "-P", __file__, str(size)]


def hold() -> None:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"slow", IFF_TUN | IFF_NO_PI))
    subprocess.run(["ip", "-batch", "-"], input=SETUP, text=True, check=True)
    for setting, value in ("slow/accept_local", "1"), ("slow/rp_filter", "0"), ("all/rp_filter", "0"):
        Path("/proc/sys/net/ipv4/conf", setting).write_text(value)
    travelling: queue.Queue[tuple[float, bytes]] = queue.Queue(PACKETS_MAX)

    def take() -> None:
        while packet := os.read(device, PACKET_BYTES):
            travelling.put((time.monotonic() + ONE_WAY_SECONDS, packet))

    def give() -> None:
        while True:
            due, packet = travelling.get()
            if (early := due - time.monotonic()) > 0:
                time.sleep(early)
            os.write(device, packet)

    for work in take, give:
        threading.Thread(target=work, daemon=True).start()
    print("ready", flush=True)
    sys.stdin.read()


def send_plain(size: int) -> None:
    server = socket.create_server((ADDRESS, 0))
    began = time.monotonic()
    client = socket.create_connection(server.getsockname())
    round_trip = time.monotonic() - began
    threading.Thread(target=client.sendall, args=[bytes(size)], daemon=True).start()
    connection, _ = server.accept()
    buffer = bytearray(1 << 20)
    while size > 0:
        size -= connection.recv_into(buffer)
    print(time.monotonic() - began, round_trip)


if __name__ == "__main__":
    if sys.argv[1] == "hold":
        hold()
    else:
        send_plain(int(sys.argv[1]))
