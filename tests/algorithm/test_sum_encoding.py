"""Error feedback on an aggregator."""

import numpy as np
import pytest

from pullpush.algorithm.codec import decode, get_encoded_size
from pullpush.algorithm.kernels import BLOCK_SIZE
from pullpush.algorithm.sum_encoding import RESIDUAL_BITS, encode_with_feedback

short_bits = pytest.mark.parametrize("bits", [3, 4])


def draw_sums(round_count):
    return np.random.default_rng(0).standard_normal((round_count, 8 * BLOCK_SIZE), np.float32)


def transmit_sums(sums, bits, is_aggregate=False):
    """Returns what the receiver decodes in each round."""
    residual = np.zeros(get_encoded_size(sums.shape[1], RESIDUAL_BITS), np.uint8)
    received = np.empty_like(sums)
    for seed, (values, output) in enumerate(zip(sums, received, strict=True)):
        decode(
            encode_with_feedback(values.copy(), bits, residual, residual, seed if is_aggregate else None), bits, output
        )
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


@short_bits
@pytest.mark.parametrize(
    ("common_factors", "own_factors"),
    [([0], [10]), ([0, 0], [10, 10]), ([10, 10], [0, 0]), ([10, 10], [0.5, 0.5]), ([10, -7], [1, 1])],
    ids=["one large site", "two", "two equal", "two similar", "two opposed"],
)
@pytest.mark.parametrize("first_rate", [1, 1e-3], ids=["constant rate", "rising rate"])
def test_small_site_has_its_weight_in_its_own_round_only(bits, common_factors, own_factors, first_rate):
    """WRONG-1002. The first round has no residual, as after a restart of the aggregators."""
    generator = np.random.default_rng(0)
    rates = np.array([[first_rate], [1], [1]], np.float32)

    def draw_updates():
        return rates * generator.standard_normal((3, 1024 * BLOCK_SIZE), np.float32)

    common, small = draw_updates(), 0.2 * draw_updates()
    large = [shared * common + own * draw_updates() for shared, own in zip(common_factors, own_factors, strict=True)]
    total = sum(transmit_sums(sums, bits) for sums in [*large, small])
    weights = (transmit_sums(total, bits, is_aggregate=True) - sum(large)) @ small.T / np.square(small).sum(axis=1)
    np.testing.assert_allclose(np.diag(weights), 1, atol=0.2)
    assert np.abs([weights[2, 1], weights[1, 0] * (first_rate == 1)]).max() < 0.2


@short_bits
def test_value_that_no_contribution_changes_stays_zero(bits):
    sums = draw_sums(3)
    sums[:, ::2] = 0
    assert not transmit_sums(sums, bits, is_aggregate=True)[:, ::2].any()
