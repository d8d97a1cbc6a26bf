"""The encoding of a stored drift correction: its round, each segment at 8 bits, and a digest that covers the run id."""

from collections.abc import Iterator

import numpy as np
from blake3 import blake3

from pullpush.algorithm.codec import decode, encode, get_encoded_size, list_segments
from pullpush.algorithm.consensus import get_value_range
from pullpush.algorithm.kernels import Bytes, Floats

COPY_INTERVAL = 8
"""Rounds between a worker's copies, which add a quarter to its upload. See journal/correction-copies.md."""
ROUND_SIZE = 8
_BITS = 8
_DIGEST_SIZE = 32


def get_copy_period(round_number: int, worker_index: int) -> int:
    """Returns the index of a worker's copy interval.

    Intervals are staggered, so all rounds carry equally many copies.
    """
    return (round_number + worker_index) // COPY_INTERVAL


def get_copy_size(value_count: int) -> int:
    """Returns the length in bytes of an encoded correction."""
    return ROUND_SIZE + get_encoded_size(value_count, _BITS) + _DIGEST_SIZE


def parse_copy_round(content: bytes) -> int:
    """Returns the round that the first ROUND_SIZE bytes of an encoded correction name."""
    return int.from_bytes(content[:ROUND_SIZE], "little")


def _split_segments(correction: Floats) -> list[Floats]:
    return [correction[get_value_range(blocks)] for blocks in list_segments(len(correction))]


def encode_correction(correction: Floats, run_id: str, round_number: int) -> Iterator[Bytes]:
    """Yields the encoding piece by piece, so that writing it needs no buffer of the model's size."""
    header = round_number.to_bytes(ROUND_SIZE, "little")
    digest = blake3(run_id.encode() + header)
    yield np.frombuffer(header, np.uint8)
    for segment in _split_segments(correction):
        payload = encode(segment.copy(), _BITS)
        digest.update(payload.data)
        yield payload
    yield np.frombuffer(digest.digest(), np.uint8)


def decode_correction(content: Bytes, run_id: str, correction: Floats) -> bool:
    """Fills `correction` and returns True if `content` is intact, finite and of this run. Otherwise zeroes it."""
    segments = _split_segments(correction)
    sizes = [ROUND_SIZE, *(get_encoded_size(len(segment), _BITS) for segment in segments)]
    _, *payloads, stored_digest = np.split(content, np.cumsum(sizes))
    is_valid = blake3(run_id.encode()).update(content[: sum(sizes)].data).digest() == stored_digest.tobytes()
    if is_valid:
        pairs = zip(payloads, segments, strict=True)
        is_valid = all(np.isfinite(decode(payload, _BITS, segment)).all() for payload, segment in pairs)
    if not is_valid:
        correction[:] = 0
    return is_valid
