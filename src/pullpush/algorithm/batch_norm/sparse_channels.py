"""Finds the channels that are rarely active, which train as in plain BatchNorm.

See journal/bugs/wrong-67-dead-channels.md.
"""

import numpy as np

from pullpush.algorithm.batch_norm.channel_map import ChannelMap, Mask, compute_median
from pullpush.algorithm.kernels import Doubles

SPARSE_DEVIATION_FRACTION = 0.3
"""A channel is sparse below this fraction of its layer's mean committed deviation, as after a nearly dead ReLU. Its
deviation is too small to serve as a unit once the channel becomes active.
"""
MAX_SPARSE_FRACTION = 0.15
"""If a larger fraction of a rectified layer's channels is sparse, all of the layer's channels count as sparse."""
MIN_RECTIFIED_RATIO = 0.9
"""A layer is rectified if the sum of its committed means exceeds this fraction of the sum of their absolute values."""
MIN_RECTIFIED_MEAN = 0.1
"""The sum of a rectified layer's committed means must also exceed this fraction of the sum of its deviations."""


def find_sparse_channels(channels: ChannelMap, committed: Doubles, is_data: Mask) -> Mask:
    """Returns the sparse channels of the `committed` statistics. Channels in `is_data` are never sparse."""
    is_sparse = np.zeros_like(is_data)
    indices = np.flatnonzero(~is_data)
    for part in filter(len, np.split(indices, np.flatnonzero(np.diff(channels.layer_indices[indices])) + 1)):
        is_sparse[part] = _find_dead_channels(committed[0, part], np.exp(committed[1, part]))
    return is_sparse


def _find_dead_channels(means: Doubles, deviations: Doubles) -> Mask:
    """Returns a layer's nearly dead channels, or all of its channels if it is rectified and many are nearly dead."""
    is_dead: Mask = deviations < SPARSE_DEVIATION_FRACTION * deviations.mean()
    if means.mean() > max(MIN_RECTIFIED_RATIO * np.abs(means).mean(), MIN_RECTIFIED_MEAN * deviations.mean()):
        is_dead |= is_dead.mean() > MAX_SPARSE_FRACTION
    else:  # One large feature can set the mean. Only a rectified layer can have a dead channel as its median.
        is_dead &= deviations < SPARSE_DEVIATION_FRACTION * compute_median(deviations)
    return is_dead
