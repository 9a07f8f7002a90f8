"""What can be told about an expression without running it."""

from collections.abc import Iterator
from dataclasses import replace

from scope import Scope
from syntax import Node
from values import Bundle, Failure, Stream, Value, part

EFFECTS = {"sh", "steps", "write", "fail"}
FUNCTIONS = {"len", "sum", "at", "parent", "is_some", "unwrap"}
GIVE_BLOCKS = FUNCTIONS | {"count", "collect", "first", "fold", "write", "fail", "pool"}


def calls_in(body: Node, scope: Scope) -> Iterator[Node]:
    """The calls of built-ins in it, and in the treatments that it calls."""
    waiting, seen = [(body, scope)], {id(body)}
    for code, where in waiting:
        for call in (node for node in code.walk() if node.kind == "call"):
            treatment = where.treatment(call.text)
            if not treatment:
                yield call
            elif id(treatment.body) not in seen:
                seen.add(id(treatment.body))
                waiting.append((treatment.body, replace(scope, file=treatment.file)))


def has_effects(body: Node, scope: Scope) -> bool:
    """Whether it holds a command, sink or `fail`."""
    return any(call.text in EFFECTS for call in calls_in(body, scope))


def is_check(call: Node) -> bool:
    check = dict(zip(call.labels, call.children, strict=True)).get("check")
    return call.text in EFFECTS - {"write"} and not (check and check.text == "false")


def note_lost(code: Node, scope: Scope, failure: Failure) -> None:
    """None of the steps in it passes."""
    for call in calls_in(code, scope):
        scope.checks.failures += [failure] * is_check(call)
        scope.checks.has_lost_sink |= call.text == "write"


def outer_values(node: Node, scope: Scope) -> list[Value]:
    """The values from outside that it names, such as `v` and `v.status`. No name is ever bound twice."""
    if node.kind == "name":
        return [scope.names[node.text]] if node.text in scope.names else []
    found = [value for child in node.children for value in outer_values(child, scope)]
    if node.kind == "field" and node.children[0].kind == "name":
        return [part(owner, node.text) for owner in found]
    return [part(value, "status") for value in found] if node.kind == "list" else found


def starts_nothing(node: Node, scope: Scope) -> bool:
    """Whether it is made of values, operators and plain functions alone."""
    if any(inner.kind == "try" or (inner.kind == "call" and inner.text not in FUNCTIONS) for inner in node.walk()):
        return False
    return not any(isinstance(value, Stream | Bundle) for value in outer_values(node, scope))


def skipped(node: Node, scope: Scope, failure: Failure) -> Value:
    """What it gives if it never runs: the failure, in each connection of its result."""
    match node.kind:
        case "name":
            return failed_like(scope.names[node.text], failure)
        case "field":
            return part(skipped(node.children[0], scope, failure), node.text)
        case "if":
            return skipped(node.children[1], scope, failure)
        case "bundle":
            parts = (skipped(child, scope, failure) for child in node.children)
            return Bundle(dict(zip(node.labels, parts, strict=True)))
        case "try":
            return Bundle(parts_of_try(skipped(node.children[0], scope, failure)) | {"ok": failure})
        case "block" if node.children:
            for statement in node.children:
                if statement.kind == "let":
                    scope = scope.binding({statement.text: skipped(statement.children[0], scope, failure)})
            return skipped(node.children[-1], scope, failure)
        case "call":
            return failed_result(node.text, scope, failure)
    return failure


def parts_of_try(result: Value) -> dict[str, Value]:
    return result.parts if isinstance(result, Bundle) else {"value": result}


def failed_like(value: Value, failure: Failure) -> Value:
    if isinstance(value, Bundle):
        return Bundle({name: failed_like(inner, failure) for name, inner in value.parts.items()})
    return Stream([failure]) if isinstance(value, Stream) else failure


def failed_result(callee: str, scope: Scope, failure: Failure) -> Value:
    connections = {"Stream": Stream([failure]), "Block": failure}
    if treatment := scope.treatment(callee):
        if isinstance(treatment.result, str):
            return connections.get(treatment.result, failure)
        return Bundle({one.name: connections[str(one.type)] for one in treatment.result})
    if callee in ("sh", "steps"):
        streams = dict.fromkeys(["stdout", "files", "pipes"], connections["Stream"])
        return Bundle(streams | {"status": failure})
    return connections["Block" if callee in GIVE_BLOCKS else "Stream"]
