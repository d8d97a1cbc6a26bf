"""Finds the workers that share a large bias with f others. See journal/bugs/accuracy-5-exclusive-classes.md.

The group filter's limits come from the median group. If most workers are alike, the holders of a class that the others
lack exceed them severalfold. Any f + 1 workers include an honest one, so a bias that each of them has is honest.
"""

import numpy as np
from numpy.typing import NDArray

from pullpush.algorithm.kernels import Doubles, Floats
from pullpush.algorithm.linear_algebra import compute_gram, multiply_arrays, normalize_rows

MIN_BIAS = 1.3
"""Minimum of each member's projection on the members' common direction, in units of the median row's norm."""
MAX_RESIDUAL = 1.25
"""Maximum norm of each member's row without that projection, in units of the median row's norm."""
MIN_COSINE = 0.85
"""Minimum cosine of each member with the common direction."""
UNRELATED_COSINE = 0.75
MAX_BIAS_RATIO = 2.5
"""Maximum ratio of the members' largest projection to their smallest."""
MAX_COMPONENT = 12.0
"""Maximum component of a residual along a displacement of the model, in multiples of the median row's component."""
COSINE_GAP_RANGE = (0.5, 0.7)
"""The gaps at which the fragmentation is 0 and 1. A row's gap is its largest cosine with another row, minus its f-th
largest. The median gap is below 0.45 on Dirichlet shards, and above 0.75 on sorted ones. See
journal/bugs/accuracy-13-classes-of-few-workers.md.
"""
REVERSED_COSINE_RANGE = (-0.6, -0.2)
"""The cosines of a deviation with its sender's long sum at which trust is 0 and 1, as multiples of the (f + 1)-th
lowest cosine.
"""
CLIPPED_COSINE_RANGE = (0.3, 0.7)
"""Like REVERSED_COSINE_RANGE, for a clipped update. The loss fades out over CLIP_FACTOR_RANGE."""
CLIP_FACTOR_RANGE = (0.8, 1.0)
MIN_CLUSTER_COSINE = 0.9
"""Minimum of a long sum's largest cosine with another long sum, as a multiple of the median. A worker below the minimum
is not tested, because a worker with mixed classes has no fixed bias.
"""
MIN_REFERENCE_COSINE = 0.1
"""If the (f + 1)-th lowest cosine is below this, an honest bias has changed too, and no worker loses trust."""


def compute_fragmentation(rows: Floats, group_size: int, allows_mixed_sizes: bool) -> float:
    """Returns 1 if most of the nonzero `rows` are in distinct clusters of 2 to `group_size` rows, and 0 if not.

    With `allows_mixed_sizes`, over 2 x `group_size` such rows suffice if most rows are in clusters of any size.
    """
    units = normalize_rows(rows[rows.any(axis=1)]).astype(np.float32)
    if len(units) <= 4 * group_size:  # The median needs a large honest majority.
        return 0.0
    cosines = np.sort(compute_gram(units), axis=1)
    small_cluster_gaps = cosines[:, -2] - cosines[:, -group_size - 1]
    cluster_gaps = np.diff(cosines[:, len(units) // 2 : -1], axis=1).max(axis=1)
    mixed_gap = allows_mixed_sizes * min(np.median(cluster_gaps), np.sort(small_cluster_gaps)[-2 * group_size - 1])
    return float(np.interp(max(np.median(small_cluster_gaps), mixed_gap), COSINE_GAP_RANGE, [0, 1]))


def compute_bias_change_losses(
    rows: Floats, is_sealed: NDArray[np.bool_], deviations: Floats, clip_factors: Doubles, group_size: int
) -> Doubles:
    """Returns the trust to remove from at most `group_size` workers whose `deviations` do not continue their `rows`.

    In a fragmented fleet every worker has a large bias, so the group filter also accepts a different bias of the same
    size. An honest bias keeps its direction, and grows if its worker loses weight. See
    journal/bugs/accuracy-50-changed-bias.md.
    """
    units = normalize_rows(rows).astype(np.float32)
    cosines = (units[is_sealed] * normalize_rows(deviations)).sum(axis=1)
    cluster_cosines = np.sort(multiply_arrays(units[is_sealed], units.T), axis=1)[:, -2]
    cosines[cluster_cosines <= MIN_CLUSTER_COSINE * np.median(cluster_cosines)] = 1
    reference = np.sort(cosines)[group_size]
    if reference < MIN_REFERENCE_COSINE:
        return np.zeros(len(deviations))
    reversed_losses = np.interp(cosines / reference, REVERSED_COSINE_RANGE, [1, 0])
    clipped_losses = np.interp(cosines / reference, CLIPPED_COSINE_RANGE, [1, 0])
    clipped_losses *= np.interp(clip_factors, CLIP_FACTOR_RANGE, [1, 0])
    losses: Doubles = 0.999 * np.maximum(reversed_losses, clipped_losses)
    return losses


def find_minorities(rows: Floats, displacement_directions: Floats, group_size: int) -> NDArray[np.bool_]:
    """Returns whether each row has a large bias, and differs from `group_size` other rows only by typical noise."""
    is_minority = np.zeros(len(rows), np.bool_)
    norms = np.linalg.norm(rows, axis=1)
    if not norms.any():
        return is_minority
    median_norm = np.median(norms[norms > 0])
    candidates = np.flatnonzero(norms > MIN_BIAS * median_norm)
    if len(candidates) <= group_size:
        return is_minority
    components = multiply_arrays(rows, displacement_directions.T)
    # Centering removes the component that a shift adds to every other row, which would raise the shift's own limit.
    centered = components[norms > 0] - np.median(components[norms > 0], axis=0)
    typical_components = np.maximum(np.median(np.abs(centered), axis=0), median_norm / rows.shape[1] ** 0.5)

    # Each candidate forms a group with the candidates that are most similar to it. Arrays are [group, member].
    units = rows[candidates] / norms[candidates, None]
    members = np.argsort(multiply_arrays(-units, units.T), axis=1, kind="stable")[:, : group_size + 1]
    is_member = np.zeros((len(candidates), len(candidates)), np.float32)
    np.put_along_axis(is_member, members, 1, axis=1)
    directions = multiply_arrays(is_member, units)
    directions /= np.maximum(np.linalg.norm(directions, axis=1, keepdims=True), 1e-6)
    cosines = np.take_along_axis(multiply_arrays(directions, units.T), members, axis=1)
    # In a fleet with many unrelated outliers the group filter's limits are wide, and attackers could copy an outlier.
    if np.count_nonzero(cosines.min(axis=1) < UNRELATED_COSINE) > group_size:
        return is_minority
    biases = cosines * norms[candidates[members]]
    residuals = np.sqrt(np.maximum(1 - cosines**2, 0)) * norms[candidates[members]]
    bias_components = biases[:, :, None] * multiply_arrays(directions, displacement_directions.T)[:, None]
    is_minority[candidates] = (
        (cosines.min(axis=1) > MIN_COSINE)
        & (biases.min(axis=1) > np.maximum(MIN_BIAS * median_norm, biases.max(axis=1) / MAX_BIAS_RATIO))
        & (residuals.max(axis=1) < MAX_RESIDUAL * median_norm)
        & (np.abs(components[candidates[members]] - bias_components) < MAX_COMPONENT * typical_components).all((1, 2))
    )
    return is_minority
