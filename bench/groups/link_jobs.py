"""Realistic jobs on capped links, with uneven items and real tools. They need ffmpeg, cc, openssl, zstd and SeaweedFS.

Each job's commands are first run by themselves. That gives the right answer, and the sizes and times for its floor.
"""

import gzip
import os
import random
import shutil
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

from harness import checks, inputs
from harness.capped_job import OBJECTS_IN, Job, rough_row, row
from harness.parallel import parallel
from harness.run import Run, timed
from harness.settings import MB
from harness.trial import Trial, temporary_folder

TARGET = 1.10
FAST_MBIT = 10_000
QUICK_DIVISOR = 8

CUT = (
    "ffmpeg -v error -f mpegts -i - -c copy -f segment -segment_time 2"
    ' -segment_list "${OFFSHOOT_EMIT:-/dev/null}" %05d.ts'
)
ENCODE = "ffmpeg -v error -threads 1 -i - -s 426x240 -c:v libx264 -preset ultrafast -threads 1 -f mpegts -"
ENCRYPT = f"openssl enc -aes-128-ctr -K {'5' * 32} -iv {'0' * 32}"
PACK = f'{ENCRYPT} -in "$1" -out "$1.pak"'
TRY = 'tar xzf "$1.tar.gz"; out/check out/check >&2; sha256sum "$1.tar.gz"'
SUM = """awk '{ n[$1] += $2; b[$1] += $3 } END { for (r in n) printf "%s %.0f %.0f\\n", r, n[r], b[r] }'"""
MIRROR = """import json, pathlib, sys
for request in map(json.loads, sys.stdin):
    photo = pathlib.Path(request["folder"], request["item"])
    photo.with_suffix(".out").write_bytes(photo.read_bytes()[::-1])
    print(json.dumps({"id": request["id"], "result": None}), flush=True)
"""

SOURCE_FILES = 2000
FIXTURES = 24
CHECK_PROGRAM = """#include <stdio.h>
int main(int count, char **names) {
    static unsigned char block[65536];
    while (--count) {
        FILE *file = fopen(*++names, "rb");
        unsigned long sum = 0, length;
        while ((length = fread(block, 1, sizeof block, file)))
            for (unsigned long at = 0; at < length; at++) sum = sum * 31 + block[at];
        printf("%lx %s\\n", sum, *names);
        fclose(file);
    }
}
"""
COMPILE = "set -e; export LC_ALL=C; mkdir -p out; cc -O2 -o out/check check.c src/00/1?.c\n"
SAME_TAR = "tar c --sort=name --mtime=@0 --owner=0 --group=0 --mode=755"
SCRIPTS = {
    "build.sh": f"{COMPILE}cd fixtures; for it in *; do {ENCRYPT} -in $it -out ../out/$it.pak; done\n",
    "test.sh": 'find src fixtures out/*.pak -type f | LC_ALL=C sort | awk "NR % $2 == $1" | xargs out/check\n',
    "package.sh": f"{COMPILE}{SAME_TAR} out/check $(cat $1.list) | gzip -1n > $1.tar.gz\n",
}
EDITIONS = {"full": 1, "desktop": 2, "server": 3, "minimal": 8}
"""Each has every nth of the fixtures."""


def shell(trial: Trial, folder: Path, script: str, *words: object) -> tuple[float, bytes]:
    return timed(trial, "sh", "-c", f'cd "$0" && {script}', folder, *map(str, words))


def best_seconds(trial: Trial, folder: Path, script: str, *words: object) -> float:
    """The first run may have to load its tools, which would raise the floor."""
    return min(shell(trial, folder, script, *words)[0] for _ in range(2))


def pool_seconds(trial: Trial, folder: Path, workers: int, script: str, *words: object) -> float:
    """For so many workers to run the script on the folder's files in order. Each file's name follows the `words`."""
    return best_seconds(trial, folder, f'ls | xargs -n 1 -P {workers} sh -c "$@"', script, "sh", *words)


def uneven(total: int, count: int) -> list[int]:
    """Sizes that are spread as files' are: most are small, and the largest is several times the mean."""
    weights = [random.lognormvariate(0, 0.8) for _ in range(count)]
    return [max(1, int(total * weight / sum(weights))) for weight in weights]


def size_of(*paths: Path) -> int:
    return sum(it.stat().st_size for path in paths for it in [path, *path.rglob("*")] if it.is_file())


def compressed_size(trial: Trial, folder: Path) -> int:
    return int(shell(trial, folder, "find . -type f -exec cat {} + | zstd -1 | wc -c")[1])


def folders(trial: Trial) -> tuple[Path, Path]:
    """For the job's input, and for its right answer."""
    source, expected = trial.fast / "source", trial.fast / "expected"
    source.mkdir()
    expected.mkdir()
    return source, expected


def same_files(expected: Path, run: Run) -> None:
    checks.check_same_files(expected, run.out)


def video(trial: Trial) -> Job:
    """The film leaves the root, and a segment leaves the cutter only when it is whole. Grain makes them uneven.

    On fast links, the first segment is cut and then the workers share the encoding.
    """
    source, expected = folders(trial)
    film, workers = trial.fast / "film.ts", 6
    grain = f"noise=alls=12:allf=t:all_seed={random.getrandbits(30)}:enable='lt(mod(t,13),7)'"
    picture = ["-f", "lavfi", "-i", f"testsrc2=size=640x360:rate=30:duration={trial.scaled(80, 10)}", "-vf", grain]
    timed(trial, "ffmpeg", "-v", "error", *picture, "-c:v", "libx264", "-preset", "ultrafast", "-g", "30", film)
    shell(trial, source, f'{CUT} < "$1"', film)
    segments = sorted(source.iterdir())
    encoding = pool_seconds(trial, source, workers, f'{ENCODE} < "$2" > "$1/$2"', expected)
    with temporary_folder(trial.fast) as spare:
        first = best_seconds(trial, spare, f'{CUT} < "$1"', segments[0])
    given, size = {"source": film, "cut": CUT, "encode": ENCODE, "workers": workers}, size_of(film)
    return Job("job_video", given, partial(same_files, expected), 50, workers, payload=size, least=size,
               path_bytes=size + max(map(size_of, segments)), other_paths=[(0, first + encoding)])  # fmt: skip


def make_checkout(trial: Trial, folder: Path) -> None:
    for number, size in enumerate(uneven(8 * MB, trial.scaled(SOURCE_FILES, 100))):
        path = folder / f"src/{number // 100:02}/{number % 100:02}.c"
        path.parent.mkdir(parents=True, exist_ok=True)
        line = "unsigned step_{}_{}(unsigned state) {{ return (state ^ {}u) * 2654435761u; }}\n"
        path.write_text("".join(line.format(number, n, random.getrandbits(24)) for n in range(1 + size // 80)))
    (folder / "fixtures").mkdir()
    for number, size in enumerate(uneven(trial.scaled(60 * MB, 60 * MB // QUICK_DIVISOR), FIXTURES)):
        (folder / f"fixtures/{number:02}").write_bytes(os.urandom(size))
    lists = {
        f"{name}.list": "".join(f"fixtures/{n:02}\n" for n in range(0, FIXTURES, step))
        for name, step in EDITIONS.items()
    }
    for name, text in {"check.c": CHECK_PROGRAM, **SCRIPTS, **lists}.items():
        (folder / name).write_text(text)


def build(trial: Trial) -> Job:
    """The checkout reaches the builder, which builds. Its output then reaches the shards, and the slowest tests."""
    source, expected = folders(trial)
    make_checkout(trial, source)
    work, shards = shutil.copytree(source, trial.fast / "work"), trial.scaled(8, 2)
    building, testing = best_seconds(trial, work, "sh build.sh"), 0.0
    for shard in range(shards):
        seconds, log = shell(trial, work, 'sh test.sh "$@"', shard, shards)
        (expected / f"shard-{shard}.log").write_bytes(log)
        testing = max(testing, seconds)
    size = compressed_size(trial, source) + compressed_size(trial, work / "out")
    given, check = {"source": source, "shards": shards}, partial(same_files, expected)
    return Job("job_build", given, check, 100, shards, payload=size, least=size, path_seconds=building + testing)


def release(trial: Trial) -> Job:
    """The checkout leaves the root. From when any package is made, it and all that take longer have yet to come back.

    It has also yet to reach the engine that tries it, and to be tried.
    """
    source, expected = folders(trial)
    make_checkout(trial, source)
    work = shutil.copytree(source, trial.fast / "work")
    making = [best_seconds(trial, work, 'sh package.sh "$1"', name) for name in EDITIONS]
    trying = [best_seconds(trial, work, TRY, name) for name in EDITIONS]
    packages = [shutil.move(work / f"{name}.tar.gz", expected) for name in EDITIONS]
    sums = (f"{checks.file_sha256(Path(path))}  {Path(path).name}\n" for path in packages)
    (expected / "SHA256SUMS").write_text("".join(sums))
    there, back = compressed_size(trial, source), size_of(expected)
    made = [(seconds, size_of(Path(path))) for seconds, path in zip(making, packages, strict=True)]
    paths = [(there + sum(size for later, size in made if later >= seconds), seconds) for seconds in making]
    paths += [(there + size, seconds + more) for (seconds, size), more in zip(made, trying, strict=True)]
    given, check = {"source": source, "editions": ",".join(EDITIONS)}, partial(same_files, expected)
    return Job("job_release", given, check, 100, 2 * len(EDITIONS), payload=there + back, least=max(there, back),
               other_paths=paths)  # fmt: skip


def assets(trial: Trial) -> Job:
    """One asset is a third of all. Each of the others leaves the root before it has, or comes back after it starts to.

    On fast links, that one goes out, is packed and comes back.
    """
    source, expected = folders(trial)
    total, width = trial.scaled(240 * MB, 240 * MB // QUICK_DIVISOR), trial.scaled(16, 4)
    sizes = [total // 3, *uneven(total // 3 * 2, trial.scaled(59, 7))]
    paths = [
        (2 * size, shell(trial, source, PACK, inputs.random_file(source / f"{number:02}.bin", size).name)[0])
        for number, size in enumerate(random.sample(sizes, len(sizes)))
    ]
    shell(trial, source, 'mv *.pak "$1"', expected)
    given, check = {"source": source, "pack": PACK, "width": width}, partial(same_files, expected)
    return Job("job_assets", given, check, 200, width, payload=total, least=total, path_bytes=total + sizes[0],
               other_paths=paths)  # fmt: skip


def photos(trial: Trial) -> Job:
    source, expected = folders(trial)
    for number in range(trial.scaled(1500, 1500 // QUICK_DIVISOR)):
        photo = random.randbytes(150_000)
        (source / f"{number:04}").write_bytes(photo)
        (expected / f"{number:04}.out").write_bytes(photo[::-1])
    total, workers = size_of(source), 4
    given = {"source": source, "worker": MIRROR, "workers": workers}
    return Job("job_photos", given, partial(same_files, expected), 300, workers, payload=total, least=total)


def write_log(folder: Path, numbered_size: tuple[int, int]) -> None:
    (number, size), chance = numbered_size, random.Random()
    lines = (
        f"/api/{int(chance.paretovariate(0.7)) % 2000} 1 {chance.getrandbits(17)} {chance.getrandbits(256):064x} GET\n"
        for _ in range(size // 45)
    )
    (folder / f"{number:02}.log.gz").write_bytes(gzip.compress("".join(lines).encode(), 1))


def logs(trial: Trial) -> Job:
    """The workers' links share the logs evenly, unless one log is more than a share. On fast links their work is the limit."""
    source, _ = folders(trial)
    workers, sizes = 4, uneven(trial.scaled(150 * MB, 150 * MB // QUICK_DIVISOR), 48)
    parallel(partial(write_log, source), enumerate(sizes))
    answer, total = shell(trial, source, f"gzip -dc *.gz | {SUM} | LC_ALL=C sort")[1], size_of(source)
    least = max(total / workers, *map(size_of, source.iterdir()))
    work = pool_seconds(trial, source, workers, f'gzip -dc < "$1" | {SUM}')
    given = {"source": OBJECTS_IN, "sum": SUM, "workers": workers}

    def check(run: Run) -> None:
        checks.check_bytes(run.out, answer)

    return Job("job_logs", given, check, 25, workers, payload=total, least=least, other_paths=[(0, work)],
               objects=source)  # fmt: skip


def on_fast_links(job: Callable[[Trial], Job], trial: Trial) -> Job:
    return replace(job(trial), mbit=FAST_MBIT)


JOBS = [
    ("job-video", "A film is cut as it arrives, and encoded on a pool of 6, at 50 Mbit/s", video),
    ("job-build", "A checkout of 2,000 files is built, and tested in 8 shards, at 100 Mbit/s", build),
    ("job-release", "That checkout is packaged in 4 editions, each tried and saved, at 100 Mbit/s", release),
    ("job-assets", "60 assets, one of them a third of all, each packed on a fresh engine, at 200 Mbit/s", assets),
    ("job-photos", "1,500 files of 150 KB go to a pool of 4 workers and come back, at 300 Mbit/s", photos),
    ("job-logs", "48 gzipped logs in a store are summed up on a pool of 4, at 25 Mbit/s", logs),
]
FAST_JOBS = [(name, partial(on_fast_links, job)) for name, _, job in JOBS]
ROWS = [row(name, about, job, TARGET, spares_root=job is logs) for name, about, job in JOBS]
ROWS += [row(f"{name}-fast", f"`{name}` at 10 Gbit/s", job, TARGET) for name, job in FAST_JOBS]
ROUGH_ROWS = [rough_row(name, job) for name, _, job in JOBS]
ROUGH_ROWS += [rough_row(f"{name}-fast", job) for name, job in FAST_JOBS]
