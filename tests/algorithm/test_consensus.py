import numpy as np
import pytest

from pullpush.algorithm.codec import decode
from pullpush.algorithm.consensus import ConsensusState, decode_halves, measure_norm
from pullpush.algorithm.defaults import resolve_settings
from pullpush.algorithm.kernels import BLOCK_SIZE
from pullpush.algorithm.settings import AlgorithmSettings

SIZE = 2 * BLOCK_SIZE
ZEROS = np.zeros(SIZE, np.float32)


def create_state(gain_factor=1.0, **settings):
    resolved = resolve_settings(AlgorithmSettings(**settings), worker_count=256, round_count=300, local_steps=500)
    return ConsensusState(resolved, np.array([0, 1]), gain_factor)


def draw_vector(seed):
    return np.random.default_rng(seed).standard_normal(SIZE, np.float32)


def upload_change(state, change, *, bits=4, model=ZEROS, spread=1.0, rate_sums=(1, 1)):
    state.begin_round(model, spread)
    state.local += change
    state.record_work(np.array(rate_sums, np.float32), 1.0)
    return decode(state.encode_update(), bits, np.empty(SIZE, np.float32))


@pytest.mark.parametrize("initial_distance", [1e-3, 1e3])
def test_offset_settles_where_pull_and_push_balance_and_shrinks_with_the_spread(initial_distance):
    state = create_state(pull=0.5, push=0.2)
    change = draw_vector(0)
    upload_change(state, change / np.linalg.norm(change) * initial_distance)
    state.absorb_aggregate(ZEROS, ZEROS)
    for spread in (3.0, 0.003):
        for _ in range(30):
            upload_change(state, ZEROS, spread=spread)
            state.absorb_aggregate(ZEROS, ZEROS)
        assert np.linalg.norm(state.start) == pytest.approx(0.2 / 0.5 * spread, rel=0.01)


def test_worker_at_the_average_gets_no_offset():
    state = create_state()
    upload_change(state, ZEROS)
    state.absorb_aggregate(ZEROS, ZEROS)
    state.begin_round(ZEROS, 1e20)
    assert not state.start.any()


def test_offset_is_not_part_of_the_update():
    state = create_state(upload_bits=32)
    upload_change(state, draw_vector(0), bits=32)
    state.absorb_aggregate(ZEROS, ZEROS)
    assert not upload_change(state, ZEROS, bits=32).any()
    assert state.start.any()


def test_refused_work_reaches_no_later_round():
    state = create_state()
    model = draw_vector(1)
    upload_change(state, draw_vector(0))
    assert not upload_change(state, ZEROS, model=model).any()
    np.testing.assert_array_equal(state.start, model)
    assert not state.correction.any()


def test_error_feedback_keeps_the_sum_of_uploads_within_one_quantization_step():
    state = create_state()
    change = draw_vector(0)
    total = ZEROS.copy()
    for _ in range(100):
        total += upload_change(state, change)
        state.absorb_aggregate(change, ZEROS)
    assert np.abs(total - 100 * change).max() < np.abs(change).max() / 7


def test_tensor_with_zero_learning_rate_gets_no_correction():
    state = create_state()
    upload_change(state, ZEROS, rate_sums=(0, 2))
    state.absorb_aggregate(draw_vector(0), ZEROS)
    assert not state.correction[:BLOCK_SIZE].any()
    assert state.correction[BLOCK_SIZE:].all()


def measure_largest_correction(rate_sums, *, restart_round=None, disturbance=0.0):
    """Two workers have constant gradients of unit variance. Returns the largest correction of any round.

    `disturbance` scales a change of worker 0's model that is independent of the learning rate, as a projection is.
    """
    states = [create_state(), create_state()]
    largest = 0.0
    for round_index, round_sums in enumerate(rate_sums):
        if round_index == restart_round:
            states[1] = create_state()
        rates = np.repeat(np.broadcast_to(round_sums, 2), BLOCK_SIZE).astype(np.float32)
        changes = [rates * (state.correction - draw_vector(index)) for index, state in enumerate(states)]
        changes[0] += disturbance * draw_vector(2)
        uploads = [
            upload_change(state, change, spread=0.0, rate_sums=rates[::BLOCK_SIZE])
            for state, change in zip(states, changes, strict=True)
        ]
        for state in states:
            state.absorb_aggregate(np.mean(uploads, axis=0), ZEROS)
            largest = max(largest, np.abs(state.correction).max())
    return largest


LOW_RATE_SCHEDULES = {
    "cyclic": [1, 1, 1, 1e-6, 1, 1],
    "zero": [1, 1, 0, 1e-6, 1, 1],
    "one-group": [1, 1, 1, (1, 1e-6), 1, 1],
    "falling": [1, 1e-2, 1e-4, 1e-6, 1e-8, 1],
    "warm-restart": [1, 0.5, 1e-9, 1e-6, 1e-3, 1],
}


@pytest.mark.parametrize("name", LOW_RATE_SCHEDULES)
@pytest.mark.parametrize("options", [{}, {"restart_round": 3}, {"disturbance": 0.01}], ids=str)
def test_round_at_a_low_rate_does_not_enlarge_the_correction(name, options):
    assert measure_largest_correction(LOW_RATE_SCHEDULES[name], **options) <= measure_largest_correction([1] * 20)


def test_correction_is_learned_in_full_after_a_lasting_fall_of_the_rate():
    expected = measure_largest_correction([1] * 200)
    assert measure_largest_correction([1] + [1e-3] * 199) == pytest.approx(expected, rel=0.05)


def test_partial_round_keeps_the_whole_residual():
    state = create_state(pull=1, push=0)
    change = draw_vector(0)
    residual = change - upload_change(state, change)
    state.absorb_aggregate(change, ZEROS)
    state.begin_round(ZEROS, 1.0)
    state.record_work(np.full(2, 0.01, np.float32), 0.01)
    np.testing.assert_allclose(decode(state.encode_update(), 4, ZEROS.copy()), residual, atol=residual.max() / 7)


def train_quadratics(drift_gain, weights=(0.5, 0.5)):
    """Two equal shards of unequal curvature: the average of the local optima is 0.5, the true optimum 0.9."""
    states = [create_state(weight / 0.5, drift_gain=drift_gain, drift_decay=1, push=0, pull=1) for weight in weights]
    model = ZEROS.copy()
    for _ in range(300):
        for state, curvature, optimum in zip(states, (1, 9), (0, 1), strict=True):
            state.begin_round(model, 0.0)
            for _ in range(20):
                state.local += 0.1 * (state.correction - curvature * (state.local - optimum))
            state.record_work(np.full(2, 2, np.float32), 1.0)
        update = np.array(weights, np.float32) @ [state.local - state.start for state in states]
        for state in states:
            state.absorb_aggregate(update, model)
        model += update
    return model


def test_drift_correction_removes_the_bias_of_unequal_weights():
    np.testing.assert_allclose(train_quadratics(0.3, weights=(0.8, 0.2)), 0.9, atol=1e-3)


def test_drift_correction_removes_the_bias_of_long_periods():
    np.testing.assert_allclose(train_quadratics(0.3), 0.9, atol=1e-3)
    np.testing.assert_allclose(train_quadratics(0.0), 0.53, atol=0.01)


def test_slices_give_the_same_result_as_the_whole_vector():
    whole = create_state()
    sliced = create_state()
    update = draw_vector(1)
    model = draw_vector(2)
    for state in (whole, sliced):
        upload_change(state, draw_vector(0), model=model)
    whole.absorb_aggregate(update, model)
    sliced.absorb_aggregate(update[:BLOCK_SIZE], model[:BLOCK_SIZE], slice(0, 1))
    sliced.absorb_aggregate(update[BLOCK_SIZE:], model[BLOCK_SIZE:], slice(1, 2))
    for state in (whole, sliced):
        state.begin_round(model, 1.0)
    np.testing.assert_array_equal(whole.start, sliced.start)
    np.testing.assert_array_equal(whole.correction, sliced.correction)


@pytest.mark.parametrize("bits", [4, 8, 32])
def test_using_the_start_changes_no_bit(bits):
    states = [create_state(upload_bits=bits) for _ in range(2)]
    model = draw_vector(9)
    for round_index in range(4):
        uploads = []
        for state in states:
            state.begin_round(model, 1.0)
            if state is states[0] and round_index == 1:
                np.testing.assert_array_equal(state.start, state.local)
            state.local += draw_vector(round_index)
            state.record_work(np.ones(2, np.float32), 1.0)
            uploads.append(state.encode_update().tobytes())
            state.absorb_aggregate(draw_vector(8), model)
        first, second = ({name: array.tobytes() for name, array in state.export_state().items()} for state in states)
        assert uploads[0] == uploads[1] and first == second
        model = model + draw_vector(8)


def test_residual_and_deviation_are_the_nearest_bfloat16_values():
    state = create_state()
    change = draw_vector(0)
    residual = change - upload_change(state, change)
    state.absorb_aggregate(ZEROS, ZEROS)
    for halves, expected in (state.residual, residual), (state.deviation, change):
        np.testing.assert_allclose(decode_halves(halves), expected, rtol=2**-8)
        assert measure_norm(halves) == pytest.approx(np.linalg.norm(expected), rel=1e-3)
