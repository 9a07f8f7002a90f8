"""Writes a whole random program: its libraries, treatments and `finally`."""

from dataclasses import dataclass, replace
from itertools import count

from commands import COUNT
from dice import Dice
from expressions import braces, expression, hand_off, in_item, keep_going, shell, statements, unsafe
from interpreter import MAIN
from jobs import constants
from setting import BOOL, GENERIC, INT, PAIR, POOL, PURE, STREAM, Known, Setting

# Hides the built-in in the main file, and in no library.
OWN_SKIP = "treatment skip<T>(s: Stream<T>, n: Int) -> Stream<T> { concat(s | take(n), s) }"


@dataclass(frozen=True)
class Program:
    sources: dict[str, str]
    arguments: dict[str, int | bool]
    # The parts that shrinking may prune, outermost first.
    places: list[str]


def generate(seed: int, features: frozenset[str], pruned: frozenset[str] = frozenset()) -> Program:
    dice = Dice(str(seed), pruned, [])
    at = Setting(features, risk=dice.pick([0, 0.05, 0.1, 0.25]), counter=count())
    arguments: dict[str, int | bool] = {"k": dice.number(0, 3), "flag": dice.chance(0.5)}
    sources: dict[str, str] = {}
    for path in ["inner.flow", "outer.flow"]:
        library = dice.child()
        if library.rarely(0.4) and at.has("use"):
            texts, at = treatments(library, at)
            if library.rarely(0.3) and at.has("used_finally"):
                texts.append(clean_up(library.child(), at))
            sources[path] = file(sources, constants(library.child()) * at.has("jobs") + texts)
    sources[MAIN] = file(sources, main_file(dice.child(), at) + constants(dice.child()) * at.has("jobs"))
    return Program(sources, arguments, dice.places)


def file(used: dict[str, str], treatments: list[str]) -> str:
    return "".join(f'use "{path}"\n' for path in used) + "\n".join(f"{text}\n" for text in treatments)


def main_file(dice: Dice, at: Setting) -> list[str]:
    texts = [OWN_SKIP] if dice.rarely(0.3) and at.has("hiding_builtins") else []
    hiding = dice.child()
    if hiding.rarely(0.2) and at.has("hiding") and at.treatments:
        hidden = hiding.favourite({known.key: known for known in at.treatments})
        texts.append(treatment(hidden, hiding, replace(at, treatments=())))
    own, at = treatments(dice.child(), at)
    inside = replace(at.knowing("main", ("k", INT), ("flag", BOOL)), depth=dice.pick([2, 2, 3]))
    lines, _ = statements(dice.number(2, 5), dice.child(), inside)
    texts += [*own, f"treatment main(at: String, k: Int, flag: Bool) {braces(lines)}"]
    if dice.rarely(0.2) and at.has("finally"):
        texts.append(clean_up(dice, at))
    return texts


def clean_up(dice: Dice, at: Setting) -> str:
    return f"treatment finally(at: String, status: String) {{ {shell(COUNT, 'len(status)', dice, at)} }}"


def treatments(parent: Dice, at: Setting) -> tuple[list[str], Setting]:
    texts = []
    for _ in range(parent.number(0, 3)):
        dice = parent.child()
        others = {GENERIC: at.has("generics"), PURE: 2 * at.has("pure_treatments")}
        type = dice.weighted({INT: 2, BOOL: 1, STREAM: 3, PAIR: 2, **others})
        if not dice.pruned:
            known = Known(dice.place, at.name("t"), type, takes_pool=dice.rarely(0.3) and at.has("named_pools"))
            texts.append(treatment(known, dice, at))
            at = replace(at, treatments=(*at.treatments, known))
    return texts, at


def treatment(known: Known, dice: Dice, at: Setting) -> str:
    if known.type == GENERIC:
        return generic(known.text, dice, at)
    if known.type == PURE:
        return pure(known.text, dice, at)
    at, crew = (at.knowing(f"{known.key}p", ("crew", POOL)), "crew: Pool, ") if known.takes_pool else (at, "")
    inside = at.knowing(known.key, ("s", STREAM), ("n", INT), ("late", INT), ("other", STREAM))
    lines, inside = statements(dice.pick([0, 1, 1, 2]), dice, replace(inside, depth=dice.pick([1, 1, 2])))
    body = braces([*lines, expression(known.type, dice, inside)])
    parameters = f"at: String, s: Stream<Int>, n: Int, late: Block<Int>, other: Stream<Int>, {crew}k: Int = n + 1"
    return f"treatment {known.text}({parameters}) -> {known.type} {body}"


def pure(name: str, dice: Dice, at: Setting) -> str:
    """In a lambda its `let` is worked out only if it is needed, and elsewhere always."""
    known = at.treatments_of(PURE)
    inner = f"{dice.favourite(known)}(m)" if dice.rarely(0.6) and known else "m"
    risky = unsafe("n", dice) if dice.rarely(3 * at.risk) and at.has("bad_lambdas") else "n * 2"
    body = braces([f"let r = {risky}", f"if n % 2 == {dice.number(0, 1)} {{ r }} else {{ {inner} }}"])
    return f"treatment {name}(n: Int, m: Int = n + 1) -> Int {body}"


def generic(name: str, dice: Dice, at: Setting) -> str:
    command = shell(COUNT, "n", dice, in_item("e.index", "e.index", dice, at))
    each = f"s | enumerate() | each(e => {{ {command}; e.item }}, width: 2{keep_going(dice, at)})"
    bodies = [
        "concat(s | skip(n), s)",
        each if at.has("unread_each") else f"{each} | collect() | items()",
        f"if n == 0 {{ s }} else {{ concat(s | skip(1), s) | {name}(at, n / 2){hand_off(dice, at)} }}",
    ]
    return f"treatment {name}<T>(s: Stream<T>, at: String, n: Int) -> Stream<T> {braces([dice.pick(bodies)])}"
