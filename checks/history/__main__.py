"""Runs the product under faults, and checks what clients see against its promises."""

import argparse
import contextlib
import sys
import tempfile
from pathlib import Path

import store
import upgrade
from campaign import HERE, Campaign
from catalogue import PROGRAMS
from claims import CLAIMS
from deployment import commands
from deployment.check_machines import MACHINE_CLAIMS
from plan import FAULTS
from selftest import self_test

BINARY = HERE.parents[1] / "target/release/offshoot"
_DEPLOYMENTS = "To check a deployment, see `lab --help`, `machine --help` and `verify --help`."


def main() -> int:
    if sys.argv[1:] and sys.argv[1] in commands.NAMES:
        return 0 if commands.main(BINARY) else 1
    parser = argparse.ArgumentParser(prog="python3 checks/history", description=__doc__, epilog=_DEPLOYMENTS)
    parser.add_argument("--runs", type=int, default=200, help="how many runs (default: 200)")
    parser.add_argument("--seed", type=int, default=1, help="the first run's seed; the others count up from it")
    parser.add_argument("--jobs", type=int, default=4, help="runs at once (default: 4)")
    parser.add_argument("--binary", type=Path, default=BINARY)
    parser.add_argument("--only", nargs="+", default=[], choices=PROGRAMS, metavar="PROGRAM", help="only these")
    parser.add_argument("--faults", nargs="+", default=[], choices=FAULTS, metavar="KIND", help="only these")
    parser.add_argument(
        "--upgrade", choices=upgrade.RELEASES, help="this release starts each run, and --binary resumes"
    )
    parser.add_argument("--released-binary", type=Path, help="with --upgrade: a build of it (default: build it)")
    parser.add_argument(
        "--weed", nargs="?", const="weed", type=Path, help="with --upgrade: keep half of the runs in SeaweedFS"
    )
    parser.add_argument("--claims", action="store_true", help="list the claims")
    parser.add_argument("--self-test", action="store_true", help="show that each checker can fail")
    arguments = parser.parse_args()

    if arguments.claims:
        for claim in (*CLAIMS, *MACHINE_CLAIMS):
            print(f"{claim.__name__}: {claim.__doc__}")
        return 0
    if arguments.self_test:
        return 0 if self_test() else 1
    if arguments.runs < 1 or arguments.jobs < 1:
        parser.error("--runs and --jobs must be at least 1")
    if not arguments.binary.is_file():
        parser.error(f"{arguments.binary} doesn't exist: run `cargo build --release -p offshoot`, or give --binary")
    folder = Path(tempfile.mkdtemp(prefix="offshoot-history-")).resolve()
    seeds = range(arguments.seed, arguments.seed + arguments.runs)
    chosen = {"--only": arguments.only, "--faults": arguments.faults}
    selection = [word for option, names in chosen.items() if names for word in (option, *names)]
    campaign = Campaign(arguments.binary.resolve(), seeds, arguments.jobs, folder, selection)
    with contextlib.ExitStack() as stack:
        if arguments.upgrade:
            binary = arguments.released_binary or upgrade.build_release(HERE.parents[1], arguments.upgrade)
            campaign.release, campaign.released = arguments.upgrade, binary.resolve()
            if arguments.weed:
                disk = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="offshoot-store-")))
                campaign.store_port = stack.enter_context(store.on_loopback(arguments.weed, disk))
        if not campaign.run():
            return 1
    folder.rmdir()
    return 0


sys.exit(main())
