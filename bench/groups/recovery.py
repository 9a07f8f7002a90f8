"""What a death in mid-stream costs, and how soon orphans stop."""

import shutil
import signal
import threading
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from groups.data import MASKS
from harness import checks
from harness.rows import Figure, Row, Samples, limit
from harness.run import Run, start
from harness.settings import MB, MIB
from harness.trial import Trial, temporary_folder

KILL_AT_SHARE = 0.3
LEASE_SECONDS = 2


@dataclass(frozen=True)
class Outcome:
    seconds: float
    redone_mb: float
    peak_mib: float


def feed(run: Run, source: Path) -> None:
    # A run that dies says why when it is finished.
    with suppress(BrokenPipeError), source.open("rb") as file, run.stdin:
        shutil.copyfileobj(file, run.stdin, MIB)


def stream(trial: Trial, program: str, victim: int | None) -> Outcome:
    """`victim` is an engine's place among the four, by depth and then by name."""
    size = trial.settings.long_size
    source, piped = trial.random_file(size), program == "relay_from_stdin"
    parameters = {} if piped else {"source": source}
    with start(trial, program, state_on_disk=True, watched=True, piped=piped, parameters=parameters) as run:
        if piped:
            threading.Thread(target=feed, args=(run, source), daemon=True).start()
        if victim is not None:
            run.wait_for_bytes(KILL_AT_SHARE * size)
            engines = sorted(run.engines(), key=lambda engine: (engine["depth"], engine["subgraph"]))
            run.signal_engine(engines[victim], signal.SIGKILL)
        end = run.finish(losses=int(victim is not None))
        checks.check_xor(source, run.out, MASKS[program])
        return Outcome(run.seconds, end["bytes_redone"] / MB, run.memory.highest_mib())


def deaths(trial: Trial, program: str, victims: Sequence[int] = range(4)) -> Samples:
    harmed = [stream(trial, program, victim) for victim in victims]
    # Last, since a row's first run is slowed by memory that nothing has touched yet.
    unharmed = stream(trial, program, None)
    return {
        "s unharmed": unharmed.seconds,
        "s added": [outcome.seconds - unharmed.seconds for outcome in harmed],
        "MB redone": [outcome.redone_mb for outcome in harmed],
        "peak MiB": [outcome.peak_mib for outcome in harmed],
    }


def uneven(trial: Trial, flags: tuple[str, ...] = ()) -> Samples:
    """Once the smaller streams have ended, kills the lowest engine of the largest, and later its middle one."""
    large = trial.scaled(4096 * MIB, 1024 * MIB)
    sizes = {"small": large // 64, "medium": large // 8, "large": large}
    sources = {name: trial.random_file(size) for name, size in sizes.items()}
    with start(trial, "uneven", *flags, parameters=sources) as run:
        for share, depth in (0.4, 3), (0.7, 2):
            run.wait_for_bytes(share * sum(sizes.values()))
            victims = [engine for engine in run.engines(depth) if engine["subgraph"].startswith("descend#3/")]
            run.signal_engine(victims[-1], signal.SIGKILL)
        end = run.finish(losses=2)
        for name, source in sources.items():
            checks.check_xor(source, run.out / name, 7)
        return {"s": run.seconds, "CPU-s": run.cpu_seconds, "MB redone": end["bytes_redone"] / MB}


def orphans(trial: Trial, fault: signal.Signals) -> Samples:
    with temporary_folder(trial.fast) as folder:
        trace = folder / "trace"
        with start(trial, "orphans", "--lease", f"{LEASE_SECONDS}s", trace=trace) as run:
            run.wait_for("its command started", trace.exists)
            time.sleep(1)
            struck = time.time()
            run.signal_engine(run.engines(2)[0], fault)
            run.finish(losses=1)
            checks.check_bytes(run.out, checks.as_lines(range(1, 101)))
        ticks = [line.split() for line in trace.read_text().splitlines()]
    last_write = max(float(moment) for attempt, moment in ticks if attempt == ticks[0][0])
    return {"s to the last write": max(0, last_write - struck)}


def figures(redone: Figure) -> list[Figure]:
    return [Figure("s unharmed"), Figure("s added"), redone, limit("peak MiB", 256)]


LITTLE_REDONE = figures(limit("MB redone", 256))
UNEVEN = [Figure("s"), Figure("CPU-s"), Figure("MB redone")]
STOPPED = [limit("s to the last write", LEASE_SECONDS)]
# In relay_command.flow the names sort as: after, before, command, last.
COMMAND, BUILT_INS = [2], [0, 1, 3]
ROWS = [
    Row("kill-relay", "Each engine of relay.flow at 6 GB of 20", partial(deaths, program="relay"), LITTLE_REDONE),
    Row("kill-nested", "The same for nested.flow", partial(deaths, program="nested"), LITTLE_REDONE),
    Row("kill-stdin", "The same for relay.flow from stdin()", partial(deaths, program="relay_from_stdin"), LITTLE_REDONE),
    Row("kill-beside-command", "The same for the built-ins before and after a command",
        partial(deaths, program="relay_command", victims=BUILT_INS), LITTLE_REDONE),
    Row("kill-command", "The same for the command, which must start again",
        partial(deaths, program="relay_command", victims=COMMAND), figures(Figure("MB redone"))),
    Row("kill-second-command", "The same for a command that reads another, whose fast output isn't spooled",
        partial(deaths, program="relay_commands", victims=[3]), figures(Figure("MB redone"))),
    Row("kill-uneven", "Streams of 64 MiB, 512 MiB and 4 GiB down 3 levels, with two deaths", uneven, UNEVEN),
    Row("kill-uneven-relayed", "The same with --relay", partial(uneven, flags=("--relay",)), UNEVEN),
    Row("orphans-killed", "orphans.flow, --lease 2s, level 2 killed", partial(orphans, fault=signal.SIGKILL), STOPPED),
    Row("orphans-frozen", "The same with level 2 frozen", partial(orphans, fault=signal.SIGSTOP), STOPPED),
]  # fmt: skip
