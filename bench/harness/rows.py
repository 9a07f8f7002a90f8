"""What a row of the benchmark is."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

from harness.trial import Trial

Samples = Mapping[str, float | Sequence[float]]
"""What one trial measured, by the figures' names."""


@dataclass(frozen=True)
class Figure:
    name: str
    more_is_better: bool = False
    target: float | None = None
    judge_worst: bool = False
    """The target is a limit for every sample. Otherwise it is for the median."""
    peer_targets: Mapping[str, float] = field(default_factory=dict)
    """Targets for our figure divided by a peer's, by the peer's name."""


@dataclass(frozen=True)
class Row:
    name: str
    about: str
    measure: Callable[[Trial], Samples]
    figures: Sequence[Figure]
    seeded: bool = False
    """One trial already covers many seeds, so --runs doesn't repeat it."""


def limit(name: str, most: float) -> Figure:
    return Figure(name, target=most, judge_worst=True)


def rate(name: str, least: float | None = None) -> Figure:
    return Figure(name, more_is_better=True, target=least)
