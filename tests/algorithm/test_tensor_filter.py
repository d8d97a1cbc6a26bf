"""The filter of single tensors, on 20 workers. The last of their tensors is small."""

from types import SimpleNamespace

import numpy as np

from harness.sketch_fleet import Fleet
from pullpush.algorithm.linear_algebra import normalize_rows
from pullpush.algorithm.rules.filter_state import FilterState
from pullpush.algorithm.rules.interface import EMPTY_RULE_STATE
from pullpush.algorithm.rules.tensor_filter import prepare_tensor_filter
from pullpush.algorithm.sketch import TENSOR_SKETCH_SIZE


def compute_tensor_factors(round_count, edit_sketches=lambda sketches: None, tensor_count=2):
    """Returns the weight in the last tensor over the recorded weight, by [round, worker]."""
    fleet = Fleet(20)
    factors = []
    for _ in range(round_count):
        tensor_sketches = fleet.generator.standard_normal((20, tensor_count, TENSOR_SKETCH_SIZE), np.float32)
        edit_sketches(tensor_sketches[:, -1])
        tensor_sketches[:, -1] *= 1e-3
        result = fleet.compute_weights(
            fleet.draw_sketches(), tensor_sketches=tensor_sketches, squared_norms=np.ones((20, tensor_count))
        )
        factors.append(result.weights[:, -1] * result.weight_fractions.sum() / result.weight_fractions)
    return np.array(factors)


def test_honest_worker_at_the_limit_keeps_a_measurable_weight():
    """OTHER-21"""
    generator = np.random.default_rng(0)
    for _ in range(20):
        state = FilterState(EMPTY_RULE_STATE, 10, tensor_count=2)
        rounds = generator.standard_normal((60, *state.tensor_sums.shape), np.float32) * np.float32([[1], [1e-6]])
        for sketches in rounds:
            inputs = SimpleNamespace(
                workers=np.arange(10),
                shard_weights=np.ones(10),
                tensor_sketches=sketches,
                squared_norms=(sketches**2).sum(2),
            )
            assert prepare_tensor_filter(state, inputs, np.ones((10, 2)), np.ones(10), 1)(np.ones(10)).min() >= 1e-3


def test_worker_beyond_the_limit_keeps_a_measurable_weight():
    """OTHER-21"""
    factors = compute_tensor_factors(60, lambda sketches: sketches[0].fill(2))
    assert 0.01 <= factors[:, 0].min() < 0.02


def test_uncorrelated_deviations_keep_their_recorded_weight_after_round_20():
    """OTHER-21"""
    np.testing.assert_allclose(compute_tensor_factors(500)[20:], 1, rtol=1e-5)


def test_weak_shift_loses_its_weight_in_round_2():
    """ACCURACY-2. The sum of these deviations is still within its limit then."""
    factors = compute_tensor_factors(5, lambda sketches: sketches[:2].fill(0.6))
    assert factors[1:, :2].max() < 0.2 and factors[:, 2:].mean() > 1


def test_single_cosine_that_chance_can_give_costs_no_weight():
    """OTHER-21"""
    directions = iter(np.float32([[1, 0], [0.8, 0.6]]))

    def set_direction(sketches):
        sketches[:, :2] = sketches[0] = 0
        sketches[0, :2] = 4 * next(directions)

    np.testing.assert_allclose(compute_tensor_factors(2, set_direction)[:, 0], 1, rtol=1e-5)


def test_sketches_that_understate_one_of_equal_tensors_cost_no_weight():
    """OTHER-21. A sketch of 32 values misses a norm by 12% on average."""
    fleet = Fleet(12)
    sketches = normalize_rows(fleet.generator.standard_normal((12, 16, TENSOR_SKETCH_SIZE))).astype(np.float32)
    sketches[0, -1] *= 1.35
    sketches[1:, -1] *= 0.8
    result = fleet.compute_weights(fleet.draw_sketches(), tensor_sketches=sketches, squared_norms=np.ones((12, 16)))
    np.testing.assert_allclose(result.weights[:, -1], result.weight_fractions / result.weight_fractions.sum(), 1e-5)


def test_shift_of_a_large_tensor_loses_its_weight_in_round_3():
    """ACCURACY-44"""
    fleet = Fleet(20)
    for _ in range(3):
        sketches = fleet.generator.standard_normal((20, 2, TENSOR_SKETCH_SIZE), np.float32)
        sketches[0, -1] = 1
        result = fleet.compute_weights(fleet.draw_sketches(), tensor_sketches=sketches, squared_norms=np.ones((20, 2)))
    assert result.weights[0, -1] < 0.02 * result.weights[0, 0]
