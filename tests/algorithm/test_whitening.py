import numpy as np
import pytest

from pullpush.algorithm.rules import create_rule
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.algorithm.sketch import Projection
from pullpush.algorithm.slice_sketcher import FIT_SAMPLE_COUNT, SliceSketcher
from pullpush.algorithm.tiles import list_tiles
from pullpush.algorithm.whitening import Whitening, fit_whitening

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

SHAPE = (64, 128)
TILES = list_tiles([SHAPE], slice(0, 32))
INPUT_DIRECTIONS = np.linalg.qr(np.random.default_rng(0).standard_normal((128, 128))).Q.T


def draw_updates(count, seed=0):
    """The first four input directions have ten times the standard deviation of the others."""
    deviations = np.where(np.arange(128) < 4, 10, 1)
    return (np.random.default_rng(seed).standard_normal((count, *SHAPE)) * deviations) @ INPUT_DIRECTIONS


def to_payload(update):
    return update.astype(np.float32).ravel().view(np.uint8)


def fit(updates, tiles=TILES):
    return Whitening.decode(fit_whitening(tiles, list(map(to_payload, updates)), 32, 12).encode(), tiles)


def measure_gain(whitening, input_direction):
    """Returns the factor by which the sketch enlarges an update along `input_direction`."""
    payload = to_payload(np.outer(np.random.default_rng(1).standard_normal(SHAPE[0]), input_direction))
    whitened_norm = np.linalg.norm(Projection(0, TILES, whitening).measure(payload, 32)[0])
    return whitened_norm / np.linalg.norm(Projection(0, TILES).measure(payload, 32)[0])


def test_directions_of_low_variance_are_magnified_and_honest_norms_are_preserved():
    whitening = fit(draw_updates(64))
    assert measure_gain(whitening, INPUT_DIRECTIONS[100]) > 5 * measure_gain(whitening, INPUT_DIRECTIONS[0])
    projection = Projection(0, TILES, whitening)
    for update in draw_updates(5, seed=1):
        sketch, squared_norms = projection.measure(to_payload(update), 32)
        assert np.linalg.norm(sketch) == pytest.approx(np.sqrt(squared_norms[0]), rel=0.15)


@pytest.mark.parametrize("strength", [0.3, 1, 1e6])
@pytest.mark.parametrize("honest_part", [0, 1])
def test_attackers_in_the_sample_cannot_hide_their_direction(strength, honest_part):
    """12 of 64 samples put their variance in one direction, alone or mixed with one of high honest variance."""
    updates = draw_updates(64)
    expected_gain = measure_gain(fit(updates), INPUT_DIRECTIONS[100])
    direction = INPUT_DIRECTIONS[100] + honest_part * INPUT_DIRECTIONS[0]
    updates[:12] += 30 * strength * np.random.default_rng(2).standard_normal((12, SHAPE[0], 1)) * direction
    assert measure_gain(fit(updates), INPUT_DIRECTIONS[100]) > 0.7 * expected_gain


def test_tensor_of_low_variance_is_magnified():
    tiles = list_tiles([(4096,), (4096,)], slice(0, 32))
    updates = np.random.default_rng(0).standard_normal((64, 2, 4096)) * [[3], [1]]
    first, second = fit(updates, tiles).factors
    assert 2 < second.scale / first.scale < 3


def test_slice_of_low_variance_is_magnified_and_norms_are_preserved():
    sketches = np.zeros((20, 2, 2), np.float32)
    sketches[:] = [[3, 0], [0, 1]]
    sketches[:2, 1] *= 1e15
    total = create_rule(AlgorithmSettings()).combine_slices(sketches)[-1]
    assert total[1] > 0.8 * total[0]
    assert total @ total == pytest.approx(10)


def test_sketches_under_two_fits_agree():
    payload = to_payload(draw_updates(1, seed=2))
    first, second = (Projection(0, TILES, fit(draw_updates(64, seed))).measure(payload, 32)[0] for seed in (0, 1))
    assert np.linalg.norm(first - second) < 0.2 * np.linalg.norm(first)


@pytest.mark.parametrize("scale", [0, 1e-25, 1e12])
@pytest.mark.parametrize("blocks", [slice(0, 35), slice(3, 20)])
def test_degenerate_samples_give_a_finite_sketch(scale, blocks):
    tiles = list_tiles([(300,), (3, 100), (21, 369)], blocks)
    updates = np.full((32, tiles[-1].stop), scale)
    updates[:, : tiles[-1].start] = 0
    sketch = Projection(0, tiles, fit(updates, tiles)).measure(to_payload(np.ones(tiles[-1].stop)), 32)[0]
    assert np.isfinite(sketch).all() and sketch.any()


def create_sketcher(seed=0):
    return SliceSketcher(create_rule(AlgorithmSettings()), seed, TILES, 32)


def test_whitening_applies_from_its_first_round_and_an_older_one_is_ignored():
    sketcher = create_sketcher()
    samples = [sketcher.compress_sample(to_payload(update)) for update in draw_updates(FIT_SAMPLE_COUNT)]
    assert not sketcher.add_samples(samples[1:])
    encoded = sketcher.fit_whitening(sketcher.add_samples(samples[:1]))
    sketcher.set_whitening(encoded, sketcher.create_sketcher(encoded), 10)
    sketcher.set_whitening(b"", sketcher.create_sketcher(b""), 9)
    payload = to_payload(draw_updates(1))
    is_whitened = []
    for round_number in (9, 10):
        sketcher.open_round(round_number)
        is_whitened.append(not np.array_equal(sketcher.measure(payload)[0], create_sketcher().measure(payload)[0]))
    assert is_whitened == [False, True]


def test_samples_depend_on_the_seed_and_cover_the_whole_fleet():
    first, second = (
        np.array([create_sketcher(seed).select_sampled_workers(number, 256) for number in range(250)])
        for seed in (0, 1)
    )
    assert np.mean(first == second) < 0.02
    assert np.bincount(first.ravel() // 64).min() > 200
