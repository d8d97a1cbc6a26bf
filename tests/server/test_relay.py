"""Relay groups on loopback with real certificates, against a mock aggregator. tests/faults has the real one."""

import asyncio
import contextlib
import ssl
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from pullpush.config import Config, WorkerGroup
from pullpush.protocol.layout import TensorSpec
from pullpush.protocol.records import AttemptId
from pullpush.protocol.relay import RelayMember, compute_digest
from pullpush.server.aggregator.relay_groups import form_groups
from pullpush.transport.certificate_authority import create_credentials
from pullpush.transport.credentials import Identity, create_tls_context
from pullpush.worker.relay import download
from pullpush.worker.relay.group import RelayGroup, _bind_listener, is_relay_useful
from tests.server.builders import create_config, create_slicing

SLICING = create_slicing([TensorSpec("weight", "float32", (16 * 2**17,))], slice_count=2, download_bits=3)
GROUP_SIZE = 4
AGGREGATORS = ["aggregator-0"] * 2


class MockFleet:
    """Workers 0 to 3 are a group, and worker 4 only has a certificate."""

    def __init__(self, directory):
        self.config = Config(create_config(GROUP_SIZE + 1, 1).document, directory / "cluster.toml")
        create_credentials(self.config)
        self.members = {}
        self.outputs = [
            [np.zeros(SLICING.get_aggregate_size(index), np.uint8) for index in SLICING.indices]
            for _ in range(GROUP_SIZE)
        ]
        self.transports = [self._create_transport(index) for index in range(GROUP_SIZE)]
        self.groups = [
            RelayGroup(SimpleNamespace(index=index, transport=self.transports[index]), SLICING, self.outputs[index])
            for index in range(GROUP_SIZE)
        ]
        self.round = 0

    def _create_transport(self, worker):
        async def call(name, route, request, **options):
            self.members[worker] = RelayMember(worker, f"worker-{worker}.pem", "127.0.0.1", request.port, True)
            return self._group

        @contextlib.asynccontextmanager
        async def request(name, path, selection, **options):
            index = int(path.rpartition("/")[2])
            views = SLICING.order_by_segment(index, self._aggregate[index])
            pieces = [scales.tobytes() + codes.tobytes() for scales, codes in zip(views[::2], views[1::2], strict=True)]
            self.fetched_counts[worker] += sum(selection)
            body = b"".join(compute_digest(piece) + piece * flag for piece, flag in zip(pieces, selection, strict=True))

            async def read_chunk():
                return body, False

            yield SimpleNamespace(content=SimpleNamespace(readchunk=read_chunk))

        return SimpleNamespace(config=self.config, get_server=self.config.servers.get, call=call, request=request)

    async def run_round(self):
        """Checks every worker's bytes. `fetched_counts` then has the pieces that each got from the aggregator."""
        self.round += 1
        generator = np.random.default_rng(self.round)
        self._aggregate = [generator.integers(256, size=len(output), dtype=np.uint8) for output in self.outputs[0]]
        self._group = [member for _, member in sorted(self.members.items())]
        self.fetched_counts = Counter()

        async def download_aggregate(worker):
            self.groups[worker].cancel_download()
            attempt_id = AttemptId(self.round, f"attempt-{self.round}")
            if relayed := await self.groups[worker].start_download(AGGREGATORS[0], attempt_id):
                transport = self.transports[worker]
                await asyncio.gather(*(relayed.fetch_slice(transport, AGGREGATORS, index) for index in range(2)))
                assert all(map(np.array_equal, self.outputs[worker], self._aggregate))

        await asyncio.gather(*map(download_aggregate, range(GROUP_SIZE)))

    async def connect_group(self):
        await self.run_round()
        await self.run_round()
        while not all(source.is_connected for group in self.groups for source in group._sources.values()):
            await asyncio.sleep(0.01)

    async def request_share(self, identity, source_address="127.0.0.1"):
        """Returns the first byte that worker 0 sends to `identity`, or none if it closes the connection."""
        context = create_tls_context(self.config, identity) if identity else ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        with contextlib.suppress(OSError):
            address = "127.0.0.1", self.members[0].port
            reader, writer = await asyncio.open_connection(*address, ssl=context, local_addr=(source_address, 0))
            with contextlib.closing(writer):
                writer.write(self.groups[0]._download.tag)
                return await reader.read(1)
        return b""


@pytest.fixture
def run_fleet(tmp_path, monkeypatch):
    """Runs a scenario on a connected group. No honest peer times out, however loaded the machine is."""
    monkeypatch.setattr(download, "PEER_TIMEOUT_SECONDS", 60)

    async def run(scenario):
        async with asyncio.timeout(50):
            await (fleet := MockFleet(tmp_path)).connect_group()
            await scenario(fleet)

    return lambda scenario: asyncio.run(run(scenario))


def test_group_fetches_one_copy(run_fleet):
    async def scenario(fleet):
        await fleet.run_round()
        assert fleet.fetched_counts == {0: 4, 1: 4, 2: 4, 3: 4}

    run_fleet(scenario)


def test_share_behind_a_closed_port_is_fetched_without_a_timeout(run_fleet):
    async def scenario(fleet):
        fleet.groups[3]._listener.set_peers([])
        fleet.groups[3]._listener.set_peers = lambda peers: None
        while sum(source.is_connected for group in fleet.groups for source in group._sources.values()) > 9:
            await asyncio.sleep(0.01)
        await fleet.run_round()
        assert fleet.fetched_counts == {0: 8, 1: 8, 2: 8, 3: 4}

    run_fleet(scenario)


@pytest.mark.parametrize("is_lying", [False, True])
def test_pieces_of_a_silent_or_lying_peer_come_from_the_aggregator(run_fleet, monkeypatch, is_lying):
    async def send_wrong_share(writer, file_name, tag):
        if is_lying:
            writer.write(download.FRAME_HEADER.pack(tag, 3) + bytes(SLICING.get_aggregate_size(0) // 8))

    async def scenario(fleet):
        monkeypatch.setattr(download, "PEER_TIMEOUT_SECONDS", 0.5)
        fleet.groups[3]._listener._send_share = send_wrong_share
        await fleet.run_round()
        assert min(fleet.fetched_counts[worker] for worker in range(3)) >= 8

    run_fleet(scenario)


def test_port_serves_only_the_certificates_and_addresses_of_the_group(run_fleet):
    async def scenario(fleet):
        await fleet.run_round()
        fleet.groups[0]._listener._reply_counts.clear()
        assert await fleet.request_share(None) == b""
        assert await fleet.request_share(Identity("worker", "4")) == b""
        assert await fleet.request_share(Identity("worker", "1"), "127.0.0.2") == b""
        assert await fleet.request_share(Identity("worker", "1")) != b""

    run_fleet(scenario)


@pytest.mark.parametrize(
    ("own_rate", "peer_rate", "is_waited_for"), [(250e6, 50e6, True), (10e6, 10e6, True), (250e6, 0.5e6, False)]
)
def test_timeout_spares_peers_behind_a_busy_link_but_not_a_dripping_one(own_rate, peer_rate, is_waited_for):
    timeout, size = download.PeerTimeout(), 50_000
    for number in range(25):
        timeout.add_piece(size, now := number * size / own_rate)
    timeout.restart(now)
    margins = []
    for number in range(1, 176):
        margins.append(timeout.expires_at - (arrives_at := now + number * size / peer_rate))
        timeout.add_piece(size, arrives_at)
    assert min(margins) > 0 if is_waited_for else margins[1] < 0


def test_workers_of_a_host_take_the_next_free_ports():
    with _bind_listener("127.0.0.1", None) as first:
        port = first.getsockname()[1]
        with _bind_listener("127.0.0.1", port) as second:
            assert port < second.getsockname()[1] < port + 100


def test_groups_keep_hosts_together_and_sites_apart():
    groups = form_groups(
        WorkerGroup(host="", site=site, count=count) for site, count in zip("aaab", (5, 10, 2, 3), strict=True)
    )
    assert [(group[0], len(group)) for group in groups] == [(0, 5), (5, 8), (13, 4), (17, 3)]


@pytest.mark.parametrize(
    ("host_count", "count", "aggregator_count", "aggregate_size", "expected"),
    [
        (64, 1, 2, 10e6, True),
        (64, 1, 8, 10e6, False),
        (1, 8, 8, 25e6, True),
        (8, 1, 8, 300e6, False),
        (1000, 1, 1, 200e3, False),
        (4, 1, 1, 2e6, False),
    ],
)
def test_relay_is_on_only_where_it_unloads_a_link(host_count, count, aggregator_count, aggregate_size, expected):
    config = create_config(20, 1, aggregator_count)
    assert not is_relay_useful(config, 0, aggregate_size)
    servers = tuple(replace(server, host=server.name) for server in config.servers.values())
    servers += (replace(servers[0], name="etcd-0", role="etcd", port=7400, peer_port=7401),)
    workers = tuple(WorkerGroup(host=f"gpu-{number}", site="a", count=count) for number in range(host_count))
    config = Config(replace(config.document, servers=servers, workers=workers), config.path)
    assert is_relay_useful(config, 0, aggregate_size) == expected
