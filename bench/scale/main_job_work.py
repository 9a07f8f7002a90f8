"""The commands of main_job.flow. Each prints one line of JSON on what it did, where and when."""

import hashlib
import json
import random
import socket
import sys
import time
import zlib
from collections.abc import Iterator
from pathlib import Path

BLOCK_BYTES = 1 << 20
ROUNDS_A_SECOND = 4_000_000
"""About what one core does."""
PACKAGE_SHARE = 20


def skew(seed: int, step: str, number: int) -> float:
    """Log-normal with a mean of about 1. The largest are 4 times the mean."""
    return min(4, random.Random(f"{seed} {step} {number}").lognormvariate(-0.32, 0.8))


def piece(seed: int, number: int, mean_bytes: int) -> Iterator[bytes]:
    dice, size = random.Random(f"{seed} {number}"), round(mean_bytes * skew(seed, "size", number))
    for offset in range(0, size, BLOCK_BYTES):
        yield dice.randbytes(min(BLOCK_BYTES, size - offset))


def package(pieces: list[Iterator[bytes]]) -> Iterator[bytes]:
    """The start of each block, with a checksum of every byte so far."""
    checksum = 0
    for blocks in pieces:
        for block in blocks:
            checksum = zlib.crc32(block, checksum)
            yield checksum.to_bytes(4) + block[: len(block) // PACKAGE_SHARE]


def blocks_of(path: Path) -> Iterator[bytes]:
    with path.open("rb") as file:
        while block := file.read(BLOCK_BYTES):
            yield block


def main(seed: str, mean_seconds: str, mean_bytes: str, step: str, number: str, folder: str = "") -> None:
    began = time.time()
    rounds = ROUNDS_A_SECOND * float(mean_seconds) * skew(int(seed), step, int(number))
    hashlib.pbkdf2_hmac("sha256", b"", b"", 1 + round(rounds))
    if step == "build":
        Path(folder).mkdir()
        path, blocks = Path(folder, f"{int(number):07}"), piece(int(seed), int(number), int(mean_bytes))
    else:
        path, blocks = Path(f"{number}.pack"), package([blocks_of(it) for it in sorted(Path().glob("*/*"))])
    with path.open("wb") as file:
        file.writelines(blocks)
    times = {"began": began, "ended": time.time(), "cpu": time.process_time()}
    print(json.dumps({"step": step, "number": int(number), "machine": socket.gethostname(), **times}))


if __name__ == "__main__":
    main(*sys.argv[1:])
