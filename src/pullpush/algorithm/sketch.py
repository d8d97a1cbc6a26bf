"""Norms and a secret random projection of encoded updates. Both are additive across slices."""

from __future__ import annotations

import functools

import numpy as np

from pullpush.algorithm.codec import decode_block, split_payload
from pullpush.algorithm.kernels import (
    BLOCK_SIZE,
    Bytes,
    Doubles,
    Floats,
    Indices,
    Matrix,
    compile_block_function,
    compile_kernel,
)

SKETCH_SIZE = 1024
TENSOR_SKETCH_SIZE = 32
_BUCKET_COUNT = SKETCH_SIZE + BLOCK_SIZE  # per tensor
_SIGN_COUNT = 4096


@compile_block_function
def _move_buckets(buckets: Floats, sketch: Floats, tensor_sketch: Floats) -> None:
    """Adds the `buckets` of one tensor to `sketch` and `tensor_sketch`, and sets the buckets to zero."""
    for first in range(0, _BUCKET_COUNT, TENSOR_SKETCH_SIZE):
        row = buckets[first : first + TENSOR_SKETCH_SIZE]
        for j in range(TENSOR_SKETCH_SIZE):
            tensor_sketch[j] += row[j]
    for j in range(_BUCKET_COUNT):
        sketch[j] += buckets[j]
        buckets[j] = 0


@compile_kernel()
def _measure_blocks(
    floats: Floats,
    codes: Bytes,
    bits: int,
    signs: Floats,
    sign_offsets: Indices,
    bucket_offsets: Indices,
    block_tensors: Indices,
    sketch: Floats,
    tensor_sketches: Matrix,
    squares: Doubles,
) -> None:
    """Adds to `sketch`, `tensor_sketches` and `squares`. `sketch` has _BUCKET_COUNT values."""
    values = np.empty(BLOCK_SIZE, np.float32)
    buckets = np.zeros(_BUCKET_COUNT, np.float32)
    for block in range(len(block_tensors)):
        decode_block(floats, codes, bits, block, values)
        block_signs = signs[sign_offsets[block] : sign_offsets[block] + BLOCK_SIZE]
        tensor = block_tensors[block] - block_tensors[0]
        target = buckets[bucket_offsets[block] : bucket_offsets[block] + BLOCK_SIZE]
        # One sum per index in the block vectorizes without reassociation, so every CPU gives the same bits.
        totals = squares[tensor * BLOCK_SIZE : (tensor + 1) * BLOCK_SIZE]
        for j in range(BLOCK_SIZE):
            totals[j] += values[j] * values[j]
            target[j] += block_signs[j] * values[j]
        if block + 1 == len(block_tensors) or block_tensors[block + 1] != block_tensors[block]:
            _move_buckets(buckets, sketch, tensor_sketches[tensor])


@functools.cache
def _get_packed_type(row_size: int) -> np.dtype[np.void]:
    return np.dtype([("scale", "<f4", (1,)), ("codes", "<i2", (row_size,))])


def pack_sketches(sketches: Floats) -> bytes:
    """Returns the rows of a finite matrix at 16 bits a value, which halves what a site sends to the leader."""
    packed = np.empty(len(sketches), _get_packed_type(sketches.shape[1]))
    packed["scale"] = scales = np.maximum(np.abs(sketches).max(axis=1, keepdims=True) / 32767, np.finfo("f4").tiny)
    packed["codes"] = np.rint(sketches / scales)
    return packed.tobytes()


def unpack_sketches(content: bytes, row_size: int) -> Floats:
    """Inverts `pack_sketches`, with an error of at most 2 ** -16 of the largest value of each row."""
    packed = np.frombuffer(content, _get_packed_type(row_size))
    sketches: Floats = packed["codes"] * packed["scale"]
    return sketches


class Projection:
    """Multiplies each block by random signs and adds it to the sketch at a random rotation.

    The rotation matters: with a plain fold, values SKETCH_SIZE apart always collide and can cancel.
    `block_tensors[b]` is the index of the tensor that block b belongs to, in ascending order.
    """

    def __init__(self, seed: int, block_tensors: Indices) -> None:
        generator = np.random.default_rng(seed)
        self._block_tensors = block_tensors
        # The table holds every sign and its negation; otherwise its mean would add up over the blocks of a large model.
        signs = generator.choice(np.array([-1, 1], np.float32), _SIGN_COUNT // 2)
        self._signs = np.concatenate([signs, -signs, signs[:BLOCK_SIZE]])
        self._sign_offsets = generator.integers(_SIGN_COUNT, size=len(block_tensors))
        self._bucket_offsets = generator.integers(SKETCH_SIZE, size=len(block_tensors))

    def measure(self, payload: Bytes, bits: int, blocks: slice = slice(None)) -> tuple[Floats, Doubles, Floats]:
        """Returns the sketch of the payload of `blocks`, and a squared norm and a short sketch per overlapped tensor.

        A non-finite or overflowing value gives a non-finite squared norm.
        """
        tensors = self._block_tensors[blocks]
        sketch = np.zeros(_BUCKET_COUNT, np.float32)
        tensor_sketches = np.zeros((tensors[-1] - tensors[0] + 1, TENSOR_SKETCH_SIZE), np.float32)
        squares = np.zeros((len(tensor_sketches), BLOCK_SIZE))
        floats, codes = split_payload(payload, len(tensors) * BLOCK_SIZE, bits)
        offsets = self._sign_offsets[blocks], self._bucket_offsets[blocks]
        _measure_blocks(floats, codes, bits, self._signs, *offsets, tensors, sketch, tensor_sketches, squares.ravel())
        with np.errstate(all="ignore"):
            sketch[:BLOCK_SIZE] += sketch[SKETCH_SIZE:]
        return sketch[:SKETCH_SIZE], squares.sum(axis=1), tensor_sketches
