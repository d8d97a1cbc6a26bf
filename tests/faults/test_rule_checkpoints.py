"""The rule state of a large fleet, which is stored after some of the commits."""

import numpy as np

from harness.faults.checker import find_violations
from harness.faults.cluster import FaultCluster
from harness.faults.defects import treat_fleet_as_large
from pullpush import Client
from pullpush.algorithm.rules.filter_state import FilterState
from pullpush.files import read_checked
from pullpush.server.coordinator.rule_state import CHECKPOINT_INTERVAL
from pullpush.storage.store import Store


def wait_for_checkpoint(cluster, client, replicas, min_round):
    """Returns the first checkpoint from `min_round` on that all of `replicas` hold."""

    def find_checkpoint():
        statuses = client.get_replica_statuses()
        checkpoints = {statuses[name] and statuses[name].filter_id for name in replicas}
        checkpoint = checkpoints.pop()
        return checkpoint if checkpoint and not checkpoints and checkpoint.round >= min_round else None

    return cluster.wait_until(find_checkpoint, f"{replicas} hold a checkpoint from round {min_round} on")


def test_new_leader_continues_from_a_checkpoint_without_the_replica_that_received_it(tmp_path):
    with FaultCluster(tmp_path, defects=[treat_fleet_as_large]) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        first = wait_for_checkpoint(cluster, client, cluster.get_names("replica"), CHECKPOINT_INTERVAL)
        leader = client.get_status().leader
        lost_replica = leader.replace("coordinator", "replica")
        cluster.kill(leader, lost_replica)
        remaining = sorted(set(cluster.get_names("replica")) - {lost_replica})
        second = wait_for_checkpoint(cluster, client, remaining, first.round + CHECKPOINT_INTERVAL)
        store = Store(cluster.config.get_data_directory(remaining[0]))
        stored = read_checked(store.get_path(second.round, f"{second.attempt}.filter")).view(np.float32)
        # A leader that had started from an empty state would have seen only the rounds after the first checkpoint.
        assert FilterState(stored, cluster.config.worker_count).aggregate_count > second.round - first.round
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


def test_new_leader_does_not_wait_for_a_lost_replica_before_the_first_checkpoint(tmp_path):
    with FaultCluster(tmp_path, defects=[treat_fleet_as_large]) as cluster:
        cluster.start_all()
        cluster.kill("replica-0", *cluster.get_names("coordinator"))
        assert cluster.head_round < CHECKPOINT_INTERVAL
        cluster.start("coordinator-1", "coordinator-2")
        cluster.wait_for_rounds(3)
