"""A running replica is heard even by replicas whose disks or cluster files do not know it."""

import pytest
from msgspec.structs import replace

from harness.faults.checker import find_violations
from harness.faults.cluster import FaultCluster
from harness.faults.cluster_files import remove_servers, wait_for_membership
from harness.faults.lost_state import lose_disks


def test_hosts_with_disks_and_files_from_before_an_addition_catch_up_from_the_added_replicas(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1) as cluster:
        cluster.start_all()
        restored = cluster.get_names("replica")
        cluster.back_up_disks(*restored)
        original = cluster.config.document
        added = [cluster.create_replica(site) for site in ("d", "a")]
        cluster.save_cluster_file(replace(original, servers=(*original.servers, *added)))
        cluster.start("replica-3", "replica-4")
        wait_for_membership(cluster)
        cluster.wait_for_rounds(3)
        cluster.kill(*cluster.get_names("coordinator", "aggregator", "worker", "reader"))
        cluster.wait_for_replicas()
        cluster.kill(*restored)
        lose_disks(cluster, "old", *restored)
        for path in cluster.config.resolve_path("data").glob("log.sqlite*"):
            path.unlink()
        cluster.give_cluster_file(original, *restored, *cluster.get_names("coordinator", "aggregator"))
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


def test_restart_during_a_removal_goes_on_while_the_removed_replica_runs(tmp_path):
    with FaultCluster(tmp_path, workers_per_site=1) as cluster:
        cluster.start_all()
        restarted = set(cluster.get_names()) - {"replica-2"}
        cluster.kill(*restarted)
        cluster.save_cluster_file(remove_servers(cluster.config.document, "replica-2"))
        cluster.start(*restarted)
        wait_for_membership(cluster)
        cluster.kill("replica-2")
        cluster.wait_for_rounds(3)
        assert find_violations(cluster.collect_evidence()) == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-5: no restored host knows of the added replicas")
def test_hosts_with_disks_and_files_from_before_an_addition_wait_while_the_added_replicas_are_down(tmp_path):
    """No fix is possible: they have the same disks, files and messages as after a restart with no addition."""
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1) as cluster:
        cluster.start_all()
        restored = cluster.get_names("replica")
        cluster.back_up_disks(*restored)
        original = cluster.config.document
        added = [cluster.create_replica(site) for site in ("d", "a")]
        cluster.save_cluster_file(replace(original, servers=(*original.servers, *added)))
        cluster.start("replica-3", "replica-4")
        wait_for_membership(cluster)
        cluster.kill(*cluster.processes)
        for spec in added:  # As on other hosts; a replica would find them in its own host's data directory.
            cluster.config.get_data_directory(spec.name).rename(tmp_path / f"{spec.name}-disk")
        lose_disks(cluster, "old", *restored)
        for path in cluster.config.resolve_path("data").glob("log.sqlite*"):
            path.unlink()
        cluster.give_cluster_file(original, *restored)
        cluster.start(*restored)
        status = cluster.wait_for_replica_status(
            "replica-0", lambda status: status.is_ready or "replica-3" in (status.problem or ""), "has decided"
        )
        assert not status.is_ready
