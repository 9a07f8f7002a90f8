"""The tests of one large run: each makes its inputs, names its program, and checks its outputs."""

from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial, reduce
from operator import xor
from pathlib import Path

from blake3 import blake3

from scale.data import check_file, digest, make_file, pieces, require
from scale.root import PROGRAMS, SHARED_PROGRAMS

TREE_FILES = 4
STAMP_BYTES = 16


@dataclass(frozen=True)
class Shape:
    source: Path
    out: Path
    size: int
    """Of each stream."""
    count: int


@dataclass(frozen=True)
class Case:
    arguments: list[str]
    check: Callable[[], None]


def in_parallel(work: Callable[[int], object], count: int) -> list[object]:
    with ProcessPoolExecutor() as pool:
        return list(pool.map(work, range(count)))


def make_input(shape: Shape, index: int) -> None:
    make_file(shape.source / f"{index}.bin", shape.size, index)


def check_plain(shape: Shape, index: int) -> None:
    check_file(shape.out / f"{index}.bin", shape.size, index, 15)


def check_stamped(shape: Shape, index: int) -> None:
    path, hasher = shape.out / f"{index}.bin", blake3()
    with path.open("rb") as file:
        for number, piece in enumerate(pieces(shape.size, index, 7)):
            saved = file.read(len(piece) + 2 * STAMP_BYTES)
            hasher.update(saved)
            require(saved[STAMP_BYTES:-STAMP_BYTES] == piece, f"{path} differs in piece {number}")
            require(saved[:STAMP_BYTES] == saved[-STAMP_BYTES:], f"{path} mixes attempts in piece {number}")
        require(not file.read(1), f"{path} is too long")
    require(path.with_suffix(".digest").read_text() == hasher.hexdigest(), f"{path} isn't what was hashed")


def over_files(program: Path, check_one: Callable[[Shape, int], None], shape: Shape) -> Case:
    def check() -> None:
        in_parallel(partial(check_one, shape), TREE_FILES)

    in_parallel(partial(make_input, shape), TREE_FILES)
    return Case([str(program), f"source={shape.source}", f"out={shape.out}"], check)


def over_seeds(program: str, mask: int, shape: Shape) -> Case:
    def check() -> None:
        right = in_parallel(partial(digest, shape.size, mask=mask), shape.count)
        require((shape.out / "digests").read_text().split() == right, "the digests differ")

    parameters = [f"out={shape.out}/digests", f"size={shape.size}", f"count={shape.count}"]
    return Case([str(PROGRAMS / program), *parameters], check)


def deep(shape: Shape) -> Case:
    make_input(shape, 0)
    parameters = [f"source={shape.source}/0.bin", f"out={shape.out}/0.bin", f"depth={shape.count}"]
    mask = reduce(xor, range(shape.count + 1))
    check = partial(check_file, shape.out / "0.bin", shape.size, 0, mask)
    return Case([str(SHARED_PROGRAMS / "nested.flow"), *parameters], check)


CASES: dict[str, Callable[[Shape], Case]] = {
    "tree": partial(over_files, SHARED_PROGRAMS / "tree.flow", check_plain),
    "stamped": partial(over_files, PROGRAMS / "stamped_tree.flow", check_stamped),
    "forest": partial(over_seeds, "forest.flow", 15),
    "flat": partial(over_seeds, "flat.flow", 1),
    "deep": deep,
}
