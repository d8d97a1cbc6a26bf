"""Processes whose disks or cluster files are from before a change of the servers."""

import time

import pytest

from harness.faults.checker import find_violations
from harness.faults.cluster import FaultCluster
from harness.faults.cluster_files import add_servers, remove_servers
from harness.faults.history import StatusRead
from harness.faults.lost_state import lose_disks
from harness.faults.server_changes import add_replicas, start_new_processes, wait_for_replica_set
from pullpush import Client, UnavailableError
from pullpush.launcher.deploy.leader_probe import is_worker_needed
from pullpush.transport.credentials import find_worker_identity

OBSERVATION_SECONDS = 6


def wait_for_problem(cluster, name, text):
    with Client(cluster.config.path) as client:

        def has_problem():
            status = client.get_replica_statuses()[name]
            return status and not status.is_ready and text in (status.problem or "")

        cluster.wait_until(has_problem, f"{name} reports {text!r}")


def test_reader_whose_file_lists_one_stopped_replica_gets_no_old_head(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.start_all()
        cluster.kill("replica-0")
        cluster.wait_for_rounds(4)
        path = cluster.config.resolve_path("edited.toml")
        remove_servers(cluster.config.document, "replica-1", "replica-2").save(path)
        with Client(path, timeout_seconds=0) as client, pytest.raises(UnavailableError, match="minority"):
            client.get_head()


def test_disks_from_before_an_addition_wait_for_the_added_replicas(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.start_all()
        restored = cluster.get_names("replica", "etcd")
        cluster.back_up_disks(*restored)
        added = add_replicas(cluster, "d", "a")
        cluster.wait_until_healthy()
        cluster.kill(*cluster.get_names())
        lose_disks(cluster, "old", *restored)
        cluster.start(*set(cluster.get_names()) - set(added))
        time.sleep(OBSERVATION_SECONDS)
        wait_for_problem(cluster, "replica-0", f"waiting for {', '.join(added)}")
        wait_for_problem(cluster, "replica-0", "was added after the newest round here")
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


def test_empty_replica_whose_file_lists_only_itself_proves_nothing(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.start_all()
        cluster.pause("replica-1")
        cluster.wait_for_rounds(4)
        cluster.kill("replica-0", "replica-2", *cluster.get_names("etcd", "coordinator", "aggregator"))
        cluster.remove_disk("replica-0")
        cluster.give_cluster_file(remove_servers(cluster.config.document, "replica-1", "replica-2"), "replica-0")
        cluster.start("replica-0", "replica-1")
        time.sleep(3)
        cluster.restore_cluster_file("replica-0")
        wait_for_problem(cluster, "replica-0", "waiting for replica-2")
        time.sleep(3)
        assert "check_order" not in find_violations(cluster.collect_evidence())


def test_restart_during_a_replacement_waits_for_the_old_replica(tmp_path):
    with FaultCluster(tmp_path) as cluster:
        cluster.start_all()
        added = cluster.create_replica("c")
        cluster.kill(*cluster.get_names())
        cluster.submit_edit(lambda document: add_servers(remove_servers(document, "replica-2"), added), may_fail=True)
        names = set(cluster.get_names()) - {"replica-2"}
        cluster.copy_bundles(*names)
        cluster.start(*names)
        start_new_processes(cluster, added.name)
        wait_for_problem(cluster, "replica-0", "waiting for replica-2")
        cluster.start("replica-2")
        wait_for_replica_set(cluster)
        assert find_violations(cluster.collect_evidence()) == {}


def test_launcher_asks_the_leader_without_disturbing_a_running_worker(tmp_path):
    with FaultCluster(tmp_path, workers_per_site=1) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        identity = find_worker_identity(cluster.config, 0)
        assert all(is_worker_needed(cluster.config.path, identity) for _ in range(10))
        cluster.wait_for_contribution("worker-0")
        client.revoke(0)
        assert not any(is_worker_needed(cluster.config.path, identity) for _ in range(10))


def test_reader_of_stopped_replicas_finds_rounds_on_replicas_that_were_added_after_its_start(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        add_replicas(cluster, "d", "a")
        cluster.kill("replica-0", "replica-1")
        cluster.wait_for_rounds(3)
        cluster.kill(*cluster.get_names("worker"))
        cluster.wait_for_event(StatusRead, lambda status: status.state == "paused", "the run pauses")
        head = client.get_head()
        cluster.kill(*cluster.processes)
        with pytest.raises(UnavailableError, match=f"ends at round {head.round},"):
            client.get_head()
        assert client.get_records(head.round, head.round) == [head]
