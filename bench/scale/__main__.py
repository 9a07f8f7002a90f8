"""Runs one test, checks its outputs, and prints its figures as JSON."""

import argparse
import json
import sys
import urllib.request
from pathlib import Path

from scale import cases, load, reports, root
from scale.data import Wrong, check_stream
from scale.service import Service


def one_run(options: argparse.Namespace) -> root.Figures:
    case = cases.CASES[options.case](cases.Shape(options.source, options.out, options.size, options.count))
    start = ["resume", options.state] if options.resume else ["run", *case.arguments, "--state", options.state]
    command = [options.binary, *start, "--events", str(options.events), *options.flags.split()]
    figures = root.watch(command, options.timeout)
    case.check()
    return figures | root.summarize(options.events)


def objects(options: argparse.Namespace) -> root.Figures:
    """Every request goes to the URL given, which must allow reading without keys."""
    for seed in options.numbers:
        with urllib.request.urlopen(f"{options.url}/{seed}", timeout=options.timeout) as body:
            check_stream(body, f"object {seed}", options.size, seed, 15)
    return {"right": len(options.numbers)}


def many_runs(options: argparse.Namespace) -> root.Figures:
    service = Service(options.url, options.token_file.read_text().split()[0])
    pace = (options.rate, options.runs, options.held, options.held_rate)
    share = (options.part, options.parts, options.trees_apart, options.start_at)
    work = load.Load(service, options.folder.resolve(), *pace, options.seed, options.timeout, *share)
    return reports.combine([load.measure(work)])


def combine(options: argparse.Namespace) -> root.Figures:
    return reports.combine([json.loads(path.read_text()) for path in options.reports])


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

    check = tests.add_parser("objects", help="check the outputs of objects.flow")
    check.set_defaults(test=objects)
    check.add_argument("url", help="their prefix, as an http:// URL")
    check.add_argument(
        "numbers", type=int, nargs="+", help="which of them, so that several machines can share the work"
    )
    check.add_argument("--size", type=int, required=True)

    many = tests.add_parser("load", help="many runs, through a run service on this machine")
    many.set_defaults(test=many_runs)
    many.add_argument("url")
    many.add_argument("--token-file", type=Path, required=True)
    many.add_argument("--folder", type=Path, required=True, help="for inputs and outputs")
    many.add_argument("--rate", type=float, default=5, help="timed runs a second")
    many.add_argument("--runs", type=int, default=600, help="how many timed runs")
    many.add_argument("--held", type=int, default=1500, help="how many runs stay open meanwhile")
    many.add_argument("--held-rate", type=float, default=15, help="how many of those start, and later end, a second")
    many.add_argument("--seed", type=int, default=1)
    many.add_argument("--parts", type=int, default=1, help="how many services share the load")
    many.add_argument("--part", type=int, default=0, help="which of them this is, from 0")
    many.add_argument("--trees-apart", action="store_true", help="part 0 runs each tree.flow, and nothing else")
    many.add_argument("--start-at", type=float, help="the Unix time at which all of them begin")

    total = tests.add_parser("combine", help="the figures of a load that several services shared")
    total.set_defaults(test=combine)
    total.add_argument("reports", type=Path, nargs="+", help="each one's report.json")
    return parser.parse_args()


if __name__ == "__main__":
    arguments = parse()
    try:
        result = arguments.test(arguments)
    except Wrong as wrong:
        sys.exit(f"wrong: {wrong}")
    print(json.dumps(result))
    sys.exit(1 if result.get("wrong") else 0)
