"""What expressions give. A block is its plain value, and `none` is None. Bytes travel as whole lines."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any

# Programs are well typed, so the interpreter doesn't track their types.
Value = Any


@dataclass(eq=False)
class Catcher:
    """One `try`, or the whole run, which has no `outer`."""

    outer: Catcher | None = None
    failed: bool = False
    skipped_by: Failure | None = None

    @property
    def depth(self) -> int:
        return self.outer.depth + 1 if self.outer else 0

    def meet(self, failure: Failure) -> None:
        """Something in here came to this failure. That skips every `try` which it is outside of."""
        if self is not failure.catcher and self.outer:
            self.skipped_by = self.skipped_by or failure
            self.outer.meet(failure)


@dataclass(eq=False)
class Failure:
    """Stands in for a block that failed or was skipped, or for the rest of a stream."""

    catcher: Catcher


class Stream:
    """Makes each item when it is first asked for, and remembers it for other readers. A failure is its last item."""

    def __init__(self, source: Iterable[Value]) -> None:
        self.source = iter(source)
        self.made: list[Value] = []

    def __iter__(self) -> Iterator[Value]:
        place = 0
        while place < len(self.made) or self.make_one():
            yield self.made[place]
            place += 1

    def make_one(self) -> bool:
        if self.made and isinstance(self.made[-1], Failure):
            return False
        for item in self.source:
            self.made.append(item)
            return True
        return False

    def finish(self) -> Stream:
        while self.make_one():
            pass
        return self


@dataclass
class Bundle:
    parts: dict[str, Value]


@dataclass
class Deferred:
    """A `let` in a lambda, which is worked out only if the result needs it."""

    value: Callable[[], Value]


def file(path: str, lines: list[str]) -> Value:
    return {"path": path, "size": len("".join(lines)), "data": Stream(lines)}


def files_in(value: Value) -> Value:
    """A file, a list of files or an optional one also serves as a stream."""
    if isinstance(value, Stream | Bundle):
        return value
    return Stream(value if isinstance(value, list) else [value] if value else [])


def part(owner: Value, name: str) -> Value:
    """An `each` that ran no item gives one stream, which stands for every part of its bundle."""
    if isinstance(owner, Bundle):
        return owner.parts[name]
    # A field that is left out is `none`.
    return owner.get(name) if isinstance(owner, dict) else owner


def single(value: Value) -> Value:
    """Where one connection is wanted, a bundle gives its first part."""
    return next(iter(value.parts.values())) if isinstance(value, Bundle) else value


def items_of(value: Value) -> Iterable[Value]:
    """The items of a stream, or a block as one item."""
    value = single(value)
    return value if isinstance(value, Stream) else [value]


def failure_among(values: Iterable[Value]) -> Failure | None:
    """Of several, the one from furthest out, since a `try` can't catch what failed outside it."""
    failures = (value for value in values if isinstance(value, Failure))
    return min(failures, key=lambda failure: failure.catcher.depth, default=None)


@dataclass
class Outcome:
    """What a run did. Commands are named by their trace."""

    exit_code: int = 0
    outputs: dict[str, str] = field(default_factory=dict)
    commands: set[str] = field(default_factory=set)
    message: str = ""


@dataclass
class Expected(Outcome):
    """Adds the commands that may run or not, and those that must run even if the run fails."""

    optional_commands: set[str] = field(default_factory=set)
    final_commands: set[str] = field(default_factory=set)
