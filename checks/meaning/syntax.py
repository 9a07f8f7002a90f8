"""The tree of a parsed program."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass, field


@dataclass(frozen=True)
class Node:
    """One expression or statement. `labels` names the children, where they have names, and is "" elsewhere.

    | kind                 | text         | children                              |
    | int, bool, text      | the literal  |                                       |
    | name                 | the name     |                                       |
    | template, list       |              | the parts                             |
    | record, bundle       |              | the parts, labelled                   |
    | field                | the field    | its owner                             |
    | operator             | its symbol   | the operands                          |
    | call                 | the callee   | the arguments. A piped one is PIPED.  |
    | lambda               |              | the body. The labels are parameters.  |
    | if                   |              | the condition and one or two branches |
    | block, try           |              | the statements, or the block          |
    | let                  | the name     | its value                             |
    """

    kind: str
    text: str = ""
    children: tuple[Node, ...] = ()
    labels: tuple[str, ...] = ()

    def walk(self) -> Iterator[Node]:
        yield self
        for child in self.children:
            yield from child.walk()

    def names(self) -> set[str]:
        return {node.text for node in self.walk() if node.kind == "name"}


PIPED = "|"


@dataclass(frozen=True)
class Parameter:
    name: str
    type: Type
    default: Node | None


# A type's first word, or the parts of a bundle.
Type = str | list[Parameter]


@dataclass(frozen=True)
class Treatment:
    file: str
    parameters: list[Parameter]
    result: Type
    body: Node


@dataclass
class File:
    uses: list[str] = field(default_factory=list)
    constants: dict[str, Node] = field(default_factory=dict)
    treatments: dict[str, Treatment] = field(default_factory=dict)
