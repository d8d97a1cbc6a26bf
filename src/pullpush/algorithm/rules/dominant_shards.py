"""Suspends a large shard's exemption from the weight cap. See journal/accuracy-8-largest-shards.md.

The other filters' limits assume that f workers have about f / n of the weight. An exempt shard can have several times
that. The model follows such a shard, so if it is honest, its bias stays at the median worker's or at its own usual
level. The bias of a reversed update grows as the model follows it.
"""

import numpy as np

from pullpush.algorithm.kernels import Doubles, Indices
from pullpush.algorithm.linear_algebra import multiply_arrays
from pullpush.algorithm.rules.filter_state import DIRECTION_SUM_SIZE, FilterState
from pullpush.algorithm.rules.interface import RuleInputs
from pullpush.algorithm.shard_weights import compute_weight_cap

DIRECTION_SUM_DECAY = 0.85
BIAS_EXCESS_RANGE = (0.3, 0.6)
"""The excess of a bias over its usual level at which none and all of the exemption is lost, in median biases."""
MAX_USUAL_BIAS = 1.5
TRUST_RANGE = (0.2, 0.4)
"""The trust from the other filters at which all and none of the exemption is lost."""
DIVERGENCE_GROWTH = 1.1
DIVERGENCE_COSINE = 0.1
"""A worker loses all of it at once if the median norm has exceeded its average by DIVERGENCE_GROWTH in two rounds, and
the worker's cosine with the previous aggregate exceeds the median by this. An honest shard partly undoes that."""
EXEMPTION_RECOVERY = 0.01
"""Per round."""
RESTART_GROWTH = 4.0
SETTLING_ROUND_COUNT = 12
"""Nothing is lost in this many rounds after the start, or after the median norm has jumped by RESTART_GROWTH, as in a
warm restart of the learning rate."""
RETURN_ALLOWANCE = 0.3
RETURN_ROUND_COUNT = 20
"""After a long absence, a worker's bias is large until the model has learned its data. Both ranges are then wider by
RETURN_ALLOWANCE for this many rounds, and that fades over as many more."""
_CREDIT_PER_ABSENT_ROUND = 4
_AVERAGING_RATES = (0.3, 0.01)  # of the usual bias, while the run settles and later
_NORM_AVERAGING_RATE = 0.2


def _compute_bias_excesses(state: FilterState, workers: Indices, directions: Doubles, is_settling: bool) -> Doubles:
    sums, usual_excesses = state.exemption_rows[:, :DIRECTION_SUM_SIZE], state.exemption_rows[:, -2]
    folded = directions.reshape(len(workers), -1, DIRECTION_SUM_SIZE).sum(axis=1)
    sums *= DIRECTION_SUM_DECAY
    sums[workers] += folded - folded.mean(axis=0)
    biases = np.linalg.norm(sums[workers], axis=1).astype(np.float64)
    # The lower bound keeps rounding errors among identical updates from counting as a bias.
    excesses: Doubles = biases / max(np.median(biases), 1e-3) - 1
    rate = _AVERAGING_RATES[not is_settling]
    usual_excesses[workers] += rate * (np.minimum(excesses, MAX_USUAL_BIAS - 1) - usual_excesses[workers])
    return excesses - np.maximum(usual_excesses[workers], 0)


def _compute_return_fractions(state: FilterState, workers: Indices) -> Doubles:
    """Returns the part of RETURN_ALLOWANCE that each of `workers` has earned by its absence, and counts this round."""
    credits = state.exemption_rows[:, -3]
    is_sealed = np.isin(np.arange(len(credits)), workers)
    credits[:] = np.clip(credits + np.where(is_sealed, -1, _CREDIT_PER_ABSENT_ROUND), 0, 2 * RETURN_ROUND_COUNT)
    return np.minimum(credits[workers].astype(np.float64) / RETURN_ROUND_COUNT, 1)


def update_exemptions(state: FilterState, inputs: RuleInputs, trust: Doubles) -> None:
    """Advances each worker's lost part of its exemption, in the last column of `state.exemption_rows`.

    `state.norm_row` holds the average of the median norm, its last growth over that average, and the settled rounds.
    """
    norms = np.linalg.norm(inputs.sketches, axis=1) + 1e-100
    directions = inputs.sketches / norms[:, None]
    median_norm = float(np.median(norms))
    average_norm, previous_growth, settled_count = state.norm_row.tolist()
    growth = min(median_norm / (average_norm + 1e-100), 2 * RESTART_GROWTH)
    settled_count = 0 if growth > RESTART_GROWTH else min(settled_count + 1, SETTLING_ROUND_COUNT)
    is_settling = settled_count < SETTLING_ROUND_COUNT
    average_norm += (1 if is_settling else _NORM_AVERAGING_RATE) * (median_norm - average_norm)
    state.norm_row[:] = average_norm, growth, settled_count

    excesses = _compute_bias_excesses(state, inputs.workers, directions, is_settling)
    allowances = RETURN_ALLOWANCE * _compute_return_fractions(state, inputs.workers)
    losses = np.interp(trust + allowances, TRUST_RANGE, [1, 0])
    if not is_settling:
        losses = np.maximum(losses, np.interp(excesses - allowances, BIAS_EXCESS_RANGE, [0, 1]))
        if min(growth, previous_growth) > DIVERGENCE_GROWTH:
            aggregate = state.previous_aggregate.astype(np.float64)
            cosines = multiply_arrays(directions, aggregate) / (np.linalg.norm(aggregate, axis=0) + 1e-100)
            losses[cosines - np.median(cosines) > DIVERGENCE_COSINE] = 1
    stored_losses = state.exemption_rows[:, -1]
    stored_losses[inputs.workers] = np.maximum(losses, stored_losses[inputs.workers] - EXEMPTION_RECOVERY)


def compute_exemption_factors(state: FilterState, inputs: RuleInputs, max_shard_weight: float) -> Doubles:
    """Returns the factor on each nominal weight that removes the lost part of its excess over the cap."""
    cap = compute_weight_cap(inputs.shard_weights, max_shard_weight)
    factors: Doubles = 1 - state.exemption_rows[inputs.workers, -1] * np.maximum(1 - cap / inputs.shard_weights, 0)
    return factors


def compute_capped_fraction(inputs: RuleInputs, group_size: int, max_shard_weight: float) -> float:
    """Returns the fraction of the `group_size` largest nominal weights that the cap would leave."""
    largest = np.sort(inputs.shard_weights)[-group_size:]
    return float(np.minimum(largest, compute_weight_cap(inputs.shard_weights, max_shard_weight)).sum() / largest.sum())
