"""Compares what a run did with what its program means."""

from dataclasses import dataclass

from values import Expected, Outcome


@dataclass(frozen=True)
class Difference:
    kind: str
    detail: str
    expected: Expected
    actual: Outcome


def compare(expected: Expected, actual: Outcome) -> Difference | None:
    if actual.exit_code != expected.exit_code:
        return Difference(f"exit code {actual.exit_code} instead of {expected.exit_code}", "", expected, actual)
    # A run that fails may stop anywhere, so only its `finally` is owed.
    succeeded = expected.exit_code == 0
    both = actual.outputs.keys() & expected.outputs.keys()
    faults = {
        "wrong output": {path for path in both if actual.outputs[path] != expected.outputs[path]},
        "forbidden command": actual.commands - expected.commands - expected.optional_commands,
        "forbidden output": actual.outputs.keys() - both,
        "missing output": expected.outputs.keys() - both if succeeded else set(),
        "missing command": (expected.commands if succeeded else expected.final_commands) - actual.commands,
    }
    for kind, names in faults.items():
        if names:
            return Difference(kind, ", ".join(sorted(names)), expected, actual)
    return None
