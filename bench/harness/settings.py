"""The command line."""

import argparse
import re
import shlex
from dataclasses import dataclass
from pathlib import Path

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30
MB, GB = 10**6, 10**9
UNITS = {"": 1, "KiB": KIB, "MiB": MIB, "GiB": GIB, "MB": MB, "GB": GB}
BENCH = Path(__file__).resolve().parent.parent
REPOSITORY = BENCH.parent


@dataclass(frozen=True)
class Peer:
    """A shell command that takes turns with a row, and prints some of that row's figures as one JSON object."""

    row: str
    name: str
    command: str


@dataclass(frozen=True)
class Settings:
    names: list[str]
    show_list: bool
    binary: Path
    against: Path | None
    runs: int
    quick: bool
    cpus: str | None
    fast_dir: Path
    disk_dir: Path
    flags: list[str]
    peers: list[Peer]
    timeout: float
    long_size: int
    seeds: int
    first_seed: int
    at_once: int
    room: int


def parse_size(text: str) -> int:
    match = re.fullmatch(r"(\d+(?:\.\d+)?)(|KiB|MiB|GiB|MB|GB)", text)
    if not match:
        raise argparse.ArgumentTypeError(f"{text!r} is not a size such as 20GB or 64MiB")
    return int(float(match[1]) * UNITS[match[2]])


def parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"{text!r} is not a whole number above 0")
    return int(text)


def parse_peer(text: str) -> Peer:
    match = re.fullmatch(r"([\w-]+):([\w-]+)=(.+)", text, re.DOTALL)
    if not match:
        raise argparse.ArgumentTypeError(f"{text!r} is not ROW:NAME=COMMAND")
    return Peer(match[1], match[2], match[3])


def parse_path(text: str) -> Path:
    path = Path(text).resolve()
    if not path.exists():
        raise argparse.ArgumentTypeError(f"{path} doesn't exist")
    return path


def parse_settings() -> Settings:
    parser = argparse.ArgumentParser(prog="python3 bench", description="Measures Offshoot. See bench/README.md.")
    add = parser.add_argument
    add("names", nargs="*", metavar="ROW_OR_GROUP", help="what to measure (default: everything, which takes hours)")
    add("--list", dest="show_list", action="store_true", help="show the rows and their figures")
    add("--binary", type=parse_path, default=REPOSITORY / "target/release/offshoot", help="default: the release build")
    add("--against", type=parse_path, metavar="BINARY", help="another build, which takes turns with --binary")
    add("--runs", type=parse_count, help="repeats of each row (default: 3, or 1 with --quick)")
    add("--quick", action="store_true", help="small inputs and short delays: shows that rows work, and judges nothing")
    add("--cpus", metavar="LIST", help="the cores for the product and the peers, such as 0-11")
    add("--fast-dir", type=parse_path, default="/dev/shm", metavar="DIR", help="memory-backed (default: /dev/shm)")
    add("--disk-dir", type=parse_path, default="/var/tmp", metavar="DIR", help="on a real disk (default: /var/tmp)")
    add("--flags", type=shlex.split, default=[], help="more options for every run, as in --flags='--spares 4'")
    add("--peer", dest="peers", type=parse_peer, action="append", default=[], metavar="ROW:NAME=COMMAND",
        help="a command that takes turns with ROW, and prints its own figures as JSON")  # fmt: skip
    add("--timeout", type=float, metavar="SECONDS", help="for one run (default: 600, or 60 with --quick)")
    add("--long-size", type=parse_size, metavar="SIZE", help="the stream of the rows made for 20 GB (default: 20GB)")
    add("--seeds", type=parse_count, help="seeds in the waits group (default: 30, or 3 with --quick)")
    add("--first-seed", type=parse_count, default=1, help="for splitting the seeds over several sittings (default: 1)")
    add("--at-once", type=parse_count, default=10, help="the most seeds that wait side by side (default: 10)")
    add("--room", type=parse_size, default=60 * GB, metavar="SIZE", help="what seeds may fill of --fast-dir (60GB)")
    options = vars(parser.parse_args())
    defaults = {"runs": (3, 1), "timeout": (600, 60), "long_size": (20 * GB, 2 * GB), "seeds": (30, 3)}
    for name, (full, quick) in defaults.items():
        options[name] = options[name] or (quick if options["quick"] else full)
    return Settings(**options)
