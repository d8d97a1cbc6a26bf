"""Norms and a secret random projection of encoded updates. Both add across slices.

The sketch of a tile D is `A' D B`, for random probes A and B with few columns. Whitening multiplies D by a matrix on
each side, so it is applied to the probes and costs an upload nothing.
"""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import Any

import numba
import numpy as np
from llvmlite import ir
from numba.core import cgutils
from numba.extending import intrinsic

from pullpush.algorithm.codec import decode_block, split_payload
from pullpush.algorithm.kernels import BLOCK_SIZE, Bytes, Doubles, Floats, Indices, Matrix, compile_kernel
from pullpush.algorithm.tiles import Tile
from pullpush.algorithm.whitening import Whitening

SKETCH_SIZE = 1024
_LEFT_PROBE_COUNT = 64
_MIN_LARGE_TILE_SIZE = 2**16
_MAX_ORTHOGONAL_SIZE = 256
_CHUNK_SIZE = 4096
_BLOCK_ROW_COUNT = 8
_LANE_COUNT = 16
_FIELD_COUNT = 7


def _emit_block_product(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
    """Emits `_multiply_block` as LLVM IR. Numba's own vectorization of these loops takes three times as long."""
    left, right, output = (context.make_array(signature.args[0])(context, builder, array) for array in arguments[:3])
    first_row, first_column = arguments[3:]
    vector = ir.VectorType(ir.FloatType(), _LANE_COUNT)
    first_lanes = ir.VectorType(ir.IntType(32), _LANE_COUNT)(None)

    def get_pointer(matrix: Any, row: Any, column: Any, value_type: Any) -> Any:
        offset = builder.add(builder.mul(row, builder.extract_value(matrix.shape, 1)), column)
        return builder.bitcast(builder.gep(matrix.data, [offset]), value_type.as_pointer())

    rows = [builder.add(first_row, first_row.type(row)) for row in range(_BLOCK_ROW_COUNT)]
    totals = [cgutils.alloca_once_value(builder, vector(None)) for _ in rows]
    with cgutils.for_range(builder, builder.extract_value(left.shape, 1)) as loop:
        right_values = builder.load(get_pointer(right, loop.index, first_column, vector), align=4)
        for row, total in zip(rows, totals, strict=True):
            left_value = builder.load(get_pointer(left, row, loop.index, ir.FloatType()))
            left_values = builder.insert_element(vector(None), left_value, first_row.type(0))
            left_values = builder.shuffle_vector(left_values, left_values, first_lanes)
            product = builder.fmul(left_values, right_values, flags=["contract"])
            builder.store(builder.fadd(builder.load(total), product, flags=["contract"]), total)
    for row, total in zip(rows, totals, strict=True):
        builder.store(builder.load(total), get_pointer(output, row, first_column, vector), align=4)


def _type_block_product(_: Any, left: Any, right: Any, output: Any, first_row: Any, first_column: Any) -> Any:
    return numba.void(left, right, output, numba.int64, numba.int64), _emit_block_product


_multiply_block: Any = intrinsic(_type_block_product)
"""Writes _BLOCK_ROW_COUNT x _LANE_COUNT values of `left @ right` to `output`."""


@compile_kernel(inline=True)
def _multiply_matrices(left: Matrix, right: Matrix, output: Matrix) -> None:
    """Computes `output = left @ right` in whole blocks. A BLAS call would need the GIL for each chunk of an upload."""
    for first_row in range(0, len(left), _BLOCK_ROW_COUNT):
        for first_column in range(0, right.shape[1], _LANE_COUNT):
            _multiply_block(left, right, output, first_row, first_column)


@compile_kernel()
def _decode_chunk(
    floats: Floats, codes: Bytes, bits: int, first_block: int, min_block: int, stop_block: int, output: Floats
) -> None:
    """Fills `output` from `first_block` on, with zeros for the blocks outside [min_block, stop_block)."""
    for index in range(len(output) // BLOCK_SIZE):
        target = output[index * BLOCK_SIZE : (index + 1) * BLOCK_SIZE]
        if min_block <= first_block + index < stop_block:
            decode_block(floats, codes, bits, first_block + index, target)
        else:
            target[:] = 0


@compile_kernel(inline=True)
def _sum_squares(values: Floats) -> np.float32:
    total = np.float32(0)
    for index in range(len(values)):
        total += values[index] * values[index]
    return total


@compile_kernel(reassociate=True)
def _measure_tiles(
    floats: Floats, codes: Bytes, bits: int, fields: Indices, probes: Floats, sketch: Floats, squared_norms: Doubles
) -> None:
    """`fields` and `probes` are those of `_list_fields` and `_create_probes`, concatenated over the tiles."""
    for index in range(0, len(fields), _FIELD_COUNT):
        tensor, row_count, column_count, offset, start, stop, probe_count = fields[index : index + _FIELD_COUNT]
        left = probes[: _LEFT_PROBE_COUNT * row_count].reshape(_LEFT_PROBE_COUNT, row_count)
        right = probes[left.size : left.size + probe_count * column_count].reshape(column_count, probe_count)
        probes = probes[left.size + right.size :]

        chunk_row_count = _BLOCK_ROW_COUNT * (1 + _CHUNK_SIZE // (_BLOCK_ROW_COUNT * column_count))
        values = np.empty(chunk_row_count * column_count + 2 * BLOCK_SIZE, np.float32)
        right_products = np.empty((row_count, probe_count), np.float32)
        next_block = start // BLOCK_SIZE
        for first_row in range(0, row_count, chunk_row_count):
            first = offset + first_row * column_count
            size = min(chunk_row_count, row_count - first_row) * column_count
            first_block = first // BLOCK_SIZE
            stop_block = (first + size - 1) // BLOCK_SIZE + 1
            chunk = values[: (stop_block - first_block) * BLOCK_SIZE]
            _decode_chunk(floats, codes, bits, first_block, start // BLOCK_SIZE, stop // BLOCK_SIZE, chunk)
            # Consecutive chunks can share a block.
            squared_norms[tensor] += _sum_squares(chunk[max(next_block - first_block, 0) * BLOCK_SIZE :])
            next_block = stop_block
            rows = values[first % BLOCK_SIZE : first % BLOCK_SIZE + size].reshape(-1, column_count)
            _multiply_matrices(rows, right, right_products[first_row:])

        products = np.empty((_LEFT_PROBE_COUNT, probe_count), np.float32)
        _multiply_matrices(left, right_products, products)
        for j, product in enumerate(products.ravel()):
            sketch[j % SKETCH_SIZE] += probes[j] * product
        probes = probes[products.size :]


def _count_right_probes(tile: Tile) -> int:
    """Returns the multiply-adds per value. Fewer probes give a larger error in the norm of a low-rank update."""
    return _LANE_COUNT if tile.value_count >= _MIN_LARGE_TILE_SIZE else 4 * _LANE_COUNT


def _list_fields(tile: Tile, first_tensor: int) -> list[int]:
    row_count = tile.row_count + -tile.row_count % _BLOCK_ROW_COUNT
    offsets = [tile.first_row_offset, tile.start, tile.stop]
    return [tile.tensor - first_tensor, row_count, tile.column_count, *offsets, _count_right_probes(tile)]


def _draw_probes(generator: np.random.Generator, probe_count: int, size: int) -> Floats:
    """Returns `probes[probe, size]`, whose product with a vector has the vector's squared norm on average."""
    probes = generator.standard_normal((probe_count, size), np.float32)
    if size > _MAX_ORTHOGONAL_SIZE:
        return probes / math.sqrt(probe_count)
    # Few random values are far from orthogonal, which would add to the error of every inner product.
    left_vectors, _, right_vectors = np.linalg.svd(probes, full_matrices=False)
    orthogonal_probes: Floats = left_vectors @ right_vectors * math.sqrt(max(size / probe_count, 1))
    return orthogonal_probes


def _create_probes(seed: int, tile: Tile, whitening: Whitening | None, index: int) -> list[Floats]:
    """Returns the left probes, the right probes, and a random sign for each of their products."""
    generator = np.random.default_rng([seed, tile.first_block])
    left = _draw_probes(generator, _LEFT_PROBE_COUNT, tile.row_count)
    right = _draw_probes(generator, _count_right_probes(tile), tile.column_count)
    signs = generator.choice(np.array([-1, 1], np.float32), len(left) * len(right))
    if whitening:
        factors = whitening.factors[index]
        left = factors.left.multiply_rows(left)
        right = factors.scale * factors.right.multiply_rows(right)
    return [np.pad(left, ((0, 0), (0, -tile.row_count % _BLOCK_ROW_COUNT))).ravel(), right.T.ravel(), signs]


class Projection:
    """Measures the payloads of one slice. The probes before whitening depend only on `seed` and `tiles`.

    Sketches under two similar whitenings are therefore similar, and can be added to the same sums.
    """

    def __init__(self, seed: int, tiles: Sequence[Tile], whitening: Whitening | None = None) -> None:
        self._tiles = tiles
        self._fields = np.array([_list_fields(tile, tiles[0].tensor) for tile in tiles], np.int64).ravel()
        self._probes = np.concatenate(
            [probes for index, tile in enumerate(tiles) for probes in _create_probes(seed, tile, whitening, index)]
        )

    def measure(self, payload: Bytes, bits: int) -> tuple[Floats, Doubles]:
        """Returns the sketch of `payload`, and its squared norm in each tensor that the slice overlaps.

        A non-finite or overflowing value gives a non-finite squared norm.
        """
        sketch = np.zeros(SKETCH_SIZE, np.float32)
        squared_norms = np.zeros(self._tiles[-1].tensor - self._tiles[0].tensor + 1)
        floats, codes = split_payload(payload, self._tiles[-1].stop, bits)
        _measure_tiles(floats, codes, bits, self._fields, self._probes, sketch, squared_norms)
        return sketch, squared_norms


def encode_sketch(sketch: Floats) -> bytes:
    """Returns a float32 scale and one signed byte per value. The rounding error is under 1% of the sketch's norm."""
    scale = np.float32(max(np.abs(sketch).max() / 127, 1e-37))
    return b"".join([scale.tobytes(), np.rint(sketch / scale).astype(np.int8).tobytes()])


def decode_sketch(encoded: bytes) -> Floats:
    """Reverses `encode_sketch`."""
    return np.frombuffer(encoded, np.float32, count=1) * np.frombuffer(encoded, np.int8, offset=4)
