"""Real servers of an audited run, with mock workers and auditors."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest

from harness.mock_audits import ENVIRONMENT, TENSORS, start_mock_fleet, wait_until
from pullpush.errors import ConfigError, RefusedError
from pullpush.protocol import routes
from pullpush.protocol.batch_norm import BatchNormReport, FirstLayerSample
from pullpush.transport.credentials import Identity
from pullpush.worker.array_worker import ArrayWorker


def list_verdicts(fleet, worker):
    events = (event for record in fleet.client.get_records() for event in record.audit_events)
    return [event.verdict for event in events if event.worker == worker and event.verdict != "passed"]


def get_trust(record, worker):
    return next(member.trust for member in record.sealed if member.worker == worker)


def list_rounds(task):
    return [contribution.header.round for contribution in task.contributions]


def test_round_is_audited_once_the_next_has_committed_and_only_its_worker_hears_of_it(tmp_path):
    with start_mock_fleet(tmp_path) as fleet:
        (auditor,) = fleet.auditors
        assert fleet.call(Identity("worker", "0"), routes.JOIN, None).auditor_environments == (ENVIRONMENT,)
        assert fleet.get_status().audits.verified_rounds == [0] * 5
        fleet.run_rounds()
        assert auditor.poll() is None
        fleet.run_rounds(2)
        task = auditor.take_task(2)
        contribution = task.contributions[-1]
        assert (task.host, contribution.header.round, contribution.next_round) == ("worker-2", 2, 3)
        assert (contribution.slice_hashes, contribution.next_state_hash) == (
            fleet.workers[2].slice_hashes[2],
            "state-2-3",
        )
        (request,) = wait_until(lambda: fleet.workers[2].announcement.audit.requests)
        assert (request.audit_id, request.round, request.auditor) == (task.audit_id, 2, "auditor-0")
        assert 2 in fleet.workers[2].announcement.audit.retained_rounds
        wait_until(lambda: not any(fleet.workers[index].announcement.audit.requests for index in (0, 1, 3, 4)))

        fleet.run_rounds(6)  # Training does not wait for the audit.
        with pytest.raises(RefusedError, match="mismatched_round 7 is not among"):
            auditor.report(task, "mismatch", mismatched_round=7)
        assert auditor.report(task)
        assert not auditor.report(task)
        assert (2, "passed", (2,)) in [(e.worker, e.verdict, e.rounds) for e in fleet.run_rounds().audit_events]
        status = fleet.get_status().audits
        assert (status.live_auditors, status.verified_rounds[2]) == (["auditor-0"], 2)


def test_aggregator_refuses_an_invalid_claim(tmp_path):
    with start_mock_fleet(tmp_path) as fleet:
        worker = fleet.workers[0]
        for values, reason in (([1, 1], "wrong-size"), ([-1], "non-finite"), ([np.nan], "non-finite")):
            worker.claim_changes = {"rate_sums": np.array(values, np.float32).tobytes()}
            with pytest.raises(RefusedError) as refusal:
                fleet.send_contributions([0])
            assert refusal.value.reason == reason
        worker.header_changes = {"replay": None}
        with pytest.raises(RefusedError, match="needs a replay claim"):
            fleet.send_contributions([0])


def test_header_with_an_integer_beyond_64_bits_does_not_stop_the_run(tmp_path):
    """JSON has such integers, but the MessagePack of the aggregator's report to the leader does not."""
    with start_mock_fleet(tmp_path) as fleet:
        sample = FirstLayerSample(layer=2**70, is_pretrained=False, values=b"")
        fleet.workers[0].header_changes = {"batch_norm": BatchNormReport(first_layer=sample)}
        with pytest.raises(RefusedError, match="first_layer"):
            fleet.send_contributions([0])
        fleet.stop_worker(0)
        assert fleet.run_rounds().contributors == (1, 2, 3, 4)


def test_two_mismatches_by_two_auditors_convict_and_a_spare_takes_the_index(tmp_path):
    with start_mock_fleet(tmp_path, auditor_count=2, spare_count=1) as fleet:
        first, second = fleet.auditors
        fleet.run_rounds(3)
        first.report(first.take_task(1), "mismatch")
        while task := first.poll():
            assert task.worker != 1
        record = fleet.run_rounds()
        assert (get_trust(record, 1), record.contributors, record.commit.correction_factor) == (0, (0, 2, 3, 4), 0.3)

        witness = second.poll()
        assert witness.worker != 1
        second.report(witness)
        task = second.poll()
        assert (task.worker, list_rounds(task)) == (1, [2])
        second.report(task, "mismatch", detail="slice 0 differs")
        wait_until(lambda: fleet.get_roster().convicted_hosts == {"worker-1"})
        with pytest.raises(RefusedError, match="an audit convicted host worker-1"):
            fleet.call(Identity("worker", "1"), routes.JOIN, None)
        fleet.stop_worker(1)
        record = fleet.run_rounds()
        (event,) = (event for event in record.audit_events if event.worker == 1)
        assert (event.verdict, event.host, event.auditor, event.detail) == (
            "convicted", "worker-1", "auditor-1", "slice 0 differs",
        )  # fmt: skip
        assert record.revoked == (1,)
        # The record also has the conviction if the leader has already copied it to the commit log.
        assert record.get_revocations() <= set(fleet.get_roster().dismissals)

        wait_until(lambda: fleet.report_hosts().hosts.get(1) == "spare-0")
        assert fleet.start_worker(1, "spare-0").announcement.audit.must_reset
        assert fleet.run_rounds().contributors == (0, 1, 2, 3, 4)
        fleet.run_rounds()
        task = second.take_task(1)
        assert (task.host, list_rounds(task)) == ("spare-0", [6])
        assert fleet.get_status().audits.convicted_workers == [1]


def test_too_many_convictions_pause_the_run_until_a_pardon_readmits_the_hosts(tmp_path):
    with start_mock_fleet(tmp_path) as fleet:
        fleet.run_rounds(3)
        fleet.convict(0)
        fleet.run_rounds()
        fleet.convict(1)
        fleet.send_contributions()
        assert fleet.auditors[0].poll() is None
        status = fleet.get_status()
        assert (status.state, status.head.round) == ("paused", 4)
        assert "workers [0, 1] were convicted" in status.reason
        assert fleet.report_hosts().is_waiting
        with pytest.raises(RefusedError, match=r"workers \[2\] are neither convicted"):
            fleet.pardon(1, 2)

        fleet.pardon(0, 1)
        fleet.wait_for_announcement(lambda announcement: announcement.head.round == 5)
        fleet.restart_servers()
        for index in (0, 1):
            fleet.start_worker(index)
        assert fleet.run_rounds().contributors == (0, 1, 2, 3, 4)
        assert list_verdicts(fleet, 0) == list_verdicts(fleet, 1) == ["repeat", "convicted", "pardoned"]


def test_pardoned_worker_has_takeover_seconds_to_return(tmp_path):
    """WRONG-1036: worker 2 stops after the convictions, so its absence shows that the timeout has passed."""
    with start_mock_fleet(tmp_path, spare_count=1, takeover_seconds=3, quorum=2) as fleet:
        fleet.run_rounds(3)
        fleet.convict(0)
        fleet.run_rounds()
        fleet.convict(1)
        fleet.stop_worker(2)
        time.sleep(4)
        fleet.report_hosts()
        fleet.pardon(0, 1)
        handovers = wait_until(lambda: fleet.report_hosts() and fleet.get_roster().handovers)
        assert [handover.worker for handover in handovers] == [2]


def test_draining_convicted_workers_does_not_pause_the_run(tmp_path):
    """HANG-1030"""
    with start_mock_fleet(tmp_path, worker_count=10, quorum=5) as fleet:
        fleet.run_rounds(3)
        for worker in (0, 1):
            fleet.convict(worker)
            fleet.run_rounds()
        fleet.client.drain(0, 1)
        assert fleet.run_rounds().contributors == tuple(range(2, 10))


def test_conviction_that_leaves_no_quorum_pauses_the_run_until_a_spare_comes(tmp_path):
    with start_mock_fleet(tmp_path, spare_count=1, quorum=5) as fleet:
        (auditor,) = fleet.auditors
        fleet.run_rounds(3)
        auditor.report(auditor.take_task(4), "mismatch")
        fleet.send_contributions()
        wait_until(
            lambda: "4 of 5 contributions have weight; worker 4 awaits a second replay" in fleet.get_status().reason
        )
        auditor.report(auditor.take_task(4), "mismatch")
        wait_until(lambda: fleet.get_status().state == "paused")
        wait_until(lambda: fleet.report_hosts().hosts.get(4) == "spare-0")
        fleet.start_worker(4, "spare-0")
        fleet.send_contributions([4])
        fleet.wait_for_announcement(lambda announcement: announcement.head.round == 4)
        assert fleet.client.get_head().contributors == (0, 1, 2, 3, 4)


def test_mismatch_and_its_evidence_survive_a_restart_of_all_servers(tmp_path):
    with start_mock_fleet(tmp_path) as fleet:
        (auditor,) = fleet.auditors
        fleet.run_rounds(3)
        first_task = auditor.take_task(3)
        auditor.report(first_task, "mismatch")
        old_task = auditor.take_task(3)
        fleet.run_rounds(8)
        fleet.restart_servers()
        assert fleet.workers[3].announcement.audit.retained_rounds == (2,)
        assert not auditor.report(old_task, "mismatch")
        assert get_trust(fleet.run_rounds(), 3) == 0
        task = auditor.take_task(3)
        assert task.contributions == first_task.contributions[-1:]
        auditor.report(task, "mismatch")
        wait_until(lambda: fleet.get_roster().convicted_hosts == {"worker-3"})


def test_conviction_outlives_a_lost_state_and_no_earlier_round_is_audited(tmp_path):
    def delete_states():
        paths = list(tmp_path.rglob("*.filter"))
        assert paths
        for path in paths:
            path.unlink()

    with start_mock_fleet(tmp_path) as fleet:
        fleet.run_rounds(3)
        fleet.convict(2)  # No record has it yet.
        fleet.restart_servers(while_stopped=delete_states)
        assert not fleet.workers[0].announcement.audit.must_reset
        record = fleet.run_rounds()
        assert (record.contributors, record.revoked) == ((0, 1, 3, 4), (2,))
        assert list_verdicts(fleet, 2) == ["convicted"]
        assert fleet.auditors[0].poll() is None
        fleet.run_rounds()
        assert list_rounds(fleet.auditors[0].poll()) == [4]


def test_run_is_degraded_after_50_rounds_without_an_auditor_and_the_final_round_ends_the_audits(tmp_path):
    with start_mock_fleet(tmp_path, worker_count=3, rounds=54) as fleet:
        (auditor,) = fleet.auditors
        auditor.incarnation, auditor.environment = "upgraded", {"device": "other"}
        fleet.run_rounds()
        assert auditor.poll() is None
        assert fleet.run_rounds(49).unaudited_workers == ()
        assert fleet.call(Identity("worker", "0"), routes.JOIN, None).auditor_environments == ()
        record = fleet.run_rounds()
        assert record.unaudited_workers == record.contributors == (0, 1, 2)

        auditor.incarnation, auditor.environment = "restored", ENVIRONMENT
        task = auditor.poll()
        assert fleet.run_rounds(3).unaudited_workers == ()
        assert not auditor.report(task, "missing_state")
        assert auditor.poll() is None


def test_round_before_a_preconditioner_that_the_fleet_does_not_share_is_pinned(tmp_path):
    """SECURITY-626"""
    with start_mock_fleet(tmp_path) as fleet:
        fleet.run_rounds(3)
        fleet.workers[1].claim_changes = {"basis_digest": 7}
        fleet.run_rounds(5)
        assert wait_until(lambda: fleet.workers[1].announcement.audit.retained_rounds) == (3, 4)


def test_final_commits_average_the_rounds_that_no_verdict_can_follow(tmp_path):
    """WRONG-1042"""
    with start_mock_fleet(tmp_path, worker_count=10, quorum=10, rounds=15) as fleet:
        fleet.run_rounds(15)
        commits = [record.commit for record in fleet.client.get_records(12, 15)]
    factors = [commit.outer_rate / commits[0].outer_rate for commit in commits[1:3]]
    assert [*factors, commits[3].outer_rate] == pytest.approx([1, 1 / 2, 1 / 3])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-1042: the final commit ends all audits")
def test_final_model_has_only_contributions_that_an_audit_could_cover(tmp_path):
    with start_mock_fleet(tmp_path, worker_count=3, rounds=3) as fleet:
        (auditor,) = fleet.auditors
        fleet.run_rounds(2)
        fleet.send_contributions()
        while not fleet.client.get_head().commit.is_final:
            if task := auditor.poll():
                auditor.report(task)
        assert fleet.get_status().audits.verified_rounds == [3, 3, 3]


def test_worker_waits_for_its_auditor_in_one_request(tmp_path):
    with start_mock_fleet(tmp_path, has_polled=False) as fleet, ThreadPoolExecutor() as executor:
        waiting = executor.submit(fleet.call, Identity("worker", "0"), routes.AUDITORS_READY, None)
        assert not wait([waiting], timeout=2).done
        fleet.auditors[0].poll(has_idle_slot=False)
        assert waiting.result(60) is True


def test_worker_of_another_machine_type_waits_until_every_listed_auditor_has_an_environment(tmp_path):
    """HANG-1031"""
    with start_mock_fleet(tmp_path, auditor_count=2, has_polled=False) as fleet, ThreadPoolExecutor() as executor:
        first, second = fleet.auditors
        first.poll(has_idle_slot=False)
        fleet.stop_worker(0)
        with ArrayWorker(TENSORS, fleet.cluster.config.path, index=0, has_replay_claims=True) as worker:
            worker.audit.check_environment(ENVIRONMENT)
            second.environment = {"device": "other"}
            waiting = executor.submit(worker.audit.check_environment, second.environment)
            assert not wait([waiting], timeout=1).done
            second.poll(has_idle_slot=False)
            waiting.result(60)
            wait_until(lambda: len(fleet.get_roster().audit_facts.environments) == 2)
            with pytest.raises(ConfigError, match="device is 'third'"):
                worker.audit.check_environment({"device": "third"})

            fleet.restart_servers()
            first.poll(has_idle_slot=False)
            worker.audit.check_environment(second.environment)
            second.incarnation, second.environment = "upgraded", {"device": "third"}
            waiting = executor.submit(worker.audit.check_environment, second.environment)
            assert not wait([waiting], timeout=1).done
            second.poll(has_idle_slot=False)
            waiting.result(60)
