"""Finds the small changes that can be made to Rust source, each behind a switch."""

from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import tree_sitter_rust
from tree_sitter import Language, Node, Parser

# A range of bytes and what takes its place. `#` stands for the mutant's number.
Edit = tuple[int, int, str]

_PARSER = Parser(Language(tree_sitter_rust.language()))
_BOUNDARIES = {"<": "<=", "<=": "<", ">": ">=", ">=": ">"}
_EFFECTS = ("call_expression", "assignment_expression", "compound_assignment_expr")

# What the switches call. It is added to the crate's root.
SUPPORT = """
/// Call it where the mutant would make a difference. Each such mutant is written to the file `REACHED`, once.
pub(crate) fn mutant(number: usize) -> bool {
    use std::sync::{LazyLock, atomic::{AtomicBool, Ordering::Relaxed}};
    static ON: LazyLock<Option<usize>> = LazyLock::new(|| std::env::var("MUTANT").ok()?.parse().ok());
    static REACHED: [AtomicBool; 10_000] = [const { AtomicBool::new(false) }; 10_000];
    if !REACHED[number].load(Relaxed) {
        REACHED[number].store(true, Relaxed);
        if let Ok(path) = std::env::var("REACHED") {
            let mut file = std::fs::File::options().append(true).open(path).unwrap();
            std::io::Write::write_all(&mut file, format!("{number} ").as_bytes()).unwrap();
        }
    }
    *ON == Some(number)
}

pub(crate) fn force(number: usize, forced: bool, value: bool) -> bool {
    if value != forced && mutant(number) { forced } else { value }
}

/// Compares with `order`. Equals pass if it is `inclusive`, and the mutant turns that round.
pub(crate) fn compare<T: PartialOrd>(number: usize, order: std::cmp::Ordering, inclusive: bool, a: &T, b: &T) -> bool {
    a.partial_cmp(b) == Some(order) || (a == b && inclusive != mutant(number))
}
"""


@dataclass(frozen=True)
class Mutant:
    file: str
    line: int
    change: str
    code: str
    edits: tuple[Edit, ...]

    def __str__(self) -> str:
        return f"{self.file}:{self.line}: {self.change}: {self.code}"


def find(root: Path, file: str) -> Iterator[Mutant]:
    for node in _walk(_PARSER.parse((root / file).read_bytes()).root_node):
        for target, change, edits in _changes(node):
            code = " ".join((target.text or b"").decode().split())
            yield Mutant(file, target.start_point.row + 1, change, code, edits)


def apply(source: bytes, mutants: dict[int, Mutant]) -> bytes:
    """Puts them all in at once. No line moves, so the compiler's complaints can be traced to them."""
    edits = []
    for number, mutant in mutants.items():
        width = mutant.edits[-1][1] - mutant.edits[0][0]
        for at, (start, end, text) in enumerate(mutant.edits):
            # Where several meet, closing comes before opening, and the widest is outermost.
            nesting = (1, -width, -number) if at == 0 else (0, width, number)
            edits.append((start, end, nesting, text.replace("#", str(number)).encode()))
    for start, end, _, inserted in sorted(edits, reverse=True):
        source = source[:start] + inserted + source[end:]
    return source


def _walk(node: Node) -> Iterator[Node]:
    """Leaves out tests, and the insides of macros, which the parser doesn't read."""
    if node.type not in ("mod_item", "const_item"):
        yield node
        for child in node.named_children:
            yield from _walk(child)


def _changes(node: Node) -> Iterator[tuple[Node, str, tuple[Edit, ...]]]:
    condition = node.child_by_field_name("condition") if node.type in ("if_expression", "match_pattern") else None
    if condition and not condition.type.startswith("let_"):
        yield _forced(condition, True)
        yield _forced(condition, False)
    if node.type == "expression_statement" and node.named_children[0].type in _EFFECTS:
        yield node, "left out", _around(node, "if !crate::mutant(#) { ", " }")
    if node.type == "binary_expression":
        left, sign, right = (child for child in node.children if not child.is_extra)
        if sign.type in ("&&", "||"):
            operands = (side for side in (left, right) if all(child.type != sign.type for child in side.children[1:]))
            yield from (_forced(side, sign.type == "&&") for side in operands)
        elif sign.type in ("==", "!="):
            yield node, "negated", _around(node, "(crate::mutant(#) != (", "))")
        elif sign.type in _BOUNDARIES:
            order, inclusive = "Less" if "<" in sign.type else "Greater", str("=" in sign.type).lower()
            opening, closing = _around(node, f"crate::compare(#, std::cmp::Ordering::{order}, {inclusive}, &(", "))")
            edits = (opening, (sign.start_byte, sign.end_byte, "), &("), closing)
            yield node, f"with {_BOUNDARIES[sign.type]}", edits


def _forced(node: Node, value: bool) -> tuple[Node, str, tuple[Edit, ...]]:
    """It is still evaluated, for its effects."""
    word = str(value).lower()
    return node, f"always {word}", _around(node, f"crate::force(#, {word}, ", ")")


def _around(node: Node, before: str, after: str) -> tuple[Edit, Edit]:
    return (node.start_byte, node.start_byte, before), (node.end_byte, node.end_byte, after)
