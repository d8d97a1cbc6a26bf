"""Schedules that once violated a promise; journal/fault-checker.md describes each."""

import random
import time

import psutil
import pytest

from harness.faults import defects
from harness.faults.checker import find_violations, is_cause_named
from harness.faults.cluster import FaultCluster
from harness.faults.history import Answered, StatusRead
from harness.faults.injector import inject_fault


def pause_worker_between_seal_and_commit(cluster):
    cluster.stop_at_point("replica-0", "preparing")
    cluster.stop_at_point("replica-1", "preparing")
    cluster.pause("worker-0")
    cluster.start("replica-0", "replica-1")


def leave_head_on_first_replica_only(cluster):
    """Returns with only etcd running. It and replica-1 are empty, and replica-2 is three rounds behind."""
    cluster.start_all()
    cluster.kill("replica-2")
    cluster.wait_for_rounds(3)
    cluster.kill(*cluster.get_names())
    cluster.remove_disk("replica-1")
    cluster.reset_etcd()


def test_worker_paused_across_two_commits_is_not_told_that_its_included_update_was_late(tmp_path):
    with FaultCluster(tmp_path, is_uniform=True) as cluster:
        cluster.start_all()
        pause_worker_between_seal_and_commit(cluster)
        cluster.wait_for_rounds(3)
        cluster.start("worker-0")
        cluster.wait_until_healthy()
        assert find_violations(cluster.collect_evidence()) == {}


def test_worker_paused_across_a_snapshot_and_a_change_of_leader_is_told_its_outcome(tmp_path):
    with FaultCluster(tmp_path, is_uniform=True, snapshot_interval=2) as cluster:
        cluster.start_all()
        pause_worker_between_seal_and_commit(cluster)
        cluster.wait_for_rounds(5)
        cluster.kill(cluster.get_leader())
        cluster.wait_for_rounds(2)
        cluster.start("worker-0")
        cluster.wait_until_healthy()
        assert find_violations(cluster.collect_evidence()) == {}


def test_new_leader_does_not_wait_a_whole_deadline_again(tmp_path):
    with FaultCluster(tmp_path, is_uniform=True, defects=[defects.hang_in_long_round]) as cluster:
        cluster.start(*cluster.processes)
        cluster.wait_until(lambda: cluster.head_round >= 2, "round 2 is committed")
        cluster.kill(cluster.get_leader())
        cluster.wait_until(lambda: cluster.head_round >= 3, "round 3 is committed")
        assert find_violations(cluster.collect_evidence()) == {}


def test_leader_elected_without_a_storage_majority_reports_a_pause(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.start_all()
        cluster.kill(cluster.get_leader(), "replica-0", "replica-1")
        cluster.wait_for_event(
            StatusRead, lambda status: not status.has_head and is_cause_named(status, "storage"), "the cause is named"
        )


def test_restarted_worker_gets_no_older_round_from_a_deposed_leader(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.start_all()
        inject_fault(cluster, random.Random(0), "resume deposed leader")
        assert find_violations(cluster.collect_evidence()) == {}


def test_restarted_worker_is_not_told_that_its_second_update_was_included(tmp_path):
    with FaultCluster(tmp_path, deadline_seconds=1000) as cluster:
        cluster.start_all()
        cluster.stop_at_point("worker-1", "training")
        cluster.wait_for_event(
            StatusRead, lambda status: status.reason.startswith("11 contributions"), "only worker-1 has not delivered"
        )
        cluster.kill("worker-0")
        cluster.stop_at_point("worker-0", "training")
        cluster.start("worker-1")
        cluster.wait_for_rounds(1)
        cluster.start("worker-0")
        cluster.wait_until_healthy()
        assert find_violations(cluster.collect_evidence()) == {}


def test_reader_of_stopped_replicas_does_not_expose_a_record_that_one_disk_holds(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.start(*(name for name in cluster.processes if name not in ("coordinator-1", "coordinator-2")))
        cluster.wait_for_rounds(3)
        cluster.stop_replicas_while_recording("coordinator-0", "replica-0")
        cluster.kill(*cluster.get_names("replica"))
        time.sleep(2)
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


def test_replica_drops_an_orphaned_record_whose_model_was_committed_again(tmp_path):
    with FaultCluster(tmp_path, is_uniform=True) as cluster:
        cluster.start_all()
        inject_fault(cluster, random.Random(1), "orphaned record replica")
        assert find_violations(cluster.collect_evidence()) == {}


def test_replica_takes_part_in_rounds_again_after_a_pause(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.start_all()
        cluster.stop_at_point("replica-0", "prepared")
        cluster.wait_for_rounds(4)
        resumed_round = cluster.head_round
        for _ in range(3):
            cluster.stop_at_point("replica-0", "prepared")
        assert cluster.head_round < resumed_round + 30
        assert find_violations(cluster.collect_evidence()) == {}


@pytest.mark.parametrize("is_empty_replica_first", [False, True])
def test_empty_replica_and_empty_log_do_not_fork_the_run(tmp_path, is_empty_replica_first):
    with FaultCluster(tmp_path) as cluster:
        leave_head_on_first_replica_only(cluster)
        cluster.start("replica-1" if is_empty_replica_first else "replica-2")
        cluster.wait_for_etcd()
        time.sleep(1)
        cluster.start(*set(cluster.get_names()) - {"replica-0"})
        cluster.wait_for_event(StatusRead, lambda status: True, "a coordinator is elected")
        time.sleep(3)
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


def test_replica_that_has_not_read_its_disk_is_not_taken_for_an_empty_one(tmp_path):
    with FaultCluster(tmp_path, defects=[defects.delay_loading]) as cluster:
        leave_head_on_first_replica_only(cluster)
        cluster.start(*set(cluster.get_names()) - {"replica-0"})
        cluster.wait_for_event(StatusRead, lambda status: True, "a coordinator is elected")
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


def test_leader_adopts_a_record_that_returns_after_the_log_was_reset(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.start(*set(cluster.processes) - {"coordinator-1", "coordinator-2"})
        cluster.wait_for_rounds(3)
        cluster.stop_replicas_while_recording("coordinator-0", "replica-0")
        cluster.kill(*cluster.get_names())
        cluster.reset_etcd()
        cluster.start(*cluster.get_names("coordinator", "aggregator"), "replica-1", "replica-2")
        cluster.resume_run()
        cluster.get_leader()
        cluster.start("replica-0")
        time.sleep(3)
        cluster.start(*cluster.processes)
        cluster.wait_for_rounds(3)  # While replica-0 still holds the record, which `resume` has given up.
        cluster.empty_diverged_replica("replica-0")
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


def test_replica_stores_no_record_whose_aggregate_it_failed_to_write(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.start_all()
        psutil.Process(cluster.processes["replica-0"].pid).rlimit(psutil.RLIMIT_FSIZE, (100_000, 100_000))
        cluster.wait_for_rounds(4)
        evidence = cluster.collect_evidence()
    assert not [name for name in evidence.disks[0].damaged_files if name.endswith(".aggregate")]
    assert find_violations(evidence) == {}


def test_worker_is_told_of_a_non_finite_slice_while_its_other_slices_are_accepted(tmp_path):
    with FaultCluster(tmp_path, defects=[defects.diverge_in_one_slice]) as cluster:
        cluster.start(*cluster.get_names("etcd", "replica", "aggregator", "coordinator"), "worker-0")
        for _ in range(10):
            assert cluster.wait_for_event(Answered, lambda event: True, "worker-0 is answered").reason == "non-finite"
