"""What the pipelines of programs/builtins.flow must give, and the packed inputs that some of them read."""

import gzip
import json
import subprocess
import tarfile
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import chain
from pathlib import Path

from harness import blake3, checks
from harness.failure import require
from harness.settings import MIB
from harness.trial import Trial


@dataclass(frozen=True)
class Job:
    trial: Trial
    source: Path
    size: int
    out: Path


Check = Callable[[Job], None]


def same_bytes(job: Job) -> None:
    checks.check_xor(job.source, job.out, 0)


def flipped_bytes(job: Job) -> None:
    checks.check_xor(job.source, job.out, 255)


def one_file(job: Job) -> None:
    checks.check_xor(job.source, job.out / "one", 0)


def same_files(job: Job) -> None:
    checks.check_small_files(job.source, job.out)


def sha256(job: Job) -> None:
    checks.check_bytes(job.out, job.trial.once(checks.file_sha256, job.source).encode())


def blake3_digest(job: Job) -> None:
    checks.check_bytes(job.out, job.trial.once(blake3.file_digest, job.source).encode())


def random_digest(size: int) -> str:
    return checks.sha256(blake3.random_bytes(size, size))


def random_bytes(job: Job) -> None:
    require(checks.file_sha256(job.out) == job.trial.once(random_digest, job.size), "wrong answer")


def twice(job: Job) -> None:
    expected = checks.sha256(chain(checks.pieces(job.source), checks.pieces(job.source)))
    require(checks.file_sha256(job.out) == expected, "wrong answer")


def sum_of_range(job: Job) -> None:
    count = job.size // 8
    checks.check_bytes(job.out, checks.as_lines([count * (count - 1) // 2]))


def is_source(job: Job, parts: Iterable[bytes]) -> None:
    require(checks.sha256(parts) == job.trial.once(checks.file_sha256, job.source), "wrong answer")


def chunk_sizes(job: Job) -> list[int]:
    """Checks that the chunks make up the source, and gives the sizes of all but the last."""
    chunks = sorted(job.out.iterdir())
    is_source(job, map(Path.read_bytes, chunks))
    return [chunk.stat().st_size for chunk in chunks[:-1]]


def even_chunks(job: Job) -> None:
    require(chunk_sizes(job) == [MIB] * ((job.size - 1) // MIB), "wrong chunk sizes")


def joined_chunks(job: Job) -> None:
    sizes = chunk_sizes(job)
    require(
        all(MIB // 4 <= size <= 4 * MIB for size in sizes) and job.size - sum(sizes) <= 4 * MIB, "wrong chunk sizes"
    )


def whole_line_chunks(job: Job) -> None:
    size = MIB + -MIB % 50
    require(chunk_sizes(job) == [size] * ((job.source.stat().st_size - 1) // size), "wrong chunk sizes")


def gzipped(job: Job) -> None:
    with gzip.open(job.out) as unpacked:
        is_source(job, [unpacked.read()])


def zstd_compressed(job: Job) -> None:
    is_source(job, [subprocess.run(["zstd", "-dc", job.out], capture_output=True, check=True).stdout])


def source_files(folder: Path) -> dict[str, Path]:
    return {str(path.relative_to(folder)): path for path in sorted(folder.glob("*/*"))}


def tarred(job: Job) -> None:
    with tarfile.open(job.out) as archive:
        found = [(entry.name, body.read()) for entry in archive if (body := archive.extractfile(entry))]
    require(found == [(name, path.read_bytes()) for name, path in source_files(job.source).items()], "wrong archive")


def from_lines(expect: Callable[[list[str]], Iterable[object]]) -> Check:
    def digest(source: Path) -> str:
        return checks.sha256([checks.as_lines(expect(source.read_text().splitlines()))])

    return lambda job: require(checks.file_sha256(job.out) == job.trial.once(digest, job.source), "wrong answer")


def counts_by_key(lines: list[str]) -> list[str]:
    return [f"{key} {count}" for key, count in sorted(Counter(line[30:34] for line in lines).items())]


def as_json(line: str) -> str:
    return json.dumps({"number": int(line[:10]), "rest": line[10:]}, separators=(",", ":"))


def pack_json(source: Path, packed: Path) -> None:
    packed.write_bytes(checks.as_lines(map(as_json, source.read_text().splitlines())))


def pack_gzip(source: Path, packed: Path) -> None:
    packed.write_bytes(gzip.compress(source.read_bytes(), 1))


def pack_zstd(source: Path, packed: Path) -> None:
    subprocess.run(["zstd", "-q", "-T0", source, "-o", packed], check=True)


def pack_tar(source: Path, packed: Path) -> None:
    with tarfile.open(packed, "w", format=tarfile.GNU_FORMAT) as archive:
        for name, path in source_files(source).items():
            archive.add(path, name)
