import numpy as np
import pytest

from harness.sketch_fleet import Fleet
from pullpush.algorithm.outer.interface import OuterCoefficients


def train_quadratic(rule, contractions, momentum=0.9):
    """The local steps cover `contractions` of the way to zero. Returns the model's norm and the rate factor."""
    fleet = Fleet(20, rule)
    model = 10 * fleet.draw_sketches(1)[0]
    velocity = np.zeros_like(model)
    for _ in range(150):
        updates = fleet.draw_sketches() - contractions * model
        result = fleet.compute_weights(updates)
        rate = OuterCoefficients(1.3, momentum).damp_step(result.rate_factor).rate
        aggregate = result.weights[:, 0] @ updates
        velocity = momentum * velocity + aggregate
        model += rate * (aggregate + momentum * velocity)
    return np.linalg.norm(model), result.rate_factor


@pytest.mark.parametrize("rule", ["spectral", "mean", "median"])
def test_outer_step_beyond_the_stability_limit_is_damped(rule):
    norm, rate_factor = train_quadratic(rule, np.r_[np.full(24, 1.3), np.full(1000, 0.02)])
    assert norm < 5 and rate_factor < 0.8


def test_stable_outer_step_keeps_its_rate():
    assert train_quadratic("spectral", np.r_[np.full(24, 0.5), np.full(1000, 0.002)])[1] == 1


def test_stable_oscillation_of_all_workers_alike_keeps_the_rate():
    """The stiff directions converge within a round, and the others need the whole gain."""
    assert train_quadratic("spectral", np.repeat([1, 0.002], 512), momentum=0.84)[1] > 0.9


def test_workers_that_converge_within_a_round_keep_the_rate_of_a_run_that_is_not_degraded():
    norm, rate_factor = train_quadratic("spectral", 1.0, momentum=0.85)
    assert norm < 2 and rate_factor > 0.3


def test_converging_workers_with_unequal_curvatures_keep_the_rate_of_a_run_that_is_not_degraded():
    """WRONG-40. The reversals are not uniform, so the damping applies and only SETTLED_RATE_FACTOR limits it."""
    norm, rate_factor = train_quadratic("spectral", np.linspace(0.5, 1.5, 20)[:, None], momentum=0.85)
    assert norm < 1 and 0.3 < rate_factor < 0.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ACCURACY-19: the undamped outer rate amplifies noise")
def test_model_of_workers_that_converge_within_a_round_has_less_noise_than_one_update():
    assert train_quadratic("spectral", 1.0, momentum=0.85)[0] < 1


@pytest.mark.parametrize(
    ("rate", "momentum", "expected"), [(1, 0, 1), (0.5, 0, 0.5), (1.3, 0.5, 0.5), (1.3, 0.9, 0.26)]
)
def test_damping_stops_at_the_gain_of_a_plain_average(rate, momentum, expected):
    assert OuterCoefficients(rate, momentum).damp_step(0.2)[:2] == pytest.approx((expected, momentum))


@pytest.mark.parametrize("worker_count", [1, 2, 4])
def test_noise_of_a_small_fleet_is_not_an_oscillation(worker_count):
    fleet = Fleet(worker_count)
    assert {fleet.compute_weights(fleet.draw_sketches()).rate_factor for _ in range(50)} == {1}
