"""Derives each worker's nominal weight, and its factor on the drift gain, from the configured shard sizes.

journal/shard-weights.md has the evidence for each constant.
"""

import numpy as np

from pullpush.algorithm.kernels import Doubles
from pullpush.algorithm.rules import create_rule
from pullpush.algorithm.settings import AlgorithmSettings

CAP_EXEMPTION_SHARE = 0.075
"""The cap of `max_shard_weight` fades out as a shard's share of all data rises from this value to twice this value. The
other shards cannot replace so large a shard, so capping it costs as much accuracy as its absence.
"""
MAX_GAIN_FACTOR = 2.0
"""The largest factor on the drift gain. A higher gain oscillates with the outer momentum."""


def _sum_suffixes(values: Doubles) -> Doubles:
    return np.cumsum(values[::-1])[::-1]


def _compute_floors(shares: Doubles) -> Doubles:
    return np.clip(2 * (shares - CAP_EXEMPTION_SHARE), 0, shares)


def compute_weight_cap(weights: Doubles, max_shard_weight: float) -> float:
    """Returns the largest cap that is at most `max_shard_weight` times the mean of the capped `weights`."""
    max_capped_count = len(weights) / max_shard_weight
    # With the k largest capped, cap = max_shard_weight * (k * cap + sum of the others) / n.
    counts = np.arange(np.ceil(max_capped_count), dtype=np.int64)
    return float((_sum_suffixes(np.sort(weights)[::-1])[counts] / (max_capped_count - counts)).min())


def compute_shard_weights(settings: AlgorithmSettings, shard_sizes: Doubles) -> Doubles:
    """Returns the whole fleet's nominal weights, which sum to 1."""
    shares: Doubles = shard_sizes / shard_sizes.sum()
    if not create_rule(settings).caps_shard_weights or not settings.get_byzantine_count(len(shares)):
        return shares
    descending = np.sort(shares)[::-1]
    cap = compute_weight_cap(shares, settings.max_shard_weight)
    # With the k largest weights at their floors, the other weights are scaled so that the sum is 1.
    surpluses = np.cumsum(np.r_[0, (descending - _compute_floors(descending))[:-1]])
    scale = ((_sum_suffixes(descending) + surpluses) / _sum_suffixes(np.minimum(descending, cap))).min()
    weights: Doubles = np.maximum(scale * np.minimum(shares, cap), _compute_floors(shares))
    return weights


def compute_gain_factors(settings: AlgorithmSettings, shard_sizes: Doubles) -> Doubles:
    """Returns each worker's nominal weight over its share of the data, up to MAX_GAIN_FACTOR.

    With each drift gain scaled by this factor, the corrections sum to zero over the data, which partly compensates for
    the cap.
    """
    factors: Doubles = compute_shard_weights(settings, shard_sizes) * shard_sizes.sum() / shard_sizes
    return np.minimum(factors, MAX_GAIN_FACTOR)
