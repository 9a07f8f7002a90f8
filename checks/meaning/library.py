"""The built-in treatments, functions and operators. Their arguments have all arrived, and none is a failure."""

import json
import operator
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from itertools import chain, islice

from commands import run_command
from scope import Scope
from values import Failure, Stream, Value, failure_among

OPERATORS: dict[str, Callable[..., Value]] = {
    "+": operator.add,
    "*": operator.mul,
    # No number is negative, so Python rounds as the language does.
    "/": operator.floordiv,
    "%": operator.mod,
    "==": operator.eq,
    "!=": operator.ne,
    "<": operator.lt,
    ">": operator.gt,
    "!": operator.not_,
    "[]": operator.getitem,
}


@dataclass(frozen=True)
class Lambda:
    call: Callable[..., Value]
    could_fail: bool


def show(value: Value) -> str:
    return value if isinstance(value, str) else json.dumps(value)


@dataclass(frozen=True)
class Library:
    """Each public method is the built-in of that name."""

    scope: Scope

    def _each_item(self, stream: Value, change: Callable[[Value], Value]) -> Iterator[Value]:
        return (item if isinstance(item, Failure) else change(item) for item in self.scope.read(stream))

    def _whole(self, stream: Value, summarise: Callable[[list[Value]], Value]) -> Value:
        items = [*self.scope.read(stream)]
        return failure_among(items) or summarise(items)

    def _applying(self, function: Lambda, items: Iterator[Value]) -> Stream:
        return self.scope.fallible(items) if function.could_fail else Stream(items)

    def range(self, n: int) -> Stream:
        return Stream(range(n))

    def items(self, values: list[Value]) -> Stream:
        return Stream(values)

    def concat(self, *streams: Value) -> Stream:
        return Stream(chain.from_iterable(self.scope.read(stream) for stream in streams))

    def take(self, stream: Value, n: int) -> Stream:
        return Stream(islice(self.scope.read(stream), n))

    def skip(self, stream: Value, n: int) -> Stream:
        places = enumerate(self.scope.read(stream))
        return Stream(item for place, item in places if place >= n or isinstance(item, Failure))

    def enumerate(self, stream: Value) -> Stream:
        places = enumerate(self.scope.read(stream))
        return Stream(item if isinstance(item, Failure) else {"index": place, "item": item} for place, item in places)

    def map(self, stream: Value, function: Lambda) -> Stream:
        return self._applying(function, self._each_item(stream, function.call))

    def filter(self, stream: Value, keep: Lambda) -> Stream:
        def kept() -> Iterator[Value]:
            for item in self.scope.read(stream):
                verdict = item if isinstance(item, Failure) else keep.call(item)
                if verdict:
                    yield verdict if isinstance(verdict, Failure) else item

        return self._applying(keep, kept())

    def to_json(self, stream: Value) -> Stream:
        return self.scope.fallible(self._each_item(stream, lambda item: f"{json.dumps(item)}\n"))

    def parse_json(self, stream: Value) -> Stream:
        return self.scope.fallible(self._each_item(stream, json.loads))

    def count(self, stream: Value) -> Value:
        return self._whole(stream, len)

    def collect(self, stream: Value) -> Value:
        return self._whole(stream, list)

    def first(self, stream: Value) -> Value:
        for item in self.scope.read(stream):
            return item
        return self.scope.fail()

    def fold(self, stream: Value, so_far: Value, function: Lambda) -> Value:
        for item in self.scope.read(stream):
            so_far = item if isinstance(item, Failure) else function.call(so_far, item)
            if isinstance(so_far, Failure):
                break
        return so_far

    def write(self, stream: Value, path: str, after: Iterable[Value] = ()) -> Value:
        def save(lines: list[str]) -> int:
            self.scope.run.expected.outputs[path] = "".join(lines)
            return len("".join(lines))

        return self._whole(stream, save)

    def sh(self, *arguments: Value, env: Value, check: Value = True, **_: Value) -> Value:
        *stdin, script = arguments
        return run_command(self.scope, script, stdin[0] if stdin else Stream([]), env, check)

    def fail(self, message: str, after: Iterable[Value] = ()) -> Failure:
        return self.scope.fail()

    def len(self, value: Value) -> int:
        return len(value)

    def sum(self, numbers: list[int]) -> int:
        return sum(numbers)

    def at(self, values: list[Value], index: int) -> Value:
        return values[index] if index < len(values) else None
