"""Puts a failing check through random refactorings, in front of a `once` command."""

import random

# A check fails as soon as the deployment has run, or else after TENTHS tenths of a second.
HEAD = """let SLOW = '''echo 1; for _ in $(seq "$TENTHS"); do [ -e "$D/deployed" ] || sleep .1; done; exit 1'''
let BAD = '''echo 1; for _ in $(seq "$TENTHS"); do [ -e "$D/deployed" ] || sleep .1; done; echo bad'''
let SHIP = '''touch "$D/deployed"'''
let E = { D: "%s", TENTHS: %d }
treatment same(n: Int) -> Block<Int> { n }
treatment fresh(n: Int) -> Block<Int> { sh("true").status }
treatment down(left: Int, n: Int) -> Block<Int> { if left == 0 { n } else { down(left - 1, n) } }
treatment turn(a: Stream<Byte>, b: Stream<Byte>, c: Stream<Byte>, left: Int) -> Stream<Byte> {
    if left == 0 { a } else { turn(b, c, a, left - 1) }
}
treatment ship(n: Int) { sh(SHIP, env: E, once: true, after: [n]) }
treatment bare() { sh(SHIP, env: E, once: true) }
treatment fed(data: Stream<Byte>) { data | sh(SHIP, env: E, once: true) }
"""

# Each gives an `Int`. In a pattern, `@` is the `Int` so far, `$` is its text as a stream, and `#` makes a name unique.
CHECKS = [
    "sh(SLOW, env: E).status",
    "(sh(SLOW, env: E) | count())",
    "(sh(SLOW, env: E) | lines() | first() | to_string() | len())",
    "(sh(SLOW, env: E, repeatable: true) | take(1) | count())",
    '(sh(SLOW, env: E, repeatable: true) | sh("head -n 1")).status',
    '(sh(SLOW, env: E, repeatable: true) | sh("true", check: false) | count())',
    '{ let s = sh(SLOW, env: E, check: false).status; if s == 0 { 0 } else { fail("no") } }',
    '{ let t = try { sh(SLOW, env: E) }; if !t.ok { fail("no") }; 0 }',
    "unwrap((try { sh(SLOW, env: E) }).status)",
    "(sh(BAD, env: E) | parse_json<Int>() | count())",
    "(sh(BAD, env: E) | text() | to_int())",
    "(sh(BAD, env: E) | lines() | map(it => to_int(it)) | count())",
    "(sh(BAD, env: E) | text() | bytes() | parse_json<Int>() | skip(1) | first())",
    "{ let r = sh(BAD, env: E) | text() | bytes() | parse_json<Int>(); r | count(); r | first() }",
]
WAYS = [
    "{ @; 0 }",
    '{ @; sh("true").status }',
    "{ let v# = @; v# }",
    '{ let v# = @; sh("true", after: [v#]).status }',
    "same(@)",
    "fresh(@)",
    "fresh(0, after: [@])",
    "down(3, @)",
    "({ @ } on engine())",
    "({ a: @, b: 1 }).a",
    "({ a: @, b: 1 }).b",
    '(a: @, b: sh("true").status).b',
    '(a: @, b: sh("true").status).a',
    "(range(2) | each(n# => @, width: 2) | count())",
    "(range(2) | each(n# => if n# == 1 { @ } else { 0 }, width: 2) | take(1) | count())",
    "(range(2) | each(n# => { @; n# }, width: 2, keep_going: true) | count())",
    "{ let v# = @; range(zero) | each(n# => v#) | count() }",
    "{ let v# = @; range(2) | each(n# => v#) | count() }",
    "(range(2) | each(n# => { @; n# }, stop_early: true) | take(1) | count())",
    "(range(2) | each(n# => @, stop_early: true) | first())",
    '(if zero == 0 { @ } else { sh("true").status })',
    '{ let v# = @; if zero == 1 { sh("true", after: [v#]).status } else { 0 } }',
    '(if (zero == 0 || fail("no")) && @ >= 0 { 0 } else { 1 })',
    '($ | write("out#"))',
    '(concat(bytes("x"), $) | take(1) | count())',
    '(concat(bytes("x"), $) | count())',
    "($ | take(1) | count())",
    "($ | take(zero) | count())",
    '{ let d# = $; turn(d#, d#, bytes("x"), 2) | count() }',
    "(zip(range(0), range(@ + 1)) | count())",
    'sh("true", files: $ | file("f")).status',
    "CALL",
]
ENDS = [
    "let c = @; sh(SHIP, env: E, once: true, after: [c])",
    "sh(SHIP, env: E, once: true, after: [@]) on engine()",
    "ship(@)",
    "if @ >= 0 { bare() }",
    "let c = @; range(2) | each(i => sh(SHIP, env: E, once: true, after: [c]))",
    "let c = @; bare(after: [c])",
    "let c = @; bare(after: [c]) on engine()",
    'let lint = sh("true"); let c = @; bare(after: [c], beside: [lint])',
    "$ | sh(SHIP, env: E, once: true)",
    "$ | lines() | unlines() | fed()",
    'concat(bytes("x"), $) | fed()',
    '$ | sh("echo x; cat", repeatable: true, check: false) | fed()',
    'sh(SHIP, env: E, once: true, pipes: (a: bytes("x"), b: $))',
    'sh(SHIP, env: E, once: true, files: $ | file("g"))',
    '$ | file("g") | tar() | fed()',
    "range(@ + 1) | each(i => bare())",
    "range(2) | each(i => if i == 1 { @ } else { 0 }, width: 2) | each(i => bare())",
    "range(2) | each(i => if i == 1 { @ } else { 0 }, width: 2) | sort_by(i => i) | each(i => bare())",
    'concat(bytes("x\\n"), $) | lines() | each(line => bare())',
]
# For a sink, which saves the same file.
SAVES = 'bytes("") | write("deployed", after: [c])'
PARTS = [
    f'let all = {{ sh(SLOW, env: E); (c: sh("true").status, n: 1) }}; let c = all.c; {SAVES}',
    f"let c = {{ sh(BAD, env: E) | text() | to_int(); 0 }}; {SAVES}",
    f"let c = range(2) | each(n => {{ sh(SLOW, env: E); n }}) | first(); {SAVES}",
    f'let c = {{ sh(SLOW, env: E); sh("true").status }}; {SAVES}',
]
# These need no `Int`.
PIPED = [
    "sh(SLOW, env: E) | fed()",
    "sh(SLOW, env: E, repeatable: true) | fed()",
    "sh(SLOW, env: E, repeatable: true) | lines() | each(line => bare())",
    "sh(BAD, env: E, repeatable: true, check: false) | parse_json<Int>() | each(n => bare())",
    "let c = sh(SLOW, env: E, repeatable: true); c | fed(after: [c])",
]
EXCUSED = "let c = sh(SLOW, env: E); bare(beside: [c])"


def fill(pattern: str, inner: str, number: int) -> str:
    pattern = pattern.replace("#", str(number))
    if "$" not in pattern:
        return pattern.replace("@", inner)
    text = pattern.replace("$", f'("{{t{number}}}" | bytes())')
    return f"{{ let t{number} = {inner}; {text} }}"


def with_main(body: str) -> str:
    return f"treatment main(zero: Int = 0) {{ {body} }}\n"


def program(seed: int) -> tuple[str, list[str]]:
    """Its text after `HEAD`, and the options for its run."""
    dice = random.Random(seed)
    options = dice.choice([[], [], ["--keep-going"]])
    if seed < len(PIPED + PARTS):
        return with_main((PIPED + PARTS)[seed]), options
    text, treatments = dice.choice(CHECKS), ""
    for number in range(dice.randint(0, 3)):
        way = dice.choice(WAYS)
        if way == "CALL":
            treatments += f"treatment f{number}(zero: Int) -> Block<Int> {{ {text} }}\n"
        text = f"f{number}(zero)" if way == "CALL" else fill(way, text, number)
    return treatments + with_main(fill(dice.choice(ENDS), text, 9)), options
