"""What the generator knows at one place in a program."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass, replace

FEATURES = {
    "use": "libraries",
    "hiding": "a treatment that hides a library's",
    "hiding_builtins": "a treatment that hides a built-in",
    "finally": "the program's own `finally`",
    "used_finally": "a library's `finally`",
    "generics": "generic and recursive treatments",
    "if": "`if`",
    "right_side": "commands and treatments on the right of `&&`, `||` and `??`",
    "try": "`try`",
    "try_reads_outer": "a `try` that reads names from outside it, which may have failed",
    "bad_expressions": "expressions that fail, outside lambdas",
    "bad_lambdas": "lambdas and command-free `each` bodies that fail",
    "keep_going": "`keep_going`",
    "unread_each": "an `each` with commands, of whose result little or nothing is read",
    "stop_early": "`stop_early`",
    "stdin": "commands that read a stream, which may fail",
    "output_pipes": "commands with `output_pipes`",
    "early_readers": "`take`, `first` and `head`",
    "sink_results": "steps that wait for a sink's result",
    "sink_after": "`after:` on sinks",
    "wholes": "`after:` on a whole block, `if` or `each`",
    "files": "files that are sorted, grouped, joined and batched",
    "shared": "commands with `files` or `shared`",
    "named_pools": "`let p = pool(...)`, `on p` and `Pool` parameters",
    "labels": "`label` on an `each`",
    "graphs": "an `each` with `after`",
    "jobs": "`steps` with their own settings, constants, `+` on records, and fields that are left out",
    "pure_treatments": "lambdas that call treatments",
}

INT, BOOL, STREAM, PAIR = "Block<Int>", "Block<Bool>", "Stream<Int>", "(s: Stream<Int>, n: Block<Int>)"
COMMAND, GENERIC, TRIPLE = "a command", "Stream<T>", "three streams"
POOL, PURE = "Pool", "a treatment of values"


@dataclass(frozen=True)
class Known:
    """An expression that is in scope, or a treatment. `key` stays the same as the program shrinks."""

    key: str
    text: str
    type: str
    takes_pool: bool = False


@dataclass(frozen=True)
class Setting:
    features: frozenset[str]
    # The chance that a step which could fail is written so that it may.
    risk: float
    counter: Iterator[int]
    depth: int = 0
    values: tuple[Known, ...] = ()
    treatments: tuple[Known, ...] = ()
    # The `let`s in sight that hold steps.
    steps: tuple[str, ...] = ()
    # Every command and sink has a path of its own, which starts with this.
    prefix: str = "{at}"
    in_each: bool = False

    def has(self, feature: str) -> bool:
        return feature in self.features

    def deeper(self) -> Setting:
        return replace(self, depth=self.depth - 1)

    def knowing(self, key: str, *values: tuple[str, str]) -> Setting:
        added = (Known(f"{key}:{place}", text, type) for place, (text, type) in enumerate(values))
        return replace(self, values=(*self.values, *added))

    def values_of(self, *types: str) -> dict[str, str]:
        return {known.key: known.text for known in self.values if known.type in types}

    def treatments_of(self, type: str) -> dict[str, str]:
        return {known.key: known.text for known in self.treatments if known.type == type}

    def name(self, stem: str) -> str:
        return f"{stem}{next(self.counter)}"

    def path(self, suffix: str = "") -> str:
        return f'"{self.prefix}{self.name("_")}{suffix}"'
