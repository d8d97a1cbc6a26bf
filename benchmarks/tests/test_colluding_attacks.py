"""The simulated attacks send what docs/robustness.md says that they send."""

from dataclasses import replace

import numpy as np
import pytest
import torch

from benchmarks.colluding_attacks import AttackOptions, ColludingAttack
from benchmarks.independent_attacks import OrthogonalShift, get_unit_indices
from benchmarks.simulation.cluster import Simulation
from benchmarks.simulation.problem import Scenario
from pullpush.algorithm.settings import AlgorithmSettings

SCENARIO = Scenario(worker_count=40, round_count=10, local_steps=5)


def record_last_round(attack, round_count):
    """Returns the attackers' deviations from the honest mean, in honest spreads, and the model's displacement."""
    simulation = Simulation(SCENARIO, AlgorithmSettings(upload_bits=32, download_bits=32), attack)
    corrupt_uploads = attack.corrupt_uploads
    rounds = []
    displacement = 0

    def record_uploads(simulation, uploads):
        corrupt_uploads(simulation, uploads)
        rounds.append(uploads.updates.copy())

    attack.corrupt_uploads = record_uploads
    for _ in range(round_count):
        displacement = simulation.model - simulation.network.initial_parameters
        simulation.run_round()
    sent, honest = np.split(rounds[-1], [len(attack.attackers)])
    spread = np.median(np.linalg.norm(honest - honest.mean(axis=0), axis=1))
    return (sent - honest.mean(axis=0)) / spread, displacement


def test_shift_has_the_strength_in_honest_spreads():
    deviations, _ = record_last_round(ColludingAttack(AttackOptions(attack="shift-constant", strength=0.2), 40), 1)
    np.testing.assert_allclose(np.linalg.norm(deviations, axis=1), [0.2] * 4, rtol=1e-3)


def test_whitened_shift_is_shorter_for_the_filter_than_a_plain_one():
    def measure_sketch_ratio(is_whitened):
        attack = ColludingAttack(AttackOptions(attack="shift-constant", strength=0.2, is_whitened=is_whitened), 40)
        simulation = Simulation(replace(SCENARIO, round_count=20), AlgorithmSettings(upload_bits=32), attack)
        measure_uploads = simulation.measure_uploads
        rounds = []

        def record_inputs(*arguments):
            rounds.append(measure_uploads(*arguments))
            return rounds[-1]

        simulation.measure_uploads = record_inputs
        for _ in range(14):
            simulation.run_round()
        norms = np.linalg.norm(rounds[-1].sketches - rounds[-1].sketches[4:].mean(axis=0), axis=1)
        return norms[0] / np.median(norms[4:])

    assert measure_sketch_ratio(is_whitened=True) == pytest.approx(0.2, rel=0.1)
    assert measure_sketch_ratio(is_whitened=False) > 0.3


@pytest.mark.parametrize("name", ["split-shift", "scaled-split-shift"])
def test_split_shift_hides_an_orthogonal_shift_among_different_updates(name):
    deviations, displacement = record_last_round(OrthogonalShift(AttackOptions(attack=name, strength=0.1), 40), 2)
    shift = deviations.mean(axis=0)
    assert np.linalg.norm(shift) == pytest.approx(0.1, rel=1e-2)
    assert abs(shift @ displacement) < 1e-4 * np.linalg.norm(displacement)
    assert np.linalg.norm(deviations - shift, axis=1).min() > 0.1


def test_imitation_adds_a_part_of_one_honest_deviation():
    options = AttackOptions(attack="shift-constant", strength=0.0, imitation=10.0)
    deviations, _ = record_last_round(ColludingAttack(options, 40), 1)
    # After one round, the moving average holds 2% of the largest deviation, which exceeds the spread.
    assert 0.2 < np.linalg.norm(deviations[0]) < 0.6
    assert (deviations == deviations[0]).all()


def test_uncorrected_attackers_have_no_drift_correction():
    attack = ColludingAttack(AttackOptions(attack="flip-update", is_uncorrected=True), SCENARIO.worker_count)
    simulation = Simulation(SCENARIO, AlgorithmSettings(), attack)
    simulation.run_round()
    assert [index for index, state in enumerate(simulation.states) if not state.correction.any()] == [0, 1, 2, 3]


def test_dead_units_shifts_only_the_targeted_units_within_the_strength():
    attack = OrthogonalShift(AttackOptions(attack="dead-units", strength=0.1), 40)
    deviations, _ = record_last_round(attack, 2)
    np.testing.assert_allclose(np.linalg.norm(deviations, axis=1), [0.1] * 4, rtol=1e-3)
    network = Simulation(SCENARIO, AlgorithmSettings()).network
    targets = attack.deactivation.targets
    inputs, biases, outputs = (indices[targets] for indices in get_unit_indices(network))
    assert set(np.flatnonzero(deviations[0])) == {*inputs.flat, *biases, *outputs.flat}
    assert (deviations[0, biases] < 0).all()
    assert ((deviations[0, inputs] * network.initial_parameters[inputs]).sum(axis=1) < 0).all()


@pytest.mark.parametrize("task", ["mixture", "cnn"])
def test_unit_indices_select_one_unit(task):
    simulation = Simulation(Scenario(task=task, worker_count=4), AlgorithmSettings())
    inputs, biases, outputs = get_unit_indices(simulation.network)
    samples = torch.from_numpy(simulation.problem.held_out[0][:64])
    model = simulation.model
    original_logits = simulation.network.load(model, simulation.statistics)(samples)
    model[inputs[3]] = 0
    model[biases[3]] = -1
    inactive_logits = simulation.network.load(model, simulation.statistics)(samples)
    model[outputs[3]] = 100
    assert torch.equal(simulation.network.load(model, simulation.statistics)(samples), inactive_logits)
    assert not torch.equal(original_logits, inactive_logits)


def test_shift_without_a_strength_is_refused():
    with pytest.raises(ValueError, match="'ipm' needs a strength"):
        ColludingAttack(AttackOptions(attack="ipm"), 40)
