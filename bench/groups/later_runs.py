"""Three shards need a tree of small files and a toolchain, on hosts that had almost the same a moment ago."""

import os
import random
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from pathlib import Path

from harness import checks
from harness.capped_network import capped_network
from harness.cluster import cluster
from harness.object_store import BUCKET, object_store
from harness.rows import Figure, Row, Samples
from harness.run import start
from harness.settings import MB
from harness.trial import Trial, temporary_folder

SHARDS, HOSTS, MBIT, EDITS = 3, 6, 1000, 20
PROGRAM = """treatment main(test: String, out: String) {{
    let app = read_files("{source}/**")
    range({shards}) | each(n => exec(["sh", "-c", test], {option}: app) on engine(), width: {shards}) | write(out)
}}"""


def put(path: Path, size: int) -> Path:
    """It compresses by half."""
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(random.randbytes(size // 2).hex())
    return path


def edit(source: Path, chosen: list[Path]) -> None:
    for path in chosen:
        path.rename(source.with_name(path.name))
        put(path, random.randrange(500, 9000))


def switch_back(source: Path, chosen: list[Path]) -> None:
    for path in chosen:
        path.write_bytes(source.with_name(path.name).read_bytes())


def check_out_afresh(source: Path, _: list[Path]) -> None:
    for path in source.rglob("*"):
        os.utime(path)


CHANGES: dict[str, Callable[[Path, list[Path]], None]] = {
    "first": lambda _source, _chosen: None,
    "edited": edit,
    "back on the first branch": switch_back,
    "fresh checkout": check_out_afresh,
}


def measure(option: str, trial: Trial) -> Samples:
    with ExitStack() as stack:
        folder = stack.enter_context(temporary_folder(trial.disk))
        source, program, samples, moved = folder / "app", folder / "shards.flow", {}, {}
        sizes = (min(int(random.lognormvariate(6.9, 1.4)), 2 * MB) for _ in range(trial.scaled(60_000, 600)))
        modules = [put(source / f"modules/{n // 400}/{n // 12}/f{n}.js", size) for n, size in enumerate(sizes)]
        for number, size in enumerate((110, 50, 20, 10)):
            put(source / f"tools/{number}", size * trial.scaled(MB, MB // 50))
        program.write_text(PROGRAM.format(source=source, shards=SHARDS, option=option))
        chosen = random.sample(modules, EDITS)
        test = f"sha256sum {' '.join(str(path.relative_to(source)) for path in chosen)}"
        network = stack.enter_context(capped_network([MBIT] * (1 + HOSTS), 0))
        root, *hosts = network.machines
        engines = stack.enter_context(cluster(trial, root, hosts, "--engines", "1", on_disk=True))
        flags = [*engines.flags, "--cache", str(folder / "cache"), "--scratch", str(folder / "scratch")]
        for name, change in CHANGES.items():
            change(source, chosen)
            before = sum(network.carried_bytes()[1:])
            with start(trial, program, *flags, prefix=root.enter, test=test) as run:
                run.finish()
                sums = "".join(f"{checks.file_sha256(path)}  {path.relative_to(source)}\n" for path in chosen)
                checks.check_bytes(run.out, sums.encode() * SHARDS)
            samples[f"s, {name}"], moved[name] = run.seconds, sum(network.carried_bytes()[1:]) - before
    first = moved.pop("first")
    return samples | {f"% of the first's bytes, {name}": 100 * count / first for name, count in moved.items()}


def measure_objects(trial: Trial) -> Samples:
    with ExitStack() as stack:
        folder = stack.enter_context(temporary_folder(trial.disk))
        samples: dict[str, float] = {}
        program, size = folder / "shards.flow", trial.scaled(5 * MB, MB // 10)
        program.write_text(PROGRAM.format(source=f"s3://{BUCKET}/in", shards=SHARDS, option="shared"))
        network = stack.enter_context(capped_network([*[MBIT] * (1 + SHARDS), None], 0))
        store = stack.enter_context(object_store(trial, network.machines[-1]))
        root, *hosts = (replace(it, enter=[*it.enter, *store.environment]) for it in network.machines[:-1])
        engines = stack.enter_context(cluster(trial, root, hosts, "--engines", "1", on_disk=True))
        flags, sums = [*engines.flags, "--cache", str(folder / "cache")], {}
        for name, count in OBJECTS_PUT.items():
            for path in (put(folder / name / f"{number:02}", size) for number in range(count)):
                sums[path.name] = f"{checks.file_sha256(path)}  {path.name}\n"
            store.upload(folder / name, "in")
            before = network.carried_bytes()
            with start(trial, program, *flags, prefix=root.enter, test="sha256sum *") as run:
                run.finish()
                checks.check_bytes(run.out, "".join(sums.values()).encode() * SHARDS)
            moved = [(now - then) / MB for now, then in zip(network.carried_bytes(), before, strict=True)]
            values = zip(OBJECT_FIGURES, [run.seconds, moved[-1], moved[0]], strict=True)
            samples |= {f"{figure}, {name}": value for figure, value in values}
    return samples


OBJECTS_PUT = {"first": 50, "later": 1}
OBJECT_FIGURES = ["s", "MB from the bucket", "MB on the root's link"]
FIGURES = [Figure(f"s, {name}") for name in CHANGES]
FIGURES += [Figure(f"% of the first's bytes, {name}", target=3) for name in list(CHANGES)[1:]]
ROWS = [
    Row(
        f"later-{it}", f"60,000 files as `{it}` to three shards, four times (needs root)", partial(measure, it), FIGURES
    )
    for it in ("files", "shared")
]
ROWS.append(
    Row(
        "later-objects",
        "50 objects of 5 MB as `shared` to three shards, and again with one replaced (needs root)",
        measure_objects,
        [Figure(f"{figure}, {name}") for name in OBJECTS_PUT for figure in OBJECT_FIGURES],
    )
)
