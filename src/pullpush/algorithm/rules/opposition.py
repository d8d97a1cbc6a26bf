"""Removes the trust of workers whose updates persistently oppose the others'.

A reversed update has an honest update's norm, and a bias of an honest size. But an honest update has a positive cosine
with the sum of the others on average, and a reversed one a negative cosine. See journal/accuracy-4-reversed-updates.md.
"""

import numpy as np
from numpy.typing import NDArray

from pullpush.algorithm.kernels import Doubles
from pullpush.algorithm.rules.filter_state import FilterState
from pullpush.algorithm.rules.interface import RuleInputs

AGREEMENT_DECAY = 0.98
TRUST_RANGE = (-0.5, -0.2)
"""The agreements at which trust is 0 and 1, as multiples of the median worker's."""
RECOVERY_RANGE = (-0.1, 0.2)
"""The same for trust that was lost before."""
MIN_SIGNAL_RATIO = 0.6
"""Trust changes only while all but 2f workers reach this multiple of the median agreement. As the learning rate
vanishes, honest updates stop agreeing."""
MAX_WEIGHT_RATIO = 3.0
"""A worker above this multiple of the mean weight is exempt. The model follows its data, so the others oppose it."""
MIN_SUSPENDED_FRACTION = 0.7
"""It is tested again once dominant_shards.py has removed this fraction of its weight above the cap."""
_UNFITTED_ROUND_COUNT = 2  # The model follows no shard yet, so no worker is exempt.
_SUPPORT_FACTOR = 2.0
_MIN_TRUST = 1e-3


def filter_opposition(
    state: FilterState, inputs: RuleInputs, is_minority: NDArray[np.bool_], group_size: int
) -> Doubles:
    """Returns each contribution's trust, which is below 1 for at most `group_size` of them, and advances `state`.

    `state.opposition_rows[worker]` is the decayed sum of the worker's agreements, and the trust that it has lost.
    A contribution with `is_minority` shares its bias with an honest worker, and loses nothing.
    """
    rows, workers, sketches = state.opposition_rows, inputs.workers, inputs.sketches
    directions = sketches / (np.linalg.norm(sketches, axis=1, keepdims=True) + 1e-100)
    weighted = (1 - rows[workers, 1:]) * directions
    agreements = (directions * (weighted.sum(axis=0) - weighted)).sum(axis=1)
    # Each round counts equally, so that the large agreement of the first rounds excuses nothing later.
    rows[workers, 0] = AGREEMENT_DECAY * rows[workers, 0] + agreements / max(np.median(np.abs(agreements)), 1e-6)
    is_exempt = inputs.shard_weights > MAX_WEIGHT_RATIO * inputs.shard_weights.mean()
    is_exempt &= state.exemption_rows[workers, -1] < MIN_SUSPENDED_FRACTION
    is_exempt &= state.aggregate_count >= _UNFITTED_ROUND_COUNT
    # The agreements of an exempt worker must not count against it later. One that has lost trust needs them to recover.
    rows[workers[is_exempt & (rows[workers, 1] == 0)], 0] = 0
    sums = rows[workers, 0].astype(np.float64)
    ascending = np.sort(sums)
    median = np.median(sums)
    if median > 0 and ascending[min(2 * group_size, len(sums) // 2)] > MIN_SIGNAL_RATIO * median:
        # One of the group_size + 1 lowest is honest, so a minority that is larger than a group keeps its trust.
        support = _SUPPORT_FACTOR * min(ascending[group_size], 0)
        min_losses = np.interp((sums - support) / median, TRUST_RANGE, [1, 0])
        min_losses[is_exempt | is_minority] = 0
        max_losses = np.interp(sums / median, RECOVERY_RANGE, [1, 0])
        rows[workers, 1] = np.clip(rows[workers, 1], min_losses, max_losses)
    trust: Doubles = np.maximum(1 - rows[workers, 1].astype(np.float64), _MIN_TRUST)
    trust[np.argsort(trust, kind="stable")[group_size:]] = 1
    return trust
