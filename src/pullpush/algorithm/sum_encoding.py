"""How an aggregator encodes a site sum or an aggregate: with dither from 8 bits on, and with error feedback below.

Without error feedback, the drift correction would multiply the error of a short code: see journal/compression.md.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from pullpush.algorithm.codec import decode_block, encode, split_payload
from pullpush.algorithm.kernels import BLOCK_SIZE, Bytes, Floats, compile_kernel

_MIN_DITHERED_BITS = 8
_RESIDUAL_BITS = 8
_MAX_RESIDUAL_FRACTION = 0.5
"""The largest norm of a block's residual, as a fraction of the norm of the block's new sum. It is normally 0.1 to
0.2. So the residual falls with the learning rate, and a block that no contribution of a round changes stays zero."""


class EncodedSum(NamedTuple):
    """A payload, and its quantization error if the sender must add that to its next sum."""

    payload: Bytes
    residual: Bytes | None


@compile_kernel(reassociate=True)
def _add_residual(scales: Floats, codes: Bytes, values: Floats) -> None:
    residual = np.empty(BLOCK_SIZE, np.float32)
    for block in range(len(scales)):
        decode_block(scales, codes, _RESIDUAL_BITS, block, residual)
        target = values[block * BLOCK_SIZE : (block + 1) * BLOCK_SIZE]
        squared_norm = np.float32(0)
        squared_residual_norm = np.float32(0)
        for j in range(BLOCK_SIZE):
            squared_norm += target[j] * target[j]
            squared_residual_norm += residual[j] * residual[j]
        if squared_residual_norm > 0:
            factor = np.float32(min(1.0, _MAX_RESIDUAL_FRACTION * np.sqrt(squared_norm / squared_residual_norm)))
            for j in range(BLOCK_SIZE):
                target[j] += factor * residual[j]


def get_site_sum_bits(download_bits: int, *, is_owner: bool) -> int:
    """Returns the encoding of a site sum. Under error feedback, the owner's own stays exact.

    So an aggregator has one residual for a slice, which it adds to whatever it sends next, as the owner or not.
    """
    return 32 if is_owner and download_bits < _MIN_DITHERED_BITS else download_bits


def encode_sum(values: Floats, bits: int, residual: Bytes | None, dither_seed: int) -> EncodedSum:
    """Encodes and overwrites `values`. `residual` is the sender's from the parent round, if any, and is only read."""
    if bits >= _MIN_DITHERED_BITS:
        return EncodedSum(encode(values, bits, dither_seed=dither_seed), None)
    if residual is not None:
        _add_residual(*split_payload(residual, len(values), _RESIDUAL_BITS), values)
    payload = encode(values, bits)
    return EncodedSum(payload, encode(values, _RESIDUAL_BITS))
