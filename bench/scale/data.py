"""Seeded data, and the right answers for it, computed without the product."""

from collections.abc import Iterator
from pathlib import Path
from typing import IO

from blake3 import blake3

PIECE_BYTES = 4 << 20


class Wrong(Exception):
    """A run failed, or its output isn't the right one."""


def require(condition: bool, message: str) -> None:
    if not condition:
        raise Wrong(message)


def pieces(size: int, seed: int, mask: int = 0) -> Iterator[bytes]:
    """The bytes of `random_bytes(size, seed) | xor(mask)`."""
    source = blake3(seed.to_bytes(8, "little"))
    table = bytes(byte ^ mask for byte in range(256))
    for offset in range(0, size, PIECE_BYTES):
        piece = source.digest(min(PIECE_BYTES, size - offset), seek=offset)
        yield piece.translate(table) if mask else piece


def digest(size: int, seed: int, mask: int = 0) -> str:
    hasher = blake3()
    for piece in pieces(size, seed, mask):
        hasher.update(piece)
    return hasher.hexdigest()


def make_file(path: Path, size: int, seed: int) -> None:
    """Keeps a file of the right size, since every check computes its answer from the seed."""
    if path.exists() and path.stat().st_size == size:
        return
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb") as file:
        file.writelines(pieces(size, seed))


def check_stream(stream: IO[bytes], name: object, size: int, seed: int, mask: int) -> None:
    for index, piece in enumerate(pieces(size, seed, mask)):
        require(stream.read(len(piece)) == piece, f"{name} differs in piece {index}")
    require(not stream.read(1), f"{name} is too long")


def check_file(path: Path, size: int, seed: int, mask: int) -> None:
    with path.open("rb") as file:
        check_stream(file, path, size, seed, mask)
