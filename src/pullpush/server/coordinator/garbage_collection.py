"""Moves a leader's full garbage collections to times at which no worker waits for it.

One takes 0.2 s with 1,000 subscriptions. Python starts it on an allocation, and most of those are in a round's sync.
"""

import asyncio
import gc
import time
from collections.abc import Callable

MIN_INTERVAL_SECONDS = 1.0
_INTERVAL_FACTOR = 50
"""The pause after a collection, in multiples of its CPU time. Python's own schedule costs a leader about as much."""
_POLL_SECONDS = 0.1
_UNREACHABLE_THRESHOLD = 2**30


async def collect_garbage(is_idle: Callable[[], bool]) -> None:
    """Collects once per interval, when `is_idle` or at the latest after a second interval. Never returns."""
    thresholds, interval_seconds = gc.get_threshold(), MIN_INTERVAL_SECONDS
    gc.set_threshold(*thresholds[:2], _UNREACHABLE_THRESHOLD)
    try:
        while True:
            await asyncio.sleep(interval_seconds)
            due_at = time.monotonic() + interval_seconds
            while not is_idle() and time.monotonic() < due_at:
                await asyncio.sleep(_POLL_SECONDS)
            started_at = time.thread_time()
            gc.collect()
            interval_seconds = max(MIN_INTERVAL_SECONDS, _INTERVAL_FACTOR * (time.thread_time() - started_at))
    finally:
        gc.set_threshold(*thresholds)
