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
from pullpush.server.coordinator.revocation_tags import tag_revocation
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


def read_revoked(cluster):
    with Client(cluster.config.path) as client:
        return wait_for_status(cluster, client, bool, "a coordinator leads").revoked


def revoke_worker_on_one_replica(cluster, lost_lists, witness=None):
    """Revokes worker 3, and leaves the revocation on the stopped replica-2 and in the server lists.

    The lists whose names match `lost_lists` are deleted. `witness` is a worker that connects after the revocation.
    """
    cluster.start_all()
    pause_run(cluster)
    cluster.wait_for_replicas()
    cluster.kill("replica-1")
    with Client(cluster.config.path) as client:
        client.revoke(3)
    if witness:
        cluster.start(witness)
        directory = cluster.directories[witness].path
        cluster.wait_until(lambda: any(directory.rglob("workers-*.servers")), f"{witness} stores the revocation")
    cluster.kill(*cluster.get_names(), *cluster.get_names("reader"))  # A reader keeps the revocation too.
    for path in cluster.config.path.parent.rglob(lost_lists):
        path.unlink()
    cluster.remove_disk("replica-0")
    cluster.processes["replica-0"].clear_volatile_state()
    for path in cluster.config.resolve_path("data").glob("log.sqlite*"):
        path.unlink()
    cluster.start("replica-0", "replica-1", *cluster.get_names("coordinator", "aggregator", "reader"))


def test_resume_keeps_a_revocation_that_only_the_absent_replica_holds(tmp_path):
    """SECURITY-8"""
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1, quorum=2) as cluster:
        revoke_worker_on_one_replica(cluster, lost_lists="*.servers")
        cluster.resume_run()
        assert read_revoked(cluster) == [3]


def forget_revocation(cluster):
    """Makes the operator's directory one of another machine."""
    (cluster.config.credentials_directory / "host-gpu-d0.revoked").unlink()
    cluster.config.document.save(cluster.config.path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SECURITY-8: no reachable process has the revocation")
def test_resume_keeps_a_revocation_that_no_remaining_host_has_heard_of(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1, quorum=2) as cluster:
        revoke_worker_on_one_replica(cluster, lost_lists="*.servers")
        forget_revocation(cluster)
        cluster.resume_run()
        assert read_revoked(cluster) == [3]


def test_worker_returns_a_revocation_that_all_servers_have_lost(tmp_path):
    """SECURITY-8. The quorum needs worker 0, which alone has heard of the revocation."""
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1, quorum=3) as cluster:
        revoke_worker_on_one_replica(cluster, lost_lists="host-*.servers", witness="worker-0")
        forget_revocation(cluster)
        cluster.resume_run()
        assert read_revoked(cluster) == []
        first_round = cluster.head_round + 1
        cluster.start("worker-0", "worker-1", "worker-3")
        cluster.wait_until(lambda: read_revoked(cluster) == [3], "the leader has the revocation")
        cluster.start("worker-2")
        cluster.wait_for_rounds(1)
        with Client(cluster.config.path) as client:
            assert 3 not in client.get_records(first_round, first_round)[0].contributors


def test_worker_cannot_forge_a_revocation(tmp_path):
    async def return_revocations(config):
        transport = Transport(config, find_worker_identity(config, 0))
        issued = tag_revocation(config, "gpu-d0")
        revocations = replace(issued, host="gpu-c0"), replace(issued, tag="é"), issued
        replies = [await transport.call("coordinator-0", routes.RETURN_REVOCATION, entry) for entry in revocations]
        await transport.close()
        return replies

    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1, quorum=2) as cluster:
        cluster.start_all()
        assert asyncio.run(return_revocations(cluster.config)) == [False, False, True]
        assert cluster.wait_until(lambda: read_revoked(cluster), "the leader has the revocation") == [3]


def test_leader_adopts_a_revocation_that_returns_with_a_replica(tmp_path):
    """SECURITY-8"""
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1, quorum=2) as cluster:
        revoke_worker_on_one_replica(cluster, lost_lists="*.servers")
        forget_revocation(cluster)
        cluster.resume_run()
        assert read_revoked(cluster) == []
        cluster.start("replica-2")
        cluster.wait_until(lambda: read_revoked(cluster) == [3], "the leader adopts the revocation")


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
