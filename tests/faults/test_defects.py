"""The checks catch deliberately broken servers and workers, in real runs."""

import random
import time
from collections import Counter

import pytest

from harness.faults import defects
from harness.faults.catalog import KINDS
from harness.faults.checker import find_violations
from harness.faults.cluster import UNEQUAL_SHARD_SIZES, FaultCluster
from harness.faults.cluster_files import rename_worker_hosts
from harness.faults.history import Answered, Fault
from harness.faults.membership_checks import QUORUM_RISE_ROUND_COUNT
from harness.faults.submissions import change_during_pause


def collect_messages(cluster):
    return {name: "\n".join(messages) for name, messages in find_violations(cluster.collect_evidence()).items()}


def commit_during_outage(cluster, outage, names):
    cluster.kill(*names)
    started_at = time.time()
    cluster.wait_for_rounds(3)
    cluster.recorder.record(Fault(kind="kill", target="", started_at=started_at, outage=outage))


def test_missing_fsync_violates_durability(tmp_path):
    with FaultCluster(tmp_path, defects=[defects.skip_fsync]) as cluster:
        cluster.start_all()
        with KINDS["power loss all at announced"].inject(cluster, random.Random(0)):
            assert "round 1 is intact on 0 disks" in collect_messages(cluster)["check_durability"]


def test_missing_fencing_violates_durability(tmp_path):
    with FaultCluster(tmp_path, defects=[defects.skip_fencing]) as cluster:
        coordinators = cluster.get_names("coordinator")
        cluster.start(*(name for name in cluster.processes if name not in coordinators[1:]))
        cluster.wait_for_rounds(3)
        cluster.stop_at_point(coordinators[0], "stored")
        cluster.start(coordinators[1])
        cluster.wait_for_rounds(3)
        cluster.stop_at_point(coordinators[1], "replicated")
        cluster.stop_at_point(coordinators[0], "replicated")
        assert "disks, fewer than 2" in collect_messages(cluster)["check_durability"]


@pytest.mark.parametrize("rule", ["spectral", "median"])
def test_missing_parent_check_violates_quorum(tmp_path, rule):
    with FaultCluster(tmp_path, rule=rule, defects=[defects.send_stale_parent, defects.skip_parent_check]) as cluster:
        cluster.start_all()
        assert "an update of worker 0 that was sent for round" in collect_messages(cluster)["check_quorum"]


def test_correct_servers_refuse_a_stale_parent(tmp_path):
    with FaultCluster(tmp_path, defects=[defects.send_stale_parent]) as cluster:
        cluster.start(*cluster.processes)
        cluster.wait_for_event(Answered, lambda event: event.reason == "wrong-parent", "a stale parent is refused")
        cluster.wait_for_rounds(3)
        assert "check_quorum" not in collect_messages(cluster)


def test_repeated_site_sum_violates_average(tmp_path):
    with FaultCluster(tmp_path, defects=[defects.repeat_site_sum]) as cluster:
        cluster.start_all()
        messages = collect_messages(cluster)
    assert "times the values that all workers sent" in messages["check_average"]
    assert "gives worker 0 weights" in messages["check_average"]


def test_median_without_one_contributor_violates_quorum(tmp_path):
    with FaultCluster(tmp_path, rule="median", defects=[defects.drop_median_row]) as cluster:
        cluster.start_all()
        assert "round 1 does not combine the updates" in collect_messages(cluster)["check_quorum"]


def test_advanced_correction_violates_refused_work(tmp_path):
    with FaultCluster(tmp_path, defects=[defects.send_stale_parent, defects.keep_refused_work]) as cluster:
        cluster.start(*cluster.processes)
        for _ in range(3):
            cluster.wait_for_event(Answered, lambda event: event.reason == "wrong-parent", "a stale parent is refused")
        assert "worker 0 advanced its drift correction" in collect_messages(cluster)["check_refused_work"]


def test_ignored_shard_cap_violates_average_and_drift_gain(tmp_path):
    with FaultCluster(tmp_path, shard_sizes=UNEQUAL_SHARD_SIZES, defects=[defects.ignore_shard_cap]) as cluster:
        cluster.start_all()
        messages = collect_messages(cluster)
    assert "gives worker 2 weights" in messages["check_average"]
    assert "worker 2 scaled its gain by" in messages["check_drift_gain"]


def test_lowered_quorum_violates_quorum_and_pause(tmp_path):
    with FaultCluster(tmp_path, defects=[defects.lower_quorum]) as cluster:
        cluster.start_all()
        commit_during_outage(cluster, "quorum", cluster.get_names("worker")[cluster.config.quorum - 1 :])
        messages = collect_messages(cluster)
    assert "contains 6 updates, fewer than Q = 7" in messages["check_quorum"]
    assert "was committed during the quorum outage" in messages["check_pause"]


def test_minority_storage_violates_durability_and_pause(tmp_path):
    with FaultCluster(tmp_path, defects=[defects.accept_one_replica]) as cluster:
        cluster.start_all()
        commit_during_outage(cluster, "storage", ["replica-1", "replica-2"])
        messages = collect_messages(cluster)
    assert "while it was on 1 disks" in messages["check_durability"]
    assert "was committed during the storage outage" in messages["check_pause"]


def test_change_that_no_replica_stores_violates_membership_requests(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, defects=[defects.skip_membership_storage]) as cluster:
        cluster.start_all()
        next(change_during_pause("failover", cluster, random.Random(0)))
        assert "pause_seconds = None, after a change" in collect_messages(cluster)["check_membership_requests"]


def test_quorum_that_follows_absences_violates_quorum_changes(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, defects=[defects.lower_quorum_to_contributors]) as cluster:
        cluster.start_all()
        cluster.kill(*cluster.get_names("worker")[8:])
        cluster.wait_for_membership(lambda membership: membership.quorum == 5)
        assert "lowers Q from 7 to 5" in collect_messages(cluster)["check_quorum_changes"]


def test_quorum_that_stays_low_after_a_readmission_violates_quorum_changes(tmp_path):
    """TEST-1002"""
    with FaultCluster(tmp_path, use_etcd=False, defects=[defects.keep_lowered_quorum]) as cluster:
        cluster.start_all()
        indices = [1, 4, 7, 10]
        names = [f"worker-{index}" for index in indices]
        cluster.kill(*names)
        cluster.confirm_request(lambda live: cluster.operator.drain_workers(indices, live))
        cluster.confirm_request(lambda live: cluster.operator.drain_workers(indices, live, undo=True))
        cluster.start(*names)
        cluster.wait_for_membership(lambda membership: not membership.pending_indices)
        first_round = cluster.head_round + 2

        def count_full_rounds():
            answers = (event for event in cluster.events if isinstance(event, Answered) and event.is_included)
            counts = Counter(event.round for event in answers if event.round > first_round)
            return list(counts.values()).count(cluster.config.worker_count)

        while (count := count_full_rounds()) <= QUORUM_RISE_ROUND_COUNT + 2:
            cluster.wait_until(lambda: count_full_rounds() > count, "a round has all workers")
        assert "whose contributors allow" in collect_messages(cluster)["check_quorum_changes"]


def test_admitted_former_host_violates_index_use(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, defects=[defects.ignore_handovers]) as cluster:
        cluster.start_all()
        cluster.submit_edit(lambda document: rename_worker_hosts(document, {"gpu-a0": "new"}))
        cluster.wait_for_rounds(2)
        cluster.wait_for_contribution("worker-0")
        assert "from gpu-a0, but that index belongs to new" in collect_messages(cluster)["check_index_use"]
