"""Random programs that would take far more than their engines' memory, if nothing held them back."""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random

MIB = 1 << 20
# What fits in one value under the smallest memory limit, as a list of lines or as a text twice over.
LINES_BYTES_MAX = 2 * MIB
# The file `input`, beside each program.
INPUT = b"0123456789abcde\n" * (2 * MIB // 16)


@dataclass(frozen=True)
class Program:
    text: str
    memory_mib: int
    options: list[str]


def pipe(*steps: str) -> Callable[[str], str]:
    return lambda data: " | ".join([data, *steps])


# Each turns bytes into about as many bytes. Random ones have a line end in every 256.
STAGES: dict[str, Callable[[str], str]] = {
    "xor": pipe("xor(7)"),
    "gzip": pipe("gzip(1)"),
    "gunzip": pipe("gzip(1)", "gunzip()"),
    "zstd": pipe("zstd(1)"),
    "unzstd": pipe("zstd(3)", "unzstd()"),
    "zstd tables": pipe("zstd(9)"),
    "text": pipe("text()", "bytes()"),
    "collect": pipe("lines()", "collect()", "items()", "unlines()"),
    "map": pipe("lines()", "filter(line => len(line) > 2)", 'map(line => "{len(line)} {line}")', "unlines()"),
    "large item": pipe(
        "text()", "one()", "map(all => all + all)", "map(all => slice(all, 9, len(all) / 2))", "unlines()"
    ),
    "long line": pipe("lines()", "collect()", "joined()", "lines()", "unlines()"),
    "flatten": pipe("lines()", 'map(line => split(line, "a"))', "flatten()", "skip(1)", "take(99999)", "unlines()"),
    "sort_by": pipe("lines()", "sort_by(line => line)", "unlines()"),
    "group_by": pipe("lines()", "group_by(line => len(line) % 3)", "map(it => it.items)", "flatten()", "unlines()"),
    "fold_by": pipe("lines()", "fold_by(line => line, 0, (n, line) => n + 1)", "map(it => it.key)", "unlines()"),
    "fold": pipe("lines()", "fold([:], (all, line) => insert(all, line, 1))", "keys()", "items()", "unlines()"),
    "join_by": pipe("paired()"),
    "zip": pipe("zipped()"),
    "json": pipe("lines()", "map(line => len(line))", "to_json()", "parse_json<Int>()", "padded()"),
    "tar": pipe('file("a")', "tar()"),
    "untar": pipe("chunks(100000)", 'under("a")', "tar()", "untar()", "each(part => part.data, width: 4)"),
    "playlist": pipe("chunks(100000)", 'playlist("list", 50, w => join(w.paths, " "))', "tar()"),
    "chunks_at": pipe("chunks_at(50000)", "each(part => part.data | xor(1), width: 8)"),
    "content_chunks": pipe("content_chunks(30000)", "each(part => part.data, width: 2)"),
    "digests": pipe("stamped()"),
    "try": pipe("tried()"),
    "command": pipe('exec(["cat"])'),
    "slow command": pipe('exec(["sh", "-c", "sleep 0.3; cat"])'),
    "lookup": pipe("lines()", 'map(line => "{table[len(line)]} {line}")', "unlines()"),
}

LIBRARY = """
treatment one(all: String) -> Stream<String> { items([all]) }
treatment joined(parts: List<String>) -> Stream<Byte> { bytes(join(parts, " ")) }
treatment padded(lengths: Stream<Int>) -> Stream<Byte> { lengths | map(n => pad(n, n + 1)) | unlines() }
treatment paired(data: Stream<Byte>) -> Stream<Byte> {
    let numbered = data | lines() | enumerate()
    join_by(numbered, range(numbered | count()), it => it.index, n => n) | map(it => it.left.item) | unlines()
}
treatment zipped(data: Stream<Byte>) -> Stream<Byte> {
    zip(data | lines(), range(99999)) | map(it => "{it.right} {it.left}") | unlines()
}
treatment stamped(data: Stream<Byte>) -> Stream<Byte> {
    concat(bytes("{data | sha256()} {data | blake3()} {data | count()} {len(data | lines() | first())}"), data)
}
treatment tried(data: Stream<Byte>) -> Stream<Byte> {
    let files = try { data | gzip(0) | gunzip() | file("a") }
    concat(files | tar(), bytes("{files.ok}"))
}
treatment halves(data: Stream<Byte>, depth: Int) -> Stream<Byte> {
    if depth == 0 { data | xor(1) } else { data | halves(depth - 1) | halves(depth - 1) }
}
treatment leaves(depth: Int) -> Block<Int> {
    if depth == 0 { 1 } else { leaves(depth - 1) + leaves(depth - 1) }
}
"""


def body(dice: Random, seed: str, size: int, may_hand_off: bool) -> str:
    """Bytes, made by a few stages, of which the last may run on other engines."""
    data = f"random_bytes({size}, {seed})"
    for name in dice.sample(sorted(STAGES), dice.randint(1, 3)):
        data = STAGES[name](data)
    if may_hand_off:
        data += dice.choice(
            [
                "",
                "",
                " | xor(3) on pool(size: 3, slots: 2)",
                " | zstd(1) on pool(size: 2, slots: 200)",
                " | text() | bytes() on pool(size: 2, slots: 200)",
            ]
        )
    return data


def storm(seed: int, total_mib: int) -> Program:
    """Items that read one file, and wait for a pool or for one another."""
    dice = Random(seed)
    count = min(total_mib * 2, 3000)
    read = dice.choice(
        [
            'read_files("input") | tar() | exec(["wc", "-c"]) on pool(size: 4)',
            'read("input") | xor(1) | exec(["wc", "-c"]) on pool(size: 4)',
            '{ let size = len(read("input") | text()); exec(["echo", "{size}"]) on pool(size: 2, slots: 2) }',
            'read("input") | chunks(2000) | filter(part => ends_with(part.path, "00")) | tar() | gzip(1)',
        ]
    )
    links = dice.choice(["", ', label: i => "{i}", after: i => if i == 0 { [] } else { ["{i / 2}"] }'])
    text = f"""
treatment main() {{
    let files = range({count}) | each(i => {read} | file("{{i}}"){links}, width: {count})
    files | tar() | sha256() | bytes() | write("digest")
}}
"""
    return Program(text, dice.choice([64, 256]), ["--capacity", "12", "--delay", "2..2"])


def generate(seed: int, total_mib: int) -> Program:
    """Its items hold `total_mib` between them."""
    dice = Random(seed)
    size = dice.choice([20_000, 200_000, 900_000, LINES_BYTES_MAX * 9 // 10])
    count = min(total_mib * MIB // size, 3000)
    shape = dice.choice(["wide", "wide", "nested", "slow head", "saving", "recursive"])
    inner = dice.choice([2, 8, 30]) if shape == "nested" else 1
    data = body(dice, "i * 100 + j" if shape == "nested" else "i", size, may_hand_off=True)
    if shape == "nested":
        data = f"range({inner}) | each(j => {data}, width: {inner})"
    elif shape == "slow head":
        data = f'if i == 0 {{ exec(["sleep", "2"]) }} else {{ {data} }}'
    if shape == "saving":
        each = f'each(i => {data} | write("parts/{{i}}"), width: {count}) | to_json()'
    else:
        each = f"each(i => {data}, width: {max(count // inner, 1)})"
    items = f"range({max(count // inner, 1)}) | {each}"
    if shape == "recursive":
        items = (
            f'concat(bytes("{{leaves({dice.randint(8, 13)})}}"), bytes("a") | halves({dice.randint(3, 7)}), {items})'
        )
    if shape != "saving" and dice.random() < 0.25:
        items = f"{{ {items} }} on engine()"
    text = f"""{LIBRARY}
treatment main() {{
    let table = range(20000) | map(n => "{{n}}") | collect()
    let all = {items}
    all | sha256() | bytes() | write("digest")
}}
"""
    return Program(text, dice.choice([64, 64, 128, 256]), ["--capacity", "12"])
