"""Finds a corrupt batch in BatchNorm's moving averages: see journal/wrong-240-outlier-batch.md."""

import numpy as np

from pullpush.algorithm.kernels import Doubles

MAX_SQUARE_RATIO = 25.0
MAX_CHANNEL_FRACTION = 0.25
"""A batch is an outlier if, in more of a layer's channels, its mean square exceeds the recent peak by that ratio."""
PEAK_DECAY = 0.95
"""Per step."""
MIN_STEP_COUNT = 8
"""A layer has no outliers in its first steps, which show the range of its inputs."""
MAX_CONSECUTIVE_WINDOWS = 3
"""Outliers that occur in more windows in a row are a lasting change of the data or the weights, and are kept."""


class OutlierDetector:
    """Compares each step's batch statistics with their recent peaks."""

    def __init__(self, channel_counts: list[int], epsilons: list[float]) -> None:
        self._channel_counts = np.array(channel_counts)
        self._layer_starts = np.cumsum(channel_counts) - channel_counts
        self._epsilons = np.repeat(epsilons, channel_counts)
        self.reset()

    def reset(self) -> None:
        """Forgets all steps."""
        self._peaks = np.zeros(len(self._epsilons))
        self._step_counts = np.zeros(len(self._epsilons), np.int64)
        self._window_count = 0

    def compute_limits(self) -> Doubles:
        """Returns each channel's limit for the mean square of the next batch."""
        return np.where(self._step_counts >= MIN_STEP_COUNT, MAX_SQUARE_RATIO * (self._peaks + self._epsilons), np.inf)

    @np.errstate(all="ignore")
    def count_usable_steps(self, history: Doubles, averaging_rate: float) -> int:
        """Returns the number of a window's steps that precede its first outlier.

        `history` is [step, 3, channel]: the averages of the means and of the variances, and the batch counts, before
        the first step and after each.
        """
        decays = (1 - averaging_rate) ** np.diff(history[:, 2:], axis=0)
        statistics = (history[1:, :2] - decays * history[:-1, :2]) / (1 - decays)
        squares = statistics[:, 0] ** 2 + statistics[:, 1]
        is_measured = np.isfinite(squares)  # False if the step has not called the layer, or has overflowed.
        has_outlier = False
        for index, values in enumerate(squares):
            excess_counts = np.add.reduceat(values > self.compute_limits(), self._layer_starts)
            has_outlier |= bool((excess_counts > MAX_CHANNEL_FRACTION * self._channel_counts).any())
            if has_outlier and self._window_count < MAX_CONSECUTIVE_WINDOWS:
                self._window_count += 1
                return index
            np.maximum(PEAK_DECAY * self._peaks, values, out=self._peaks, where=is_measured[index])
            self._step_counts += is_measured[index]
        if not has_outlier and is_measured.any():
            self._window_count = 0
        return len(squares)
