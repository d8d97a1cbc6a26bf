"""A host with two of three replicas, as release 0.1.0 placed them on two hosts, confirms no write alone."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from pullpush import Client, UnavailableError, save_model
from pullpush.client.membership import read_provisional_membership
from pullpush.client.operations import _get_write_quorum
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol.replica_view import ReplicaSets
from pullpush.protocol.roster import Spare
from pullpush.server.replica.membership_register import read_register_state
from pullpush.transport.known_servers import KnownServers
from tests.cli.commands import wait_until
from tests.cli.test_etcd_member import TENSORS, check_run_continues, commit_round, read_head, remove_disk
from tests.cli.test_stale_servers import SPARE_HOST, read_status, save_variant


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster.create(tmp_path, RunSettings(rounds=100), worker_count=1, use_etcd=True) as cluster:
        servers = [
            replace(server, host=SPARE_HOST) if server.name == "replica-1" else server
            for server in cluster.config.document.servers
        ]
        cluster.config = save_variant(cluster, "cluster.toml", servers=tuple(servers))
        save_model(cluster.config.initial_model_path, TENSORS)
        cluster.start()
        assert commit_round(cluster) == 1
        yield cluster


def start_blocked_round(cluster):
    """Returns the thread of a worker whose round 2 waits for replica-1."""
    thread = threading.Thread(target=commit_round, args=(cluster,), daemon=True)
    thread.start()

    def is_paused():
        status = read_status(cluster)
        return status and status.state == "paused" and "waiting for replica-1 to store round 2" in status.reason

    wait_until(lambda: is_paused() or not thread.is_alive())
    with Client(cluster.config.path) as client:
        assert client.find_last_committed()[0].round == 1
    return thread


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_round_waits_for_the_other_host_and_survives_the_loss_of_the_first(cluster, is_disk_lost):
    """LOSS-27"""
    other = cluster.processes["replica-1"]
    other.send_signal(signal.SIGSTOP)
    thread = start_blocked_round(cluster)
    if is_disk_lost:
        remove_disk(cluster, other.name)
        other.start()
    else:
        other.send_signal(signal.SIGCONT)
    wait_until(lambda: not thread.is_alive())
    head = read_head(cluster)
    assert head.round == 2
    for name in ("replica-0", "replica-2"):
        remove_disk(cluster, name)
    cluster.start()
    check_run_continues(cluster, head)


def test_change_and_revocation_wait_for_the_other_host(cluster):
    """LOSS-1002"""

    def is_revoked_on(name):
        accepted = read_register_state(cluster.config.get_data_directory(name)).accepted
        return accepted.membership.roster.revoked_hosts == ("spare",)

    with Client(cluster.config.path, timeout_seconds=180) as client, ThreadPoolExecutor() as pool:
        first = client.change_membership(
            lambda old: replace(old, roster=replace(old.roster, spares=(Spare(host="spare"),)))
        )
        cluster.processes["replica-1"].kill()
        with Client(cluster.config.path, timeout_seconds=0) as other, pytest.raises(UnavailableError):
            other.change_membership(lambda old: replace(old, pacing=replace(old.pacing, deadline_seconds=7.0)))
        future = pool.submit(client.revoke, "spare")
        wait_until(lambda: is_revoked_on("replica-0") and is_revoked_on("replica-2"))
        with Client(cluster.config.path, timeout_seconds=180) as other:
            transport = other._reader.get_transport()
            served = other._reader.run_read(lambda _: read_provisional_membership(transport), refresh=False)
            was_confirmed = future.done()
        cluster.processes["replica-1"].start()
        future.result()
        assert (served, was_confirmed) == (first, False)
        assert is_revoked_on("replica-1")


def test_resume_gives_up_nothing_while_no_round_could_reach_a_second_host(cluster):
    """WRONG-131"""
    head = read_head(cluster)
    cluster.processes["replica-1"].kill()
    with Client(cluster.config.path, timeout_seconds=3) as client:
        with pytest.raises(UnavailableError, match="start replica-1"):
            client.resume(1)
        assert not any(status and status.resumption.generation for status in client.get_replica_statuses().values())
    cluster.processes["replica-1"].start()
    check_run_continues(cluster, head)


def test_version_that_the_file_has_superseded_does_not_let_one_host_resume(tmp_path):
    """LOSS-1300. The only recorded version has all replicas on one host, and the client has learned no list yet."""
    with LocalCluster.create(tmp_path, RunSettings(rounds=100), worker_count=1, use_etcd=True) as cluster:
        specs = cluster.config.document.servers
        servers = tuple(replace(spec, host=SPARE_HOST) if spec.name == "replica-1" else spec for spec in specs)
        config = save_variant(cluster, "cluster.toml", servers=servers)
    transport = SimpleNamespace(config=config, known_servers=KnownServers(config, "operator"))
    assert transport.known_servers.has_pending_version
    view = SimpleNamespace(replica_sets=ReplicaSets.from_record(None, config))
    assert _get_write_quorum(transport, view).list_required_peers(["replica-0", "replica-2"]) == ["replica-1"]


def test_host_with_most_replicas_does_not_name_the_head_alone(cluster):
    """WRONG-1131. Its processes see the same if it is cut off, and its replacement commits with the other host."""
    head = read_head(cluster)
    cluster.processes["replica-1"].kill()
    with Client(cluster.config.path, timeout_seconds=60) as client:
        assert client.find_last_committed() == (head, False)
        assert client.get_records(1, 1) == [head]
        assert client.get_status().head is None
    with Client(cluster.config.path, timeout_seconds=1) as client:
        for read in (client.get_head, client.get_membership, lambda: client.change_membership(lambda old: old)):
            with pytest.raises(UnavailableError):
                read()
    remove_disk(cluster, "replica-1")
    cluster.processes["replica-1"].start()
    assert read_head(cluster) == head
    with Client(cluster.config.path, timeout_seconds=60) as client:
        assert client.get_membership().servers == head.membership.servers
