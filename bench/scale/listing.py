"""Fills an idle service's empty database with ended runs, and times lists and searches of them. See README.md."""

import argparse
import json
import os
import statistics
import subprocess
import time
import urllib.parse
import urllib.request

# One run in ten has failed, and 50 found no engine. The `legacy` runs were common on the first day only.
_FILL = """
WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {runs})
INSERT INTO runs (id, digest, name, owner, team, edition, status, message, submitted_at, queued_at, started_at, finished_at)
SELECT {hex}, '',
    CASE WHEN n < {runs} / 7 AND n % 5 = 1 THEN 'legacy' ELSE 'project' || (n % 211) END || ' test ' || substr({hex}, 1, 7),
    'user' || (n % 997), 'team' || (n % 40), 'Third',
    CASE WHEN n % ({runs} / 50) = 3 THEN 'no_engine' WHEN n % 10 = 0 THEN 'failed' ELSE 'succeeded' END,
    CASE WHEN n % ({runs} / 50) = 3 THEN 'no engine with a gpu came within the deadline'
        WHEN n % 10 = 0 THEN 'tests[' || (n % 16) || ']/sh: the command exited with status 1' ELSE '' END,
    {time}, {time}, {time}, {time}
FROM numbers;"""
_INDEX = "INSERT INTO run_trigrams (rowid, text) SELECT * FROM run_texts;"
_QUERIES = ["", "status=no_engine", "failed=true", "before=1000", "limit=1000", "search=project17 ", "search=gpu came"]
_QUERIES += ["search=absent", "search=legacy", "search=user996&failed=true", "search=test&status=no_engine"]
_QUERIES += ["search=legacy&failed=true", "search=test team", "search=zq"]


def fill(database: str, runs: int) -> None:
    times = f"{time.time() - 600_000} + n * {600_000 / runs}"
    if database.startswith("postgres"):
        statement = _FILL.format(runs=runs, time=times, hex="substr(md5(random()::TEXT), 1, 16)")
        subprocess.run(
            ["psql", "-qc", statement, "-c", "VACUUM ANALYZE", database],
            check=True,
            env=os.environ | {"PGOPTIONS": "-csearch_path=offshoot"},
        )
    else:
        statement = _FILL.format(runs=runs, time=times, hex="lower(hex(randomblob(8)))")
        subprocess.run(["sqlite3", database, "PRAGMA cache_size = -500000", statement + _INDEX], check=True)


def ask(query: str) -> tuple[float, list[str]]:
    url = f"{os.environ['OFFSHOOT_SERVICE']}/v1/runs?{urllib.parse.quote(query, safe='=&')}"
    headers, began = {"Authorization": f"Bearer {os.environ['OFFSHOOT_SERVICE_TOKEN']}"}, time.monotonic()
    with urllib.request.urlopen(urllib.request.Request(url, headers=headers)) as answer:
        ids = [run["id"] for run in json.load(answer)["runs"]]
    return (time.monotonic() - began) * 1000, ids


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fill", metavar="DATABASE", help="the path of queue.db, or a postgres:// URL")
    parser.add_argument("--runs", type=int, default=3_500_000)
    options = parser.parse_args()
    if options.fill:
        fill(options.fill, options.runs)
    old = ask("before=100")[1][0]
    assert ask(f"search={old}")[1] == [old]
    for query in [*_QUERIES, f"search={old[:7]}"]:
        times, answers = zip(*(ask(query) for _ in range(7)), strict=True)
        print(
            f"{query:30} {len(answers[0]):4} runs, median {statistics.median(times):5.0f} ms, at most {max(times):5.0f}"
        )


if __name__ == "__main__":
    main()
