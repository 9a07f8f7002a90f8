"""The shell commands that programs run, and what each does.

Each adds `$N` to the file `$ID` as its trace, and exits with `$X`.
"""

from collections.abc import Iterable

from scope import Scope
from values import Bundle, Stream, Value, failure_among, file

TRACE = 'echo $N >> "$ID"'
PAUSE = "sleep 0.03; "
COUNT = f"{TRACE}; seq $N; exit $X"
HEAD = f"{TRACE}; head -n $N; exit $X"
# Its trace shows that it saw the end of its input.
ADD = f"while read n; do echo $((n + N)); done; {TRACE}; exit $X"
# It writes the numbers up to `$N` to the pipe `up`, and the same backwards to `down`. It never opens `idle`.
SPLIT = f"{TRACE}; seq $N -1 1 > down; for n in $(seq $N); do echo $n >> up; done; exit $X"
# It prints the files in its folder and then `$N`, and writes the same to `$F`.
GATHER = f'{TRACE}; all=$(find . -type f | sort | xargs -r cat; echo $N); echo "$all" | tee "$F"; exit $X'


def printed(script: str, number: int, lines: list[str]) -> list[str]:
    if script == COUNT:
        return [f"{n + 1}\n" for n in range(number)]
    return lines[:number] if script == HEAD else [f"{int(line) + number}\n" for line in lines]


def result(stdout: Iterable[Value], status: Value, files: Iterable[Value] = ()) -> Bundle:
    return Bundle({"stdout": Stream(stdout), "files": Stream(files), "status": status})


def gather(scope: Scope, inputs: list[Value], env: dict[str, Value]) -> Bundle:
    """Files are laid out first, so it doesn't start if they fail."""
    files = [item for stream in inputs for item in scope.read(stream)]
    if broken := failure_among(files):
        return result([broken], broken, [broken])
    scope.note_command(f"{env['ID']} {env['N']}", certain=True)
    folder = {one["path"]: one["data"] for one in files}
    lines = [*(line for path in sorted(folder) for line in folder[path]), f"{env['N']}\n"]
    end = [scope.fail()] if env["X"] else []
    return result([*lines, *end], end[0] if end else 0, [file(env["F"], lines), *end])


def split(scope: Scope, env: dict[str, Value], check: bool | list[int]) -> Bundle:
    """Each pipe ends as `stdout` would."""
    status = run_command(scope, COUNT, Stream([]), env, check).parts["status"]
    lines, end = printed(COUNT, env["N"], []), [status] if failure_among([status]) else []
    pipes = {"up": [*lines, *end], "down": [*reversed(lines), *end], "idle": end}
    return Bundle(result(end, status).parts | {"pipes": Bundle({name: Stream(it) for name, it in pipes.items()})})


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
        # The run is lost. Until it ends, readers may get what was printed.
        return result([*output, broken], broken)
    # With `check: false` it is stopped once its readers have stopped, perhaps before its trace.
    scope.note_command(trace, certain=check is not False)
    if check is False or env["X"] in ([0] if check is True else check):
        return result(output, env["X"])
    failure = scope.fail()
    return result([*output, failure], failure)


def run_steps(
    scope: Scope, steps: dict[str, dict[str, Value]], shared: dict[str, Value], check: bool | list[int]
) -> Bundle:
    """Every step runs `COUNT`."""
    output: list[str] = []
    statuses: dict[str, int | None] = dict.fromkeys(steps)
    has_failed = is_rejected = False
    for name, step in steps.items():
        is_due = {None: not is_rejected, "succeeded": not has_failed, "failed": has_failed, "always": True}
        if not (step.get("if", True) and is_due[step.get("when")]):
            continue
        env = shared | step.get("env", {})
        scope.note_command(f"{env['ID']} {env['N']}", certain=check is not False)
        output += printed(COUNT, env["N"], [])
        statuses[name] = env["X"]
        has_failed |= env["X"] not in (check if isinstance(check, list) else [0])
        is_rejected = has_failed and check is not False
    if not is_rejected:
        return result(output, statuses)
    failure = scope.fail()
    return result([*output, failure], failure)
