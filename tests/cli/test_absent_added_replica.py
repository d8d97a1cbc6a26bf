"""The removal of an added replica on a second host that never starts."""

import threading

import pytest
from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush import Client
from pullpush.config import RunSettings
from pullpush.launcher.deploy.file_submission import record_cluster_file, submit_cluster_file
from pullpush.server.replica.membership_register import read_register_state
from tests.cli.commands import wait_until
from tests.cli.test_etcd_member import TENSORS, commit_round
from tests.cli.test_stale_servers import SPARE_HOST, read_status, save_variant


@pytest.fixture
def cluster(tmp_path):
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=9), use_etcd=True) as cluster:
        record_cluster_file(cluster.config)
        assert commit_round(cluster) == 1
        yield cluster


def add_absent_replica(cluster, name, host):
    """Commits the cluster's first servers plus one replica, which replaces any that an earlier call has added."""
    added = replace(cluster.config.servers["replica-0"], name=name, host=host, port=1)
    config = save_variant(cluster, "cluster.toml", servers=(*cluster.config.document.servers, added))
    wait_until(lambda: submit_cluster_file(config).membership)


def remove_added_replica(cluster):
    config = save_variant(cluster, "cluster.toml", servers=cluster.config.document.servers)
    assert submit_cluster_file(config).membership


def test_added_replica_is_removed_after_a_restart_of_the_leader(cluster):
    add_absent_replica(cluster, "replica-9", SPARE_HOST)
    worker = threading.Thread(target=commit_round, args=(cluster,), daemon=True)
    worker.start()
    wait_until(lambda: (status := read_status(cluster)) and "replica-9 to store round 2" in status.reason)
    for spec in cluster.config.get_servers("coordinator"):
        cluster.processes[spec.name].kill()
        cluster.processes[spec.name].start()
    remove_added_replica(cluster)
    wait_until(lambda: not worker.is_alive())
    assert commit_round(cluster) == 3


def test_added_replica_is_removed_while_a_change_by_the_leader_waits_for_it(cluster):
    def has_begun_cleanup():
        membership = read_register_state(cluster.config.get_data_directory("replica-0")).accepted.membership
        return "replica-9" in membership.list_replica_servers() and not membership.leaving_replicas

    add_absent_replica(cluster, "replica-8", cluster.config.servers["replica-0"].host)
    add_absent_replica(cluster, "replica-9", SPARE_HOST)
    wait_until(has_begun_cleanup)
    with Client(cluster.config.path) as client:  # WRONG-1131: a replacement of this host could commit with replica-9.
        wait_until(lambda: not client.find_last_committed()[1])
    remove_added_replica(cluster)
    assert commit_round(cluster) == 2
