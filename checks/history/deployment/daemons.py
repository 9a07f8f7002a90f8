"""The command that each role keeps running."""

import socket
from pathlib import Path

import store
from deployment import site as sites
from deployment.site import Site


def command(site: Site) -> list[str]:
    address = socket.gethostbyname(site.name)
    if site.role == sites.STORE:
        return store.command(
            Path(site.weed or "weed"), site.disk, site.record / "identities.json", address, sites.STORE_PORT
        )
    return [str(site.binary), *_arguments(site, address)]


def store_environment(host: str) -> dict[str, str]:
    return store.environment(host, sites.STORE_PORT)


def _in_own_folder(site: Site) -> Path:
    """A copy of the token, as an agent that runs as root needs it."""
    folder = site.disk / "key"
    folder.mkdir(mode=0o700, exist_ok=True)
    (folder / "token").write_text(site.token_file.read_text())
    return folder / "token"


def _arguments(site: Site, address: str) -> list[str]:
    token = f"--token-file={site.token_file}"
    if site.role == sites.ORCHESTRATOR:
        capacity = [f"--capacity={site.capacity}"] if site.capacity else []
        return ["orchestrator", f"--listen={address}:{sites.ORCHESTRATOR_PORT}", token, *capacity]
    if site.role == sites.HOST:
        room = ["--tags=gpu", "--disk=1000GiB", "--engines=200"]
        token = f"--token-file={_in_own_folder(site)}"
        return ["host", site.orchestrator_url, token, f"--name={site.name}", f"--scratch={site.scratch}", *room]
    serve = [
        *["serve", f"--data={site.service_data}", token, f"--root-address={address}", "--resumes=100"],
        *[f"--orchestrator={site.orchestrator_url}", f"--orchestrator-token-file={site.token_file}"],
    ]
    # Fewer than the clients, so that faults also find runs in the queue.
    return [*serve, f"--concurrency={max(1, site.jobs * 3 // 4)}"]
