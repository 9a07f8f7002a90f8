"""The commands around a run."""

import json
import random
import subprocess
import time
from contextlib import closing
from functools import partial
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

from harness import checks
from harness.failure import require
from harness.rows import Figure, Row, Samples, rate
from harness.run import start, timed
from harness.settings import GIB, MB, MIB
from harness.trial import Trial

REPEATS = 5
LINES_PER_TREATMENT = 5
PAGE_REQUESTS = "status", "graph", "events", "logs"


def long_program(path: Path, lines: int) -> Path:
    """Treatments that each call an earlier one, with all of them reachable from `main`."""
    count = lines // LINES_PER_TREATMENT
    text = []
    for number in range(1, count):
        calls = "".join(f" | step{child}()" for child in (2 * number, 2 * number + 1) if child < count)
        text += [
            f"treatment step{number}(log: Stream<String>, least: Int = {random.randrange(100)}) -> Stream<String> {{",
            f'    let kept = log | filter(line => len(line) > least && !contains(line, "{random.getrandbits(32):x}"))',
            '    let marked = kept | enumerate() | map(entry => "{entry.index}: {trim(entry.item)}")',
            f"    marked{calls} on engine()",
            "}",
        ] if calls else [
            f"treatment step{number}(log: Stream<String>) -> Stream<String> {{",
            f"    let longer = log | map(line => pad(line, {random.randrange(100)}))",
            '    let words = longer | map(line => split(line, " ")) | flatten()',
            "    words | skip(1)",
            "}",
        ]  # fmt: skip
    text += ["treatment main() {", "    let log = stdin() | lines()", "    let result = log | step1()"]
    path.write_text("\n".join([*text, "    result | unlines() | stdout()", "}", ""]))
    return path


def check(trial: Trial, lines: int) -> Samples:
    program = trial.once(long_program, trial.fast / "long.flow", lines)
    return {"ms": [1000 * timed(trial, trial.binary, "check", program)[0] for _ in range(REPEATS)]}


def fmt(trial: Trial, lines: int) -> Samples:
    tidy, program = trial.once(long_program, trial.fast / "long.flow", lines).read_text(), trial.fast / "untidy.flow"
    times = []
    for _ in range(REPEATS):
        program.write_text(tidy.replace("\n    ", "\n").replace(" | ", "|"))
        times.append(1000 * timed(trial, trial.binary, "fmt", program)[0])
        require(program.read_text().replace("\n\n", "\n") == tidy, "wrong layout")
    return {"ms": times}


def graph(trial: Trial, lines: int) -> Samples:
    program = trial.once(long_program, trial.fast / "long.flow", lines)
    drawn = [timed(trial, trial.binary, "graph", program) for _ in range(REPEATS)]
    require(all(b"step2" in printed for _, printed in drawn), "the drawing lacks a step")
    return {"ms": [1000 * seconds for seconds, _ in drawn]}


def page(trial: Trial, count: int) -> Samples:
    """What the page asks for when it opens a run that has ended."""
    with start(trial, "many_logs", "--quiet", out=False, count=count) as run:
        run.finish()
        with subprocess.Popen(trial.pinned(trial.binary, "view", run.state), stdout=subprocess.PIPE, text=True) as view:
            try:
                assert view.stdout
                answers = open_page(view.stdout.readline().strip())
            finally:
                view.terminate()
        require(answers["events"][1] == run.events_path.read_bytes(), "wrong events")
    logged = "".join(json.loads(line)["text"] for line in answers["logs"][1].splitlines())
    require(logged.count("\n") == 100 * count, "wrong logs")
    require(json.loads(answers["status"][1])["status"] == "succeeded", "wrong status")
    require(json.loads(answers["graph"][1])["parts"], "the graph is empty")
    return {f"ms for the {name}": 1000 * seconds for name, (seconds, _) in answers.items()}


def open_page(address: str) -> dict[str, tuple[float, bytes]]:
    url = urlsplit(address)
    headers = {"Authorization": f"Bearer {parse_qs(url.fragment)['token'][0]}"}

    def get(path: str) -> tuple[float, bytes]:
        began = time.monotonic()
        with closing(HTTPConnection(url.netloc)) as connection:
            connection.request("GET", f"/v1/{path}", headers=headers)
            body = connection.getresponse().read()
        return time.monotonic() - began, body

    run = json.loads(get("runs")[1])["runs"][0]["id"]
    return {name: get(f"runs/{run}/{name}") for name in PAGE_REQUESTS}


def status(trial: Trial, count: int) -> Samples:
    times = []
    with start(trial, "waiting_engines", piped=True, count=count) as run:
        run.wait_for("its engines started", lambda: len(run.engines()) == count)
        for _ in range(REPEATS):
            seconds, printed = timed(trial, trial.binary, "status", run.state, "--json")
            answered = [engine for engine in json.loads(printed)["engines"] if engine["answered"]]
            require(len(answered) == count + 1, f"status shows {len(answered)} engines of {count + 1}")
            times.append(1000 * seconds)
        run.stdin.close()
        run.finish()
        checks.check_bytes(run.out, checks.as_lines([checks.sha256([])] * count))
    return {"ms": times}


def logs(trial: Trial, lines: int) -> Samples:
    source = trial.log_file(lines)
    with start(trial, "chatty", out=False, source=source) as run:
        run.finish()
        seconds, printed = timed(trial, trial.binary, "logs", run.state)
    require(printed.partition(b"<==\n")[2] == source.read_bytes(), "the log isn't what the command printed")
    return {"ms": 1000 * seconds, "MB/s of the run that logs": len(printed) / MB / run.seconds}


def resume(trial: Trial, size: int) -> Samples:
    """The root dies with half of the output saved. The other half comes from a command that waits for the word."""
    source, word = trial.random_file(size // 2), trial.fast / "go-on"
    word.unlink(missing_ok=True)
    with start(trial, "two_halves", source=source, word=word) as run:
        run.wait_for("half was saved", lambda: any(event["complete"] for event in run.events("output_acknowledged")))
        run.kill_root()
        word.touch()
        began = time.time()
        seconds, _ = timed(trial, trial.binary, "resume", run.state, "--events", run.events_path)
        first_bytes = next(event for event in run.events("output_progress") if event["time"] > began)
        for half in "first", "second":
            checks.check_xor(source, run.out / half, 15)
        return {
            "ms to the first progress": 1000 * (first_bytes["time"] - began),
            "ms to the end": 1000 * seconds,
            "MB redone": run.events("run_finished")[-1]["bytes_redone"] / MB,
        }


MS = [Figure("ms")]
LOGS = [Figure("ms"), rate("MB/s of the run that logs")]
RESUME = [Figure("ms to the first progress"), Figure("ms to the end"), Figure("MB redone")]
PAGE = [Figure(f"ms for the {name}") for name in PAGE_REQUESTS]
ROWS = [
    Row("check-small", "`check` on 100 lines", partial(check, lines=100), MS),
    Row("check-large", "`check` on 10,000 lines", partial(check, lines=10_000), MS),
    Row("fmt-small", "`fmt` on 100 lines", partial(fmt, lines=100), MS),
    Row("fmt-large", "`fmt` on 10,000 lines", partial(fmt, lines=10_000), MS),
    Row("graph-small", "`graph` on 100 lines", partial(graph, lines=100), MS),
    Row("graph-large", "`graph` on 10,000 lines", partial(graph, lines=10_000), MS),
    Row("page-small", "The page's requests to `view`, for a run of 1 command", partial(page, count=1), PAGE),
    Row("page-large", "The same for 5,000", partial(page, count=5000), PAGE),
    Row("status-small", "`status` on a live run with 1 engine", partial(status, count=1), MS),
    Row("status-large", "The same with 300", partial(status, count=300), MS),
    Row("logs-small", "`logs` on 100 lines", partial(logs, lines=100), MS),
    Row("logs-large", "`logs` on 200,000 lines", partial(logs, lines=200_000), LOGS),
    Row("resume-small", "`resume` with 1 MiB saved and 1 MiB to go", partial(resume, size=2 * MIB), RESUME),
    Row("resume-large", "The same with 2 GiB and 2 GiB", partial(resume, size=4 * GIB), RESUME),
]
