"""Measures the time that an aggregator needs for a round's uploads. See journal/staggered-stops.md."""

import time
from collections.abc import Awaitable, Sequence
from typing import NamedTuple

import numpy as np

from pullpush.protocol.messages import Receipt

MIN_INTERVAL_FRACTION = 0.8
"""The fraction of a round's bytes that an interval must contain for its rate to count. A shorter interval would omit
the aggregator's stalls, or be the burst in which it empties its sockets after one.
"""
_INTERVAL_START_COUNT = 16


class TimedUpload(NamedTuple):
    """An acknowledged slice. The times are on a clock that runs only while an upload is in progress."""

    started_at: float
    ended_at: float
    byte_count: int


def estimate_window(uploads: Sequence[TimedUpload]) -> float:
    """Returns the seconds that the bytes of `uploads` take at the highest rate that the aggregator sustained for them.

    An interval's rate counts only the uploads that began and ended in it, so it is at most the capacity, and equals it
    if the uploads queued. A few slow senders lie outside the best interval.
    """
    if not uploads:
        return 0.0
    started_at, ended_at, byte_counts = np.array(sorted(uploads, key=lambda upload: upload.ended_at)).T
    starts = np.quantile(started_at, np.linspace(0, 1 - MIN_INTERVAL_FRACTION, _INTERVAL_START_COUNT), method="lower")
    fractions = np.cumsum((started_at >= starts[:, None]) * byte_counts, axis=1) / byte_counts.sum()
    is_long = fractions >= MIN_INTERVAL_FRACTION
    return float(np.min((ended_at - starts[:, None])[is_long] / fractions[is_long]))


class UploadWindow:
    """Estimates the upload window, over which workers spread their last steps instead of waiting in the queue."""

    def __init__(self) -> None:
        self.seconds = 0.0
        """The window of the newest round with uploads before the open one."""
        self._round = -1
        self._uploads: dict[tuple[int, int], TimedUpload] = {}
        self._active_count = 0
        self._busy_seconds = 0.0
        self._changed_at = 0.0

    async def measure_upload(self, upload: Awaitable[Receipt | None], byte_count: int) -> Receipt | None:
        """Returns the result of `upload`, and records its times if it has added a slice of `byte_count` bytes."""
        started_at = self._add_active_count(1)
        try:
            receipt = await upload
        finally:
            ended_at = self._add_active_count(-1)
        if receipt:
            if receipt.header.round != self._round:
                self.seconds = estimate_window(list(self._uploads.values()))
                self._round, self._uploads = receipt.header.round, {}
            self._uploads[receipt.worker, receipt.slice_index] = TimedUpload(started_at, ended_at, byte_count)
        return receipt

    def _add_active_count(self, count: int) -> float:
        """Changes the number of uploads in progress, and returns the total time in which there has been any."""
        now = time.monotonic()
        if self._active_count:
            self._busy_seconds += now - self._changed_at
        self._active_count += count
        self._changed_at = now
        return self._busy_seconds
