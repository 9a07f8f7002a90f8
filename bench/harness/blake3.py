"""BLAKE3, which the standard library lacks, for checking `blake3` and `random_bytes`.

A Python integer serves as a vector: each 64-bit lane holds one 32-bit word of a separate compression. That gives
megabytes a second on each core, where a loop over words would give kilobytes.
"""

import struct
from array import array
from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path

from harness.checks import read_at
from harness.parallel import parallel

IV = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19)
PERMUTATION = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
COLUMNS = ((0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15))
DIAGONALS = ((0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14))
CHUNK_START, CHUNK_END, PARENT, ROOT = 1, 2, 4, 8
BLOCK_BYTES, CHUNK_BYTES = 64, 1024
LANES = 2048


def pack(words: Sequence[int]) -> int:
    return int.from_bytes(array("Q", words), "little")


def to_lanes(data: bytes, words_each: int) -> list[int]:
    """Treats the data as records of `words_each` words, and gives a vector for each place in a record."""
    words = array("I", data)
    return [pack(words[place::words_each]) for place in range(words_each)]


def from_lanes(vectors: Sequence[int], lanes: int) -> bytes:
    words = array("I", bytes(4 * len(vectors) * lanes))
    for place, vector in enumerate(vectors):
        words[place :: len(vectors)] = array("I", vector.to_bytes(8 * lanes, "little"))[::2]
    return words.tobytes()


def compress(chain: list[int] | None, block: list[int], counter: int, length: int, flags: int, lanes: int) -> list[int]:
    ones = pack([1] * lanes)
    mask = 0xFFFFFFFF * ones
    key = [word * ones for word in IV]
    chain = chain or key
    state = [*chain, *key[:4], counter, 0, length * ones, flags * ones]

    def rotate(vector: int, bits: int) -> int:
        return (vector >> bits | vector << 32 - bits) & mask

    for _ in range(7):
        for step, (a, b, c, d) in enumerate(COLUMNS + DIAGONALS):
            for word, first, second in (block[2 * step], 16, 12), (block[2 * step + 1], 8, 7):
                state[a] = (state[a] + state[b] + word) & mask
                state[d] = rotate(state[d] ^ state[a], first)
                state[c] = (state[c] + state[d]) & mask
                state[b] = rotate(state[b] ^ state[c], second)
        block = [block[place] for place in PERMUTATION]
    return [state[i] ^ state[i + 8] for i in range(8)] + [state[i + 8] ^ chain[i] for i in range(8)]


def random_piece(seed: int, size: int, offset: int) -> bytes:
    first = offset // BLOCK_BYTES
    block = [word * pack([1] * LANES) for word in array("I", struct.pack("<q56x", seed))]
    output = compress(None, block, pack(range(first, first + LANES)), 8, CHUNK_START | CHUNK_END | ROOT, LANES)
    return from_lanes(output, LANES)[: size - offset]


def random_bytes(seed: int, size: int) -> Iterator[bytes]:
    """What the built-in of that name gives."""
    yield from parallel(partial(random_piece, seed, size), range(0, size, LANES * BLOCK_BYTES))


def chunk_values(path: Path, offset: int) -> bytes:
    data = read_at(path, offset, LANES * CHUNK_BYTES)
    first, lanes = offset // CHUNK_BYTES, len(data) // CHUNK_BYTES
    words, counter = to_lanes(data, CHUNK_BYTES // 4), pack(range(first, first + lanes))
    chain: list[int] = []
    for number in range(16):
        flags = {0: CHUNK_START, 15: CHUNK_END}.get(number, 0)
        chain = compress(chain, words[16 * number : 16 * number + 16], counter, BLOCK_BYTES, flags, lanes)[:8]
    return from_lanes(chain, lanes)


def file_digest(path: Path) -> str:
    """The digest of a file of two or more whole KiB."""
    values = b"".join(parallel(partial(chunk_values, path), range(0, path.stat().st_size, LANES * CHUNK_BYTES)))
    while pairs := len(values) // BLOCK_BYTES:
        flags = PARENT | ROOT if len(values) == BLOCK_BYTES else PARENT
        parents = compress(None, to_lanes(values[: pairs * BLOCK_BYTES], 16), 0, BLOCK_BYTES, flags, pairs)
        values = from_lanes(parents[:8], pairs) + values[pairs * BLOCK_BYTES :]
    return values.hex()
