"""The built-in treatments, functions and operators. Their arguments have all arrived, and none is a failure."""

import json
import operator
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from itertools import chain, islice, product

from commands import GATHER, SPLIT, gather, run_command, run_steps, split
from scope import Scope
from values import Bundle, Failure, Stream, Value, failure_among, file, files_in


def add(left: Value, right: Value) -> Value:
    if not isinstance(left, dict):
        return left + right
    return left | {name: value for name, value in (right or {}).items() if value is not None}


OPERATORS: dict[str, Callable[..., Value]] = {
    "+": add,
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


def grouped(items: list[Value], key: Lambda) -> dict[Value, list[Value]]:
    """By rising key, and in their own order within one."""
    groups: dict[Value, list[Value]] = {}
    for item in sorted(items, key=key.call):
        groups.setdefault(key.call(item), []).append(item)
    return groups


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

    def _rearranged(self, streams: list[Value], arrange: Callable[..., Iterable[Value]]) -> Stream:
        """Gives nothing until its inputs have ended. Generated keys never fail."""

        def arranged() -> Iterator[Value]:
            inputs = [[*self.scope.read(stream)] for stream in streams]
            failure = failure_among(chain.from_iterable(inputs))
            yield from [failure] if failure else arrange(*inputs)

        return self.scope.fallible(arranged())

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

    def file(self, data: Value, path: str) -> Stream:
        return self._rearranged([data], lambda lines: [file(path, lines)])

    def under(self, files: Value, folder: str) -> Stream:
        return Stream(self._each_item(files_in(files), lambda one: one | {"path": f"{folder}/{one['path']}"}))

    def inside(self, files: Value, folder: str, optional: bool) -> Stream:
        assert optional, "no generated program requires its folder"
        below = self.filter(files, Lambda(lambda one: one["path"].startswith(f"{folder}/"), could_fail=True))
        return Stream(self._each_item(below, lambda one: one | {"path": one["path"].removeprefix(f"{folder}/")}))

    def sort_by(self, stream: Value, key: Lambda) -> Stream:
        return self._rearranged([stream], lambda items: sorted(items, key=key.call))

    def group_by(self, stream: Value, key: Lambda) -> Stream:
        return self._rearranged([stream], lambda all: ({"key": k, "items": v} for k, v in grouped(all, key).items()))

    def fold_by(self, stream: Value, key: Lambda, start: Value, function: Lambda) -> Stream:
        def folded(group: Value) -> Value:
            return {"key": group["key"], "value": self.fold(Stream(group["items"]), start, function)}

        return Stream(self._each_item(self.group_by(stream, key), folded))

    def outer_join_by(self, left: Value, right: Value, left_key: Lambda, right_key: Lambda) -> Stream:
        def pairs(left_items: list[Value], right_items: list[Value]) -> Iterator[Value]:
            lefts, rights = grouped(left_items, left_key), grouped(right_items, right_key)
            for key in sorted(lefts | rights):
                yield from (
                    {"left": a, "right": b} for a, b in product(lefts.get(key, [None]), rights.get(key, [None]))
                )

        return self._rearranged([left, right], pairs)

    def join_by(self, *arguments: Value) -> Stream:
        return self.filter(self.outer_join_by(*arguments), Lambda(lambda pair: None not in pair.values(), False))

    def zip(self, left: Value, right: Value) -> Stream:
        pairs = zip(self.scope.read(left), self.scope.read(right), strict=False)
        return Stream(failure_among([a, b]) or {"left": a, "right": b} for a, b in pairs)

    def batches(self, stream: Value, size: int) -> Stream:
        items = self.scope.read(stream)
        return Stream(failure_among(batch) or batch for batch in iter(lambda: [*islice(items, size)], []))

    def flatten(self, lists: Value) -> Stream:
        return Stream(item for one in self.scope.read(lists) for item in ([one] if isinstance(one, Failure) else one))

    def pool(self, **_: Value) -> str:
        return "Deleting every `on` never changes the outputs."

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

    def steps(self, steps: Bundle, env: dict[str, Value], check: bool | list[int] = True) -> Value:
        settings = {name: step.parts if isinstance(step, Bundle) else {} for name, step in steps.parts.items()}
        awaited = failure_among(value for step in settings.values() for value in step.values())
        return awaited or run_steps(self.scope, settings, env, check)

    def sh(self, *arguments: Value, env: Value, check: Value = True, **options: Value) -> Value:
        *stdin, script = arguments
        if script.endswith(SPLIT):
            return split(self.scope, env, check)
        if script.endswith(GATHER):
            inputs = [files_in(options[name]) for name in ("shared", "files", "mounted") if name in options]
            return gather(self.scope, inputs, env)
        return run_command(self.scope, script, stdin[0] if stdin else Stream([]), env, check)

    def fail(self, message: str, after: Iterable[Value] = ()) -> Failure:
        return self.scope.fail()

    def len(self, value: Value) -> int:
        return len(value)

    def parent(self, path: str) -> str:
        return path.rpartition("/")[0] or "."

    def is_some(self, option: Value) -> bool:
        return option is not None

    def unwrap(self, option: Value) -> Value:
        return self.scope.fail() if option is None else option

    def sum(self, numbers: list[int]) -> int:
        return sum(numbers)

    def at(self, values: list[Value], index: int) -> Value:
        return values[index] if index < len(values) else None
