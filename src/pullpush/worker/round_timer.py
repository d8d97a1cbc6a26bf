"""Estimates when a worker must stop its local steps, and how long it needs for a round."""

import math
import statistics
import time
from collections import deque

MAX_STAGGER_FRACTION = 0.12
"""The largest fraction of a round over which the workers' stops are spread. The mean worker loses half of this fraction
of its steps: see journal/staggered-stops.md.
"""
_SAMPLE_COUNT = 3
_GOLDEN_RATIO = (1 + 5**0.5) / 2
_MAX_PROJECTED_SECONDS = 1e7  # The limit of a ContributionHeader.


def compute_upload_position(worker_index: int, round_number: int) -> float:
    """Returns how early a worker uploads, from 0 to 1. Consecutive indices, and consecutive rounds, spread evenly."""
    return float((worker_index + round_number) * _GOLDEN_RATIO % 1)


class RoundTimer:
    """Keeps the recent durations of the parts of a round that are not local steps. Times are monotonic."""

    def __init__(self, *, is_staggered: bool) -> None:
        self._max_stagger_fraction = MAX_STAGGER_FRACTION if is_staggered else 0.0
        self.started_at = 0.0
        """When the local steps of the open round began."""
        self._setup_seconds = deque([0.0], maxlen=_SAMPLE_COUNT)
        self._upload_seconds = deque[float](maxlen=_SAMPLE_COUNT)
        self._expected_upload_seconds = 0.0
        self._upload_position = 0.0
        self._window_seconds = 0.0
        self._spread_seconds = 0.0
        """The part of the upload window over which the stops were spread, in the newest round with a deadline."""

    def start_round(self, announced_at: float | None, upload_position: float) -> None:
        """Records that the local steps begin. `announced_at` is None if the worker missed the previous round."""
        self._upload_position = upload_position
        self.started_at = time.monotonic()
        if announced_at is not None:
            self._setup_seconds.append(self.started_at - announced_at)
        samples = self._upload_seconds or deque([0.0])
        # Staggering removes the time in the aggregators' queues, which earlier samples include.
        self._expected_upload_seconds = max(statistics.median_low(samples) - self._spread_seconds, min(samples))

    def add_upload(self, seconds: float, window_seconds: float) -> None:
        """Records the time from the last local step to the delivery, and the aggregators' upload window."""
        self._window_seconds = window_seconds
        self._upload_seconds.append(seconds)

    def is_upload_due(self, due_at: float) -> bool:
        """Returns whether to upload now, to deliver at this worker's turn by `due_at`.

        Steps get at least half the time.
        """
        round_seconds = due_at - self.started_at
        if 0 < round_seconds < math.inf:
            self._spread_seconds = min(self._window_seconds, self._max_stagger_fraction * round_seconds)
        stagger_seconds = self._upload_position * self._spread_seconds
        return time.monotonic() >= due_at - min(self._expected_upload_seconds + stagger_seconds, round_seconds / 2)

    def project_round_seconds(self, compute_seconds: float) -> float:
        """Returns the time from an announcement to the delivery, if the local steps take `compute_seconds`."""
        seconds = statistics.median_low(self._setup_seconds) + compute_seconds + self._expected_upload_seconds
        return min(seconds, _MAX_PROJECTED_SECONDS)
