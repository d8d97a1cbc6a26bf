"""Error feedback on an aggregator."""

import numpy as np
import pytest

from pullpush.algorithm.codec import decode
from pullpush.algorithm.kernels import BLOCK_SIZE
from pullpush.algorithm.sum_encoding import encode_sum

short_bits = pytest.mark.parametrize("bits", [3, 4])


def draw_sums(round_count):
    return np.random.default_rng(0).standard_normal((round_count, 8 * BLOCK_SIZE), np.float32)


def transmit_sums(sums, bits):
    """Returns what the receiver decodes in each round."""
    residual = None
    received = np.empty_like(sums)
    for values, output in zip(sums, received, strict=True):
        payload, residual = encode_sum(values.copy(), bits, residual, dither_seed=0)
        decode(payload, bits, output)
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


@pytest.mark.parametrize("bits", [8, 32])
def test_long_codes_keep_no_state(bits):
    assert encode_sum(draw_sums(1)[0], bits, None, dither_seed=0).residual is None
