"""Matrix products whose bits are the same on every CPU.

`@` calls BLAS, whose order of summation and use of fused multiply-add depend on the CPU and on the thread count. The
weights of a round must not, so rules use `multiply_arrays`. See journal/bugs/wrong-21-older-filter-state.md.
"""

from __future__ import annotations

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from pullpush.algorithm.kernels import Doubles, Floats, Matrix, compile_kernel

_TILE_ROW_COUNT = 16  # These rows of the product share each load of four rows of the right factor.
_INTEGER_NORM = 2.0**26  # Every partial sum of an inner product then stays below 2 ** 53.


@compile_kernel()
def _add_product(left: Matrix, right: Matrix, product: Matrix) -> None:
    """Vectorizes over the product's columns, so that no sum is reordered."""
    unrolled_count = len(right) // 4 * 4
    for first_row in range(0, len(left), _TILE_ROW_COUNT):
        for k in range(0, unrolled_count, 4):
            b0, b1, b2, b3 = right[k], right[k + 1], right[k + 2], right[k + 3]
            for i in range(first_row, min(first_row + _TILE_ROW_COUNT, len(left))):
                a0, a1, a2, a3, total = left[i, k], left[i, k + 1], left[i, k + 2], left[i, k + 3], product[i]
                for j in range(len(total)):
                    total[j] += (a0 * b0[j] + a1 * b1[j]) + (a2 * b2[j] + a3 * b3[j])
    for i in range(len(left)):
        for k in range(unrolled_count, len(right)):
            for j in range(product.shape[1]):
                product[i, j] += left[i, k] * right[k, j]


@compile_kernel(inline=True)
def sum_products(left: Any, right: Any) -> Any:
    """For kernels: the inner product of two vectors in float64. Its four partial sums overlap, in a fixed order."""
    total_0 = total_1 = total_2 = total_3 = 0.0
    unrolled_count = np.uint64(len(left) // 4 * 4)
    one, two, three = np.uint64(1), np.uint64(2), np.uint64(3)  # An unsigned index needs no test for wraparound.
    for j in range(np.uint64(0), unrolled_count, np.uint64(4)):
        total_0 += np.float64(left[j]) * right[j]
        total_1 += np.float64(left[j + one]) * right[j + one]
        total_2 += np.float64(left[j + two]) * right[j + two]
        total_3 += np.float64(left[j + three]) * right[j + three]
    for j in range(unrolled_count, np.uint64(len(left))):
        total_0 += np.float64(left[j]) * right[j]
    return (total_0 + total_1) + (total_2 + total_3)


@compile_kernel()
def _add_row_products(left: Matrix, right: Matrix, totals: Doubles) -> None:
    for i in range(len(left)):
        totals[i] += sum_products(left[i], right[i])


@compile_kernel()
def _project_rows(rows: Doubles, vector: Doubles, projections: Doubles) -> None:
    for i, row in enumerate(rows.reshape(len(projections), len(vector))):
        projections[i] = sum_products(row, vector)


@compile_kernel()
def _add_weighted_rows(weights: Doubles, rows: Doubles, total: Doubles) -> None:
    for i, row in enumerate(rows.reshape(len(weights), len(total))):
        for j in range(len(total)):
            total[j] += weights[i] * row[j]


@compile_kernel()
def _measure_distances(rows: Doubles, center: Doubles, distances: Doubles) -> None:
    differences = np.empty_like(center)
    for i, row in enumerate(rows.reshape(len(distances), len(center))):
        for j in range(len(center)):
            differences[j] = row[j] - center[j]
        distances[i] = np.sqrt(sum_products(differences, differences))


def _flatten_to_doubles(array: NDArray[Any]) -> Doubles:
    return np.require(array, np.float64, ("C", "W")).reshape(-1)


def _convert_to_matrix(array: NDArray[Any]) -> Matrix:
    return np.require(array, np.float32, ("C", "W")).reshape(math.prod(array.shape[:-1]), array.shape[-1])


def compute_inner_products(left: Floats, right: Floats) -> Doubles:
    """Returns the inner products along the last axis of two arrays of the same shape, computed in float64."""
    totals = np.zeros(left.shape[:-1])
    _add_row_products(_convert_to_matrix(left), _convert_to_matrix(right), totals.reshape(-1))
    return totals


def compute_distances(rows: NDArray[Any], center: NDArray[Any] | float = 0.0) -> Doubles:
    """Returns the Euclidean distance from `center` along the last axis of `rows`."""
    distances = np.empty(rows.shape[:-1])
    vector = _flatten_to_doubles(np.broadcast_to(center, rows.shape[-1]))
    _measure_distances(_flatten_to_doubles(rows), vector, distances.reshape(-1))
    return distances


def normalize_rows(rows: NDArray[Any]) -> Doubles:
    """Returns `rows` in float64, scaled to unit norm along the last axis. A row of zeros stays zero."""
    directions = rows.astype(np.float64)
    directions /= compute_distances(directions)[..., None] + 1e-100
    return directions


def compute_gram(rows: Floats) -> Floats:
    """Returns `rows @ rows.T`. Rows are rounded to integers so small that BLAS is exact in float64, in any order."""
    units = compute_distances(rows) / _INTEGER_NORM + 1e-100
    integers = rows / units[:, None]
    np.rint(integers, out=integers)
    products = integers @ integers.T
    products *= units
    products *= units[:, None]
    gram: Floats = products.astype(np.float32)
    return gram


def multiply_arrays(left: NDArray[Any], right: NDArray[Any]) -> Any:
    """Returns `left @ right` of vectors or matrices. The product of two matrices is computed in float32."""
    if left.ndim == 2 and right.ndim == 1 and left.dtype == np.float64:
        projections = np.empty(len(left))
        _project_rows(_flatten_to_doubles(left), _flatten_to_doubles(right), projections)
        return projections
    if right.ndim == 1:
        return (left * right).sum(axis=-1)
    if left.ndim == 1 and right.dtype == np.float64:
        total = np.zeros(right.shape[1])
        _add_weighted_rows(_flatten_to_doubles(left), _flatten_to_doubles(right), total)
        return total
    if left.ndim == 1:
        return (left[:, None] * right).sum(axis=0)
    product = np.zeros((len(left), right.shape[1]), np.float32)
    _add_product(_convert_to_matrix(left), _convert_to_matrix(right), product)
    return product
