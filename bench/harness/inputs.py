"""Fresh inputs. Nothing is seeded, so no two invocations see the same data."""

import os
import random
from functools import partial
from pathlib import Path

from harness.parallel import parallel
from harness.settings import MIB

PIECE_BYTES = 8 * MIB
LINE_BYTES = 50
LINES_PER_PIECE = 100_000
FILES_PER_FOLDER = 1000


def write_at(path: Path, offset: int, data: bytes) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)


def write_random_piece(path: Path, size: int, offset: int) -> None:
    write_at(path, offset, os.urandom(min(PIECE_BYTES, size - offset)))


def settled(path: Path) -> Path:
    """Syncs an input, so that writing it back doesn't slow the run that reads it."""
    with path.open("rb") as file:
        os.fsync(file.fileno())
    return path


def random_file(path: Path, size: int) -> Path:
    path.touch()
    parallel(partial(write_random_piece, path, size), range(0, size, PIECE_BYTES))
    return settled(path)


def tree_folder(folder: Path, size: int) -> Path:
    """The four files that tree.flow reads, with `size` bytes in all."""
    folder.mkdir()
    for number in range(4):
        random_file(folder / f"{number}.bin", size // 4)
    return folder


def write_log_piece(path: Path, lines: int, first: int) -> None:
    numbers = range(first, min(first + LINES_PER_PIECE, lines))
    chance = random.Random()
    levels = chance.choices(["DEBUG", "INFO ", "WARN ", "ERROR"], weights=[10, 80, 7, 3], k=len(numbers))
    text = "".join(
        f"{number:010} {level} compile unit {chance.getrandbits(64):016x} ok\n"
        for number, level in zip(numbers, levels, strict=True)
    )
    write_at(path, first * LINE_BYTES, text.encode())


def log_file(path: Path, lines: int) -> Path:
    """Lines of 50 bytes, about a tenth of them DEBUG, at random places."""
    path.touch()
    parallel(partial(write_log_piece, path, lines), range(0, lines, LINES_PER_PIECE))
    return settled(path)


def write_small_files(folder: Path, count: int, size_max: int, first: int) -> None:
    inner = folder / f"{first:08}"
    inner.mkdir(parents=True)
    for number in range(first, min(first + FILES_PER_FOLDER, count)):
        (inner / f"{number:08}").write_bytes(os.urandom(random.randint(1, size_max)))


def small_files(folder: Path, count: int, size_max: int) -> Path:
    parallel(partial(write_small_files, folder, count, size_max), range(0, count, FILES_PER_FOLDER))
    return folder
