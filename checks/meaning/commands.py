"""The shell commands that programs run, and what each does.

Each adds `$N` to the file `$ID` as its trace, and exits with `$X`.
"""

from collections.abc import Iterable

from scope import Scope
from values import Bundle, Stream, Value, failure_among

TRACE = 'echo $N >> "$ID"'
PAUSE = "sleep 0.03; "
COUNT = f"{TRACE}; seq $N; exit $X"
HEAD = f"{TRACE}; head -n $N; exit $X"
# Its trace shows that it saw the end of its input.
ADD = f"while read n; do echo $((n + N)); done; {TRACE}; exit $X"


def printed(script: str, number: int, lines: list[str]) -> list[str]:
    if script == COUNT:
        return [f"{n + 1}\n" for n in range(number)]
    return lines[:number] if script == HEAD else [f"{int(line) + number}\n" for line in lines]


def result(stdout: Iterable[Value], status: Value) -> Bundle:
    return Bundle({"stdout": Stream(stdout), "status": status})


def run_command(scope: Scope, script: str, stdin: Value, env: dict[str, Value], check: bool | list[int]) -> Bundle:
    script = script.removeprefix(PAUSE)
    trace = f"{env['ID']} {env['N']}"
    lines = list(scope.read(stdin))
    broken = failure_among(lines)
    output = printed(script, env["N"], lines[:-1] if broken else lines)
    if broken:
        if script != ADD:
            scope.note_command(trace, certain=False)
        if broken.catcher.outer:
            return result([*output, broken] if scope.run.provisional else [broken], broken)
        # The run is lost. Until it ends, readers may get what was printed, and `head` may even finish.
        if script != HEAD or len(output) < env["N"]:
            return result([*output, broken], broken)
    # With `check: false` it is stopped once its readers have stopped, perhaps before its trace.
    scope.note_command(trace, certain=check is not False)
    if check is False or env["X"] in ([0] if check is True else check):
        return result(output, env["X"])
    failure = scope.fail()
    return result([*output, failure], failure)
