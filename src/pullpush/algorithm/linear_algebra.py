"""Matrix products whose bits are the same on every CPU.

`@` calls BLAS, whose order of summation and use of fused multiply-add depend on the CPU and on the thread count. The
weights of a round must not, so rules use `multiply_arrays`. See journal/wrong-21-older-filter-state.md.
"""

from __future__ import annotations

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from pullpush.algorithm.kernels import Doubles, Floats, Matrix, compile_kernel

_TILE_ROW_COUNT = 16  # These rows of the product share each load of four rows of the right factor.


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


@compile_kernel()
def _add_row_products(left: Matrix, right: Matrix, totals: Doubles) -> None:
    for i in range(len(left)):
        total = 0.0
        for j in range(left.shape[1]):
            total += np.float64(left[i, j]) * right[i, j]
        totals[i] += total


def _convert_to_matrix(array: NDArray[Any]) -> Matrix:
    return np.require(array, np.float32, ("C", "W")).reshape(math.prod(array.shape[:-1]), array.shape[-1])


def compute_inner_products(left: Floats, right: Floats) -> Doubles:
    """Returns the inner products along the last axis of two arrays of the same shape, computed in float64."""
    totals = np.zeros(left.shape[:-1])
    _add_row_products(_convert_to_matrix(left), _convert_to_matrix(right), totals.reshape(-1))
    return totals


def normalize_rows(rows: NDArray[Any]) -> Doubles:
    """Returns `rows` in float64, scaled to unit norm along the last axis. A row of zeros stays zero."""
    values = rows.astype(np.float64)
    directions: Doubles = values / (np.linalg.norm(values, axis=-1, keepdims=True) + 1e-100)
    return directions


def multiply_arrays(left: NDArray[Any], right: NDArray[Any]) -> Any:
    """Returns `left @ right` of vectors or matrices. The product of two matrices is computed in float32."""
    if right.ndim == 1:
        return (left * right).sum(axis=-1)
    if left.ndim == 1:
        return (left[:, None] * right).sum(axis=0)
    product = np.zeros((len(left), right.shape[1]), np.float32)
    _add_product(_convert_to_matrix(left), _convert_to_matrix(right), product)
    return product
