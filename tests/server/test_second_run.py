"""The first host of a run that has grown returns with its first bundle and no data."""

import asyncio
import contextlib
import threading

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush import ArrayWorker, Client
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol import routes
from pullpush.protocol.messages import AggregatorOrder, AggregatorReport, Announcement, Placement, ReplicaStatus
from pullpush.protocol.replica_view import ReplicaView
from pullpush.server.replica.service import Replica
from pullpush.transport.client import Transport
from pullpush.transport.credentials import Identity
from pullpush.transport.sockets import is_listening
from tests.cli.commands import wait_until
from tests.cli.test_stale_servers import save_variant, wait_for_leader
from tests.server.test_history_order import RECORDS

TENSORS = {"weight": np.zeros(300, np.float32)}


@pytest.mark.parametrize(
    ("host", "revision", "must_wait"), [("127.0.0.1", 1, True), ("127.0.0.2", None, True), ("127.0.0.1", None, False)]
)
def test_empty_replicas_of_one_deployed_host_wait_for_peer_discovery(tmp_path, host, revision, must_wait):
    async def has_heard_added_replicas(config, has_heard_peers):
        status = ReplicaStatus(None, False, None, 0, has_heard_peers=has_heard_peers)
        view = ReplicaView(config, {spec.name: status for spec in config.get_servers("replica")})
        replica = Replica(config, "replica-0")
        await replica.transport.close()
        return replica._follower._readiness._has_waited_for_added_replicas(view)

    with LocalCluster.create(tmp_path, RunSettings(rounds=9, revision=revision), worker_count=1) as cluster:
        servers = tuple(replace(spec, host=host) for spec in cluster.config.document.servers)
        config = save_variant(cluster, "host.toml", servers=servers)
        assert asyncio.run(has_heard_added_replicas(config, False)) != must_wait
        assert asyncio.run(has_heard_added_replicas(config, True))


def test_round_commits_while_the_leader_of_a_second_run_is_connected_to_the_aggregator(tmp_path):
    def contribute(index):
        with ArrayWorker(TENSORS, cluster.config.path, index=index) as worker:
            worker.begin_round()
            worker.parameters += 1
            worker.finish_round(500, 1.0)

    def start_worker(index):
        thread = threading.Thread(target=contribute, args=(index,), daemon=True)
        thread.start()
        return thread

    def wait_for_workers(*threads):
        wait_until(lambda: not any(thread.is_alive() for thread in threads))

    async def lead_second_run(first_record, first_worker):
        transport = Transport(cluster.config, Identity("coordinator", "coordinator-0"))
        announcement = Announcement(epoch=1, head=first_record.commit, placement=Placement())
        order = AggregatorOrder(announcement, replace(first_record.manifest, run_id="second"))
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(transport.close)
            websocket = await stack.enter_async_context(transport.subscribe("aggregator-0", routes.LINK.get_path()))
            await websocket.send_bytes(msgspec.msgpack.encode(order))
            for _ in range(3):
                await websocket.receive()
            await asyncio.to_thread(wait_for_workers, first_worker, start_worker(1))

    run = RunSettings(rounds=9, quorum=2)
    with start_array_cluster(tmp_path, TENSORS, run, worker_count=2) as cluster, Client(cluster.config.path) as client:
        wait_for_workers(start_worker(0), start_worker(1))
        first_worker = start_worker(0)
        wait_for_leader(cluster, lambda status: status.contribution_count == 1)
        asyncio.run(lead_second_run(client.get_records(0, 0)[0], first_worker))
        head = client.get_head()
        assert (head.round, head.contributors) == (2, (0, 1))


def test_aggregator_reports_a_new_incarnation_when_it_changes_to_a_run_that_is_ahead(tmp_path):
    async def send_order(websocket, run_id, record):
        announcement = Announcement(epoch=1, head=record.commit, placement=Placement())
        manifest = replace(RECORDS[0].manifest, settings={}, run_id=run_id)
        await websocket.send_bytes(msgspec.msgpack.encode(AggregatorOrder(announcement, manifest)))

    async def read_incarnation(websocket):
        return msgspec.msgpack.decode(await websocket.receive_bytes(), type=AggregatorReport).incarnation

    async def change_runs():
        transport = Transport(cluster.config, Identity("coordinator", "coordinator-0"))
        async with contextlib.AsyncExitStack() as stack, asyncio.timeout(60):
            stack.push_async_callback(transport.close)
            first = await stack.enter_async_context(transport.subscribe("aggregator-0", routes.LINK.get_path()))
            await send_order(first, "behind", RECORDS[0])
            [incarnation] = {await read_incarnation(first) for _ in range(4)}
            second = await stack.enter_async_context(transport.subscribe("aggregator-0", routes.LINK.get_path()))
            await send_order(second, "ahead", RECORDS[2])
            while await read_incarnation(first) == incarnation:
                pass

    with LocalCluster.create(tmp_path, RunSettings(rounds=9), worker_count=20) as cluster:
        cluster.processes["aggregator-0"].start()
        wait_until(lambda: is_listening(cluster.config.servers["aggregator-0"]))
        asyncio.run(change_runs())
