"""Properties of the encodings, and the stored bytes that pin them."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from pullpush.algorithm.codec import compute_weighted_sum, decode, encode, get_encoded_size
from pullpush.algorithm.kernels import BLOCK_SIZE
from pullpush.files import compute_hash

seeded = settings(derandomize=True, deadline=None, database=None)
vectors = arrays(np.float32, 2 * BLOCK_SIZE, elements=st.floats(-(2.0**60), 2.0**60, width=32))
all_bits = st.sampled_from([3, 4, 8, 32])


@seeded
@given(vectors, st.sampled_from([4, 8, 32]), st.none() | st.integers(0, 2**40))
def test_error_of_peak_quantizer_is_within_one_step_and_is_left_in_the_input(values, bits, dither_seed):
    residual = values.copy()
    decoded = decode(encode(residual, bits, "peak", dither_seed=dither_seed), bits, np.empty_like(values))
    np.testing.assert_array_equal(residual, values - decoded)
    step = np.abs(values).reshape(2, -1).max(axis=1).repeat(BLOCK_SIZE) / (2 ** (bits - 1) - 1)
    assert (np.abs(residual) <= step * (0.5001 if dither_seed is None else 1) + 2e-35).all()


@seeded
@given(vectors, all_bits)
def test_error_is_left_in_the_input_and_is_smaller_than_each_block(values, bits):
    residual = values.copy()
    decoded = decode(encode(residual, bits), bits, np.empty_like(values))
    np.testing.assert_array_equal(residual, values - decoded)
    error_norms, norms = (np.linalg.norm(array.astype(float).reshape(2, -1), axis=1) for array in (residual, values))
    assert (error_norms <= 0.95 * norms + 1e-33).all()
    assert not decoded[values == 0].any()


@pytest.mark.parametrize(("bits", "max_error"), [(3, 0.041), (4, 0.0125)])
@pytest.mark.parametrize("scale", [1e-30, 1, 1e30])
def test_error_of_gaussian_values_is_small_and_shrinks_nothing(bits, max_error, scale):
    values = np.random.default_rng(0).standard_normal(400 * BLOCK_SIZE)
    residual = (scale * values).astype(np.float32)
    encode(residual, bits)
    error = residual.astype(float) / scale
    assert error @ error < max_error * (values @ values)
    assert abs(error @ values) < 1e-4 * (values @ values)


@pytest.mark.parametrize("degrees_of_freedom", [2, 1000], ids=["heavy-tailed", "gaussian"])
def test_error_of_each_random_value_at_4_bits_is_within_one_step(degrees_of_freedom):
    values = np.random.default_rng(0).standard_t(degrees_of_freedom, (400, BLOCK_SIZE)).astype(np.float32)
    steps = np.abs(values).max(axis=1, keepdims=True) / 7
    encode(values.reshape(-1), 4)
    assert (np.abs(values) <= steps).all()


@pytest.mark.parametrize("bits", [3, 4])
@pytest.mark.parametrize("outlier", [0, 10, 1000])
def test_error_feedback_is_stable_under_a_constant_update(bits, outlier):
    update = np.random.default_rng(0).standard_normal(BLOCK_SIZE, np.float32)
    update[7] += outlier
    residual = np.zeros_like(update)
    for _ in range(2000):
        residual += update
        encode(residual, bits)
        assert np.linalg.norm(residual) < 4 * np.linalg.norm(update)


@pytest.mark.parametrize(
    ("bits", "quantizer", "dither_seed", "digest"),
    [
        (4, "peak", None, "e033afca482bde26"),
        (4, "peak", 5, "b5307635d9e42d53"),
        (8, "peak", 5, "520e7464dafc0807"),
        (4, "fitted", None, "950792caafd29e3f"),
        (3, "fitted", None, "85f0f194e3636fdb"),
    ],
)
def test_payload_and_residual_never_change(bits, quantizer, dither_seed, digest):
    """A stored run resumes bit for bit, and an auditor gets the worker's bytes. Release 0.3.0 gave those of "peak"."""
    values = np.random.RandomState(0).randint(-1000, 1000, 64 * BLOCK_SIZE).astype(np.float32) / np.float32(7)
    values *= np.abs(values)
    payload = encode(values, bits, quantizer, dither_seed=dither_seed)
    assert compute_hash(payload.tobytes() + values.tobytes())[:16] == digest


@pytest.mark.parametrize("bits", [4, 8])
def test_dither_keeps_values_far_below_one_step(bits):
    values = np.full(BLOCK_SIZE, 0.1, np.float32)
    values[0] = 2 ** (bits - 1) - 1
    decoded = [
        decode(encode(values.copy(), bits, "peak", dither_seed=seed), bits, values.copy()) for seed in range(2000)
    ]
    np.testing.assert_allclose(np.mean(decoded, axis=0), values, atol=0.04)


@pytest.mark.parametrize("bits", [3, 4, 8, 32])
@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_non_finite_value_is_not_hidden(bits, value):
    values = np.ones(BLOCK_SIZE, np.float32)
    values[77] = value
    assert not np.isfinite(decode(encode(values, bits), bits, values)).all()


@seeded
@given(st.lists(vectors, min_size=1, max_size=4), st.sampled_from([1, 8, 9]), all_bits)
def test_weighted_sum_is_the_float32_sum_in_order(rows, repeat_count, bits):
    rows = [row.copy() for row in rows * repeat_count]
    payloads = [encode(row, bits) for row in rows]
    weights = np.random.default_rng(0).random((len(rows), 2), np.float32)
    expected = np.zeros(2 * BLOCK_SIZE, np.float32)
    for payload, row_weights in zip(payloads, weights, strict=True):
        expected += row_weights.repeat(BLOCK_SIZE) * decode(payload, bits, np.empty_like(expected))
    np.testing.assert_array_equal(compute_weighted_sum(payloads, bits, weights, np.empty_like(expected)), expected)
    second_block = compute_weighted_sum(payloads, bits, weights[:, 1:], np.empty(BLOCK_SIZE, np.float32), 1)
    np.testing.assert_array_equal(second_block, expected[BLOCK_SIZE:])
    with pytest.raises(ValueError, match="do not match"):
        compute_weighted_sum(payloads, bits, weights, np.empty_like(expected), 1)


@seeded
@given(st.integers(0, 3000), all_bits)
def test_payload_of_another_length_is_refused(length, bits):
    with pytest.raises(ValueError, match="does not hold"):
        decode(np.zeros(length + (length == get_encoded_size(512, bits)), np.uint8), bits, np.empty(512, np.float32))


def test_decoding_follows_the_documented_format():
    scale = np.float32([0.5]).view(np.uint8)
    output = np.empty(BLOCK_SIZE, np.float32)
    assert (
        decode(np.concatenate([scale, np.full(128, 0xF1, np.uint8)]), 4, output).tolist() == [-3.5] * 128 + [3.5] * 128
    )
    assert decode(np.concatenate([scale, np.arange(256, dtype=np.uint8)]), 8, output).tolist() == [
        0.5 * (code - 128) for code in range(256)
    ]
    word = sum(code << 3 * code for code in range(8)).to_bytes(3, "little")
    codes = np.frombuffer(word, np.uint8).repeat(32)
    assert decode(np.concatenate([scale, codes]), 3, output).tolist() == [0.5 * (j // 32 - 4) for j in range(256)]
