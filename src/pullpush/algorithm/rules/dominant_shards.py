"""Suspends a large shard's exemption from the weight cap. See journal/bugs/accuracy-8-largest-shards.md.

The other filters' limits assume that f workers have about f / n of the weight. An exempt shard can have several times
that. The model follows such a shard, so if it is honest, its bias stays at the median worker's or at its own usual
level. The bias of a reversed update grows as the model follows it.
"""

import numpy as np
from numpy.typing import NDArray

from pullpush.algorithm.kernels import Doubles, Floats, Indices
from pullpush.algorithm.linear_algebra import multiply_arrays, normalize_rows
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
"""A worker loses its whole exemption at once if the median norm has exceeded its average by DIVERGENCE_GROWTH in two
rounds, and the worker's lead exceeds DIVERGENCE_COSINE. The lead is the worker's cosine with the previous aggregate,
minus the median cosine. An honest shard partly undoes the previous aggregate.
"""
LEAD_JUMP_LIMITS = (0.22, 4.5)
"""A worker also loses its whole exemption if its cosine with the previous aggregate exceeds DIVERGENCE_COSINE, and its
lead has jumped by both limits in one round: an absolute value, and a multiple of the root mean square of the lead's
recent changes.
"""
MIN_STEADY_GROWTH = 0.8
"""Below this growth of the median norm the learning rate has dropped, which changes an honest shard's lead too."""
PERSISTENCE_DECAY = 0.97
PERSISTENCE_RANGE = (1.35, 1.6)
"""Persistence is the norm of a worker's sum of unit deviations from the weighted mean, over the median worker's. At
these persistences, none and all of the exemption is lost. Drift correction keeps an honest shard's persistence near 1.
"""
COMPONENT_RANGE = (0.36, 0.46)
"""Like PERSISTENCE_RANGE, for the component of the sum of unit deviations along the model's displacement."""
PERSISTENCE_WARMUP = 1.5
"""Divided by the round number, this value raises PERSISTENCE_RANGE and COMPONENT_RANGE, since the first displacements
are mostly the shard's updates.
"""
DISPLACEMENT_COSINE_RANGE = (0.05, 0.12)
"""The losses from PERSISTENCE_RANGE and COMPONENT_RANGE are scaled from 0 to 1 over this range of the sum's cosine with
the model's displacement. The deviations of an honest shard with too little weight persist too, but the model does not
follow them.
"""
MAX_PERSISTENCE_LOSS = 6.0
"""Multiplies the square of the loss from PERSISTENCE_RANGE. The part above 1 delays the recovery: the model no longer
follows a capped shard, so the evidence against it fades even if its behavior is the same.
"""
MIN_LASTING_LOSS = 1 / 3
"""MAX_PERSISTENCE_LOSS does not apply to a smaller loss."""
MAX_PROJECTION_SHARE = 0.13
"""This value times the square root of f is the largest share of the weight at which an honest shard stays within the
group filter's limit along the model's displacements.
"""
PROJECTION_PERSISTENCE_RANGE = (1.1, 1.3)
"""A shard above MAX_PROJECTION_SHARE has a wider limit, which fades out over this range of the shard's persistence."""
IDLE_NORM_RANGE = (0.05, 0.1)
"""The multiples of the median norm per step at which an update loses all and none of its exemption, in that round only.
An update near zero shortens the aggregate by its weight, and the other workers' drift corrections amplify that."""
EXEMPTION_RECOVERY = 0.01
"""The part of an exemption that a worker recovers per round."""
RESTART_GROWTH = 4.0
SETTLING_ROUND_COUNT = 12
"""The bias and divergence tests are off for this many rounds after the start, or after the median norm has jumped by
RESTART_GROWTH, as in a warm restart of the learning rate.
"""
RETURN_ALLOWANCE = 0.3
RETURN_ROUND_COUNT = 20
"""After a long absence, a worker's bias is large until the model has learned its data. BIAS_EXCESS_RANGE and
TRUST_RANGE are then relaxed by RETURN_ALLOWANCE for RETURN_ROUND_COUNT rounds, and the allowance fades over as many
more.
"""
_CREDIT_PER_ABSENT_ROUND = 4
_AVERAGING_RATES = (0.3, 0.01)  # of the usual bias, while the run settles and later
_NORM_AVERAGING_RATE = 0.2
_LEAD_AVERAGING_RATES = (0.3, 0.1)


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
    """Returns the fraction of RETURN_ALLOWANCE that each of `workers` gets for its absence. Counts this round."""
    credits = state.exemption_rows[:, -3]
    is_sealed = np.isin(np.arange(len(credits)), workers)
    credits[:] = np.clip(credits + np.where(is_sealed, -1, _CREDIT_PER_ABSENT_ROUND), 0, 2 * RETURN_ROUND_COUNT)
    return np.minimum(credits[workers].astype(np.float64) / RETURN_ROUND_COUNT, 1)


def _compute_persistences(state: FilterState, workers: Indices) -> Doubles:
    norms = np.linalg.norm(state.persistence_sums[workers], axis=1).astype(np.float64)
    persistences: Doubles = norms / max(np.median(norms), 1.0)
    return persistences


def _compute_persistence_losses(state: FilterState, workers: Indices, unit_deviations: Doubles) -> Doubles:
    """Adds `unit_deviations` to `state.persistence_sums`, and returns the part of each exemption to remove."""
    state.persistence_sums *= PERSISTENCE_DECAY
    state.persistence_sums[workers] += unit_deviations
    sums, persistences = state.persistence_sums[workers], _compute_persistences(state, workers)
    cosines = multiply_arrays(normalize_rows(sums), normalize_rows(state.get_displacements()[-2]))
    allowance = PERSISTENCE_WARMUP / max(state.aggregate_count, 1)
    norm_losses = np.interp(persistences - allowance, PERSISTENCE_RANGE, [0, 1])
    component_losses = np.interp(persistences * cosines - allowance, COMPONENT_RANGE, [0, 1])
    scales = np.interp(cosines, DISPLACEMENT_COSINE_RANGE, [0, 1])
    lasting_losses = MAX_PERSISTENCE_LOSS * (scales * norm_losses) ** 2 * (scales * norm_losses > MIN_LASTING_LOSS)
    losses: Doubles = np.maximum(scales * np.maximum(norm_losses, component_losses), lasting_losses)
    return losses


def _detect_lead_jumps(state: FilterState, workers: Indices, leads: Doubles, is_settling: bool) -> NDArray[np.bool_]:
    """Advances `state.lead_rows`, which holds each lead's moving average and variance. A new row detects nothing."""
    averages, variances = state.lead_rows[workers].astype(np.float64).T
    changes = leads - averages
    state.lead_rows[workers] += _LEAD_AVERAGING_RATES[not is_settling] * np.c_[changes, changes**2 - variances]
    is_jump: NDArray[np.bool_] = changes > np.maximum(LEAD_JUMP_LIMITS[0], LEAD_JUMP_LIMITS[1] * np.sqrt(variances))
    is_jump &= variances > 0
    return is_jump


def update_exemptions(state: FilterState, inputs: RuleInputs, trust: Doubles, clip_factors: Doubles) -> None:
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
    return_fractions = _compute_return_fractions(state, inputs.workers)
    allowances = RETURN_ALLOWANCE * return_fractions
    losses = np.interp(trust + allowances, TRUST_RANGE, [1, 0])
    shares = trust * inputs.shard_weights
    clipped = inputs.sketches * clip_factors[:, None]
    unit_deviations = normalize_rows(clipped - multiply_arrays(shares, clipped) / shares.sum())
    unit_deviations *= 1 - return_fractions[:, None]
    losses = np.maximum(losses, _compute_persistence_losses(state, inputs.workers, unit_deviations))
    cosines = multiply_arrays(directions, normalize_rows(state.previous_aggregate))
    leads = cosines - np.median(cosines)
    is_jump = _detect_lead_jumps(state, inputs.workers, leads, is_settling)
    if not is_settling:
        losses = np.maximum(losses, np.interp(excesses - allowances, BIAS_EXCESS_RANGE, [0, 1]))
        if min(growth, previous_growth) > DIVERGENCE_GROWTH:
            losses[leads > DIVERGENCE_COSINE] = 1
        if growth > MIN_STEADY_GROWTH:
            losses[is_jump & (cosines > DIVERGENCE_COSINE) & (return_fractions == 0)] = 1
    stored_losses = state.exemption_rows[:, -1]
    stored_losses[inputs.workers] = np.maximum(losses, stored_losses[inputs.workers] - EXEMPTION_RECOVERY)


def compute_exemption_factors(state: FilterState, inputs: RuleInputs, max_shard_weight: float) -> Doubles:
    """Returns the factor on each nominal weight that removes the lost part of its excess over the cap."""
    cap = compute_weight_cap(inputs.shard_weights, max_shard_weight)
    losses = np.minimum(state.exemption_rows[inputs.workers, -1], 1)
    norms = np.sqrt(inputs.squared_norms.sum(axis=1)) / np.maximum(inputs.step_fractions, 1e-6) + 1e-100
    losses = np.maximum(losses, np.interp(norms / np.median(norms), IDLE_NORM_RANGE, [1, 0]))
    factors: Doubles = 1 - losses * np.maximum(1 - cap / inputs.shard_weights, 0)
    return factors


def compute_projection_factors(
    state: FilterState, inputs: RuleInputs, group_size: int, max_shard_weight: float
) -> Floats:
    """Returns each worker's factor on its projections. The model follows an honest shard in proportion to weight."""
    weights = inputs.shard_weights * compute_exemption_factors(state, inputs, max_shard_weight)
    cap = compute_weight_cap(inputs.shard_weights, max_shard_weight)
    limit = max(cap, MAX_PROJECTION_SHARE * np.sqrt(group_size) * weights.sum())
    factors = np.ones(len(state.worker_rows), np.float32)
    losses = np.interp(_compute_persistences(state, inputs.workers), PROJECTION_PERSISTENCE_RANGE, [0, 1])
    factors[inputs.workers] = losses + (1 - losses) * np.minimum(limit / weights, 1)
    return factors


def compute_capped_fraction(inputs: RuleInputs, group_size: int, max_shard_weight: float) -> float:
    """Returns the fraction of the `group_size` largest nominal weights that the cap would leave."""
    largest = np.sort(inputs.shard_weights)[-group_size:]
    return float(np.minimum(largest, compute_weight_cap(inputs.shard_weights, max_shard_weight)).sum() / largest.sum())
