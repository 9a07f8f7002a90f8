"""Draws a random graph of byte streams with random cuts, together with a model of what it gives."""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from oracle import emitted, sha256, xor
from record import STDOUT

Stamps = dict[str, str]
Change = Callable[[bytes], bytes]

_COMMANDS_MAX = 2


@dataclass
class Stream:
    name: str
    value: Callable[[Stamps], bytes]


class Graph:
    """A program over `data`, which comes from the file `source` or from standard input."""

    def __init__(self, random: Random, data: bytes, from_stdin: bool) -> None:
        self._random = random
        self._lines: list[str] = []
        self._streams: list[Stream] = []
        self._unread: set[str] = set()
        self._saved: dict[str, Stream] = {}
        self.sinks: dict[str, str] = {}
        self.commands: list[str] = []
        self._bind("stdin()" if from_stdin else 'read("source")', lambda _: data)
        self._chain()
        for _ in range(random.randint(2, 6)):
            random.choice([self._chain, self._chain, self._chain, self._join, self._digest_first, self._command])()
        for stream in self._streams:
            if stream.name in self._unread or random.random() < 0.2:
                self._save(stream)

    def text(self) -> str:
        body = "".join(f"    {line}\n" for line in self._lines)
        return f"treatment main(kit: String, out: String) {{\n{body}}}\n"

    def files(self, stamps: Stamps) -> dict[str, bytes]:
        return {path: stream.value(stamps) for path, stream in self._saved.items()}

    def _bind(self, expression: str, value: Callable[[Stamps], bytes]) -> Stream:
        stream = Stream("work" if len(self._streams) == 1 else f"s{len(self._streams)}", value)
        self._lines.append(f"let {stream.name} = {expression}")
        self._streams.append(stream)
        self._unread.add(stream.name)
        return stream

    def _pick(self) -> Stream:
        stream = self._random.choice(self._streams[-3:])
        self._unread.discard(stream.name)
        return stream

    def _cut(self) -> str:
        return " on engine()" if self._random.random() < 0.6 else ""

    def _step(self) -> tuple[str, Change]:
        random = self._random
        mask, size = random.randrange(256), random.randrange(150_000, 600_000)
        place = random.choice(["", " on engine()", " on pool(size: 2)", " on pool(size: 2, slots: 2)"])
        each = f"chunks({size}){self._cut()} | each(piece => piece.data | BODY{place}, width: {random.randint(1, 4)})"
        steps: list[tuple[str, Change]] = [
            (f"xor({mask}){self._cut()}", lambda data: xor(data, mask)),
            (f"take({size}){self._cut()}", lambda data: data[:size]),
            (f"skip({size}){self._cut()}", lambda data: data[size:]),
            (f"zstd(1){self._cut()} | unzstd(){self._cut()}", bytes),
            (f'exec(["cat"]){self._cut()}', bytes),
            (f'exec(["cat"], repeatable: true){self._cut()}', bytes),
            (f'exec(["head", "-c", "{size}"]){self._cut()}', lambda data: data[:size]),
            (each.replace("BODY", f"xor({mask})"), lambda data: xor(data, mask)),
            (each.replace("BODY", 'exec(["cat"])'), bytes),
        ]
        return random.choice(steps)

    def _chain(self) -> None:
        """Two steps, often inside a block that is handed off, which puts their cuts a level deeper."""
        source, (first, change), (second, then) = self._pick(), self._step(), self._step()
        expression = f"{{ {source.name} | {first} | {second} }}{self._cut()}"
        self._bind(expression, lambda stamps: then(change(source.value(stamps))))

    def _join(self) -> None:
        left, right = self._pick(), self._pick()
        expression = f"concat({left.name}, {right.name} | take(500000)){self._cut()}"
        self._bind(expression, lambda stamps: left.value(stamps) + right.value(stamps)[:500_000])

    def _digest_first(self) -> None:
        hashed, rest = self._pick(), self._pick()
        expression = f"concat({hashed.name} | sha256(){self._cut()} | bytes(), {rest.name}){self._cut()}"
        self._bind(expression, lambda stamps: sha256([hashed.value(stamps)]) + rest.value(stamps))

    def _command(self) -> None:
        """A command that differs on every attempt. It gets a sink of its own, where its stamp can be read."""
        if len(self.commands) == _COMMANDS_MAX:
            return
        source, name = self._pick(), f"step{len(self.commands)}"
        self.commands.append(name)
        script = 'eval "$KIT"; emit 3 100; cat; emit 3 100; note end'
        call = f"sh('''{script}''', env: {{ KIT: kit, NAME: \"{name}\" }}){self._cut()}"

        def value(stamps: Stamps) -> bytes:
            frame = emitted(name, stamps[name], 3, 100)
            return frame + source.value(stamps) + frame

        self._save(self._bind(f"{source.name} | {call}", value), ["write", "append"])

    def _save(self, stream: Stream, kinds: list[str] | None = None) -> None:
        self._unread.discard(stream.name)
        kind = self._random.choice(kinds or ["write", "append", "write" if STDOUT in self.sinks else STDOUT])
        path = STDOUT if kind == STDOUT else f"out/{len(self.sinks)}"
        self._lines.append(f"{stream.name} | " + ("stdout()" if kind == STDOUT else f'{kind}("{path}")'))
        self.sinks[path] = kind
        self._saved[path] = stream
