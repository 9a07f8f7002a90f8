"""Writes random, well-typed expressions and statements.

A built-in's failure counts only if a reader comes to it, and so does an item of an `each` that stops early. Such a
*lazy* stream is only written straight before its reader, or with a sink that reads all of it.
"""

import re
from collections.abc import Callable
from dataclasses import replace
from textwrap import indent

from commands import ADD, COUNT, GATHER, HEAD, PAUSE, SPLIT
from dice import Dice
from jobs import job
from rearranging import to_files, to_numbers
from setting import BOOL, COMMAND, GENERIC, INT, PAIR, POOL, PURE, STREAM, TRIPLE, Setting

Form = Callable[[Dice, Setting], str]


def expression(type: str, parent: Dice, at: Setting) -> str:
    dice = parent.child()
    if dice.pruned or at.depth <= 0 or dice.chance(0.2):
        return leaf(type, dice, at)
    return dice.weighted(forms(type, at))(dice, at.deeper())


def forms(type: str, at: Setting) -> dict[Form, float]:
    common: dict[Form, float] = {
        lambda dice, at: choice(type, dice, at): 1.5 * at.has("if"),
        lambda dice, at: call(type, dice, at): 4,
        lambda dice, at: f"({handed_off(block(type, dice, at), dice, at)})": 0.5,
    }
    if type in (INT, STREAM):
        common[lambda dice, at: of_steps(type, dice, at)] = 1.5 * at.has("jobs")
    early = at.has("early_readers")
    own: dict[str, dict[Form, float]] = {
        INT: {arithmetic: 2, status: 3, summary: 4, fallback: 1, part_n: 0.5, sink: 0.5 * at.has("sink_results")},
        BOOL: {comparison: 4, logic: 4, lambda dice, at: f"!{expression(BOOL, dice, at)}": 0.5},
        STREAM: {printed: 3, each: 5, reshaped: 2, shortened: 2 * early, generic: 2 * at.has("generics"), part_s: 1},
        PAIR: {pair: 3, each_pair: 2},
    }
    with_files: dict[Form, float] = {through_files: 3 * at.has("files"), graph: 2 * at.has("graphs")}
    return common | own[type] | (with_files if type == STREAM else {})


def leaf(type: str, dice: Dice, at: Setting) -> str:
    known = at.values_of(type)
    if dice.rarely(0.75) and known:
        return dice.favourite(known)
    if type == PAIR:
        return f"(s: {leaf(STREAM, dice, at)}, n: {leaf(INT, dice, at)})"
    number = dice.number(0, 4)
    return {INT: f"{number}", BOOL: "true" if number % 2 else "false", STREAM: f"range({number})"}[type]


def hand_off(dice: Dice, at: Setting) -> str:
    pools = at.values_of(POOL)
    if dice.rarely(0.6) and pools:
        return f" on {dice.favourite(pools)}"
    if not dice.rarely(0.12):
        return ""
    return " on pool(size: 2)" if dice.rarely(0.5) and at.in_each else " on engine()"


def handed_off(text: str, dice: Dice, at: Setting) -> str:
    """A hand-off can't name a pool from outside."""
    suffix = hand_off(dice, at)
    return text if set(re.findall(r"\w+", text)) & set(at.values_of(POOL).values()) else text + suffix


def pool(name: str, dice: Dice) -> str:
    return f"let {name} = pool(size: {dice.number(1, 2)}, slots: {dice.pick([1, 1, 2])})"


def braces(lines: list[str]) -> str:
    text = "\n".join(lines)
    return f"{{\n{indent(text, '    ')}\n}}" if "\n" in text else f"{{ {text} }}"


def block(type: str, dice: Dice, at: Setting) -> str:
    lines, at = statements(dice.pick([0, 0, 1, 2]), dice, at)
    return braces([*lines, expression(type, dice, at)])


def choice(type: str, dice: Dice, at: Setting) -> str:
    condition, chosen = expression(BOOL, dice, at), block(type, dice, at)
    other = block(type, dice.child(), at)
    return f"(if {condition} {chosen} else {'{ ' + failing(dice, at) + ' }' if dice.rarely(at.risk) else other})"


def failing(dice: Dice, at: Setting) -> str:
    return f'fail("on purpose"{after(dice, at)})'


def call(type: str, dice: Dice, at: Setting) -> str:
    known = at.treatments_of(type)
    if not known:
        return leaf(type, dice, at)
    name, stream = dice.favourite(known), expression(STREAM, dice, at)
    arguments = f"{at.path()}, {expression(INT, dice, at)}, late: {expression(INT, dice, at)}"
    arguments += f", other: {expression(STREAM, dice, at)}"
    arguments += f", k: {dice.number(0, 3)}" if dice.rarely(0.3) else ""
    if not [known for known in at.treatments if known.text == name][-1].takes_pool:
        return f"({stream} | {name}({arguments}){hand_off(dice, at)})"
    if pools := at.values_of(POOL):
        return f"({stream} | {name}({arguments}, crew: {dice.favourite(pools)}))"
    own = at.name("p")
    return f"({braces([pool(own, dice), f'{stream} | {name}({arguments}, crew: {own})'])})"


def generic(dice: Dice, at: Setting) -> str:
    known, stream = at.treatments_of(GENERIC), expression(STREAM, dice, at)
    if not known:
        return stream
    called = f"{dice.favourite(known)}({at.path()}, {dice.number(0, 2)}){hand_off(dice, at)}"
    if dice.rarely(0.5):
        return f"({stream} | map(x => {{ inner: x }}) | {called} | map(x => x.inner))"
    return f"({stream} | {called})"


def after(dice: Dice, at: Setting) -> str:
    known = at.values_of(INT, BOOL, COMMAND)
    if not (dice.rarely(0.3) and known):
        return ""
    awaited = dice.favourite(known)
    # `after` refuses a `Bool`, and what may come from a `try` or an unchecked command, unless an `if` has looked at it.
    is_bool, is_command = (awaited in at.values_of(kind).values() for kind in (BOOL, COMMAND))
    condition = awaited if is_bool else f"{awaited}{'.status' if is_command else ''} > 0"
    return f", after: [(if {condition} {{ range(1) | count() }} else {{ 0 }})]"


def shell(script: str, number: str, parent: Dice, at: Setting, options: str = "", env: str = "") -> str:
    dice = parent.child()
    code = f"{leaf(INT, dice.child(), at)} % 3" if dice.rarely(2 * at.risk) else "0"
    pause = PAUSE if dice.rarely(0.1) else ""
    return f"sh('''{pause}{script}''', env: {{ ID: {at.path('.ran')}, N: {number}, X: {code}{env} }}{options})"


def command(dice: Dice, at: Setting) -> str:
    number, options = f"{expression(INT, dice, at)} % 5", after(dice, at)
    if dice.rarely(0.4) and at.has("stdin"):
        script = HEAD if dice.rarely(0.4) and at.has("early_readers") else ADD
        stdin = lazy(dice, at)
        stdin = shell(COUNT, "3", dice, at) if dice.rarely(0.4) else f"{stdin} | to_json()"
        return f"({stdin} | {shell(script, number, dice, at, options)}{hand_off(dice, at)})"
    if dice.rarely(0.25) and at.has("shared"):
        return given_files(number, dice, at, options)
    if dice.rarely(0.25):
        options += dice.pick([", check: false", ", check: [0, 1]", ", repeatable: true"])
    return f"({shell(COUNT, number, dice, at, options)}{hand_off(dice, at)})"


def given_files(number: str, dice: Dice, at: Setting, options: str) -> str:
    lines = []
    for option in dice.pick([["shared"], ["files"], ["shared", "files"], ["mounted"], ["files", "mounted"]]):
        name, path = at.name("v"), dice.pick("ab")
        lines.append(f'let {name} = {leaf(STREAM, dice.child(), at)} | to_json() | file("{path}")')
        options += f", {option}: {name}"
    return f"({braces([*lines, gathering(number, 'out', dice, at, options)])})"


def gathering(number: str, kept: str, dice: Dice, at: Setting, options: str) -> str:
    return shell(GATHER, number, dice, at, f'{options}, keep: ["{kept}"]', f', F: "{kept}"') + hand_off(dice, at)


def files(dice: Dice, at: Setting) -> str:
    """One file for each number, which a command may fail to finish."""
    item, source = at.name("i"), f"concat(range({dice.number(0, 3)}), {expression(STREAM, dice, at)})"
    inside = in_item(f"{item}.index", f"{item}.item", dice, at)
    data = f"range({item}.item % 4) | to_json()"
    if dice.rarely(0.3):
        data = shell(COUNT, f"{item}.item % 4", dice, inside) + hand_off(dice, inside)
    made = f'{data} | file("{{{item}.item % 2}}/{{{item}.index}}")'
    return f"{source} | take(5) | enumerate() | each({item} => {made}, width: {dice.number(1, 3)})"


def through_files(dice: Dice, at: Setting) -> str:
    name, other = at.name("v"), at.name("v")
    lines = [f"let {name} = {files(dice.child(), at)}", f"let {other} = {files(dice.child(), replace(at, depth=0))}"]
    for step in (dice.child(), dice.child()):
        if step.rarely(0.5):
            text, name = f"{name} | {handed_off_steps(to_files(step, at, other), step, at)}", at.name("v")
            lines.append(f"let {name} = {text}")
    return f"({braces([*lines, f'{name} | {handed_off_steps(to_numbers(dice, at, other), dice, at)}'])})"


def handed_off_steps(steps: str, dice: Dice, at: Setting) -> str:
    """Moves the first step, so that items which hold files cross a cut."""
    return re.sub(r"^(\w+\([^|]*\))(?= \||$)", lambda found: found[1] + hand_off(dice, at), steps)


def graph(dice: Dice, at: Setting) -> str:
    """An `each` with `after`. Its items name those with lower numbers, but for the odd cycle or unknown name."""
    count, item, needed, ran, key = dice.number(1, 5), at.name("i"), at.name("v"), at.name("c"), at.name("x")
    records = []
    for n in sorted(range(count), key=lambda _: dice.number(0, 9)):
        needs = [dice.number(0, n - 1) for _ in range(dice.number(0, min(n, 3)))]
        needs += [dice.number(0, count)] if dice.rarely(at.risk / 2) else []
        label = 0 if dice.rarely(at.risk / 8) else n
        names = ", ".join(f'"n{other}"' for other in needs)
        records.append(f'{{ n: {n}, name: "n{label}", needs: [{names}] }}')
    inside = in_item(f"{item}.n", f"{item}.n", dice, at)
    options = f", {dice.pick(['files', 'mounted', 'shared'])}: {needed}"
    first = f"let {ran} = {gathering(f'{item}.n', f'{{{item}.name}}', dice, inside, options)}"
    inside = inside.knowing(f"{dice.place}c", *parts_of(ran, COMMAND))
    lines, inside = statements(dice.pick([0, 0, 1]), dice, inside)
    numbers = f" | sort_by({key}s => 0) | each({key}d => {key}d.data | parse_json<Int>())"
    bundle = f"(n: {expression(INT, dice, inside)}, files: {ran}.files)"
    last, read = dice.pick(
        [
            (ran, " | parse_json<Int>()"),
            (f"{ran}.files", numbers),
            (f"{ran} | file({item}.name)", numbers),
            (bundle, ".n"),
            (bundle, f".files{numbers}"),
        ]
    )
    body = handed_off(braces([first, *lines, last]), dice, inside)
    options = f"label: {key}l => {key}l.name, after: {key}a => {key}a.needs, width: {dice.number(1, 3)}"
    source = f"items([{', '.join(records)}])"
    return f"(({source} | each(({item}, {needed}) => {body}, {options}{keep_going(dice, at)})){read})"


def of_steps(type: str, dice: Dice, at: Setting) -> str:
    name = at.name("j")
    text, statuses = job(name, dice, at, lambda type: leaf(type, dice.child(), at))
    last = statuses if type == INT else f"{name} | parse_json<Int>()"
    return f"({braces([f'let {name} = {text}{hand_off(dice, at)}', last])})"


def status(dice: Dice, at: Setting) -> str:
    return f"{command(dice, at)}.status"


def printed(dice: Dice, at: Setting) -> str:
    text = f"({command(dice, at)}{dice.pick(['', '.stdout'])} | parse_json<Int>())"
    return piped(dice.child(), at) if dice.rarely(0.25) and at.has("output_pipes") else text


def piped(dice: Dice, at: Setting) -> str:
    options = ', output_pipes: ["up", "down", "idle"]' + after(dice, at)
    if dice.rarely(0.25):
        options += dice.pick([", check: [0, 1]", ", repeatable: true"])
    name, call = at.name("v"), shell(SPLIT, f"{expression(INT, dice, at)} % 5", dice, at, options) + hand_off(dice, at)
    pipes = ", ".join(f"{name}.pipes.{dice.pick(['up', 'down', 'idle'])}" for _ in range(dice.number(2, 3)))
    return f"({braces([f'let {name} = {call}', f'concat({pipes}) | parse_json<Int>()'])})"


def sink(dice: Dice, at: Setting) -> str:
    return save(lazy(dice, at), STREAM, dice, at)


def save(text: str, type: str, dice: Dice, at: Setting) -> str:
    stream = text if type == STREAM else f"items([{text}])"
    waits = after(dice, at)
    return f"({stream} | to_json() | write({at.path('.out')}{waits if at.has('sink_after') else ''}))"


def unsafe(number: str, dice: Dice) -> str:
    """An expression that fails for some values of `number`."""
    return dice.pick([f"(12 / (({number} + 1) % 3))", f"[5, 6, 7][{number} % 4]"])


def arithmetic(dice: Dice, at: Setting) -> str:
    total = f"({expression(INT, dice, at)} + {expression(INT, dice, at)})"
    # The compiler may refuse an expression of literals that fails, so this one has a parameter in it.
    return unsafe(f"({total} + k)", dice) if dice.rarely(3 * at.risk) and at.has("bad_expressions") else total


def comparison(dice: Dice, at: Setting) -> str:
    return f"({expression(INT, dice, at)} {dice.pick(['==', '!=', '<', '>'])} {dice.number(0, 2)})"


def right_side(type: str, dice: Dice, at: Setting) -> str:
    return expression(type, dice, at if at.has("right_side") else replace(at, depth=0))


def logic(dice: Dice, at: Setting) -> str:
    return f"({expression(BOOL, dice, at)} {dice.pick(['&&', '||'])} {right_side(BOOL, dice, at)})"


def fallback(dice: Dice, at: Setting) -> str:
    option, other = f"at([3, 1], {expression(INT, dice, at)})", right_side(INT, dice, at)
    return f"({option} ?? {failing(dice, at) if dice.rarely(at.risk) else other})"


def summary(dice: Dice, at: Setting) -> str:
    stream = lazy(dice, at)
    if dice.rarely(0.3) and at.has("early_readers"):
        return f"({stream} | first())" if dice.rarely(2 * at.risk) else f"(concat({stream}, range(1)) | first())"
    return f"({stream} | {dice.pick(['count()', 'fold(1, (a, x) => (a * 3 + x) % 7)', 'collect() | sum()'])})"


def lazy(parent: Dice, at: Setting) -> str:
    stream, dice = expression(STREAM, parent, at), parent.child()
    if dice.pruned or dice.chance(0.6):
        return stream
    item = at.name("x")
    body = unsafe(item, dice) if dice.rarely(3 * at.risk) and at.has("bad_lambdas") else f"{item} + 1"
    if dice.rarely(0.6) and (pure := at.treatments_of(PURE)):
        body = f"{dice.favourite(pure)}({item})"
    width = dice.number(1, 3)
    if dice.rarely(0.35) and at.has("stop_early"):
        inside = in_item(f"{item}.index", f"{item}.item", dice, at)
        body = f"{shell(COUNT, '1', dice, inside)}.status + {item}.item"
        stream = f"{stream} | enumerate() | each({item} => {body}, width: {width}, stop_early: true)"
    else:
        steps = [f"map({item} => {body})", f"filter({item} => {body} != 6)", f"each({item} => {body}, width: {width})"]
        stream = f"{stream} | {dice.pick(steps)}"
    return f"({stream} | take({dice.number(1, 3)}))" if dice.rarely(0.5) and at.has("early_readers") else f"({stream})"


def shortened(dice: Dice, at: Setting) -> str:
    return f"({expression(STREAM, dice, at)} | take({dice.number(0, 2)}))"


def reshaped(dice: Dice, at: Setting) -> str:
    stream = expression(STREAM, dice, at)
    match dice.number(0, 3):
        case 0:
            return f"concat({stream}, {expression(STREAM, dice, at)})"
        case 1:
            return f"({stream} | skip(1))"
        case 2:
            outer = at.name("v")
            return f"({{ let {outer} = {expression(INT, dice, at)}; {stream} | map(x => x + {outer}) }})"
    return f"concat(range({expression(INT, dice, at)} % 4), {stream})"


def in_item(index: str, item: str, dice: Dice, at: Setting) -> Setting:
    return replace(at.knowing(dice.place, (item, INT)), prefix=f"{at.prefix}-{{{index}}}", in_each=True)


def each_of(type: str, dice: Dice, at: Setting) -> str:
    """An `each` that runs every item, because its body has a command."""
    item = at.name("i")
    if dice.chance(0.5):
        source, inside, field = f"range({dice.number(1, 3)})", in_item(item, item, dice, at), ""
    else:
        source, field = f"{expression(STREAM, dice, at)} | take(4) | enumerate()", ".item"
        inside = in_item(f"{item}.index", f"{item}.item", dice, at)
    ran = at.name("c")
    feeding = dice.child()
    if feeding.rarely(0.4) and at.has("stdin"):
        first = f"let {ran} = {leaf(STREAM, feeding, at)} | to_json() | {shell(ADD, '1', dice, inside)}"
    else:
        first = f"let {ran} = {shell(COUNT, '2', dice, inside)}"
    inside = inside.knowing(f"{dice.place}c", *parts_of(ran, COMMAND))
    lines, inside = statements(dice.pick([0, 0, 1]), dice, inside)
    body = braces([first, *lines, triple(dice, inside) if type == TRIPLE else expression(type, dice, inside)])
    options = f"width: {dice.number(1, 3)}{keep_going(dice, at)}"
    if dice.rarely(0.3) and at.has("labels"):
        # Labels may be equal, and one that can't be worked out fails nothing.
        named = at.name("x")
        options += f', label: {named} => "n{{{unsafe(named + field, dice)}}}"'
    return f"({source} | each({item} => {handed_off(body, dice, inside)}, {options}))"


def keep_going(dice: Dice, at: Setting) -> str:
    return ", keep_going: true" if dice.rarely(0.5) and at.has("keep_going") else ""


def triple(dice: Dice, at: Setting) -> str:
    return f"(a: {leaf(STREAM, dice.child(), at)}, b: {expression(STREAM, dice, at)}, c: items([7, 8]))"


def each(dice: Dice, at: Setting) -> str:
    type, name = dice.pick([INT, STREAM, PAIR, TRIPLE, TRIPLE]), at.name("e")
    stream = each_of(type, dice, at) + dice.pick({PAIR: [".s", ".n"], TRIPLE: [".a", ".b", ".c"]}.get(type, [""]))
    if at.has("unread_each"):
        return stream
    return f"({braces([f'let {name} = {stream}', save(name, STREAM, dice, at), name])})"


def each_pair(dice: Dice, at: Setting) -> str:
    name = at.name("e")
    type, kept, counted = dice.pick([(PAIR, "s", "n"), (TRIPLE, "b", "c"), (TRIPLE, "c", "a"), (TRIPLE, "a", "b")])
    bound = f"let {name} = {each_of(type, dice, at)}"
    saved = [] if at.has("unread_each") else [save(f"{name}.{kept}", STREAM, dice, at)]
    return f"({braces([bound, *saved, f'(s: {name}.{kept}, n: {name}.{counted} | count())'])})"


def pair(dice: Dice, at: Setting) -> str:
    return f"(s: {expression(STREAM, dice, at)}, n: {expression(INT, dice, at)})"


def part_s(dice: Dice, at: Setting) -> str:
    bundle = expression(PAIR, dice, at)
    return dice.pick([f"{bundle}.s", f"({bundle} | skip(0))"])


def part_n(dice: Dice, at: Setting) -> str:
    return f"{expression(PAIR, dice, at)}.n"


def parts_of(name: str, type: str) -> list[tuple[str, str]]:
    parts = {
        PAIR: [(f"{name}.s", STREAM), (f"{name}.n", INT)],
        COMMAND: [(f"{name}.status", INT), (f"({name} | parse_json<Int>())", STREAM)],
    }
    return [(name, type), *parts.get(type, [])]


def attempt(name: str, dice: Dice, at: Setting) -> tuple[str, list[tuple[str, str]]]:
    inside = replace(at, risk=0.25, values=at.values if at.has("try_reads_outer") else ())
    type = dice.pick([INT, STREAM, PAIR])
    parts = {
        INT: [(f"({name}.value ?? 9)", INT)],
        STREAM: [(f"{name}.value", STREAM)],
        PAIR: [(f"{name}.s", STREAM), (f"({name}.n ?? 9)", INT)],
    }
    return f"try {block(type, dice, inside)}", [(f"{name}.ok", BOOL), *parts[type]]


def calls(dice: Dice, at: Setting) -> list[str]:
    """Calls one treatment from two places, and saves all that it gives."""
    known = dice.favourite({known.key: known for known in at.treatments if known.type != PURE})
    only = replace(at.deeper(), treatments=(known,))
    type = STREAM if known.type == GENERIC else known.type
    lines = []
    for each_call in (dice.child(), dice.child()):
        if not each_call.pruned:
            name = at.name("v")
            text = generic(each_call, only) if known.type == GENERIC else call(type, each_call, only)
            saves = [save(part, its, each_call, at) for part, its in parts_of(name, type) if its != PAIR]
            once = [f"let {name} = {text}", *saves]
            if each_call.rarely(0.3):
                once = [f"range(1) | each({at.name('i')} => {braces(once)}{keep_going(each_call, at)})"]
            lines += once
    return lines


def gated(name: str, dice: Dice, at: Setting) -> list[str]:
    """A command that waits for the checks in a whole block, `if` or `each`."""
    item, form = at.name("i"), dice.number(0, 2)
    inside = replace(in_item(item, item, dice, at) if form == 2 else at, risk=0.25)
    body = braces([*statements(dice.number(1, 2), dice, inside.deeper())[0], "range(1) | count()"])
    whole = [body, f"if k > 0 {body}", f"range(2) | each({item} => {body}, width: 2{keep_going(dice, at)})"][form]
    # It isn't refused for the checks that `after` doesn't wait for, in it or in what it reads.
    order = f"after: [{name}], beside: [{', '.join([*at.steps, name])}]"
    waiting = f"sh('''{COUNT}''', env: {{ ID: {at.path('.ran')}, N: 1, X: 0 }}, {order})"
    return [f"let {name} = {whole}", waiting]


def statement(dice: Dice, at: Setting) -> tuple[list[str], Setting]:
    name = at.name("v")
    others = {"try": 3 * at.has("try"), "if": 2 * at.has("if"), "lazy": 1, POOL: 2 * at.has("named_pools")}
    others["calls"] = 3 * any(known.type != PURE for known in at.treatments)
    others["gated"] = 2 * at.has("wholes")
    kind = dice.weighted({INT: 3, BOOL: 2, STREAM: 4, PAIR: 1, COMMAND: 2, **others})
    if kind == POOL:
        return [pool(name, dice)], at.knowing(dice.place, (name, POOL))
    if kind == "gated":
        return gated(name, dice, at), at
    if kind == "calls":
        return calls(dice, at), at
    if kind == "if":
        condition = expression(BOOL, dice, at.deeper())
        lines, inside = statements(1, dice, at.deeper())
        last = failing(dice, inside) if dice.rarely(at.risk) else command(dice, inside)
        return [f"if {condition} {braces([*lines, last])}"], at
    if kind == "try":
        text, parts = attempt(name, dice, at)
    elif kind == "lazy":
        text, parts = lazy(dice, at), [(name, STREAM)]
    else:
        text = command(dice, at.deeper()) if kind == COMMAND else expression(kind, dice, at)
        parts = parts_of(name, kind)
    lines = [f"let {name} = {text}"]
    if kind == "try" and any(type == STREAM for _, type in parts):
        # Its stream may be saved only if something asks how it went.
        lines.append(f"if {name}.ok {{ 0 }}")
    for part, type in parts:
        saving = dice.child()
        if type in (INT, BOOL, STREAM) and (kind == "lazy" or saving.rarely(0.5)):
            lines.append(save(part, type, saving, at))
    calls_made = [f"{known.text}(" for known in at.treatments if known.type != PURE]
    if any(step in text for step in ["sh(", "range(", "each(", "try ", "parse_json", *calls_made]):
        at = replace(at, steps=(*at.steps, name))
    return lines, at.knowing(dice.place, *parts)


def statements(count: int, parent: Dice, at: Setting) -> tuple[list[str], Setting]:
    lines: list[str] = []
    for _ in range(count):
        dice = parent.child()
        if not dice.pruned and at.depth > 0:
            added, at = statement(dice, at)
            lines += added
    return lines, at
