"""Blockwise encodings of float32 vectors whose length is a multiple of BLOCK_SIZE.

A payload of 4 or 8 bits is one little-endian float32 scale per block, then the codes. A value is
`scale * (code - 2 ** (bits - 1))`. At 4 bits, byte j of a block holds value j in its low half and value j + 128 in its
high half. A payload of 32 bits is the values themselves. Decoding is part of the stored format.
"""

from __future__ import annotations

import numpy as np

from pullpush.algorithm.kernels import BLOCK_SIZE, Bytes, Floats, compile_kernel

_HALF_BLOCK = BLOCK_SIZE // 2
_DITHER_COUNT = 4096
_DITHER = np.random.RandomState(0).uniform(-0.499, 0.499, _DITHER_COUNT + BLOCK_SIZE).astype(np.float32)
_NO_DITHER = np.zeros_like(_DITHER)


def get_encoded_size(value_count: int, bits: int) -> int:
    """Returns the payload length in bytes."""
    return value_count * bits // 8 + (0 if bits == 32 else 4 * (value_count // BLOCK_SIZE))


def split_payload(payload: Bytes, value_count: int, bits: int) -> tuple[Floats, Bytes]:
    """Returns views of the float32 section and of the codes. The kernels rely on this length check."""
    if value_count % BLOCK_SIZE or len(payload) != get_encoded_size(value_count, bits):
        raise ValueError(f"a payload of {len(payload)} bytes does not hold {value_count} values of {bits} bits")
    float_bytes = len(payload) if bits == 32 else 4 * (value_count // BLOCK_SIZE)
    return payload[:float_bytes].view(np.float32), payload[float_bytes:]


@compile_kernel(inline=True)
def decode_block(floats: Floats, codes: Bytes, bits: int, block: int, output: Floats) -> None:
    """Writes the BLOCK_SIZE values of one block to `output`."""
    if bits == 4:
        scale = floats[block]
        source = codes[block * _HALF_BLOCK : (block + 1) * _HALF_BLOCK]
        for j in range(_HALF_BLOCK):
            output[j] = scale * (np.float32(np.uint8(source[j] & 15)) - np.float32(8))
        for j in range(_HALF_BLOCK):
            output[j + _HALF_BLOCK] = scale * (np.float32(np.uint8(source[j] >> 4)) - np.float32(8))
    elif bits == 8:
        scale = floats[block]
        source = codes[block * BLOCK_SIZE : (block + 1) * BLOCK_SIZE]
        for j in range(BLOCK_SIZE):
            output[j] = scale * (np.float32(source[j]) - np.float32(128))
    else:
        values = floats[block * BLOCK_SIZE : (block + 1) * BLOCK_SIZE]
        for j in range(BLOCK_SIZE):
            output[j] = values[j]


@compile_kernel()
def _decode(floats: Floats, codes: Bytes, bits: int, first_block: int, output: Floats) -> None:
    for block in range(len(output) // BLOCK_SIZE):
        decode_block(floats, codes, bits, first_block + block, output[block * BLOCK_SIZE : (block + 1) * BLOCK_SIZE])


@compile_kernel()
def _accumulate(floats: Floats, codes: Bytes, bits: int, weights: Floats, first_block: int, total: Floats) -> None:
    values = np.empty(BLOCK_SIZE, np.float32)
    for block in range(len(total) // BLOCK_SIZE):
        decode_block(floats, codes, bits, first_block + block, values)
        weight = weights[block]
        target = total[block * BLOCK_SIZE : (block + 1) * BLOCK_SIZE]
        for j in range(BLOCK_SIZE):
            target[j] += weight * values[j]


@compile_kernel()
def _quantize(values: Floats, bits: int, dither: Floats, seed: int, scales: Floats, codes: Bytes) -> None:
    """Leaves the quantization error in `values`."""
    zero_code = np.float32(1 << (bits - 1))
    limit = zero_code - np.float32(1)
    levels = np.empty(BLOCK_SIZE, np.uint8)
    magnitude_bits = np.empty(1, np.int32)
    magnitude = magnitude_bits.view(np.float32)
    value_bits = values.view(np.int32)
    for block in range(len(scales)):
        source = values[block * BLOCK_SIZE : (block + 1) * BLOCK_SIZE]
        source_bits = value_bits[block * BLOCK_SIZE : (block + 1) * BLOCK_SIZE]
        # An integer maximum vectorizes, and ranks NaN highest, so a non-finite value gives a non-finite scale.
        largest = np.int32(0)
        for j in range(BLOCK_SIZE):
            largest = max(largest, np.int32(source_bits[j] & 0x7FFFFFFF))
        magnitude_bits[0] = largest
        scale = magnitude[0] / limit
        scales[block] = scale
        inverse = np.float32(1) / scale if scale > 1e-37 else np.float32(0)
        offset = (((block + 1) * 2654435761 + seed * 40503) * 2246822519 >> 20) & (_DITHER_COUNT - 1)
        noise = dither[offset : offset + BLOCK_SIZE]
        for j in range(BLOCK_SIZE):
            level = np.rint(source[j] * inverse + noise[j])
            source[j] -= level * scale
            levels[j] = np.uint8(np.int32(level + zero_code))
        if bits == 4:
            target = codes[block * _HALF_BLOCK : (block + 1) * _HALF_BLOCK]
            for j in range(_HALF_BLOCK):
                target[j] = levels[j] | (levels[j + _HALF_BLOCK] << 4)
        else:
            target = codes[block * BLOCK_SIZE : (block + 1) * BLOCK_SIZE]
            for j in range(BLOCK_SIZE):
                target[j] = levels[j]


def _encode_into(values: Floats, bits: int, dither_seed: int | None, floats: Floats, codes: Bytes) -> None:
    if bits == 32:
        floats[:] = values
        values[:] = 0
    else:
        _quantize(values, bits, _NO_DITHER if dither_seed is None else _DITHER, dither_seed or 0, floats, codes)


def encode(values: Floats, bits: int, *, dither_seed: int | None = None, output: Bytes | None = None) -> Bytes:
    """Returns the payload, and overwrites `values` with the quantization error.

    Rounds to nearest, or without bias if `dither_seed` is given: for callers that keep no error feedback.
    """
    payload = np.empty(get_encoded_size(len(values), bits), np.uint8) if output is None else output
    _encode_into(values, bits, dither_seed, *split_payload(payload, len(values), bits))
    return payload


def decode(payload: Bytes, bits: int, output: Floats) -> Floats:
    """Writes the payload's values to `output` and returns it."""
    _decode(*split_payload(payload, len(output), bits), bits, 0, output)
    return output


class Encoded:
    """A payload whose blocks are read or written a few at a time, so that no full float32 copy is needed."""

    def __init__(self, payload: Bytes, value_count: int, bits: int) -> None:
        self.payload, self._bits = payload, bits
        self._floats, self._codes = split_payload(payload, value_count, bits)

    def decode_blocks(self, first_block: int, output: Floats) -> None:
        """Fills `output` with the values from `first_block` on."""
        _decode(self._floats, self._codes, self._bits, first_block, output)

    def add_blocks(self, first_block: int, weights: Floats, total: Floats) -> None:
        """Adds the blocks from `first_block` on, each times its weight, to `total`."""
        _accumulate(self._floats, self._codes, self._bits, weights, first_block, total)

    def encode_blocks(self, first_block: int, values: Floats, dither_seed: int) -> None:
        """Stores `values`, which it overwrites, as the blocks from `first_block` on."""
        last_block = first_block + len(values) // BLOCK_SIZE
        float_count, code_count = (BLOCK_SIZE, 0) if self._bits == 32 else (1, BLOCK_SIZE * self._bits // 8)
        floats = self._floats[first_block * float_count : last_block * float_count]
        codes = self._codes[first_block * code_count : last_block * code_count]
        _encode_into(values, self._bits, dither_seed + 7919 * first_block, floats, codes)


def compute_weighted_sum(payloads: list[Bytes], bits: int, block_weights: Floats, output: Floats) -> Floats:
    """Writes the sum of `block_weights[i, block] * payloads[i]` to `output`, in the order of `payloads`."""
    output[:] = 0
    for payload, weights in zip(payloads, block_weights, strict=True):
        Encoded(payload, len(output), bits).add_blocks(0, np.ascontiguousarray(weights), output)
    return output
