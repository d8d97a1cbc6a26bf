import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from harness.sketch_fleet import Fleet
from pullpush.algorithm.rules.filter_state import DEVIATION_SUM_DECAYS, FilterState
from pullpush.algorithm.rules.spectral import TRUST_RECOVERY
from pullpush.algorithm.sketch import SKETCH_SIZE, TENSOR_SKETCH_SIZE

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


def test_mean_rule_weighs_by_shard_size_alone():
    fleet = Fleet(4, "mean")
    sizes = np.array([1.0, 2, 3, 4])
    result = fleet.compute_weights(fleet.draw_sketches() * [[1], [1], [1], [1e6]], shard_weights=sizes)
    np.testing.assert_allclose(result.weights[:, 0], sizes / 10)


def test_group_that_shares_a_direction_in_one_round_loses_weight_in_that_round():
    fleet = Fleet()
    biases = 0.5 * fleet.draw_sketches(10).repeat(10, axis=0)  # Ten honest groups, which widen the sums' limits.
    for _ in range(40):
        fleet.compute_weights(fleet.draw_sketches() + biases)
    sketches = fleet.draw_sketches() + biases
    sketches[::10] = 1.3 * fleet.draw_sketches(1)
    fractions = fleet.compute_weights(sketches).weight_fractions
    assert fractions[::10].max() < 0.5
    assert np.delete(fractions, slice(None, None, 10)).min() > 0.9


def test_function_is_pure():
    fleet = Fleet()
    fleet.compute_weights(fleet.draw_sketches())
    state = fleet.state
    sketches = fleet.draw_sketches()
    sketches[:10] = sketches[0]
    state.flags.writeable = sketches.flags.writeable = False
    first = fleet.compute_weights(sketches)
    fleet.state = state
    second = fleet.compute_weights(sketches)
    assert first.weights.tobytes() == second.weights.tobytes()
    assert first.state.tobytes() == second.state.tobytes() != state.tobytes()


@pytest.mark.parametrize("worker_count", [16, 64, 256])
def test_honest_workers_with_class_clusters_keep_their_weight(worker_count):
    fleet = Fleet(worker_count)
    biases = fleet.generator.dirichlet(np.full(20, 0.1), worker_count) @ fleet.draw_sketches(20)
    biases -= biases.mean(axis=0)
    results = [fleet.compute_weights(fleet.draw_sketches() + 0.15 * biases) for _ in range(30)]
    assert np.mean([result.weight_fractions for result in results]) > 0.95
    assert all(result.weights.all() for result in results)
    assert results[-1].spread == pytest.approx(1, abs=0.1)


def test_slow_workers_keep_their_weight_when_the_mean_update_dominates():
    fleet = Fleet()
    fractions = np.r_[np.full(10, 1 / 3), np.ones(90)]
    progress = 5 * fleet.draw_sketches(1)
    for _ in range(20):
        result = fleet.compute_weights(
            np.sqrt(fractions)[:, None] * fleet.draw_sketches() + fractions[:, None] * progress,
            step_fractions=fractions,
        )
    assert result.weight_fractions[:10].min() > 0.9


@pytest.mark.parametrize("claimed_fraction", [0.0, 1.0, 1e9])
def test_reversed_updates_are_filtered_whatever_step_count_they_claim(claimed_fraction):
    fleet = Fleet()
    progress = fleet.draw_sketches(1)
    fractions = np.r_[np.full(10, claimed_fraction), np.ones(90)]
    for _ in range(5):
        sketches = fleet.draw_sketches() + progress
        sketches[:10] *= -1
        result = fleet.compute_weights(sketches, step_fractions=fractions)
    assert result.weight_fractions[:10].max() < 0.05 and result.weight_fractions[10:].mean() > 0.95


@pytest.mark.parametrize("max_filtered_count", [0, 3, 20])
def test_zero_weights_stay_within_max_filtered_count(max_filtered_count):
    fleet = Fleet()
    sketches = fleet.draw_sketches()
    sketches[:10] = 1e15 * sketches[0]
    result = fleet.compute_weights(sketches, max_filtered_count=max_filtered_count)
    assert np.count_nonzero(~result.weights.any(axis=1)) == min(max_filtered_count, 10)
    assert np.array_equal(result.weight_fractions == 0, ~result.weights.any(axis=1))
    assert np.linalg.norm(result.weights[:, 0] @ sketches - sketches[10:].mean(axis=0)) < 0.02


def test_bias_too_small_for_one_round_is_found_in_the_deviation_sums():
    fleet = Fleet()
    shifts = np.outer(np.arange(100) < 10, 0.1 * fleet.draw_sketches(1))
    trusts = [fleet.compute_weights(fleet.draw_sketches() + shifts).weight_fractions for _ in range(60)]
    assert trusts[0][:10].mean() > 0.95
    late_trusts = np.mean(trusts[-20:], axis=1, where=np.arange(100) < 10)  # They oscillate from round to round.
    assert late_trusts.min() < 0.3 and late_trusts.mean() < 0.46 and trusts[-1][10:].mean() > 0.95


def test_bias_of_honest_size_is_found_if_the_model_follows_it():
    def get_final_trust(drift):
        fleet = Fleet()
        directions = fleet.draw_sketches(10)
        biases = np.repeat(directions - directions.mean(axis=0), 10, axis=0)
        for _ in range(20):
            sketches = fleet.draw_sketches() + 0.2 * biases + drift * biases[0]
            trust = fleet.compute_weights(sketches).weight_fractions
        return trust

    assert get_final_trust(drift=0).mean() > 0.95
    trust = get_final_trust(drift=0.1)
    assert trust[:10].max() < 0.1 and trust[10:].mean() > 0.9


def test_decoy_groups_do_not_raise_the_limit():
    fleet = Fleet()
    decoy, shift = fleet.draw_sketches(2)
    for _ in range(30):
        sketches = fleet.draw_sketches()
        sketches[:10] = 0.2 * shift + np.outer([1, -1] * 5, decoy)
        trust = fleet.compute_weights(sketches).weight_fractions
    assert trust[:10].max() < 0.1 and trust[10:].mean() > 0.9


def test_trust_recovers_gradually_and_fully():
    fleet = Fleet()
    shifts = np.outer(np.arange(100) < 10, fleet.draw_sketches(1))
    trusts = [
        fleet.compute_weights(fleet.draw_sketches() + sign * shifts).weight_fractions[:10].mean()
        for sign in [1] * 6 + [-1] * 6 + [0] * 80
    ]
    assert trusts[5] < 0.05
    assert trusts[15] < 0.05 + 10 * TRUST_RECOVERY  # although the attackers have canceled their deviation sums
    assert trusts[-1] > 0.95


def test_moderate_bias_is_scaled_to_the_limit_and_not_dropped():
    fleet = Fleet()
    sketches = fleet.draw_sketches()
    sketches[:10] += 0.5 * fleet.draw_sketches(1)
    trust = fleet.compute_weights(sketches).weight_fractions
    assert 0.5 < trust[:10].mean() < 0.85 and trust[10:].min() > 0.95


def test_small_tensor_is_clipped_by_itself_and_large_excess_scales_the_update():
    fleet = Fleet()
    squared_norms = np.tile([1, 1e-6], (100, 1))
    squared_norms[0, 1] = 1e-4
    squared_norms[1] = [0.5, 0.5]
    weights = fleet.compute_weights(fleet.draw_sketches(), squared_norms=squared_norms).weights
    np.testing.assert_allclose(weights[:2, 1] * np.sqrt(squared_norms[:2, 1]), 2e-3 * weights[2:].max(), rtol=1e-3)
    assert weights[0, 0] == pytest.approx(weights[2:].max()) and weights[1, 0] < 0.1 * weights[0, 0]


def test_state_of_absent_worker_only_decays_while_the_fleet_grows():
    fleet = Fleet(20)
    fleet.compute_weights(fleet.draw_sketches())
    before = FilterState(fleet.state, 20).worker_rows
    fleet.worker_count = 23
    fleet.compute_weights(fleet.draw_sketches(22), workers=np.delete(np.arange(23), 19))
    after = FilterState(fleet.state, 0).worker_rows
    assert len(after) == 23
    expected = before[19, :-1] * np.repeat(DEVIATION_SUM_DECAYS, SKETCH_SIZE)
    np.testing.assert_allclose(after[19, :-1], expected, rtol=1e-6)
    assert after[22].any()


@settings(max_examples=150, deadline=None, derandomize=True, database=None)
@given(
    scales=st.lists(st.sampled_from([0, 1e-20, 1, 1e15]), min_size=1, max_size=24),
    is_identical=st.booleans(),
    step_fraction=st.sampled_from([0, 0.5, 1, 1e9]),
    absent_count=st.sampled_from([0, 30]),
    max_filtered_count=st.integers(0, 30),
)
def test_degenerate_rounds_give_finite_weights(scales, is_identical, step_fraction, absent_count, max_filtered_count):
    fleet = Fleet(len(scales) + absent_count)
    for _ in range(3):
        sketches = np.array(scales)[:, None] * fleet.draw_sketches(1 if is_identical else len(scales))
        fractions = np.where(np.arange(len(scales)) % 3, step_fraction, 1.0)
        result = fleet.compute_weights(sketches, step_fractions=fractions, max_filtered_count=max_filtered_count)
        assert all(np.isfinite(values).all() for values in vars(result).values())
        assert result.weights.min() >= 0 and 0 < result.weights.sum() <= 1 + 1e-5
        assert np.count_nonzero(~result.weights.any(axis=1)) <= max_filtered_count
        if is_identical and len(set(scales)) == 1:
            np.testing.assert_allclose(result.weights, 1 / len(scales), rtol=1e-5)


def test_update_sent_at_a_lower_weight_does_not_cancel_the_deviation_sums():
    fleet = Fleet()
    applied = []
    direction = fleet.draw_sketches(1)
    for strength in [0.36, 0.36, -0.72] * 30:
        sketches = fleet.draw_sketches()
        sketches[:10] = strength * direction
        applied.append(strength * fleet.compute_weights(sketches).weight_fractions[:10].mean())
    assert abs(np.mean(applied[30:])) < 0.05


def get_holder_weight(holder_count, *, is_one_absent=False):
    """Returns the weight that the holders of a new class keep in the 15 rounds in which it is learned. f is 10."""
    fleet = Fleet()
    bias = np.outer(np.arange(100) < holder_count, fleet.draw_sketches(1))
    progress = 0.3 * fleet.draw_sketches(1)
    weight_fractions = []
    for round_number in range(15):
        workers = np.arange(100)
        if is_one_absent and round_number > 0:
            workers = np.delete(workers, round_number % holder_count)
        sketches = fleet.draw_sketches() + progress + bias / (1 + round_number / 2)
        result = fleet.compute_weights(sketches[workers], workers=workers)
        weight_fractions.append(result.weight_fractions[workers < holder_count].mean())
    return np.mean(weight_fractions)


@pytest.mark.parametrize("is_one_absent", [False, True])
def test_new_class_keeps_its_weight_if_more_than_f_workers_hold_it(is_one_absent):
    assert get_holder_weight(11, is_one_absent=is_one_absent) > 0.85


def test_new_class_of_f_workers_is_treated_as_an_attack():
    assert get_holder_weight(10) < 0.5


def test_support_of_one_honest_worker_does_not_lift_the_limits():
    """The attackers add a shift to the bias of an honest worker that holds a class alone."""
    fleet = Fleet()
    class_bias, shift, progress = fleet.draw_sketches(3)
    for _ in range(100):
        sketches = fleet.draw_sketches() + 0.3 * progress
        sketches[10] += 0.5 * class_bias
        sketches[:10] += 0.3 * shift + 0.3 * class_bias
        trust = fleet.compute_weights(sketches).weight_fractions
    assert trust[:10].max() < 0.3 and trust[11:].mean() > 0.95


@pytest.mark.parametrize("rule", ["median", "trimmed_mean", "spectral"])
def test_one_worker_sets_neither_the_spread_nor_the_outer_rate(rule):
    fleet = Fleet(20, rule)
    direction = fleet.draw_sketches(1)
    for sign in [1, -1] * 10:
        result = fleet.compute_weights(np.r_[sign * 1e6 * direction, fleet.draw_sketches(19)])
        assert result.spread == pytest.approx(1, abs=0.1) and result.rate_factor == 1


@pytest.mark.parametrize("worker_count", [3, 4, 9])
def test_tensor_that_one_worker_trains_keeps_its_weight_if_f_is_zero(worker_count):
    fleet = Fleet(worker_count)
    squared_norms = np.c_[np.ones(worker_count), np.eye(worker_count)]
    weights = fleet.compute_weights(fleet.draw_sketches(), squared_norms=squared_norms).weights
    np.testing.assert_allclose(weights, 1 / worker_count, rtol=1e-6)


def test_one_scaled_update_is_clipped_if_f_is_zero():
    fleet = Fleet(4)
    assert fleet.compute_weights(fleet.draw_sketches() * [[100], [1], [1], [1]]).weight_fractions[0] < 0.015


@pytest.mark.parametrize(("cluster_count", "weight_range"), [(10, (0.88, 1)), (1, (0, 0.1))])
def test_bias_of_f_workers_is_supported_only_if_most_workers_form_such_clusters(cluster_count, weight_range):
    """ACCURACY-13. The model follows the bias of the first cluster."""
    fleet = Fleet(40)
    biases = np.repeat(fleet.draw_sketches(10) * (np.arange(10) < cluster_count)[:, None], 4, axis=0)
    biases += 0.05 * biases[0] - biases.mean(axis=0) + 0.3 * fleet.draw_sketches(1)
    weights = [fleet.compute_weights(fleet.draw_sketches() + biases).weight_fractions[:4] for _ in range(200)]
    assert np.mean(weights[10:40]) < 0.84  # ACCURACY-49: the first rounds have no such support.
    assert weight_range[0] <= np.mean(weights[150:]) <= weight_range[1]


def get_tensor_weights(edit_tensor_sketches, tensor_count=161):
    """Returns the mean weight by [worker, tensor] over the last 20 of 40 rounds, relative to the nominal weight."""
    fleet = Fleet(20)
    weights = []
    for _ in range(40):
        tensor_sketches = fleet.generator.standard_normal((20, tensor_count, TENSOR_SKETCH_SIZE), np.float32)
        edit_tensor_sketches(tensor_sketches)
        squared_norms = np.square(tensor_sketches, dtype=np.float64).sum(axis=2)
        options = {"tensor_sketches": tensor_sketches, "squared_norms": squared_norms}
        weights.append(fleet.compute_weights(fleet.draw_sketches(), **options).weights)
    return 20 * np.mean(weights[20:], axis=0)


@pytest.mark.parametrize("tensor_count", [8, 161, 600])
def test_persistent_shift_of_a_small_tensor_loses_its_weight_in_that_tensor(tensor_count):
    def shift_last_tensor(tensor_sketches):
        tensor_sketches[:2, -1] = 1
        tensor_sketches[:, -1] *= 1e-3

    weights = get_tensor_weights(shift_last_tensor, tensor_count)
    assert weights[:2, -1].max() < 0.2 and weights[2:, -1].min() > 0.95
    assert weights[:, :-3].mean(axis=1).min() > 0.9
    np.testing.assert_allclose(weights.mean(axis=0), 1, atol=0.01)


def test_record_shows_weight_that_is_lost_in_one_tensor():
    """OTHER-21"""
    fleet = Fleet(20)
    for _ in range(40):
        tensor_sketches = fleet.generator.standard_normal((20, 161, TENSOR_SKETCH_SIZE), np.float32)
        tensor_sketches[0, -1] = 1
        squared_norms = np.square(tensor_sketches, dtype=np.float64).sum(axis=2)
        result = fleet.compute_weights(
            fleet.draw_sketches(), tensor_sketches=tensor_sketches, squared_norms=squared_norms
        )
    assert result.lowest_weight_fractions[0] < 0.5 < result.weight_fractions[0]
    lowest_weights = result.weights.min(axis=1) * result.weight_fractions.sum()
    np.testing.assert_allclose(result.lowest_weight_fractions, lowest_weights, rtol=0.01)


def test_tensor_that_more_than_f_workers_train_keeps_its_weight():
    def train_head_on_three_workers(tensor_sketches):
        tensor_sketches[:3, 0] = 1 + 0.1 * tensor_sketches[:3, 0]
        tensor_sketches[3:, 0] = 0

    assert get_tensor_weights(train_head_on_three_workers)[:3, 0].min() > 0.95


def compute_trust_with_reversed_updates(seed):
    """Returns the weight fractions by [round, worker]. The first ten workers reverse their updates."""
    fleet = Fleet()
    fleet.generator = np.random.default_rng(seed)
    biases = np.repeat(fleet.draw_sketches(10), 10, axis=0)[fleet.generator.permutation(100)]
    progress, trust = fleet.draw_sketches(1), []
    for progress_factor in [0.15] * 40 + [0] * 100:  # The agreement vanishes with the learning rate.
        sketches = fleet.draw_sketches() + 0.3 * (biases - biases.mean(axis=0)) + progress_factor * progress
        sketches[:10] *= -1
        trust.append(fleet.compute_weights(sketches).weight_fractions)
        progress = fleet.draw_sketches(1)
    return trust


def test_reversed_updates_lose_their_trust_although_their_bias_has_an_honest_size():
    trust = np.array([compute_trust_with_reversed_updates(seed) for seed in range(6)])
    assert trust[:, 40:, :10].max() < 0.05
    honest_trust = trust[:, :, 10:].mean(axis=2)  # [seed, round]; single rounds vary by 0.1.
    assert honest_trust[:, -50:].mean(axis=1).min() > 0.95
    assert honest_trust[:, -1].mean() > 0.95 and honest_trust[:, -1].min() > 0.85


def get_exclusive_holder_weights(holder_count, edit_biases=lambda biases, progress: None):
    """Returns the final weights of workers that share a large bias in a fleet that is otherwise IID. f is 4."""
    fleet = Fleet(40)
    bias, progress = fleet.draw_sketches(2)
    biases = np.outer(np.arange(40) < holder_count, 0.5 * bias)
    edit_biases(biases, progress)
    for _ in range(100):
        result = fleet.compute_weights(fleet.draw_sketches() + biases - biases.mean(axis=0) + 0.3 * progress)
    return result.weight_fractions[:holder_count]


@pytest.mark.parametrize("holder_count", [5, 10, 18])
def test_lasting_bias_of_more_than_f_workers_keeps_its_weight(holder_count):
    assert get_exclusive_holder_weights(holder_count).min() > 0.95


def test_lasting_bias_of_f_workers_loses_its_weight():
    assert get_exclusive_holder_weights(4).max() < 0.1


@pytest.mark.parametrize("kind", ["along the displacement", "orthogonal", "amplified"])
def test_attackers_that_change_the_bias_of_one_honest_holder_are_not_a_minority(kind):
    def add_shift(biases, progress):
        shifts = {
            "along the displacement": -0.1 * progress,
            "orthogonal": 0.3 * progress[::-1],
            "amplified": 2 * biases[0],
        }
        biases[:4] += shifts[kind]

    assert get_exclusive_holder_weights(5, add_shift)[:4].max() < 0.4


def test_state_of_an_earlier_release_is_continued():
    """Release 0.1.0 stored two rows of displacements, then one row per worker."""
    fleet = Fleet(20)
    rows = fleet.generator.random((22, 2 * SKETCH_SIZE + 1), np.float32)
    rows[:, -1] = np.r_[77, np.zeros(20), 1]
    state = FilterState(rows.ravel(), 20)
    assert state.aggregate_count == 77
    np.testing.assert_array_equal(state.worker_rows, rows[2:])
    np.testing.assert_array_equal(state.get_displacements().ravel(), rows[:2, :-1].ravel())
    fleet.state = rows.ravel()
    assert fleet.compute_weights(fleet.draw_sketches()).weight_fractions[-1] <= TRUST_RECOVERY + 1e-6
    assert FilterState(fleet.state, 20).aggregate_count == 78


def test_state_with_the_six_sections_of_release_0_2_0_is_continued():
    fleet = Fleet(20)
    options = {"shard_weights": np.r_[8, np.ones(19)]}
    progress = 0.3 * fleet.draw_sketches(1)
    for _ in range(30):
        fleet.compute_weights(fleet.draw_sketches() + progress, **options)
    shapes = fleet.state[2 * int(fleet.state[-1]) - 1 : -1].reshape(-1, 2)[:6]
    values = fleet.state[: int(shapes.prod(axis=1).sum())]
    fleet.state = np.r_[values, shapes.ravel(), -6].astype(np.float32)
    np.testing.assert_array_equal(FilterState(fleet.state, 20).values[: len(values)], values)
    for _ in range(10):
        assert fleet.compute_weights(fleet.draw_sketches() + progress, **options).weight_fractions[0] > 0.9


@pytest.mark.parametrize(("first_opposed_round", "is_trusted"), [(0, False), (3, True)])
def test_dominant_shard_is_filtered_only_if_it_is_opposed_from_the_start(first_opposed_round, is_trusted):
    fleet = Fleet()
    for round_number in range(40):
        sketches = fleet.draw_sketches() + 0.15 * fleet.draw_sketches(1)
        sketches[:2] *= 1 if round_number < first_opposed_round else -1
        trust = fleet.compute_weights(sketches, shard_weights=np.r_[30, np.ones(99)]).weight_fractions
    assert trust[1] < 0.05
    assert trust[0] > 0.5 if is_trusted else trust[0] < 0.05
