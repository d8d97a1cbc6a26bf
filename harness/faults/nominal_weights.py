"""The shard cap of docs/robustness.md and `k` of docs/algorithm.md, with none of the product's code."""

import numpy as np

EXEMPTION_SHARE = 0.075
MAX_GAIN_FACTOR = 2.0


def _find_largest_value(predicate, upper_bound):
    """`predicate` must hold from 0 up to the result, and not above it."""
    lower_bound = 0.0
    for _ in range(100):
        middle = (lower_bound + upper_bound) / 2
        if predicate(middle):
            lower_bound = middle
        else:
            upper_bound = middle
    return lower_bound


def _compute_data_shares(config, worker_count):
    shard_sizes = config.shard_sizes[:worker_count]
    return np.divide(shard_sizes, sum(shard_sizes))


def compute_nominal_weights(config, worker_count):
    """Returns the weights of the first `worker_count` workers in a round in which all of them have full trust."""
    settings = config.algorithm
    shares = _compute_data_shares(config, worker_count)
    if settings.rule != "spectral" or settings.byzantine_fraction * len(shares) < 1 - 1e-9:
        return shares
    cap = _find_largest_value(lambda limit: limit <= settings.max_shard_weight * np.minimum(shares, limit).mean(), 1.0)
    capped = np.minimum(shares, cap)
    floors = np.clip(2 * (shares - EXEMPTION_SHARE), 0, shares)
    scale = _find_largest_value(lambda factor: np.maximum(factor * capped, floors).sum() <= 1, 1 / capped.sum())
    return np.maximum(scale * capped, floors)


def compute_gain_factors(config, worker_count):
    factors = compute_nominal_weights(config, worker_count) / _compute_data_shares(config, worker_count)
    return np.minimum(factors, MAX_GAIN_FACTOR)
