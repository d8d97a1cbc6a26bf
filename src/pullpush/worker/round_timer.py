"""Estimates when a worker must stop its local steps, and how long it needs for a round.

See journal/staggered-stops.md.
"""

import math
import statistics
import time
from collections import deque
from typing import NamedTuple

from pullpush.protocol.lateness import MAX_MISS_COUNT, compute_grace_seconds

MAX_STAGGER_FRACTION = 0.12
"""The largest fraction of a round by which a worker stops earlier than the queue of its uploads requires."""
WINDOW_FACTOR = 0.95
"""Staggered uploads arrive a little faster than the measured rate, so that a window that is too long shrinks."""
MIN_SPREAD_FRACTION = 1 / 3
"""Simultaneous uploads each take the whole window. Spreading them over this part of it shows whether they queue."""
MAX_WINDOW_UPLOAD_COUNT = 8
"""A worker accepts a window of at most this many times its longest recent upload. A real queue lengthens that upload,
whereas other workers that send slowly, perhaps on purpose, lengthen only the window.
"""
MISS_RESERVE_FRACTION = 0.1
"""A missed round at most doubles the reserve and adds this fraction of the round, since its cause may be a pause."""
_SAMPLE_COUNT = 3
_GOLDEN_RATIO = (1 + 5**0.5) / 2
_MAX_PROJECTED_SECONDS = 1e7  # The limit of a ContributionHeader.


def compute_upload_position(worker_index: int, round_number: int) -> float:
    """Returns how early a worker uploads, from 0 to 1. Consecutive indices, and consecutive rounds, spread evenly."""
    return float((worker_index + round_number) * _GOLDEN_RATIO % 1)


class UploadSample(NamedTuple):
    """What a worker has observed of one contribution's upload."""

    seconds: float
    """From the last local step to the last acknowledgement, or to the commit that cancelled the upload."""
    acknowledged_fraction: float
    """The fraction of the contribution's bytes that aggregators have acknowledged."""
    window_seconds: float | None
    """The longest upload window in the acknowledgements; None if there were none."""
    unqueued_seconds: float = math.inf
    """The time for all bytes at the rate of the fastest request, which no other aggregator's queue has delayed."""


class RoundTimer:
    """Keeps the recent durations of the parts of a round that are not local steps. Times are monotonic."""

    def __init__(self, *, is_staggered: bool) -> None:
        self._is_staggered = is_staggered
        self.started_at = 0.0
        """When the local steps of the open round began."""
        self._setup_seconds = deque[float](maxlen=_SAMPLE_COUNT)
        self._upload_seconds = deque[float](maxlen=_SAMPLE_COUNT)
        self._window_seconds = deque([0.0], maxlen=_SAMPLE_COUNT)
        self._unqueued_seconds = math.inf
        self._upload_position = 0.0
        self._miss_count = 0
        self._is_reserve_limited = True
        """Whether the steps get at least half of a round. False while an upload needs more than the other half."""
        self._expected_seal_at = math.inf
        self._round_seconds = math.inf
        """From `started_at` to the deadline, in the newest round with a deadline."""
        self._reserve_seconds = 0.0
        """The time that the last position needs from its last step to its delivery."""
        self._spread_seconds = 0.0
        """The time over which the stops are spread."""
        self._required_seconds = 0.0
        """The time that the site's uploads need without staggering, as far as this worker's own uploads confirm it."""

    def start_round(self, announced_at: float | None, upload_position: float, expected_seal_at: float) -> None:
        """Records that the local steps begin. `announced_at` is None if the worker skipped the previous round.

        `expected_seal_at` is when the round will be sealed if it stays open for as long as the previous one.
        """
        self._upload_position = upload_position
        self.started_at = time.monotonic()
        if announced_at is not None:
            self._setup_seconds.append(self.started_at - announced_at)
        # The leader waits for no worker with this many misses, so it can seal the round long before the deadline.
        self._expected_seal_at = expected_seal_at if self._miss_count >= MAX_MISS_COUNT else math.inf
        self._plan_stop()

    def finish_round(self, sample: UploadSample | None, *, is_late: bool) -> None:
        """Records a committed round. `sample` is None if the worker uploaded nothing, or was refused."""
        self._miss_count = self._miss_count + 1 if is_late else 0
        if sample is None:
            return
        if sample.window_seconds is not None:
            self._window_seconds.append(sample.window_seconds)
            self._unqueued_seconds = sample.unqueued_seconds
        if is_late:
            # A cancelled upload gives only a lower bound. It replaces the earlier samples, which would outvote it.
            seconds = sample.seconds / max(sample.acknowledged_fraction, 0.5)
            seconds = min(seconds, 2 * self._reserve_seconds + MISS_RESERVE_FRACTION * self._round_seconds)
            self._upload_seconds = deque([max(seconds, self._reserve_seconds)], maxlen=_SAMPLE_COUNT)
        else:
            self._upload_seconds.append(sample.seconds)
        is_over_limit = self._reserve_seconds > self._round_seconds / 2
        self._is_reserve_limited = not is_over_limit or (self._is_reserve_limited and not is_late)

    def is_upload_due(self, due_at: float, step_seconds: float = 0.0) -> bool:
        """Returns whether to upload now, to deliver at this worker's turn by `due_at`.

        A further step would take `step_seconds`, and may use the grace period.
        """
        if self._expected_seal_at < math.inf:
            due_at = min(due_at, self._expected_seal_at)
            due_at -= compute_grace_seconds(due_at - self.started_at)
        if due_at == math.inf:
            return False
        if (round_seconds := due_at - self.started_at) <= 0:
            return True
        self._round_seconds = round_seconds
        lead_seconds = self._reserve_seconds + self._upload_position * self._spread_seconds
        lead_seconds = min(lead_seconds, self._required_seconds + MAX_STAGGER_FRACTION * round_seconds)
        if self._is_reserve_limited:
            lead_seconds = min(lead_seconds, round_seconds / 2)
        lead_seconds += max(step_seconds - compute_grace_seconds(round_seconds), 0.0)
        return time.monotonic() >= due_at - lead_seconds

    def project_round_seconds(self, compute_seconds: float) -> float:
        """Returns the time from an announcement to the delivery, if the local steps take `compute_seconds`."""
        # The deadline must be late enough for the first position to lose at most MAX_STAGGER_FRACTION of its steps.
        upload_seconds = self._reserve_seconds + max(self._spread_seconds - MAX_STAGGER_FRACTION * compute_seconds, 0)
        seconds = statistics.median_low(self._setup_seconds or [0.0]) + compute_seconds + upload_seconds
        return min(seconds, _MAX_PROJECTED_SECONDS)

    def _plan_stop(self) -> None:
        samples = self._upload_seconds or deque([0.0])
        shortest_seconds, median_seconds = min(samples), statistics.median_low(samples)
        window_seconds = min(statistics.median_low(self._window_seconds), MAX_WINDOW_UPLOAD_COUNT * max(samples))
        queue_seconds = max(samples) - min(shortest_seconds, self._unqueued_seconds)
        confirmed_seconds = median_seconds + MAX_WINDOW_UPLOAD_COUNT * queue_seconds
        self._required_seconds = min(max(median_seconds, window_seconds), confirmed_seconds)
        if self._is_staggered:
            # A measured window is the spread plus one upload, so slow uplinks would otherwise make it grow.
            seconds = WINDOW_FACTOR * window_seconds - min(shortest_seconds, self._unqueued_seconds)
            seconds += min(median_seconds - shortest_seconds, window_seconds / 2)  # The queue that has remained.
            self._spread_seconds = max(seconds, MIN_SPREAD_FRACTION * window_seconds)
        # The spread removes as much queueing from the samples, and the last position waits for the rest of the window.
        self._reserve_seconds = max(max(median_seconds, window_seconds) - self._spread_seconds, shortest_seconds)
