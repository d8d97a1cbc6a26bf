import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from pullpush.algorithm.codec import decode, encode
from pullpush.algorithm.kernels import BLOCK_SIZE
from pullpush.algorithm.sketch import SKETCH_SIZE, TENSOR_SKETCH_SIZE, Projection, pack_sketches, unpack_sketches

BLOCK_TENSORS = np.repeat(np.arange(4), [1, 300, 2, 97])
SIZE = len(BLOCK_TENSORS) * BLOCK_SIZE


def draw_values(seed):
    return np.random.default_rng(seed).standard_normal(SIZE, np.float32)


def compute_sketch(values, seed=0):
    return Projection(seed, BLOCK_TENSORS).measure(encode(values.copy(), 32), 32)[0]


@pytest.mark.parametrize("bits", [4, 8, 32])
def test_measurement_is_of_the_decoded_values(bits):
    payload = encode(draw_values(0), bits)
    decoded = decode(payload, bits, np.empty(SIZE, np.float32))
    sketch, squared_norms, _ = Projection(0, BLOCK_TENSORS).measure(payload, bits)
    expected = np.bincount(np.repeat(BLOCK_TENSORS, BLOCK_SIZE), decoded.astype(np.float64) ** 2)
    np.testing.assert_allclose(squared_norms, expected, rtol=1e-5)
    np.testing.assert_allclose(sketch, compute_sketch(decoded), atol=1e-4)


def test_slices_add_up_when_they_split_a_tensor():
    values = draw_values(0)
    projection = Projection(0, BLOCK_TENSORS)
    expected_sketch, expected_norms, expected_tensor_sketches = projection.measure(encode(values.copy(), 32), 32)
    sketch = np.zeros(SKETCH_SIZE)
    squared_norms = np.zeros(4)
    tensor_sketches = np.zeros((4, TENSOR_SKETCH_SIZE))
    for first, last in [(0, 150), (150, 302), (302, 400)]:
        payload = encode(values[first * BLOCK_SIZE : last * BLOCK_SIZE].copy(), 32)
        slice_sketch, slice_norms, slice_tensor_sketches = projection.measure(payload, 32, slice(first, last))
        sketch += slice_sketch
        squared_norms[BLOCK_TENSORS[first] : BLOCK_TENSORS[last - 1] + 1] += slice_norms
        tensor_sketches[BLOCK_TENSORS[first] : BLOCK_TENSORS[last - 1] + 1] += slice_tensor_sketches
    np.testing.assert_allclose(sketch, expected_sketch, atol=1e-3)
    np.testing.assert_allclose(squared_norms, expected_norms)
    np.testing.assert_allclose(tensor_sketches, expected_tensor_sketches, atol=1e-3)
    np.testing.assert_allclose(np.linalg.norm(tensor_sketches, axis=1), np.sqrt(squared_norms), rtol=0.4)


def test_sketch_is_linear_and_depends_on_the_seed():
    first = draw_values(0)
    second = draw_values(1)
    expected = 2 * compute_sketch(first) - compute_sketch(second)
    np.testing.assert_allclose(compute_sketch(2 * first - second), expected, atol=1e-3)
    assert abs(np.corrcoef(compute_sketch(first, seed=0), compute_sketch(first, seed=1))[0, 1]) < 0.15


def create_sparse_values(step):
    values = np.zeros(SIZE, np.float32)
    values[::step] = 1
    return values


@pytest.mark.parametrize(
    "values",
    [draw_values(0), *map(create_sparse_values, [1, 2, BLOCK_SIZE, SKETCH_SIZE, 4096])],
    ids=["gaussian", "constant", "every-second", "one-per-block", "one-per-sketch-size", "one-per-sign-table"],
)
def test_norm_is_preserved_for_structured_updates(values):
    ratios = [np.linalg.norm(compute_sketch(values, seed)) / np.linalg.norm(values) for seed in range(50)]
    assert min(ratios) > 0.75 and max(ratios) < 1.25


def test_norm_of_a_constant_update_is_preserved_in_a_large_model():
    block_tensors = np.zeros(1 << 16, np.int64)
    payload = encode(np.ones(len(block_tensors) * BLOCK_SIZE, np.float32), 4)
    for seed in range(10):
        sketch, squared_norms, _ = Projection(seed, block_tensors).measure(payload, 4)
        assert np.linalg.norm(sketch) == pytest.approx(np.sqrt(squared_norms[0]), rel=0.15)


@pytest.mark.parametrize("value", [np.nan, np.inf, 1e30])
def test_non_finite_or_overflowing_value_gives_non_finite_norm(value):
    values = draw_values(0)
    values[-1] = value
    squared_norms = Projection(0, BLOCK_TENSORS).measure(values.view(np.uint8), 32)[1]
    assert np.isfinite(squared_norms).tolist() == [True, True, True, False]


def test_payload_of_wrong_length_is_refused():
    with pytest.raises(ValueError, match="does not hold"):
        Projection(0, BLOCK_TENSORS).measure(encode(draw_values(0), 8)[:-1], 8)


def test_measurement_does_not_depend_on_the_vector_width(tmp_path):
    script = (
        "from tests.algorithm.test_sketch import *\n"
        "print([values.tolist() for values in Projection(0, BLOCK_TENSORS).measure(encode(draw_values(0), 32), 32)])"
    )
    environments = [os.environ, os.environ | {"NUMBA_CPU_NAME": "generic", "NUMBA_CACHE_DIR": str(tmp_path)}]
    root = Path(__file__).parents[2]
    assert (
        len({subprocess.check_output([sys.executable, "-c", script], env=env, cwd=root) for env in environments}) == 1
    )


def test_packed_sketches_keep_16_bits_of_each_row():
    sketches = np.random.default_rng(0).standard_normal((4, 32), np.float32) * np.float32([[0], [1e-30], [1], [1e16]])
    content = pack_sketches(sketches)
    assert len(content) == 4 * (4 + 2 * 32)
    errors = np.abs(unpack_sketches(content, 32) - sketches).max(axis=1)
    assert (errors <= 1.01 * 2**-16 * np.abs(sketches).max(axis=1)).all()
