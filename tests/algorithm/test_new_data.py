"""ACCURACY-27 and 40: the clip of workers whose updates are far longer than the others' from their first round on."""

import numpy as np
import pytest

from harness.sketch_fleet import Fleet
from pullpush.algorithm.rules.new_data import estimate_model_norm


def compute_outlier_weights(
    worker_count=10, holder_count=2, *, norm=40, response=1, opposition=0, first_round=0, relative_norm=0.1
):
    """Returns worker 0's weight fraction in each round from `first_round` on.

    The holders' bias falls by `response` times the model's displacement along it. The other workers undo `opposition`
    times that displacement. `relative_norm` is `norm` over the model's norm.
    """
    fleet = Fleet(worker_count)
    direction = fleet.draw_sketches(1)[0]
    for _ in range(first_round):
        fleet.compute_weights(fleet.draw_sketches())
    displacement = 0
    weight_fractions = []
    for _ in range(12):
        sketches = fleet.draw_sketches()
        sketches[:holder_count] += (norm - response * displacement) * direction
        sketches[holder_count:] -= opposition * displacement * direction
        result = fleet.compute_weights(sketches, model_norm=norm / relative_norm)
        displacement += result.weights[:, 0] @ sketches @ direction
        weight_fractions.append(result.weight_fractions[0])
    return np.array(weight_fractions)


@pytest.mark.parametrize(("worker_count", "holder_count"), [(10, 2), (20, 3)])
def test_new_class_of_more_than_f_workers_regains_its_weight(worker_count, holder_count):
    assert compute_outlier_weights(worker_count, holder_count)[4:9].min() > 0.9


def test_new_class_regains_its_weight_after_a_first_round_with_few_steps():
    assert compute_outlier_weights(first_round=1)[4:9].min() > 0.9


def test_new_class_regains_its_weight_if_the_other_updates_are_a_thousand_times_shorter():
    """ACCURACY-40"""
    assert compute_outlier_weights(norm=1000).max() > 0.9


@pytest.mark.parametrize("worker_count", [4, 9])
def test_new_class_of_one_worker_regains_its_weight_if_f_is_zero(worker_count):
    """ACCURACY-27"""
    assert compute_outlier_weights(worker_count, 1).max() > 0.9


@pytest.mark.parametrize(("worker_count", "holder_count", "norm"), [(4, 1, 100), (10, 2, 10_000)])
def test_workers_that_send_a_zero_model_shrink_the_model_by_a_bounded_fraction(worker_count, holder_count, norm):
    """ACCURACY-43. Their updates also become shorter as the model follows them."""
    weights = compute_outlier_weights(worker_count, holder_count, norm=norm, relative_norm=1)
    assert weights[-3:].max() < 0.02 and (weights - weights[-1]).sum() / worker_count < 0.16


def test_large_embedding_does_not_raise_the_bound_of_the_other_layers():
    tensors = [np.ones((10_000, 16), "f4"), np.full((50, 200), 0.02, "f4"), np.zeros(50, "f4")]
    assert estimate_model_norm(tensors) == pytest.approx(2, rel=0.01)


def test_clip_of_f_workers_is_not_relaxed():
    assert compute_outlier_weights(20, 2).max() < 0.04


def test_update_that_does_not_become_shorter_gains_a_bounded_weight():
    weights = compute_outlier_weights(response=0)
    assert weights[5:].max() < 0.15 and (weights - weights[0]).sum() / 10 < 0.11


def test_clip_of_an_update_that_the_others_oppose_is_not_relaxed():
    assert compute_outlier_weights(opposition=1)[:3].max() < 0.2


def test_clip_of_a_worker_that_breaks_later_is_not_relaxed():
    assert compute_outlier_weights(first_round=3).max() < 0.15


def test_clip_of_a_huge_update_is_not_relaxed():
    assert compute_outlier_weights(norm=1e5, relative_norm=1000).max() < 5e-5
