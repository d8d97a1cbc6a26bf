"""The channels of all BatchNorm layers as one flat axis."""

from itertools import accumulate, pairwise

import numpy as np
from numpy.typing import NDArray

from pullpush.algorithm.kernels import Doubles

Mask = NDArray[np.bool_]


def compute_median(values: Doubles) -> float:
    """Returns `np.median(values)`, five times faster for the short arrays of a layer's channels."""
    ordered = np.sort(values)
    return float(np.nan if np.isnan(ordered[-1]) else (ordered[(len(values) - 1) // 2] + ordered[len(values) // 2]) / 2)


class ChannelMap:
    """Converts between layers and channels, and between buffers and statistics."""

    def __init__(self, channel_counts: list[int], epsilons: list[float]) -> None:
        self.counts = channel_counts
        self.total_count = sum(channel_counts)
        self.layer_indices = np.repeat(np.arange(len(channel_counts)), channel_counts)
        self.slices = [slice(*bounds) for bounds in pairwise(accumulate(channel_counts, initial=0))]
        self._epsilons = np.repeat(epsilons, channel_counts)

    def split_layers(self, values: Doubles) -> list[Doubles]:
        """Returns a view of each layer's part of the last axis."""
        return [values[..., part] for part in self.slices]

    def find_layers(self, mask: Mask) -> Mask:
        """Returns whether each layer has a channel in `mask`."""
        has_channel: Mask = np.bincount(self.layer_indices, mask) > 0
        return has_channel

    def average_by_layer(self, values: NDArray[np.generic]) -> Doubles:
        """Returns, for each channel, the mean over its layer."""
        means = np.bincount(self.layer_indices, values.astype(np.float64)) / self.counts
        return means[self.layer_indices]

    def compute_layer_medians(self, values: Doubles) -> Doubles:
        """Returns, for each channel, the median over its layer."""
        return np.array([compute_median(part) for part in self.split_layers(values)])[self.layer_indices]

    def encode(self, buffers: Doubles) -> Doubles:
        """Converts buffers or moments to statistics."""
        return np.stack([buffers[0], np.log(np.maximum(buffers[1], 0) + self._epsilons) / 2])

    def decode(self, statistics: Doubles) -> Doubles:
        """Converts statistics to buffers."""
        return np.stack([statistics[0], np.maximum(np.exp(2 * statistics[1]) - self._epsilons, 0)])
