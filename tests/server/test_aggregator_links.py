"""The link between the leader and an aggregator, with large messages, slow peers and a change of the leader."""

import asyncio
import contextlib
import itertools
import threading
import time
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from aiohttp import WSMessage, WSMsgType

from harness.clusters import start_array_cluster
from pullpush import ArrayWorker, Client
from pullpush.concurrency import Signal, race
from pullpush.config import RunSettings
from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.layout import TensorSpec
from pullpush.protocol.messages import AggregatorOrder, AggregatorReport, Announcement, Placement
from pullpush.protocol.records import Commit
from pullpush.server.aggregator.leader_link import MAX_BATCH_BYTES
from pullpush.server.aggregator.uploads import HeldSlice
from pullpush.server.commit_log.lease_backoff import LeaseBackoff
from pullpush.server.coordinator import aggregator_links
from pullpush.transport.client import Transport
from pullpush.transport.credentials import Identity
from pullpush.transport.fragments import FRAGMENT_BYTES, FragmentedSocket
from pullpush.worker.uploader import Uploader
from tests.cli.test_stale_servers import wait_for_leader
from tests.server.builders import create_config, create_header, create_receipt, create_slicing
from tests.server.test_residuals import NAMES, run_on_sites

ANNOUNCEMENT = Announcement(
    epoch=1, head=Commit(round=0, attempt="first", parent_hash="", model_hash=""), placement=Placement()
)


class LoopbackSocket:
    """A WebSocket that receives what it sends, after `delay_seconds` for each message."""

    def __init__(self, delay_seconds=0):
        self._delay_seconds = delay_seconds
        self._queue = asyncio.Queue()

    async def send_bytes(self, data):
        await asyncio.sleep(self._delay_seconds)
        self._queue.put_nowait(WSMessage(WSMsgType.BINARY, data, None))

    async def receive(self, timeout):
        async with asyncio.timeout(timeout):
            return await self._queue.get()


@contextlib.asynccontextmanager
async def open_transport(config):
    transport = Transport(config, Identity("coordinator", config.get_servers("coordinator")[0].name))
    try:
        yield transport
    finally:
        await transport.close()


@pytest.mark.parametrize("size", [1, FRAGMENT_BYTES - 1, FRAGMENT_BYTES, 40 * FRAGMENT_BYTES + 1])
def test_message_may_take_longer_than_the_idle_timeout(size):
    """HANG-1070"""
    message = np.random.default_rng(0).bytes(size)

    async def run():
        socket = FragmentedSocket(LoopbackSocket(0.01))
        await socket.send_message(b"")
        assert await asyncio.gather(socket.receive_message(0.2), socket.send_message(message)) == [message, None]
        with pytest.raises(UnavailableError, match=r"no data arrived for 0\.02 s"):
            await socket.receive_message(0.02)

    asyncio.run(run())


def test_stall_of_the_receiver_is_no_silence_of_the_sender():
    async def run():
        socket = FragmentedSocket(LoopbackSocket(0.01))
        receiving = asyncio.create_task(socket.receive_message(0.2))
        await asyncio.sleep(0)
        time.sleep(0.3)
        await socket.send_message(b"report")
        assert await receiving == b"report"

    asyncio.run(run())


def test_held_receipts_follow_an_empty_report_in_bounded_batches(tmp_path):
    """HANG-1070"""
    slicing = create_slicing(tuple(TensorSpec(f"weight{index}", "float32", (1,)) for index in range(500)), 1)
    receipts = [create_receipt(slicing, worker, 0, create_header(1)) for worker in range(40)]

    async def run(sites):
        service = sites.services[0]
        service._state.uploads.held = {(receipt.worker, 0): HeldSlice(receipt, b"", b"") for receipt in receipts}
        async with (
            open_transport(service.config) as transport,
            transport.subscribe(NAMES[0], routes.LINK.get_path()) as websocket,
        ):
            socket, batches = FragmentedSocket(websocket), []
            await socket.send_message(msgspec.msgpack.encode(AggregatorOrder(ANNOUNCEMENT, sites.manifest)))
            while sum(map(len, batches)) < len(receipts):
                message = await socket.receive_message()
                assert len(message) < 2 * MAX_BATCH_BYTES
                batches.append(msgspec.msgpack.decode(message, type=AggregatorReport).receipts)
        assert not batches[0]
        assert list(itertools.chain(*batches)) == receipts

    run_on_sites(tmp_path / "run", run)


def test_aggregator_is_not_silent_while_its_first_order_arrives(tmp_path):
    async def run(sites):
        async with (
            open_transport(sites.services[0].config) as transport,
            transport.subscribe(NAMES[0], routes.LINK.get_path()) as websocket,
        ):
            await websocket.send_bytes(bytes(FRAGMENT_BYTES))
            assert await websocket.receive_bytes(timeout=60) == b""

    run_on_sites(tmp_path / "run", run)


def test_new_leader_waits_for_a_holder_whose_link_is_open_and_logs_a_link_that_ends(monkeypatch, caplog):
    """OTHER-1070: aggregator-1 reports late, aggregator-2 closes its link, and aggregator-3 held nothing."""
    monkeypatch.setattr(aggregator_links, "LINK_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(aggregator_links, "compute_lease_seconds", lambda config, name: 0.2)
    config = create_config(aggregators_per_site=1)
    placement = Placement({"a": ["aggregator-1"]}, incarnations={f"aggregator-{index}": "first" for index in range(3)})

    @contextlib.asynccontextmanager
    async def subscribe(name, path):
        keepalive_counts = {"aggregator-1": iter(range(50)), "aggregator-3": itertools.count(1)}.get(name, iter(()))

        async def receive(timeout):
            await asyncio.sleep(0.01)
            report = msgspec.msgpack.encode(AggregatorReport("first", placement=placement))
            kind = WSMsgType.CLOSED if name == "aggregator-2" else WSMsgType.BINARY
            return WSMessage(kind, report if next(keepalive_counts, None) is None else b"", None)

        yield SimpleNamespace(send_bytes=lambda data: asyncio.sleep(0), receive=receive)

    async def run():
        known_servers = SimpleNamespace(changed=Signal())
        transport = SimpleNamespace(subscribe=subscribe, get_server=config.servers.get, known_servers=known_servers)
        leader = config.get_servers("coordinator")[0]
        service = SimpleNamespace(transport=transport, name=leader.name, spec=leader)
        run_state = SimpleNamespace(slicing=create_slicing(), head=SimpleNamespace(round=0))
        log = SimpleNamespace(lease_backoff=LeaseBackoff())
        term = SimpleNamespace(config=config, service=service, run=run_state, membership=None, log=log)
        links = aggregator_links.AggregatorLinks(term, lambda: ANNOUNCEMENT, lambda *_: None, lambda: None)

        async def wait_for_reports():
            return await links.wait_for_first_reports(), set(links.live)

        assert await race(wait_for_reports(), links.run()) == (placement, {"aggregator-0", "aggregator-1"})

    asyncio.run(run())
    assert caplog.text.count("the link to aggregator-2 ended before its first report: it was closed") == 1


def test_failover_repeats_no_upload_of_a_slice_that_had_moved(tmp_path, monkeypatch):
    """OTHER-1070"""
    tensors = {"weight": np.zeros(2 * 2**17, np.float32)}
    send_slice, targets = Uploader._send_slice, []

    async def record_upload(uploader, name, header, index, payload):
        if uploader._connection.announcement.head.round == 0:  # The commit changes the placement.
            targets.append(name)
        await send_slice(uploader, name, header, index, payload)

    def contribute(index):
        with ArrayWorker(tensors, cluster.config.path, index=index) as worker:
            worker.begin_round()
            worker.parameters += 1
            worker.finish_round(500, 1.0)

    monkeypatch.setattr(Uploader, "_send_slice", record_upload)
    run = RunSettings(rounds=9, quorum=2)
    with (
        start_array_cluster(tmp_path, tensors, run, worker_count=2, aggregators_per_site=2) as cluster,
        Client(cluster.config.path) as client,
    ):
        wait_for_leader(cluster, lambda status: status.head and not status.unreachable_servers)
        cluster.processes["aggregator-0"].kill()
        wait_for_leader(cluster, lambda status: "aggregator-0" in status.unreachable_servers)
        (thread := threading.Thread(target=contribute, args=(0,), daemon=True)).start()
        wait_for_leader(cluster, lambda status: status.contribution_count == 1)
        cluster.processes["aggregator-0"].start()
        wait_for_leader(cluster, lambda status: not status.unreachable_servers)
        cluster.processes["coordinator-0"].kill()
        cluster.processes["coordinator-0"].start()
        contribute(1)
        thread.join(60)
        assert client.get_head().contributors == (0, 1)
    assert set(targets) == {"aggregator-1"}


def test_read_after_the_transport_has_closed_is_an_unavailable_server(tmp_path):
    async def run(sites):
        async def send_partial_body(call):
            call.connection.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n")
            await asyncio.Future()

        sites.services[0].add_route(routes.LINK, send_partial_body)
        async with open_transport(sites.services[0].config) as transport:
            with pytest.raises(UnavailableError):
                async with transport.request(NAMES[0], routes.LINK.get_path()) as response:
                    await transport.close()
                    await response.read()

    run_on_sites(tmp_path / "run", run)
