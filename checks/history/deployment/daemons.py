"""The command that each role keeps running."""

import json
import os
import socket

from check_standbys import TAKE_OVER_SECONDS
from deployment import site as sites
from deployment.site import Site

_KEY = "history"
# SeaweedFS names sockets in /tmp after its ports, so two stores on one machine need different ones.
_STORE_PORTS = range(8000, 16000, 8)


def command(site: Site) -> list[str]:
    address = socket.gethostbyname(site.name)
    return _store(site, address) if site.role == sites.STORE else [str(site.binary), *_arguments(site, address)]


def store_environment(store: str) -> dict[str, str]:
    endpoint = f"http://{store}:{sites.STORE_PORT}"
    return {"AWS_ACCESS_KEY_ID": _KEY, "AWS_SECRET_ACCESS_KEY": _KEY, "AWS_ENDPOINT_URL": endpoint}


def _arguments(site: Site, address: str) -> list[str]:
    token = f"--token-file={site.token_file}"
    if site.role == sites.ORCHESTRATOR:
        capacity = [f"--capacity={site.capacity}"] if site.capacity else []
        return ["orchestrator", f"--listen={address}:{sites.ORCHESTRATOR_PORT}", token, *capacity]
    if site.role == sites.HOST:
        room = ["--tags=gpu", "--disk=1000GiB", "--engines=200"]
        return ["host", site.orchestrator_url, token, f"--name={site.name}", f"--scratch={site.scratch}", *room]
    serve = [
        *["serve", f"--data={site.service_data}", token, f"--root-address={address}", "--resumes=100"],
        *[f"--orchestrator={site.orchestrator_url}", f"--orchestrator-token-file={site.token_file}"],
    ]
    if site.role == sites.STANDBY:
        tls = [f"--listen={address}:{sites.SERVICE_PORT}", f"--tls-cert={site.tls_cert}", f"--tls-key={site.tls_key}"]
        return [*serve, *tls, f"--state={sites.STANDBY_STATE}", f"--take-over-after={TAKE_OVER_SECONDS}s"]
    # Fewer than the clients, so that faults also find runs in the queue.
    return [*serve, f"--concurrency={max(1, site.jobs * 3 // 4)}"]


def _store(site: Site, address: str) -> list[str]:
    rights = ["Admin", "Read", "Write", "List"]
    product = {"name": _KEY, "credentials": [{"accessKey": _KEY, "secretKey": _KEY}], "actions": rights}
    identities = site.record / "identities.json"
    identities.write_text(json.dumps({"identities": [product, {"name": "anonymous", "actions": rights}]}))
    parts = [f"{part}.port{kind}" for part in ("master", "volume", "filer") for kind in ("", ".grpc")]
    first = _STORE_PORTS[os.getpid() % len(_STORE_PORTS)]
    ports = [f"-{part}={port}" for port, part in enumerate([*parts, "s3.port.grpc"], first)]
    return [
        *[str(site.weed), "server", f"-dir={site.disk}", "-ip=127.0.0.1", *ports, "-master.telemetry=false"],
        *["-master.volumeSizeLimitMB=256", "-volume.max=100", "-s3", f"-s3.config={identities}"],
        *[f"-s3.ip.bind={address}", f"-s3.port={sites.STORE_PORT}", "-s3.port.iceberg=0"],
    ]
