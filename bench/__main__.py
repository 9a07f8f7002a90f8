"""Offshoot's benchmark. `python3 bench --help` lists the options, and README.md gives the method."""

import signal
import sys
import time

from groups import GROUPS
from harness import table
from harness.processes import adopt_orphans
from harness.rows import Row
from harness.session import measure_row
from harness.settings import Settings, parse_settings


def choose_rows(settings: Settings) -> list[Row]:
    known = GROUPS | {row.name: [row] for rows in GROUPS.values() for row in rows}
    for name in [*settings.names, *(peer.row for peer in settings.peers)]:
        if name not in known:
            sys.exit(f"There is no row or group {name!r}. `python3 bench --list` shows them.")
    return list({row.name: row for name in settings.names or GROUPS for row in known[name]}.values())


def list_rows(chosen: list[Row]) -> None:
    # A reader such as `head` may stop early.
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    print("| Group | Row | What it runs | Figures |\n|---|---|---|---|")
    for group, rows in GROUPS.items():
        for row in rows:
            if row in chosen:
                print(table.line(group, row.name, row.about, "; ".join(figure.name for figure in row.figures)))


def main() -> int:
    settings = parse_settings()
    rows = choose_rows(settings)
    if settings.show_list:
        list_rows(rows)
        return 0
    if not settings.binary.is_file():
        sys.exit(f"{settings.binary} is missing. Build it with `cargo build --release -p offshoot`.")
    adopt_orphans()
    # SIGTERM unwinds like Ctrl-C, so that engines and large files are removed.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    print(table.HEADER, flush=True)
    began, failed = time.monotonic(), False
    for row in rows:
        contenders = measure_row(settings, row)
        failed |= any(contender.failure is not None for contender in contenders)
        print(*table.row_lines(row, contenders, judged=not settings.quick), sep="\n", flush=True)
    print(f"Took {time.monotonic() - began:.0f} s.", file=sys.stderr)
    return int(failed)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(130)
