"""Limits each worker's persistent deviation in each tensor. See journal/bugs/accuracy-2-small-tensors.md.

The group filter measures whole updates, so it cannot see a tensor that has a small share of their norm.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Protocol

import numpy as np

from pullpush.algorithm.kernels import Doubles, Floats, Indices, Matrix, compile_kernel
from pullpush.algorithm.linear_algebra import compute_inner_products, multiply_arrays, sum_products
from pullpush.algorithm.rules.coordinate_wise import compute_trimmed_mean
from pullpush.algorithm.rules.interface import RuleInputs
from pullpush.algorithm.sketch import TENSOR_SKETCH_SIZE
from pullpush.algorithm.threads import PASS_OPERATIONS, run_in_parts

TENSOR_SUM_DECAY = 0.99
TENSOR_SUM_FACTOR = 1.1
"""Limit of the norm of a worker's deviation sum in one tensor, as a multiple of the (f + 1)-th largest."""
NOISE_SUM_FACTOR = 1.6
"""Like TENSOR_SUM_FACTOR, for a worker whose deviations are uncorrelated noise. The sum of such deviations exceeds
TENSOR_SUM_FACTOR by chance.
"""
COSINE_ROUND_COUNT = 10
"""The time constant of the moving average of a deviation's cosine with its sum."""
MAX_NOISE_COSINE = 4 / np.sqrt(2 * COSINE_ROUND_COUNT * TENSOR_SKETCH_SIZE)
"""Four standard errors of the moving average of the cosine. The average needs 2 x COSINE_ROUND_COUNT rounds to
distinguish noise from a weak shift.
"""
COSINE_DISTANCE_RANGE = (0.45, 0.6)
"""The distances at which a worker has none and all of its weight in the tensor, as multiples of the (f + 1)-th
smallest. A distance is 1 minus the average cosine.
"""
MIN_REFERENCE_COSINE = 0.4
MIN_SINGLE_COSINE = 0.8
"""The cosine below which round 2 has no penalty, since its average is a single cosine. Noise exceeds this value with a
probability of about 1e-8.
"""
VISIBLE_SHARE = 0.18
"""Above this share of a deviation's norm, the group filter sees a tensor, and the limit grows with the share squared.
A tight limit on large tensors would lose rare classes."""
_MIN_COSINE_DISTANCE = 0.05  # In a tensor with one value, honest cosines reach 1.
_MAX_SHARE_ERROR = 4.0  # Exact norms include the mean update, so a larger difference is not the sketch's error.
_MIN_TRUST = 0.01
"""An honest worker can reach the limit, and must remain a contributor to the tensor."""


class TensorState(Protocol):
    """The state that the tensor filter updates in place. The arrays are contiguous and indexed by worker."""

    tensor_sums: Floats
    tensor_cosines: Floats

    @property
    def aggregate_count(self) -> int:
        """The number of rounds that were added to the arrays."""


@compile_kernel()
def _subtract_center(rows: Matrix, coverage: Floats, center: Matrix, squared_sizes: Doubles) -> None:
    """Turns the sketches in `rows` into deviations, and writes their squared norms to `squared_sizes`."""
    for i in range(len(rows)):
        row, mean, share = rows[i], center[i % len(center)], coverage[i // len(center)]
        # The lower bound keeps rounding errors among identical updates from counting as deviations.
        lower_bound = 1e-8 * sum_products(row, row)
        for j in range(len(row)):
            row[j] -= share * mean[j]
        squared_sizes[i] = max(sum_products(row, row), lower_bound)


@compile_kernel()
def _measure_steps(sums: Matrix, sum_rows: Indices, steps: Matrix, products: Doubles) -> None:
    for i in range(len(steps)):
        total, step = sums[sum_rows[i]], steps[i]
        products[3 * i] = sum_products(total, total)
        products[3 * i + 1] = sum_products(total, step)
        products[3 * i + 2] = sum_products(step, step)


@compile_kernel()
def _add_steps(sums: Matrix, sum_rows: Indices, steps: Matrix, factors: Floats) -> None:
    for i in range(len(steps)):
        total, step, factor = sums[sum_rows[i]], steps[i], factors[i]
        for j in range(len(step)):
            total[j] += factor * step[j]


def _run_on_rows(function: Callable[[slice], object], rows: Floats) -> None:
    run_in_parts(function, len(rows), PASS_OPERATIONS * rows.size)


def _compute_deviations(
    sketches: Floats, clip_factors: Doubles, coverage: Doubles, group_size: int
) -> tuple[Floats, Doubles]:
    """Returns each clipped sketch's deviation in units of each tensor's scale, and those scales."""
    rows, factors = np.empty(sketches.shape, np.float32), clip_factors.astype(np.float32)[:, :, None]
    _run_on_rows(lambda part: np.multiply(sketches[part], factors[part], rows[part], dtype=np.float32), rows)
    center = compute_trimmed_mean(rows.reshape(len(rows), -1), group_size).reshape(rows.shape[1:])
    squared_sizes, shares = np.empty(rows.shape[:2]), coverage.astype(np.float32)

    def subtract_center(part: slice) -> None:
        _subtract_center(rows[part].reshape(-1, TENSOR_SKETCH_SIZE), shares[part], center, squared_sizes[part].ravel())

    _run_on_rows(subtract_center, rows)
    sizes = np.sqrt(squared_sizes)
    scales: Doubles = np.maximum(np.sort(sizes, axis=0)[-group_size - 1], 1e-30)
    divisors = np.maximum(scales, 0.01 * sizes).astype(np.float32)[:, :, None]
    _run_on_rows(lambda part: np.divide(rows[part], divisors[part], rows[part]), rows)
    return rows, scales


def _compute_max_fractions(sum_squares: Doubles, products: Doubles, step_squares: Doubles, limits: Doubles) -> Doubles:
    """Returns the largest fraction of each step that leaves the norm of its sum within the limit, or no larger."""
    roots = np.sqrt(products**2 + step_squares * np.maximum(limits**2 - sum_squares, 0)) - products
    fractions: Doubles = np.divide(roots, step_squares, out=np.ones_like(roots), where=roots < step_squares)
    return fractions


def _update_cosines(state: TensorState, workers: Indices, cosines: Doubles) -> Doubles:
    """Advances and returns the moving average of each deviation's cosine with the sum of the earlier ones."""
    averages = state.tensor_cosines
    averages[workers] += (cosines - averages[workers]) / np.clip(state.aggregate_count, 1, COSINE_ROUND_COUNT)
    return averages[workers].astype(np.float64)


def prepare_tensor_filter(
    state: TensorState, inputs: RuleInputs, clip_factors: Doubles, coverage: Doubles, group_size: int
) -> Callable[[Doubles], Doubles]:
    """Does the work that needs no trust, and returns the function that does the rest. Call that function once.

    It takes each contribution's trust, returns a factor on it by [contribution, tensor], and adds the admitted
    deviations to `state`. `clip_factors` are by [contribution, tensor]. `coverage` is the part of the mean update that
    each contribution is expected to contain.
    """
    sums, workers = state.tensor_sums, inputs.workers
    deviations, scales = _compute_deviations(inputs.tensor_sketches, clip_factors, coverage, group_size)
    sum_indices = np.arange(len(scales)) * sums.shape[1] // len(scales)
    if sums.shape[1] < len(scales):
        deviations = np.add.reduceat(deviations, np.unique(sum_indices, return_index=True)[1], axis=1)
    flat_sums, steps = sums.reshape(-1, TENSOR_SKETCH_SIZE), deviations.reshape(-1, TENSOR_SKETCH_SIZE)
    sum_rows = (workers[:, None] * sums.shape[1] + np.arange(sums.shape[1])).ravel()
    measurements = np.empty((len(steps), 3))
    _run_on_rows(lambda part: _measure_steps(flat_sums, sum_rows[part], steps[part], measurements[part].ravel()), steps)
    sum_squares, step_products, step_squares = measurements.T.copy().reshape(3, *deviations.shape[:2])
    # A weak shift does most of its harm before its sum reaches the limit, but its direction repeats from round 2 on.
    cosines = _update_cosines(state, workers, step_products / (np.sqrt(sum_squares * step_squares) + 1e-4))
    distances = 1 + _MIN_COSINE_DISTANCE - np.maximum(cosines, MIN_REFERENCE_COSINE)
    ceilings = np.interp(distances / np.sort(distances, axis=0)[group_size], COSINE_DISTANCE_RANGE, [0, 1])
    if state.aggregate_count <= 1:
        ceilings[cosines < MIN_SINGLE_COSINE] = 1
    _run_on_rows(lambda part: np.multiply(sums[part], TENSOR_SUM_DECAY, sums[part]), sums)
    sum_squares *= TENSOR_SUM_DECAY**2
    # Absent workers count toward the limit, so a minority keeps its limit when one of its members misses a round.
    absent_sums = np.delete(sums, workers, axis=0)
    absent_norms = np.sqrt(compute_inner_products(absent_sums, absent_sums))
    # The short sketches understate a tensor's share by chance, which would put honest workers beyond its limit.
    exact_squares = np.sort(inputs.squared_norms * clip_factors**2, axis=0)[-group_size - 1] + 1e-100
    squared_shares, exact_shares = (np.bincount(sum_indices, row) / row.sum() for row in (scales**2, exact_squares))
    squared_shares = np.clip(exact_shares, squared_shares, _MAX_SHARE_ERROR * squared_shares)

    def filter_tensors(trust: Doubles) -> Doubles:
        products = step_products * (TENSOR_SUM_DECAY * trust[:, None])
        squares = step_squares * np.square(trust)[:, None]
        norms = np.sqrt(np.maximum(sum_squares + 2 * products + squares, 0))
        limits = np.maximum(np.sort(np.vstack([norms, absent_norms]), axis=0)[-group_size - 1], 1)
        is_noise = (cosines < MAX_NOISE_COSINE) & (norms < NOISE_SUM_FACTOR * limits)
        is_noise &= state.aggregate_count >= 2 * COSINE_ROUND_COUNT
        limits *= np.maximum(TENSOR_SUM_FACTOR, squared_shares / VISIBLE_SHARE**2)
        fractions = np.where(is_noise, 1, _compute_max_fractions(sum_squares, products, squares, limits))
        admitted = (fractions * trust[:, None]).astype(np.float32).ravel()
        _run_on_rows(lambda part: _add_steps(flat_sums, sum_rows[part], steps[part], admitted[part]), steps)
        factors: Doubles = np.maximum(np.minimum(fractions**2 * fractions, ceilings)[:, sum_indices], _MIN_TRUST)
        return factors

    return filter_tensors


def normalize_tensor_trust(tensor_trust: Doubles, shares: Doubles) -> Doubles:
    """Returns `tensor_trust`, scaled so that the other workers take over the weight that a worker loses in a tensor."""
    factors: Doubles = tensor_trust * shares.sum() / multiply_arrays(shares, tensor_trust)
    return factors
