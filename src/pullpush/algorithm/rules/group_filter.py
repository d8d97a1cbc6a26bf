"""Lowers the trust of groups of workers that deviate from the others in a common direction.

A group's bias is its members' mean deviation. A group of f workers shifts the aggregate by f / n times its bias,
whatever the members do individually, so this is the quantity to bound. Honest groups, such as the holders of one class,
have a bias too, so the limits come from the median group. journal/filter.md has the evidence for each constant.

Like CAF (Towards Trustworthy Federated Learning with Untrusted Participants, ICML 2025), it repeatedly lowers weights
along a dominant direction of the weighted covariance. Its time is linear in the number of workers.
"""

import math

import numpy as np
from numpy.typing import NDArray

from pullpush.algorithm.kernels import Doubles, Floats
from pullpush.algorithm.sketch import SKETCH_SIZE

BIAS_MARGIN = 0.2
"""A bias may exceed the median group's by this fraction, or by two standard deviations if that is more."""
TRIMMED_BIAS_FACTOR = 1.4
"""Bounds that limit, as a multiple of the median group's bias without the f workers with the largest projections.
A lower one takes weight from honest workers with unequal shards. See journal/decoy-offsets.md."""
TRIMMED_BIAS_SLACK = 3.0
"""Divided by f, this is added to TRIMMED_BIAS_FACTOR, since the biases of small honest groups vary more."""
PROJECTION_LIMIT = 3.5
"""Of a bias projected on a displacement of the model, in multiples of the projection's typical size."""
CAPPED_COMPONENT_FACTOR = 1.2
"""Bounds that size, as a multiple of its value with the workers' projections capped at the (f + 1)-th largest."""
BIAS_CLIP_RANGE = 2.0
"""Up to this multiple of the limit, a bias is only scaled down to the limit. A steeper penalty would drop a rare class:
the less weight its holders get, the larger their bias grows."""
SUPPORT_FACTOR = 2.5
"""A bias has support up to this multiple of the (f + 1)-th largest projection on its direction, which some honest
worker reaches. The weakest holder of a class has 40% to 80% of the holders' mean projection."""
SUPPORTED_PROJECTION_FACTORS = (1.0, 1.0, 1.3, 1.3)
"""Further widen a supported bias's limit, by displacement. The model follows a small class's holders now and then."""
SHORT_BIAS_FACTOR = 1.5
"""Widens the limit of a bias in the short sum, which a small class raises at a low learning rate."""
_DISPLACEMENT_GAIN = 6.0  # of squared lengths along a displacement; lets the search find groups with a small bias there
_PENALTY_EXPONENT = 4
_SEED_COUNT = 64
_POWER_ITERATION_COUNT = 3
_MAX_PASS_COUNT = 6
_TOLERANCE = 0.02
_MIN_BIAS = 0.01
_MIN_TRUST = 1e-6


def find_groups(rows: Floats, group_size: int) -> tuple[Floats, Floats]:
    """Runs a truncated power iteration on the centered `rows`, from rows of every norm and from sums of the longest.

    Returns `members[group, worker]`, 0 or 1, and every worker's projection on the direction of each group's bias.
    """
    order = np.argsort(-np.einsum("ij,ij->i", rows, rows), kind="stable")
    # Large offsets that sum to zero lead the search from each single attacker to an honest group, but cancel in a sum.
    sums = [rows[order[first : first + group_size]].sum(axis=0) for first in (0, group_size // 2)]
    products = np.vstack([rows[order[:: math.ceil(len(rows) / _SEED_COUNT)]], *sums]) @ rows.T
    for _ in range(_POWER_ITERATION_COUNT):
        members = np.zeros_like(products)
        np.put_along_axis(members, np.argpartition(products, -group_size)[:, -group_size:], 1, axis=1)
        products = members @ rows @ rows.T
    return members, products / np.sqrt(np.maximum((products * members).sum(axis=1, keepdims=True), 1e-6))


def _compute_bias_limit(members: Floats, projections: Floats, group_size: int) -> tuple[float, float]:
    """Returns the limit and the median of the groups' biases. Their lower half gives their standard deviation."""
    # One of the group_size + 1 largest projections is honest, so attackers cannot raise this cap above an honest one.
    max_projections = projections.max(axis=0)
    cap = np.sort(max_projections)[-group_size - 1]
    biases = np.minimum(members * projections, cap).sum(axis=1) / group_size
    low, median = np.maximum(np.quantile(biases, [0.16, 0.5]), _MIN_BIAS)
    limit = median + max(BIAS_MARGIN * median, 2 * (median - low))
    if group_size == 1:  # Decoy offsets need two attackers, and trimming would empty most groups.
        return float(limit), float(median)

    # Even at the cap, attackers that are members of most groups could double that limit.
    trimmed_members = members * (max_projections <= cap)
    trimmed_biases = (trimmed_members * projections).sum(axis=1) / np.maximum(trimmed_members.sum(axis=1), 1)
    trimmed_factor = TRIMMED_BIAS_FACTOR + TRIMMED_BIAS_SLACK / group_size
    return float(min(limit, trimmed_factor * max(np.median(trimmed_biases), _MIN_BIAS))), float(median)


def _compute_projection_ratios(members: Floats, row_components: Floats, group_size: int, median_bias: float) -> Floats:
    """Returns each group's mean of `row_components[worker, displacement]` over its limit."""
    components = members @ row_components / group_size
    typical_components = np.median(np.abs(components), axis=0)
    if group_size > 1:
        caps = np.sort(np.abs(row_components), axis=0)[-group_size - 1]
        capped_components = members @ np.clip(row_components, -caps, caps) / group_size
        max_typical_components = CAPPED_COMPONENT_FACTOR * np.median(np.abs(capped_components), axis=0)
        typical_components = np.minimum(typical_components, max_typical_components)
    typical_components = np.maximum(typical_components, median_bias / math.sqrt(SKETCH_SIZE))
    # In a small fleet, the model also follows a single honest worker that holds a class alone.
    ratios: Floats = components / (PROJECTION_LIMIT * (1 + group_size**-2) * typical_components)
    # A penalty moves the model against its group, so a limit on negative recent components would escalate itself.
    ratios[:, 0] = np.abs(ratios[:, 0])
    return ratios


def filter_groups(
    rows: Floats,
    displacement_directions: Floats,
    is_sealed: NDArray[np.bool_],
    group_size: int,
    *,
    max_supported_ratio: float,
    is_short_sum: bool,
) -> Doubles:
    """Returns each sealed row's trust: below 1 in every group of `group_size` rows whose bias exceeds a limit.

    `rows` are sums of deviations, in units of the median deviation. A bias along one of `displacement_directions`
    has a much lower limit: the other workers' gradients cancel an honest bias, so the model hardly moves along it,
    while a harmful bias displaces the model. Displacement 0 spans the whole run; a bias against it is limited too,
    since that shrinks the model or slows training.

    A bias with support may reach `max_supported_ratio` times its limits, and is only scaled down to that.
    Rows that are not sealed can give support, so a class keeps it when one of its holders misses a round.
    """
    trust = np.where(is_sealed, 1.0, _MIN_TRUST)
    stretch = math.sqrt(_DISPLACEMENT_GAIN)
    rows = np.hstack([rows, rows @ (stretch * displacement_directions.T)])
    scaled_rows = np.empty_like(rows)
    for _ in range(_MAX_PASS_COUNT):
        if is_sealed.sum() - trust.sum() > 2 * group_size:
            break
        scales = trust.astype(np.float32)
        np.subtract(rows, scales @ rows / scales.sum(), out=scaled_rows)
        scaled_rows *= scales[:, None]
        members, projections = find_groups(scaled_rows, group_size)
        biases = (members * projections).sum(axis=1, dtype=np.float64) / group_size
        bias_limit, median_bias = _compute_bias_limit(members, projections, group_size)
        bias_ratios = biases / bias_limit
        row_components = scaled_rows[:, SKETCH_SIZE:] / stretch
        projection_ratios = _compute_projection_ratios(members, row_components, group_size, median_bias)

        # Attackers obtain support by copying a part of one honest update, so support cannot lift the limits entirely.
        supported_bias_ratios = bias_ratios / (SHORT_BIAS_FACTOR if is_short_sum else 1)
        supported_projection_ratios = (projection_ratios / SUPPORTED_PROJECTION_FACTORS).max(axis=1)
        min_ratios = np.maximum(supported_bias_ratios, supported_projection_ratios) / max_supported_ratio
        supports = SUPPORT_FACTOR * np.partition(projections / scales, -group_size - 1, axis=1)[:, -group_size - 1]
        # The sketch's error alone would support a bias far below the limit.
        support_ratios = np.maximum(biases, bias_limit) / np.maximum(supports, 1e-6)
        if is_short_sum:  # A slow holder's few rounds can show no support, and the long sum tests it anyway.
            support_ratios[:] = 0
        bias_ratios = np.minimum(bias_ratios, support_ratios)
        projection_ratios = np.minimum(projection_ratios.max(axis=1), support_ratios)
        ratios = np.max([min_ratios, bias_ratios, projection_ratios], axis=0)
        if ratios.max() <= 1 + _TOLERANCE:
            break

        # The largest biases go first: they shift the center, and with it every other group's bias.
        is_flagged = ratios > max(1, 0.7 * ratios.max())
        bias_divisors = BIAS_CLIP_RANGE * (bias_ratios / BIAS_CLIP_RANGE) ** _PENALTY_EXPONENT
        divisors = np.max([ratios, bias_divisors, projection_ratios**_PENALTY_EXPONENT], axis=0)
        penalties = 1 - 1 / divisors[is_flagged, None]
        # A member takes the whole penalty from the geometric mean of the bias and its limit; below, a squared part.
        full_penalty_levels = np.maximum(biases[is_flagged] / np.sqrt(ratios[is_flagged]), 1e-6)
        involvement = np.clip((members * projections)[is_flagged] / full_penalty_levels[:, None], 0, 1) ** 2
        trust = np.maximum(trust * (1 - (penalties * involvement).max(axis=0)), _MIN_TRUST)
    return trust[is_sealed]
