"""What a leader has put in force or has exposed holds across its pauses, its successors and `resume`."""

import asyncio
import contextlib

import numpy as np
import pytest
from msgspec.structs import replace

from harness.faults import defects
from harness.faults.cluster import FaultCluster
from harness.faults.cluster_files import replace_quorum
from harness.faults.history import StatusRead
from pullpush import Client, UnavailableError, save_model
from pullpush.protocol import routes
from pullpush.storage.model_file import load_model
from pullpush.transport.client import Transport
from pullpush.transport.credentials import find_worker_identity


def wait_for_status(cluster, client, predicate, description):
    def find_status():
        with contextlib.suppress(UnavailableError):
            status = client.get_status()
            return status.head and predicate(status) and status

    return cluster.wait_until(find_status, description)


def pause_run(cluster):
    cluster.kill(*cluster.get_names("worker"))
    cluster.wait_for_event(StatusRead, lambda status: status.state == "paused", "the run pauses")


def test_raised_quorum_survives_the_loss_of_a_host_that_had_the_new_file(tmp_path):
    """WRONG-42"""
    with (
        FaultCluster(tmp_path, use_etcd=False, workers_per_site=1, quorum=2) as cluster,
        Client(cluster.config.path) as client,
    ):
        cluster.start_all()
        pause_run(cluster)
        cluster.kill("replica-2")
        cluster.submit_edit(lambda document: replace_quorum(document, 4))
        wait_for_status(cluster, client, lambda status: status.quorum == 4, "the new quorum is in force")
        cluster.start("replica-2")
        cluster.wait_for_replicas()
        cluster.kill("replica-0", "coordinator-0")
        cluster.start("coordinator-0")
        assert wait_for_status(cluster, client, bool, "a successor leads").quorum == 4
        cluster.start(*cluster.get_names("worker"))
        cluster.wait_for_rounds(2)
        assert client.get_head().quorum == 4


def revoke_worker_on_one_replica(cluster, client):
    """Returns with worker 3 revoked, all processes stopped, and the revocation on replica-2 alone."""
    cluster.start_all()
    pause_run(cluster)
    cluster.wait_for_replicas()
    cluster.kill("replica-1")
    client.revoke(3)
    cluster.kill(*cluster.get_names())
    cluster.remove_disk("replica-0")
    cluster.processes["replica-0"].clear_volatile_state()
    for path in cluster.config.resolve_path("data").glob("log.sqlite*"):
        path.unlink()
    cluster.start("replica-0", "replica-1", *cluster.get_names("coordinator", "aggregator"))


def test_resume_keeps_a_revocation_that_only_the_absent_replica_holds(tmp_path):
    """SECURITY-8"""
    with (
        FaultCluster(tmp_path, use_etcd=False, workers_per_site=1, quorum=2) as cluster,
        Client(cluster.config.path) as client,
    ):
        revoke_worker_on_one_replica(cluster, client)
        cluster.resume_run()
        assert wait_for_status(cluster, client, bool, "a coordinator leads").revoked == [3]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SECURITY-8: no reachable process has the revocation")
def test_resume_keeps_a_revocation_from_another_machine(tmp_path):
    with (
        FaultCluster(tmp_path, use_etcd=False, workers_per_site=1, quorum=2) as cluster,
        Client(cluster.config.path) as client,
    ):
        revoke_worker_on_one_replica(cluster, client)
        (cluster.config.credentials_directory / "host-gpu-d0.revoked").unlink()
        cluster.config.document.save(cluster.config.path)
        cluster.resume_run()
        assert wait_for_status(cluster, client, bool, "a coordinator leads").revoked == [3]


def test_leader_adopts_a_revocation_that_returns_with_a_replica(tmp_path):
    """SECURITY-8"""
    with (
        FaultCluster(tmp_path, use_etcd=False, workers_per_site=1, quorum=2) as cluster,
        Client(cluster.config.path) as client,
    ):
        revoke_worker_on_one_replica(cluster, client)
        (cluster.config.credentials_directory / "host-gpu-d0.revoked").unlink()  # As on another operator's machine.
        cluster.config.document.save(cluster.config.path)
        cluster.resume_run()
        assert wait_for_status(cluster, client, bool, "a coordinator leads").revoked == []
        cluster.start("replica-2")
        wait_for_status(cluster, client, lambda status: status.revoked == [3], "the leader adopts the revocation")


async def join_run(config):
    transport = Transport(config, find_worker_identity(config, 0))
    try:
        while True:
            with contextlib.suppress(UnavailableError):
                return await transport.call("coordinator-0", routes.JOIN, None)
    finally:
        await transport.close()


def test_leader_inside_a_commit_reports_no_round_behind_the_head(tmp_path):
    """WRONG-43"""
    options = {"use_etcd": False, "workers_per_site": 1, "defects": [defects.delay_announcement]}
    with FaultCluster(tmp_path, **options) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        cluster.kill("worker-0")
        for _ in range(3):
            head = next(client.follow_commits(client.get_head().round + 1))
            assert wait_for_status(cluster, client, bool, "the status has a head").head.round >= head.round
            head = next(client.follow_commits(client.get_head().round + 1))
            assert asyncio.run(join_run(cluster.config)).commits[-1].round >= head.round


def test_status_stops_naming_a_replica_that_returns_during_a_pause(tmp_path):
    """WRONG-46"""
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        cluster.kill("replica-2")
        cluster.wait_for_rounds(2)
        pause_run(cluster)
        wait_for_status(cluster, client, lambda status: status.unreachable_servers == ["replica-2"], "it is named")
        cluster.start("replica-2")
        wait_for_status(cluster, client, lambda status: not status.unreachable_servers, "it is no longer named")


def test_coordinator_with_a_damaged_initial_model_leaves_the_lead(tmp_path):
    """HANG-55"""
    with FaultCluster(tmp_path, workers_per_site=1) as cluster, Client(cluster.config.path) as client:
        tensors, specs = load_model(cluster.config.initial_model_path)
        damaged = {name: np.array(array) for name, array in tensors.items()}
        next(iter(damaged.values())).flat[0] += 1
        damaged_path = tmp_path / "damaged.safetensors"
        save_model(damaged_path, damaged, specs)
        document = cluster.config.document
        run = replace(document.run, initial_model=str(damaged_path))
        cluster.give_cluster_file(replace(document, run=run), "coordinator-0")
        cluster.start(*(name for name in cluster.processes if name not in ("coordinator-1", "coordinator-2")))
        cluster.wait_for_event(StatusRead, lambda status: "differs" in status.reason, "the replicas refuse round 0")
        cluster.start("coordinator-1")
        cluster.wait_for_rounds(2)
        assert client.get_status().leader == "coordinator-1"
