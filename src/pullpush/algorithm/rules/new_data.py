"""Relaxes the clip of a worker whose data the model lacks. See journal/bugs/accuracy-27-new-class-of-one-worker.md.

After a warm start the other workers have converged, so their norms are no limit for that worker's. Its first update is
unrelated to theirs. Its later ones repeat their direction, and become shorter as the model follows them. The other
workers oppose wrong labels once the model follows those, and a corrupt update does not become shorter.
"""

from collections.abc import Iterable

import numpy as np

from pullpush.algorithm.kernels import Doubles, Floats
from pullpush.algorithm.linear_algebra import multiply_arrays, normalize_rows
from pullpush.algorithm.rules.filter_state import DIRECTION_SUM_SIZE, FilterState
from pullpush.algorithm.rules.interface import RuleInputs

INITIAL_UPDATE_COUNT = 3
"""One of this many first updates of a worker must be long and unrelated to the others'. A worker that breaks later
stays clipped.
"""
CLIP_FACTOR_RANGE = (0.005, 0.6)
"""The range of the clip factor of such a long first update. An update with a smaller factor can be as long as the
model, so MAX_MODEL_FRACTION applies to it.
"""
MAX_MODEL_FRACTION = 0.15
"""The length by which a worker's gained weight may move the model in all rounds together, relative to the result of
`estimate_model_norm`. It applies where the other workers' norms limit nothing. At about three times this value, one
broken worker of five has cost 7 points.
"""
_MAX_SAMPLED_VALUE_COUNT = 2**10
MAX_UNRELATED_COSINE = 0.3
"""Maximum cosine of an unrelated update with the sum of the unclipped updates. Below the negated value, the unclipped
updates oppose the update.
"""
MIN_REPEAT_COSINE = 0.5
"""Minimum cosine of an update with the same worker's previous update."""
LIMIT_GROWTH = 3.0
"""The factor by which a worker's limit may grow per round."""
INITIAL_BUDGET = 0.1
BUDGET_PER_DECREASE = 2.0
"""The weight that a worker gains, summed over all rounds, is at most INITIAL_BUDGET plus this multiple of the relative
decrease of its norm from its peak."""


def estimate_model_norm(tensors: Iterable[Floats]) -> float:
    """Returns the smallest Euclidean norm of the parameters with two or more dimensions, or 0 without any.

    A large embedding would otherwise let a worker replace the other layers. The result is estimated from evenly spaced
    values, and has the same bits on every CPU.
    """
    norms = []
    for tensor in tensors:
        if tensor.ndim > 1 and tensor.size:
            stride = tensor.size // _MAX_SAMPLED_VALUE_COUNT | 1
            norms.append(float(np.sqrt(stride * np.square(tensor.reshape(-1)[::stride], dtype=np.float64).sum())))
    return min(norms) if norms and np.isfinite(norms).all() else 0.0


def relax_clip_factors(
    state: FilterState, inputs: RuleInputs, clip_factors: Doubles, max_factors: Doubles | None
) -> Doubles:
    """Returns `clip_factors`, raised for the workers that have passed every test since one of their first updates.

    `max_factors` are the clip factors that f attackers require, or None if f is 0. The stricter limits are for more
    than f attackers. `state.relaxation_rows[worker]` holds its update count, the multiplier on its limit (0 after a
    failed test), its peak norm, and the weight that it has gained.
    """
    workers = inputs.workers
    counts, multipliers, peak_norms, gained_weights = state.relaxation_rows[workers].astype(np.float64).T
    shares = inputs.shard_weights / inputs.shard_weights.sum()
    reference = multiply_arrays(shares * (clip_factors == 1), inputs.sketches)
    cosines = multiply_arrays(normalize_rows(inputs.sketches), normalize_rows(reference))
    directions = normalize_rows(inputs.sketches.reshape(len(workers), -1, DIRECTION_SUM_SIZE).sum(axis=1))
    is_new = (clip_factors < CLIP_FACTOR_RANGE[1]) & (cosines < MAX_UNRELATED_COSINE) & (counts < INITIAL_UPDATE_COUNT)
    is_repeated = (directions * state.previous_directions[workers]).sum(axis=1) > MIN_REPEAT_COSINE
    multipliers = np.maximum(is_new, LIMIT_GROWTH * multipliers * is_repeated)
    multipliers *= (cosines > -MAX_UNRELATED_COSINE) & (clip_factors > 0)

    norms = np.sqrt(inputs.squared_norms.sum(axis=1)) + 1e-30
    peak_norms = np.maximum(peak_norms, norms)
    budgets = INITIAL_BUDGET + BUDGET_PER_DECREASE * (1 - norms / peak_norms) - gained_weights
    is_bounded = (clip_factors <= CLIP_FACTOR_RANGE[0]) | (max_factors is None)
    np.minimum(
        budgets, MAX_MODEL_FRACTION * inputs.model_norm / peak_norms - gained_weights, out=budgets, where=is_bounded
    )
    factors: Doubles = np.minimum(multipliers * clip_factors, clip_factors + budgets / shares)
    factors = np.clip(factors, clip_factors, 1 if max_factors is None else max_factors)
    np.divide(factors, clip_factors, out=multipliers, where=multipliers > 0)
    gained_weights += shares * (factors - clip_factors)
    state.relaxation_rows[workers] = np.c_[counts + 1, multipliers, peak_norms, gained_weights]
    state.previous_directions[workers] = directions
    return factors
