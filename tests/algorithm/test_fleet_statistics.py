"""A fleet whose workers see one channel with known statistics."""

import numpy as np
import pytest

from pullpush.algorithm.fleet_statistics import FleetStatistics

LOCAL_STEPS = 10
# The median of these means is 0, while their mean is 1.
WORKER_MEANS = np.array([-2.0, -1, -1, 0, 0, 0, 1, 3, 4, 6])
POOLED_BUFFERS = np.array([[1.0], [7.0]])


def run_worker_round(worker, round_number, buffers, start_mean, end_mean, *, learning_rate=0.1, momentum=0.0):
    worker.begin_round(round_number, buffers, learning_rate)
    for step_count, mean in ((worker.window, start_mean), (LOCAL_STEPS, end_mean)):
        worker.record(step_count, worker.averaging_rate * np.array([[mean], [1.0]]), batch_counts=1)
    return worker.finish_round(momentum)


def create_workers(count=1):
    return [FleetStatistics([1], [1e-5], LOCAL_STEPS) for _ in range(count)]


def test_unchanged_model_keeps_its_buffers_although_they_are_not_the_median():
    workers = create_workers(len(WORKER_MEANS))
    buffers = POOLED_BUFFERS
    for round_number in range(1, 200):
        rows = [
            run_worker_round(worker, round_number, buffers, mean, mean)
            for worker, mean in zip(workers, WORKER_MEANS, strict=True)
        ]
        buffers = np.median(rows, axis=0)
    np.testing.assert_allclose(buffers, POOLED_BUFFERS, atol=1e-6)


def test_persistent_lie_of_a_tenth_does_not_accumulate():
    workers = create_workers(len(WORKER_MEANS))
    buffers = POOLED_BUFFERS
    generator = np.random.default_rng(0)
    for round_number in range(1, 1000):
        rows = [
            run_worker_round(worker, round_number, buffers, *generator.normal(mean, 0.1, 2))
            for worker, mean in zip(workers, WORKER_MEANS, strict=True)
        ]
        rows[0][:] = -1e9
        buffers = np.median(rows, axis=0)
    assert abs(buffers[0, 0] - 1) < 0.25 * np.sqrt(7)


@pytest.mark.parametrize(("momentum", "local_bias"), [(0.0, 0.0), (0.9, 0.0), (0.9, 0.5)])
def test_buffers_fit_the_extrapolated_model(momentum, local_bias):
    """The mean is a parameter that follows the outer step. A local model adds `local_bias`, which averaging removes."""
    (worker,) = create_workers()
    buffers = np.array([[0.001], [1.0]])
    mean = 0.001
    velocity = 0.0
    errors = []
    changes = []
    for round_number in range(1, 60):
        update = 0.02 + 0.01 * (-1) ** round_number
        buffers = run_worker_round(worker, round_number, buffers, mean, mean + update + local_bias, momentum=momentum)
        velocity = momentum * velocity + update
        changes.append(update + momentum * velocity)
        mean += changes[-1]
        # In training mode, the mean input is mapped to this value; in evaluation mode it should be too.
        worker.begin_round(round_number + 1, buffers, 0.1)
        _, input_scale, shift = worker.compute_coefficients()[:, 0]
        errors.append(input_scale * mean + shift - (mean - buffers[0, 0]) / np.sqrt(buffers[1, 0]))
    assert np.abs(errors[-10:]).max() < 0.1 * np.mean(changes[-10:])


def test_layers_become_frozen_as_the_learning_rate_vanishes():
    (worker,) = create_workers()
    run_worker_round(worker, 1, POOLED_BUFFERS, 3, 3)
    buffers = run_worker_round(worker, 2, POOLED_BUFFERS, 50, 60, learning_rate=0)
    np.testing.assert_allclose(buffers, POOLED_BUFFERS)
    assert worker.compute_coefficients()[0, 0] == 0


@pytest.mark.parametrize("has_diverged", [False, True])
def test_offsets_are_measured_again_after_a_missed_round_or_divergence(has_diverged):
    (worker,) = create_workers()
    run_worker_round(worker, 1, POOLED_BUFFERS, 3, 3)
    run_worker_round(worker, 2, POOLED_BUFFERS, 3, 1e9)
    if has_diverged:
        worker.reset()
    buffers = run_worker_round(worker, 3 if has_diverged else 4, POOLED_BUFFERS, -4, -4, momentum=0.9)
    np.testing.assert_allclose(buffers, POOLED_BUFFERS)


def test_worker_that_misses_a_round_right_after_its_calibration_keeps_its_offsets():
    (worker,) = create_workers()
    run_worker_round(worker, 1, POOLED_BUFFERS, 3, 3)
    worker.begin_round(3, POOLED_BUFFERS, 0.1)
    assert not worker.lacks_offsets.any()


def test_layer_with_non_finite_statistics_has_no_estimate_and_recovers():
    (worker,) = create_workers()
    run_worker_round(worker, 1, POOLED_BUFFERS, 3, 3)
    assert np.isnan(run_worker_round(worker, 2, POOLED_BUFFERS, np.inf, np.nan)).all()
    np.testing.assert_allclose(run_worker_round(worker, 3, POOLED_BUFFERS, 3, 3), POOLED_BUFFERS)
