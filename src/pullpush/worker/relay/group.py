"""A worker's relay group: whether to use one, who its members are, and which member fetches which share."""

import asyncio
import contextlib
import errno
import logging
import socket
import ssl

from msgspec.structs import replace

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import TRANSIENT_ERRORS
from pullpush.config import LOOPBACK_HOST, MAX_WORKER_COUNT, Config
from pullpush.protocol import routes
from pullpush.protocol.records import AttemptId
from pullpush.protocol.relay import RelayMember, RelayRequest
from pullpush.storage.model_state import Slicing
from pullpush.transport.credentials import create_tls_context, find_worker_identity
from pullpush.transport.sockets import create_listener, prepare_connection
from pullpush.worker.connection import Connection
from pullpush.worker.relay.download import PieceLayout, RelayedDownload
from pullpush.worker.relay.listener import RelayListener
from pullpush.worker.relay.source import RelaySource
from pullpush.worker.transfers import DOWNLOAD_IDLE_SECONDS

MIN_AGGREGATE_BYTES = 2**20
"""A smaller aggregate has too few pieces for a group."""
MIN_SAVED_BYTES = 100e6
"""The least that relays must save on the busiest link: 0.4 s at 2 Gbit/s. A shorter download ends before the commit."""

_logger = logging.getLogger(__name__)


def is_relay_useful(config: Config, index: int, aggregate_size: int) -> bool:
    """Returns `run.relay` or, if it is unset, whether many copies of the aggregate would cross one link."""
    if config.run.relay is not None:
        return config.run.relay
    aggregators = config.get_servers("aggregator")
    if index >= config.worker_count or all(server.host == LOOPBACK_HOST for server in aggregators):
        return False
    site = config.worker_sites[index]
    aggregator_host_count = len({server.host for server in aggregators if server.site == site})
    copy_count = max(
        config.worker_sites.count(site) / max(aggregator_host_count, 1),
        *(group.count for group in config.document.workers if group.site == site),
    )
    return aggregate_size >= MIN_AGGREGATE_BYTES and (copy_count - 1) * aggregate_size >= MIN_SAVED_BYTES


def _bind_listener(address: str, first_port: int | None) -> socket.socket:
    """Binds the first free port from `first_port` up, since the workers of a host share that setting."""
    for port in range(first_port, min(first_port + MAX_WORKER_COUNT, 2**16)) if first_port else [0]:
        with contextlib.suppress(OSError):
            return prepare_connection(create_listener(address, port))
    raise OSError(errno.EADDRINUSE, f"no port of {address} is free; run.relay_port is {first_port}")


class RelayGroup:
    """One worker's relay connections. `outputs` has an array for each slice of an aggregate.

    The port is opened by the first call of `start_download`.
    """

    def __init__(self, connection: Connection, slicing: Slicing, outputs: list[Bytes]) -> None:
        self._connection = connection
        self._layout = PieceLayout(slicing, outputs)
        config = connection.transport.config
        identity = find_worker_identity(config, connection.index)
        self._server_context = create_tls_context(config, identity, is_server=True)
        self._server_context.num_tickets = 0
        # The sender is not authenticated, since only it has data to protect. A receiver sends nothing but a tag, and
        # checks the pieces' hashes.
        self._client_context = create_tls_context(config, identity)
        self._client_context.check_hostname = False
        self._client_context.verify_mode = ssl.CERT_NONE
        self._listener: RelayListener | None = None
        self._has_warned = False
        self._sources: dict[RelayMember, RelaySource] = {}
        self._download: RelayedDownload | None = None

    def cancel_download(self) -> None:
        """Makes sure that no peer's piece of the previous attempt is written to the outputs."""
        if self._download:
            self._download.cancel()

    async def start_download(self, aggregator: str, attempt_id: AttemptId) -> RelayedDownload | None:
        """Asks `aggregator` for the group, and the peers for their shares. Returns None for a direct download."""
        try:
            listener = self._listener = self._listener or await self._open_listener(aggregator)
            request = RelayRequest(*attempt_id, listener.port)
            transport = self._connection.transport
            members = await transport.call(aggregator, routes.RELAY_GROUP, request, idle_seconds=DOWNLOAD_IDLE_SECONDS)
        except TRANSIENT_ERRORS:
            return None
        except OSError as error:
            if not self._has_warned:
                _logger.warning("worker %d downloads without relays: %s", self._connection.index, error)
            self._has_warned = True
            return None
        peers = [replace(member, is_active=False) for member in members if member.worker != self._connection.index]
        listener.set_peers(peers)
        for peer in self._sources.keys() - peers:
            self._sources.pop(peer).task.cancel()
        for peer in peers - self._sources.keys():
            self._sources[peer] = RelaySource(peer, self._client_context, self._layout)

        active_workers = [member.worker for member in members if member.is_active]
        sources = {
            active_workers.index(peer.worker): source
            for peer, source in self._sources.items()
            if peer.worker in active_workers and source.is_connected
        }
        if self._connection.index not in active_workers or not (sources or listener.has_connections):
            return None
        own_share = active_workers.index(self._connection.index)
        self._download = RelayedDownload(self._layout, attempt_id, len(active_workers), own_share, set(sources))
        listener.set_download(self._download)
        for source in sources.values():
            source.request_share(self._download)
        return self._download

    async def _open_listener(self, aggregator: str) -> RelayListener:
        """Listens only on the interface that leads to `aggregator`. Connecting a UDP socket sends no packet."""
        config = self._connection.transport.config
        address = self._connection.transport.get_server(aggregator).address[:2]
        route, _ = await asyncio.get_running_loop().create_datagram_endpoint(
            asyncio.DatagramProtocol, remote_addr=address
        )
        with contextlib.closing(route):
            own_address = route.get_extra_info("sockname")[0]
        return RelayListener(_bind_listener(own_address, config.run.relay_port), self._server_context)
