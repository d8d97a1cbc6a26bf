"""One worker's own statistics at the start and at the end of a round."""

import math
from dataclasses import dataclass

import numpy as np

from pullpush.algorithm.batch_norm.channel_map import ChannelMap, Mask
from pullpush.algorithm.kernels import Doubles

MAX_WINDOW = 32
MIN_WINDOW_VALUE_COUNT = 64
"""Statistics from fewer values per channel are so noisy that a deep network diverges on them."""


@dataclass
class Measurement:
    """Moving averages over `window` steps."""

    window: int
    sums: Doubles
    """The weighted sums of the batches' means and variances, and their total weight."""
    previous_sums: Doubles
    start: Doubles
    end: Doubles

    @classmethod
    def create(cls, channel_count: int, local_steps: int) -> "Measurement":
        """Returns a measurement that has seen no batch."""
        sums = np.zeros((3, channel_count))
        unknown = np.full((2, channel_count), np.nan)
        return cls(min(max(local_steps // 5, 1), MAX_WINDOW), sums, sums.copy(), unknown, unknown.copy())

    @property
    def is_measured(self) -> Mask:
        """The channels that have seen a batch in this round."""
        is_measured: Mask = np.isfinite(self.start[0])
        return is_measured

    def widen_window(self, value_count: float) -> None:
        """Widens `window` to cover MIN_WINDOW_VALUE_COUNT values. `value_count` is a batch's values per channel."""
        self.window = max(self.window, math.ceil(MIN_WINDOW_VALUE_COUNT / value_count))

    def begin_round(self, local_steps: int) -> None:
        """Starts a round. If `window` is longer than `local_steps`, the last round's averages are continued."""
        is_continued = (self.window > local_steps) & np.isfinite(self.sums).all(axis=0)
        self.previous_sums = np.where(is_continued, self.sums, 0)
        self.start, self.end = np.full((2, *self.start.shape), np.nan)

    def record(self, channels: ChannelMap, step_count: int, averages: Doubles, decays: Doubles) -> Mask:
        """Records moving `averages` that started the round at zero. `decays` is the remaining weight of that zero.

        Returns the channels whose `start` has changed.
        """
        self.sums = np.vstack([np.where(decays < 1, averages, 0), 1 - decays]) + decays * self.previous_sums
        statistics = channels.encode(self.sums[:2] / np.where(decays < 1, self.sums[2], np.nan))
        is_finite: Mask = np.isfinite(statistics[0] + statistics[1])
        is_start = is_finite if step_count <= self.window else is_finite & ~self.is_measured
        np.copyto(self.end, statistics, where=is_finite)
        np.copyto(self.start, statistics, where=is_start)
        return is_start
