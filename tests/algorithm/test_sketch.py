import math
from itertools import pairwise

import numpy as np
import pytest

from pullpush.algorithm.codec import decode, encode
from pullpush.algorithm.kernels import BLOCK_SIZE
from pullpush.algorithm.sketch import SKETCH_SIZE, Projection, decode_sketch, encode_sketch
from pullpush.algorithm.tiles import list_tiles

SHAPES = [(256,), (300, 16, 4, 4), (1, 512, 1), (97, 256)]
BLOCK_TENSORS = np.repeat(np.arange(4), [1, 300, 2, 97])
SIZE = len(BLOCK_TENSORS) * BLOCK_SIZE


def draw_values(seed):
    return np.random.default_rng(seed).standard_normal(SIZE, np.float32)


def create_projection(seed=0):
    return Projection(seed, list_tiles(SHAPES, slice(0, len(BLOCK_TENSORS))))


def compute_sketch(values, seed=0):
    return create_projection(seed).measure(encode(values.copy(), 32), 32)[0]


@pytest.mark.parametrize("bits", [2, 4, 8, 32])
def test_measurement_is_of_the_decoded_values(bits):
    payload = encode(draw_values(0), bits)
    decoded = decode(payload, bits, np.empty(SIZE, np.float32))
    sketch, squared_norms = create_projection().measure(payload, bits)
    expected = np.bincount(np.repeat(BLOCK_TENSORS, BLOCK_SIZE), decoded.astype(np.float64) ** 2)
    np.testing.assert_allclose(squared_norms, expected, rtol=1e-5)
    np.testing.assert_allclose(sketch, compute_sketch(decoded), atol=1e-4)


@pytest.mark.parametrize("shape", [(37, 3, 7, 7), (3, 5000), (5449,), (700, 9), (20_000, 7), ()])
@pytest.mark.parametrize("slice_count", [1, 3])
def test_slices_measure_every_value_once_when_they_split_a_row(shape, slice_count):
    shapes = [(5, 60), shape, (0, 4), (10,)]
    sizes = [math.prod(shape) for shape in shapes]
    tensors = [np.random.default_rng(size).standard_normal(size, np.float32) for size in sizes]
    values = np.concatenate([np.pad(tensor, (0, -len(tensor) % BLOCK_SIZE)) for tensor in tensors])
    squared_norms = np.zeros(len(shapes))
    sketch = np.zeros(SKETCH_SIZE)
    for first, last in pairwise(np.linspace(0, len(values) // BLOCK_SIZE, slice_count + 1).astype(int).tolist()):
        tiles = list_tiles(shapes, slice(first, last))
        projection = Projection(0, tiles)
        slice_values = values[first * BLOCK_SIZE : last * BLOCK_SIZE]
        slice_sketch, slice_norms = projection.measure(slice_values.view(np.uint8), 32)
        sketch += slice_sketch
        squared_norms[tiles[0].tensor : tiles[-1].tensor + 1] += slice_norms
        for index in [index for tile in tiles for index in (tile.start, tile.start + tile.value_count - 1)]:
            unit_vector = np.eye(1, len(slice_values), index, np.float32)[0]
            assert np.linalg.norm(projection.measure(unit_vector.view(np.uint8), 32)[0]) > 0.4
    np.testing.assert_allclose(squared_norms, [tensor @ tensor for tensor in tensors], rtol=1e-5)
    assert np.linalg.norm(sketch) == pytest.approx(np.linalg.norm(values), rel=0.15)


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


RANK_ONE_STEPS = [1, 2, BLOCK_SIZE, SKETCH_SIZE, 4096]


def measure_norm_ratios(values):
    """Returns the sketch's norm over the norm of `values`, for each of 50 seeds."""
    return np.linalg.norm([compute_sketch(values, seed) for seed in range(50)], axis=1) / np.linalg.norm(values)


def test_norm_is_preserved_for_an_update_of_full_rank():
    np.testing.assert_allclose(measure_norm_ratios(draw_values(0)), 1, atol=0.1)


@pytest.mark.parametrize("step", RANK_ONE_STEPS)
def test_norm_is_preserved_for_a_rank_one_update_with_the_64_probes_of_a_small_tile(monkeypatch, step):
    monkeypatch.setattr("pullpush.algorithm.sketch._MIN_LARGE_TILE_SIZE", SIZE)
    np.testing.assert_allclose(measure_norm_ratios(create_sparse_values(step)), 1, atol=0.25)


@pytest.mark.parametrize("step", RANK_ONE_STEPS)
def test_rank_one_update_of_a_large_tensor_has_only_the_error_of_16_probes(step):
    ratios = measure_norm_ratios(create_sparse_values(step))
    assert np.mean(np.square(ratios)) == pytest.approx(1, abs=0.1)
    assert np.std(ratios) < 1 / math.sqrt(2 * 16)
    assert min(ratios) > 0.6 and max(ratios) < 1.45


def test_norm_of_a_constant_update_is_preserved_in_a_large_model():
    tiles = list_tiles([(1 << 18,)] * 64, slice(0, 1 << 16))
    payload = encode(np.ones(tiles[-1].stop, np.float32), 4)
    for seed in range(10):
        sketch, squared_norms = Projection(seed, tiles).measure(payload, 4)
        assert np.linalg.norm(sketch) == pytest.approx(np.sqrt(squared_norms.sum()), rel=0.15)


@pytest.mark.parametrize("value", [np.nan, np.inf, 1e30])
def test_non_finite_or_overflowing_value_gives_non_finite_norm(value):
    values = draw_values(0)
    values[-1] = value
    squared_norms = create_projection().measure(values.view(np.uint8), 32)[1]
    assert np.isfinite(squared_norms).tolist() == [True, True, True, False]


def test_payload_of_wrong_length_is_refused():
    with pytest.raises(ValueError, match="does not hold"):
        create_projection().measure(encode(draw_values(0), 8)[:-1], 8)


@pytest.mark.parametrize("scale", [0, 1e-20, 1, 1e15])
def test_encoded_sketch_has_one_byte_per_value_and_a_small_error(scale):
    sketch = np.float32(scale) * draw_values(0)[:SKETCH_SIZE]
    assert len(encode_sketch(sketch)) == SKETCH_SIZE + 4
    np.testing.assert_allclose(decode_sketch(encode_sketch(sketch)), sketch, atol=0.02 * scale)
