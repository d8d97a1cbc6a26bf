import numpy as np
import pytest

from pullpush.algorithm.defaults import resolve_settings
from pullpush.algorithm.outer.gated_nesterov import GatedNesterovOptimizer
from pullpush.algorithm.outer.interface import OuterCoefficients
from pullpush.algorithm.outer.nesterov import NesterovOptimizer, apply_nesterov_step
from pullpush.algorithm.settings import AlgorithmSettings


@pytest.mark.parametrize("is_in_place", [False, True])
def test_step_has_the_bits_of_separately_rounded_float32_operations(is_in_place):
    generator = np.random.default_rng(0)
    magnitudes = (10 ** generator.uniform(-42, 10, 5000)).astype(np.float32)  # includes subnormal values
    update, model, velocity = generator.standard_normal((3, 5000), np.float32) * magnitudes
    expected_velocity = np.float32(0.9) * velocity + update
    expected_model = model + np.float32(1.3) * (update + np.float32(0.9) * expected_velocity)
    outputs = (model, velocity) if is_in_place else np.empty((2, 5000), np.float32)
    apply_nesterov_step(update, 1.3, 0.9, model, velocity, *outputs)
    assert outputs[0].tobytes() == expected_model.tobytes()
    assert outputs[1].tobytes() == expected_velocity.tobytes()


def compute_coefficients(round_number, round_count, worker_count=256, **options):
    size = {"worker_count": worker_count, "round_count": round_count, "local_steps": 500}
    settings = resolve_settings(AlgorithmSettings(**options), **size)
    return NesterovOptimizer().compute_coefficients(settings, round_number, round_count)


@pytest.mark.parametrize("worker_count", [2, 4, 16, 4096])
@pytest.mark.parametrize("round_count", [10, 30, 300, 2000])
def test_defaults_converge_when_workers_reach_the_optimum_in_one_round(round_count, worker_count):
    """The stiffest case: the update is the whole distance. A rate above 1.36 diverges at momentum 0.9."""
    model = np.ones(1, np.float32)
    velocity = np.zeros(1, np.float32)
    for round_number in range(1, round_count + 1):
        assert abs(model[0]) < 2
        coefficients = compute_coefficients(round_number, round_count, worker_count)
        apply_nesterov_step(-model, coefficients.rate, coefficients.momentum, model, velocity, model, velocity)
    assert abs(model[0]) < 0.01


def test_explicit_momentum_is_capped_only_in_short_runs():
    momenta = [compute_coefficients(1, count, outer_momentum=0.85).momentum for count in (1, 25, 100, 2000)]
    assert momenta == pytest.approx([0, 0.8, 0.85, 0.85])


def test_gated_step_differs_only_in_the_blocks_whose_aggregate_is_zero():
    update, model, velocity = np.random.default_rng(0).standard_normal((3, 1024), np.float32)
    update[256:767] = 0
    expected_model, expected_velocity = np.empty((2, 1024), np.float32)
    apply_nesterov_step(update, 1.3, 0.9, model, velocity, expected_model, expected_velocity)
    expected_model[256:512], expected_velocity[256:512] = model[256:512], 0
    state = {"velocity": velocity}
    GatedNesterovOptimizer().apply_step(update, OuterCoefficients(1.3, 0.9), model, state, model, state)
    assert np.array_equal(model, expected_model)
    assert np.array_equal(velocity, expected_velocity)
