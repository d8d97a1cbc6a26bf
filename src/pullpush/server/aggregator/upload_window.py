"""Measures the time that an aggregator needs for a round's uploads. See journal/staggered-stops.md."""

import asyncio
import time
from collections import deque
from typing import NamedTuple

from pullpush.server.aggregator.state import AggregatorState
from pullpush.transport.peer_connection import WorkerAccounts

MIN_QUEUE_LENGTH = 4
"""Concurrent uploads. With fewer, a rate shows what the workers offered, and not what the aggregator can take."""
WINDOW_FACTOR = 0.9
"""Staggered uploads arrive a little faster than the measured rate, so that an underestimate corrects itself."""
MIN_BYTES_PER_SECOND = 25e6
"""Without it, one pause during the uploads of a small model would look like a very slow link."""
SAMPLE_SECONDS = 0.1
_SAMPLE_COUNT = 32


class _Sample(NamedTuple):
    rate: float
    byte_count: int


class UploadWindow:
    """Workers spread their last steps over `get_seconds()`, so that they train instead of waiting in the queue."""

    def __init__(self) -> None:
        self._samples = deque[_Sample](maxlen=_SAMPLE_COUNT)
        self._rate = float("inf")

    def get_seconds(self, round_byte_count: int) -> float:
        """Returns the window for the bytes of one round: 0 until uploads have queued."""
        return WINDOW_FACTOR * round_byte_count / max(self._rate, MIN_BYTES_PER_SECOND)

    def add_sample(self, byte_count: int, seconds: float) -> None:
        """Takes what arrived while uploads queued.

        The rate is that of the median byte. So neither workers that send slowly on purpose count, nor the burst in
        which a paused aggregator empties its sockets.
        """
        if byte_count:
            self._samples.append(_Sample(byte_count / seconds, byte_count))
            remaining_count = sum(sample.byte_count for sample in self._samples) / 2
            for sample in sorted(self._samples):
                if remaining_count > 0:
                    self._rate = sample.rate
                remaining_count -= sample.byte_count

    async def sample_uploads(self, state: AggregatorState, accounts: WorkerAccounts) -> None:
        """Never returns."""

        def is_queueing() -> bool:
            return state.uploads is not None and state.uploads.arriving_count >= MIN_QUEUE_LENGTH

        while True:
            started_at, first_count, was_queueing = time.monotonic(), accounts.received_byte_count, is_queueing()
            await asyncio.sleep(SAMPLE_SECONDS)
            if was_queueing and is_queueing():
                self.add_sample(accounts.received_byte_count - first_count, time.monotonic() - started_at)
