"""An image registry on loopback, with one image: this machine's static busybox, as `echo`."""

import http.client
import io
import json
import platform
import re
import tarfile
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

from harness.checks import sha256
from harness.cluster import LOOPBACK, start_daemon
from harness.failure import require
from harness.trial import Trial, temporary_folder

OCI = "application/vnd.oci.image"
ARCHITECTURES = {"x86_64": "amd64", "aarch64": "arm64"}


def send(address: str, method: str, path: str, body: bytes = b"", kind: str = "application/octet-stream") -> str:
    """Gives the answer's `Location`."""
    with closing(http.client.HTTPConnection(address)) as connection:
        connection.request(method, path, body, {"Content-Type": kind})
        answer = connection.getresponse()
        require(answer.status < 300, f"the registry refused {path}: {answer.read().decode(errors='replace')}")
        return answer.getheader("Location", "")


def push_blob(address: str, kind: str, data: bytes) -> dict[str, object]:
    digest, upload = f"sha256:{sha256([data])}", send(address, "POST", "/v2/echo/blobs/uploads/")
    send(address, "PUT", f"{upload}&digest={digest}", data)
    return {"mediaType": f"{OCI}.{kind}", "digest": digest, "size": len(data)}


def push_echo(address: str) -> str:
    files = io.BytesIO()
    with tarfile.open(fileobj=files, mode="w") as archive:
        archive.add(Path("/bin/busybox").resolve(), "bin/echo")
    layer = push_blob(address, "layer.v1.tar", files.getvalue())
    settings = {
        "os": "linux",
        "architecture": ARCHITECTURES[platform.machine()],
        "config": {"Env": ["PATH=/bin"]},
        "rootfs": {"type": "layers", "diff_ids": [layer["digest"]]},
    }
    config, kind = push_blob(address, "config.v1+json", json.dumps(settings).encode()), f"{OCI}.manifest.v1+json"
    manifest = {"schemaVersion": 2, "mediaType": kind, "config": config, "layers": [layer]}
    send(address, "PUT", "/v2/echo/manifests/1", json.dumps(manifest).encode(), kind)
    return f"{address}/echo:1"


@contextmanager
def echo_image(trial: Trial) -> Iterator[str]:
    """Gives the image's name."""
    with ExitStack() as stack:
        folder = stack.enter_context(temporary_folder(trial.fast))
        listen = {"addr": f"{LOOPBACK.address}:0", "relativeurls": True}
        (folder / "config").write_text(json.dumps({"version": 0.1, "storage": {"inmemory": {}}, "http": listen}))
        log = folder / "registry.log"
        start_daemon(stack, trial, ["docker-registry", "serve", folder / "config"], log, "listening on")
        yield push_echo(re.findall(r"listening on ([\d.:]+)", log.read_text())[0])
