"""Seven jobs of about 9 s on pools of 8. Each command sleeps, and gives too much random data to be settled."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

ENGINES = 8
BYTES_A_SECOND = 10_000_000
LAST = "pack"

STEP = r"""
set -e -o pipefail
name=$1 seconds=$2 bytes=$3 files=$4
record=$(mktemp "${0%/*}/records/XXXXXXXXXX")
sums() { find . -type f -name "$1" -exec cksum {} + | sed 's|\./||' | paste -sd,; }
echo "$name $EPOCHREALTIME" > "$record"
inputs=$(sums '*@*')
sleep "$seconds"
for ((file = 0; file < files; file++)); do head -c $((bytes / files)) /dev/urandom > "$name@$file"; done
printf '%s\n%s\n' "$inputs" "$(sums "$name@*")" >> "$record"
echo "${record##*/}"
"""
"""It records the checksums of what it read and wrote, outside the run."""


@dataclass(frozen=True)
class Command:
    seconds: float
    inputs: tuple[str, ...]
    """Files, each named `COMMAND@NUMBER`."""

    def producers(self) -> set[str]:
        return {file.split("@")[0] for file in self.inputs}


@dataclass
class Job:
    """A program, and the commands that it must run. A command's name is its `let`, and then its items' numbers."""

    has_parent: bool = False
    """Whether an engine stands between the root and the pools."""
    text: str = ""
    commands: dict[str, Command] = field(default_factory=dict)

    def add(self, name: str, seconds: float, inputs: Iterable[str] = ()) -> str:
        """Gives the name of its first file."""
        self.commands[name] = Command(seconds, tuple(inputs))
        return f"{name}@0"

    def step(self, stage: str, seconds: float, numbers: str = "", options: str = "", files: int = 1) -> str:
        """The text of a command. `numbers` ends its name."""
        size = 1000 if stage == LAST else int(seconds * BYTES_A_SECOND)
        script = f'bash STEP "{stage}$NUMBERS" {seconds} {size} {files}'
        keep = "" if stage == LAST else f', keep: ["{stage}*@*"]'
        return f"""sh('''{script}''', env: {{ NUMBERS: "{numbers}" }}{keep}{options})"""

    def end(self, lets: list[str], stream: str, inputs: Iterable[str], options: str = "") -> None:
        self.add(LAST, 2, inputs)
        pack = f"let {LAST} = {self.step(LAST, 2, options=f', files: {stream}{options}')} on engine()"
        body = [*lets, pack, f"{LAST} | write(out)"]
        if self.has_parent:
            body = ["let parent = {", *lets, pack, f"{LAST}.stdout", "} on engine()", "parent | write(out)"]
        self.text += "treatment main(out: String) {\n    " + "\n    ".join(body) + "\n}\n"


def pooled(items: str, body: str, size: int = ENGINES) -> str:
    return f"{items} | each(n => {body} on pool(size: {size}), width: {size})"


def map_then_pack(job: Job, options: str = "") -> None:
    parts = [job.add(f"parts.{n}", 1) for n in range(48)]
    job.end([f"let parts = {pooled('range(48)', job.step('parts', 1, '.{n}'))}"], "parts.files", parts, options)


def map_then_pack_after(job: Job) -> None:
    map_then_pack(job, ", after: [parts.status | count()]")


def barrier(job: Job) -> None:
    seconds = [job.add(f"second.{n}", 1, [job.add(f"first.{n}", 1)]) for n in range(24)]
    second = job.step("second", 1, '{replace(replace(n.path, "first", ""), "@0", "")}', ", files: n, after: [done]")
    lets = [
        f"let first = {pooled('range(24)', job.step('first', 1, '.{n}'))}",
        "let done = first.status | count()",
        f"let second = {pooled('first.files', second)}",
    ]
    job.end(lets, "second.files", seconds)


def tree(job: Job) -> None:
    merges = [job.add(f"merge.{g}", 1, [job.add(f"leaves.{g}.{n}", 1) for n in range(10)]) for g in range(4)]
    job.text = f"""treatment branch(g: Int) -> Stream<File> {{
    let leaves = {pooled("range(10)", job.step("leaves", 1, ".{g}.{n}"), size=2)}
    let merge = {job.step("merge", 1, ".{g}", ", files: leaves.files")}
    merge.files
}}
"""
    job.end(["let branches = range(4) | each(g => branch(g) on engine(), width: 4)"], "branches", merges)


def shards(job: Job) -> None:
    build = job.add("build", 2)
    results = [job.add(f"shards.{n}", 2, [build]) for n in range(16)]
    lets = [
        f"let build = {job.step('build', 2)} on engine()",
        f"let shards = {pooled('range(16)', job.step('shards', 2, '.{n}', ', files: build.files'))}",
    ]
    job.end(lets, "shards.files", results)


def shuffle(job: Job) -> None:
    for n in range(24):
        job.add(f"makers.{n}", 1)
    results = [job.add(f"takers.{to}", 1.5, [f"makers.{n}@{to}" for n in range(24)]) for to in range(16)]
    mine = ', files: makers.files | filter(f => ends_with(f.path, "@{n}"))'
    lets = [
        f"let makers = {pooled('range(24)', job.step('makers', 1, '.{n}', files=16))}",
        f"let takers = {pooled('range(16)', job.step('takers', 1.5, '.{n}', mine))}",
    ]
    job.end(lets, "takers.files", results)


def own_files(job: Job) -> None:
    """The main job: each taker filters the files of two makers out of those of all."""
    made = [job.add(f"makers.{n}", 1) for n in range(32)]
    results = [job.add(f"takers.{to}", 1.5, [made[to], made[to + 16]]) for to in range(16)]
    mine = ', files: makers.files | filter(f => f.path == "makers.{n}@0" || f.path == "makers.{n + 16}@0")'
    lets = [
        f"let makers = {pooled('range(32)', job.step('makers', 1, '.{n}'))}",
        f"let takers = {pooled('range(16)', job.step('takers', 1.5, '.{n}', mine))}",
    ]
    job.end(lets, "takers.files", results)


SHAPES: dict[str, Callable[[Job], None]] = {
    "pack": map_then_pack,
    "pack-after": map_then_pack_after,
    "barrier": barrier,
    "tree": tree,
    "shards": shards,
    "shuffle": shuffle,
    "own-files": own_files,
}


def make_job(shape: str, has_parent: bool) -> Job:
    job = Job(has_parent and shape != "tree")
    SHAPES[shape](job)
    return job
