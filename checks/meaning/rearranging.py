"""Writes the steps that take files as a collection. `$` stands for the name of a lambda's parameter."""

from dice import Dice
from setting import Setting

KEYS = ["$ => $.size", "$ => $.size % 3", "$ => parent($.path)", "$ => len($.path)"]
NUMBERS = "$ => $.data | parse_json<Int>()"


def named(template: str, at: Setting) -> str:
    """Each lambda gets a name of its own."""
    first, *lambdas = template.split("$ =>")
    return first + "".join(f"$ =>{body}".replace("$", at.name("f")) for body in lambdas)


def to_files(dice: Dice, at: Setting, other: str) -> str:
    """From files to files. `other` names a second stream of them."""
    key, size = dice.pick(KEYS), dice.number(1, 3)
    steps = [
        f"sort_by({key})",
        f"batches({size}) | flatten()",
        f"batches({size}) | sort_by($ => len($)) | flatten()",
        f"batches({size}) | each($ => items($) | skip(1), width: 2)",
        f"group_by({key}) | each($ => items($.items) | take({size}), width: {size})",
        f'group_by({key}) | enumerate() | each($ => $.item.items | under("{{$.index}}"))',
        'enumerate() | filter($ => $.index % 3 != 1) | each($ => $.item | under("1"))',
        f'join_by({other}, {key}, {key}) | take(6) | each($ => $.{dice.pick(["left", "right"])} | under("0"))',
        f'outer_join_by({other}, {key}, {key}) | take(6) | each($ => $.right | under("1"))',
        f'enumerate() | each($ => $.item | under("{{$.index % 2}}")) | inside("{size % 2}", optional: true)',
        "filter($ => $.size != 2)",
    ]
    return named(dice.pick(steps), at)


def to_numbers(dice: Dice, at: Setting, other: str) -> str:
    key, size = dice.pick(KEYS), dice.number(1, 3)
    total, one = at.name("a"), at.name("f")
    sizes = "(if is_some($.left) { unwrap($.left).size } else { 1 }) * 10 + (if is_some($.right) { 2 } else { 3 })"
    steps = [
        f"sort_by({key}) | each({NUMBERS}, width: {size})",
        f"batches({size}) | flatten() | each({NUMBERS})",
        "map($ => $.size * 10 + len($.path))",
        f"batches({size}) | map($ => len($) * 100 + $[0].size)",
        f"group_by({key}) | map($ => len($.items) * 100 + $.items[0].size)",
        f"fold_by({key}, 1, ({total}, {one}) => ({total} * 3 + {one}.size) % 11) | map($ => $.value)",
        "zip(range(99)) | each($ => concat($.left.data | parse_json<Int>(), items([$.right])))",
        f"join_by({other}, {key}, {key}) | each($ => concat($.right.data, $.left.data) | parse_json<Int>())",
        f"outer_join_by({other}, {key}, {key}) | map($ => {sizes})",
    ]
    return named(dice.pick(steps), at)
