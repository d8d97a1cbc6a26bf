"""Matrix products whose bits are the same on every CPU.

`@` calls BLAS, whose order of summation and use of fused multiply-add depend on the CPU and on the thread count. A
round's weights must not depend on either, so rules use `multiply_arrays`. See
journal/bugs/wrong-21-older-filter-state.md.
"""

from __future__ import annotations

import math
from typing import Any

import numba
import numpy as np
from llvmlite import ir
from numba.extending import intrinsic
from numpy.typing import NDArray

from pullpush.algorithm.kernels import Doubles, Floats, Matrix, compile_block_function, compile_kernel
from pullpush.algorithm.threads import run_in_parts

_TILE_ROW_COUNT = 16  # Rows of the product that share each load of four rows of the right factor.
_LANE_COUNT = 32
_INTEGER_NORM = 4000  # With rounding, a norm stays below 2 ** 12, and each partial sum of a product below 2 ** 24.


@compile_kernel()
def _add_product(left: Matrix, right: Matrix, product: Matrix) -> None:
    """Adds `left @ right` to `product`. Vectorizes over the product's columns, so that no sum is reordered."""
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
def _add_sparse_product(left_columns: Matrix, right: Matrix, product: Matrix) -> None:
    for k in range(len(right)):
        for i in range(len(product)):
            factor = left_columns[k, i]
            if factor != 0:
                row, total = right[k], product[i]
                for j in range(len(total)):
                    total[j] += factor * row[j]


@intrinsic
def _sum_lane_products(_: Any, left: Any, right: Any, start: Any) -> Any:
    """The inner product of _LANE_COUNT values from `start`, as a tree. Numba vectorizes no sum with a fixed order."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        def load_lanes(array_type: Any, array: Any) -> Any:
            pointer = builder.gep(context.make_array(array_type)(context, builder, array).data, [arguments[2]])
            vector_type = ir.VectorType(context.get_value_type(array_type.dtype), _LANE_COUNT)
            lanes = builder.load(builder.bitcast(pointer, vector_type.as_pointer()), align=1)
            return builder.fpext(lanes, ir.VectorType(ir.DoubleType(), _LANE_COUNT))

        def select_lanes(lanes: Any, first: int, count: int) -> Any:
            indices = ir.Constant(ir.VectorType(ir.IntType(32), count), list(range(first, first + count)))
            return builder.shuffle_vector(lanes, lanes, indices)

        totals = builder.fmul(*map(load_lanes, signature.args[:2], arguments[:2]))
        while count := totals.type.count // 2:
            totals = builder.fadd(select_lanes(totals, 0, count), select_lanes(totals, count, count))
        return builder.extract_element(totals, ir.IntType(32)(0))

    return (numba.float64(left, right, start), generate_code) if left.layout == right.layout == "C" else None


@compile_block_function
def sum_products(left: Any, right: Any) -> Any:
    """For kernels: the inner product of two contiguous vectors in float64, in a fixed order."""
    total = 0.0
    unrolled_count = len(left) // _LANE_COUNT * _LANE_COUNT
    for start in range(0, unrolled_count, _LANE_COUNT):
        total += _sum_lane_products(left, right, start)  # type: ignore[call-arg]
    for j in range(unrolled_count, len(left)):
        total += np.float64(left[j]) * right[j]
    return total


@compile_kernel()
def _add_row_products(left: Matrix, right: Matrix, totals: Doubles) -> None:
    for i in range(len(left)):
        totals[i] += sum_products(left[i], right[i if len(right) > 1 else 0])


@compile_kernel()
def _project_rows(rows: Doubles, vector: Doubles, projections: Doubles) -> None:
    for i in range(len(projections)):
        projections[i] = sum_products(rows[i * len(vector) : (i + 1) * len(vector)], vector)


@compile_kernel()
def _add_weighted_rows(weights: Doubles, rows: Doubles, total: Doubles) -> None:
    for i in range(len(weights)):
        row = rows[i * len(total) :]
        for j in range(len(total)):
            total[j] += weights[i] * row[j]


@compile_kernel()
def _measure_distances(rows: Doubles, center: Doubles, distances: Doubles) -> None:
    differences = np.empty_like(center)
    for i in range(len(distances)):
        row = rows[i * len(center) :]
        for j in range(len(center)):
            differences[j] = row[j] - center[j]
        distances[i] = np.sqrt(sum_products(differences, differences))


@compile_kernel()
def _normalize_rows(rows: Doubles, row_size: int) -> None:
    for start in range(0, len(rows), row_size):
        row = rows[start : start + row_size]
        factor = 1 / (np.sqrt(sum_products(row, row)) + 1e-100)
        for j in range(row_size):
            row[j] *= factor


def _flatten_to_float64(array: NDArray[Any]) -> Doubles:
    return np.require(array, np.float64, ("C", "W")).reshape(-1)


def _convert_to_matrix(array: NDArray[Any]) -> Matrix:
    return np.require(array, np.float32, ("C", "W")).reshape(math.prod(array.shape[:-1]), array.shape[-1])


def compute_inner_products(left: Floats, right: Floats) -> Doubles:
    """Returns the inner products along the last axis in float64. `right` has the shape of `left`, or one row."""
    totals = np.zeros(left.shape[:-1])
    _add_row_products(_convert_to_matrix(left), _convert_to_matrix(right), totals.reshape(-1))
    return totals


def compute_distances(rows: NDArray[Any], center: NDArray[Any] | float = 0.0) -> Doubles:
    """Returns the Euclidean distance from `center` along the last axis of `rows`."""
    distances = np.empty(rows.shape[:-1])
    vector = np.full(rows.shape[-1], center, np.float64)
    _measure_distances(_flatten_to_float64(rows), vector, distances.reshape(-1))
    return distances


def normalize_rows(rows: NDArray[Any]) -> Doubles:
    """Returns `rows` in float64, scaled to unit norm along the last axis. A row of zeros stays zero."""
    directions = rows.astype(np.float64, order="C")
    _normalize_rows(directions.reshape(-1), rows.shape[-1])
    return directions


def round_rows(rows: Floats) -> tuple[Floats, Floats]:
    """Returns `rows` rounded to integer multiples of a unit per row, as the integers and the units.

    The integers' inner products are exact in float32, in whatever order BLAS sums. For a sketch, the rounding error of
    an inner product is about 1e-4 of the product of the norms.
    """
    units = (np.sqrt(compute_inner_products(rows, rows)) / _INTEGER_NORM + 1e-20).astype(np.float32)
    integers = rows / units[:, None]
    return np.rint(integers, out=integers), units


def compute_gram(rows: Floats) -> Floats:
    """Returns `rows @ rows.T`, with the error of `round_rows`."""
    integers, units = round_rows(rows)
    gram = np.empty((len(rows), len(rows)), np.float32)
    quarter, half = len(rows) // 4, len(rows) // 2
    top, bottom = slice(half), slice(half, None)
    # The tiles take equally long, since BLAS computes only half of a symmetric one.
    tiles = [(top, top), (bottom, bottom), (slice(quarter), bottom), (slice(quarter, half), bottom)]

    def compute_tiles(part: slice) -> None:
        for left, right in tiles[part]:
            tile = integers[left] @ integers[right].T
            tile *= units[left, None] * units[right]
            gram[left, right] = tile
            if left != right:
                gram[right, left] = tile.T

    run_in_parts(compute_tiles, len(tiles), gram.size * rows.shape[1] // 2)
    return gram


def multiply_sparse(left: Floats, right: Floats) -> Floats:
    """Returns `left @ right` of two matrices, in a time that is proportional to the nonzero values of `left`."""
    product = np.zeros((len(left), right.shape[1]), np.float32)
    rows = _convert_to_matrix(right)

    def add_rows(part: slice) -> None:
        _add_sparse_product(_convert_to_matrix(left[part].T), rows, product[part])

    run_in_parts(add_rows, len(left), 4 * int(np.count_nonzero(left)) * right.shape[1])
    return product


def multiply_arrays(left: NDArray[Any], right: NDArray[Any]) -> Any:
    """Returns `left @ right` of vectors or matrices. The product of two matrices is computed in float32."""
    if left.ndim == 2 and right.ndim == 1 and left.dtype == np.float64:
        projections = np.empty(len(left))
        _project_rows(_flatten_to_float64(left), _flatten_to_float64(right), projections)
        return projections
    if left.ndim == 2 and right.ndim == 1 and left.dtype == right.dtype == np.float32:
        return compute_inner_products(left, right[None]).astype(np.float32)
    if right.ndim == 1:
        return (left * right).sum(axis=-1)
    if left.ndim == 1 and right.dtype == np.float64:
        total = np.zeros(right.shape[1])
        _add_weighted_rows(_flatten_to_float64(left), _flatten_to_float64(right), total)
        return total
    if left.ndim == 1:
        return multiply_sparse(left[None], right)[0]
    product = np.zeros((len(left), right.shape[1]), np.float32)
    left, right = _convert_to_matrix(left), _convert_to_matrix(right)
    run_in_parts(lambda part: _add_product(left[part], right, product[part]), len(left), len(left) * right.size)
    return product
