"""Random programs. Each has a model that gives its outputs for one choice of attempts."""

import random
import sys
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from pathlib import Path

import job

OPTIONS = {
    "once": ", once: true",
    "repeatable": ", repeatable: true",
    "flaky": ", retries: 2",
    "live": ", live: true, restart: true",
}
# Starts the name of a command with `duplicate`, which may have two attempts at once.
RACED = "raced_"
# A built-in takes no `beside`, and a call does.
UNPACKERS = """treatment unzstd_beside(data: Stream<Byte>) -> Stream<Byte> { data | unzstd() }
treatment untar_beside(data: Stream<Byte>) -> Stream<File> { data | untar() }
"""
INPUT = "".join(f"input {n} {'x' * (n % 90)}\n" for n in range(6000)).encode()


@dataclass
class Model:
    """A run with no fault, in which `choose` names the attempt of each command."""

    choose: Callable[[str], str]
    outputs: dict[str, bytes] = field(default_factory=dict)
    inputs: dict[str, bytes] = field(default_factory=dict)
    modes: dict[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Frame:
    model: Model
    item: str = ""
    values: dict[str, bytes] = field(default_factory=dict)


@dataclass(frozen=True)
class Stream:
    text: str
    value: Callable[[Frame], bytes]


@dataclass(frozen=True)
class Scope:
    names: tuple[str, ...] = ()
    lets: tuple[str, ...] = ()
    item: str = ""
    loops: int = 0
    depth: int = 0
    nesting: int = 0
    effects: bool = True
    named_pool: bool = True


def named(name: str) -> Stream:
    return Stream(name, lambda frame: frame.values[name])


class Generator:
    def __init__(self, seed: int, trace: Path) -> None:
        self.random = random.Random(seed)
        self.trace = trace
        self.count = 0
        self.commands = 0
        self.has_once = self.random.random() < 0.4
        self.has_stdin = self.random.random() < 0.25

    def name(self, prefix: str) -> str:
        self.count += 1
        return f"{prefix}{self.count}"

    def place(self, scope: Scope) -> str:
        places = ["", " on engine()", " on engine()"] + [" on workers"] * scope.named_pool
        if scope.loops:
            places += [f" on pool(size: {self.random.randint(1, 2)}, slots: {self.random.randint(1, 2)})"] * 4
        return self.random.choice(places) if scope.depth < 3 else ""

    def beside(self, scope: Scope) -> str:
        """Every check names the steps before it, so that `once` and `after` may pass over them."""
        return f"beside: [{', '.join(scope.lets)}]"

    def leaf(self, scope: Scope) -> Stream:
        if scope.names and self.random.random() < 0.85:
            return named(self.random.choice(scope.names + scope.names[-1:] * 2))
        if self.random.random() < 0.4 and not scope.loops:
            return Stream('read("input")', lambda _: INPUT)
        return Stream('bytes("leaf\\n")', lambda _: b"leaf\n")

    def command(self, scope: Scope, mode: str, more: str = "", target: str = "stdout") -> tuple[str, Stream]:
        self.commands += 1
        name, source = self.name("c"), self.leaf(scope)
        lines = self.random.choice([0, 5, 900] if scope.loops else [0, 5, 900, 4000, 15000, 60000])
        seconds = self.random.choice([0, 0.1, 0.4] if scope.loops else [0, 0.4, 1.5, 4])
        more += OPTIONS.get(mode, "")
        if mode == "plain" and self.random.random() < 0.2:
            more += f", after: [{self.leaf(scope).text} | count()]"
        if mode in ("plain", "repeatable", "flaky") and self.random.random() < 0.3:
            more += self.random.choice([", duplicate: true", ", freeze: false", ", cache: true", ", timeout: 10m"])
        more += f", {self.beside(scope)}"
        name = RACED * ("duplicate" in more) + name
        way = self.random.choice(["stdin", "stdin", "stdin", "files", "pipes"] + ["shared"] * (not scope.loops))
        given = {"stdin": source.text, "pipes": f"(given: {source.text})"}.get(way, f'{source.text} | file("given")')
        words = [sys.executable, "-SI", job.__file__, self.trace, name + scope.item, mode, lines, seconds, way, target]
        arguments = ", ".join(f'"{word}"' for word in words)

        def value(frame: Frame) -> bytes:
            full = name + frame.item
            frame.model.inputs[full], frame.model.modes[full] = source.value(frame), mode
            nonce = job.STEADY if mode in job.STEADY_MODES else frame.model.choose(full)
            return job.mark(full, nonce) + frame.model.inputs[full] + job.body(nonce, lines)

        return name, Stream(f"(exec([{arguments}], {way}: {given}{more}){self.place(scope)})", value)

    def plain(self, scope: Scope) -> Stream:
        modes = (
            ["plain"] * 3
            + ["repeatable", "flaky", "mended"]
            + ["once", "once", "live"] * (self.has_once and scope.effects)
        )
        mode = self.random.choice(modes)
        if mode != "live" and self.random.random() < 0.25:
            _, command = self.command(scope, mode, ', keep: ["made"]', "keep")
            return Stream(f"({command.text}.files | each(f => f.data))", command.value)
        _, command = self.command(scope, mode)
        return Stream(f"{command.text}.stdout", command.value)

    def builtin(self, scope: Scope) -> Stream:
        a, b, n = self.leaf(scope), self.leaf(scope), self.random.choice([1, 3, 700])
        unzstd, untar = (
            f"{it}_beside({self.beside(scope)})" if self.has_once else f"{it}()" for it in ("unzstd", "untar")
        )

        def pairs(frame: Frame) -> bytes:
            both = zip(a.value(frame).splitlines(), b.value(frame).splitlines(), strict=False)
            return b"".join(left + right + b"\n" for left, right in both)

        return self.random.choice(
            [
                Stream(f"({a.text} | zstd(1){self.place(scope)} | {unzstd}{self.place(scope)})", a.value),
                Stream(f"({a.text} | xor(7){self.place(scope)} | xor(7))", a.value),
                Stream(f"({a.text} | chunks(70000) | tar() | {untar}{self.place(scope)} | each(f => f.data))", a.value),
                Stream(f"(concat({a.text}, {b.text}){self.place(scope)})", lambda f: a.value(f) + b.value(f)),
                Stream(
                    f"(zip({a.text} | lines(), {b.text} | lines()) | map(p => p.left + p.right) | unlines())", pairs
                ),
                Stream(
                    f"({a.text} | lines() | take({n}){self.place(scope)} | unlines())",
                    lambda f: b"".join(a.value(f).splitlines(True)[:n]),
                ),
                Stream(
                    f"({a.text} | lines() | sort_by(l => l){self.place(scope)} | unlines())",
                    lambda f: b"".join(line + b"\n" for line in sorted(a.value(f).splitlines())),
                ),
            ]
        )

    def branch(self, scope: Scope) -> Stream:
        """A command whose attempt decides whether it fails, and a branch on that."""
        caught, mode, result = self.random.random() < 0.7, self.random.choice(["luck", "luck", "fail"]), self.name("t")
        name, command = self.command(scope, mode, "" if caught else ", check: [0, 1]")
        output = self.name("v")
        inner = replace(scope, names=(*scope.names, output), lets=(*scope.lets, result))
        sides = self.block(inner, 1), self.block(inner, 1)

        def value(frame: Frame) -> bytes:
            frame = replace(frame, values={**frame.values, output: command.value(frame)})
            side = sides[job.status(mode, frame.model.choose(name + frame.item))]
            return frame.values[output] + side.value(frame)

        call, test = (f"try {{ {command.text} }}", "ok") if caught else (command.text, "status == 0")
        choice = f"if {result}.{test} {sides[0].text} else {sides[1].text}"
        return Stream(
            f"{{\nlet {result} = {call}\nlet {output} = {result}.stdout\nconcat({output}, {choice})\n}}", value
        )

    def each(self, scope: Scope) -> Stream:
        index, piece, source = self.name("i"), self.name("v"), self.leaf(scope)
        kind = self.random.choice(["range", "cut", "linked", "search"])
        count, width = self.random.randint(2, 3 if scope.loops else 5), self.random.randint(1, 4)
        inner = replace(scope, item=f"{scope.item}-{{{index}}}", loops=scope.loops + 1, names=(*scope.names, piece))
        body = self.block(replace(inner, effects=scope.effects and kind != "search"), self.random.randint(1, 2))

        def item(frame: Frame, n: int, data: bytes) -> bytes:
            return body.value(Frame(frame.model, f"{frame.item}-{n}", {**frame.values, piece: data}))

        def value(frame: Frame) -> bytes:
            if kind == "cut":
                lines = source.value(frame).splitlines(True)
                starts = enumerate(range(0, len(lines), 5000))
                return b"".join(item(frame, n, b"".join(lines[at : at + 5000])) for n, at in starts)
            results: list[bytes] = []
            for n in range(count):
                results.append(item(frame, n, results[n // 2] if n and kind == "linked" else b""))
            return b"".join(results)

        simple = f'{index} => {{\nlet {piece} = bytes("")\n{body.text}'
        text = {
            "range": f"range({count}) | each({simple}\n}}, width: {width})",
            "search": f"range(1000) | each({simple} | text()\n}}, width: {width}, stop_early: true)"
            f" | take({count}) | each(s => bytes(s))",
            "cut": f"{source.text} | lines() | batches(5000) | enumerate() | each(b => {{\nlet {index} = b.index\n"
            f"let {piece} = items(b.item) | unlines()\n{body.text}\n}}, width: {width})",
            "linked": f"range({count}) | each(({index}, needed) => {{\nlet {piece} = needed | each(f => f.data)\n"
            f'{body.text} | file("f{{{index}}}")\n}}, width: {width}, label: n => "n{{n}}", '
            'after: n => if n == 0 { [] } else { ["n{n / 2}"] }) | each(f => f.data)',
        }[kind]
        return Stream(f"({text})", value)

    def hand_off(self, scope: Scope) -> Stream:
        body = self.block(replace(scope, depth=scope.depth + 1, named_pool=False), 2)
        return Stream(f"({body.text} on engine())", body.value)

    def sink(self, scope: Scope, source: Stream) -> Stream:
        """Its text is a sink's result, and its value is empty."""
        kind = self.random.choice(["write", "append", "tree"])
        name = self.name(kind)

        def value(frame: Frame) -> bytes:
            frame.model.outputs[name + frame.item + ("/f" if kind == "tree" else "")] = source.value(frame)
            return b""

        call = 'file("f") | write_files' if kind == "tree" else kind
        return Stream(f'({source.text} | {call}("out/{name}{scope.item}"))', value)

    def awaited_sink(self, scope: Scope) -> Stream:
        sink, then = self.sink(scope, self.leaf(scope)), self.block(scope, 1)
        text = f'(if {sink.text} >= 0 {then.text} else {{ bytes("") }})'
        return Stream(text, lambda frame: sink.value(frame) + then.value(frame))

    def step(self, scope: Scope) -> Stream:
        kinds = [self.plain] * 3 + [self.builtin] * 2
        if scope.nesting < 3 and self.commands < 6:
            kinds += [self.branch, self.each, self.each] + [self.awaited_sink] * scope.effects
            kinds += [self.hand_off] * (not scope.loops)
        return self.random.choice(kinds)(scope)

    def block(self, scope: Scope, length: int) -> Stream:
        scope = replace(scope, nesting=scope.nesting + 1)
        steps: list[tuple[str, Stream]] = []
        for position in range(length):
            name = self.name("v")
            steps.append((name, self.step(scope)))
            scope = replace(scope, names=(*scope.names, name), lets=(*scope.lets, name))
            if scope.effects and (position < length - 1 or self.random.random() < 0.3):
                steps.append((self.name("s"), self.sink(scope, named(name))))

        def value(frame: Frame) -> bytes:
            frame = replace(frame, values=dict(frame.values))
            for name, step in steps:
                frame.values[name] = step.value(frame)
            return frame.values[scope.names[-1]]

        lets = "".join(f"let {name} = {step.text}\n" for name, step in steps)
        return Stream(f"{{\n{lets}{scope.names[-1]}\n}}", value)


class Program:
    def __init__(self, seed: int, trace: Path) -> None:
        generator = Generator(seed, trace)
        self.body = generator.block(Scope(names=("given",) * generator.has_stdin), generator.random.randint(2, 4))
        self.text = (
            "treatment main() {\nlet workers = pool(size: 2, slots: 2)\n"
            + "let given = stdin()\n" * generator.has_stdin
            + f"let all = {self.body.text}\nall | stdout()\n}}\n"
            + UNPACKERS * generator.has_once
            + "treatment finally(status: String) {\n"
            + f"sh('''echo \"$EPOCHREALTIME finally $STATUS ran 0\" >> {trace}''', env: {{ STATUS: status }})\n}}\n"
        )

    def model(self, choose: Callable[[str], str]) -> Model:
        model = Model(choose)
        model.outputs["stdout"] = self.body.value(Frame(model, values={"given": INPUT}))
        return model
