"""The main job's shape at two sizes: builds keep small files, and each pack takes its own with a `filter`."""

import tempfile
from pathlib import Path

import watch

FILES_A_BUILD = 50
FILE_BYTES = 2000
BUILDS_A_PACK = 5
GROWTH_MAX = 1.5
PROGRAM = """
treatment main(builds: Int, packs: Int, bytes: Int, size: Int) {
    let workers = pool(size: 8)
    let built = range(builds) | each(n => {
        let script = "mkdir {n % packs}; head -c {bytes} /dev/urandom | split -b {size} - {n % packs}/{n}-; echo {n}"
        exec(["sh", "-c", script], keep: ["*/*"]) on workers
    }, width: 8)
    range(packs) | each(n => {
        let mine = built.files | filter(file => parent(file.path) == "{n}")
        exec(["sh", "-c", "cat */* | wc -c"], files: mine) on workers
    }, width: 8) | write("sizes")
    built.stdout | write("log")
}
"""


def cost_of_a_build(binary: Path, builds: int, memory_mib: int, patience: float) -> float | None:
    """The root's processor time in seconds, unless the run was wrong or passed its limit."""
    packs, build_bytes = builds // BUILDS_A_PACK, FILES_A_BUILD * FILE_BYTES
    values = [f"builds={packs * BUILDS_A_PACK}", f"packs={packs}", f"bytes={build_bytes}", f"size={FILE_BYTES}"]
    with tempfile.TemporaryDirectory(prefix="offshoot-memory-") as name:
        folder = Path(name)
        (folder / "p.flow").write_text(PROGRAM)
        options = ["-q", "--state", "state", "--scratch", name, "--memory", f"{memory_mib}MiB"]
        ending = watch.run(binary, ["p.flow", *values, *options], folder, patience)
        sizes = (folder / "sizes").read_text().split() if ending.exit_code == 0 else []
    is_right = sizes == [str(BUILDS_A_PACK * build_bytes)] * packs
    print(
        f"{builds} builds: {ending.peak_mib:.0f} of {memory_mib} MiB, and {ending.root_seconds:.1f} s on the root",
        "" if is_right else f"WRONG, with exit {ending.exit_code}: {ending.errors.strip()[:300]}",
        flush=True,
    )
    return ending.root_seconds / builds if is_right and 0 < ending.peak_mib <= memory_mib else None


def check(binary: Path, builds: int, memory_mib: int, patience: float) -> bool:
    small, large = (cost_of_a_build(binary, count, memory_mib, patience) for count in (builds // 10, builds))
    if small is None or large is None:
        return False
    print(f"a build costs {large / small:.2f} times as much in the larger job, and may cost {GROWTH_MAX}")
    return large <= small * GROWTH_MAX
