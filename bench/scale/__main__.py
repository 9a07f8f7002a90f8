"""Runs one test, checks its outputs, and prints its figures as JSON."""

import argparse
import json
import sys
from pathlib import Path

from scale import cases, root
from scale.data import Wrong


def one_run(options: argparse.Namespace) -> root.Figures:
    case = cases.CASES[options.case](cases.Shape(options.source, options.out, options.size, options.count))
    start = ["resume", options.state] if options.resume else ["run", *case.arguments, "--state", options.state]
    command = [options.binary, *start, "--events", str(options.events), *options.flags.split()]
    figures = root.watch(command, options.timeout)
    case.check()
    return figures | root.summarize(options.events)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scale", description=__doc__)
    parser.add_argument("--binary", default="offshoot")
    parser.add_argument("--flags", default="", help="options for each run, such as --orchestrator and --listen")
    parser.add_argument("--timeout", type=float, default=600, help="seconds after which a run counts as hung")
    tests = parser.add_subparsers(required=True)

    run = tests.add_parser("run", help="one large run")
    run.set_defaults(test=one_run)
    run.add_argument("case", choices=cases.CASES)
    run.add_argument("--size", type=int, default=5 * 10**9, help="the bytes in each stream")
    run.add_argument("--count", type=int, default=8, help="the streams of `forest` and `flat`, or the depth of `deep`")
    run.add_argument("--source", type=Path, required=True, help="a folder for inputs, which are made if missing")
    run.add_argument("--out", type=Path, required=True)
    run.add_argument("--state", required=True)
    run.add_argument("--events", type=Path, required=True)
    run.add_argument("--resume", action="store_true", help="carry on with the run in --state")
    return parser.parse_args()


if __name__ == "__main__":
    arguments = parse()
    try:
        print(json.dumps(arguments.test(arguments)))
    except Wrong as wrong:
        sys.exit(f"wrong: {wrong}")
