"""Limits each worker's persistent deviation in each tensor. See journal/bugs/accuracy-2-small-tensors.md.

The group filter measures whole updates, so it cannot see a tensor that has a small share of their norm.
"""

from __future__ import annotations

from typing import Protocol

import numpy as np

from pullpush.algorithm.kernels import Doubles, Floats, Indices, Matrix, compile_kernel
from pullpush.algorithm.linear_algebra import compute_inner_products, multiply_arrays, sum_products
from pullpush.algorithm.rules.coordinate_wise import compute_trimmed_mean
from pullpush.algorithm.rules.interface import RuleInputs
from pullpush.algorithm.sketch import TENSOR_SKETCH_SIZE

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
    """The state that `filter_tensors` updates in place. The arrays are contiguous and indexed by worker."""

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
        products[i] = sum_products(total, total)
        products[len(steps) + i] = sum_products(total, step)
        products[2 * len(steps) + i] = sum_products(step, step)


@compile_kernel()
def _add_steps(sums: Matrix, sum_rows: Indices, steps: Matrix, factors: Floats) -> None:
    for i in range(len(steps)):
        total, step, factor = sums[sum_rows[i]], steps[i], factors[i]
        for j in range(len(step)):
            total[j] += factor * step[j]


def _compute_deviations(sketches: Floats, coverage: Doubles, group_size: int) -> Doubles:
    """Replaces each sketch by its deviation, in units of each tensor's scale. Returns those scales."""
    center = compute_trimmed_mean(sketches.reshape(len(sketches), -1), group_size).reshape(sketches.shape[1:])
    squared_sizes = np.empty(sketches.shape[:2])
    _subtract_center(
        sketches.reshape(-1, TENSOR_SKETCH_SIZE), coverage.astype(np.float32), center, squared_sizes.ravel()
    )
    sizes = np.sqrt(squared_sizes)
    scales: Doubles = np.maximum(np.sort(sizes, axis=0)[-group_size - 1], 1e-30)
    sketches /= np.maximum(scales, 0.01 * sizes).astype(np.float32)[:, :, None]
    return scales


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


def filter_tensors(
    state: TensorState, inputs: RuleInputs, clip_factors: Doubles, coverage: Doubles, trust: Doubles, group_size: int
) -> Doubles:
    """Returns a factor on `trust` by [contribution, tensor], and adds the admitted deviations to `state`.

    `clip_factors` are by [contribution, tensor]. `coverage` is the part of the mean update that each contribution is
    expected to contain.
    """
    sums, workers = state.tensor_sums, inputs.workers
    deviations = np.multiply(inputs.tensor_sketches, clip_factors[:, :, None], dtype=np.float32, order="C")
    scales = _compute_deviations(deviations, coverage, group_size)
    sum_indices = np.arange(len(scales)) * sums.shape[1] // len(scales)
    if sums.shape[1] < len(scales):
        deviations = np.add.reduceat(deviations, np.unique(sum_indices, return_index=True)[1], axis=1)
    flat_sums, steps = sums.reshape(-1, TENSOR_SKETCH_SIZE), deviations.reshape(-1, TENSOR_SKETCH_SIZE)
    sum_rows = (workers[:, None] * sums.shape[1] + np.arange(sums.shape[1])).ravel()
    sum_squares, products, step_squares = measurements = np.empty((3, *deviations.shape[:2]))
    _measure_steps(flat_sums, sum_rows, steps, measurements.ravel())
    # A weak shift does most of its harm before its sum reaches the limit, but its direction repeats from round 2 on.
    cosines = _update_cosines(state, workers, products / (np.sqrt(sum_squares * step_squares) + 1e-4))
    distances = 1 + _MIN_COSINE_DISTANCE - np.maximum(cosines, MIN_REFERENCE_COSINE)
    ceilings = np.interp(distances / np.sort(distances, axis=0)[group_size], COSINE_DISTANCE_RANGE, [0, 1])
    if state.aggregate_count <= 1:
        ceilings[cosines < MIN_SINGLE_COSINE] = 1
    sums *= TENSOR_SUM_DECAY
    sum_squares *= TENSOR_SUM_DECAY**2
    products *= TENSOR_SUM_DECAY * trust[:, None]
    step_squares *= np.square(trust)[:, None]
    # Absent workers count toward the limit, so a minority keeps its limit when one of its members misses a round.
    absent_sums = np.delete(sums, workers, axis=0)
    norms = np.sqrt(np.maximum(sum_squares + 2 * products + step_squares, 0))
    all_norms = np.vstack([norms, np.sqrt(compute_inner_products(absent_sums, absent_sums))])
    # The short sketches understate a tensor's share by chance, which would put honest workers beyond its limit.
    exact_squares = np.sort(inputs.squared_norms * clip_factors**2, axis=0)[-group_size - 1] + 1e-100
    squared_shares, exact_shares = (np.bincount(sum_indices, row) / row.sum() for row in (scales**2, exact_squares))
    squared_shares = np.clip(exact_shares, squared_shares, _MAX_SHARE_ERROR * squared_shares)
    limits = np.maximum(np.sort(all_norms, axis=0)[-group_size - 1], 1)
    is_noise = (cosines < MAX_NOISE_COSINE) & (norms < NOISE_SUM_FACTOR * limits)
    is_noise &= state.aggregate_count >= 2 * COSINE_ROUND_COUNT
    limits *= np.maximum(TENSOR_SUM_FACTOR, squared_shares / VISIBLE_SHARE**2)
    fractions = np.where(is_noise, 1, _compute_max_fractions(sum_squares, products, step_squares, limits))
    _add_steps(flat_sums, sum_rows, steps, (fractions * trust[:, None]).astype(np.float32).ravel())
    factors: Doubles = np.maximum(np.minimum(fractions**2 * fractions, ceilings)[:, sum_indices], _MIN_TRUST)
    return factors


def normalize_tensor_trust(tensor_trust: Doubles, shares: Doubles) -> Doubles:
    """Returns `tensor_trust`, scaled so that the other workers take over the weight that a worker loses in a tensor."""
    factors: Doubles = tensor_trust * shares.sum() / multiply_arrays(shares, tensor_trust)
    return factors
