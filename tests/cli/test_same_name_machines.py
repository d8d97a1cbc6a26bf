"""LOSS-1001 and WRONG-1001: two machines under one server's name never both count. SECURITY-1002."""

import asyncio
import contextlib
import re
import shutil
import signal
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush import Client, save_model
from pullpush.concurrency import LoopThread, race
from pullpush.config import Config, RunSettings
from pullpush.errors import RefusedError, UnavailableError
from pullpush.launcher.deploy.bundles import list_server_credentials
from pullpush.launcher.etcd.gateway import EtcdGateway
from pullpush.launcher.etcd.start_condition import check_replicas_reach, read_replica_view
from pullpush.launcher.etcd.succession import read_member_views
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.launcher.topology import create_server_process
from pullpush.protocol import routes
from pullpush.protocol.messages import Acknowledgement, ReplicaStatus
from pullpush.protocol.name_claims import NameClaim, create_claim, merge_claims
from pullpush.protocol.replica_view import ReplicaSets, ReplicaView
from pullpush.protocol.server_list import ServerList
from pullpush.server.coordinator.replica_group import ReplicaGroup
from pullpush.server.instance_lookup import check_reached_instance
from pullpush.server.replica.readiness_proofs import can_confirm_claim
from pullpush.transport.client import Transport
from pullpush.transport.credentials import OPERATOR, Identity
from tests.cli.commands import wait_until
from tests.cli.test_etcd_member import (
    TENSORS,
    check_rejoined_as_learner,
    cluster,  # noqa: F401
    commit_round,
    find_follower,
    read_log,
    wait_for_message,
)
from tests.cli.test_stale_servers import SPARE_HOST, save_variant

# ruff: noqa: F811

OLD_CLAIM, NEW_CLAIM = NameClaim("replica-0", 0, 1, "z"), NameClaim("replica-0", 0, 2, "a")
OLD_HOST, NEW_HOST = "127.0.0.2", "127.0.0.3"


class PortForwarder:
    """Stands for a name lookup: forwards a port of 127.0.0.1 to the same port of the selected host."""

    def __init__(self, port, host):
        self._port, self._host = port, host
        self._tasks = set()
        self._thread = LoopThread()
        self._listener = self._thread.run(asyncio.start_server(self._forward_connection, "127.0.0.1", port))

    def select_host(self, host):
        async def close_connections():
            self._host = host
            for task in self._tasks:
                task.cancel()

        self._thread.run(close_connections())

    def close(self):
        async def close_listener():
            self._listener.close()

        self._thread.close(close_listener)

    async def _forward_connection(self, reader, writer):
        async def forward_chunks(source, target):
            while chunk := await source.read(65536):
                target.write(chunk)

        self._tasks.add(asyncio.current_task())
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            host_reader, host_writer = await asyncio.open_connection(self._host, self._port)
            with contextlib.closing(host_writer):
                await race(forward_chunks(reader, host_writer), forward_chunks(host_reader, writer))


def start_machine(cluster, name, listen_host):
    """Starts server `name` under a new launcher and with a data directory of its own, both named `listen_host`."""
    document = cluster.config.document
    servers = tuple(replace(spec, listen_host=listen_host) if spec.name == name else spec for spec in document.servers)
    path = cluster.config.path.with_name(f"{listen_host}.toml")
    replace(document, servers=servers, run=replace(document.run, data_directory=listen_host)).save(path)
    if not (directory := cluster.config.resolve_path(listen_host)).exists():
        directory.mkdir()
        (directory / "log.sqlite").symlink_to(cluster.config.get_data_directory("log.sqlite"))
    process = create_server_process(Config.load(path), name, path.with_suffix(".log"))
    cluster.processes[listen_host] = process
    process.start()


def call_server(config, identity, name, route, message=None):
    async def send_request():
        transport = Transport(config, identity)
        try:
            return await transport.call(name, route, message, idle_seconds=30)
        finally:
            await transport.close()

    return asyncio.run(send_request())


def wait_for_status(cluster, name, predicate):
    def has_status():
        with contextlib.suppress(UnavailableError):
            return predicate(call_server(cluster.config, OPERATOR, name, routes.REPLICA_STATUS))

    wait_until(has_status)


def send_signal(cluster, number, *names):
    for name in names:
        cluster.processes[name].send_signal(number)


@pytest.fixture
def forwarded_cluster(tmp_path):
    """Yields a cluster whose replica-0 is on OLD_HOST, and the forwarder that leads there."""
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=100)) as cluster:
        cluster.processes["replica-0"].kill()
        with contextlib.closing(PortForwarder(cluster.config.servers["replica-0"].port, OLD_HOST)) as forwarder:
            start_machine(cluster, "replica-0", OLD_HOST)
            commit_round(cluster)
            wait_for_status(cluster, "replica-0", lambda status: status.is_ready and status.head_round == 1)
            yield cluster, forwarder


def test_replaced_machine_and_a_lagging_peer_serve_no_old_head(forwarded_cluster):
    """The new machine has a copy of the old one's disk, so nothing on a disk can tell them apart."""
    cluster, forwarder = forwarded_cluster
    send_signal(cluster, signal.SIGSTOP, OLD_HOST)
    shutil.copytree(cluster.config.resolve_path(OLD_HOST), cluster.config.resolve_path(NEW_HOST), symlinks=True)
    forwarder.select_host(NEW_HOST)
    start_machine(cluster, "replica-0", NEW_HOST)
    wait_for_status(cluster, "replica-0", lambda status: status.is_ready)
    wait_for_status(cluster, "replica-2", lambda status: status.head_round == 1)
    send_signal(cluster, signal.SIGSTOP, "replica-2")
    assert commit_round(cluster) == 2

    for name in (NEW_HOST, "replica-1", "coordinator-0", "aggregator-0"):
        cluster.processes[name].kill()
    forwarder.select_host(OLD_HOST)
    send_signal(cluster, signal.SIGCONT, OLD_HOST, "replica-2")
    for name in ("replica-0", "replica-2"):
        wait_for_status(cluster, name, lambda status: status.head_round == 1)
    with Client(cluster.config, timeout_seconds=3) as client, pytest.raises(UnavailableError):
        client.get_head()

    cluster.processes["replica-1"].start()  # The old machine may now take the name back, with every round.
    cluster.processes[OLD_HOST].kill()
    start_machine(cluster, "replica-0", OLD_HOST)
    wait_for_status(cluster, "replica-0", lambda status: status.is_ready and status.head_round == 2)


def test_machine_that_the_peers_reach_holds_the_name(forwarded_cluster):
    cluster, forwarder = forwarded_cluster
    start_machine(cluster, "replica-0", NEW_HOST)
    wait_for_message(cluster, NEW_HOST, "another replica-0 answers replica-1, replica-2")
    assert commit_round(cluster) == 2
    assert "caught up" not in read_log(cluster, NEW_HOST)
    for host, other_host in ((NEW_HOST, OLD_HOST), (OLD_HOST, NEW_HOST)):
        refusal_count = read_log(cluster, other_host).count("another replica-0 answers")
        forwarder.select_host(host)
        wait_until(lambda: read_log(cluster, other_host).count("another replica-0 answers") > refusal_count)  # noqa: B023
        wait_for_status(cluster, "replica-0", lambda status: status.is_ready)
    cluster.processes["replica-1"].kill()
    assert commit_round(cluster) == 3


@pytest.mark.parametrize(
    ("reached_ids", "is_allowed"),
    [
        ({"local": "own", "remote": None}, False),
        ({"remote": None, "other": "own"}, True),
        ({"remote": "holder", "other": "own"}, False),
        ({"local": None}, True),
    ],
)
def test_takeover_needs_a_replica_on_another_host_that_reaches_the_caller(reached_ids, is_allowed):
    """HANG-1133"""

    async def call_replica(name, *arguments):
        return reached_ids[name]

    spec = SimpleNamespace(name="replica-0", role="replica", host="local", port=1)
    replicas = {name: SimpleNamespace(host=name) for name in reached_ids}
    transport = SimpleNamespace(call=call_replica, get_replicas=lambda: replicas)
    with contextlib.nullcontext() if is_allowed else pytest.raises(UnavailableError):
        asyncio.run(check_reached_instance(transport, spec, "own", reached_ids, is_takeover=True))


def test_machine_that_nobody_reaches_leaves_the_name_to_a_paused_holder(tmp_path):
    """HANG-1133"""
    with LocalCluster.create(tmp_path, RunSettings(rounds=100), worker_count=1, use_etcd=True) as cluster:
        servers = [
            replace(spec, host=SPARE_HOST) if spec.name == "replica-1" else spec
            for spec in cluster.config.document.servers
        ]
        cluster.config = save_variant(cluster, "cluster.toml", servers=tuple(servers))
        save_model(cluster.config.initial_model_path, TENSORS)
        cluster.start()
        assert commit_round(cluster) == 1
        send_signal(cluster, signal.SIGSTOP, "replica-0")
        start_machine(cluster, "replica-0", "127.0.0.9")
        wait_until(lambda: re.search("caught up|reaches this replica-0", read_log(cluster, "127.0.0.9")))
        assert "caught up" not in read_log(cluster, "127.0.0.9")
        cluster.processes["replica-2"].kill()
        send_signal(cluster, signal.SIGCONT, "replica-0")
        assert commit_round(cluster) == 2


def test_second_machine_learns_that_the_replicas_reach_another(cluster):
    """It may reach itself under that name, so its own lookups show nothing."""
    config = cluster.config
    member = config.servers["etcd-0"]
    view = read_replica_view(config, member, is_outage=False)
    with pytest.raises(UnavailableError, match="another etcd-0 answers replica-"):
        wait_until(lambda: check_replicas_reach(config, member, "second machine", view))
    identity = Identity("coordinator", "coordinator-0")
    instance_id = wait_until(lambda: call_server(config, identity, "replica-1", routes.LOOK_UP_INSTANCE))
    assert instance_id == call_server(config, identity, identity.name, routes.INSTANCE_ID)
    cluster.processes[identity.name].kill()
    assert call_server(config, identity, "replica-1", routes.LOOK_UP_INSTANCE) is None


def test_voter_knows_each_announced_removal_without_a_quorum(cluster):
    name, old_id = find_follower(cluster)
    cluster.processes[name].start()
    check_rejoined_as_learner(cluster, name, old_id)
    survivor, other = (member for member in cluster.config.get_servers("etcd") if member.name != name)
    gateway = EtcdGateway(cluster.config)
    wait_until(lambda: gateway.is_voting(survivor))
    send_signal(cluster, signal.SIGSTOP, name, other.name)
    assert old_id in wait_until(lambda: read_member_views(gateway, [survivor]))[survivor.name].leaving_ids


def test_etcd_member_may_only_read_statuses_and_needs_no_other_key(cluster):
    """SECURITY-1002"""
    member = replace(cluster.config.servers["etcd-2"], host="tiebreaker")
    identity = Identity("etcd", member.name)
    assert list_server_credentials(cluster.config, member) == {"ca.pem", "etcd-ca.pem", identity.file_name}
    assert call_server(cluster.config, identity, "replica-0", routes.REPLICA_STATUS).is_loaded
    for route in (routes.RETAIN, routes.RESUME, routes.RESTORE_REVOKED, routes.RECORDS, routes.COMMIT, routes.SERVERS):
        with pytest.raises(RefusedError, match="role etcd may not"):
            call_server(cluster.config, identity, "replica-0", route)
    with pytest.raises(UnavailableError):
        call_server(cluster.config, identity, "coordinator-0", routes.REVOKE, {"worker-0"})


@pytest.mark.parametrize("peer_claim", [OLD_CLAIM, NEW_CLAIM])
def test_superseded_machine_makes_no_majority_with_a_peer_that_knows(peer_claim):
    claims = {"replica-0": OLD_CLAIM, "replica-2": peer_claim}
    call_counts = dict.fromkeys(claims, 0)

    class Transport:
        async def call(self, name, *arguments, **options):
            if name not in claims:
                raise UnavailableError(f"{name} is unreachable")
            call_counts[name] += 1
            return Acknowledgement(name, claims=(claims[name],))

    async def is_stored():
        replica_sets = ReplicaSets.from_names(["replica-0", "replica-1", "replica-2"])
        task = asyncio.create_task(ReplicaGroup(Transport()).store_on_majority(replica_sets, routes.COMMIT, None))
        while not task.done() and min(call_counts.values()) < 4:
            await asyncio.sleep(0.01)
        return task.done()

    assert asyncio.run(is_stored()) == (peer_claim == OLD_CLAIM)


@pytest.mark.parametrize(
    ("replica_count", "peer_count", "expected"),
    [(1, 0, True), (2, 0, False), (2, 1, True), (3, 1, False), (3, 2, True), (5, 2, False), (5, 3, True)],
)
def test_claim_needs_a_peer_of_every_majority(replica_count, peer_count, expected):
    names = [f"replica-{index}" for index in range(replica_count)]
    config = SimpleNamespace(get_servers=lambda role: [SimpleNamespace(name=name) for name in names])
    statuses = dict.fromkeys(names[: peer_count + 1], ReplicaStatus(None, False, None, 0))
    assert can_confirm_claim(ReplicaView(config, statuses), "replica-0") == expected


def test_new_claim_supersedes_a_clock_that_is_ahead_but_not_a_later_address():
    ahead, moved = NameClaim("replica-0", 0, 2**62, "z"), NameClaim("replica-0", 1, 0, "a")
    claim = create_claim("replica-0", 0, [ahead])
    assert merge_claims([claim, ahead]) == (claim,)
    lists = ServerList(claims=(claim,)), ServerList(claims=(moved,), position=(0, 1))
    assert lists[0].merge_list(lists[1]) == lists[1].merge_list(lists[0]) == lists[1]
