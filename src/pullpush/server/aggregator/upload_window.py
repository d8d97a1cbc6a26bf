"""Measures the time that an aggregator needs for a round's uploads. See journal/staggered-stops.md."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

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
        self._queue_length = 0
        self._round = -1
        self._byte_count = self._previous_byte_count = 0
        """Of the accepted slices of `_round`, and of the round with uploads before it."""

    @contextlib.contextmanager
    def count_upload(self) -> Iterator[None]:
        """Counts an upload in progress, during the `with` block."""
        self._queue_length += 1
        try:
            yield
        finally:
            self._queue_length -= 1

    def add_slice(self, round_number: int, byte_count: int) -> None:
        """Takes an accepted slice of the open round."""
        if round_number != self._round:
            self._round, self._previous_byte_count, self._byte_count = round_number, self._byte_count, 0
        self._byte_count += byte_count

    def get_seconds(self) -> float:
        """Returns the window for as many bytes as the previous round had: 0 until uploads have queued."""
        return WINDOW_FACTOR * self._previous_byte_count / max(self._rate, MIN_BYTES_PER_SECOND)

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

    async def sample_uploads(self, accounts: WorkerAccounts) -> None:
        """Never returns."""
        while True:
            started_at, first_count, first_length = time.monotonic(), accounts.received_byte_count, self._queue_length
            await asyncio.sleep(SAMPLE_SECONDS)
            if min(first_length, self._queue_length) >= MIN_QUEUE_LENGTH:
                self.add_sample(accounts.received_byte_count - first_count, time.monotonic() - started_at)
