"""How long runs go without a command after their roots' host falls silent. It uses the fleet of checks/replicas."""

import json
import shutil
from pathlib import Path

from harness.failure import require
from harness.rows import Row, Samples, limit
from harness.run import timed
from harness.trial import Trial

CHECKS = Path(__file__).parents[3] / "checks"
RUNS = 20
WAIT = "s to the next command"


def measure(trial: Trial) -> Samples:
    require(all(map(shutil.which, ["weed", "postgres"])), "it needs the servers of .ci/tools on the PATH")
    timing: list[str | Path] = [CHECKS / "isolate", "python3", "-B", CHECKS / "replicas/timing.py", trial.binary]
    printed = timed(trial, *timing, "silent-host", str(trial.scaled(RUNS, 2)))[1].decode()
    return {WAIT: json.loads(printed.split(" ", 2)[2])["next_command_s"][-1]}


ROW = Row(
    "silent-host", "The host of 20 roots is paused while their pools run short commands", measure, [limit(WAIT, 12)]
)
