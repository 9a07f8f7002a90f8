"""Random choices that can be shrunk.

Each part of a program has dice of its own, seeded by its place in the tree. So one part can be pruned to its simplest
form while the others stay as they were.
"""

from __future__ import annotations

from collections.abc import Sequence
from random import Random
from typing import TypeVar
from zlib import crc32

T = TypeVar("T")


class Dice:
    def __init__(self, place: str, pruned: frozenset[str], places: list[str]) -> None:
        self.place, self.all_pruned, self.places = place, pruned, places
        self.pruned = place in pruned
        self.random = Random(place)
        self.children = 0
        places.append(place)

    def child(self) -> Dice:
        self.children += 1
        return Dice(f"{self.place}.{self.children}", self.all_pruned, self.places)

    def chance(self, probability: float) -> bool:
        return self.random.random() < probability

    def rarely(self, probability: float) -> bool:
        """A chance of something extra, which shrinking can take away."""
        dice = self.child()
        return dice.chance(probability) and not dice.pruned

    def number(self, low: int, high: int) -> int:
        return low + int(self.random.random() * (high - low + 1))

    def pick(self, options: Sequence[T]) -> T:
        return options[self.number(0, len(options) - 1)]

    def weighted(self, weights: dict[T, float]) -> T:
        return self.random.choices(list(weights), list(weights.values()))[0]

    def favourite(self, options: dict[str, T]) -> T:
        """The same option for as long as its key is offered, whichever others are taken away."""
        salt = self.random.random()
        return options[max(options, key=lambda key: crc32(f"{key}{salt}".encode()) * 2654435761 % 2**32)]
