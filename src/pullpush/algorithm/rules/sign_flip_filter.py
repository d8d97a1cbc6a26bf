"""Removes the trust of workers whose updates persistently oppose the others'.

A reversed update has an honest update's norm, and a bias of an honest size. But an honest update has a positive cosine
with the sum of the others on average, and a reversed one a negative cosine.
See journal/bugs/accuracy-4-reversed-updates.md.
"""

import numpy as np
from numpy.typing import NDArray

from pullpush.algorithm.kernels import Doubles, Indices
from pullpush.algorithm.linear_algebra import multiply_arrays, normalize_rows
from pullpush.algorithm.rules.filter_state import FilterState
from pullpush.algorithm.rules.interface import RuleInputs

AGREEMENT_DECAY = 0.98
TRUST_RANGE = (-0.5, -0.2)
"""The agreements at which trust is 0 and 1, as multiples of the median worker's."""
RECOVERY_RANGE = (0.3, 0.6)
"""Like TRUST_RANGE, for recovering trust that was lost before. A worker that reverses half of its updates has an
agreement near 0.
"""
MIN_SIGNAL_RATIO = 0.6
"""Trust changes only while all but 2f workers reach this multiple of the median agreement. As the learning rate
vanishes, honest updates stop agreeing."""
MAX_WEIGHT_RATIO = 3.0
"""A worker above this multiple of the mean weight is exempt. The model follows its data, so the others oppose it."""
MIN_SUSPENDED_FRACTION = 0.7
"""An exempt worker is tested again once dominant_shards.py has removed this fraction of its weight above the cap."""
REVERSAL_AGREEMENT = -0.3
"""Below this multiple of the round's median, an agreement is evidence that the worker has begun to reverse updates."""
REVERSAL_SCORE_LIMIT = 12.0
"""Limit of the sum of a worker's evidence of reversal, which is a log-likelihood ratio. At the limit, the worker loses
all of its trust.
"""
OVERSHOOT_RANGE = (2.0, 3.0)
"""The overshoots at which trust is 1 and 0, as multiples of the (f + 1)-th largest. A worker's overshoot is minus its
mean cosine with the previous aggregate.
"""
MIN_REFERENCE_OVERSHOOT = 0.15
_MAX_SCORE_STEP = 7.0  # One round never reaches REVERSAL_SCORE_LIMIT.
_MAX_SCORE = 36.0
_MIN_PRIOR_AGREEMENT = 0.2
_AVERAGING_RATE = 0.2
_UNFITTED_ROUND_COUNT = 2  # The model follows no shard yet, so no worker is exempt.
_SUPPORT_FACTOR = 2.0
_MIN_TRUST = 1e-3


def _detect_reversals(
    state: FilterState, workers: Indices, agreements: Doubles, is_exempt: NDArray[np.bool_], group_size: int
) -> NDArray[np.bool_]:
    """Advances a CUSUM test for a change of each agreement's sign, which takes a few rounds if the noise is small."""
    median = max(float(np.median(agreements)), 0.0)
    agreements = np.where(is_exempt, median, agreements)
    low = np.sort(agreements)[group_size]
    # Two estimates of the standard deviation of a normal distribution, from its 12% quantile and from its quartiles.
    deviation = max((median - low) / 1.2, 1.5 * np.median(np.abs(agreements - median)), 0.1)
    threshold = _SUPPORT_FACTOR * min(low, 0) + REVERSAL_AGREEMENT * median
    steps = np.clip(2 * median * (threshold - agreements) / np.square(deviation), -_MAX_SCORE_STEP, _MAX_SCORE_STEP)
    scores, averages = state.reversal_scores, state.recent_agreements
    if state.aggregate_count:  # The agreement of an honest large shard also becomes negative, but gradually.
        steps[(scores[workers] == 0) & (averages[workers] < _MIN_PRIOR_AGREEMENT)] = 0
    averages[workers] += _AVERAGING_RATE * (agreements - averages[workers])
    scores[workers] = np.clip(scores[workers] + steps, 0, _MAX_SCORE)
    return scores[workers] >= REVERSAL_SCORE_LIMIT


def _filter_overshoots(state: FilterState, workers: Indices, cosines: Doubles, group_size: int) -> Doubles:
    """Returns a low trust for updates that mostly undo the previous aggregate, which makes the outer step oscillate."""
    state.overshoots[workers] -= _AVERAGING_RATE * (cosines + state.overshoots[workers])
    overshoots = state.overshoots[workers].astype(np.float64)
    reference = max(np.sort(overshoots)[-group_size - 1], MIN_REFERENCE_OVERSHOOT)
    trust: Doubles = np.interp(overshoots / reference, OVERSHOOT_RANGE, [1, _MIN_TRUST])
    return trust


def filter_sign_flips(
    state: FilterState, inputs: RuleInputs, is_minority: NDArray[np.bool_], group_size: int, is_fragmented: bool
) -> Doubles:
    """Returns each contribution's trust, which is below 1 for at most `group_size` of them, and advances `state`.

    `state.agreement_rows[worker]` is the decayed sum of the worker's agreements, and the trust that it has lost. A
    contribution with `is_minority` shares its bias with an honest worker, and loses nothing. With `is_fragmented`, the
    others oppose an honest worker whose classes have too little weight, so the sum of agreements causes no further
    loss.
    """
    rows, workers, directions = state.agreement_rows, inputs.workers, normalize_rows(inputs.sketches)
    weighted = (1 - rows[workers, 1:]) * directions
    agreements = (directions * (weighted.sum(axis=0) - weighted)).sum(axis=1)
    # Each round counts equally, so that the large agreement of the first rounds does not outweigh later rounds.
    agreements /= max(np.median(np.abs(agreements)), 1e-6)
    rows[workers, 0] = AGREEMENT_DECAY * rows[workers, 0] + agreements
    is_exempt = inputs.shard_weights > MAX_WEIGHT_RATIO * inputs.shard_weights.mean()
    is_exempt &= state.exemption_rows[workers, -1] < MIN_SUSPENDED_FRACTION
    is_exempt &= state.aggregate_count >= _UNFITTED_ROUND_COUNT
    # The agreements of an exempt worker must not count against it later. A worker that has lost trust keeps them, to
    # recover.
    rows[workers[is_exempt & (rows[workers, 1] == 0)], 0] = 0
    is_reversed = _detect_reversals(state, workers, agreements, is_exempt, group_size) & ~is_minority
    rows[workers[is_reversed], 0] = np.minimum(rows[workers[is_reversed], 0], 0)
    sums = rows[workers, 0].astype(np.float64)
    ascending = np.sort(sums)
    median = np.median(sums)
    if median > 0 and ascending[min(2 * group_size, len(sums) // 2)] > MIN_SIGNAL_RATIO * median:
        # One of the group_size + 1 lowest is honest, so a minority that is larger than a group keeps its trust.
        support = _SUPPORT_FACTOR * min(ascending[group_size], 0)
        min_losses = np.interp((sums - support) / median, TRUST_RANGE, [1, 0])
        min_losses[is_exempt | is_minority | is_fragmented] = 0
        max_losses = np.interp(sums / median, RECOVERY_RANGE, [1, 0])
        rows[workers, 1] = np.clip(rows[workers, 1], min_losses, max_losses)
    trust: Doubles = np.maximum(1 - rows[workers, 1].astype(np.float64), _MIN_TRUST)
    trust[is_reversed] = _MIN_TRUST
    cosines = np.where(is_exempt, 0, multiply_arrays(directions, normalize_rows(state.previous_aggregate)))
    trust = np.minimum(trust, _filter_overshoots(state, workers, cosines, group_size))
    trust[np.argsort(trust, kind="stable")[group_size:]] = 1
    return trust
