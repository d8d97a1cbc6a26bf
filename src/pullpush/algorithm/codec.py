"""Blockwise encodings of float32 vectors whose length is a multiple of BLOCK_SIZE.

A payload of 3, 4 or 8 bits is one little-endian float32 scale per block, then the codes. A value is
`scale * (code - 2 ** (bits - 1))`. A block's codes are n words, and word j holds the values j, j + n, and so on, from
its low bits up. A word is one byte, but at 3 bits it is the bytes j, j + 32 and j + 64. A payload of 32 bits is the
values themselves. Decoding is part of the stored format, and encoding gives the same bytes on every CPU.
"""

from __future__ import annotations

import numpy as np

from pullpush.algorithm.kernels import (
    BLOCK_SIZE,
    GROUP_SIZE,
    ByteGroup,
    Bytes,
    Floats,
    Indices,
    Matrix,
    compile_block_function,
    compile_kernel,
)
from pullpush.algorithm.settings import Quantizer

SEGMENT_BLOCKS = 512
"""The blocks per segment, which is the unit of pipelining. A segment's 512 KiB of float32 values stay in the L2 cache
between passes.
"""
_MIN_MAGNITUDE = 1e-37
"""Smaller scales and peaks count as zero, because their inverse could overflow."""
_STEP_FACTOR = 0.4
"""The step at 3 bits, as a multiple of `sum(|x| ** 3) / sum(x ** 2)`, which ignores zeros and grows with the tails. At
4 bits, clipping would gain little and double the residual of a persistent update: see journal/compression.md."""
_MAX_SCALE_GROWTH = 1.5
"""The largest scale, as a multiple of the least-squares scale. Below 2, the error's norm is smaller than the block's,
so error feedback is stable.
"""
_FIXED_POINT_UNIT = np.float32(2**16)
"""A block's sums are taken in int32, which vectorizes and is exact in any order. No sum exceeds 2 ** 14."""
_TIE_FRACTION = 0.25
_TIE_GROUP_SIZES = (1, 16)
_MAX_TIE_DEVIATIONS = 3
"""The standard deviations by which the count of values near ties may miss its mean, in one block and in 16. That is a
weight within a third and a twelfth. A sample gives no exact density, and dither in every block costs 0.2 points."""
_DITHER_COUNT = 4096
_DITHER = np.random.RandomState(0).uniform(-0.499, 0.499, _DITHER_COUNT + BLOCK_SIZE).astype(np.float32)
_NO_DITHER = np.zeros_like(_DITHER)


def get_encoded_size(value_count: int, bits: int) -> int:
    """Returns the payload length in bytes."""
    return value_count * bits // 8 + (0 if bits == 32 else 4 * (value_count // BLOCK_SIZE))


def list_segments(value_count: int) -> list[slice]:
    """Returns the block range of each segment of a vector."""
    count = value_count // BLOCK_SIZE
    return [slice(first, min(first + SEGMENT_BLOCKS, count)) for first in range(0, count, SEGMENT_BLOCKS)]


def split_payload(payload: Bytes, value_count: int, bits: int) -> tuple[Floats, Bytes]:
    """Returns views of the float32 section and of the codes. The kernels rely on this length check."""
    if value_count % BLOCK_SIZE or len(payload) != get_encoded_size(value_count, bits):
        raise ValueError(f"a payload of {len(payload)} bytes does not hold {value_count} values of {bits} bits")
    float_bytes = len(payload) if bits == 32 else 4 * (value_count // BLOCK_SIZE)
    return payload[:float_bytes].view(np.float32), payload[float_bytes:]


@compile_block_function
def _store_value(value: np.float32, weight: float | None, output: Floats, index: int) -> None:
    if weight is None:
        output[index] = value
    else:
        output[index] += weight * value


@compile_kernel(inline=True)
def _unpack_codes(scale: np.float32, codes: Bytes, bits: int, block: int, weight: float | None, output: Floats) -> None:
    """`bits` must be a literal, so that the inner loops are unrolled and the outer one is vectorized."""
    source = codes[block * BLOCK_SIZE * bits // 8 : (block + 1) * BLOCK_SIZE * bits // 8]
    word_bytes = 3 if bits == 3 else 1
    word_count = BLOCK_SIZE * bits // 8 // word_bytes
    for j in range(word_count):
        word = np.int32(0)
        for k in range(word_bytes):
            word = np.int32(word | (source[j + k * word_count] << (8 * k)))
        for k in range(BLOCK_SIZE // word_count):
            code = (word >> (k * bits)) & ((1 << bits) - 1)
            value = scale * np.float32(np.int32(code - (1 << (bits - 1))))
            _store_value(value, weight, output, j + k * word_count)


@compile_kernel(inline=True)
def _pack_codes(levels: Floats, bits: int, block: int, codes: Bytes) -> None:
    """The inverse of `_unpack_codes` at a scale of 1."""
    target = codes[block * BLOCK_SIZE * bits // 8 : (block + 1) * BLOCK_SIZE * bits // 8]
    word_bytes = 3 if bits == 3 else 1
    word_count = BLOCK_SIZE * bits // 8 // word_bytes
    for j in range(word_count):
        word = np.int32(0)
        for k in range(BLOCK_SIZE // word_count):
            code = np.int32(levels[j + k * word_count]) + (1 << (bits - 1))
            word = np.int32(word | (code << (k * bits)))
        for k in range(word_bytes):
            target[j + k * word_count] = np.uint8(word >> (8 * k))


@compile_block_function
def decode_block(
    floats: Floats, codes: Bytes, bits: int, block: int, output: Floats, weight: float | None = None
) -> None:
    """Writes the BLOCK_SIZE values of `block` to `output`. With `weight`, adds the weighted values to `output`."""
    if bits == 3:
        _unpack_codes(floats[block], codes, 3, block, weight, output)
    elif bits == 4:
        _unpack_codes(floats[block], codes, 4, block, weight, output)
    elif bits == 8:
        _unpack_codes(floats[block], codes, 8, block, weight, output)
    else:
        values = floats[block * BLOCK_SIZE : (block + 1) * BLOCK_SIZE]
        for j in range(BLOCK_SIZE):
            _store_value(values[j], weight, output, j)


@compile_kernel()
def _decode_values(floats: Floats, codes: Bytes, bits: int, first_block: int, output: Floats) -> None:
    for block in range(len(output) // BLOCK_SIZE):
        decode_block(floats, codes, bits, first_block + block, output[block * BLOCK_SIZE : (block + 1) * BLOCK_SIZE])


@compile_kernel()
def _accumulate_payloads(
    payloads: ByteGroup, float_bytes: int, bits: int, weights: Matrix, first_block: int, total: Floats
) -> None:
    """Adds `payloads[i]` to `total` for each row i of `weights`, which has a weight per block."""
    for row in range(len(weights)):
        floats = payloads[row][:float_bytes].view(np.float32)
        codes = payloads[row][float_bytes:]
        for block in range(len(total) // BLOCK_SIZE):
            target = total[block * BLOCK_SIZE : (block + 1) * BLOCK_SIZE]
            decode_block(floats, codes, bits, first_block + block, target, weights[row, block])


@compile_block_function
def _pack_block(levels: Floats, bits: int, block: int, codes: Bytes) -> None:
    if bits == 3:
        _pack_codes(levels, 3, block, codes)
    elif bits == 4:
        _pack_codes(levels, 4, block, codes)
    else:
        _pack_codes(levels, 8, block, codes)


@compile_block_function
def _find_peak(block_values: Floats, scratch: Floats) -> float:
    """Returns the value of the largest magnitude. The result is not finite if any value is not finite."""
    # Integer maxima vectorize, and rank NaN highest.
    value_bits = block_values.view(np.int32)
    largest_magnitude = np.int32(0)
    largest_positive = np.int32(0)
    for j in range(BLOCK_SIZE):
        largest_magnitude = max(largest_magnitude, np.int32(value_bits[j] & 0x7FFFFFFF))
        largest_positive = max(largest_positive, value_bits[j])
    scratch.view(np.int32)[0] = largest_magnitude
    peak: float = scratch[0] if largest_positive == largest_magnitude else -scratch[0]
    return peak


@compile_block_function
def _add_fixed_point(total: np.int32, term: np.float32) -> np.int32:
    return np.int32(total + np.int32(np.rint(term * _FIXED_POINT_UNIT)))


@compile_block_function
def _get_dither_offset(block: int, seed: int) -> int:
    return (((block + 1) * 2654435761 + seed * 40503) * 2246822519 >> 20) & (_DITHER_COUNT - 1)


@compile_kernel()
def _quantize_to_peak(values: Floats, bits: int, dither: Floats, seed: int, scales: Floats, codes: Bytes) -> None:
    """Quantizes each block with its largest magnitude at the highest level, and leaves the error in `values`."""
    highest_level = np.float32((1 << (bits - 1)) - 1)
    levels = np.empty(BLOCK_SIZE, np.float32)
    scratch = np.empty(1, np.float32)
    for block in range(len(scales)):
        source = values[block * BLOCK_SIZE : (block + 1) * BLOCK_SIZE]
        scale = abs(_find_peak(source, scratch)) / highest_level
        scales[block] = scale
        inverse = np.float32(1) / scale if scale > _MIN_MAGNITUDE else np.float32(0)
        offset = _get_dither_offset(block, seed)
        noise = dither[offset : offset + BLOCK_SIZE]
        for j in range(BLOCK_SIZE):
            level = np.rint(source[j] * inverse + noise[j])
            source[j] -= level * scale
            levels[j] = level
        _pack_block(levels, bits, block, codes)


@compile_block_function
def _fit_peak_level(source: Floats, bits: int, inverse_peak: np.float32) -> np.float32:
    """Returns the peak in units of the step. The sums are of values relative to the peak, so no power overflows."""
    peak_level = -np.float32(1 << (bits - 1))
    if bits == 3:
        square_sum = cube_sum = np.int32(0)
        for j in range(BLOCK_SIZE):
            magnitude = abs(source[j] * inverse_peak)
            square_sum = _add_fixed_point(square_sum, magnitude * magnitude)
            cube_sum = _add_fixed_point(cube_sum, magnitude * magnitude * magnitude)
        peak_level = min(np.float32(-square_sum / (_STEP_FACTOR * cube_sum)), peak_level)
    return peak_level


@compile_block_function
def fit_block(
    source: Floats, bits: int, block: int, levels: Floats, scales: Floats, codes: Bytes, noise: Floats | None = None
) -> None:
    """Quantizes one block to 3 or 4 bits, and leaves the error in `source`. `levels` is scratch of the same length.

    There is one more negative level than positive ones, so the sign of the scale is chosen such that the peak gets the
    lowest level. Zero stays zero. `noise` is a dither in units of the step.
    """
    lowest_level = -np.float32(1 << (bits - 1))
    highest_level = -lowest_level - np.float32(1)
    peak = _find_peak(source, levels)
    if not _MIN_MAGNITUDE < abs(peak) < np.inf:
        scales[block] = np.float32(0) * peak  # NaN if the peak is not finite.
        levels[:] = 0
        _pack_block(levels, bits, block, codes)
        return

    inverse_peak = np.float32(1) / peak
    peak_level = _fit_peak_level(source, bits, inverse_peak)

    square_sum = product_sum = level_square_sum = np.int32(0)
    for j in range(BLOCK_SIZE):
        unrounded = source[j] * inverse_peak * peak_level
        level = np.rint(unrounded if noise is None else unrounded + noise[j])
        level = level if level > lowest_level else lowest_level
        level = level if level < highest_level else highest_level
        levels[j] = level
        square_sum = _add_fixed_point(square_sum, unrounded * unrounded)
        product_sum = _add_fixed_point(product_sum, level * unrounded)
        level_square_sum = _add_fixed_point(level_square_sum, level * level)

    # The least-squares scale shrinks the block, which delays a part of every update. The first of these factors
    # makes the error orthogonal to the block.
    factor = min(square_sum / product_sum, _MAX_SCALE_GROWTH * product_sum / level_square_sum)
    scale = peak / peak_level * np.float32(factor)
    scales[block] = scale
    for j in range(BLOCK_SIZE):
        source[j] -= levels[j] * scale
    _pack_block(levels, bits, block, codes)


@compile_kernel()
def _count_near_ties(values: Floats, bits: int, near_counts: Indices, nonzero_counts: Indices) -> None:
    """Counts each block's values within `_TIE_FRACTION / 2` steps of a tie between two levels of `fit_block`."""
    scratch = np.empty(1, np.float32)
    for block in range(len(near_counts)):
        source = values[block * BLOCK_SIZE : (block + 1) * BLOCK_SIZE]
        peak = _find_peak(source, scratch)
        near_count = nonzero_count = np.int32(0)
        if _MIN_MAGNITUDE < abs(peak) < np.inf:
            inverse_peak = np.float32(1) / peak
            peak_level = _fit_peak_level(source, bits, inverse_peak)
            for j in range(BLOCK_SIZE):
                unrounded = source[j] * inverse_peak * peak_level
                is_near = abs(unrounded - np.rint(unrounded)) > np.float32((1 - _TIE_FRACTION) / 2)
                near_count = np.int32(near_count + is_near)
                nonzero_count = np.int32(nonzero_count + (source[j] != 0))
        near_counts[block], nonzero_counts[block] = near_count, nonzero_count


def _find_uneven_blocks(values: Floats, bits: int) -> Bytes:
    """Returns 1 for each block in which rounding to nearest would change the weight of a small term of `values`.

    That weight is the density of the values at the ties, relative to an even one. A sum of rounded terms can lie on a
    lattice, and have none there: see journal/bugs/wrong-1002-small-site-rounded-away.md.
    """
    counts = np.empty((2, len(values) // BLOCK_SIZE), np.int64)
    _count_near_ties(values, bits, *counts)
    is_uneven = np.zeros(counts.shape[1], np.uint8)
    for group_size in _TIE_GROUP_SIZES:
        near, nonzero = np.add.reduceat(counts, np.arange(0, len(is_uneven), group_size), axis=1)
        variances = _TIE_FRACTION * (1 - _TIE_FRACTION) * nonzero
        is_significant = np.square(near - _TIE_FRACTION * nonzero) > _MAX_TIE_DEVIATIONS**2 * variances
        is_uneven |= is_significant.repeat(group_size)[: len(is_uneven)]
    return is_uneven


@compile_kernel()
def _quantize_to_fit(
    values: Floats, bits: int, dither: Floats, seed: int, has_dither: Bytes, scales: Floats, codes: Bytes
) -> None:
    levels = np.empty(BLOCK_SIZE, np.float32)
    for block in range(len(scales)):
        offset = _get_dither_offset(block, seed)
        source = values[block * BLOCK_SIZE : (block + 1) * BLOCK_SIZE]
        if has_dither[block]:
            fit_block(source, bits, block, levels, scales, codes, dither[offset : offset + BLOCK_SIZE])
        else:
            fit_block(source, bits, block, levels, scales, codes)


def encode(
    values: Floats,
    bits: int,
    quantizer: Quantizer = "fitted",
    *,
    dither_seed: int | None = None,
    output: Bytes | None = None,
) -> Bytes:
    """Returns the payload, and overwrites `values` with the quantization error.

    Under 8 bits, the caller of the "fitted" quantizer must feed that error back. Values are rounded to nearest, or
    without bias if `dither_seed` is given.
    """
    payload = np.empty(get_encoded_size(len(values), bits), np.uint8) if output is None else output
    floats, codes = split_payload(payload, len(values), bits)
    dither = _NO_DITHER if dither_seed is None else _DITHER
    if bits == 32:
        floats[:] = values
        values[:] = 0
    elif bits < 8 and quantizer == "fitted":
        has_dither = np.zeros(len(floats), np.uint8) if dither_seed is None else _find_uneven_blocks(values, bits)
        _quantize_to_fit(values, bits, dither, dither_seed or 0, has_dither, floats, codes)
    else:
        _quantize_to_peak(values, bits, dither, dither_seed or 0, floats, codes)
    return payload


def decode(payload: Bytes, bits: int, output: Floats) -> Floats:
    """Writes the payload's values to `output`, and returns `output`."""
    _decode_values(*split_payload(payload, len(output), bits), bits, 0, output)
    return output


class Encoded:
    """A payload whose blocks are read a few at a time, so that no full float32 copy is needed."""

    def __init__(self, payload: Bytes, value_count: int, bits: int) -> None:
        self._bits = bits
        self._floats, self._codes = split_payload(payload, value_count, bits)

    def decode_blocks(self, first_block: int, output: Floats) -> None:
        """Fills `output` with the values from `first_block` on."""
        _decode_values(self._floats, self._codes, self._bits, first_block, output)

    def get_sections(self, blocks: slice) -> tuple[Bytes, Bytes]:
        """Returns views of the float32 section and the codes of `blocks`. Concatenated, they are a valid payload."""
        float_count, code_count = (BLOCK_SIZE, 0) if self._bits == 32 else (1, BLOCK_SIZE * self._bits // 8)
        floats = self._floats[blocks.start * float_count : blocks.stop * float_count]
        return floats.view(np.uint8), self._codes[blocks.start * code_count : blocks.stop * code_count]


def compute_weighted_sum(
    payloads: list[Bytes], bits: int, block_weights: Floats, output: Floats, first_block: int = 0
) -> Floats:
    """Fills `output` with the sum of `block_weights[i, b]` times block `first_block + b` of `payloads[i]`, in order.

    All payloads must have the same length.
    """
    output[:] = 0
    if not payloads:
        return output
    value_count = len(payloads[0]) // get_encoded_size(BLOCK_SIZE, bits) * BLOCK_SIZE
    if (
        set(map(len, payloads)) != {get_encoded_size(value_count, bits)}
        or first_block * BLOCK_SIZE + len(output) > value_count
        or block_weights.shape != (len(payloads), len(output) // BLOCK_SIZE)
    ):
        raise ValueError("the lengths of payloads, block_weights and output do not match")
    float_bytes = split_payload(payloads[0], value_count, bits)[0].nbytes
    weights = np.ascontiguousarray(block_weights)
    padded = payloads + payloads[:1] * (-len(payloads) % GROUP_SIZE)
    for first in range(0, len(payloads), GROUP_SIZE):
        rows = slice(first, first + GROUP_SIZE)
        _accumulate_payloads(tuple(padded[rows]), float_bytes, bits, weights[rows], first_block, output)
    return output
