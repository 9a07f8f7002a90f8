"""Works out what an output must be, without the product."""

import filecmp
import hashlib
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path

from harness.failure import require
from harness.inputs import LINE_BYTES, LINES_PER_PIECE, PIECE_BYTES
from harness.parallel import parallel


def read_at(path: Path, offset: int, size: int) -> bytes:
    with path.open("rb") as file:
        file.seek(offset)
        return file.read(size)


def pieces(path: Path, size: int = PIECE_BYTES) -> Iterator[bytes]:
    with path.open("rb") as file:
        yield from iter(partial(file.read, size), b"")


def xor(data: bytes, mask: int) -> bytes:
    return data.translate(bytes(byte ^ mask for byte in range(256))) if mask else data


def sha256(parts: Iterable[bytes]) -> str:
    digest = hashlib.sha256()
    for part in parts:
        digest.update(part)
    return digest.hexdigest()


def file_sha256(path: Path, mask: int = 0) -> str:
    return sha256(xor(piece, mask) for piece in pieces(path))


def chunk_digests(path: Path, size: int) -> bytes:
    return as_lines(sha256([piece]) for piece in pieces(path, size))


def numbered_digests(path: Path, count: int) -> bytes:
    """For each number below `count`, the SHA-256 of the file followed by that number and a line end."""
    with path.open("rb") as file:
        start = hashlib.file_digest(file, "sha256")
    digests = [start.copy() for _ in range(count)]
    for number, digest in enumerate(digests):
        digest.update(b"%d\n" % number)
    return as_lines(digest.hexdigest() for digest in digests)


def as_lines(items: Iterable[object]) -> bytes:
    return "".join(f"{item}\n" for item in items).encode()


def check_bytes(out: Path, expected: bytes) -> None:
    require(out.read_bytes() == expected, f"wrong answer in {out.name}")


def piece_matches(source: Path, out: Path, mask: int, out_start: int, offset: int) -> bool:
    return xor(read_at(source, offset, PIECE_BYTES), mask) == read_at(out, out_start + offset, PIECE_BYTES)


def check_xor(source: Path, out: Path, mask: int, prefix: bytes = b"") -> None:
    """`out` must be the prefix and then the source, with every byte of the source xor the mask."""
    size = source.stat().st_size
    require(out.stat().st_size == len(prefix) + size, f"wrong answer: {out.name} has {out.stat().st_size} bytes")
    require(read_at(out, 0, len(prefix)) == prefix, f"wrong answer at the start of {out.name}")
    matches = parallel(partial(piece_matches, source, out, mask, len(prefix)), range(0, size, PIECE_BYTES))
    require(all(matches), f"wrong answer in {matches.count(False)} pieces of {out.name}")


def check_tree(source: Path, out: Path) -> None:
    for file in source.iterdir():
        check_xor(file, out / file.name, 15)


def folder_matches(source: Path, out: Path, name: str) -> bool:
    wanted, found = ({file.name: file.read_bytes() for file in (top / name).iterdir()} for top in (source, out))
    return wanted == found


def check_small_files(source: Path, out: Path) -> None:
    wanted, found = (sorted(inner.name for inner in top.iterdir()) for top in (source, out))
    require(wanted == found and all(parallel(partial(folder_matches, source, out), wanted)), "wrong files")


def tidy_piece(source: Path, offset: int) -> bytes:
    lines = read_at(source, offset, LINES_PER_PIECE * LINE_BYTES).splitlines(keepends=True)
    return b"".join(b"> " + line for line in lines if b"DEBUG" not in line)


def tidy_sha256(source: Path) -> str:
    """The digest of what records.flow makes of a log file."""
    return sha256(parallel(partial(tidy_piece, source), range(0, source.stat().st_size, LINES_PER_PIECE * LINE_BYTES)))


def check_same_files(expected: Path, out: Path) -> None:
    wanted, found = (sorted(it.relative_to(top) for it in top.rglob("*") if it.is_file()) for top in (expected, out))
    require(wanted == found, f"wrong answer: {len(found)} files for {len(wanted)}, or other names")
    for name in wanted:
        require(filecmp.cmp(expected / name, out / name, shallow=False), f"wrong answer in {name}")
