"""Runs main_job.flow, checks every byte, and leaves what timeline.py needs in a new folder."""

import argparse
import json
import shlex
import shutil
import socket
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from scale import main_job_work as work

PROGRAM = Path(__file__).parent / "programs/main_job.flow"


def is_right(options: argparse.Namespace, first: int, pack: int) -> bool:
    numbers = range(first + pack, first + options.pieces, options.packs)
    expected = work.package([work.piece(options.seed, number, options.bytes) for number in numbers])
    with (options.scratch / f"out/packages/{first + pack}.pack").open("rb") as file:
        return all(file.read(len(block)) == block for block in expected) and not file.read(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--record", type=Path, required=True, help="a new folder, for the events and the log")
    parser.add_argument("--scratch", type=Path, required=True, help="a new folder, which is removed")
    parser.add_argument("--products", type=int, default=1, help="each of several gets an engine and a pool")
    parser.add_argument("--pieces", type=int, default=400, help="for each product, as are packs and slots")
    parser.add_argument("--packs", type=int, default=160)
    parser.add_argument("--slots", type=int, default=80)
    parser.add_argument("--seconds", type=float, default=5, help="a command's mean work")
    parser.add_argument("--bytes", type=int, default=50_000_000, help="a piece's mean size")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--binary", default="offshoot")
    parser.add_argument("--flags", default="", help="for `offshoot run`")
    options = parser.parse_args()
    options.record.mkdir(parents=True)
    options.scratch.mkdir(parents=True)

    shape = {name: getattr(options, name) for name in ("products", "pieces", "packs", "slots")}
    command = [sys.executable, "-IS", work.__file__, *map(str, (options.seed, options.seconds, options.bytes))]
    values = [f"{name}={value}" for name, value in shape.items()]
    values += [f"work={json.dumps(command)}", f"out={options.scratch}/out"]
    places = [f"--state={options.scratch}/state", f"--events={options.record}/events"]
    began = time.time()
    subprocess.run([options.binary, "run", "-q", PROGRAM, *values, *places, *shlex.split(options.flags)], check=True)
    ended = time.time()

    with ProcessPoolExecutor() as pool:
        for first in range(0, options.products * options.pieces, options.pieces):
            if not all(pool.map(partial(is_right, options, first), range(options.packs))):
                sys.exit("a package is wrong")
    shutil.copy(options.scratch / "out/log", options.record)
    about = {"began": began, "ended": ended, "root": socket.gethostname(), **shape}
    (options.record / "run.json").write_text(json.dumps(about))
    shutil.rmtree(options.scratch)
    print(f"right, in {ended - began:.1f} s")


if __name__ == "__main__":
    main()
