"""The port on which a worker sends its share to the other workers of its group."""

import asyncio
import contextlib
import socket
import ssl
from collections import Counter, defaultdict

from pullpush.concurrency import Signal, start_task
from pullpush.protocol.relay import RelayMember
from pullpush.transport.credentials import Identity
from pullpush.transport.sockets import prepare_connection
from pullpush.worker.relay.download import TAG_SIZE, RelayedDownload

HANDSHAKE_TIMEOUT_SECONDS = 5.0
ACCEPT_INTERVAL_SECONDS = 0.05
"""The delay between accepted connections. With the timeout, it bounds the handshakes' CPU time and memory."""
REQUEST_INTERVAL_SECONDS = 0.01


class RelayListener:
    """Admits only the addresses and certificates of `set_peers`, with one connection and one share for each peer.

    A request is an attempt's tag. The reply is that attempt's frames, until the next request.
    """

    def __init__(self, listener: socket.socket, context: ssl.SSLContext) -> None:
        self.port: int = listener.getsockname()[1]
        self._context = context
        self._addresses: set[str] = set()
        self._peer_counts = Counter[str]()
        """Keyed by certificate, like `_connections` and `_reply_counts`. The workers of a host share a certificate."""
        self._connections = defaultdict[str, list[asyncio.StreamWriter]](list)
        self._reply_counts = Counter[str]()
        self._download: RelayedDownload | None = None
        self._download_changed = Signal()
        start_task(self._accept_connections(listener))

    @property
    def has_connections(self) -> bool:
        """Whether any peer may expect this worker's share."""
        return any(self._connections.values())

    def set_peers(self, peers: list[RelayMember]) -> None:
        """Admits `peers`, and closes the connections of all other workers."""
        self._addresses = {peer.address for peer in peers}
        self._peer_counts = Counter(peer.file_name for peer in peers)
        for file_name in self._connections:
            self._close_excess_connections(file_name)

    def set_download(self, download: RelayedDownload) -> None:
        """Serves the own share of `download` from now on."""
        self._download = download
        self._reply_counts.clear()
        self._download_changed.notify()

    def _close_excess_connections(self, file_name: str) -> None:
        """Closes the oldest connections, so that a restarted peer never waits for a stale connection to time out."""
        while len(self._connections[file_name]) > self._peer_counts[file_name]:
            self._connections[file_name].pop(0).transport.abort()

    async def _accept_connections(self, listener: socket.socket) -> None:
        with listener:
            listener.setblocking(False)
            while True:
                with contextlib.suppress(OSError):
                    connection, (address, *_) = await asyncio.get_running_loop().sock_accept(listener)
                    if address in self._addresses:
                        start_task(self._serve_connection(prepare_connection(connection)))
                    else:
                        connection.close()
                await asyncio.sleep(ACCEPT_INTERVAL_SECONDS)

    async def _serve_connection(self, connection: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        reader = asyncio.StreamReader(limit=TAG_SIZE)
        protocol = asyncio.StreamReaderProtocol(reader)
        transport, _ = await loop.connect_accepted_socket(
            lambda: protocol,
            connection,
            ssl=self._context,
            ssl_handshake_timeout=HANDSHAKE_TIMEOUT_SECONDS,
        )
        writer = asyncio.StreamWriter(transport, protocol, reader, loop)
        file_name = Identity.from_certificate(transport.get_extra_info("peercert")).file_name
        self._connections[file_name].append(writer)
        self._close_excess_connections(file_name)
        reply: asyncio.Task[None] | None = None
        try:
            with contextlib.suppress(asyncio.IncompleteReadError):
                while not writer.is_closing():
                    tag = await reader.readexactly(TAG_SIZE)
                    if reply:
                        reply.cancel()
                    reply = start_task(self._send_share(writer, file_name, tag))
                    await asyncio.sleep(REQUEST_INTERVAL_SECONDS)
        finally:
            if reply:
                reply.cancel()
            transport.abort()
            with contextlib.suppress(ValueError):
                self._connections[file_name].remove(writer)

    async def _send_share(self, writer: asyncio.StreamWriter, file_name: str, tag: bytes) -> None:
        await self._download_changed.wait_until(lambda: self._download and self._download.tag == tag)
        download = self._download
        assert download is not None
        self._reply_counts[file_name] += 1
        if self._reply_counts[file_name] > self._peer_counts[file_name]:
            return
        sent_count = 0
        while not writer.is_closing():
            if sent_count == len(download.own_frames):
                await download.changed.wait()
            else:
                writer.write(download.own_frames[sent_count].data)
                sent_count += 1
                await writer.drain()
