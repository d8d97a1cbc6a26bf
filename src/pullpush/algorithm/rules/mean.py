"""The `mean` rule, and the weighted mean with which every built-in rule ends."""

import numpy as np

from pullpush.algorithm.kernels import Doubles, Floats
from pullpush.algorithm.linear_algebra import compute_distances, multiply_arrays
from pullpush.algorithm.rules.damping import compute_rate_factor
from pullpush.algorithm.rules.filter_state import FilterState, list_sums
from pullpush.algorithm.rules.interface import AggregationRule, RuleInputs, RuleResult


class MeanRule(AggregationRule):
    """Weights by shard size alone, so it tolerates no Byzantine worker."""

    list_sums = staticmethod(list_sums)

    def compute_weights(self, inputs: RuleInputs, state: Floats) -> RuleResult:
        ones = np.ones(len(inputs.workers))
        filter_state = FilterState(state, inputs.worker_count, tensor_count=0)
        # Nothing is clipped here, so one worker could set the mean of the sketches, and with it the spread.
        center = np.median(inputs.sketches, axis=0) if self.is_coordinate_wise else None
        return compute_weighted_mean(inputs, filter_state, ones, ones, np.ones_like(inputs.squared_norms), center)


def compute_median_norm(rows: Doubles) -> float:
    """Returns the median of the rows' Euclidean norms."""
    return float(np.median(compute_distances(rows)))


def compute_weighted_mean(
    inputs: RuleInputs,
    state: FilterState,
    trust: Doubles,
    clip_factors: Doubles,
    tensor_factors: Doubles,
    center: Doubles | None = None,
) -> RuleResult:
    """Returns the mean of the clipped updates, weighted by `trust` x nominal weight, and adds it to `state`.

    `center` replaces the sketch of the aggregate, if the aggregate is not the weighted mean.
    """
    shares = trust * inputs.shard_weights / multiply_arrays(trust, inputs.shard_weights)
    sketches = inputs.sketches * clip_factors[:, None]
    aggregate = multiply_arrays(shares, sketches) if center is None else center
    spread = float(np.median(compute_distances(sketches, aggregate)))
    rate_factor = compute_rate_factor(state, sketches, aggregate, shares, spread)
    state.add_aggregate(aggregate)
    # The lower bound keeps a weight from underflowing to zero, which would take its worker out of the quorum.
    floors = np.where(trust > 0, 1e-37, 0.0)
    weights = np.maximum((shares * clip_factors)[:, None] * tensor_factors, floors[:, None])
    weight_fractions = np.maximum(trust * clip_factors, floors)
    lowest_fractions = np.maximum(weight_fractions * tensor_factors.min(axis=1, initial=1), floors)
    return RuleResult(weights.astype(np.float32), weight_fractions, spread, state.values, rate_factor, lowest_fractions)
