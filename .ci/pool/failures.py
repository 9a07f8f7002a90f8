"""Finds in a job's output which of its parts failed, and why."""

import re

# How `cargo test` and the campaigns name what failed within one job.
FAILED_PART = re.compile(r"^(?:test .* FAILED|VIOLATION .*|BROKEN .*)$", re.MULTILINE)
_PANIC = re.compile(
    r"panicked at (?:\S*/)?(\S+:\d+):\d+:\n(.*?)(?:^stack backtrace:|^note: |^$|\Z)", re.MULTILINE | re.DOTALL
)


def reason(output: str, part: str = "") -> str:
    """In one line: a test's first panic, what is indented below a verdict, or else the output's last line."""
    if part.startswith("test "):
        # A test that has a job to itself has no section.
        own = output.split(f"---- {part.split()[1]} stdout ----\n")[-1].split("\n---- ")[0]
        said = ": ".join(panic.groups()) if (panic := _PANIC.search(own)) else own
    elif part:
        said = re.split(r"\n(?! )", output.partition(part)[2])[0]
    else:
        said = output.rstrip().rpartition("\n")[2]
    return " ".join(said.split())
