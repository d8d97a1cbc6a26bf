"""One worker's offsets from the fleet's statistics, and its prediction of its own statistics."""

from dataclasses import dataclass

import numpy as np

from pullpush.algorithm.batch_norm.channel_map import ChannelMap, Mask
from pullpush.algorithm.kernels import Doubles

MAX_APPLIED_OFFSET = 6.0
"""The limit of the root mean square of the offsets that a layer adds. Later layers cannot train on larger offsets."""
OFFSET_RATE = 0.3
"""The fraction of its measured error by which an offset moves each round."""
ANCHOR_WEIGHT = 0.05
"""Keeps the median offset near its first value, so that a persistent error of the buffers does not accumulate."""
MOMENTUM_FACTOR = 0.8
"""The fraction of the outer momentum by which the statistics are extrapolated. The full momentum would amplify their
noise.
"""
BIAS_RATE = 0.4
"""The fraction of the last prediction's error that is added to later predictions."""


def measure_offsets(statistics: Doubles, committed: Doubles) -> Doubles:
    """Returns the difference of the means, in committed deviations, and the difference of the log deviations."""
    means, log_deviations = statistics - committed
    return np.stack([means * np.exp(-committed[1]), log_deviations])


@dataclass
class Offsets:
    """Results of `measure_offsets`, averaged over the rounds."""

    values: Doubles
    anchors: Doubles
    """The first value of each offset, which is zero for a layer that had never trained."""
    is_known: Mask

    @classmethod
    def create(cls, channel_count: int) -> "Offsets":
        """Returns offsets that are zero and unknown."""
        return cls(np.zeros((2, channel_count)), np.zeros((2, channel_count)), np.zeros(channel_count, np.bool_))

    def assign(self, values: Doubles | float, mask: Mask) -> None:
        """Sets the offsets and the anchors of the channels in `mask`."""
        np.copyto(self.anchors, values, where=mask)
        np.copyto(self.values, values, where=mask)

    def forget(self, mask: Mask) -> None:
        """Makes the offsets of the channels in `mask` zero and unknown."""
        self.assign(0, mask)
        self.is_known &= ~mask

    def update(self, measured: Doubles, gains: Doubles) -> None:
        """Moves the known offsets toward a round's measurement."""
        self.values += OFFSET_RATE * gains * np.nan_to_num(measured - self.values) * self.is_known

    def compute_anchored_values(self) -> Doubles:
        """Returns the offsets to remove from the worker's statistics for its contribution."""
        return self.values + ANCHOR_WEIGHT * (self.anchors - self.values)

    def compute_sizes(self, channels: ChannelMap) -> Doubles:
        """Returns the root mean square of each layer's mean offsets."""
        return np.sqrt(channels.average_by_layer(self.values[0] ** 2))

    def limit_means(self, channels: ChannelMap, mean_offsets: Doubles) -> Doubles:
        """Applies MAX_APPLIED_OFFSET. Training and the buffers must use the same limit to compute the same function."""
        limited: Doubles = mean_offsets / np.maximum(self.compute_sizes(channels) / MAX_APPLIED_OFFSET, 1)
        return limited


@dataclass
class Predictor:
    """Extrapolates the worker's statistics in the way that the outer step extrapolates the parameters."""

    previous_end: Doubles
    prediction: Doubles
    bias: Doubles

    @classmethod
    def create(cls, channel_count: int) -> "Predictor":
        """Returns a predictor that has seen no round."""
        shape = 2, channel_count
        return cls(np.full(shape, np.nan), np.full(shape, np.nan), np.zeros(shape))

    def forget(self, mask: Mask) -> None:
        """Resets the channels in `mask` to their initial state."""
        self.previous_end[:, mask] = self.prediction[:, mask] = np.nan
        self.bias[:, mask] = 0

    def predict(self, start: Doubles, end: Doubles, origin: Doubles, momenta: Doubles, gains: Doubles) -> Doubles:
        """Returns the statistics at the next commit.

        `origin` replaces the previous round's `end` where that is unknown.
        """
        # The outer step continues the line through the last two averages of the local models.
        origin = np.where(np.isfinite(self.previous_end), self.previous_end, origin)
        # A local model differs from the average by noise and drift, whose effect persists from round to round.
        self.bias += BIAS_RATE * gains * np.nan_to_num(start - self.prediction)
        self.prediction = end + MOMENTUM_FACTOR * momenta * (end - origin) + self.bias
        self.previous_end = end.copy()
        return self.prediction
