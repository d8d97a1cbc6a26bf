"""Worker 0 of 40 has 30% of the weight, which is about 13 times the cap."""

from types import SimpleNamespace

import numpy as np
import pytest

from harness.sketch_fleet import Fleet
from pullpush.algorithm.rules import create_rule
from pullpush.algorithm.rules.dominant_shards import compute_exemption_factors, update_exemptions
from pullpush.algorithm.rules.filter_state import FilterState
from pullpush.algorithm.rules.interface import EMPTY_RULE_STATE
from pullpush.algorithm.settings import AlgorithmSettings

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

SHARD_WEIGHTS = np.r_[0.3, np.full(39, 0.7 / 39)]
CAPPED_FACTOR = pytest.approx(0.0753, abs=0.001)


def compute_factors(biases, scales=1.0, trusts=1.0, absent_round_count=0):
    """Takes worker 0's bias and trust and all updates' scale, by round. Returns worker 0's factor by round."""
    fleet = Fleet(40)
    direction = fleet.draw_sketches(1)[0]
    state = FilterState(EMPTY_RULE_STATE, 40)
    for _ in range(absent_round_count):
        inputs = SimpleNamespace(
            workers=np.arange(1, 40), sketches=fleet.draw_sketches(39), shard_weights=SHARD_WEIGHTS[1:]
        )
        update_exemptions(state, inputs, np.ones(39), np.ones(39))
    factors = []
    for bias, scale, trust in np.broadcast(biases, scales, trusts):
        sketches = fleet.draw_sketches()
        sketches[0] += bias * direction
        inputs = SimpleNamespace(workers=np.arange(40), sketches=scale * sketches, shard_weights=SHARD_WEIGHTS)
        inputs.squared_norms, inputs.step_fractions = np.square(inputs.sketches), np.ones(40)
        update_exemptions(state, inputs, np.r_[trust, np.ones(39)], np.ones(40))
        factor, *other_factors = compute_exemption_factors(state, inputs, 1.25)
        assert set(other_factors) == {1}
        state.previous_aggregate[:] = SHARD_WEIGHTS @ inputs.sketches
        factors.append(factor)
    return factors


@pytest.mark.parametrize("bias", [0, 0.3])
def test_shard_with_a_steady_bias_keeps_its_exemption(bias):
    assert min(compute_factors(np.full(100, bias))) == 1


def test_shard_whose_bias_grows_falls_to_the_cap_and_recovers_slowly():
    factors = compute_factors(np.repeat([0, 1, 0], [30, 10, 110]))
    assert factors[39] == CAPPED_FACTOR
    assert (factors[29], factors[80] < 0.5, factors[-1]) == (1, True, 1)


def test_shard_that_joins_late_has_wider_limits_while_the_model_learns_its_data():
    biases, trusts = np.repeat([0.35, 0], 20), np.repeat([0.2, 1], 20)
    assert min(compute_factors(biases, trusts=trusts, absent_round_count=30)) == 1
    assert compute_factors(np.ones(10), absent_round_count=30)[-1] == CAPPED_FACTOR


def test_shard_that_the_other_filters_distrust_falls_to_the_cap():
    assert compute_factors(0, trusts=[0.5, 0.1]) == [1, CAPPED_FACTOR]


def test_shard_that_leads_a_divergence_falls_to_the_cap_in_the_second_round():
    factors = compute_factors(np.repeat([0, 0.6], [30, 2]), np.r_[np.ones(30), 1.3, 2])
    assert factors[-2:] == [1, CAPPED_FACTOR]


def test_warm_restart_of_the_learning_rate_costs_no_exemption():
    biases = np.repeat([0, 0.6, 0], [30, 5, 25])
    assert min(compute_factors(biases, np.repeat([1, 20], 30))) == 1


def compute_weight_fractions(round_count, edit_sketches):
    """Runs the whole rule. `edit_sketches` also takes the round's index and the previous aggregate."""
    fleet = Fleet(40)
    aggregate = 0.0
    weight_fractions = []
    for round_index in range(round_count):
        sketches = fleet.draw_sketches()
        sketches[:, 1] += 0.15
        edit_sketches(sketches, round_index, aggregate)
        result = fleet.compute_weights(sketches, shard_weights=SHARD_WEIGHTS)
        aggregate = result.weights[:, 0] @ sketches
        weight_fractions.append(result.weight_fractions[0])
    return weight_fractions


@pytest.mark.parametrize(
    ("shard_weight", "max_shard_weight", "is_kept"), [(1, 1.25, True), (1, 4, True), (3, 4, False)]
)
def test_noise_is_filtered_only_above_the_default_cap(shard_weight, max_shard_weight, is_kept):
    """ACCURACY-1 and 42"""
    fleet = Fleet(20)
    fleet.rule = create_rule(AlgorithmSettings(max_shard_weight=max_shard_weight))
    sketches = fleet.draw_sketches()
    sketches[0] *= 3
    result = fleet.compute_weights(sketches, shard_weights=np.r_[shard_weight, np.ones(19)])
    assert result.weight_fractions[0] > 0.2 if is_kept else result.weight_fractions[0] == 0


def test_long_update_of_noise_gets_no_weight():
    def scale_update(sketches, round_index, aggregate):
        sketches[0] *= 4

    assert max(compute_weight_fractions(10, scale_update)) == 0


@pytest.mark.parametrize(("sign", "is_capped"), [(1, False), (-1, True)])
def test_shard_that_stops_undoing_the_previous_aggregate_falls_to_the_cap_at_once(sign, is_capped):
    def undo_aggregate(sketches, round_index, aggregate):
        sketches[0] -= 0.6 * aggregate
        sketches[0] *= sign if round_index == 40 else 1

    *earlier_fractions, last_fraction = compute_weight_fractions(41, undo_aggregate)
    assert min(earlier_fractions) > 0.5 and (last_fraction < 0.1) == is_capped


@pytest.mark.parametrize(("scale", "step_fraction", "expected"), [(0, 1, CAPPED_FACTOR), (0.03, 0.03, 1), (0.3, 1, 1)])
def test_update_near_zero_falls_to_the_cap_unless_it_has_few_steps(scale, step_fraction, expected):
    """ACCURACY-52"""
    fleet = Fleet(40)
    sketches = fleet.draw_sketches()
    sketches[0] *= scale
    step_fractions = np.r_[step_fraction, np.ones(39)]
    result = fleet.compute_weights(sketches, shard_weights=SHARD_WEIGHTS, step_fractions=step_fractions)
    assert result.weight_fractions[0] == expected
