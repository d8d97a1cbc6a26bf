"""One faulty auditor, or a script that stops replaying in a later round, convicts no honest worker."""

import pytest

from harness.mock_audits import start_mock_fleet, wait_until
from pullpush.algorithm.audit.state import create_state
from pullpush.config import AuditorSpec
from pullpush.protocol.audit import compute_environment_hash
from pullpush.server.coordinator.audits.auditors import AuditorPool
from pullpush.server.coordinator.audits.history import AuditHistory


def list_failures(fleet):
    events = (event for record in fleet.client.get_records() for event in record.audit_events)
    return [(event.worker, event.verdict) for event in events if event.verdict != "passed"]


def test_refuted_auditor_gets_no_audits_until_it_restarts(tmp_path):
    with start_mock_fleet(tmp_path, auditor_count=2) as fleet:
        faulty, healthy = fleet.auditors
        fleet.run_rounds(2)
        faulty.report(faulty.take_task(1), "mismatch")
        healthy.report(healthy.take_task(1))
        (event,) = (event for event in fleet.run_rounds().audit_events if event.verdict == "suspended")
        assert "auditor-0 is faulty" in event.detail
        fleet.restart_servers()
        fleet.run_rounds(2)
        assert faulty.poll() is None
        status = fleet.get_status().audits
        assert (status.live_auditors, status.refuted_auditors) == (["auditor-1"], ["auditor-0"])
        healthy.report(healthy.take_task(1))
        assert fleet.run_rounds().contributors == (0, 1, 2, 3, 4)
        faulty.incarnation = "repaired"
        assert faulty.poll()


def test_mismatches_that_differ_from_each_other_convict_nobody(tmp_path):
    with start_mock_fleet(tmp_path, auditor_count=2) as fleet:
        fleet.run_rounds(3)
        for auditor in fleet.auditors:
            auditor.report(auditor.take_task(1), "mismatch", digest=auditor.identity.name)
        fleet.run_rounds()
        assert list_failures(fleet) == [(1, "repeat"), (1, "suspended")]


def test_accuser_does_not_confirm_its_own_mismatch_while_another_auditor_is_absent():
    pool = AuditorPool()
    specs = [AuditorSpec(name=name, host="localhost", port=1, site=name[0]) for name in ("a1", "a2", "b1")]
    pool.set_fleet(specs, ["a", "b"], AuditHistory(create_state(2, 1)))
    assert pool.has_other_auditor("a1", 0) and not pool.has_other_auditor("b1", 1)


def test_spare_takes_the_index_of_an_accused_worker_whose_second_auditor_stays_absent(tmp_path):
    """WRONG-1037"""
    with start_mock_fleet(tmp_path, auditor_count=2, spare_count=1, takeover_seconds=1) as fleet:
        first, second = fleet.auditors
        fleet.run_rounds(3)
        second.report(second.poll(), "lost")
        first.report(first.take_task(1), "mismatch")
        assert fleet.get_status().audits.accused_workers == [1]
        wait_until(lambda: fleet.report_hosts().hosts[1] == "spare-0")
        fleet.start_worker(1, "spare-0")
        assert fleet.run_rounds().contributors == (0, 1, 2, 3, 4)
        assert list_failures(fleet) == [(1, "repeat"), (1, "replaced")]
        assert not fleet.get_roster().convicted_hosts


def test_successor_knows_the_mismatches_that_paused_the_run_and_an_absent_auditors_environment(tmp_path):
    """WRONG-1038"""
    with start_mock_fleet(tmp_path, auditor_count=2) as fleet:
        first, second = fleet.auditors
        fleet.run_rounds(3)
        first.report(first.take_task(0), "mismatch")
        fleet.run_rounds()
        first.report(first.take_task(1), "mismatch")
        second.incarnation, second.environment = "upgraded", {"device": "other"}
        second.poll(has_idle_slot=False)
        wait_until(lambda: len(fleet.get_roster().audit_facts.environments) == 2)
        fleet.restart_servers()
        first.poll(has_idle_slot=False)
        assert fleet.get_status().audits.accused_workers == [0, 1]
        assert "replays of workers [0, 1] differ" in fleet.get_status().reason
        fleet.workers[4].claim_changes = {"environment_hash": compute_environment_hash(second.environment)}

        fleet.pardon(0)
        fleet.send_contributions()
        wait_until(lambda: fleet.client.get_head().round == 5)
        assert {1, 4} & set(fleet.client.get_head().contributors) == {4}
        assert (1, "repeat") in list_failures(fleet)


def test_single_auditor_that_matches_no_later_round_pauses_the_run_until_it_is_repaired(tmp_path):
    with start_mock_fleet(tmp_path, spare_count=2) as fleet:
        (auditor,) = fleet.auditors
        fleet.run_rounds(2)
        auditor.report(auditor.poll())
        fleet.run_rounds()
        for _ in range(12):
            auditor.report(auditor.poll(), "mismatch")
        fleet.send_contributions()
        status = fleet.get_status()
        assert (status.state, status.head.round, status.audits.convicted_workers) == ("paused", 3, [])
        first, second = status.audits.suspended_workers
        assert f"replays of workers [{first}, {second}] differ" in status.reason

        fleet.pardon(first)
        auditor.report(auditor.take_task(second))
        wait_until(lambda: fleet.client.get_head().round == 4)
        assert "convicted" not in dict(map(reversed, list_failures(fleet)))


def test_auditor_that_reads_no_other_worker_convicts_without_a_witness(tmp_path):
    with start_mock_fleet(tmp_path, worker_count=1, quorum=1) as fleet:
        fleet.run_rounds(3)
        fleet.convict(0)


@pytest.mark.xfail(strict=True, reason="WRONG-625: a shard's only auditor is the only source of that shard")
def test_single_auditor_with_a_wrong_copy_of_one_shard_convicts_nobody(tmp_path):
    with start_mock_fleet(tmp_path) as fleet:
        (auditor,) = fleet.auditors
        fleet.run_rounds(3)
        for _ in range(2):
            auditor.report(auditor.take_task(1), "mismatch")
        wait_until(lambda: "conviction" not in fleet.get_status().reason)
        assert fleet.get_roster().list_convicted_workers() == []
