"""Error feedback on an aggregator."""

import numpy as np
import pytest

from pullpush.algorithm.codec import decode, get_encoded_size
from pullpush.algorithm.kernels import BLOCK_SIZE
from pullpush.algorithm.sum_encoding import RESIDUAL_BITS, encode_with_feedback

short_bits = pytest.mark.parametrize("bits", [3, 4])


def draw_sums(round_count):
    return np.random.default_rng(0).standard_normal((round_count, 8 * BLOCK_SIZE), np.float32)


def transmit_sums(sums, bits):
    """Returns what the receiver decodes in each round."""
    residual = np.zeros(get_encoded_size(sums.shape[1], RESIDUAL_BITS), np.uint8)
    received = np.empty_like(sums)
    for values, output in zip(sums, received, strict=True):
        decode(encode_with_feedback(values.copy(), bits, residual, residual), bits, output)
    return received


@short_bits
def test_error_does_not_accumulate_over_rounds(bits):
    sums = draw_sums(400)
    errors = transmit_sums(sums, bits) - sums
    assert np.linalg.norm(errors.sum(axis=0)) < 1.2 * np.linalg.norm(errors[0])


@short_bits
@pytest.mark.parametrize("factor", [1e-2, 1e-6])
def test_residual_falls_with_the_learning_rate(bits, factor):
    sums = draw_sums(2)
    sums[1] *= factor
    assert np.linalg.norm(transmit_sums(sums, bits)[1] - sums[1]) < 0.6 * np.linalg.norm(sums[1])


@short_bits
def test_block_that_no_contribution_changes_is_zero(bits):
    sums = draw_sums(2)
    sums[1, :BLOCK_SIZE] = 0
    assert not transmit_sums(sums, bits)[1, :BLOCK_SIZE].any()


@short_bits
def test_large_contribution_leaves_no_lasting_error(bits):
    sums = draw_sums(5)
    sums[0] *= 1e6
    errors = transmit_sums(sums, bits) - sums
    assert np.linalg.norm(errors[1:].sum(axis=0)) < 0.6 * np.linalg.norm(sums[1])
