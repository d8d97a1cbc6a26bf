"""How an aggregator encodes a site sum or an aggregate: with dither from 8 bits on, and with error feedback below.

Without error feedback, the drift correction would multiply the error of a short code: see journal/compression.md.
"""

from __future__ import annotations

import numpy as np

from pullpush.algorithm.codec import decode_block, encode, split_payload
from pullpush.algorithm.kernels import BLOCK_SIZE, Bytes, Doubles, Floats, compile_block_function, compile_kernel

RESIDUAL_BITS = 8
"""The encoding of a residual. A payload of zero bytes is a residual of zero."""
_MAX_RESIDUAL_FRACTION = 0.5
"""The largest norm of a block's residual, as a fraction of the norm of the block's new sum. It is normally 0.1 to
0.2. So the residual falls with the learning rate, and a block that no contribution of a round changes stays zero."""
_PARTIAL_SUM_COUNT = 32


@compile_block_function
def _sum_squares(block_values: Floats, partial_sums: Doubles) -> float:
    """Interleaved partial sums vectorize without reassociation, so every CPU gives the same bits."""
    for j in range(_PARTIAL_SUM_COUNT):
        partial_sum = 0.0
        for first in range(0, BLOCK_SIZE, _PARTIAL_SUM_COUNT):
            partial_sum += np.float64(block_values[first + j]) * block_values[first + j]
        partial_sums[j] = partial_sum
    total = 0.0
    for j in range(_PARTIAL_SUM_COUNT):
        total += partial_sums[j]
    return total


@compile_kernel()
def _add_residual(scales: Floats, codes: Bytes, values: Floats) -> None:
    residual = np.empty(BLOCK_SIZE, np.float32)
    partial_sums = np.empty(_PARTIAL_SUM_COUNT)
    for block in range(len(scales)):
        decode_block(scales, codes, RESIDUAL_BITS, block, residual)
        target = values[block * BLOCK_SIZE : (block + 1) * BLOCK_SIZE]
        squared_norm = _sum_squares(target, partial_sums)
        squared_residual_norm = _sum_squares(residual, partial_sums)
        if squared_residual_norm > 0:
            factor = np.float32(min(1.0, _MAX_RESIDUAL_FRACTION * np.sqrt(squared_norm / squared_residual_norm)))
            for j in range(BLOCK_SIZE):
                target[j] += factor * residual[j]


def encode_with_feedback(
    values: Floats, bits: int, residual: Bytes | None, next_residual: Bytes, dither_seed: int | None = None
) -> Bytes:
    """Returns the payload of `values` plus the parent round's `residual`, and writes its error to `next_residual`.

    Overwrites `values`. `residual` and `next_residual` may be the same array. A sum of several rounded terms needs a
    `dither_seed`, which must differ from round to round.
    """
    if residual is not None:
        _add_residual(*split_payload(residual, len(values), RESIDUAL_BITS), values)
    payload = encode(values, bits, dither_seed=dither_seed)
    encode(values, RESIDUAL_BITS, output=next_residual)
    return payload
