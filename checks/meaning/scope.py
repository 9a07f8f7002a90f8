"""Where an expression stands: its file, the names that it sees, and the `try` around it."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass, field, replace

from syntax import File, Treatment
from values import Catcher, Expected, Failure, Stream, Value, items_of


@dataclass
class Run:
    files: dict[str, File]
    expected: Expected = field(default_factory=Expected)
    # An `each` that stops early may start items that nobody needs. They are run last, and nothing in them counts.
    stoppable: list[Iterator[Value]] = field(default_factory=list)
    unneeded: bool = False
    # Whether a caught command whose input fails still gives what it had printed, as its readers may see at first.
    provisional: bool = False


@dataclass
class Checks:
    """What failed or was skipped in a block or call, for an `after` that names all of it."""

    failures: list[Failure] = field(default_factory=list)
    # Whether a sink may have. Which of those are waited for depends on what feeds them.
    has_lost_sink: bool = False

    def add(self, inner: Checks) -> None:
        self.failures += inner.failures
        self.has_lost_sink |= inner.has_lost_sink


@dataclass(frozen=True)
class Scope:
    run: Run
    file: str
    names: dict[str, Value]
    catcher: Catcher
    in_lambda: bool = False
    checks: Checks = field(default_factory=Checks)

    def binding(self, names: dict[str, Value]) -> Scope:
        return replace(self, names=self.names | names)

    def treatment(self, name: str) -> Treatment | None:
        files = self.run.files
        seen = (files[path].treatments for path in [self.file, *files[self.file].uses])
        return next((treatments[name] for treatments in seen if name in treatments), None)

    @property
    def in_try(self) -> bool:
        return self.catcher.outer is not None

    def fail(self) -> Failure:
        self.catcher.failed |= not self.run.unneeded
        return Failure(self.catcher)

    def read(self, stream: Value) -> Iterator[Value]:
        for item in items_of(stream):
            if isinstance(item, Failure):
                self.catcher.meet(item)
            yield item

    def fallible(self, items: Iterator[Value]) -> Stream:
        """A built-in's failure counts only if a reader comes to it, but in a `try` it reads on to the end."""
        return Stream(items).finish() if self.in_try else Stream(items)

    def note_command(self, trace: str, certain: bool) -> None:
        expected = self.run.expected
        (expected.commands if certain and not self.run.unneeded else expected.optional_commands).add(trace)
