"""The audited rule's scores and weights."""

import dataclasses

import numpy as np
import pytest

from harness.audit_fleet import AuditFleet
from pullpush.algorithm.audit import scores
from pullpush.algorithm.audit.policy import AuditPolicy
from pullpush.algorithm.audit.spares import list_replacements, replace_worker
from pullpush.algorithm.audit.state import create_state
from pullpush.algorithm.audit.verdicts import DEGRADED_ROUND_COUNT, Outcome, Verdict, list_unaudited_workers
from pullpush.algorithm.audit.weights import find_weightless, weigh_round


@pytest.mark.parametrize("worker_count", [1, 2, 3, 9, 40, 300])
def test_honest_workers_keep_their_weight(worker_count):
    fleet = AuditFleet(worker_count)
    assert fleet.run_rounds(25).mean() > 0.95
    np.testing.assert_allclose(fleet.audited_round.result.weights.sum(axis=0), 1, atol=0.02)


def test_strike_at_the_clip_limit_loses_most_weight_in_its_own_round():
    fleet = AuditFleet()
    fleet.run_rounds(20)
    fractions = fleet.run_rounds(shifts=dict.fromkeys(range(4), 100))
    assert fractions[:4].max() * 100 < 0.3  # The clip alone leaves a norm of 1.25.
    assert fractions[4:].min() > 0.9


@pytest.mark.parametrize("worker_count", [200, 600])
def test_group_scores_higher_than_one_worker_with_the_same_shift(worker_count):
    """The larger fleet is compared with a sample of itself."""

    def measure_score(attacker_count):
        fleet = AuditFleet(worker_count)
        fleet.run_rounds(5)
        fleet.run_rounds(shifts=dict.fromkeys(range(attacker_count), 0.5))
        return fleet.audited_round.scores[0]

    assert measure_score(1) < 1.5
    assert measure_score(worker_count // 10) > 2


def test_group_biases_equal_those_of_a_float64_gram_matrix():
    rows = np.random.default_rng(0).standard_normal((50, 1024), np.float32) * np.float32(
        np.linspace(1, 1.2, 50)[:, None]
    )
    biases = scores.compute_biases(rows, rows, np.arange(50), group_size=5)
    expected = np.sort(rows.astype(np.float64) @ rows.T)[:, -5:].mean(axis=1)
    np.testing.assert_allclose(biases[:, 0], expected / np.median(expected), rtol=2e-3)


def test_allowance_grows_by_at_most_two_and_a_half_percent_a_round():
    fleet = AuditFleet()
    fleet.run_rounds(10)
    for _ in range(10):
        limits = 1 + fleet.state.standings.allowances
        fleet.run_rounds(shifts={0: 2})
        assert (1 + fleet.state.standings.allowances <= 1.025 * limits + 1e-12).all()
    assert fleet.state.standings.allowances[0].max() > 0.2


@pytest.mark.parametrize(("round_count", "is_held"), [(2, False), (30, True)])
def test_hold_fades_in_over_the_first_rounds(round_count, is_held):
    fleet = AuditFleet(warmup_round_count=30)
    fleet.run_rounds(round_count)
    assert (fleet.run_rounds(8, shifts={0: 0.7})[0] < 0.6) == is_held


def test_passed_audit_restores_an_honest_minority():
    def measure_fraction(is_audited):
        fleet = AuditFleet(suspect_share=1.0)
        fleet.run_rounds(10)
        for _ in range(8):
            fleet.run_rounds(shifts={0: 0.7})
            if is_audited and 0 in fleet.state.pins:
                assert fleet.audit_worker(0) == Verdict.PASSED
        return fleet.run_rounds(shifts={0: 0.7})[0]

    assert measure_fraction(is_audited=False) < 0.6
    assert measure_fraction(is_audited=True) > 0.95


def test_bias_of_one_round_raises_no_allowance():
    fleet = AuditFleet(suspect_share=1.0)
    fleet.run_rounds(10)
    fleet.run_rounds(shifts=dict.fromkeys(range(4), 1))
    fleet.run_rounds()
    limits = 1 + fleet.state.standings.allowances[0]
    assert fleet.state.pins[0].rounds == (10, 11)
    assert fleet.audit_worker(0) == Verdict.PASSED
    assert (1 + fleet.state.standings.allowances[0] < 1.2 * limits).all()


@pytest.mark.parametrize(
    ("share", "min_ratio", "max_ratio"),
    [(1, 2, 100), (0.8, 1.5, 100), (0, 1, 1.01), (np.nan, 1, 1.01), (None, 1, 1.01)],
)
def test_allowance_rises_only_as_far_as_a_cleared_state_gives_the_bias(share, min_ratio, max_ratio):
    fleet = AuditFleet(suspect_share=1.0)
    fleet.run_rounds(10)
    fleet.run_rounds(4, shifts=dict.fromkeys(range(4), 1))
    key = fleet.state.pins[0].rounds[-1], 0
    noise = fleet.create_inputs().sealed.sketches[0]
    fleet.sketches[key] = None if share is None else share * fleet.sketches[key] + (1 - share) * noise
    limits = 1 + fleet.state.standings.allowances[0]
    assert fleet.audit_worker(0) == Verdict.PASSED
    assert min_ratio <= ((1 + fleet.state.standings.allowances[0]) / limits).max() < max_ratio


def test_bias_that_follows_a_reset_raises_no_allowance():
    fleet = AuditFleet(suspect_share=1.0)
    fleet.run_rounds(10)
    fleet.run_rounds(resets=[0])
    fleet.run_rounds(4, shifts={0: 1, 1: 1})
    allowances = fleet.state.standings.allowances
    assert [fleet.audit_worker(worker) for worker in (0, 1)] == [Verdict.PASSED] * 2
    assert (fleet.state.standings.allowances[0] == allowances[0]).all()
    assert fleet.state.standings.allowances[1].max() > 2 * allowances[1].max()


@pytest.mark.parametrize(("sites", "expected"), [((), [1, 0.3, 0.3, 1]), (("a", "b") * 20, [1] * 4)])
def test_failed_audit_shrinks_every_correction_for_two_rounds_if_auditors_read_all_sites(sites, expected):
    fleet = AuditFleet()
    fleet.run_rounds(5)
    fleet.audit_worker(1)
    fleet.run_rounds()
    factors = [fleet.audited_round.correction_factor]
    fleet.audit_worker(0, Outcome.MISMATCH)
    for _ in range(3):
        fleet.run_rounds(sites=sites)
        factors.append(fleet.audited_round.correction_factor)
    assert factors == expected


def test_worker_that_keeps_resetting_loses_its_weight():
    fleet = AuditFleet()
    fleet.run_rounds(5)
    assert fleet.run_rounds(resets=[0])[0] == 1
    assert fleet.run_rounds(10, resets=[0])[0] < 0.05


def test_without_an_auditor_a_change_never_becomes_usual():
    fleet = AuditFleet()
    fleet.run_rounds(10)
    allowances = fleet.state.standings.allowances
    options = {"shifts": {0: 0.7, 1: -0.7}, "has_auditor": np.arange(40) != 0}
    fleet.run_rounds(DEGRADED_ROUND_COUNT - 1, **options)
    assert list_unaudited_workers(fleet.state) == []
    fractions = fleet.run_rounds(**options)
    assert list_unaudited_workers(fleet.state) == [0]
    assert (fleet.state.standings.allowances[0] == allowances[0]).all()
    assert fractions[0] < 0.2 < 0.9 < fractions[1]
    fleet.run_rounds()
    assert list_unaudited_workers(fleet.state) == []


def test_tensor_filter_is_lifted_by_a_passed_audit_for_a_while():
    fleet = AuditFleet(suspect_share=1.0, tensor_exemption_round_count=5)

    def measure_tensor_fraction():
        inputs = fleet.create_inputs()
        inputs.sealed.tensor_sketches[0, 2] = 0.15
        inputs.sealed.tensor_sketches[:, 2] *= 0.1
        inputs.sealed.squared_norms[:, 2] *= 0.01
        fleet.weigh_inputs(inputs)
        weights = fleet.audited_round.result.weights
        return weights[0, 2] / weights[0, 0]

    assert [measure_tensor_fraction() for _ in range(10)][-1] < 0.1
    assert fleet.audit_worker(0) == Verdict.PASSED
    fractions = [measure_tensor_fraction() for _ in range(6)]
    assert min(fractions[:5]) > 0.9 > 0.1 > fractions[5]


def test_absent_worker_keeps_its_history():
    fleet = AuditFleet()
    fleet.run_rounds(5)
    before = fleet.state
    fleet.run_rounds(5, absent=[3])
    for name in ("averages", "baselines", "corrections", "last_rounds"):
        assert (getattr(fleet.state.histories, name)[3] == getattr(before.histories, name)[3]).all()
    assert fleet.run_rounds()[3] > 0.9


def test_added_and_replaced_workers_have_weight_only_from_a_reset():
    fleet = AuditFleet()
    fleet.run_rounds(5)
    fleet.state = replace_worker(fleet.state, 7)
    fleet.worker_count = 44
    inputs = dataclasses.replace(fleet.create_inputs(), is_reset=np.arange(44) >= 41)
    assert np.flatnonzero(find_weightless(fleet.state, inputs)).tolist() == [7, 40]
    assert np.flatnonzero(fleet.weigh_inputs(inputs) == 0).tolist() == [7, 40]
    assert fleet.run_rounds(resets=[7, 40]).min() > 0.5


def test_leader_that_lost_the_state_rejects_no_honest_worker():
    fleet = AuditFleet()
    fleet.state = create_state(40, 3)
    inputs = dataclasses.replace(fleet.create_inputs(round_number=500), is_reset=np.zeros(40, bool))
    assert fleet.weigh_inputs(inputs).min() > 0.9
    fleet.run_rounds()
    assert fleet.audit_worker(0, correction_error=1.0) == Verdict.PASSED
    fleet.run_rounds(250)
    assert fleet.audit_worker(1, correction_error=1.0) == Verdict.RESET


@pytest.mark.parametrize("scale", [0.0, 1e-30, 1e15])
def test_identical_updates_of_any_size_get_equal_weights(scale):
    fleet = AuditFleet()
    for _ in range(3):
        inputs = fleet.create_inputs()
        for name, power in (("sketches", 1), ("squared_norms", 2), ("tensor_sketches", 1)):
            rows = getattr(inputs.sealed, name)
            rows[:] = rows[0] * scale**power
        np.testing.assert_allclose(fleet.weigh_inputs(inputs), 1)


def test_invalid_calls_name_the_cause():
    fleet = AuditFleet(3)
    fleet.run_rounds(2)
    with pytest.raises(ValueError, match="round_number 2 is not after the state's round 2"):
        fleet.run_rounds(round_number=2)
    fleet.audit_worker(0, Outcome.MISMATCH)
    with pytest.raises(ValueError, match="none of the 1 contributions to round 3 has weight"):
        fleet.run_rounds(absent=[1, 2])
    fleet.worker_count = 2
    with pytest.raises(ValueError, match="worker_count 2 is below the state's 3"):
        fleet.run_rounds()
    with pytest.raises(ValueError, match="secret has 4 bytes"):
        AuditFleet(secret=b"1234").run_rounds()


def test_only_the_round_after_a_failed_audit_clears_the_velocity():
    fleet = AuditFleet()
    fleet.run_rounds(5)
    flags = []
    for outcome in (Outcome.MATCH, Outcome.MISMATCH, Outcome.MATCH):
        fleet.audit_worker(len(flags), outcome)
        fleet.run_rounds()
        flags.append(fleet.audited_round.result.momentum_factor)
    assert flags == [1, 0, 1]


def test_failures_of_f_workers_drop_no_more_progress_than_the_budget_unless_the_rate_has_decayed():
    """WRONG-1041: 4 workers can fail 12 times, and the velocity holds the progress of 16.7 of the 100 rounds."""
    fleet = AuditFleet()
    fleet.run_rounds(5, round_count=100)
    fleet.audit_worker(0, Outcome.MISMATCH)
    fleet.run_rounds(round_count=100)
    strength = 1 - fleet.audited_round.result.momentum_factor
    assert 12 * strength / (1 - fleet.settings.outer_momentum) == pytest.approx(0.15 * 100)
    assert fleet.audited_round.correction_factor == pytest.approx(1 - 0.7 * strength)
    fleet.audit_worker(1, Outcome.MISMATCH)
    fleet.run_rounds(round_count=100, rate_sums=np.full((40, 3), 0.05))
    assert (fleet.audited_round.result.momentum_factor, fleet.audited_round.correction_factor) == (0, 0.3)


@pytest.mark.parametrize(
    ("worker_count", "late_rate", "expected"),
    [(10, 1, [1, 1, 1 / 2, 1 / 3, 1 / 4]), (10, 0.5, [1, 1, 1, 2 / 3, 1 / 2]), (10, 0.1, [1] * 5), (9, 1, [1] * 5)],
    ids=["constant", "halved", "decayed", "f = 0"],
)
def test_final_rounds_are_averaged_unless_the_rate_has_decayed(worker_count, late_rate, expected):
    """WRONG-1042: worker 0 claims a thousand times the rate at first, and none at the end."""
    fleet, results = AuditFleet(worker_count), []
    rates = np.ones((worker_count, 3))
    fleet.run_rounds(15, round_count=20, rate_sums=np.vstack([1000 * rates[:1], rates[1:]]))
    for _ in range(5):
        fleet.run_rounds(round_count=20, rate_sums=np.vstack([0 * rates[:1], late_rate * rates[1:]]))
        results.append(fleet.audited_round.result)
    assert [result.step_factor for result in results] == pytest.approx(expected)
    assert [result.momentum_factor for result in results] == pytest.approx(expected)


@pytest.mark.parametrize("options", [{"round_count": 21}, {"overdue_workers": (0,)}], ids=["final", "overdue"])
def test_suspect_that_no_audit_can_clear_in_time_is_held(options):
    """WRONG-1040, WRONG-1042"""
    fractions = []
    for last_options in ({}, options):
        fleet = AuditFleet(10, warmup_round_count=30)
        fleet.run_rounds(20)
        fractions.append(fleet.run_rounds(shifts={0: 1.5}, **last_options))
    assert fractions[1][0] < 0.8 * fractions[0][0]
    assert (fractions[1][1:] == 1).all()


@pytest.mark.parametrize(("shift", "is_restored"), [(-4, True), (0, False)], ids=["suspect", "no suspect"])
def test_damping_starts_anew_when_a_suspect_loses_its_weight(shift, is_restored):
    """WRONG-1040"""
    fleet = AuditFleet(20)
    for number in range(20):
        fleet.run_rounds(shifts=dict.fromkeys(range(20), 2 * (-1) ** number) | {0: (2 + shift) * (-1) ** number})
    assert fleet.audited_round.result.rate_factor < 0.7
    is_weightless = np.arange(20) == 0
    weighed = weigh_round(fleet.state, fleet.create_inputs(), fleet.settings, fleet.policy, fleet.secret, is_weightless)
    assert (weighed.result.rate_factor == 1) == is_restored


@pytest.mark.parametrize(("holder_count", "expected"), [(4, [(6, 7)] * 4), (5, [])])
def test_round_that_produced_a_preconditioner_of_at_most_f_workers_stays_pinned(holder_count, expected):
    """SECURITY-626: the workers also send a large bias afterwards, which would replay exactly."""
    fleet = AuditFleet()
    fleet.run_rounds(6, basis_digests=np.full(40, 1))
    digests = np.where(np.arange(40) < holder_count, 3, 2)
    fleet.run_rounds(3, basis_digests=digests)
    fleet.run_rounds(12, basis_digests=digests, shifts={0: 30})
    assert [pin.rounds for pin in fleet.state.basis_pins.values()] == expected


@pytest.mark.parametrize("is_reset_first", [True, False])
def test_rare_preconditioner_of_a_reset_displaces_no_pin_of_a_false_round(is_reset_first):
    fleet = AuditFleet(suspect_share=1.0)
    common, rare = np.ones(40, np.int64), np.where(np.arange(40) == 0, 3, 1)
    fleet.run_rounds(10, basis_digests=common)
    for is_reset in (is_reset_first, not is_reset_first):
        options = {"resets": [0]} if is_reset else {"shifts": {0: 5}}
        fleet.run_rounds(basis_digests=rare if is_reset or is_reset_first else common, **options)
    fleet.run_rounds(6, basis_digests=rare)
    assert fleet.audit_worker(0, Outcome.LOST) == Verdict.NONE
    audited_rounds = set()
    for _ in range(2):
        audit_id = fleet.assign_audit(0)
        audited_rounds.add(fleet.state.running_audits[audit_id].rounds[-1])
        fleet.finish_audit(audit_id)
    assert audited_rounds == {11, 12}


@pytest.mark.parametrize(("warmup_round_count", "expected"), [(30, 2.5), (0, 1.25)])
def test_early_pass_of_a_large_bias_widens_the_clip_in_advance(warmup_round_count, expected):
    """ACCURACY-624: the verified updates are within the clip."""
    fleet = AuditFleet(warmup_round_count=warmup_round_count, suspect_share=1.0, alert_suspect_share=1.0)
    fleet.run_rounds(6, shifts=dict.fromkeys(range(4), 0.7))
    assert fleet.audit_worker(0) == Verdict.PASSED
    fleet.policy = AuditPolicy(hold_score=1e9)
    assert 10 * fleet.run_rounds(shifts={0: 10})[0] == pytest.approx(expected, rel=0.1)


def test_early_bias_keeps_its_weight_until_an_audit_fails():
    """ACCURACY-624"""
    fractions = []
    for outcome in (Outcome.MATCH, Outcome.MISMATCH):
        fleet = AuditFleet(warmup_round_count=30, quarantines_similar_workers=False)
        fleet.run_rounds(9)
        fleet.audit_worker(9, outcome)
        fractions.append(fleet.run_rounds(4, shifts=dict.fromkeys(range(4), 0.7))[0])
    assert fractions[0] == 1 and fractions[1] < 0.6


@pytest.mark.parametrize(
    ("sites", "round_count", "expected"),
    [("abcd", 40, range(10)), ("abcd", 100, [0]), ("", 40, [0]), ("aaab", 40, [0])],
    ids=["late", "early", "auditors read all sites", "the site is a majority"],
)
def test_late_failure_quarantines_a_site_with_its_own_auditors_until_each_worker_passes(sites, round_count, expected):
    """ACCURACY-622"""
    fleet = AuditFleet(suspect_resemblance=1e9)
    options = {"sites": tuple(np.repeat(list(sites), 10).tolist()), "round_count": round_count}
    options["rate_sums"] = np.full((40, 3), 0.01)
    fleet.run_rounds(30)
    fleet.audit_worker(0, Outcome.MISMATCH)
    assert np.flatnonzero(fleet.run_rounds(2, **options) == 0).tolist() == list(expected)
    assert fleet.audit_worker(1) == Verdict.PASSED
    assert np.flatnonzero(fleet.run_rounds(**options) == 0).tolist() == [worker for worker in expected if worker != 1]


@pytest.mark.parametrize("similar_count", [3, 8])
def test_at_most_f_workers_that_resemble_a_failed_one_have_no_weight_until_they_pass(similar_count):
    fleet = AuditFleet(suspect_share=1.0, hold_score=100.0)
    fleet.run_rounds(30)
    shifts = dict.fromkeys(range(similar_count + 1), 0.4)
    assert fleet.run_rounds(10, shifts=shifts).min() > 0.9
    fleet.audit_worker(0, Outcome.MISMATCH)
    fractions = fleet.run_rounds(2, shifts=shifts)
    assert fractions[0] == 0
    quarantined = np.flatnonzero(fractions == 0)[1:]
    assert len(quarantined) == min(similar_count, 4) and quarantined.max() <= similar_count
    for _ in range(2):  # The first pin is of a round before the failure.
        assert fleet.audit_worker(quarantined[0]) == Verdict.PASSED
        fleet.run_rounds(shifts=shifts)
    assert fleet.run_rounds(shifts=shifts)[quarantined[0]] > 0.9


@pytest.mark.parametrize(("quorum", "weighted_count"), [(1, 35), (37, 37), (39, 39)])
def test_quorum_consists_of_contributions_with_real_weight(quorum, weighted_count):
    """WRONG-1032: worker 0 is accused, workers 1 to 3 are quarantined, and worker 4 is held for its resets."""
    fleet = AuditFleet(suspect_share=1.0, hold_score=100.0)
    fleet.run_rounds(30, resets=[4])
    options = {"shifts": dict.fromkeys(range(4), 0.4), "resets": [4]}
    fleet.run_rounds(10, **options)
    fleet.audit_worker(0, Outcome.MISMATCH)
    fractions = fleet.run_rounds(2, quorum=quorum, **options)
    assert np.count_nonzero(fractions) == np.count_nonzero(fractions > 0.015) == weighted_count
    assert fractions[0] == 0 and (fractions[4] > 0) == (quorum > 35)


def test_verified_worker_whose_long_updates_force_resets_keeps_its_weight_and_its_index():
    """WRONG-1031"""
    fleet = AuditFleet(10, suspect_share=1.0)
    for _ in range(20):
        fraction = fleet.run_rounds(shifts={0: 50}, resets=[0])[0]
        if 0 in fleet.state.pins:
            assert fleet.audit_worker(0) == Verdict.PASSED
    assert 50 * fraction > 4
    assert list_replacements(fleet.state, np.ones(10), fleet.policy) == []


def test_first_round_raises_an_allowance_without_a_probe():
    fleet = AuditFleet(suspect_share=1.0)
    fleet.run_rounds(2, shifts=dict.fromkeys(range(4), 1))
    assert (fleet.state.pins[0].rounds, fleet.state.pins[0].probe) == ((1,), None)
    assert fleet.audit_worker(0) == Verdict.PASSED
    assert fleet.state.standings.allowances[0].max() > 1


@pytest.mark.parametrize(("length_factor", "min_norm", "max_norm"), [(1, 4, 5.5), (0.1, 1, 1.4)])
def test_passed_audit_widens_the_clip_only_for_a_length_that_a_cleared_state_gives(length_factor, min_norm, max_norm):
    fleet = AuditFleet(suspect_share=1.0, hold_score=1e9)
    fleet.run_rounds(10)
    assert 10 * fleet.run_rounds(4, shifts={0: 10})[0] < 1.4
    fleet.sketches[fleet.state.pins[0].rounds[-1], 0] *= length_factor
    assert fleet.audit_worker(0) == Verdict.PASSED
    assert min_norm <= 10 * fleet.run_rounds(shifts={0: 10})[0] < max_norm


@pytest.mark.parametrize("has_reset", [False, True])
def test_bias_that_a_cleared_state_lacks_requires_a_reset(has_reset):
    fleet = AuditFleet(suspect_share=1.0)
    fleet.run_rounds(10)
    fleet.run_rounds(resets=[0] * has_reset)
    fleet.run_rounds(4, shifts=dict.fromkeys(range(4), 1))
    fleet.sketches[fleet.state.pins[0].rounds[-1], 0] = fleet.create_inputs().sealed.sketches[0]
    assert [fleet.audit_worker(worker) for worker in (0, 1)] == [Verdict.PASSED] * 2
    assert fleet.state.standings.has_reset_order[:2].tolist() == [True, False]
    assert [fleet.run_rounds()[0] > 0 for _ in range(4)] == [True, True, True, False]
    assert fleet.run_rounds(resets=[0])[0] > 0


def test_honest_worker_whose_probes_explain_nothing_loses_no_weight_to_the_resets():
    """In rounds of a few steps, most of an update comes from the momentum."""
    fleet = AuditFleet(suspect_share=1.0, hold_score=1e9)
    fleet.run_rounds(10)
    resets, reset_count = [], 0
    for number in range(120):
        # The round in progress began before the order arrived.
        next_resets = [0] if fleet.state.standings.has_reset_order[0] and not resets else []
        assert fleet.run_rounds(resets=resets, shifts={0: 0.7 * (-1) ** (number // 6)})[0] > 0.9
        resets, reset_count = next_resets, reset_count + len(resets)
        fleet.sketches = dict.fromkeys(fleet.sketches, np.zeros_like(fleet.shift))
        if 0 in fleet.state.pins:
            assert fleet.audit_worker(0) == Verdict.PASSED
    assert 1 <= reset_count <= 4


def test_pass_after_a_withheld_state_does_not_clear_a_resemblance():
    fleet = AuditFleet(suspect_share=1.0)
    fleet.run_rounds(30)
    fleet.run_rounds(10, shifts={0: 0.4})
    fleet.audit_worker(0, Outcome.MISSING_STATE)
    fleet.run_rounds(resets=[0], shifts={0: 0.4})
    fleet.run_rounds(shifts={0: 0.4})
    assert fleet.audit_worker(0) == Verdict.PASSED
    assert fleet.run_rounds(shifts={0: 0.4})[0] == 0
