"""Runs the tests that reach a mutant, the quickest first, until one fails."""

import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import Executor
from dataclasses import dataclass
from pathlib import Path

# A test that takes this much more processor time with a mutant never ends. Time on the clock would depend on the load.
SLOWDOWN_MAX = 5
SLACK_SECONDS = 20
MEMORY_BYTES_MAX = 4 << 30


@dataclass(frozen=True)
class Test:
    suite: Path
    name: str
    seconds: float
    # The mutants that would have made a difference to some value in it.
    reaches: frozenset[int]


def survey(suites: list[Path], pool: Executor) -> list[Test]:
    """Runs every test with no mutant, since one that fails anyway would catch them all."""
    listings = {suite: subprocess.check_output([suite, "--list"], text=True).splitlines() for suite in suites}
    names = [(suite, line[:-6]) for suite, lines in listings.items() for line in lines if line.endswith(": test")]
    return sorted(pool.map(lambda test: _measure(*test), reversed(names)), key=lambda test: test.seconds)


def judge(tests: list[Test], mutant: int) -> tuple[str, str]:
    """Gives the verdict, and the test that caught it."""
    reaching = [test for test in tests if mutant in test.reaches]
    for test in reaching:
        limit = f"--cpu={int(test.seconds * SLOWDOWN_MAX) + SLACK_SECONDS}"
        if not _passes(test.suite, test.name, {"MUTANT": str(mutant)}, limit):
            return f"caught by {test.suite.name}", test.name
    return "survived" if reaching else "never reached", ""


def _measure(suite: Path, name: str) -> Test:
    with tempfile.NamedTemporaryFile("r") as reached:
        started = time.monotonic()
        if not _passes(suite, name, {"REACHED": reached.name}):
            sys.exit(f"{name} fails without any mutant")
        return Test(suite, name, time.monotonic() - started, frozenset(map(int, reached.read().split())))


def _passes(suite: Path, name: str, variables: dict[str, str], *limits: str) -> bool:
    command = ["prlimit", f"--as={MEMORY_BYTES_MAX}", "--core=0", *limits, str(suite), "--exact", name]
    environment = os.environ | variables | {"RUST_BACKTRACE": "0"}
    return subprocess.run(command, env=environment, capture_output=True, check=False).returncode == 0
