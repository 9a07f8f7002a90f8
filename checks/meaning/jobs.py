"""Writes `steps` with settings of their own, and the constants that they use."""

from collections.abc import Callable

from commands import COUNT
from dice import Dice
from setting import BOOL, INT, Setting


def constants(dice: Dice) -> list[str]:
    """Each file has its own, which hide those of the files that it uses."""
    rows = f"[{{ n: 0 }}, {{ n: 1, env: {{ N: least + {dice.number(1, 2)} }} }}, {{ n: 2, env: {{ UNUSED: 1 }} }}]"
    return [
        "let base = { N: least, X: 0 }",
        f"let least = {dice.number(0, 2)}",
        f"let rows = {rows}",
        f"let counting = '''{COUNT}'''",
    ]


def job(name: str, dice: Dice, at: Setting, leaf: Callable[[str], str]) -> tuple[str, str]:
    """A call of `steps`, and a sum that shows each status if its `let` has this name."""
    steps, statuses, plain = [], [], dice.number(0, 3)
    for place in range(dice.number(1, 4)):
        own = dice.child()
        env = f"ID: {at.path('.ran')}" + (f", N: {own.number(0, 3)}" if own.rarely(0.4) else "")
        env += f", X: {leaf(INT)} % 3" if own.rarely(3 * at.risk) else ""
        condition = f", if: {leaf(BOOL)}" if own.rarely(0.3) else ""
        when = own.pick(["", "succeeded", "failed", "failed", "always"])
        settings = f"(run: counting, env: {{ {env} }}{condition}" + (f', when: "{when}")' if when else ")")
        steps.append(f"s{place}: {'counting' if place == plain else settings}")
        is_optional = place != plain and (condition or when in ("succeeded", "failed"))
        statuses.append(f"({name}.status.s{place}{' ?? 3' if is_optional else ''}) * {place + 1}")
    check = dice.pick(["", "", ", check: false", ", check: [0, 1]"])
    shared = f"base + rows[{leaf(INT)} % 3].env + {{ ID: {at.path('.ran')} }}"
    return f"steps(({', '.join(steps)}), env: {shared}{check})", " + ".join(statuses)
