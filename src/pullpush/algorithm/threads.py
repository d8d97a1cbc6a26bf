"""Spreads a large computation over threads. The parts must be independent, so that the split changes no bit."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import pairwise
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

_THREAD_COUNT = 4
_MIN_PART_OPERATIONS = 10**8
"""The fewest multiplications per thread, which take a few milliseconds. With a tenth as many, the threads slowed the
rules at 256 workers.
"""
PASS_OPERATIONS = 100
"""The `operation_count` per value of a pass over an array that exceeds the cache."""

_Result = TypeVar("_Result")


def start_call(function: Callable[[], _Result], operation_count: int) -> Callable[[], _Result]:
    """Calls `function`, on a new thread if `operation_count` is large. Returns a function that waits for the result."""
    if operation_count < _MIN_PART_OPERATIONS:
        result = function()
        return lambda: result
    executor = ThreadPoolExecutor(1)
    future = executor.submit(function)
    executor.shutdown(wait=False)
    return future.result


def copy_rows(source: NDArray[Any], target: NDArray[Any]) -> None:
    """Copies `source` into the first rows of `target`. The page faults of a new `target` take most of the time."""
    run_in_parts(lambda part: np.copyto(target[part], source[part]), len(source), PASS_OPERATIONS * source.nbytes // 4)


def join_arrays(parts: Sequence[NDArray[np.uint8]]) -> NDArray[np.uint8]:
    """Returns the bytes of `parts` in one array. Unlike `bytes.join`, it releases the GIL and gets huge pages."""
    joined, offset = np.empty(sum(part.size for part in parts), np.uint8), 0
    for part in parts:
        copy_rows(part, joined[offset : offset + part.size].reshape(part.shape))
        offset += part.size
    return joined


def run_in_parts(function: Callable[[slice], object], index_count: int, operation_count: int) -> None:
    """Calls `function` with slices that cover `range(index_count)`. `function` should release the GIL."""
    part_count = max(min(_THREAD_COUNT, index_count, operation_count // _MIN_PART_OPERATIONS), 1)
    bounds = (index_count * part // part_count for part in range(part_count + 1))
    own_part, *other_parts = (slice(*pair) for pair in pairwise(bounds))
    waits = [start_call(partial(function, part), operation_count) for part in other_parts]
    function(own_part)
    for wait_for_part in waits:
        wait_for_part()
