"""Runs one seed in the current folder, as a process of its own, and prints its verdict as JSON."""

import argparse
import json
import signal
import threading
import traceback
from pathlib import Path
from random import Random

import processes
import upgrade
from claims import CLAIMS, violations
from faults import Injector
from network import Network
from plan import make_plan
from session import Session
from warm import WarmSession


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("seed", type=int)
    parser.add_argument("--only", nargs="*", default=[])
    parser.add_argument("--faults", nargs="*", default=[])
    parser.add_argument("--network", action="store_true")
    parser.add_argument("--release")
    parser.add_argument("--released")
    parser.add_argument("--store-port", type=int)
    arguments = parser.parse_args()

    # A watcher that dies must not pass for a quiet run.
    crashes: list[str] = []
    threading.excepthook = lambda failure: crashes.extend(traceback.format_exception(failure.exc_value))
    # A shell's background job inherits an ignored Ctrl-C, and would pass that on to the product.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    processes.adopt_orphans()
    network = Network() if arguments.network else None
    binary, seed, only = arguments.binary, arguments.seed, arguments.only
    session: Session
    if arguments.released:
        only = only or upgrade.RELEASES[arguments.release]
        session = upgrade.UpgradeSession(
            arguments.release, arguments.released, binary, seed, only, arguments.store_port
        )
    else:
        plan = make_plan(seed, only, arguments.faults, arguments.network)
        session = (WarmSession if {"warm", "own_orchestrator"} & {*plan.workload.traits} else Session)(binary, plan)
    if network and session.plan.workload.link_mbit:
        network.cap(session.plan.workload.link_mbit)
    try:
        session.start()
        Injector(session, Random(arguments.seed), network).run()
        session.repeat()
    finally:
        session.kill_everything()
    history = session.conclude()
    if crashes:
        raise RuntimeError("".join(crashes))
    broken = violations(history, upgrade.CLAIMS if arguments.released else CLAIMS)
    is_refused = False
    if isinstance(session, upgrade.UpgradeSession):
        is_refused = session.is_refused
        if session.refusal_faults:
            broken["refusal_is_right"] = "; ".join(session.refusal_faults)
    if not broken:
        session.clean_up()
    history.save(Path("history.json"))
    verdict = {
        "workload": history.workload,
        "faults": [fault.kind + "@holder" * fault.on_holder for fault in history.faults],
        "exit_code": history.roots[-1].exit_code,
        "thaws": sum(bool(event.get("thawed")) for event in history.events("command_started")),
        "is_refused": is_refused,
        "violations": broken,
    }
    print(json.dumps(verdict))


if __name__ == "__main__":
    main()
