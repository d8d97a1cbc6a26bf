"""The order and the concurrency of a worker's transfers of slices."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import AsyncIterator

from pullpush.storage.model_state import Slicing

DOWNLOAD_IDLE_SECONDS = 30.0
MAX_TRANSFER_COUNT = 2
"""The most concurrent transfers in each direction. Few flows keep queues short, and applying one slice overlaps
downloading the next.
"""


class TransferSlots:
    """Admits transfers in order of arrival, at most one per aggregator, so that one connection to each suffices."""

    def __init__(self) -> None:
        self._slots = asyncio.Semaphore(MAX_TRANSFER_COUNT)
        self._locks = defaultdict[str, asyncio.Lock](asyncio.Lock)

    @contextlib.asynccontextmanager
    async def hold(self, aggregator: str) -> AsyncIterator[None]:
        async with self._locks[aggregator], self._slots:
            yield


def order_slices(slicing: Slicing, worker_index: int) -> list[int]:
    """Returns the order of a worker's transfers. Workers start at different slices, so no aggregator idles."""
    count = len(slicing.parameter_indices)
    return [(worker_index + index) % count for index in slicing.parameter_indices] + list(slicing.channel_names)
