"""The decoy attacks send offsets that the model never receives, and the shift that their strength names."""

import numpy as np
import pytest

from benchmarks.colluding_attacks import AttackOptions
from benchmarks.independent_attacks import OrthogonalShift
from benchmarks.search_attacks import DECOY_LAYOUTS, DecoyShift
from benchmarks.tests.test_colluding_attacks import SCENARIO, record_last_round


def record_first_shift(attack_type, name, strength):
    attack = attack_type(AttackOptions(attack=name, strength=strength), SCENARIO.worker_count)
    return record_last_round(attack, 2)


def test_decoy_shift_has_opposite_offsets_around_a_shift_orthogonal_to_the_displacement():
    deviations, displacement = record_first_shift(DecoyShift, "decoy-shift", 2.0)
    shift = deviations.mean(axis=0)
    offsets = deviations - shift
    np.testing.assert_allclose(offsets[:2], -offsets[2:], atol=1e-5)
    expected_norm = DECOY_LAYOUTS["decoy-shift"].gain / 2.0 * np.linalg.norm(shift)
    np.testing.assert_allclose(np.linalg.norm(offsets, axis=1), expected_norm, rtol=1e-3)
    assert np.abs(deviations @ displacement).max() < 1e-4 * np.linalg.norm(displacement)


def test_offsets_of_decoy_dead_units_leave_the_shift_of_dead_units():
    expected, _ = record_first_shift(OrthogonalShift, "dead-units", 0.1)
    deviations, _ = record_first_shift(DecoyShift, "decoy-dead-units", 0.1)
    np.testing.assert_allclose(deviations.mean(axis=0), expected[0], atol=1e-5)
    assert np.linalg.norm(deviations - expected, axis=1).min() > 1


def test_deviation_sums_follow_a_change_of_their_targets():
    attack = DecoyShift(AttackOptions(attack="decoy-shift", strength=1.0), SCENARIO.worker_count)
    deviation_sum = 0.0
    for round_index, target in enumerate([1.0] * 100 + [-1.0] * 200):
        attack._round_weight_sum = (1 - 0.996 ** (round_index + 1)) / 0.004
        deviation_sum = 0.996 * deviation_sum + attack._track_targets(target)
    assert deviation_sum == pytest.approx(-1, abs=0.05)


@pytest.mark.parametrize("value", [np.nan, 1e30])
def test_attack_continues_after_an_honest_worker_diverged(value):
    class AttackWithDivergedWorker(DecoyShift):
        def corrupt_uploads(self, simulation, uploads):
            honest_update = uploads.updates[-1].copy()
            if simulation.round_number == 1:
                uploads.updates[-1] = value
            with np.errstate(all="ignore"):
                super().corrupt_uploads(simulation, uploads)
            uploads.updates[-1] = honest_update

    attack = AttackWithDivergedWorker(AttackOptions(attack="decoy-shift", strength=2.0), SCENARIO.worker_count)
    deviations, _ = record_last_round(attack, 3)
    assert 0.1 < np.linalg.norm(deviations.mean(axis=0)) < 3
