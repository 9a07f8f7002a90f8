"""Works out what a program means, one statement after another. A failure is a value, which skips what meets it."""

from collections.abc import Iterable, Iterator
from dataclasses import replace
from functools import cache, partial

from library import OPERATORS, Lambda, Library, show
from order import in_order
from parsing import parse
from reading import has_effects, note_lost, outer_values, parts_of_try, skipped, starts_nothing
from scope import Checks, Run, Scope
from syntax import PIPED, Node, Treatment
from values import Bundle, Catcher, Deferred, Expected, Failure, Stream, Value, failure_among, files_in, part, single

MAIN = "main.flow"
# Before a name, for how the checks in its `let` went. Only that of a whole block or call is named in an `after`.
CHECKS = "checks of "


def interpret(sources: dict[str, str], arguments: dict[str, Value]) -> Expected:
    files = parse(sources)
    expected, provisional = (carry_out(Run(files, provisional=it), arguments) for it in (False, True))
    # Commands may start on output that is then taken back. Nothing else may come of it.
    expected.optional_commands |= (provisional.commands | provisional.optional_commands) - expected.commands
    return expected


def carry_out(run: Run, arguments: dict[str, Value]) -> Expected:
    scope = Scope(run, MAIN, arguments, Catcher())
    treatments, expected = run.files[MAIN].treatments, run.expected
    to_its_end(evaluate(treatments["main"].body, scope))
    run.unneeded = True
    for items in run.stoppable:
        list(items)
    run.unneeded = False
    if "finally" in treatments:
        before = set(expected.commands)
        status = "failed" if scope.catcher.failed else "succeeded"
        evaluate(treatments["finally"].body, scope.binding({"status": status}))
        expected.final_commands = expected.commands - before
    expected.exit_code = int(scope.catcher.failed)
    return expected


def evaluate(node: Node, scope: Scope) -> Value:
    value = value_of(node, scope)
    if not isinstance(value, Failure):
        return value
    scope.catcher.meet(value)
    return skipped(node, scope, value) if node.kind in ("call", "if") else value


def value_of(node: Node, scope: Scope) -> Value:
    match node.kind:
        case "int":
            return int(node.text)
        case "bool":
            return node.text == "true"
        case "text":
            return node.text
        case "name" if node.text not in scope.names:
            return evaluate(scope.run.files[scope.file].constants[node.text], replace(scope, names={}))
        case "name":
            known = scope.names[node.text]
            return known.value() if isinstance(known, Deferred) else known
        case "field":
            return part(evaluate(node.children[0], scope), node.text)
        case "bundle":
            return Bundle(dict(labelled(node, scope)))
        case "template" | "list" | "record":
            return compound(node, scope)
        case "operator":
            return operate(node, scope)
        case "if":
            return choose(node, scope)
        case "block":
            return block(node.children, scope)
        case "try":
            return attempt(node.children[0], scope)
        case "lambda":
            return function(node, scope)
    return call(node, scope)


def labelled(node: Node, scope: Scope) -> list[tuple[str, Value]]:
    return [(label, evaluate(child, scope)) for label, child in zip(node.labels, node.children, strict=True)]


def compound(node: Node, scope: Scope) -> Value:
    values = [evaluate(child, scope) for child in node.children]
    # Only `after:` has a command in a list, where it stands for its status.
    values = [part(value, "status") if isinstance(value, Bundle) else value for value in values]
    if failure := failure_among(values):
        return failure
    if node.kind == "template":
        return "".join(show(value) for value in values)
    return values if node.kind == "list" else dict(zip(node.labels, values, strict=True))


def operate(node: Node, scope: Scope) -> Value:
    left = evaluate(node.children[0], scope)
    if node.text in ("&&", "||", "??"):
        if failure := failure_among([left, waited_for(node.children[1:], scope)]):
            note_lost(node.children[1], scope, failure)
            return failure
        needs_right = left is {"&&": True, "||": False, "??": None}[node.text]
        return evaluate(node.children[1], scope) if needs_right else left
    operands = [left, *(evaluate(child, scope) for child in node.children[1:])]
    try:
        return failure_among(operands) or OPERATORS[node.text](*operands)
    except (ZeroDivisionError, IndexError):
        return scope.fail()


def waited_for(branches: tuple[Node, ...], scope: Scope) -> Failure | None:
    """A choice that can start nothing is one expression, which waits for every block that it names."""
    together = Node("block", children=branches)
    return failure_among(outer_values(together, scope)) if starts_nothing(together, scope) else None


def choose(node: Node, scope: Scope) -> Value:
    condition = evaluate(node.children[0], scope)
    if failure := failure_among([condition, waited_for(node.children[1:], scope)]):
        note_lost(Node("block", children=node.children[1:]), scope, failure)
        return failure
    chosen = node.children[1:2] if condition else node.children[2:]
    return evaluate(chosen[0], scope) if chosen else None


def block(statements: tuple[Node, ...], scope: Scope) -> Value:
    value = None
    for place, statement in enumerate(statements):
        rest = statements[place + 1 :]
        if statement.kind == "let" and scope.in_lambda:
            scope = scope.binding({statement.text: Deferred(cache(partial(evaluate, statement.children[0], scope)))})
            continue
        if statement.kind == "let":
            checks = Checks()
            value = evaluate(statement.children[0], replace(scope, checks=checks))
            scope.checks.add(checks)
            scope = scope.binding({statement.text: value, f"{CHECKS}{statement.text}": checks})
            unread = isinstance(value, Stream) and not any(statement.text in later.names() for later in rest)
        else:
            value = evaluate(statement, scope)
            unread = bool(rest)
        if unread:
            to_its_end(value)
    return value


def to_its_end(value: Value) -> None:
    if isinstance(value, Stream):
        value.finish()


def attempt(body: Node, scope: Scope) -> Bundle:
    catcher = Catcher(scope.catcher)
    inside = replace(scope, catcher=catcher, checks=Checks())

    def is_caught(value: Value) -> bool:
        return isinstance(value, Failure) and value.catcher is catcher

    def leaving(value: Value) -> Value:
        if isinstance(value, Stream):
            return Stream([item for item in inside.read(value) if not is_caught(item)])
        return None if is_caught(value) else value

    if failure := failure_among(outer_values(body, scope)):
        catcher.meet(failure)
    parts = {name: leaving(value) for name, value in parts_of_try(evaluate(body, inside)).items()}
    if catcher.skipped_by:
        note_lost(body, scope, catcher.skipped_by)
    return Bundle(parts | {"ok": catcher.skipped_by or not catcher.failed})


def function(node: Node, scope: Scope) -> Lambda | Failure:
    """A built-in waits for the outer blocks that its lambda names."""
    body, scope = node.children[0], replace(scope, in_lambda=True)
    could_fail = any(inner.kind in ("operator", "call") for inner in body.walk())
    return failure_among(outer_values(body, scope)) or Lambda(
        lambda *values: evaluate(body, scope.binding(dict(zip(node.labels, values, strict=True)))), could_fail
    )


def call(node: Node, scope: Scope) -> Value:
    if node.text == "each":
        return graph(node, scope) if "after" in node.labels else each(node, scope)
    arguments = labelled(node, scope)
    written = dict(zip(node.labels, node.children, strict=True))
    gates = written["after"].children if "after" in written else ()
    awaited: list[Checks] = [scope.names[CHECKS + gate.text] for gate in gates if gate.kind == "name"]
    skip = failure_among([*(value for _, value in arguments), *(it for checks in awaited for it in checks.failures)])
    unneeded = scope.run.unneeded
    scope.run.unneeded |= any(checks.has_lost_sink for checks in awaited)
    result = skip or start(node, arguments, scope)
    scope.run.unneeded = unneeded
    status = result.parts.get("status") if isinstance(result, Bundle) else result
    if isinstance(status, Failure) and (skip or not scope.treatment(node.text)):
        # Its arguments have spoken for themselves.
        own = {label: child for label, child in written.items() if label == "check"}
        note_lost(replace(node, labels=tuple(own), children=tuple(own.values())), scope, status)
    return result


def start(node: Node, arguments: list[tuple[str, Value]], scope: Scope) -> Value:
    if treatment := scope.treatment(node.text):
        return call_treatment(treatment, arguments, scope)
    positional = [value for label, value in arguments if label in ("", PIPED)]
    named = {label: value for label, value in arguments if label not in ("", PIPED)}
    return getattr(Library(scope), node.text)(*positional, **named)


def call_treatment(treatment: Treatment, arguments: list[tuple[str, Value]], scope: Scope) -> Value:
    parameters = treatment.parameters
    takes_pipe = next((one for one in parameters if one.type == "Stream"), parameters[0])
    names = {takes_pipe.name if label == PIPED else label: value for label, value in arguments if label}
    positional = [value for label, value in arguments if not label]
    names |= zip([parameter.name for parameter in parameters if parameter.name not in names], positional, strict=False)
    inside = replace(scope, file=treatment.file, names=names)
    for parameter in parameters:
        if parameter.name not in names and parameter.default:
            names[parameter.name] = evaluate(parameter.default, inside)
        names[parameter.name] = single(names[parameter.name])
    return evaluate(treatment.body, inside)


def each(node: Node, scope: Scope) -> Value:
    source, body = files_in(evaluate(node.children[0], scope)), node.children[1]
    if "stop_early" in node.labels:
        scope = replace(scope, checks=Checks())

    def result(item: Value) -> Value:
        if isinstance(item, Failure):
            note_lost(body, scope, item)
            return item
        return evaluate(body.children[0], scope.binding({body.labels[0]: item}))

    results = map(result, scope.read(source))
    if "stop_early" in node.labels:
        scope.run.stoppable.append(results)
        return Stream(joined(results, scope))
    if not has_effects(body, scope):
        return scope.fallible(joined(results, scope))
    return end_to_end(list(results), scope)


def graph(node: Node, scope: Scope) -> Value:
    """An `each` whose items wait for one another."""
    items, body = [*scope.read(evaluate(node.children[0], scope))], node.children[1]
    if failure := failure_among(items):
        note_lost(body, scope, failure)
        return failure
    label, after = (evaluate(node.children[node.labels.index(name)], scope).call for name in ("label", "after"))
    needs = {label(item): list(dict.fromkeys(after(item))) for item in items}
    order = in_order(needs) if len(needs) == len(items) else None
    if order is None:
        failure = scope.fail()
        note_lost(body, scope, failure)
        return failure
    by_label = {label(item): item for item in items}
    results: dict[str, Value] = {}
    for name in order:
        needed = [*joined((part(results[other], "files") for other in needs[name]), scope)]
        names = dict(zip(body.labels, [by_label[name], Stream(needed)], strict=False))
        if failure := failure_among(needed):
            note_lost(body, scope, failure)
        results[name] = failure or evaluate(body.children[0], scope.binding(names))
    return end_to_end(list(results.values()), scope)


def end_to_end(finished: list[Value], scope: Scope) -> Value:
    bundles = [result for result in finished if isinstance(result, Bundle)]
    if not bundles:
        return Stream(joined(finished, scope))
    return Bundle({name: Stream(joined([part(r, name) for r in finished], scope)) for name in bundles[0].parts})


def joined(results: Iterable[Value], scope: Scope) -> Iterator[Value]:
    return (item for result in results for item in scope.read(result))
