"""Spreads a large computation over threads. The parts must be independent, so that the split changes no bit."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

_THREAD_COUNT = 4
_MIN_PART_OPERATIONS = 10**8
"""The fewest multiplications per thread, which take a few milliseconds. With a tenth as many, the threads slowed the
rules at 256 workers.
"""


def run_in_parts(function: Callable[[slice], object], index_count: int, operation_count: int) -> None:
    """Calls `function` with slices that cover `range(index_count)`. `function` should release the GIL."""
    part_count = max(min(_THREAD_COUNT, index_count, operation_count // _MIN_PART_OPERATIONS), 1)
    bounds = (index_count * part // part_count for part in range(part_count + 1))
    own_part, *other_parts = (slice(*pair) for pair in pairwise(bounds))
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        results = executor.map(function, other_parts)
        function(own_part)
        list(results)
