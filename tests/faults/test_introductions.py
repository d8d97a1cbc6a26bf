"""A running replica is heard even by replicas whose disks or cluster files do not know it."""

import time

import pytest

from harness.faults.checker import find_violations
from harness.faults.cluster import FaultCluster
from harness.faults.cluster_files import remove_servers
from harness.faults.lost_state import lose_disks
from harness.faults.server_changes import add_replicas, wait_for_replica_set
from pullpush import Client
from tests.faults.test_leader_state import wait_for_status

OBSERVATION_SECONDS = 6


def forget_shared_state(cluster):
    """Removes the commit log and the learned addresses, which all servers of a run on SQLite share."""
    for pattern in ("log.sqlite*", "*.servers"):
        for path in cluster.config.resolve_path("data").glob(pattern):
            path.unlink()


def test_hosts_with_disks_and_files_from_before_an_addition_catch_up_from_the_added_replicas(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1) as cluster:
        cluster.start_all()
        restored = cluster.get_names("replica")
        cluster.back_up_disks(*restored)
        add_replicas(cluster, "d", "a")
        cluster.wait_for_rounds(3)
        cluster.kill(*cluster.get_names("coordinator", "aggregator", "worker", "reader"))
        cluster.wait_for_replicas()
        cluster.kill(*restored)
        lose_disks(cluster, "old", *restored)
        forget_shared_state(cluster)
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


def test_restart_during_a_removal_goes_on_while_the_removed_replica_runs(tmp_path):
    with FaultCluster(tmp_path, workers_per_site=1) as cluster:
        cluster.start_all()
        restarted = set(cluster.get_names()) - {"replica-2"}
        cluster.kill(*restarted)
        cluster.submit_edit(lambda document: remove_servers(document, "replica-2"), may_fail=True)
        cluster.copy_bundles(*restarted)
        cluster.start(*restarted)
        wait_for_replica_set(cluster)
        cluster.kill("replica-2")
        cluster.wait_for_rounds(3)
        assert find_violations(cluster.collect_evidence()) == {}


def restore_hosts_from_before_an_addition(cluster):
    """Returns the added replicas, with every process killed, and the servers' disks and files from before those."""
    cluster.start_all()
    restored = cluster.get_names("replica")
    cluster.back_up_disks(*restored)
    added = add_replicas(cluster, "d", "a")
    cluster.wait_until_healthy()
    cluster.kill(*cluster.processes)
    lose_disks(cluster, "old", *restored)
    forget_shared_state(cluster)
    return added


def test_restarted_workers_commit_no_round_again_on_disks_from_before_an_addition(tmp_path):
    """LOSS-5, with 2Q > N + f."""
    with FaultCluster(tmp_path, use_etcd=False) as cluster, Client(cluster.config.path) as client:
        added = restore_hosts_from_before_an_addition(cluster)
        cluster.start(*set(cluster.get_names()) - set(added))
        status = wait_for_status(cluster, client, lambda status: "this history lacks" in status.reason, "workers wait")
        time.sleep(OBSERVATION_SECONDS)
        assert client.get_status().head == status.head
        cluster.start(*added)
        cluster.wait_for_rounds(2)
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-5: a new reader gets the head of the old disks")
def test_reader_gets_no_old_head_from_disks_from_before_an_addition(tmp_path):
    """No fix is possible: the servers have the same disks, files and messages as after a restart with no addition."""
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1) as cluster:
        added = restore_hosts_from_before_an_addition(cluster)
        cluster.start(*set(cluster.get_names("replica")) - set(added))
        status = cluster.wait_for_replica_status(
            "replica-0", lambda status: status.is_ready or added[0] in (status.problem or ""), "has decided"
        )
        assert not status.is_ready
