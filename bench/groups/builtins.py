"""Every built-in on one engine, from start to exit. programs/builtins.flow has the pipeline around each."""

import threading
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from pathlib import Path

from groups import answers
from groups.answers import Check
from groups.recovery import feed
from harness import inputs
from harness.rows import Figure, Row, Samples, rate
from harness.run import program_path, start
from harness.settings import KIB, MB, MIB
from harness.trial import Trial

SMALL_BYTES = 50 * KIB


@dataclass(frozen=True)
class Case:
    names: str
    """The built-ins that it measures. The first names the row and the pipeline."""
    make: Callable[[Path, int], Path]
    check: Check
    large_mib: int


def main_for(path: Path, name: str, library: str = "builtins") -> Path:
    (path.parent / "library.flow").write_bytes(program_path(library).read_bytes())
    path.write_text(
        f'use "library.flow"\ntreatment main(source: String, size: Int, out: String) {{ try_{name}(source, size, out) }}\n'
    )
    return path


def run_once(trial: Trial, case: Case, size: int) -> float:
    name = case.names.split()[0]
    program = trial.once(main_for, trial.fast / "main.flow", name)
    source = trial.once(case.make, trial.fast / f"source-{size}", size)
    with start(trial, program, piped=name in ("stdin", "stdout"), source=source, size=size) as run:
        if name == "stdin":
            threading.Thread(target=feed, args=(run, source), daemon=True).start()
        if name == "stdout":
            with run.out.open("wb") as out:
                out.writelines(iter(partial(run.stdout.read, MIB), b""))
        run.finish()
        case.check(answers.Job(trial, source, size, run.out))
        return run.seconds


def measure(trial: Trial, case: Case) -> Samples:
    large = case.large_mib * MIB // trial.scaled(1, 8)
    return {
        "ms, small": 1000 * run_once(trial, case, SMALL_BYTES),
        "MB/s, large": large / MB / run_once(trial, case, large),
    }


def log(path: Path, size: int) -> Path:
    return inputs.log_file(path, size // inputs.LINE_BYTES)


def files(path: Path, size: int) -> Path:
    return inputs.small_files(path, size // (8 * KIB), 16 * KIB)


def nothing(path: Path, _size: int) -> Path:
    return path


def packed(pack: Callable[[Path, Path], None], make: Callable[[Path, int], Path]) -> Callable[[Path, int], Path]:
    """Makes an input, and beside it the `.packed` form that the pipeline reads."""

    def make_packed(path: Path, size: int) -> Path:
        pack(make(path, size), path.with_suffix(".packed"))
        return path

    return make_packed


def on_bytes(names: str, check: Check = answers.same_bytes, large_mib: int = 1024) -> Case:
    return Case(names, inputs.random_file, check, large_mib)


def on_lines(names: str, expect: Callable[[list[str]], Iterable[object]]) -> Case:
    return Case(names, log, answers.from_lines(expect), 100)


CASES = [
    on_bytes("read write"),
    on_bytes("append"),
    on_bytes("stdin"),
    on_bytes("stdout"),
    on_bytes("xor", answers.flipped_bytes),
    on_bytes("sha256", answers.sha256),
    on_bytes("blake3", answers.blake3_digest, 512),
    Case("random_bytes", nothing, answers.random_bytes, 256),
    on_bytes("concat", answers.twice, 512),
    on_bytes("file", answers.one_file),
    on_bytes("chunks", answers.even_chunks),
    on_bytes("content_chunks", answers.joined_chunks),
    Case("chunks_at", log, answers.whole_line_chunks, 500),
    on_bytes("text bytes", large_mib=8),
    Case("gzip", log, answers.gzipped, 100),
    Case("gunzip", packed(answers.pack_gzip, log), answers.same_bytes, 100),
    Case("zstd", log, answers.zstd_compressed, 500),
    Case("unzstd", packed(answers.pack_zstd, log), answers.same_bytes, 500),
    Case("read_files write_files", files, answers.same_files, 200),
    Case("tar", files, answers.tarred, 200),
    Case("untar", packed(answers.pack_tar, files), answers.same_files, 200),
    Case("lines unlines", log, answers.same_bytes, 500),
    Case("range", nothing, answers.sum_of_range, 400),
    Case("collect items", log, answers.same_bytes, 4),
    on_lines("count", lambda lines: [len(lines)]),
    on_lines("first", lambda lines: lines[:1]),
    on_lines("take", lambda lines: lines[: len(lines) // 2]),
    on_lines("skip", lambda lines: lines[len(lines) // 2 :]),
    on_lines("map", lambda lines: map(str.upper, lines)),
    on_lines("filter", lambda lines: (line for line in lines if "DEBUG" not in line)),
    on_lines("fold", lambda lines: [sum(map(len, lines))]),
    on_lines("flatten", lambda lines: (word for line in lines for word in line.split())),
    on_lines("enumerate", lambda lines: (f"{index} {line}" for index, line in enumerate(lines))),
    on_lines("zip", lambda lines: (left + right for left, right in pairwise(lines))),
    on_lines("sort_by", lambda lines: sorted(lines, key=lambda line: line[30:46])),
    on_lines("fold_by", answers.counts_by_key),
    on_lines("group_by", answers.counts_by_key),
    on_lines("join_by", lambda lines: (line + line for line in lines)),
    on_lines("to_json", lambda lines: map(answers.as_json, lines)),
    Case("parse_json", packed(answers.pack_json, log), answers.same_bytes, 100),
]
FIGURES = [Figure("ms, small"), rate("MB/s, large")]
ROWS = [
    Row(
        f"builtin-{case.names.split()[0].replace('_', '-')}",
        f"{' and '.join(f'`{name}`' for name in case.names.split())} on 50 KiB and {case.large_mib} MiB",
        partial(measure, case=case),
        FIGURES,
    )
    for case in CASES
]
