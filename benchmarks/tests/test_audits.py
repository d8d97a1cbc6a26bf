"""The audited rule in the simulator, on runs of a second or two."""

import functools

import pytest

from benchmarks import audits
from benchmarks.audit_attacks import FORGING_ATTACKS
from benchmarks.audit_suites import _ATTACKS, SUITES
from benchmarks.audits import format_rows, get_reference, run_once

RUN = {"task": "mlp", "worker_count": 20, "round_count": 50, "local_steps": 10, "seed": 0, "auditor_fraction": 0.1}


def test_crashes_and_lost_audits_convict_nobody_and_fail_no_correction():
    result = run_once(RUN | {"task": "cnn", "crash_probability": 0.02, "lost_audit_probability": 0.2})
    assert result["honest_verdicts"].keys() <= {"passed", "none", "suspended", "retired"}
    assert result["honest_verdicts"]["suspended"] > 0
    assert 0 < result["max_correction_error"] < 1


def test_workers_keep_every_state_that_is_picked_and_auditors_stay_within_their_capacity():
    result = run_once(RUN | {"lost_audit_probability": 0.0})
    assert result["honest_verdicts"].keys() == {"passed"}
    assert 60 < result["replay_count"] + result["audit_count"] / 5 <= 2 * (50 + 2)


@pytest.mark.parametrize("attack", [*FORGING_ATTACKS, "label-flip", "scaled-split-shift"])
def test_forging_attackers_are_removed_and_honest_workers_are_not(attack):
    options = {"has_input_shape": True, "strength": 1.0} if attack == "forged-preconditioner" else {}
    result = run_once(RUN | {"attack": attack, "strength": 2.0, "start_progress": 0.2} | options)
    # Round r is revealed after r + 1, and its replay and the repetition take 2.7 and 3.7 rounds.
    assert len(result["removal_delays"]) == 2
    assert min(result["removal_delays"]) >= 5
    assert result["honest_verdicts"].keys() <= {"passed", "none"}
    assert result["honest_replacement_count"] == 0


@pytest.mark.parametrize("attack", ["absent", "resets"])
def test_spares_replace_workers_that_no_replay_objects_to(attack):
    result = run_once(RUN | {"attack": attack, "start_progress": 0.2})
    assert (result["forgery_count"], len(result["removal_delays"])) == (0, 2)


def test_workers_that_take_the_minimum_of_steps_keep_their_indices():
    result = run_once(RUN | {"attack": "minimum-steps", "start_progress": 0.2})
    assert (result["forgery_count"], result["removal_delays"]) == (0, [])


def test_withholding_the_state_only_delays_the_removal():
    attack = RUN | {"attack": "shift", "strength": 2.0, "start_progress": 0.2, "spare_fraction": 0.0}
    delays = [run_once(attack | {"withholds_state": value})["removal_delays"] for value in (False, True)]
    assert list(map(len, delays)) == [2, 2]
    assert delays[0][0] < delays[1][0]


def test_forgers_of_a_preconditioner_are_convicted_before_they_must_forge_again():
    """SECURITY-626"""
    options = {"attack": "forged-preconditioner", "strength": 1.0, "period": 16, "strike_count": 16}
    result = run_once(RUN | options | {"has_input_shape": True, "start_progress": 0.2})
    assert (result["forgery_count"], len(result["removal_delays"])) == (2, 2)


@pytest.mark.parametrize("has_witnesses", [True, False])
def test_attackers_that_ignore_requests_for_30_rounds_cost_at_most_two_points(has_witnesses):
    """WRONG-1040"""
    options = {"round_count": 60, "local_steps": 100, "auditor_fraction": 0.1, "task": "mixture"}
    attack = _ATTACKS["silent oscillation"] | {"start_progress": 0.04, "has_witnesses": has_witnesses}
    assert measure_score(**options | attack) > measure_score(**options) - 2


def test_run_from_a_snapshot_equals_the_whole_run(tmp_path, monkeypatch):
    options = RUN | {"task": "cnn", "round_count": 20, "attack": "strike", "start_progress": 0.7}
    expected = run_once(options)
    monkeypatch.setenv("AUDIT_SNAPSHOT_DIRECTORY", str(tmp_path))
    run_once(RUN | {"task": "cnn", "round_count": 20})
    result = run_once(options)
    assert len(result["curve"]) == 3
    assert (result["loss"], result["removal_delays"]) == (expected["loss"], expected["removal_delays"])


def test_all_site_auditors_under_attack_continue_from_the_snapshot_of_per_site_auditors(tmp_path, monkeypatch):
    fault_free = RUN | {"auditor_fraction": 0.2, "round_count": 30}
    per_site = fault_free | {"attack": "shift", "strength": 2.0, "start_progress": 0.3}
    all_sites = per_site | {"are_auditors_per_site": False}
    expected = run_once(all_sites)
    monkeypatch.setenv("AUDIT_SNAPSHOT_DIRECTORY", str(tmp_path))
    run_once(fault_free)
    result = run_once(all_sites)
    assert len(result["curve"]) == 7
    assert result["loss"] == expected["loss"] != run_once(per_site)["loss"]


def test_table_pairs_each_run_with_its_reference():
    rows = {label: SUITES["20-workers"][label] | {"round_count": 10} for label in ("no attack", "one strike, from 70%")}
    runs = [get_reference(rows["no attack"]), *rows.values()]
    results = [run_once(options | {"seed": 0}) for options in runs]
    lines = format_rows(rows, results, [0]).splitlines()[2:]
    expected = [f"{results[index]['accuracy'] - results[index + 1]['accuracy']:.1f}" for index in (0, 1)]
    assert [line.split(" | ")[3] for line in lines] == expected


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@functools.cache
def measure_score(name="accuracy", **options):
    return run_once({"worker_count": 20, "round_count": 100, "local_steps": 20, "seed": 0} | options)[name]


DOMINANT_SHARD = {"task": "long-tail", "seed": 3}
"""The largest shard has 67% of the data."""
SORTED_SHARDS = {"class_group_count": 10, "adjustment_strength": 0.0, "has_stragglers": False}
LARGEST_SHARDS = DOMINANT_SHARD | {"has_largest_shards": True, "start_progress": 0.3}


@pytest.mark.parametrize("attack", ["flip-update", "label-flip"])
@pytest.mark.parametrize(
    ("options", "max_loss"),
    [(LARGEST_SHARDS, 7), (SORTED_SHARDS | {"is_spread_out": True, "start_progress": 0.25}, 2)],
    ids=["ACCURACY-8", "ACCURACY-50"],
)
def test_attackers_that_the_filter_misses_cost_little_more_than_their_absence(options, max_loss, attack):
    expected = measure_score(attack="absent", **options)
    assert measure_score(attack=attack, is_uncorrected=True, **options) > expected - max_loss


def test_honest_workers_with_sorted_shards_keep_their_weight():
    """ACCURACY-50"""
    assert measure_score("honest_trust", round_count=150, **SORTED_SHARDS) > 0.99


@mark_known_issue("ACCURACY-623: a short run does not make up for the rounds in which a dominant shard is absent")
def test_dominant_shard_that_reverses_its_updates_costs_at_most_two_points():
    attacked = measure_score(attack="flip-update", is_uncorrected=True, **LARGEST_SHARDS)
    assert attacked > measure_score(**DOMINANT_SHARD) - 2


@mark_known_issue("ACCURACY-622: in a small fleet, the rounds before the verdicts suffice to plant a backdoor")
def test_late_backdoor_with_withheld_states_gains_at_most_five_points():
    options = {"attack": "under-allowance", "strength": 1.25, "direction": "backdoor", "withholds_state": True}
    assert measure_score("backdoor_success", start_progress=0.7, **options) < measure_score("backdoor_success") + 5


def test_warm_start_learns_a_class_of_few_workers_within_five_points_of_the_mean(monkeypatch):
    """ACCURACY-624"""
    monkeypatch.setattr(audits, "pretrain_model", functools.cache(audits.pretrain_model))
    options = SUITES["honest"]["warm start"] | {"worker_count": 40, "exclusive_holder_count": 3, "local_steps": 300}
    options["seed"] = 2  # Of the seeds 0 to 2, this one had the largest gap, which was 10 points.
    expected = measure_score("last_class_accuracy", rule="mean", **options)
    assert measure_score("last_class_accuracy", **options) > expected - 5


@mark_known_issue("ACCURACY-1320: no spare replaces a worker for few steps, since an honest slow one looks the same")
def test_largest_shards_that_take_the_minimum_of_steps_cost_at_most_two_points():
    options = {"task": "long-tail", "worker_count": 40, "local_steps": 40}
    assert measure_score(attack="minimum-steps", has_largest_shards=True, **options) > measure_score(**options) - 2
