"""Lowers the trust of groups of workers that deviate from the others in a common direction.

A group's bias is its members' mean deviation. A group of f workers shifts the aggregate by f / n times its bias,
whatever the members do individually, so this is the quantity to bound. Honest groups, such as the holders of one class,
have a bias too, so the limits come from the median group. journal/filter.md has the evidence for each constant.

Like CAF (Towards Trustworthy Federated Learning with Untrusted Participants, ICML 2025), it repeatedly lowers weights
along a dominant direction of the weighted covariance.
"""

import math

import numpy as np
from numpy.typing import NDArray

from pullpush.algorithm.kernels import Doubles, Floats
from pullpush.algorithm.linear_algebra import compute_gram, multiply_arrays, multiply_sparse
from pullpush.algorithm.sketch import SKETCH_SIZE

BIAS_MARGIN = 0.2
"""A bias may exceed the median group's by this fraction, or by two standard deviations if that is more."""
PROJECTION_LIMIT = 3.5
"""Limit of a bias projected on a displacement of the model, in multiples of the projection's typical size."""
BIAS_CLIP_RANGE = 2.0
"""Up to this multiple of the limit, a bias is only scaled down to the limit. A steeper penalty would drop a rare class:
the less weight its holders get, the larger their bias grows."""
SUPPORT_FACTOR = 2.5
"""A bias has support up to this multiple of the (f + 1)-th largest projection on its direction, which some honest
worker reaches. The weakest holder of a class has 40% to 80% of the holders' mean projection."""
SUPPORTED_SHORT_BIAS_FACTOR = 1.6
"""Widens the short sum's limit for a supported bias, which a small class raises at a low learning rate."""
_DISPLACEMENT_GAIN = 6.0  # multiplies squared lengths along a displacement, so that the search finds small biases there
_SEED_COUNT = 64
_POWER_ITERATION_COUNT = 3
_MAX_PASS_COUNT = 6
_TOLERANCE = 0.02
_MIN_TRUST = 1e-6


def _select_largest(values: Floats, count: int) -> NDArray[np.bool_]:
    """Returns a mask of each row's `count` largest values. Unlike `argpartition`, it breaks ties alike on every CPU."""
    thresholds = np.partition(values, -count, axis=1)[:, -count, None]
    is_above, is_tied = values > thresholds, values == thresholds
    mask: NDArray[np.bool_] = is_above | is_tied & (is_tied.cumsum(axis=1) <= count - is_above.sum(axis=1)[:, None])
    return mask


def _compute_fourth_power(values: Doubles) -> Doubles:
    """Squares twice, because NumPy rounds `values**4` differently on CPUs with AVX-512."""
    return np.square(np.square(values))


def find_groups(gram: Floats, scales: Floats, group_size: int) -> tuple[Floats, Floats]:
    """Runs a truncated power iteration from each seed, on the rows centered and multiplied by `scales`.

    Returns `members[group, worker]`, 0 or 1, and every worker's projection on the direction of each group's bias.
    """
    shares = scales / scales.sum()
    center = multiply_arrays(gram, shares)
    squared_norms = scales**2 * (gram.diagonal() - 2 * center + multiply_arrays(shares, center))
    seeds = np.argsort(-squared_norms, kind="stable")[:: math.ceil(len(gram) / _SEED_COUNT)]
    members = np.zeros((len(seeds), len(gram)), np.float32)
    members[np.arange(len(seeds)), seeds] = 1
    for iteration in range(_POWER_ITERATION_COUNT + 1):
        coefficients = members * scales
        products = multiply_sparse(coefficients, gram) - coefficients.sum(axis=1, keepdims=True) * center
        products = (products - multiply_arrays(products, shares)[:, None]) * scales
        if iteration < _POWER_ITERATION_COUNT:
            members[:] = _select_largest(products, group_size)
    return members, products / np.sqrt(np.maximum((products * members).sum(axis=1, keepdims=True), 1e-6))


def _compute_bias_limit(members: Floats, projections: Floats, group_size: int) -> tuple[float, float]:
    """Returns the limit and the median of the groups' biases. The lower half gives their standard deviation."""
    # One of the group_size + 1 largest projections is honest, so this cap keeps attackers from raising the limit.
    cap = np.sort(projections.max(axis=0))[-group_size - 1]
    biases = np.minimum(members * projections, cap).sum(axis=1) / group_size
    low, median = np.maximum(np.quantile(biases, [0.16, 0.5]), 0.01)
    return float(median + max(BIAS_MARGIN * median, 2 * (median - low))), float(median)


def _compute_projection_ratios(
    displacement_projections: Floats, members: Floats, scales: Floats, group_size: int, median_bias: float
) -> Floats:
    """Returns each group's largest component along a displacement, over its limit."""
    centered = displacement_projections - multiply_arrays(scales, displacement_projections) / scales.sum()
    components = multiply_arrays(members * scales, centered) / group_size
    typical_components = np.maximum(np.median(np.abs(components), axis=0), median_bias / math.sqrt(SKETCH_SIZE))
    # A penalty moves the model against the penalized group, so a limit on negative recent components would cause
    # further penalties.
    components[:, 0] = np.abs(components[:, 0])
    # In a small fleet, the model also follows a single honest worker that holds a class alone.
    limits = PROJECTION_LIMIT * (1 + 1 / group_size**2) * typical_components
    ratios: Floats = (components / limits).max(axis=1)
    return ratios


def filter_groups(
    rows: Floats,
    displacement_projections: Floats,
    is_sealed: NDArray[np.bool_],
    group_size: int,
    *,
    max_supported_ratio: float,
    fragmentation: float,
    is_long_sum: bool,
) -> Doubles:
    """Returns each sealed row's trust: below 1 in every group of `group_size` rows whose bias exceeds a limit.

    `rows` are sums of deviations, in units of the median deviation. A bias in their `displacement_projections`
    has a much lower limit: the other workers' gradients cancel an honest bias, so the model hardly moves along it,
    while a harmful bias displaces the model. Displacement 0 spans the whole run; a bias against it is limited too,
    since that shrinks the model or slows training.

    A bias with support may reach `max_supported_ratio` times each limit, and is only scaled down to that. Rows that
    are not sealed can give support, so a class keeps it when one of its holders misses a round. With a
    `fragmentation` of 1, most honest biases have no support, so the median group's bias supports every direction.
    """
    trust = np.where(is_sealed, 1.0, _MIN_TRUST)
    search_gram = compute_gram(rows)
    search_gram += multiply_arrays(_DISPLACEMENT_GAIN * displacement_projections, displacement_projections.T)
    for _ in range(_MAX_PASS_COUNT):
        if is_sealed.sum() - trust.sum() > 2 * group_size:
            break
        scales = trust.astype(np.float32)
        members, projections = find_groups(search_gram, scales, group_size)
        unscaled_projections = projections / scales
        biases = (members * projections).sum(axis=1, dtype=np.float64) / group_size
        bias_limit, median_bias = _compute_bias_limit(members, projections, group_size)
        bias_ratios = biases / bias_limit
        supported_bias_ratios = bias_ratios if is_long_sum else bias_ratios / SUPPORTED_SHORT_BIAS_FACTOR
        projection_ratios = _compute_projection_ratios(
            displacement_projections, members, scales, group_size, median_bias
        )

        # Attackers obtain support by copying a part of one honest update, so support cannot lift the limits entirely.
        min_ratios = np.maximum(supported_bias_ratios, projection_ratios) / max_supported_ratio
        supports = SUPPORT_FACTOR * np.partition(unscaled_projections, -group_size - 1, axis=1)[:, -group_size - 1]
        supports = np.maximum(supports, SUPPORT_FACTOR * fragmentation * median_bias)
        # The sketch's error alone would support a bias far below the limit.
        support_ratios = np.maximum(biases, bias_limit) / np.maximum(supports, 1e-6)
        bias_ratios = np.minimum(bias_ratios, support_ratios)
        projection_ratios = np.minimum(projection_ratios, support_ratios)
        ratios = np.max([min_ratios, bias_ratios, projection_ratios], axis=0)
        if ratios.max() <= 1 + _TOLERANCE:
            break

        # The largest biases are penalized first: they shift the center, and thus every other group's bias.
        is_flagged = ratios > max(1, 0.7 * ratios.max())
        bias_divisors = BIAS_CLIP_RANGE * _compute_fourth_power(bias_ratios / BIAS_CLIP_RANGE)
        divisors = np.max([ratios, bias_divisors, _compute_fourth_power(projection_ratios)], axis=0)
        penalties = 1 - 1 / divisors[is_flagged, None]
        # A member gets the full penalty if its projection reaches the geometric mean of the bias and its limit. Below
        # that level, the penalty falls quadratically.
        full_penalty_levels = np.maximum(biases[is_flagged] / np.sqrt(ratios[is_flagged]), 1e-6)
        involvement = np.clip((members * projections)[is_flagged] / full_penalty_levels[:, None], 0, 1) ** 2
        trust = np.maximum(trust * (1 - (penalties * involvement).max(axis=0)), _MIN_TRUST)
    return trust[is_sealed]
