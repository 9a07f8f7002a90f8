"""The subcommands that check a deployment."""

import argparse
import pickle
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

import network
from deployment import site
from deployment.client import SITE, Client
from deployment.direct_client import DirectClient
from deployment.lab import OUTAGES, Lab
from deployment.machine import Machine
from deployment.service_client import ServiceClient
from deployment.strikes import STRIKES
from deployment.verify import verify

NAMES = ("lab", "machine", "verify", "client")


def main(default_binary: Path) -> bool:
    shared = argparse.ArgumentParser(add_help=False)
    shared.add_argument("--binary", type=_absolute, default=default_binary)
    shared.add_argument("--seed", type=int, default=1, help="fixes the programs, their inputs and their options")
    shared.add_argument("--jobs", type=int, default=4, help="runs at once on each machine that has roots")
    shared.add_argument("--capacity", type=int, help="the orchestrator's")
    shared.add_argument("--strikes", nargs="*", default=list(STRIKES), choices=STRIKES, metavar="KIND")
    shared.add_argument("--strike-every", type=float, default=2.0, metavar="SECONDS", help="on each machine")
    shared.add_argument("--weed", type=_absolute, metavar="PATH", help="SeaweedFS, for object storage")
    parser = argparse.ArgumentParser(prog="python3 checks/history")
    commands = parser.add_subparsers(required=True)

    lab = commands.add_parser("lab", parents=[shared], help="check a deployment of network namespaces")
    lab.add_argument("--seconds", type=float, default=60, help="how long runs start and faults hit")
    lab.add_argument("--outages", nargs="*", default=list(OUTAGES), choices=OUTAGES, metavar="KIND")
    lab.add_argument("--outage-every", type=float, default=6.0, metavar="SECONDS")
    lab.add_argument("--victims", nargs="+", default=site.ROLES, choices=site.ROLES, metavar="ROLE", help="of outages")
    lab.add_argument("--folder", type=Path, help=argparse.SUPPRESS)
    lab.set_defaults(act=_lab)

    machine = commands.add_parser("machine", parents=[shared], help="be one machine of a deployment")
    machine.add_argument("--role", required=True, choices=site.ROLES)
    machine.add_argument("--name", required=True, help="the name or address at which the others reach this machine")
    machine.add_argument("--peers", required=True, nargs="+", help="every machine's, in the same order on each")
    machine.add_argument("--orchestrator", required=True, help="the one among them that has this role")
    machine.add_argument("--store", help="the one that has this role, if any")
    machine.add_argument("--token-file", required=True, type=_absolute)
    machine.add_argument("--disk", required=True, type=_absolute, help="the product's folder")
    machine.add_argument("--record", required=True, type=_absolute, help="the check's folder, which faults must spare")
    machine.add_argument("--until", required=True, type=float, help="the Unix time after which nothing starts")
    machine.set_defaults(act=_machine)

    check = commands.add_parser("verify", help="check the records of all machines")
    check.add_argument("records", nargs="+", type=_absolute)
    check.set_defaults(act=lambda arguments: verify(arguments.records))

    client = commands.add_parser("client")
    client.add_argument("record", type=Path)
    client.add_argument("seed", type=int)
    client.set_defaults(act=_client)

    arguments = parser.parse_args()
    if "binary" in arguments and not arguments.binary.is_file():
        parser.error(f"{arguments.binary} doesn't exist")
    return bool(arguments.act(arguments))


def _absolute(path: str) -> Path:
    return Path(path).resolve()


def _lab(arguments: argparse.Namespace) -> bool:
    if arguments.folder:
        return _lab_in_namespaces(arguments)
    if obstacle := network.why_unavailable():
        sys.exit(f"The lab's machines can't be made: {obstacle}.")
    folder = Path(tempfile.mkdtemp(prefix="offshoot-history-")).resolve()
    if subprocess.call([*network.ISOLATE, "--mount", sys.executable, *sys.argv, f"--folder={folder}"]):
        print(f"The records and the disks are in {folder}")
        return False
    shutil.rmtree(folder)
    return True


def _lab_in_namespaces(arguments: argparse.Namespace) -> bool:
    # As on a real machine, so that unmounting a disk also takes it out of the agents' namespaces.
    subprocess.run(["mount", "--make-rshared", "/"], check=True)
    options = [f"--binary={arguments.binary}", f"--jobs={arguments.jobs}", f"--strike-every={arguments.strike_every}"]
    options += ["--strikes", *arguments.strikes] + [f"--capacity={arguments.capacity}"] * bool(arguments.capacity)
    outages = (arguments.outages, arguments.outage_every, arguments.victims)
    lab = Lab(arguments.folder, arguments.seed, arguments.seconds, *outages, options)
    return verify(lab.run(arguments.weed))


def _machine(arguments: argparse.Namespace) -> bool:
    Machine(site.Site(**{name: value for name, value in vars(arguments).items() if name != "act"})).run()
    return True


def _client(arguments: argparse.Namespace) -> bool:
    own: site.Site = pickle.loads((arguments.record / SITE).read_bytes())
    clients: dict[str, Callable[[site.Site, int], Client]]
    clients = {site.ROOTS: DirectClient, site.SERVICE: ServiceClient}
    clients[own.role](own, arguments.seed).run()
    return True
