"""Fills an idle service's empty database with a week of runs, and times the views across them. See README.md."""

import argparse
import json
import os
import sqlite3
import statistics
import subprocess
import time
import urllib.request

_WEEK_SECONDS = 600_000
_STEP = {"attempts": 16, "failed": 0, "cached": 0, "seconds": 61.5, "longest_seconds": 9.25}


def _tally(failures: list[str]) -> str:
    """Of a run with 12 steps and 16 shards of tests."""
    counts = {"passed": 200 - len(failures), "failed": len(failures), "skipped": 0, "failures": failures}
    results = [{"command": f"tests[{shard}]/sh"} | counts for shard in range(16)]
    steps = {"by_name": {f"step{step}/sh": _STEP for step in range(12)}, "results": results}
    return json.dumps({"meter": {"seconds": 90.0}, "steps": steps}, separators=(",", ":"))


def _statements(runs: int, pipelines: int, start: float) -> list[str]:
    """A third of the runs are one pipeline's. Each has had two kinds of engine, and the last thousand are queued."""
    at, which = f"{start} + n * {_WEEK_SECONDS / runs}", f"CASE WHEN n % 3 = 0 THEN 0 ELSE n % {pipelines} END"
    ended = f"CASE WHEN n <= {runs - 1000} THEN {{}} END"
    kinds = """(SELECT '{"cpus":2}' AS needs UNION ALL SELECT '{"tags":["gpu"]}') AS kinds"""
    sums = "SELECT {0}, start_ms / {0} * {0}, team, pipeline, needs, sum(seconds) FROM usage WHERE span_ms = 1"
    return [
        f"""WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {runs})
        INSERT INTO runs (id, digest, name, owner, team, edition, status, labels, submitted_at, queued_at, finished_at)
        SELECT 'run' || n, '', 'pipeline' || ({which}), 'user', 'team' || ({which} % 40), 'Third',
            coalesce({ended.format("'succeeded'")}, 'queued'), '{{"commit":"' || (n / 12) || '"}}',
            {at}, {at}, {ended.format(at)} FROM numbers""",
        f"""INSERT INTO tallies (id, run_number, team, pipeline, replica, json) SELECT id, number, team, name, '',
            CASE WHEN number % 10 = 0 THEN '{_tally(["moody"])}' ELSE '{_tally([])}' END
        FROM runs WHERE finished_at IS NOT NULL""",
        f"""INSERT INTO usage SELECT 1, CAST(finished_at * 1000 AS BIGINT), team, name, needs, 45
        FROM runs CROSS JOIN {kinds} WHERE finished_at IS NOT NULL""",
        *(f"INSERT INTO usage {sums.format(span)} GROUP BY 2, 3, 4, 5" for span in (3_600_000, 86_400_000)),
    ]


def fill(database: str, statements: list[str]) -> None:
    if database.startswith("postgres"):
        words = [word for statement in [*statements, "VACUUM ANALYZE"] for word in ("-c", statement)]
        environment = os.environ | {"PGOPTIONS": "-csearch_path=offshoot"}
        subprocess.run(["psql", "-q", "-vON_ERROR_STOP=1", *words, database], check=True, env=environment)
    else:
        sqlite3.connect(database).executescript(";".join(["PRAGMA cache_size = -500000", *statements]))


def ask(path: str) -> tuple[float, bytes]:
    headers, began = {"Authorization": f"Bearer {os.environ['OFFSHOOT_SERVICE_TOKEN']}"}, time.monotonic()
    with urllib.request.urlopen(
        urllib.request.Request(f"{os.environ['OFFSHOOT_SERVICE']}/v1/{path}", headers=headers)
    ) as answer:
        body = answer.read()
    return (time.monotonic() - began) * 1000, body


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fill", metavar="DATABASE", help="the path of queue.db, or a postgres:// URL")
    parser.add_argument("--runs", type=int, default=1_000_000)
    parser.add_argument("--pipelines", type=int, default=211)
    options = parser.parse_args()
    if options.fill:
        fill(options.fill, _statements(options.runs, options.pipelines, time.time() - _WEEK_SECONDS))
    used = sum(row["engine_seconds"] for row in json.loads(ask("usage")[1])["usage"])
    assert used == 90 * (options.runs - 1000), used
    busiest, midnight = "history?team=team0&pipeline=pipeline0", int(time.time()) // 86_400 * 86_400
    assert json.loads(ask(busiest)[1])["flaky_tests"]
    paths = ["hosts", busiest, f"{busiest}&limit=200", f"{busiest}&before=1000", "history?pipeline=absent", "usage"]
    # The second has nearly a day and an hour at each edge.
    paths += [
        f"usage?since={int(time.time()) - 86_400}",
        f"usage?since={midnight - 5 * 86_400 + 1}&until={midnight - 1}",
    ]
    for path in paths:
        times, bodies = zip(*(ask(path) for _ in range(11)), strict=True)
        print(
            f"{path:52} {len(bodies[0]):8} bytes, median {statistics.median(times):4.0f} ms, at most {max(times):4.0f}"
        )


if __name__ == "__main__":
    main()
