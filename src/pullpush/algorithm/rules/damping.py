"""Lowers the outer rate while the outer step oscillates. See journal/bugs/accuracy-1-outer-oscillation.md.

In a stable run, the aggregate consists of the workers' averaged noise and of progress. In an oscillating run it far
exceeds that noise, and either reverses the previous aggregate or does not continue the recent ones.
"""

import numpy as np

from pullpush.algorithm.kernels import Doubles
from pullpush.algorithm.linear_algebra import compute_distances, multiply_arrays
from pullpush.algorithm.rules.filter_state import FilterState

MIN_RATE_FACTOR = 0.2
SETTLED_RATE_FACTOR = 1 / 3
SETTLED_LIMITS = (-0.25, 2.0)
"""Limits of the progress cosine and of the excess ratio. Below both limits, the workers converge within a round and
only undo the previous aggregate's noise. The rate factor is then at least SETTLED_RATE_FACTOR, so the run does not
count as degraded.
"""
REVERSAL_LIMITS = (0.003, 0.08)
"""Limits of the reversal, in units of the squared spread and of the aggregate's squared norm. The larger limit applies
in each round.
"""
REVERSING_EXCESS_LIMIT = 0.15
"""A reversal counts only if the excess is above this multiple of the noise, since a stable run reverses noise too."""
EXCESS_LIMITS = (0.025, 1.0)
"""Limits of the excess without progress, in units of the squared spread and of the noise. The larger limit applies."""
MIN_PROGRESS_COSINE = 0.1
MIN_UNIFORMITY = 6.0
"""Uniformity is the workers' median reversal over its median absolute deviation. Workers with IID shards have similar
reversals.
"""
UNIFORM_EXCESS_LIMIT = 2.0
"""The limit of the excess in a uniform oscillation, in units of the squared spread. A smaller oscillation is harmless,
and a lower rate would slow the run.
"""
_MAX_UNIFORMITY = 15.0
_MIN_MEASURED_REVERSAL = 0.015  # in squared spreads; below it, the workers' noise hides the uniformity
_UNIFORMITY_AVERAGING_RATE = 0.3
_UNIFORM_RECOVERY_RATE = 0.05
_AVERAGING_RATE = 0.2
_DECREASE_RATE = 0.05
_RECOVERY_RATE = 0.001
_MAX_RATIO = 5.0  # bounds the influence of one round, and of one worker


def compute_rate_factor(
    state: FilterState, sketches: Doubles, aggregate: Doubles, shares: Doubles, spread: float
) -> float:
    """Returns the factor on this round's outer rate, and advances `state.damping_row`.

    That row holds three moving averages, the logarithm of the factor, and the uniformity of recent reversals.
    """
    previous_aggregate = state.previous_aggregate
    averages, log_factor, uniformity = np.split(state.damping_row, [3, 4])
    squared_norm = float(multiply_arrays(aggregate, aggregate))
    distances = np.minimum(compute_distances(sketches, aggregate), _MAX_RATIO * spread)
    # Distances from the updates' own mean understate their noise by `variance_factor`. A single update may be all
    # noise.
    variance_factor = 1 - float(multiply_arrays(shares, shares))
    noise = float(np.square(shares * distances).sum()) / variance_factor if variance_factor > 0.25 else squared_norm
    noise = max(noise, 1e-100)
    excess = squared_norm - noise
    # The median keeps a minority of the updates from setting the reversal.
    reversals = -multiply_arrays(sketches, previous_aggregate)
    reversal = np.median(reversals)
    if reversal > max(_MIN_MEASURED_REVERSAL * spread**2, REVERSAL_LIMITS[1] * squared_norm):
        deviation = max(np.median(np.abs(reversals - reversal)), reversal / _MAX_UNIFORMITY)
        uniformity += _UNIFORMITY_AVERAGING_RATE * (reversal / deviation - uniformity)
    is_uniform = uniformity[0] > MIN_UNIFORMITY
    reversal_limit = max(REVERSAL_LIMITS[0] * spread**2, REVERSAL_LIMITS[1] * squared_norm, 1e-100)
    displacement = state.get_displacements()[-1].astype(np.float64)
    values = [
        min(reversal / reversal_limit, excess / (REVERSING_EXCESS_LIMIT * noise)),
        excess / max(EXCESS_LIMITS[0] * spread**2, EXCESS_LIMITS[1] * noise),
        multiply_arrays(aggregate, displacement) / (np.sqrt(squared_norm * np.square(displacement).sum()) + 1e-100),
    ]
    if is_uniform:
        values[:2] = np.minimum(values[:2], excess / max(UNIFORM_EXCESS_LIMIT * spread**2, 1e-100))
    if previous_aggregate.any():
        averages += _AVERAGING_RATE * (np.clip(values, -_MAX_RATIO, _MAX_RATIO) - averages)
    previous_aggregate[:] = aggregate

    reversal_ratio, excess_ratio, progress_cosine = averages
    ratio = max(reversal_ratio, excess_ratio if progress_cosine < MIN_PROGRESS_COSINE else 0)
    recovery_rate = _UNIFORM_RECOVERY_RATE if is_uniform else _RECOVERY_RATE
    change = _DECREASE_RATE * (1 - ratio) if ratio > 1 else recovery_rate
    is_settled = progress_cosine < SETTLED_LIMITS[0] and excess_ratio < SETTLED_LIMITS[1]
    log_factor[:] = np.clip(log_factor + change, np.log(SETTLED_RATE_FACTOR if is_settled else MIN_RATE_FACTOR), 0)
    # Rounding keeps the committed rate the same under every math library.
    return round(float(np.exp(float(log_factor[0]))), 3)
