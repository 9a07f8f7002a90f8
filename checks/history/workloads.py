"""The programs that are run, with their inputs and the outputs that they must give."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

from generated import Graph
from oracle import UNSEEN_STAMP, emitted, gunzip, random_bytes, sha256, stamp_of, untar, xor
from record import STDOUT, Expected, Rules, is_under

FLOWS = Path(__file__).resolve().parent / "flows"
KIT = FLOWS / "kit.sh"
PROGRAMS = FLOWS.parents[2] / "programs"
MIB = 1 << 20
RESULT = "out/result"
SECRET_FILE = "key"

# Given what the outputs hold, says what they should hold. It takes only stamps and archives' encodings from them.
Oracle = Callable[[list[bytes]], Expected]


@dataclass
class Workload:
    program: Path
    sinks: dict[str, str]
    oracle: Oracle
    # About how long it runs, so that faults fall inside it.
    seconds: float
    # Enough engines at once for it to finish.
    engines: int
    arguments: list[str] = field(default_factory=lambda: ["out=out"])
    inputs: dict[str, bytes] = field(default_factory=dict)
    stdin: bytes = b""
    # A spool that holds what can't be made again, and little else.
    small_spool: int = 8 * MIB
    traits: list[str] = field(default_factory=list)
    rules: Rules = field(default_factory=Rules)
    # The parameters of a run without faults that comes first, to fill the cache.
    earlier: list[str] = field(default_factory=list)
    # Those of each run that comes even before that.
    earliest: list[list[str]] = field(default_factory=list)
    # What a bucket holds for the earlier run, and what it holds after that.
    earlier_objects: dict[str, bytes] = field(default_factory=dict)
    objects: dict[str, bytes] = field(default_factory=dict)
    # The speed of the loopback link, where a run has its own.
    link_mbit: int | None = None

    @property
    def secret(self) -> bytes:
        return self.inputs.get(SECRET_FILE, b"")

    def move_to(self, url: str) -> list[str]:
        """Puts `url` before its sources and outputs, and gives the inputs that must be found there.

        Objects can't grow, so each `append` becomes a `write`.
        """
        text = self.inputs.get(str(self.program)) or self.program.read_bytes()
        self.program = Path("moved.flow")
        self.inputs[str(self.program)] = text.replace(b"append(", b"write(").replace(b'("out/', b'("{out}/')
        self.sinks = {path: "write" if kind == "append" else kind for path, kind in self.sinks.items()}
        pairs = [argument.split("=", 1) for argument in self.arguments]
        self.arguments = [f"{name}={url * (name in ('source', 'out'))}{value}" for name, value in pairs]
        return [path for path in self.inputs for name, value in pairs if name == "source" and is_under(path, value)]

    def lay_out(self, kit: str) -> list[str]:
        """Writes the inputs to the current folder, and gives the program with its parameters.

        `kit` is the shell text with which a command loads kit.sh.
        """
        for name, data in self.inputs.items():
            Path(name).parent.mkdir(parents=True, exist_ok=True)
            Path(name).write_bytes(data)
        return [str(self.program), *(argument.format(here=Path.cwd(), kit=kit) for argument in self.arguments)]


def _fixed(files: dict[str, bytes]) -> Oracle:
    return lambda _: Expected(files)


def with_stamps(names: Iterable[str], files: Callable[[dict[str, str]], dict[str, bytes]]) -> Oracle:
    def oracle(outputs: list[bytes]) -> Expected:
        stamps = {name: stamp_of(name, outputs) for name in names}
        return Expected(files(stamps), stamps)

    return oracle


def noise(random: Random, least: int, most: int) -> bytes:
    # The period is odd, so that no chunk of a round size looks like another.
    period = random.randbytes(MIB + 7)
    size = random.randrange(least, most)
    return (period * (size // len(period) + 1))[:size]


def _lines(random: Random, count: int) -> list[bytes]:
    levels = (b"INFO", b"DEBUG", b"WARN")
    return [b"%s %x" % (random.choice(levels), random.getrandbits(random.randrange(8, 200))) for _ in range(count)]


def _unlines(lines: Iterable[bytes]) -> bytes:
    return b"".join(line + b"\n" for line in lines)


def _file_to_file(name: str, source: bytes, result: bytes, engines: int) -> Workload:
    arguments = ["source=source", f"out={RESULT}"]
    program = PROGRAMS / f"{name}.flow"
    return Workload(program, {RESULT: "write"}, _fixed({RESULT: result}), 0.1, engines, arguments, {"source": source})


def with_kit(name: str, sinks: dict[str, str], oracle: Oracle, seconds: float, engines: int) -> Workload:
    return Workload(FLOWS / f"{name}.flow", sinks, oracle, seconds, engines, ["out=out", "kit={kit}"])


def relay(random: Random) -> Workload:
    source = noise(random, 24 * MIB, 72 * MIB)
    return _file_to_file("relay", source, xor(source, 15), 4)


def nested(random: Random) -> Workload:
    source = noise(random, 24 * MIB, 48 * MIB)
    depth, mask = random.choice([(4, 4), (6, 7), (8, 8)])
    workload = _file_to_file("nested", source, xor(source, mask), depth)
    workload.arguments.append(f"depth={depth}")
    return workload


def diamond(random: Random) -> Workload:
    source = noise(random, 16 * MIB, 40 * MIB)
    workload = _file_to_file("diamond", source, sha256([source]) + b"\n" + source, 3)
    workload.small_spool = 64 * MIB
    return workload


def paced(random: Random) -> Workload:
    source = noise(random, 6 * MIB, 9 * MIB)
    workload = _file_to_file("paced", source, xor(source, 3), 3)
    workload.program, workload.seconds = FLOWS / "paced.flow", 0.7
    return workload


def live_cut(random: Random) -> Workload:
    source = noise(random, 64 * MIB, 96 * MIB)
    return _file_to_file("live_cut", source, sha256([xor(source, 15)]) + b"\n", 2)


def records(random: Random) -> Workload:
    lines = _lines(random, 20_000)
    kept = _unlines(b"> " + line for line in lines if b"DEBUG" not in line)
    return _file_to_file("records", _unlines(lines) * 40, kept * 40, 1)


def tree(random: Random) -> Workload:
    inputs = {f"in/{n}.bin": noise(random, MIB, 14 * MIB) for n in range(4)}
    files = {path.replace("in/", "out/"): xor(data, 15) for path, data in inputs.items()}
    sinks = dict.fromkeys(files, "write")
    return Workload(PROGRAMS / "tree.flow", sinks, _fixed(files), 0.25, 16, ["source=in", "out=out"], inputs)


def storm(random: Random) -> Workload:
    count, size = random.randrange(10, 30), 2000
    files = {RESULT: _unlines(sha256([random_bytes(size, n)]) for n in range(count))}
    arguments = [f"out={RESULT}", f"count={count}", f"size={size}"]
    return Workload(PROGRAMS / "storm.flow", {RESULT: "write"}, _fixed(files), 0.05, 2, arguments)


def orphans(_: Random) -> Workload:
    files = {RESULT: _unlines(b"%d" % (tick + 1) for tick in range(100))}
    arguments = [f"out={RESULT}", "trace={here}/trace"]
    return Workload(PROGRAMS / "orphans.flow", {RESULT: "write"}, _fixed(files), 2.0, 4, arguments)


def unrepeatable(_: Random) -> Workload:
    def oracle(outputs: list[bytes]) -> Expected:
        first_line = next((data[:17] for data in outputs if data[16:17] == b"\n"), UNSEEN_STAMP.encode() + b"\n")
        artifact = first_line * 4_000_000
        return Expected({"out/artifact": artifact, "out/artifact.sha256": sha256([artifact]) + b"\n"})

    sinks = {"out/artifact": "write", "out/artifact.sha256": "write"}
    return Workload(PROGRAMS / "unrepeatable.flow", sinks, oracle, 4.0, 2)


def streamed(random: Random) -> Workload:
    data = noise(random, MIB, 3 * MIB)
    deep = xor(data, 7)
    files = {"out/grown": xor(data, 1), STDOUT: deep, "out/whole": deep, "out/sum": sha256([deep]) + b"\n"}
    sinks = {"out/grown": "append", STDOUT: STDOUT, "out/whole": "write", "out/sum": "write"}
    return Workload(FLOWS / "streamed.flow", sinks, _fixed(files), 0.8, 4, stdin=data)


def piped(random: Random) -> Workload:
    data = noise(random, MIB, 3 * MIB)
    files = {"out/early": xor(data, 1), "out/late": xor(data, 3)}
    return Workload(FLOWS / "piped.flow", dict.fromkeys(files, "append"), _fixed(files), 0.8, 3, stdin=data)


def pieces(random: Random) -> Workload:
    data = noise(random, MIB, 2 * MIB)
    masked, size = xor(data, 9), 100_000
    files = {f"out/pieces/{at // size:08}": masked[at : at + size] for at in range(0, len(data), size)}
    sinks = {"out/pieces": "write_files", "out/joined": "append"}
    return Workload(FLOWS / "pieces.flow", sinks, _fixed(files | {"out/joined": masked}), 0.8, 3, stdin=data)


def tally(random: Random) -> Workload:
    lines = _lines(random, 30_000)
    files = {
        "out/numbered": _unlines(b"%d %s" % row for row in enumerate(lines)),
        "out/total": b"%d\n" % sum(map(len, lines)),
        "out/least": _unlines(sorted(lines)[:1000]),
    }
    sinks = {"out/numbered": "append", "out/total": "write", "out/least": "write"}
    return Workload(FLOWS / "tally.flow", sinks, _fixed(files), 0.8, 4, stdin=_unlines(lines))


def flood(random: Random) -> Workload:
    source = noise(random, 8 * MIB, 9 * MIB)
    oracle = _fixed({"out/sum": sha256(xor(source, n ^ 32) for n in range(24))})
    arguments = ["source=source", "out=out"]
    return Workload(FLOWS / "flood.flow", {"out/sum": "write"}, oracle, 0.9, 4, arguments, {"source": source})


def stamped(_: Random) -> Workload:
    def oracle(outputs: list[bytes]) -> Expected:
        stamp = stamp_of("build", outputs + [xor(data[:64], 3) for data in outputs])
        artifact = emitted("build", stamp, 12, 4000)
        files = {
            "out/artifact": artifact,
            "out/masked": xor(artifact, 3),
            "out/kept/side": emitted("build", stamp, 1, 1),
            STDOUT: sha256([artifact]) + b"\n",
        }
        return Expected(files, {"build": stamp, "test": stamp})

    sinks = {"out/artifact": "write", "out/masked": "append", "out/kept": "write_files", STDOUT: STDOUT}
    return with_kit("stamped", sinks, oracle, 0.8, 5)


def items(random: Random) -> Workload:
    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        logs = [emitted(name, stamp, 2 + n % 3, 500) for n, (name, stamp) in enumerate(stamps.items())]
        whole = b"".join(logs)
        return {f"out/logs/{n}.log": log for n, log in enumerate(logs)} | {"out/all": whole, STDOUT: whole}

    sinks = {"out/all": "append", STDOUT: STDOUT, "out/logs": "write_files"}
    workload = with_kit("items", sinks, with_stamps([f"work[{n}]" for n in range(10)], files), 0.7, 1)
    slots = random.choice([1, 1, 2])
    workload.arguments.append(f"slots={slots}")
    workload.traits, workload.rules = ["isolated_items"], Rules(width=4, slots=slots)
    return workload


def shards(_: Random) -> Workload:
    names = [f"work[{n}]" for n in range(6)]

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        tested = emitted("build", stamps["build"], 1, 1)
        report = b"".join(tested + emitted(name, stamps[name], 6, 10) for name in names)
        return {"out/built/artifact": emitted("build", stamps["build"], 3, 3000), "out/report": report}

    sinks = {"out/built": "write_files", "out/report": "write"}
    workload = with_kit("shards", sinks, with_stamps(["build", *names], files), 1.0, 2)
    workload.traits = ["isolated_items"]
    return workload


def deploy(_: Random) -> Workload:
    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        receipt = f"build {stamps['build']} 6\n".encode() + emitted("deploy", stamps["deploy"], 4, 1)
        return {
            "out/artifact": emitted("build", stamps["build"], 6, 1000),
            "out/receipt": receipt,
            "out/smoke": receipt + emitted("smoke", stamps["smoke"], 6, 1),
        }

    sinks = {"out/artifact": "write", "out/receipt": "append", "out/smoke": "write"}
    workload = with_kit("deploy", sinks, with_stamps(["build", "deploy", "smoke"], files), 1.0, 3)
    workload.traits, workload.rules = ["once"], Rules(once={"work/sh": "deploy"})
    return workload


def matrix(_: Random) -> Workload:
    names = [f"work[{n}]" for n in range(6)]

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        tested = f"build {stamps['build']} 4\n".encode()
        verdicts = {name: b"failed\n" if stamps[name] < "8" else b"passed\n" for name in names}
        return {"out/report": b"".join(verdicts[name] + tested + emitted(name, stamps[name], 3, 10) for name in names)}

    return with_kit("matrix", {"out/report": "append"}, with_stamps(["build", *names], files), 0.8, 4)


def secret(random: Random) -> Workload:
    key = _unlines(random.randbytes(16).hex().encode() for _ in range(3))

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        return {"out/artifact": emitted("build", stamps["build"], 8, 1) + sha256([key]) + b"\n"}

    workload = with_kit("secret", {"out/artifact": "write"}, with_stamps(["build"], files), 0.9, 2)
    workload.inputs[SECRET_FILE] = key
    workload.arguments.append(f"key=file:{SECRET_FILE}")
    return workload


def caught(_: Random) -> Workload:
    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        stamp = stamps["build"]
        return {
            "out/log": emitted("build", stamp, 10, 500),
            "out/kept/report": emitted("build", stamp, 1, 1),
            "out/verdict": b"failed 1\n" if stamp < "8" else b"passed\n",
        }

    sinks = {"out/log": "append", "out/kept": "write_files", "out/verdict": "write"}
    return with_kit("caught", sinks, with_stamps(["build"], files), 0.7, 3)


def onward(_: Random) -> Workload:
    names = {f"out/{n}.log": f"work[{n}]" for n in range(5)}

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        tested = f"build {stamps['build']} 3\n".encode()
        logs = {path: tested + emitted(name, stamps[name], 5, 10) for path, name in names.items()}
        return logs | {"out/artifact": emitted("build", stamps["build"], 3, 1000)}

    sinks = dict.fromkeys(["out/artifact", *names], "write")
    workload = with_kit("onward", sinks, with_stamps(["build", *names.values()], files), 0.9, 2)
    workload.traits = ["keep_going"]
    return workload


def archives(random: Random) -> Workload:
    tree = {f"{n % 3}/{n}.bin": noise(random, 1, 3 * MIB // 2) for n in range(12)}
    log = _unlines(_lines(random, 20_000)) * 12
    members = [(f"{path}.gz", tree[path]) for path in sorted(tree)]

    def oracle(outputs: list[bytes]) -> Expected:
        unzipped = {gunzip(data): data for data in outputs}
        files = {f"out/packed/{path}": unzipped.get(data, b"") for path, data in members}
        files |= {f"out/copy/{path}": data for path, data in tree.items()}
        archive = next((data for data in outputs if untar(data) == members), b"")
        return Expected(files | {"out/tree.tar": archive, "out/log.gz": unzipped.get(log, b"")})

    sinks = {"out/packed": "write_files", "out/copy": "write_files", "out/tree.tar": "append", "out/log.gz": "append"}
    inputs = {f"in/{path}": data for path, data in tree.items()}
    return Workload(FLOWS / "archives.flow", sinks, oracle, 0.9, 6, ["source=in", "out=out"], inputs, log, 64 * MIB)


def library(_: Random) -> Workload:
    names = {f"out/{n}.log": f"work[{n}]" for n in range(8)}

    def files(stamps: dict[str, str]) -> dict[str, bytes]:
        said = {name: emitted(name, stamp, 3, 10) for name, stamp in stamps.items()}
        return {path: said[name] for path, name in names.items()} | {
            "out/first": said["first"] * 2,
            "out/second": said["second"],
            "out/sizes": _unlines(b"%d" % len(said[name]) for name in names.values()),
            "out/numbers": b"true 1\nfalse 0\ntrue 3\n",
        }

    sinks = dict.fromkeys([*names, "out/first", "out/numbers"], "write")
    sinks |= dict.fromkeys(["out/second", "out/sizes"], "append")
    workload = with_kit("library", sinks, with_stamps(["first", "second", *names.values()], files), 0.9, 8)
    # For a copy of the program that is moved here.
    workload.inputs["jobs.flow"] = (FLOWS / "jobs.flow").read_bytes()
    return workload


def long(random: Random) -> Workload:
    source = noise(random, 8 * MIB, 9 * MIB)
    oracle = _fixed({"out/sum": sha256(xor(source, n ^ 192) for n in range(72))})
    arguments = ["source=source", "out=out"]
    workload = Workload(FLOWS / "long.flow", {"out/sum": "write"}, oracle, 1.2, 3, arguments, {"source": source})
    workload.traits = ["long"]
    return workload


def generated(random: Random) -> Workload:
    data, from_stdin = noise(random, MIB // 2, 2 * MIB), random.random() < 0.7
    graph = Graph(random, data, from_stdin)
    workload = with_kit("generated", graph.sinks, with_stamps(graph.commands, graph.files), 0.8, 64)
    workload.program = Path("generated.flow")
    workload.inputs["generated.flow"] = graph.text().encode()
    workload.small_spool = 64 * MIB
    if from_stdin:
        workload.stdin = data
    else:
        workload.inputs["source"] = data
        workload.seconds = 0.4 if graph.commands else 0.06
    return workload


def _one_command(name: str, sink: str, batches: int, lines: int, engines: int) -> Workload:
    oracle = with_stamps(["build"], lambda stamps: {"out/artifact": emitted("build", stamps["build"], batches, lines)})
    workload = with_kit(name, {"out/artifact": sink}, oracle, max(0.7, batches * 0.03), engines)
    workload.traits = [name]
    return workload


def ticker(random: Random) -> Workload:
    ticks = random.choice([40, 100])
    workload = _one_command("ticker", "write", ticks, 1, 3)
    workload.arguments.append(f"ticks={ticks}")
    return workload


# Each with its weight in the draw. The slow and the heavy ones come up less often.
WORKLOADS: dict[str, tuple[Callable[[Random], Workload], float]] = {
    "relay": (relay, 4),
    "nested": (nested, 4),
    "diamond": (diamond, 4),
    "live_cut": (live_cut, 2),
    "records": (records, 3),
    "tree": (tree, 4),
    "storm": (storm, 2),
    "orphans": (orphans, 0.5),
    "unrepeatable": (unrepeatable, 1),
    "streamed": (streamed, 9),
    "piped": (piped, 7),
    "pieces": (pieces, 7),
    "tally": (tally, 6),
    "flood": (flood, 3),
    "stamped": (stamped, 10),
    "items": (items, 10),
    "shards": (shards, 9),
    "deploy": (deploy, 8),
    "paced": (paced, 8),
    "matrix": (matrix, 8),
    "secret": (secret, 4),
    "caught": (caught, 7),
    "onward": (onward, 7),
    "cleaned": (lambda _: _one_command("cleaned", "write", 12, 100, 2), 5),
    "archives": (archives, 12),
    "library": (library, 12),
    "long": (long, 2),
    "generated": (generated, 30),
    "flaky": (lambda _: _one_command("flaky", "append", 6, 2000, 2), 3),
    "liar": (lambda _: _one_command("liar", "append", 14, 2000, 2), 3),
    "ticker": (ticker, 8),
    "poison": (lambda _: _one_command("poison", "write", 1, 1, 1), 0.5),
}
