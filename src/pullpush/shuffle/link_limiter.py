"""Admits one worker's fetches: a few at a time, and within its share of the link from each site."""

import asyncio
import contextlib
import math
import time
from collections import defaultdict
from collections.abc import AsyncIterator

from pullpush.shuffle.messages import MAX_FETCH_COUNT


class LinkLimiter:
    """A token bucket for each site. A bucket holds two batches, so that a failed fetch costs no time."""

    def __init__(self, bytes_per_second: float) -> None:
        self._bytes_per_second = bytes_per_second
        self._slots = asyncio.Semaphore(MAX_FETCH_COUNT)
        self._locks = defaultdict[str, asyncio.Lock](asyncio.Lock)
        self._free_times = defaultdict[str, float](lambda: -math.inf)

    @contextlib.asynccontextmanager
    async def admit_transfer(self, site: str, byte_count: int) -> AsyncIterator[None]:
        """Waits for the link from `site`, and only then takes a slot.

        The opposite order would keep other links idle.
        """
        link_seconds = byte_count / self._bytes_per_second
        async with self._locks[site]:
            await asyncio.sleep(max(self._free_times[site] - time.monotonic(), 0))
            await self._slots.acquire()
            self._free_times[site] = max(self._free_times[site], time.monotonic() - link_seconds) + link_seconds
        try:
            yield
        except Exception:
            self._free_times[site] -= link_seconds
            raise
        finally:
            self._slots.release()
