"""Tries one seed, and shrinks its program if the binary and the interpreter differ."""

from dataclasses import dataclass, replace

from binary import MODES, PREFIX, Binary, arguments
from comparison import Difference, compare
from generator import Program, generate
from interpreter import interpret
from values import Expected, Outcome


@dataclass(frozen=True)
class Finding:
    seed: int
    mode: str
    program: Program
    difference: Difference

    def headline(self) -> str:
        return f"seed {self.seed}, {self.mode}: {self.difference.kind} {self.difference.detail}".strip()

    def report(self) -> str:
        files = (f"--- {path}\n{source}" for path, source in self.program.sources.items())
        expected, actual = self.difference.expected, self.difference.actual
        return "\n".join(
            [
                f"=== {self.headline()}",
                *files,
                f"offshoot run main.flow at=$PWD/{PREFIX} {' '.join(arguments(self.program) + MODES[self.mode])}",
                f"interpreter: {answer(expected)}, and perhaps {sorted(expected.optional_commands)}",
                f"binary:      {answer(actual)}",
                actual.message,
            ]
        )


def answer(outcome: Outcome) -> str:
    outputs = dict(sorted(outcome.outputs.items()))
    return f"exit code {outcome.exit_code}, outputs {outputs}, commands {sorted(outcome.commands)}"


def meaning(program: Program) -> Expected:
    return interpret(program.sources, {"at": PREFIX, **program.arguments})


@dataclass(frozen=True)
class Trial:
    binary: Binary
    features: frozenset[str]

    def run(self, seed: int) -> tuple[Expected, Finding | None]:
        program = generate(seed, self.features)
        expected = meaning(program)
        for mode in MODES:
            actual = self.binary.run(program, mode, seed)
            if "`after` passes over a check" in actual.message and "wholes" in self.features:
                # One seed in a thousand: a whole reads a parameter, and the caller's checks have no name there.
                return replace(self, features=self.features - {"wholes"}).run(seed)
            if difference := compare(expected, actual):
                return expected, Finding(seed, mode, program, difference)
        return expected, None

    def shrink(self, finding: Finding) -> Finding:
        """Prunes one part after another, for as long as the same kind of difference shows."""
        pruned: frozenset[str] = frozenset()
        tried: set[str] = set()
        while place := next((place for place in finding.program.places if place not in tried), None):
            tried.add(place)
            program = generate(finding.seed, self.features, pruned | {place})
            if size(program) >= size(finding.program):
                continue
            difference = compare(meaning(program), self.binary.run(program, finding.mode, finding.seed))
            if difference and difference.kind == finding.difference.kind:
                pruned |= {place}
                finding = Finding(finding.seed, finding.mode, program, difference)
        return finding


def size(program: Program) -> int:
    return sum(len(source) for source in program.sources.values())
