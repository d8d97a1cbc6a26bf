"""Measures the time that an aggregator needs for a round's uploads. See journal/staggered-stops.md."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

from pullpush.transport.peer_connection import WorkerAccounts

MIN_QUEUE_LENGTH = 4
"""The concurrent uploads that a sample needs. With fewer, the rate shows the offered load, not the capacity."""
WINDOW_FACTOR = 0.9
"""Staggered uploads arrive a little faster than the measured rate, so that an underestimate corrects itself."""
MIN_BYTES_PER_SECOND = 25e6
"""A lower bound on the rate, or one pause during a small model's uploads would look like a very slow link."""
SAMPLE_SECONDS = 0.1
_SAMPLE_COUNT = 32


class _Sample(NamedTuple):
    rate: float
    byte_count: int


class UploadWindow:
    """Estimates the upload window, over which workers spread their last steps instead of waiting in the queue."""

    def __init__(self) -> None:
        self._samples = deque[_Sample](maxlen=_SAMPLE_COUNT)
        self._rate = float("inf")
        self._queue_length = 0
        self._round = -1
        self._byte_count = self._previous_byte_count = 0
        """The bytes accepted in `_round`, and in the last earlier round with uploads."""

    @contextlib.contextmanager
    def count_upload(self) -> Iterator[None]:
        """Counts an upload in progress, during the `with` block."""
        self._queue_length += 1
        try:
            yield
        finally:
            self._queue_length -= 1

    def add_slice(self, round_number: int, byte_count: int) -> None:
        """Counts the bytes of an accepted slice."""
        if round_number != self._round:
            self._round, self._previous_byte_count, self._byte_count = round_number, self._byte_count, 0
        self._byte_count += byte_count

    def get_seconds(self) -> float:
        """Returns the window for the previous round's byte count, or 0 if uploads have never queued."""
        return WINDOW_FACTOR * self._previous_byte_count / max(self._rate, MIN_BYTES_PER_SECOND)

    def add_sample(self, byte_count: int, seconds: float) -> None:
        """Records `byte_count` bytes that arrived in `seconds` while uploads were queued.

        The rate is the byte-weighted median of the samples. That excludes workers that send slowly on purpose, and the
        burst in which a paused aggregator empties its sockets.
        """
        if byte_count:
            self._samples.append(_Sample(byte_count / seconds, byte_count))
            remaining_count = sum(sample.byte_count for sample in self._samples) / 2
            for sample in sorted(self._samples):
                if remaining_count > 0:
                    self._rate = sample.rate
                remaining_count -= sample.byte_count

    async def sample_uploads(self, accounts: WorkerAccounts) -> None:
        """Samples the upload rate whenever uploads are queued. Never returns."""
        while True:
            started_at, first_count, first_length = time.monotonic(), accounts.received_byte_count, self._queue_length
            await asyncio.sleep(SAMPLE_SECONDS)
            if min(first_length, self._queue_length) >= MIN_QUEUE_LENGTH:
                self.add_sample(accounts.received_byte_count - first_count, time.monotonic() - started_at)
