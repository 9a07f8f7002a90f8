"""SeaweedFS, as object storage that also takes requests without keys."""

import contextlib
import json
import random
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

from deployment.bucket import Bucket

LOOPBACK = "127.0.0.1"
_KEY = "history"
# Below the ports that the kernel hands out. SeaweedFS names sockets in /tmp after its ports, so stores must differ.
_PORTS = range(20000, 32000)
# A store binds its ports late. Until then, the UDP port of each number keeps other stores from choosing it.
_reservations: list[socket.socket] = []
_INNER_PORTS = [f"{part}.port{kind}" for part in ("master", "volume", "filer") for kind in ("", ".grpc")]


def command(weed: Path, disk: Path, identities: Path, address: str, port: int) -> list[str]:
    rights = ["Admin", "Read", "Write", "List"]
    product = {"name": _KEY, "credentials": [{"accessKey": _KEY, "secretKey": _KEY}], "actions": rights}
    identities.write_text(json.dumps({"identities": [product, {"name": "anonymous", "actions": rights}]}))
    free = (number for number in _free_ports() if number != port)
    ports = [f"-{part}={next(free)}" for part in [*_INNER_PORTS, "s3.port.grpc"]]
    return [
        *[str(weed), "server", f"-dir={disk}", f"-ip={LOOPBACK}", *ports, "-master.telemetry=false"],
        *["-master.volumeSizeLimitMB=256", "-volume.max=100", "-s3", f"-s3.config={identities}"],
        *[f"-s3.ip.bind={address}", f"-s3.port={port}", "-s3.port.iceberg=0"],
    ]


def environment(host: str, port: int) -> dict[str, str]:
    return {"AWS_ACCESS_KEY_ID": _KEY, "AWS_SECRET_ACCESS_KEY": _KEY, "AWS_ENDPOINT_URL": f"http://{host}:{port}"}


@contextlib.contextmanager
def on_loopback(weed: Path, disk: Path) -> Iterator[int]:
    """Runs a store with an empty bucket, and gives its port."""
    port = next(_free_ports())
    words = command(weed, disk, disk / "identities.json", LOOPBACK, port)
    with subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
        try:
            Bucket(LOOPBACK, port).create()
            yield port
        finally:
            server.kill()


def _free_ports() -> Iterator[int]:
    for port in random.sample(_PORTS, len(_PORTS)):
        with contextlib.suppress(OSError):
            reservation = socket.socket(type=socket.SOCK_DGRAM)
            reservation.bind((LOOPBACK, port))
            _reservations.append(reservation)
            socket.create_server((LOOPBACK, port)).close()
            yield port
