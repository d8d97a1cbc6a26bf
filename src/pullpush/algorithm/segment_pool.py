"""Spreads a pass over the model over several cores. One core reaches only a fraction of the memory's bandwidth."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor, wait

from pullpush.algorithm.floating_point import use_ieee_arithmetic

MAX_THREAD_COUNT = 4
"""More threads would wait for the GIL, which each needs between two segments."""
_MIN_SEGMENT_COUNT = 2
"""For each thread. A single segment takes about as long as waking the thread."""


class SegmentPool:
    """The results do not depend on `thread_count`, which includes the calling thread."""

    def __init__(self, thread_count: int = 1) -> None:
        self._thread_count = min(thread_count, MAX_THREAD_COUNT)
        self._executor = ThreadPoolExecutor(self._thread_count - 1) if thread_count > 1 else None

    def count_threads(self, segment_count: int) -> int:
        """Returns how many threads a pass over that many segments gets."""
        return max(min(self._thread_count, segment_count // _MIN_SEGMENT_COUNT), 1)

    def run(self, function: Callable[[Sequence[slice]], None], segments: Sequence[slice]) -> None:
        """Calls `function` with consecutive parts of `segments`. No call is running when it returns or raises."""
        function = use_ieee_arithmetic()(function)
        count = self.count_threads(len(segments))
        if self._executor is None or count == 1:
            return function(segments)
        parts = [segments[len(segments) * i // count : len(segments) * (i + 1) // count] for i in range(count)]
        futures = [self._executor.submit(function, part) for part in parts[1:]]
        try:
            function(parts[0])
        finally:
            wait(futures)
        for future in futures:
            future.result()
