"""Random scripts, aimed at what `sh` adds to bash. They name only files in their own folder."""

from collections.abc import Callable
from random import Random

# `same` must give bash's status, output and files. `early` has readers that stop early, and must give what bash does if
# each of those reads on to the end. `hidden` has one failure that bash would ignore, and must fail.
FAMILIES = ("same", "early", "hidden")

_STOP, _GO = "\1", "\2"  # Around a reader that stops early.
_START = """run() { "$@" & wait $!; }
say() { echo "say $? $1"; }
seq 5 > small; seq 40000 > big; : > f0
"""
_FIRST = 'first() { echo "first ${PIPESTATUS[0]}"; }\n'
_SIMPLE_WRITERS = ["seq 7", "cat small", "cat small big", "env seq 30000", "sort -r big", "echo $?"]
_WRITERS = [
    *_SIMPLE_WRITERS,
    *["printf 'a\\nb'", "say x", "tail -n 3 big", "{ cat big; exit 3; }", "grep 9 big", "grep none big"],
    *["cat none big", "echo ${PIPESTATUS[0]}", "{ first; }", 'cat <<< "$? x"', "awk '{ print $1 * 2 }' big"],
]
_LARGE_WRITERS = ["cat big", "sort -r big", "cat small big", "cat none big", "{ cat big; exit 3; }"]
_FILTERS = [
    *["cat", "sort -n", "tr 1 x", "sed s/2/y/", "run cat", "{ cat & wait; }", "{ cat <&0 & }", "gzip -n | zcat"],
    *['while read -r l; do echo "$l"; break; done < <(tail -n 1)', "tail -n 4", "{ cat; exit 4; }"],
    *["cat - <(echo z)", "{ cat <(echo w); cat & wait; }", "paste - small"],
]
_READERS = [
    *["cksum", "wc -l", "run cksum", "{ cksum; exit 5; }"],
    *["{ x=$(cat)$(echo b); echo ${#x}; }", "{ x=$(run wc -l); echo $x; }"],
]
_EARLY_READERS = ["head -n 1", "grep -q 1", "grep -m1 7", "sed 2q", "read -r l", "true", "head -c 3"]
_SOUND = [
    *["seq 3", "echo $?", "say y", "cat small | sort -r", "run seq 2", "echo a; echo b", "first", "exec seq 2"],
    *["< small", "trap 'echo bye' EXIT; echo a", "echo a; exit 0"],
]
_AFTER_FAILURE = [
    *["first", "first | cat", "echo ${PIPESTATUS[0]} | cat", "{ first; } | cat", "cat <(first)", "cat <(say s)"],
    *["echo failed $?", "say z", "true"],
]
_FAILURES = ["exit 3", "cat none", "false | cat", "cat big; exit 3", "sh -c 'kill -9 $$'", "cat <(exit 4)"]
_HIDING_PLACES = [
    *["cksum <(@)", "cksum < <(@)", "while read l; do :; done < <(@)", "diff <(@) small || echo differ"],
    *["x=$(@)$(echo b)", "x=$(@)", "A=$(@) true", "echo a > >(cat; @)", "( @ ) & wait"],
    *["( @ ) & a=$!; true & wait $a $!", "cat <(@) <(true) | cksum", "( @ ) | cksum & sleep 0.1; wait"],
]
_SURROUNDINGS = ["@", "@", "( @ )", "g() { @; }; g", "{ @; } | cksum", "for i in 1; do @; done"]
_INCLUDED = 'code=$(cat <<"END"\n@\nEND\n); '
_MODES = ["", "", "", "set +e", "set +e", "set -u", "set -a", "IFS=_:", "readonly PATH", "shopt -s lastpipe"]
_TRAPS = ["trap 'echo exit $?' EXIT", "trap 'echo err $?' ERR"]

Form = str | Callable[[], str]


class Script:
    def __init__(self, seed: int) -> None:
        self.family = FAMILIES[seed % len(FAMILIES)]
        self._random = Random(seed)
        self._names = 0
        text = "\n".join(self._hidden_lines() if self.family == "hidden" else self._lines())
        text = _START + (_FIRST if "first" in text else "") + text
        self.text = text.replace(_STOP, "").replace(_GO, "")
        # What plain bash is given.
        self.ideal = text.replace(_STOP, "( trap 'cat > /dev/null' EXIT; ").replace(_GO, " )")

    def _pick(self, *forms: Form) -> str:
        form = self._random.choice(forms)
        return form if isinstance(form, str) else form()

    def _name(self) -> str:
        self._names += 1
        return f"n{self._names}"

    def _writer(self, depth: int) -> str:
        if depth <= 0:
            return self._pick(*_WRITERS)
        return self._pick(
            *_SIMPLE_WRITERS,
            lambda: self._writer(0),
            lambda: self._writer(0),
            lambda: f"{{ {self._body(depth - 1)}; }}",
            lambda: f"( {self._body(depth - 1)} )",
            lambda: f"for i in 1 2; do {self._body(depth - 1)}; done",
            lambda: f"cat <({self._sound()}) small",
            lambda: f"if [ ${{PIPESTATUS[0]}} = 0 ]; then {self._writer(0)}; else echo other; fi",
            lambda: f'echo "$({self._body(depth - 1)})"',
        )

    def _pipeline(self, depth: int) -> str:
        is_early = self.family == "early"
        first = self._pick(*_LARGE_WRITERS) if is_early and self._random.random() < 0.5 else self._writer(depth)
        filters = [self._pick(*_FILTERS, lambda: f"tee f{self._name()}") for _ in range(self._random.randrange(3))]
        readers = ["cksum", *(_STOP + it + _GO for it in _EARLY_READERS)] if is_early else _READERS
        return "".join(it + self._pick(" | ", " | ", "|", " |\n ") for it in [first, *filters]) + self._pick(*readers)

    def _sound(self) -> str:
        return self._pick(*_SOUND, lambda: f"{{ {self._pipeline(0)}; }} || true")

    def _statement(self, depth: int) -> str:
        name, sound = self._name(), self._sound

        def pipeline() -> str:
            return self._pipeline(depth)

        return self._pick(
            pipeline,
            lambda: f"{pipeline()} || {self._pick(*_AFTER_FAILURE)}",
            lambda: f"{pipeline()} || {self._pick(*_AFTER_FAILURE)}",
            lambda: f"if {pipeline()}; then echo yes; else echo no $?; fi",
            lambda: f"! {pipeline()}; echo $?",
            lambda: f"{pipeline()} && echo and",
            lambda: f"{pipeline()} || echo ${{PIPESTATUS[*]}}" if self.family == "same" else "true",
            lambda: f'{name}=$({pipeline()}) || echo lost $?; echo "${name}"',
            lambda: f'{name}="$({sound()})-$({sound()})"; echo "${name}"',
            lambda: f"{name}=($({sound()}) b); echo ${{#{name}[@]}}",
            lambda: f"{name}=${{none:-$({sound()})}}`echo c`; echo ${name}",
            lambda: f"A=$({sound()}) printenv A",
            lambda: f"{name}() {{ {self._body(depth - 1)}; }}; {name}{self._pick('', ' || echo caught', ' | cksum')}",
            lambda: f"while read -r l; do echo $l; done < <({sound()})",
            lambda: f"paste <({sound()}) <({sound()})",
            lambda: f"{{ {pipeline()} || true; }} > f{name} & wait; cksum f{name}",
            f": {name}; {name}=$(echo $_)$(echo b); echo ${name}",
            f"cat <<E{name} | cksum\n$? $(seq 3 | tail -n 1)\nE{name}\n:",
            f"echo 'say l; seq 4 | run cksum' > l{name}; . ./l{name}",
            f"{name}() {{ seq 3 | sort -r | cat; y=$(echo a); echo $y; }}; export -f {name}; bash -ec {name}",
            'echo "$(grep -c none small; echo $?)"',
            "{ cat <(echo x); wc -l & wait; } < small",
            "false || eval 'echo $? ${PIPESTATUS[0]}; seq 3 | cksum'",
            "(exit 3) & wait $! || echo job $?",
            "(echo a; echo b >&2) |& sort",
        )

    def _body(self, depth: int) -> str:
        count = self._random.randint(1, 2)
        return "; ".join(self._statement(depth) if depth >= 0 else "echo end" for _ in range(count))

    def _lines(self) -> list[str]:
        own = ["set +o pipefail", "trap 'echo err ${PIPESTATUS[*]}' ERR"] if self.family == "same" else []
        mode = self._pick(*_MODES, *_TRAPS, *own)
        lines = [self._statement(2) for _ in range(self._random.randint(1, 3))]
        # In the shell itself, these readers would stop early.
        if "lastpipe" in mode and any(it in "".join(lines) for it in ["exit 5", "run "]):
            mode = ""
        return [mode, *lines]

    def _hidden_lines(self) -> list[str]:
        place = self._pick(*_HIDING_PLACES)
        # Bash has no `-e` in a command that is tested.
        failure = self._pick(*_FAILURES, *([] if "||" in place else ["echo a; false; echo b"]))
        hidden = self._pick(*_SURROUNDINGS).replace("@", place.replace("@", failure))
        included = _INCLUDED.replace("@", hidden)
        hidden = self._pick(hidden, hidden, included + 'eval "$code"', included + 'echo "$code" > lib; . ./lib')
        return [f"{{ {self._statement(0)}; }} || true", hidden, "echo on"]
