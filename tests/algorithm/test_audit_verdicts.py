"""The audited rule's picks, verdicts and spares."""

from collections import Counter

import msgspec
import numpy as np
import pytest

from harness.audit_fleet import AuditFleet
from pullpush.algorithm.audit.gaps import open_gap
from pullpush.algorithm.audit.picks import assign_audit, list_retained_rounds
from pullpush.algorithm.audit.spares import SPARE_START_ROUND_COUNT, list_replacements, replace_worker
from pullpush.algorithm.audit.state import Status, decode_state, encode_state
from pullpush.algorithm.audit.verdicts import (
    Outcome,
    ReplayResult,
    Verdict,
    apply_result,
    find_pause_reason,
)


@pytest.fixture
def fleet():
    fleet = AuditFleet(suspect_share=1.0)
    fleet.run_rounds(10)
    return fleet


def get_replacements(fleet):
    return dict(list_replacements(fleet.state, np.ones(fleet.worker_count), fleet.policy))


def convict_worker(fleet, worker):
    verdicts = [fleet.audit_worker(worker, Outcome.MISMATCH) for _ in range(2)]
    assert verdicts == [Verdict.REPEAT, Verdict.CONVICTED]


def test_round_is_pinned_only_after_the_next_has_committed(fleet):
    fleet.run_rounds(shifts={0: 3})
    assert 0 not in list_retained_rounds(fleet.state)
    audit_id = fleet.assign_audit(1)
    assert fleet.state.running_audits[audit_id].rounds == (10,)
    fleet.run_rounds()
    assert list_retained_rounds(fleet.state)[0] == {10, 11}


def test_nothing_is_picked_after_round_1():
    fleet = AuditFleet()
    fleet.run_rounds()
    assert fleet.assign_audit() is None


def test_clipped_round_stays_pinned_while_the_correction_repeats_it(fleet):
    fleet.run_rounds(shifts={0: -20})
    fleet.run_rounds(8, shifts={0: 2})
    assert fleet.state.pins[0].rounds == (10, 11)


def test_round_with_an_understated_rate_is_pinned(fleet):
    inputs = fleet.create_inputs()
    inputs.rate_sums[0, 1] /= 10
    fleet.weigh_inputs(inputs)
    fleet.run_rounds()
    assert fleet.state.pins[0].rounds == (10, 11)


def test_random_pick_after_an_absence_includes_the_previous_contribution(fleet):
    fleet.run_rounds(3, absent=[0])
    fleet.run_rounds(2)
    audit_id = fleet.assign_audit(0)
    audit = fleet.state.running_audits[audit_id]
    assert (audit.is_suspect, audit.rounds) == (False, (10, 14))


def test_worker_under_audit_can_be_picked_in_its_next_round(fleet):
    assert fleet.assign_audit(0) is not None
    assert fleet.assign_audit(0) is None
    fleet.run_rounds()
    assert fleet.assign_audit(0) is not None


def test_random_picks_follow_the_shard_sizes_and_the_secret():
    fleet = AuditFleet(suspect_share=0.0)
    fleet.run_rounds(3, shard_sizes=np.repeat([1.0, 3.0], 20))

    def pick_worker(number):
        state, audit_id = assign_audit(fleet.state, np.ones(40, bool), fleet.policy, number.to_bytes(16))
        return state.running_audits[audit_id].worker

    counts = Counter(map(pick_worker, range(2000)))
    assert len(counts) == 40
    assert sum(counts[worker] for worker in range(20)) == pytest.approx(500, abs=80)
    assert pick_worker(5) == pick_worker(5)


@pytest.mark.parametrize("shard_sizes", [[2400] * 4 + [1800] * 6, [10**6] + [1] * 19], ids=["unequal", "dominant"])
@pytest.mark.parametrize("seed", range(3))
def test_every_worker_is_picked_within_five_audits_per_worker_whatever_the_shard_sizes(shard_sizes, seed):
    """WRONG-1030"""
    count, sizes = len(shard_sizes), np.array(shard_sizes, float)
    fleet = AuditFleet(count, secret=bytes([seed]) * 16)
    fleet.run_rounds(shard_sizes=sizes)
    last_picks = np.zeros(count)
    for number in range(1, 12 * count):
        fleet.run_rounds(shard_sizes=sizes)
        audit_id = fleet.assign_audit()
        last_picks[fleet.state.running_audits[audit_id].worker] = number
        fleet.finish_audit(audit_id)
        assert number - last_picks.min() <= 5 * count


def test_stored_state_without_the_newer_columns_gets_zeros(fleet):
    fields = msgspec.msgpack.decode(encode_state(fleet.state))
    del fields["histories"]["has_long_update"], fields["standings"]["skipped_pick_counts"]
    fleet.state = decode_state(msgspec.msgpack.encode(fields))
    assert fleet.audit_worker(39) == Verdict.PASSED
    assert fleet.run_rounds().min() > 0.5


def test_worker_that_withholds_the_state_for_its_second_replay_is_retired_without_another_alert(fleet):
    """WRONG-1041"""
    assert fleet.audit_worker(0, Outcome.MISMATCH) == Verdict.REPEAT
    fleet.run_rounds(3)
    assert fleet.audit_worker(0, Outcome.MISSING_STATE) == Verdict.RETIRED
    assert fleet.state.failure_round == 10


def test_worker_that_has_had_no_weight_since_its_last_failure_raises_no_alert(fleet):
    """WRONG-1041"""
    assert fleet.audit_worker(0, correction_error=1.0) == Verdict.RESET
    fleet.run_rounds(resets=[0])
    fleet.run_rounds(2)
    assert fleet.audit_worker(0, Outcome.MISMATCH) == Verdict.REPEAT
    assert fleet.state.failure_round == 10


def test_gap_turns_an_accusation_into_a_suspension_before_any_round_is_sealed(fleet):
    """The second replay cannot come, so the worker could otherwise keep the next round from its quorum."""
    fleet.audit_worker(0, Outcome.MISMATCH)
    assert open_gap(fleet.state, 10).standings.statuses[0] == Status.SUSPENDED


def test_random_audit_raises_no_allowance():
    fleet = AuditFleet(suspect_share=0.0)
    fleet.run_rounds(10)
    fleet.run_rounds(3, shifts={0: 1})
    allowances = fleet.state.standings.allowances
    assert fleet.audit_worker(0) == Verdict.PASSED
    assert (fleet.state.standings.allowances == allowances).all()
    assert fleet.state.standings.verified_rounds[0] == 12


def test_mismatch_removes_the_weight_at_once_and_convicts_when_repeated(fleet):
    assert fleet.audit_worker(0, Outcome.MISMATCH) == Verdict.REPEAT
    assert fleet.run_rounds(40)[0] == 0
    assert (fleet.state.convicted_workers, get_replacements(fleet)) == ((), {0: "mismatched"})
    assert fleet.audit_worker(0, Outcome.LOST) == Verdict.NONE
    audit_id = fleet.assign_audit()
    assert fleet.state.running_audits[audit_id].rounds == (9,)
    assert fleet.finish_audit(audit_id, Outcome.MISMATCH) == Verdict.CONVICTED
    assert get_replacements(fleet) == {0: "convicted"}
    assert fleet.run_rounds(3)[0] == 0
    assert fleet.assign_audit(0) is None


def test_mismatch_that_a_second_replay_refutes_does_not_convict(fleet):
    assert [fleet.audit_worker(0, outcome) for outcome in (Outcome.MISMATCH, Outcome.MATCH)] == ["repeat", "none"]
    assert fleet.run_rounds(3)[0] == 0
    assert fleet.audit_worker(0) == Verdict.PASSED
    assert fleet.run_rounds()[0] > 0.9


def test_result_that_is_delivered_twice_counts_once(fleet):
    audit_id = fleet.assign_audit(0)
    fleet.finish_audit(audit_id, Outcome.MISMATCH)
    result = ReplayResult(Outcome.MISMATCH, 9)
    assert apply_result(fleet.state, audit_id, result, fleet.policy) == (fleet.state, Verdict.NONE)


def test_incomplete_result_is_refused(fleet):
    audit_id = fleet.assign_audit(0)
    with pytest.raises(ValueError, match=r"mismatched_round 3 is not among the rounds \(9,\)"):
        apply_result(fleet.state, audit_id, ReplayResult(Outcome.MISMATCH, 3), fleet.policy)
    with pytest.raises(ValueError, match="correction_sketches is None"):
        apply_result(fleet.state, audit_id, ReplayResult(Outcome.MATCH), fleet.policy)


def test_workers_that_resemble_a_failed_one_become_suspects():
    fleet = AuditFleet(suspect_share=0.0, suspect_score=100.0)
    fleet.run_rounds(30)
    shifts = dict.fromkeys(range(4), 0.4)
    fleet.run_rounds(10, shifts=shifts)
    assert not {1, 2, 3} & fleet.state.pins.keys()
    fleet.audit_worker(0, Outcome.MISSING_STATE)
    fleet.run_rounds(2, shifts=shifts)
    assert {1, 2, 3} <= fleet.state.pins.keys()


@pytest.mark.parametrize("has_quarantine", [False, True])
def test_missing_state_suspends_and_at_the_second_time_retires(has_quarantine):
    fleet = AuditFleet(suspect_share=1.0, quarantines_similar_workers=has_quarantine)
    fleet.run_rounds(10)
    first_id = fleet.assign_audit(0)
    fleet.run_rounds()
    second_id = fleet.assign_audit(0)
    assert fleet.finish_audit(first_id, Outcome.MISSING_STATE) == Verdict.SUSPENDED
    assert second_id not in fleet.state.running_audits  # The same crash lost that state.
    assert fleet.run_rounds(resets=[0])[0] == 0
    assert fleet.assign_audit(0) is None
    assert fleet.run_rounds()[0] == 0
    audit_id = fleet.assign_audit()
    assert fleet.state.running_audits[audit_id].rounds == (12,)
    assert fleet.finish_audit(audit_id) == Verdict.PASSED
    if has_quarantine:  # It resembles its own signature, so it has no weight until the alert ends.
        assert fleet.run_rounds()[0] == 0
        fleet.run_rounds(fleet.state.failure_round + fleet.policy.alert_round_count - fleet.state.round_number)
    assert fleet.run_rounds()[0] > 0.9
    assert get_replacements(fleet) == {}
    assert fleet.audit_worker(0, Outcome.MISSING_STATE) == Verdict.RETIRED
    assert (fleet.state.convicted_workers, get_replacements(fleet)) == ((), {0: "missing_states"})
    assert fleet.run_rounds(3)[0] == 0


@pytest.mark.parametrize("error", [1.0, np.nan, np.inf])
def test_wrong_correction_requires_a_reset_and_never_convicts(fleet, error):
    for expected_replacements in ({}, {0: "wrong_corrections"}):
        assert fleet.audit_worker(0, correction_error=error) == Verdict.RESET
        assert fleet.run_rounds(4)[0] == 0
        fleet.run_rounds(resets=[0])
        assert fleet.assign_audit(0) is None  # Its rounds before the reset would fail again.
        fleet.run_rounds()
        assert fleet.audit_worker(0) == Verdict.PASSED
        assert fleet.state.standings.statuses[0] == Status.ACTIVE
        assert (fleet.run_rounds(25)[0] > 0.5) == (not expected_replacements)
        assert (fleet.state.convicted_workers, get_replacements(fleet)) == ((), expected_replacements)


@pytest.mark.parametrize(("byzantine_count", "limit"), [(0, 1), (1, 1), (4, 4)])
def test_run_pauses_above_f_convicted_indices(fleet, byzantine_count, limit):
    for worker in range(limit):
        convict_worker(fleet, worker)
    fleet.state = replace_worker(fleet.state, 0)
    fleet.run_rounds(2)
    convict_worker(fleet, 0)  # The spare has the same index.
    assert find_pause_reason(fleet.state.convicted_workers, byzantine_count) is None
    convict_worker(fleet, 20)
    assert "20] were convicted" in find_pause_reason(fleet.state.convicted_workers, byzantine_count)


def test_spare_does_not_answer_for_its_predecessor(fleet):
    fleet.run_rounds(3, shifts={0: 3})
    audit_id = fleet.assign_audit(0)
    fleet.state = replace_worker(fleet.state, 0)
    assert apply_result(fleet.state, audit_id, ReplayResult(Outcome.MISMATCH, 11), fleet.policy)[1] == Verdict.NONE
    assert fleet.assign_audit(0) is None
    assert fleet.run_rounds()[0] > 0.9
    assert fleet.assign_audit(0) is None


@pytest.mark.parametrize(
    ("behavior", "round_count", "reason"),
    [({"absent": [0]}, 18, "absent"), ({"resets": [0]}, 3, "resets")],
)
def test_spare_takes_over_from_an_irregular_worker(fleet, behavior, round_count, reason):
    fleet.run_rounds(round_count - 1, **behavior)
    assert get_replacements(fleet) == {}
    fleet.run_rounds(**behavior)
    assert get_replacements(fleet) == {0: reason}


def test_stragglers_drained_workers_and_random_absences_use_no_spare(fleet):
    for _ in range(100):
        absent = [1, *fleet.generator.choice(40, 10, replace=False)]
        fleet.run_rounds(absent=absent, step_fractions={0: 1 / 3, 2: 0.1}, is_in_use=np.arange(40) != 1)
        assert get_replacements(fleet) == {}


def test_spare_is_replaced_only_if_it_never_starts(fleet):
    fleet.state = replace_worker(fleet.state, 0)
    fleet.run_rounds(SPARE_START_ROUND_COUNT, absent=[0])
    assert get_replacements(fleet) == {}
    fleet.run_rounds(18, absent=[0])
    assert get_replacements(fleet) == {0: "absent"}


def test_spares_go_to_convictions_first_and_then_to_the_largest_shards(fleet):
    fleet.run_rounds(20, absent=[1, 2])
    convict_worker(fleet, 0)
    assert [worker for worker, _ in list_replacements(fleet.state, np.arange(1.0, 41), fleet.policy)] == [0, 2, 1]


def test_withheld_state_has_no_weight_and_no_audit_until_it_is_reset(fleet):
    assert fleet.audit_worker(0, Outcome.MISSING_STATE) == Verdict.SUSPENDED
    assert fleet.run_rounds(5)[0] == 0
    assert fleet.assign_audit(0) is None


@pytest.mark.parametrize(("outcome", "expected"), [(Outcome.MISMATCH, Verdict.REPEAT), (Outcome.MATCH, Verdict.NONE)])
def test_wrong_correction_does_not_cancel_the_audit_of_a_later_strike(fleet, outcome, expected):
    audit_id = fleet.assign_audit(0)
    fleet.run_rounds(shifts={0: 3})
    fleet.run_rounds()
    assert fleet.finish_audit(audit_id, correction_error=1.0) == Verdict.RESET
    assert fleet.audit_worker(0, outcome, correction_error=1.0) == expected
    assert fleet.state.standings.correction_failure_counts[0] == 1


@pytest.mark.parametrize(("failed_count", "has_weight"), [(4, False), (5, True)])
def test_up_to_f_workers_lose_their_weight_at_the_second_wrong_correction(fleet, failed_count, has_weight):
    workers = list(range(failed_count))
    for _ in range(2):
        assert {fleet.audit_worker(worker, correction_error=1.0) for worker in workers} == {Verdict.RESET}
        fleet.run_rounds(resets=workers)
        fleet.run_rounds()
        for worker in workers:
            while fleet.audit_worker(worker) != Verdict.PASSED:
                pass
        fractions = fleet.run_rounds(40)
    assert (fractions[0] > 0.5) == has_weight
    failure_round = fleet.state.failure_round
    assert fleet.audit_worker(0, correction_error=1.0) == Verdict.RESET
    assert fleet.state.failure_round == failure_round


def test_random_picks_follow_the_scores():
    fleet = AuditFleet(suspect_share=0.0)
    fleet.run_rounds(10)
    fleet.run_rounds(4, shifts={0: 3})
    states = (assign_audit(fleet.state, np.ones(40, bool), fleet.policy, key.to_bytes(16))[0] for key in range(1000))
    audits = [state.running_audits[0] for state in states]
    assert not any(audit.is_suspect for audit in audits)
    assert 100 < sum(audit.worker == 0 for audit in audits) < 200  # An equal share is 25.
