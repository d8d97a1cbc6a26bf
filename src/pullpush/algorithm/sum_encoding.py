"""How an aggregator encodes a site sum or an aggregate: with dither from 8 bits on, and with error feedback below.

Without error feedback, the drift correction would multiply the error of a short code: see journal/compression.md.
"""

from __future__ import annotations

import numpy as np

from pullpush.algorithm.codec import decode_block, encode, split_payload
from pullpush.algorithm.kernels import BLOCK_SIZE, Bytes, Floats, compile_kernel

RESIDUAL_BITS = 8
"""The encoding of a residual. A payload of zero bytes is a residual of zero."""
_MAX_RESIDUAL_FRACTION = 0.5
"""The largest norm of a block's residual, as a fraction of the norm of the block's new sum. It is normally 0.1 to
0.2. So the residual falls with the learning rate, and a block that no contribution of a round changes stays zero."""


@compile_kernel()
def _add_residual(scales: Floats, codes: Bytes, values: Floats) -> None:
    residual = np.empty(BLOCK_SIZE, np.float32)
    for block in range(len(scales)):
        decode_block(scales, codes, RESIDUAL_BITS, block, residual)
        target = values[block * BLOCK_SIZE : (block + 1) * BLOCK_SIZE]
        squared_norm = squared_residual_norm = np.float64(0)
        for j in range(BLOCK_SIZE):
            squared_norm += np.float64(target[j]) * target[j]
            squared_residual_norm += np.float64(residual[j]) * residual[j]
        if squared_residual_norm > 0:
            factor = np.float32(min(1.0, _MAX_RESIDUAL_FRACTION * np.sqrt(squared_norm / squared_residual_norm)))
            for j in range(BLOCK_SIZE):
                target[j] += factor * residual[j]


def encode_with_feedback(values: Floats, bits: int, residual: Bytes | None, next_residual: Bytes) -> Bytes:
    """Returns the payload of `values` plus the parent round's `residual`, and writes its error to `next_residual`.

    It overwrites `values`. The two residuals may be one array.
    """
    if residual is not None:
        _add_residual(*split_payload(residual, len(values), RESIDUAL_BITS), values)
    payload = encode(values, bits)
    encode(values, RESIDUAL_BITS, output=next_residual)
    return payload
