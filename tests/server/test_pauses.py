"""A pause for validation is not a part of a worker's step rate."""

import itertools

import msgspec
import numpy as np
import pytest

from harness.clusters import start_array_cluster
from pullpush import ArrayWorker, Client
from pullpush.config import RunSettings
from pullpush.server.coordinator.pacing import measure_round_cost
from pullpush.worker import array_worker, round_timer
from pullpush.worker.pauses import PauseTracker
from tests.server.builders import create_header


def run_round(tracker, durations):
    tracker.start_round(0.0)
    for step_count, now in enumerate(itertools.accumulate(durations), start=1):
        tracker.record_steps(step_count, now)


@pytest.mark.parametrize("period", [7, 20, 50])
def test_periodic_pauses_are_measured_and_predicted_for_their_rounds(period):
    tracker = PauseTracker()
    for first_step in range(1, 400, 20):
        pauses = [2.0 if step % period == 0 else 0.0 for step in range(first_step, first_step + 20)]
        if first_step > 2 * period:
            assert tracker.predict_paused_seconds(20) == pytest.approx(sum(pauses))
        run_round(tracker, [0.05 + seconds for seconds in pauses])
        assert tracker.paused_seconds == pytest.approx(sum(pauses))


def test_slow_first_step_is_predicted_once_and_at_its_usual_length():
    """The longest of the last six, and twice for a round with more steps than the last, stretched the deadline."""
    tracker = PauseTracker()
    for first_seconds, step_count in ((0.01, 500), (2.0, 500), (0.51, 480), (0.51, 460), (0.51, 440)):
        run_round(tracker, [first_seconds] + [0.01] * (step_count - 1))
    assert tracker.predict_paused_seconds(500) == pytest.approx(0.5)


def test_pauses_that_have_stopped_are_not_predicted():
    tracker = PauseTracker()
    run_round(tracker, [0.05] * 5 + [2.0, 0.05, 2.0] + [0.05] * 12)
    assert tracker.predict_paused_seconds(20) == 0


def test_prediction_covers_the_longer_of_two_kinds_of_pauses():
    tracker = PauseTracker()
    run_round(tracker, [0.05 + (2.0 if step % 60 == 0 else 0.5) * (step % 20 == 0) for step in range(1, 121)])
    assert tracker.predict_paused_seconds(60) >= 3.0 - 1e-6


def test_pauses_count_toward_the_cost_of_a_step_and_not_as_overhead():
    """WRONG-47"""
    cost = measure_round_cost([msgspec.structs.replace(create_header(), paused_seconds=5.0)], 6.5)
    assert (cost.step_seconds, cost.overhead_seconds) == pytest.approx((6 / 500, 0.5))


def test_worker_that_becomes_slow_has_a_new_step_rate():
    tracker = PauseTracker()
    run_round(tracker, [0.05] * 20 + [1.0])
    run_round(tracker, [1.0] * 20)
    assert tracker.paused_seconds == 0


def test_only_a_pause_beyond_the_deadline_extends_it():
    tracker = PauseTracker()
    run_round(tracker, [0.05] * 9 + [2.05])
    assert tracker.extend_deadline(1.0) == pytest.approx(3.0)
    assert tracker.extend_deadline(2.6) == 2.6


def test_header_leaves_a_pause_out_of_the_step_rate(tmp_path, monkeypatch):
    class Clock:
        now = 0.0

        def monotonic(self):
            return self.now

    clock = Clock()
    for module in (array_worker, round_timer):
        monkeypatch.setattr(module, "time", clock)
    tensors = {"weight": np.zeros(4, np.float32)}
    run = RunSettings(rounds=1, local_steps=10, min_local_steps=10)
    with start_array_cluster(tmp_path, tensors, run) as cluster, Client(cluster.config.path) as client:
        with ArrayWorker(tensors, cluster.config.path, index=0) as worker:
            worker.begin_round()
            for step_count in range(1, 11):
                clock.now += 50.0 if step_count == 5 else 0.1
                worker.is_round_over(step_count)
            worker.finish_round(10, 1.0)
        assert client.get_head().sealed[0].train_seconds == pytest.approx(1.0)
