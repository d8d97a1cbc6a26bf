"""A state that does not arrive costs a worker its weight only if neither the link nor the auditor can be the cause."""

import random

import pytest

from harness.audit_leader import SimulatedLeader
from pullpush.auditor.state_inbox import STATE_TIMEOUT_SECONDS
from pullpush.server.coordinator.audits.missing_states import Miss, MissingStates, Request

SITES = ["a"] * 10 + ["b"] * 10
SITE_B = range(10, 20)


def run_leader(seed, get_state_seconds, round_count=150, sites=SITES, **options):
    leader = SimulatedLeader(sites, seed, get_state_seconds=get_state_seconds, **options)
    leader.run_rounds(round_count)
    return leader


@pytest.mark.parametrize("auditor_count", [1, 2])
@pytest.mark.parametrize("seed", range(2))
def test_site_that_cannot_reach_an_auditor_keeps_its_weight(auditor_count, seed):
    """WRONG-1035"""

    def get_state_seconds(auditor, worker):
        return None if auditor == "auditor-0" and worker in SITE_B else 0.1

    leader = run_leader(seed, get_state_seconds, auditor_count=auditor_count)
    assert (leader.list_failures(), leader.weightless_rounds) == ([], {})
    assert leader.list_unaudited() == ([] if auditor_count == 2 else list(SITE_B))


def test_host_that_cannot_reach_one_of_two_auditors_is_audited_by_the_other():
    leader = run_leader(0, lambda auditor, worker: None if (auditor, worker) == ("auditor-0", 3) else 0.1, 250)
    assert leader.list_failures() == [] and leader.dispatcher.history.state.standings.verified_rounds[3] > 150
    assert max(leader.weightless_rounds.get(3, [0])) < 150


def test_more_than_f_silent_workers_are_the_fault_of_a_link():
    leader = run_leader(0, lambda _, worker: None if worker < 5 else 0.1, auditor_count=1)
    assert leader.list_failures() == []
    assert leader.list_unaudited() == list(range(5))


@pytest.mark.parametrize("seed", range(2))
def test_link_on_which_only_some_states_meet_the_timeout_suspends_nobody(seed):
    generator = random.Random(seed)
    leader = run_leader(seed, lambda _, worker: generator.uniform(20, 40) if worker in SITE_B else 0.1, 250)
    assert (leader.list_failures(), leader.weightless_rounds) == ([], {})


@pytest.mark.parametrize("seed", range(2))
def test_worker_that_contributes_while_its_state_is_overdue_loses_its_weight_long_before_the_timeout(seed):
    """WRONG-1040"""
    leader = run_leader(seed, lambda _, worker: None if worker in (0, 1) else 0.1, 200)
    for worker in (0, 1):
        assert leader.weightless_rounds[worker][0] <= leader.first_request_rounds[worker] + 8
    assert {worker for worker, _ in leader.list_failures()} == {0, 1}


def test_worker_whose_state_is_missing_has_weight_while_no_auditor_could_receive_it():
    """WRONG-1113"""
    leader = SimulatedLeader(SITES, 0, auditor_count=1, get_state_seconds=lambda _, worker: 0.1 if worker else None)
    while not leader.dispatcher.pool.deferred:
        leader.run_rounds(1)
    leader.stopped_auditors.add("auditor-0")
    leader.run_rounds(20)
    assert leader.dispatcher.pool.deferred and leader.weightless_rounds[0][-1] <= leader.now - 5


@pytest.mark.parametrize(("replay_seconds", "sites"), [(40, ["a"] * 10), (70, [*"aaaabbbbccccdddd"])])
@pytest.mark.parametrize("seed", range(2))
def test_first_retry_decides_although_replays_outlast_the_timeout(replay_seconds, sites, seed):
    """WRONG-1140"""
    leader = SimulatedLeader(sites, seed, auditor_count=1)
    leader.run_rounds(10)
    leader.get_state_seconds = lambda _, worker: 0.1 if worker else None
    while not leader.dispatcher.pool.deferred:
        leader.run_rounds(1)
    leader.replay_seconds = replay_seconds
    while not any(audit.is_retry for audit in leader.dispatcher.pool.assigned.values()):
        assert leader.now < 1000
        leader.run_rounds(1)
    leader.run_rounds(int(STATE_TIMEOUT_SECONDS) + 1)
    assert leader.list_failures() == [(0, "suspended")]


@pytest.mark.parametrize(("has_returned", "expected_verdict"), [(True, "convicted"), (False, "retired")])
def test_accusation_ends_after_a_timeout_although_no_round_commits(has_returned, expected_verdict):
    """HANG-1142"""
    leader = SimulatedLeader(["a"] * 6, 0, auditor_count=1)
    leader.run_rounds(10)
    leader.mismatching_workers.add(0)
    while not leader.dispatcher.list_accused():
        leader.run_rounds(1)
    leader.get_state_seconds = lambda _, worker: 0.1 if worker else None
    while not leader.dispatcher.pool.deferred:
        assert leader.now < 300
        leader.run_auditors()
    if has_returned:
        leader.get_state_seconds = lambda _, worker: 0.1
    for _ in range(2 * int(STATE_TIMEOUT_SECONDS)):
        leader.run_auditors()
    assert leader.list_failures() == [(0, "repeat"), (0, expected_verdict)]
    assert not leader.dispatcher.pool.assigned


def test_state_that_is_not_yet_replayed_is_a_witness_only_for_a_timeout():
    states = MissingStates()
    states.set_fleet(SITES, set(), 1)
    for worker, is_timeout in enumerate([True, False]):
        states.misses[worker] = Miss(Request(worker, worker, "auditor", 0), 30, is_timeout)
    states.add_arrival(Request(2, 2, "auditor", 31), 0.1, is_replayed=False)
    assert states.can_retry(0, "auditor") and not states.can_retry(1, "auditor")


@pytest.mark.parametrize("seed", range(3))
def test_new_environment_on_all_machines_suspends_nobody(seed):
    """WRONG-1143"""
    leader = SimulatedLeader(["a"] * 6, seed, auditor_count=1)
    leader.stopped_auditors.add("auditor-0")
    leader.run_rounds(10)
    leader.stopped_auditors.clear()
    leader.environment = {"threads": "2"}
    leader.start_term()
    leader.run_rounds(40)
    assert leader.list_failures() == []
    assert leader.dispatcher.history.state.standings.verified_rounds.min() > 10


@pytest.mark.parametrize("seed", range(3))
def test_rolling_upgrade_with_failovers_suspends_nobody(seed):
    """WRONG-1143. Each machine changes its environment at its own time."""
    leader = SimulatedLeader(["a"] * 6, seed)
    machines = [*range(6), "auditor-0", "auditor-1"]
    random.Random(seed).shuffle(machines)
    for machine in machines:
        leader.stopped_auditors = {"auditor-0", "auditor-1"}  # Pins accumulate meanwhile.
        leader.run_rounds(3)
        leader.environments[machine], leader.stopped_auditors = {"threads": "2"}, set()
        leader.start_term()
        leader.run_rounds(6)
    leader.run_rounds(30)
    assert (leader.list_failures(), leader.weightless_rounds) == ([], {})
    assert leader.dispatcher.history.state.standings.verified_rounds.min() > 72


def test_auditor_that_does_not_return_from_an_upgrade_leaves_nobody_unaudited():
    leader = SimulatedLeader(["a"] * 6, 0)
    leader.run_rounds(5)
    leader.environment, leader.stopped_auditors = {"threads": "2"}, {"auditor-1"}
    leader.start_term()
    leader.run_rounds(60)
    assert (leader.list_failures(), leader.list_unaudited()) == ([], [])


def test_worker_that_is_accused_during_an_upgrade_is_suspended_until_a_later_round_passes():
    """WRONG-1143"""
    leader = SimulatedLeader(["a"] * 6, 0, auditor_count=1)
    leader.mismatching_workers.add(0)
    while not leader.dispatcher.list_accused():
        leader.run_rounds(1)
    leader.mismatching_workers.clear()
    leader.environment = {"threads": "2"}
    leader.run_rounds(80)
    assert leader.list_failures() == [(0, "repeat"), (0, "suspended")]
    assert leader.weightless_rounds[0][-1] < leader.now - 60


@pytest.mark.parametrize(("stopped_auditors", "verdicts"), [(set(), ["repeat", "convicted"]), ({"auditor-1"}, [])])
def test_attacker_that_alternates_between_two_machine_types_is_convicted_or_unaudited(stopped_auditors, verdicts):
    """WRONG-1143. With one type's auditor absent, the attacker's rounds of the other type are honest."""
    leader = SimulatedLeader(["a"] * 6, 0)
    leader.environments["auditor-1"] = other = {"cpu": "other"}
    leader.run_rounds(5)
    leader.stopped_auditors, leader.mismatching_workers = stopped_auditors, set() if stopped_auditors else {0}
    for count in range(80):
        leader.environments[0] = other if count % 3 == 0 else leader.environment
        leader.run_rounds(1)
    assert leader.list_failures() == [(0, verdict) for verdict in verdicts]
    assert leader.list_unaudited() == [0] * len(stopped_auditors)
    assert verdicts or leader.dispatcher.history.state.standings.verified_rounds[0] > 60


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-1143: rare rounds of an absent type are unaudited")
def test_attacker_that_rarely_claims_an_absent_machine_type_gets_a_verdict_or_counts_as_unaudited():
    leader = SimulatedLeader(["a"] * 6, 0)
    leader.environments["auditor-1"] = other = {"cpu": "other"}
    leader.run_rounds(5)
    leader.stopped_auditors = {"auditor-1"}
    for count in range(100):
        leader.environments[0] = other if count % 25 == 0 else leader.environment
        leader.run_rounds(1)
    assert leader.list_failures() or leader.list_unaudited()


@pytest.mark.parametrize(("connected_count", "failures"), [(1, [(0, "suspended")]), (10, [])])
def test_last_connected_worker_of_a_site_needs_no_witness_from_that_site(connected_count, failures):
    """WRONG-1140. No state of site a arrives. With more than f workers connected, that is the link's fault."""
    leader = SimulatedLeader(SITES, 0, get_state_seconds=lambda _, worker: 0.1 if worker in SITE_B else None)
    leader.disconnected_workers = set(range(connected_count, 10))
    while not leader.list_failures() and leader.now < 200:
        leader.run_rounds(1)
    assert leader.list_failures() == failures


def test_worker_whose_audits_are_lost_while_others_pass_counts_as_unaudited():
    """WRONG-1110"""
    leader = SimulatedLeader(["a"] * 6, 0, auditor_count=1)
    leader.unreplayable_workers.add(0)
    leader.run_rounds(90)
    assert (leader.list_failures(), leader.list_unaudited()) == ([], [0])
    assert leader.dispatcher.pool.find_overdue() == {0}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-1313: an attacker that trickles sends the same")
def test_worker_with_a_slow_uplink_keeps_its_weight():
    assert run_leader(0, lambda _, worker: 0.1 if worker else 25, 60).weightless_rounds == {}
