"""Spreads making and checking data over every core."""

import functools
import multiprocessing
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


@functools.cache
def pool() -> ProcessPoolExecutor:
    # A forked worker would hold the runs' pipes open.
    return ProcessPoolExecutor(mp_context=multiprocessing.get_context("spawn"))


def parallel(work: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
    return list(pool().map(work, items))
