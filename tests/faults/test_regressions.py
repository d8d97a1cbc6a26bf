"""Schedules that once violated a promise; journal/fault-checker.md describes each."""

import random
import time

from tests.faults.checker import find_violations
from tests.faults.cluster import FaultCluster
from tests.faults.history import StatusRead
from tests.faults.injector import inject_fault


def test_worker_paused_across_two_commits_is_not_told_that_its_included_update_was_late(tmp_path):
    with FaultCluster(tmp_path, is_uniform=True) as cluster:
        cluster.start_all()
        cluster.stop_at_point("replica-0", "preparing")
        cluster.stop_at_point("replica-1", "preparing")
        cluster.pause("worker-0")
        cluster.start("replica-0", "replica-1")
        cluster.wait_for_rounds(3)
        cluster.start("worker-0")
        cluster.wait_until_healthy()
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
