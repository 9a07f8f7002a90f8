"""Reads the part of the language that generated programs use. It trusts its input, and drops every `on`."""

import re
from collections.abc import Callable, Iterator
from typing import TypeVar

from syntax import PIPED, File, Node, Parameter, Treatment, Type

T = TypeVar("T")

TOKEN = re.compile(r"""(\s*)('''.*?'''|"[^"]*"|\w+|=>|->|==|!=|<=|>=|&&|\|\||\?\?|\S)""", re.DOTALL)
LOOSEST_FIRST = [["||"], ["&&"], ["==", "!=", "<", "<=", ">", ">="], ["|"], ["??"], ["+", "-"], ["*", "/", "%"]]
TIGHTNESS = {symbol: level for level, symbols in enumerate(LOOSEST_FIRST) for symbol in symbols}


class Parser:
    def __init__(self, source: str) -> None:
        found = TOKEN.findall(source)
        self.tokens: list[str] = [token for _, token in found] + [""] * 3
        self.starts_line = ["\n" in space for space, _ in found] + [True]
        self.place = 0

    def peek(self, ahead: int = 0) -> str:
        return self.tokens[self.place + ahead]

    def take(self) -> str:
        self.place += 1
        return self.tokens[self.place - 1]

    def accept(self, token: str) -> bool:
        return self.peek() == token and bool(self.take())

    def accept_on_this_line(self, token: str) -> bool:
        return not self.starts_line[self.place] and self.accept(token)

    def expect(self, token: str) -> None:
        if not self.accept(token):
            raise SyntaxError(f"expected {token} at {' '.join(self.tokens[self.place : self.place + 8])}")

    def until(self, closer: str, item: Callable[[], T], separator: str = ",") -> Iterator[T]:
        while not self.accept(closer):
            yield item()
            self.accept(separator)

    def file(self, path: str) -> File:
        file = File()
        while self.accept("use"):
            file.uses.append(self.take().strip('"'))
        while self.peek():
            if self.peek() == "let":
                constant = self.statement()
                file.constants[constant.text] = constant.children[0]
                continue
            self.expect("treatment")
            name = str(self.type())
            self.expect("(")
            parameters = list(self.until(")", self.parameter))
            result = self.type() if self.accept("->") else "Block"
            file.treatments[name] = Treatment(path, parameters, result, self.block())
        return file

    def parameter(self) -> Parameter:
        name = self.take()
        self.expect(":")
        return Parameter(name, self.type(), self.expression() if self.accept("=") else None)

    def type(self) -> Type:
        if self.accept("("):
            return list(self.until(")", self.parameter))
        name = self.take()
        if self.accept("<"):
            list(self.until(">", self.type))
        return name

    def block(self) -> Node:
        self.expect("{")
        return Node("block", children=tuple(self.until("}", self.statement, ";")))

    def statement(self) -> Node:
        if not self.accept("let"):
            return self.expression()
        name = self.take()
        self.expect("=")
        return Node("let", name, (self.expression(),))

    def expression(self, loosest: int = 0) -> Node:
        left = self.operand()
        while TIGHTNESS.get(self.peek(), -1) >= loosest:
            symbol = self.take()
            right = self.expression(TIGHTNESS[symbol] + 1)
            if symbol == "|":
                left = Node("call", right.text, (left, *right.children), (PIPED, *right.labels))
            else:
                left = Node("operator", symbol, (left, right))
        return left

    def operand(self) -> Node:
        if self.accept("!"):
            return Node("operator", "!", (self.operand(),))
        node = self.atom()
        while True:
            if self.accept("."):
                node = Node("field", self.take(), (node,))
            elif self.accept_on_this_line("["):
                node = Node("operator", "[]", (node, *self.until("]", self.expression)))
            elif self.accept("on"):
                self.atom()
            else:
                return node

    def atom(self) -> Node:
        if self.peek() == "{" and self.peek(2) != ":":
            return self.block()
        token = self.take()
        if token.isdigit():
            return Node("int", token)
        if token.startswith("'''"):
            return Node("text", token[3:-3])
        if token.startswith('"'):
            return template(token[1:-1])
        match token:
            case "true" | "false":
                return Node("bool", token)
            case "try":
                return Node("try", children=(self.block(),))
            case "if":
                parts = (self.expression(), self.block())
                return Node("if", children=(*parts, self.atom()) if self.accept("else") else parts)
            case "[":
                return Node("list", children=tuple(self.until("]", self.expression)))
            case "{":
                return self.labelled("record", "", "}")
            case "(":
                return self.parenthesised()
        return self.named(token)

    def parenthesised(self) -> Node:
        if self.peek(1) == ":":
            return self.labelled("bundle", "", ")")
        inside = list(self.until(")", self.expression))
        if self.accept("=>"):
            return Node("lambda", children=(self.expression(),), labels=tuple(name.text for name in inside))
        return inside[0]

    def named(self, name: str) -> Node:
        if self.accept("=>"):
            return Node("lambda", children=(self.expression(),), labels=(name,))
        if self.peek() == "<" and self.peek(1)[:1].isupper():
            self.take()
            list(self.until(">", self.type))
        return self.labelled("call", name, ")") if self.accept_on_this_line("(") else Node("name", name)

    def labelled(self, kind: str, text: str, closer: str) -> Node:
        parts = list(self.until(closer, self.labelled_part))
        # `beside` means nothing to a run.
        parts = [(label, node) for label, node in parts if label != "beside"]
        return Node(kind, text, tuple(node for _, node in parts), tuple(label for label, _ in parts))

    def labelled_part(self) -> tuple[str, Node]:
        label = ""
        if self.peek(1) == ":":
            label = self.take()
            self.take()
        return label, self.expression()


def template(text: str) -> Node:
    pieces = re.split(r"\{(.*?)\}", text.replace("\\n", "\n"))
    parts = (Parser(piece).expression() if place % 2 else Node("text", piece) for place, piece in enumerate(pieces))
    return Node("template", children=tuple(parts))


def parse(sources: dict[str, str]) -> dict[str, File]:
    return {path: Parser(source).file(path) for path, source in sources.items()}
