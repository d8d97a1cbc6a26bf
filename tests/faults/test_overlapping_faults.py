"""Faults that overlap a recovery, a sealed round or a server's absence."""

import asyncio
import socket

import psutil
import pytest
from msgspec.structs import replace

from harness.faults.cluster import FaultCluster
from harness.faults.cluster_files import remove_servers, replace_quorum
from harness.faults.server_changes import start_new_processes
from harness.faults.worker_changes import append_workers
from pullpush import Client
from pullpush.server.commit_log.sqlite import SqliteLog
from tests.faults.test_leader_state import pause_run, wait_for_status
from tests.faults.test_membership import wait_for_pause


@pytest.fixture
def cluster(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1, added_worker_count=4, quorum=2) as cluster:
        cluster.start_all()
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.config.path) as client:
        yield client


def test_recovering_leader_reports_the_runs_workers(cluster, client):
    """WRONG-124"""
    cluster.kill("worker-3")
    client.revoke(3)
    cluster.kill("coordinator-0", *cluster.get_names("replica"))
    cluster.give_cluster_file(replace_quorum(cluster.config.document, 1), "coordinator-0")
    cluster.start("coordinator-0")
    wait_for_pause(cluster, "replica-0: unreachable")
    cluster.wait_until(lambda: len(client.get_status().connected_workers) == 3, "three workers are reported")
    status = client.get_status()
    assert (status.head, status.revoked, status.quorum) == (None, [3], 2)


def test_uploads_of_workers_added_during_a_sealed_round_count(cluster, client):
    """HANG-139"""
    cluster.kill("aggregator-3")
    cluster.wait_for_rounds(2)
    cluster.stop_at_point("coordinator-0", "sealed")
    for name in cluster.get_names("replica"):  # They can still store a membership, but no aggregate.
        psutil.Process(cluster.processes[name].pid).rlimit(psutil.RLIMIT_FSIZE, (100_000, 100_000))
    cluster.start("coordinator-0")
    status = wait_for_status(cluster, client, lambda status: status.contribution_count == 4, "all workers deliver")
    names = append_workers(cluster, [1] * 4)
    wait_for_status(cluster, client, lambda status: status.worker_count == 8, "the leader admits the added workers")
    cluster.start("aggregator-3")
    start_new_processes(cluster, *names)
    wait_for_status(cluster, client, lambda status: status.contribution_count == 8, "the added workers deliver")
    assert client.get_head().round == status.head.round


def test_leader_copies_a_revocation_into_an_empty_log(cluster, client):
    """SECURITY-25"""
    pause_run(cluster)
    client.revoke(3)
    cluster.kill(*cluster.get_names())
    for path in cluster.config.resolve_path("data").glob("log.sqlite*"):
        path.unlink()
    cluster.start(*cluster.get_names("replica", "coordinator"))
    wait_for_status(cluster, client, bool, "a coordinator leads")
    assert asyncio.run(SqliteLog(cluster.config.resolve_path("data", "log.sqlite")).read_revoked()) == {"gpu-d0"}


def test_sealed_replica_change_ends_when_the_edit_is_reverted(cluster, client):
    """HANG-190"""
    pause_run(cluster)
    cluster.wait_for_replicas()
    document = cluster.config.document
    cluster.submit_edit(lambda _: replace_quorum(remove_servers(document, "replica-2"), 3))
    wait_for_status(cluster, client, lambda status: status.quorum == 3, "the leader adopts the edit")
    cluster.wait_until(lambda: len(client.get_membership().replicas) == 2, "the next round will change the replicas")
    cluster.processes["replica-1"].control.is_disk_full = True
    cluster.start(*cluster.get_names("worker"))
    wait_for_pause(cluster, "cannot write")
    cluster.kill("replica-1")
    cluster.submit_edit(lambda _: document)
    cluster.wait_for_rounds(3)
    assert len(client.get_head().membership.replicas) == 3


def test_leader_that_no_worker_reaches_yields_to_the_standby_that_they_reach(tmp_path):
    """HANG-193: in the workers' file, two coordinators have a port that refuses connections."""
    with FaultCluster(tmp_path, workers_per_site=1) as cluster, socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        servers = tuple(
            replace(spec, port=closed_socket.getsockname()[1], host=f"127.0.0.{int(name[-1]) + 1}", revision=1)
            if name in ("coordinator-0", "coordinator-1")
            else spec
            for name, spec in cluster.config.servers.items()
        )
        cluster.give_cluster_file(replace(cluster.config.document, servers=servers), *cluster.get_names("worker"))
        cluster.start(*set(cluster.processes) - {"coordinator-1", "coordinator-2"})
        assert cluster.get_leader() == "coordinator-0"
        cluster.start("coordinator-1", "coordinator-2")
        cluster.wait_for_rounds(3)
