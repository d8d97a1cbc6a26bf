"""Evasions of an audit cost a worker its weight and its index, and a server's or an auditor's fault costs neither."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from harness.mock_audits import TENSORS, start_mock_fleet, wait_until
from pullpush.errors import RefusedError
from pullpush.launcher.local import local_cluster
from pullpush.protocol import routes
from pullpush.protocol.audit import compute_environment_hash
from pullpush.protocol.layout import MAX_TENSOR_COUNT
from pullpush.worker.array_worker import ArrayWorker
from pullpush.worker.audit import state_sender
from pullpush.worker.committed_model import CommittedModel

WRONG_CORRECTION = np.full(32, 1e9, np.float32).tobytes()


def list_failures(fleet):
    events = (event for record in fleet.client.get_records() for event in record.audit_events)
    return [(event.worker, event.verdict) for event in events if event.verdict != "passed"]


def withhold_state(fleet, worker):
    """Reports the state as missing until that counts. Every other worker's audit passes."""
    (auditor,) = fleet.auditors
    fleet.run_rounds(3)
    task = auditor.take_task(worker)
    auditor.report(task, "missing_state")
    fleet.run_rounds()
    control = auditor.poll()
    assert control.worker != worker
    auditor.report(control)
    retry = auditor.poll()
    assert retry.audit_id != task.audit_id
    assert retry.contributions == task.contributions
    auditor.report(retry, "missing_state")


def test_worker_that_withholds_two_states_is_retired_until_a_pardon_or_a_spare(tmp_path):
    with start_mock_fleet(tmp_path, spare_count=1) as fleet:
        withhold_state(fleet, 1)
        assert fleet.run_rounds().contributors == (0, 2, 3, 4)
        withhold_state(fleet, 1)
        assert fleet.run_rounds().contributors == (0, 2, 3, 4)
        fleet.pardon(1)
        wait_until(lambda: fleet.workers[1].announcement.audit.must_reset)
        assert fleet.run_rounds().contributors == (0, 1, 2, 3, 4)

        withhold_state(fleet, 1)
        withhold_state(fleet, 1)
        wait_until(lambda: fleet.report_hosts().hosts[1] == "spare-0")
        fleet.start_worker(1, "spare-0")
        assert fleet.run_rounds().contributors == (0, 1, 2, 3, 4)
        verdicts = ["suspended", "retired", "pardoned", "suspended", "retired", "replaced"]
        assert list_failures(fleet) == [(1, verdict) for verdict in verdicts]
        assert fleet.get_roster().is_dismissed("worker-1", 1)


def test_worker_has_no_weight_from_its_first_timeout_at_an_auditor_that_others_reach(tmp_path):
    with start_mock_fleet(tmp_path) as fleet:
        (auditor,) = fleet.auditors
        fleet.run_rounds(3)
        auditor.report(auditor.take_task(1), "missing_state")
        assert fleet.run_rounds().contributors == (0, 1, 2, 3, 4)
        auditor.report(auditor.poll())
        assert fleet.run_rounds().contributors == (0, 2, 3, 4)
        retry = auditor.poll()
        assert fleet.run_rounds().contributors == (0, 2, 3, 4)
        auditor.report(retry)
        assert fleet.run_rounds().contributors == (0, 1, 2, 3, 4)
        assert list_failures(fleet) == []


def run_audits_without_state(fleet, worker):
    """Runs three rounds in which every audit of `worker` times out, and every other one passes."""
    (auditor,) = fleet.auditors
    for _ in range(3):
        fleet.run_rounds()
        for task in itertools.islice(iter(auditor.poll, None), 8):
            auditor.report(task, "missing_state" if task.worker == worker else "match")


def stop_worker(fleet, worker):
    fleet.stop_worker(worker)
    wait_until(lambda: sum(fleet.get_status().connected_workers.values()) == len(fleet.workers))


def test_worker_that_is_down_before_its_pick_is_audited_when_it_returns(tmp_path):
    """WRONG-620"""
    with start_mock_fleet(tmp_path) as fleet:
        (auditor,) = fleet.auditors
        fleet.run_rounds(3)
        stop_worker(fleet, 1)
        task = auditor.take_task(1)
        auditor.report(task, "missing_state")
        run_audits_without_state(fleet, 1)
        assert list_failures(fleet) == []

        worker = fleet.start_worker(1)
        assert task.contributions[0].header.round in worker.announcement.audit.retained_rounds
        assert fleet.run_rounds().contributors == (0, 2, 3, 4)
        retry = auditor.poll()
        assert retry.contributions == task.contributions
        auditor.report(retry)
        assert fleet.run_rounds().contributors == (0, 1, 2, 3, 4)
        assert list_failures(fleet) == []


@pytest.mark.parametrize(("outcome", "expected"), [("match", []), ("missing_state", [(1, "suspended")])])
def test_earlier_audit_ends_the_wait_for_a_stopped_worker_only_if_it_lacks_its_state(tmp_path, outcome, expected):
    """WRONG-1111"""
    with start_mock_fleet(tmp_path) as fleet:
        (auditor,) = fleet.auditors
        fleet.run_rounds(3)
        earlier_task = auditor.take_task(1)
        fleet.run_rounds()
        stop_worker(fleet, 1)
        auditor.report(auditor.take_task(1), "missing_state")
        auditor.report(earlier_task, outcome)
        run_audits_without_state(fleet, 1)
        assert list_failures(fleet) == expected


def test_returning_worker_sends_its_state_before_it_has_the_model(tmp_path, monkeypatch):
    """WRONG-1112"""
    requests = []

    async def record_request(connection, store, request):
        requests.append(request)

    def load_head(*arguments, load_head=CommittedModel.load_head):
        wait_until(lambda: requests)
        load_head(*arguments)

    monkeypatch.setattr(state_sender, "_send_state", record_request)
    monkeypatch.setattr(CommittedModel, "load_head", load_head)
    with start_mock_fleet(tmp_path) as fleet:
        fleet.run_rounds(3)
        stop_worker(fleet, 1)
        task = fleet.auditors[0].take_task(1)
        ArrayWorker(TENSORS, fleet.cluster.config.path, index=1, has_replay_claims=True).close()
        assert requests[0].audit_id == task.audit_id


def test_worker_cannot_postpone_an_audit_by_contributing_without_a_subscription(tmp_path):
    with start_mock_fleet(tmp_path) as fleet:
        (auditor,) = fleet.auditors
        fleet.run_rounds(3)
        worker = fleet.workers[1]
        for subscription in worker._subscriptions:
            subscription.get_loop().call_soon_threadsafe(subscription.cancel)
        wait_until(lambda: sum(fleet.get_status().connected_workers.values()) == 4)
        auditor.report(auditor.take_task(1), "missing_state")
        fleet.send_contributions([1])
        wait_until(lambda: fleet.get_status().contribution_count == 1)
        fleet.stop_worker(1)
        run_audits_without_state(fleet, 1)
        assert list_failures(fleet) == [(1, "suspended")]


@pytest.fixture(scope="module")
def failures_after_pick(tmp_path_factory):
    """The failed audits of a run in which worker 1 stops after it has received the order of a pick."""
    with start_mock_fleet(tmp_path_factory.mktemp("run")) as fleet:
        (auditor,) = fleet.auditors
        fleet.run_rounds(3)
        task = auditor.take_task(1)
        wait_until(lambda: fleet.workers[1].announcement.audit.retained_rounds)
        stop_worker(fleet, 1)
        auditor.report(task, "missing_state")
        run_audits_without_state(fleet, 1)
        return list_failures(fleet)


def test_worker_cannot_postpone_an_audit_by_leaving_after_its_pick(failures_after_pick):
    assert failures_after_pick == [(1, "suspended")]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-621: an attacker that evades a pick does the same")
def test_worker_that_is_preempted_just_after_its_pick_is_not_suspended(failures_after_pick):
    assert failures_after_pick == []


def test_worker_that_claims_the_environment_of_another_sites_auditor_is_not_sealed(tmp_path, monkeypatch):
    """No auditor would replay it: its own has another environment, and the other lacks its shard."""

    def plan_site_auditors(*arguments, plan_auditors=local_cluster.plan_auditors):
        return tuple(replace(spec, site=site) for spec, site in zip(plan_auditors(*arguments), "ab", strict=True))

    monkeypatch.setattr(local_cluster, "plan_auditors", plan_site_auditors)
    with start_mock_fleet(tmp_path, worker_count=6, site_count=2, auditor_count=2) as fleet:
        fleet.auditors[1].incarnation, fleet.auditors[1].environment = "upgraded", {"device": "other"}
        claim_changes = {"environment_hash": compute_environment_hash({"device": "other"})}
        for index in (0, 3, 4, 5):
            fleet.workers[index].claim_changes = claim_changes
        assert fleet.run_rounds().refusals == {0: "wrong-environment"}


def test_auditor_that_no_worker_reaches_suspends_nobody(tmp_path):
    with start_mock_fleet(tmp_path) as fleet:
        (auditor,) = fleet.auditors
        fleet.run_rounds(3)
        earlier_task = auditor.poll()
        missed_rounds = {}
        for _ in range(15):
            task = auditor.poll()
            missed_rounds.setdefault(task.worker, task.contributions[0].header.round)
            auditor.report(task, "missing_state")
            auditor.report(earlier_task)  # Its state arrived before the outage.
            fleet.run_rounds()
        for worker, round_number in missed_rounds.items():
            assert round_number in fleet.workers[worker].announcement.audit.retained_rounds
        replayed_rounds = set()
        while task := auditor.poll():
            replayed_rounds.add((task.worker, task.contributions[0].header.round))
            auditor.report(task)
        assert replayed_rounds >= missed_rounds.items()
        assert fleet.run_rounds().contributors == (0, 1, 2, 3, 4)
        assert list_failures(fleet) == []


def test_suspended_worker_keeps_its_weight_while_the_quorum_needs_it(tmp_path):
    with start_mock_fleet(tmp_path, quorum=4) as fleet:
        withhold_state(fleet, 1)
        assert fleet.run_rounds().contributors == (0, 2, 3, 4)
        fleet.stop_worker(4)
        assert fleet.run_rounds(2).contributors == (0, 1, 2, 3)
        assert fleet.get_status().audits.suspended_workers == [1]
        fleet.auditors[0].report(fleet.auditors[0].take_task(1))
        assert fleet.get_status().audits.suspended_workers == []


def test_worker_that_ignores_a_reset_or_has_no_auditors_environment_is_not_sealed(tmp_path):
    with start_mock_fleet(tmp_path) as fleet:
        (auditor,) = fleet.auditors
        fleet.run_rounds(3)
        auditor.report(auditor.take_task(1), correction_sketches=WRONG_CORRECTION)
        wait_until(lambda: fleet.workers[1].announcement.audit.must_reset)
        fleet.workers[1].claim_changes = {"is_reset": False}
        fleet.workers[2].claim_changes = {"environment_hash": "unknown"}
        record = fleet.run_rounds()
        assert (record.filtered, record.refusals) == ([1], {2: "wrong-environment"})
        assert fleet.run_rounds().refusals == {1: "not-reset", 2: "wrong-environment"}
        fleet.workers[1].claim_changes = fleet.workers[2].claim_changes = {}
        fleet.run_rounds(2)
        auditor.report(auditor.take_task(1))
        assert fleet.run_rounds().contributors == (0, 1, 2, 3, 4)


def test_spare_replaces_a_worker_that_keeps_resetting(tmp_path):
    with start_mock_fleet(tmp_path, spare_count=1, takeover_seconds=2) as fleet:
        fleet.workers[3].claim_changes = {"is_reset": True}
        fleet.run_rounds(5)
        wait_until(lambda: fleet.report_hosts().hosts[3] == "spare-0")
        fleet.start_worker(3, "spare-0")
        assert [(event.verdict, event.detail) for event in fleet.run_rounds().audit_events] == [("replaced", "resets")]


def test_replay_gets_the_true_gain_factor_in_place_of_a_false_claim(tmp_path):
    with start_mock_fleet(tmp_path) as fleet:
        fleet.workers[0].claim_changes = {"gain_factor": 1.5}
        fleet.workers[1].claim_changes = {"gain_factor": 1 - 2**-53}
        fleet.run_rounds(2)
        tasks = [fleet.auditors[0].poll() for _ in range(5)]
        gain_factors = {task.worker: task.contributions[0].gain_factor for task in tasks}
        assert (gain_factors[0], gain_factors[1]) == (1, 1 - 2**-53)


def test_worker_keeps_a_state_for_as_long_as_a_successor_could_ask_for_it(tmp_path):
    with start_mock_fleet(tmp_path, site_count=3, use_etcd=True) as fleet:
        (auditor,) = fleet.auditors
        fleet.run_rounds(3)
        auditor.report(auditor.take_task(0), "mismatch")
        task = auditor.take_task(0)
        fleet.run_rounds(6)
        auditor.report(task)  # The stored history still has this audit.
        wait_until(lambda: not fleet.workers[0].announcement.audit.requests)
        assert 2 in fleet.workers[0].announcement.audit.retained_rounds
        wait_until(lambda: [finding.kind for finding in fleet.get_roster().audit_facts.findings] == ["refuted"])
        epoch = fleet.workers[0].announcement.epoch
        fleet.cluster.processes[fleet.get_status().leader].kill()
        fleet.wait_for_announcement(lambda announcement: announcement.epoch > epoch)
        assert 2 in fleet.workers[0].announcement.audit.retained_rounds
        status = fleet.get_status().audits
        assert (status.accused_workers, status.suspended_workers) == ([], [0])


def test_resume_ends_the_audits_of_earlier_rounds_and_keeps_the_convictions(tmp_path):
    with start_mock_fleet(tmp_path, site_count=3) as fleet:
        fleet.run_rounds(3)
        fleet.convict(0)
        fleet.run_rounds()
        wait_until(lambda: {status.head_round for status in fleet.client.get_replica_statuses().values()} == {4})
        for process in fleet.cluster.processes.values():
            process.kill()
        for name in fleet.cluster.processes.keys() - {"replica-2"}:
            fleet.cluster.processes[name].start()
        fleet.client.resume(4)
        fleet.wait_for_announcement(lambda announcement: announcement.generation)
        assert fleet.auditors[0].poll() is None
        assert fleet.run_rounds().revoked == (0,)


def test_removed_auditor_loses_its_audits_and_its_access(tmp_path):
    with start_mock_fleet(tmp_path, auditor_count=2) as fleet:
        first, second = fleet.auditors
        fleet.run_rounds(3)
        task = first.poll()
        fleet.client.change_membership(
            lambda old: replace(old, roster=replace(old.roster, auditors=old.roster.auditors[1:]))
        )
        wait_until(lambda: not fleet.workers[task.worker].announcement.audit.requests)
        wait_until(
            lambda: len(fleet.client.get_replica_statuses()["replica-0"].accepted.membership.roster.auditors) == 1
        )
        with pytest.raises(RefusedError, match="the run has no auditor auditor-0"):
            first.report(task, "mismatch")
        with pytest.raises(RefusedError, match="the run has no auditor auditor-0"):
            fleet.call(first.identity, routes.RECORDS, (0, 0), "replica-0")
        assert fleet.call(second.identity, routes.RECORDS, (0, 0), "replica-0")
        assert second.poll()
        fleet.auditors.remove(first)
        assert fleet.run_rounds().audit_events == ()


def test_claim_of_a_model_with_the_most_tensors_fits_its_header(tmp_path):
    tensors = {f"w{index}": np.zeros(1, np.float32) for index in range(MAX_TENSOR_COUNT)}
    with start_mock_fleet(tmp_path, worker_count=1, quorum=1, tensors=tensors) as fleet:
        assert fleet.run_rounds().contributors == (0,)
