"""`init` changes the membership of a started run, and every process learns the result from the servers."""

import contextlib
import json
import resource
import shutil
import signal
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush import ArrayWorker, Client, ConfigError
from pullpush.client.membership import swap_membership
from pullpush.config import Config, RunSettings, ServerSpec
from pullpush.errors import RefusedError
from pullpush.launcher.deploy import file_submission
from pullpush.launcher.deploy.file_submission import record_cluster_file, submit_cluster_file
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.launcher.local.ports import PortReservations
from pullpush.protocol import routes
from pullpush.protocol.membership import AcceptedMembership, Ballot
from pullpush.protocol.messages import CommitRequest, MembershipChange
from pullpush.server.replica.membership_register import MembershipRegister, read_register_state
from pullpush.transport.credentials import OPERATOR
from pullpush.transport.known_servers import KnownServers
from tests.cli.commands import run_pullpush, wait_until
from tests.cli.test_etcd_identity import call_server, kill_roles
from tests.cli.test_etcd_member import TENSORS, commit_round, remove_disk, start_all_except
from tests.cli.test_former_hosts import (
    commit_on_every_replica,
    create_deployment,
    edit_servers,
    get_bundle,
    rename_hosts,
)
from tests.cli.test_missing_data_directory import start_server
from tests.cli.test_same_name_machines import call_server as call_server_as
from tests.cli.test_stale_servers import save_variant, start_variant, wait_for_leader
from tests.cli.test_unlisted_rounds import start_bundle


@pytest.fixture
def cluster(tmp_path):
    """It is paused, since none of its workers runs."""
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=9, quorum=3), worker_count=4) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.config.path, timeout_seconds=180) as client:
        client.get_membership()
        yield client


def set_quorum(client, quorum):
    return client.change_membership(lambda membership: replace(membership, quorum=quorum))


def edit_run(path, **settings):
    document = Config.load(path).document
    replace(document, run=replace(document.run, **settings)).save(path)


def read_files(directory):
    return {
        path: path.read_bytes()
        for path in directory.rglob("*")
        if path.is_file() and "data" not in path.parts and path.suffix != ".servers"
    }


def test_swap_from_an_outdated_version_or_with_an_invalid_quorum_changes_nothing(client):
    first = client.get_membership()
    second = set_quorum(client, 2)
    assert second.version == first.version + 1
    with pytest.raises(RefusedError, match=f"expected {first.version}"):
        client._reader.run_coroutine(
            swap_membership(client._reader.get_transport(), MembershipChange(first.version, replace(first, quorum=4)))
        )
    with pytest.raises(ConfigError, match="exceeds the 4 workers"):
        set_quorum(client, 5)
    with pytest.raises(ConfigError, match="listed_hosts has 5 hosts"):  # HANG-1001
        hosts = (*second.roster.listed_hosts, "added")
        client.change_membership(lambda old: replace(old, roster=replace(old.roster, listed_hosts=hosts)))
    assert client.get_membership() == second


def test_revocation_and_edit_by_hand_leave_the_connected_workers_their_quorum(cluster, client):
    """HANG-1005"""
    with contextlib.ExitStack() as stack:
        for index in range(3):
            stack.enter_context(ArrayWorker(TENSORS, cluster.config.path, index=index)).begin_round()
        wait_until(lambda: sum(client.get_status().connected_workers.values()) == 3)
        with pytest.raises(ConfigError, match="would pause the run"):
            client.revoke(0)
        edit_run(cluster.config.path, quorum=4)
        wait_until(lambda: client.get_status().membership_problem or client.get_status().quorum == 4)
        assert "would pause the run" in (client.get_status().membership_problem or "")
        assert client.revoke(3) == {"worker-3": [3]}


def test_revocation_counts_a_drain_that_is_being_written(cluster, client):
    """HANG-1135"""
    peers = [cluster.processes[name] for name in ("replica-1", "replica-2")]
    directory = cluster.config.get_data_directory("replica-0")
    with Client(cluster.config.path, timeout_seconds=180) as other, ThreadPoolExecutor() as pool:
        for process in peers:
            resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        try:
            drain = pool.submit(other.drain, 0)
            wait_until(lambda: read_register_state(directory).accepted.membership.roster.drained_indices)
            with pytest.raises(RefusedError, match="2 workers would remain"):
                call_server_as(cluster.config, OPERATOR, "coordinator-0", routes.REVOKE, {"worker-1"})
        finally:
            for process in peers:
                resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        drain.result()
    assert client.get_revocations() == set()


def test_removal_of_most_etcd_members_without_a_leader_is_applied(tmp_path):
    """HANG-1134"""
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=9), use_etcd=True) as cluster:
        record_cluster_file(cluster.config)
        commit_round(cluster)
        cluster.stop()
        removed_names = "etcd-1", "etcd-2"
        servers = tuple(spec for spec in cluster.config.document.servers if spec.name not in removed_names)
        submit_cluster_file(save_variant(cluster, "cluster.toml", servers=servers))
        start_all_except(cluster, *removed_names)
        with Client(cluster.config.path, timeout_seconds=180) as client:
            assert [spec.name for spec in client.get_membership().servers if spec.role == "etcd"] == ["etcd-0"]


def test_repeated_init_accepts_a_move_that_is_in_force(cluster, client):
    """OTHER-1001. No leader can commit the move, and the ready replicas need the moved one for their majority."""
    cluster.stop()
    with contextlib.closing(PortReservations()) as ports:
        servers = [
            replace(spec, port=ports.allocate_port()) if spec.name == "replica-0" else spec
            for spec in cluster.config.document.servers
        ]
        config = save_variant(cluster, "cluster.toml", servers=tuple(servers))
        submit_cluster_file(config)
        for name in ("replica-0", "replica-1", "replica-2"):
            cluster.processes[name].start()
        with Client(config.path, timeout_seconds=180) as reader:
            wait_until(lambda: all(status and status.is_ready for status in reader.get_replica_statuses().values()))
        cluster.processes["replica-2"].kill()
        with mock.patch.object(file_submission, "_LEADER_TIMEOUT_SECONDS", 0):
            assert submit_cluster_file(config).membership is None


@pytest.mark.parametrize("lost_name", ["replica-0", "replica-1"])
def test_change_during_a_pause_survives_the_loss_of_the_log_and_of_one_disk(cluster, client, lost_name):
    cluster.processes["replica-2"].kill()
    changed = set_quorum(client, 2)
    cluster.stop()
    remove_disk(cluster, lost_name)
    for path in cluster.config.resolve_path("data").glob("log.sqlite*"):
        path.unlink()
    cluster.start()
    assert client.get_membership() == changed
    assert client.get_head().round == 0


@pytest.mark.parametrize("is_superseded", [False, True])
def test_value_that_a_leader_left_on_one_replica_never_displaces_what_its_successor_served(
    cluster, client, is_superseded
):
    membership = client.get_membership()
    cluster.processes["coordinator-0"].kill()
    ballot = call_server(cluster, "replica-0", routes.REPLICA_STATUS).promised
    cluster.processes["replica-0"].kill()
    register = MembershipRegister(cluster.config.get_data_directory("replica-0"))
    orphan = AcceptedMembership(0, ballot, replace(membership, quorum=1, version=membership.version + 1))
    register.store_state(replace(register.state, accepted=orphan))
    cluster.processes["coordinator-0"].start()
    expected = set_quorum(client, 4) if is_superseded else client.get_membership()
    cluster.stop()
    cluster.start()
    assert client.get_membership() == expected


def test_replica_refuses_a_membership_and_a_record_from_an_earlier_leader(cluster, client):
    membership, head = client.get_membership(), client.get_head()
    status = wait_until(
        lambda: (status := call_server(cluster, "replica-0", routes.REPLICA_STATUS)).accepted and status
    )
    kill_roles(cluster, "coordinator")
    call_server(cluster, "replica-0", routes.PROMISE, Ballot(status.promised.counter + 1, 1, 0))
    late = AcceptedMembership(0, status.promised, replace(membership, quorum=1, version=membership.version + 1))
    for route, message in (
        (routes.SET_MEMBERSHIP, late),
        (routes.COMMIT, CommitRequest(head, status.log_id, status.promised)),
    ):
        with pytest.raises(RefusedError, match="has taken over"):
            call_server(cluster, "replica-0", route, message)


def test_edit_by_hand_of_a_stopped_local_run_applies_before_the_first_round(cluster, client):
    cluster.stop()
    finish_by = datetime.now(UTC) + timedelta(hours=1)
    edit_run(cluster.config.path, quorum=2, finish_by=finish_by)
    start_all_except(cluster)
    membership = client.get_membership()
    assert (membership.quorum, membership.pacing.finish_by) == (2, finish_by)


def test_init_waits_out_a_failover(cluster, client):
    cluster.processes["coordinator-0"].send_signal(signal.SIGSTOP)
    edit_run(cluster.config.path, quorum=4)
    timer = threading.Timer(4, cluster.processes["coordinator-0"].send_signal, [signal.SIGCONT])
    timer.start()
    assert "The run has applied this file" in run_pullpush("init", cluster.config.path).stdout
    timer.join()
    assert client.get_membership().quorum == 4


def test_init_applies_an_edit_at_once_or_through_the_bundles_and_refuses_an_invalid_one(tmp_path):
    with create_deployment(tmp_path, "127.0.0.2") as path:
        host_directory = shutil.copytree(get_bundle(path, 2), tmp_path / "host")
        with start_bundle(host_directory), Client(path, timeout_seconds=180) as client:
            client.get_membership()
            edit_run(path, deadline_seconds=7.0)
            assert "The run has applied this file" in run_pullpush("init", path).stdout
            membership = client.get_membership()
            assert membership.pacing.deadline_seconds == 7

            valid_text = path.read_text()
            path.write_text(valid_text.replace("127.0.0.2", "127.0.0.3"))
            files = read_files(path.parent)
            assert "no majority" in run_pullpush("init", path, expected_code=2).stderr
            assert read_files(path.parent) == files
            assert client.get_membership() == membership
            path.write_text(valid_text.replace("rounds = 9", "rounds = 50"))
            assert "the run started with 9" in run_pullpush("init", path, expected_code=2).stderr
            path.write_text(valid_text)
            assert read_files(path.parent) == files | {path: valid_text.encode()}

            edit_run(host_directory / "cluster.toml", deadline_seconds=1.0)
            wait_until(lambda: "has an edit that is ignored" in (client.get_status().membership_problem or ""))
            assert client.get_membership() == membership
        edit_run(path, deadline_seconds=9.0)
        assert "No leader answered" in run_pullpush("init", path).stdout
        shutil.copytree(get_bundle(path, 2), host_directory, dirs_exist_ok=True)
        with start_bundle(host_directory), Client(path, timeout_seconds=180) as client:
            assert client.get_membership().pacing.deadline_seconds == 9


def test_worker_and_reader_follow_the_replacement_of_every_server_host(tmp_path, monkeypatch):
    def train_round(worker):
        number = worker.begin_round().number
        worker.parameters += 1
        assert worker.finish_round(500, 1.0).is_included
        return number

    def wait_for_servers(host_numbers):
        hosts = {f"127.0.0.{number}" for number in host_numbers}
        wait_until(lambda: reader.get_head() and {spec.host for spec in reader.config.servers.values()} == hosts)
        run_pullpush("check", path, "--wait-seconds", 180)

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    with create_deployment(tmp_path, "127.0.0.2,127.0.0.3,127.0.0.4") as path, contextlib.ExitStack() as stack:
        worker_file = shutil.copytree(path.parent / "bundles/gpu", tmp_path / "gpu") / "cluster.toml"
        reader_file = shutil.copytree(path.parent, tmp_path / "reader") / "cluster.toml"
        bundle_files = read_files(worker_file.parent)
        hosts = {}

        def start_host(number):
            hosts[number] = stack.enter_context(contextlib.ExitStack())
            directory = shutil.copytree(get_bundle(path, number), tmp_path / f"host-{number}")
            hosts[number].enter_context(start_bundle(directory))

        for number in (2, 3, 4):
            start_host(number)
        with ArrayWorker(TENSORS, worker_file, index=0) as worker, Client(reader_file, timeout_seconds=180) as reader:
            for number in (2, 3, 4):
                train_round(worker)
                wait_for_servers(hosts)
                hosts.pop(number).close()
                shutil.rmtree(tmp_path / f"host-{number}")
                rename_hosts(path, f"127.0.0.{number}", f"127.0.0.{number + 3}")
                start_host(number + 3)
            wait_for_servers(hosts)
            assert train_round(worker) == 4
        assert read_files(worker_file.parent) == bundle_files
        with ArrayWorker(TENSORS, worker_file, index=0) as worker, Client(reader_file, timeout_seconds=180) as reader:
            assert train_round(worker) == 5
            assert len(list(reader.verify())) == 6


def test_run_that_started_with_etcd_grows_from_one_host_to_three(tmp_path):
    def add_host(number, roles):
        """Also gives the host the replica with the same index as its new servers."""
        host, index = f"127.0.0.{number}", number - 2
        document = Config.load(path).document
        servers = [replace(spec, host=host) if spec.name == f"replica-{index}" else spec for spec in document.servers]
        for role in roles:
            address = {"port": ports.allocate_port(), "peer_port": ports.allocate_port() if role == "etcd" else None}
            servers.append(ServerSpec(name=f"{role}-{index}", role=role, site="a", host=host, **address))
        replace(document, servers=tuple(servers)).save(path)
        run_pullpush("init", path)
        host_stack = stack.enter_context(contextlib.ExitStack())
        host_stack.enter_context(start_bundle(shutil.copytree(get_bundle(path, number), tmp_path / f"host-{number}")))
        run_pullpush("check", path, "--wait-seconds", 180)
        return host_stack

    with create_deployment(tmp_path, "127.0.0.2") as path, contextlib.ExitStack() as stack:
        ports = stack.enter_context(contextlib.closing(PortReservations()))
        client = stack.enter_context(Client(path, timeout_seconds=180))
        first_host = add_host(2, ["etcd"])
        head = commit_on_every_replica(path, client)
        for number in (3, 4):
            add_host(number, ["aggregator", "coordinator", "etcd"])
        first_host.close()
        assert commit_round(SimpleNamespace(config=Config.load(path))) == 2
        assert list(client.verify())[1] == head


def test_operator_with_a_file_from_before_a_move_finds_the_leader_through_a_standby(tmp_path):
    with start_array_cluster(tmp_path / "run", TENSORS, RunSettings(rounds=9), use_etcd=True) as cluster:
        path = cluster.config.path
        old_files = []
        for name in ("first", "second"):
            shutil.copytree(path.with_name("credentials"), tmp_path / name / "credentials")
            old_files.append(shutil.copy(path, tmp_path / name))
        commit_round(cluster)
        kill_roles(cluster, "coordinator")
        moved = replace(cluster.config.servers["coordinator-0"], port=cluster._ports.allocate_port())
        cluster.config = save_variant(
            cluster, path.name, servers=tuple((cluster.config.servers | {moved.name: moved}).values())
        )
        record_cluster_file(cluster.config)
        cluster.processes[moved.name].start()
        wait_for_leader(cluster, lambda status: status.head)
        cluster.start()
        with Client(old_files[0]) as client:
            assert client.get_status().leader == moved.name
        assert all(json.loads(run_pullpush("status", old_files[1], "--json").stdout)["servers"].values())


def test_run_goes_on_with_a_moved_aggregator_whose_former_process_lives(tmp_path):
    with (
        start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=9)) as cluster,
        ArrayWorker(TENSORS, cluster.config.path, index=0) as worker,
    ):
        worker.begin_round()
        assert worker.finish_round(500, 1.0).is_included
        moved = replace(cluster.config.servers["aggregator-0"], port=cluster._ports.allocate_port())
        config = save_variant(
            cluster, "moved.toml", servers=tuple((cluster.config.servers | {moved.name: moved}).values())
        )
        start_variant(cluster, config, moved.name)
        assert submit_cluster_file(config).membership
        worker.begin_round()
        assert worker.finish_round(500, 1.0).is_included


def test_run_with_new_credentials_takes_the_addresses_and_the_edits_of_its_file(cluster, client, tmp_path):
    """As for a batch job whose keys were on a node of its first allocation."""
    cluster.stop()
    shutil.rmtree(tmp_path / "credentials")
    edit_run(cluster.config.path, quorum=2)
    edit_servers(cluster.config.path, lambda spec: replace(spec, host="127.0.0.2"))
    with start_server(cluster.config.path), Client(cluster.config.path, timeout_seconds=180) as new_client:
        membership = new_client.get_membership()
    assert ({spec.host for spec in membership.servers}, membership.quorum) == ({"127.0.0.2"}, 2)


def test_worker_of_a_local_run_follows_ports_that_changed_while_it_was_stopped(tmp_path):
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=9)) as cluster:
        commit_round(cluster)
        server_list = call_server(cluster, "coordinator-0", routes.SERVERS)
        KnownServers(cluster.config, "worker").learn_list(replace(server_list, finish_by=datetime.now(UTC)))
    with (
        socket.create_server(cluster.config.servers["coordinator-0"].address[:2]),
        LocalCluster.resume(cluster.config) as resumed,
    ):
        assert resumed.config.servers != cluster.config.servers
        resumed.start()
        assert commit_round(resumed) == 2
