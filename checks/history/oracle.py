"""Computes, without the product, what its built-ins and the test commands give."""

import gzip
import hashlib
import io
import re
import struct
import tarfile
import zlib
from collections.abc import Iterable

UNSEEN_STAMP = "0" * 16
# The stamp of a command that gives the same bytes every time.
REPEATED_STAMP = "1" * 16

_WORD = 0xFFFFFFFF
_IV = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19)
_PERMUTATION = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
_COLUMNS = ((0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15))
_DIAGONALS = ((0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14))
_ONLY_BLOCK_OF_ROOT = 0b1011


def xor(data: bytes, mask: int) -> bytes:
    return data.translate(bytes(byte ^ mask for byte in range(256)))


def sha256(parts: Iterable[bytes]) -> bytes:
    digest = hashlib.sha256()
    for part in parts:
        digest.update(part)
    return digest.hexdigest().encode()


def gunzip(data: bytes) -> bytes | None:
    try:
        return gzip.decompress(data)
    except (OSError, EOFError, zlib.error):
        return None


def untar(data: bytes) -> list[tuple[str, bytes]] | None:
    """The regular files of an archive."""
    try:
        with tarfile.open(fileobj=io.BytesIO(data), mode="r:") as archive:
            return [(entry.name, body.read()) for entry in archive if (body := archive.extractfile(entry))]
    except tarfile.TarError:
        return None


def stamp_of(name: str, outputs: Iterable[bytes]) -> str:
    """The first stamp of the command `name` that any output shows."""
    pattern = re.compile(re.escape(name.encode()) + rb" ([0-9a-f]{16}) ")
    matches = (pattern.search(output) for output in outputs)
    return next((match[1].decode() for match in matches if match), UNSEEN_STAMP)


def emitted(name: str, stamp: str, batches: int, lines: int) -> bytes:
    """What `emit` of kit.sh prints."""
    return b"".join(f"{name} {stamp} {step + 1}\n".encode() * lines for step in range(batches))


def numbered(name: str, stamp: str, lines: int) -> bytes:
    """What `numbered` of kit.sh prints."""
    return emitted(name, stamp, lines, 1)


def taken_in(data: bytes) -> bytes:
    """What `take_in` of kit.sh prints."""
    return data[: data.find(b"\n") + 1] + sha256([data]) + b"\n"


def random_bytes(size: int, seed: int) -> bytes:
    """BLAKE3's extended output for an 8-byte message."""
    message = [seed & _WORD, seed >> 32] + [0] * 14
    return b"".join(_output_block(message, counter) for counter in range(-(-size // 64)))[:size]


def _output_block(message: list[int], counter: int) -> bytes:
    state = [*_IV, *_IV[:4], counter, 0, 8, _ONLY_BLOCK_OF_ROOT]
    for _ in range(7):
        for lane, (a, b, c, d) in enumerate(_COLUMNS + _DIAGONALS):
            for word, first, second in ((message[2 * lane], 16, 12), (message[2 * lane + 1], 8, 7)):
                state[a] = (state[a] + state[b] + word) & _WORD
                state[d] = _rotate(state[d] ^ state[a], first)
                state[c] = (state[c] + state[d]) & _WORD
                state[b] = _rotate(state[b] ^ state[c], second)
        message = [message[index] for index in _PERMUTATION]
    return struct.pack("<16I", *(low ^ high for low, high in zip(state, [*state[8:], *_IV], strict=True)))


def _rotate(word: int, bits: int) -> int:
    return (word >> bits | word << (32 - bits)) & _WORD
