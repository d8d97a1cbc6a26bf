"""HANG-1072: a worker catches up by the path with fewer bytes, and through its own site's aggregator."""

import asyncio
import contextlib
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from harness.clusters import CLUSTER_SETTINGS, start_array_cluster
from harness.mock_audits import wait_until
from pullpush import ArrayWorker, Client, save_model
from pullpush.concurrency import Signal
from pullpush.config import RunSettings
from pullpush.errors import RefusedError, SupersededError, UnavailableError
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol import routes
from pullpush.protocol.layout import TensorSpec
from pullpush.protocol.records import Commit
from pullpush.server.aggregator import reads
from pullpush.server.coordinator.placement import place_slices
from pullpush.transport.client import Transport
from pullpush.transport.credentials import Identity, find_worker_identity
from pullpush.worker.downloader import Downloader
from tests.server.builders import create_config, create_slicing, list_live_aggregators

TENSORS = {"weight": np.zeros(3000, np.float32), "frozen": np.ones(30_000, np.float32)}
SPECS = TensorSpec("weight", "float32", (3000,)), TensorSpec("frozen", "float32", (30_000,), "constant")
ROUTES = routes.CACHED_SNAPSHOT, routes.CACHED_AGGREGATE
COMMIT = Commit(round=1, attempt="a", parent_hash="", model_hash="")


@pytest.fixture
def downloads(monkeypatch):
    """Gets (route, round) for each blob that a worker of this process requests."""
    requests, download_blob = [], Downloader.download_blob

    def record_download(downloader, route, commit, index):
        requests.append((route, commit.round))
        return download_blob(downloader, route, commit, index)

    monkeypatch.setattr(Downloader, "download_blob", record_download)
    return requests


def test_worker_replays_rounds_across_a_snapshot_unless_the_snapshot_is_smaller(tmp_path, downloads):
    def train_rounds(round_count):
        for _ in range(round_count):
            active.begin_round()
            active.parameters += 1
            active.finish_round(1, 0.1)

    def catch_up(worker):
        downloads.clear()
        head = client.get_head().commit
        wait_until(lambda: worker._connection.announcement.head == head)
        worker.begin_round()
        assert worker.verified_commit == head
        return list_downloads()

    def list_downloads():
        return [sorted({number for name, number in downloads if name is route}) for route in ROUTES]

    run = RunSettings(rounds=30, local_steps=1, snapshot_interval=4, quorum=1, deadline_seconds=0.05)
    with LocalCluster.create(tmp_path, run, worker_count=2, algorithm=CLUSTER_SETTINGS) as cluster:
        save_model(cluster.config.initial_model_path, TENSORS, SPECS)
        cluster.start()
        path = cluster.config.path
        with (
            Client(path) as client,
            ArrayWorker(TENSORS, path, specs=SPECS, index=0) as active,
            ArrayWorker(TENSORS, path, specs=SPECS, index=1) as paused,
        ):
            train_rounds(5)
            assert catch_up(paused) == [[], [1, 2, 3, 4, 5]]
            train_rounds(12)  # A snapshot has the bytes of eight aggregates, and the constants are in round 0.
            assert catch_up(paused) == [[16], [17]]
            train_rounds(12)
            assert client.get_status().superseded_workers == []
            assert catch_up(paused) == [[28], [29]]
            wait_until(lambda: client.get_status().superseded_workers == [1])
        for value, expected_rounds in (1, [28]), (2, [0, 28]):
            downloads.clear()
            tensors = TENSORS | {"frozen": np.full_like(TENSORS["frozen"], value)}
            with ArrayWorker(tensors, path, specs=SPECS, index=1):
                assert list_downloads() == [expected_rounds, [29]]


class Site:
    """A worker's Downloader in site 0, and each aggregator's answers."""

    def __init__(self, fetch_from, lost_name=None):
        self.config, self.slicing = create_config(site_count=2, aggregators_per_site=1), create_slicing()
        transport = SimpleNamespace(config=self.config, fetch=lambda name, path, **_: fetch_from(name, path))
        self.connection = SimpleNamespace(
            transport=transport,
            index=0,
            site=self.config.worker_sites[0],
            error=None,
            changed=Signal(),
            announcement_callbacks=[],
            get_placement=lambda: self.connection.announcement.placement,
            start_probing=lambda name: None,
        )
        self.announce(lost_name)
        self.downloader = Downloader(self.connection, self.slicing)

    def announce(self, lost_name=None):
        live = {name: value for name, value in list_live_aggregators(self.config).items() if name != lost_name}
        placement = place_slices(self.config, self.slicing, live)
        self.connection.announcement = SimpleNamespace(placement=placement, head=SimpleNamespace(round=100))
        self.connection.changed.notify()

    async def download(self):
        async with asyncio.timeout(30):
            return await self.downloader.download_blob(routes.CACHED_AGGREGATE, COMMIT, 0)


def create_reads(open_blob):
    """Returns a function that passes a worker's request to an aggregator whose cache is `open_blob`."""
    service = SimpleNamespace(
        name="aggregator-0",
        transport=None,
        spec=SimpleNamespace(site="a"),
        add_route=lambda *_: None,
        get_worker_index=lambda *_: 0,
    )
    state = SimpleNamespace(revoked=(), jobs={}, wait_for_order=lambda _: asyncio.sleep(0, True))
    aggregator = reads.AggregatorReads(service, state)
    aggregator.cache.open_blob = open_blob
    call = SimpleNamespace(
        route=routes.CACHED_AGGREGATE.name,
        parse_blob=lambda: (1, "a", 0),
        send_payload=lambda blob: asyncio.sleep(0, blob),
        budget=SimpleNamespace(spend=lambda *_: None),
    )
    return lambda: aggregator._handle_committed_blob(call)


def test_worker_waits_for_its_own_aggregator_to_fetch_a_blob_once(monkeypatch):
    monkeypatch.setattr(reads, "PENDING_SECONDS", 0.001)
    names, reads_started, is_fetched = [], [], asyncio.Event()

    async def open_blob(path):
        reads_started.append(path)
        await is_fetched.wait()
        return b"blob"

    async def fetch_from(name, path):
        names.append(name)
        if len(names) == 20:
            assert len(reads_started) == 1
            is_fetched.set()
        return await request_blob()

    request_blob = create_reads(open_blob)
    assert asyncio.run(Site(fetch_from).download()) == b"blob"
    assert set(names) == {"aggregator-0"}


def test_worker_leaves_a_borrowed_aggregator_once_its_own_has_returned():
    async def fetch_from(name, path):
        if name == "aggregator-1":
            site.announce()
            await asyncio.Future()
        return name

    site = Site(fetch_from, lost_name="aggregator-0")
    assert asyncio.run(site.download()) == "aggregator-0"


def test_worker_sends_its_only_aggregator_a_burst_in_each_round_that_ends_during_a_download():
    """OTHER-1240"""
    bursts, is_fetched = [], asyncio.Event()

    async def fetch_from(name, path):
        await is_fetched.wait()

    async def send_burst(name, path, body=None, **_):
        return await fetch_from(name, path) if body is None else bursts.append((name, path, len(body)))

    async def announce_rounds(*round_numbers):
        for site.connection.announcement.head.round in round_numbers:
            for callback in site.connection.announcement_callbacks:
                callback()
            await asyncio.sleep(0.001)

    async def catch_up():
        await announce_rounds(100)
        download = asyncio.create_task(site.download())
        await announce_rounds(100, 101, 101, 102)
        is_fetched.set()
        await download
        await announce_rounds(103)

    site = Site(fetch_from)
    servers = tuple(replace(spec, host=spec.site) for spec in site.config.get_servers("aggregator"))
    config = SimpleNamespace(
        servers=site.config.servers, algorithm=site.config.algorithm, get_servers=lambda _: servers
    )
    site.connection.transport = SimpleNamespace(config=config, fetch=send_burst)
    site.connection.announcement.attempt = None
    asyncio.run(catch_up())
    size = sum(site.slicing.get_payload_size(index, config.algorithm.upload_bits) for index in site.slicing.indices)
    assert bursts == [("aggregator-0", routes.BURST.get_path(), size)] * 2


def test_aggregator_counts_a_burst_toward_its_peak_upload_rate(tmp_path):
    """OTHER-1240"""

    async def read_peak_rate(config):
        worker = Transport(config, find_worker_identity(config, 0))
        witness = Transport(config, Identity("coordinator", "coordinator-0"))
        try:
            with contextlib.suppress(UnavailableError):
                await worker.fetch("aggregator-0", routes.BURST.get_path(), np.zeros(2**19, np.uint8))
                return (await witness.call("aggregator-0", routes.WORKER_TRAFFIC, None)).peak_upload_rate
        finally:
            await asyncio.gather(worker.close(), witness.close())

    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=1)) as cluster:
        wait_until(lambda: (asyncio.run(read_peak_rate(cluster.config)) or 0) > 2**17)


def test_only_a_round_that_the_replicas_do_not_serve_is_given_up():
    async def open_blob(path):
        raise UnavailableError("round 1 was deleted")

    async def fetch_from(name, path):
        if errors:
            raise errors.pop()
        return await request_blob()

    request_blob, errors = create_reads(open_blob), [UnavailableError("reset"), RefusedError("not-found", "behind")]
    with pytest.raises(SupersededError):
        asyncio.run(Site(fetch_from).download())
    assert not errors
