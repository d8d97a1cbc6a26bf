"""A worker's connection to the port of one other worker of its group."""

import asyncio
import contextlib
import logging
import socket
import ssl

from pullpush.concurrency import RETRY_SECONDS, start_task
from pullpush.errors import IntegrityError
from pullpush.protocol.relay import RelayMember
from pullpush.transport.client import CONNECT_TIMEOUT_SECONDS
from pullpush.transport.sockets import create_client_socket
from pullpush.transport.streams import CHUNK_SIZE
from pullpush.worker.relay.download import FRAME_HEADER, PieceLayout, RelayedDownload

MAX_RETRY_SECONDS = 60.0
"""The longest reconnect delay, also used after a wrong piece. Meanwhile the aggregators send the peer's share."""

_logger = logging.getLogger(__name__)


class RelaySource:
    """Connects in the background, so that no round waits for a peer whose port is closed."""

    def __init__(self, peer: RelayMember, context: ssl.SSLContext, layout: PieceLayout) -> None:
        self._peer = peer
        self._context = context
        self._layout = layout
        self._writer: asyncio.StreamWriter | None = None
        self._download: RelayedDownload | None = None
        self._frame_allowance = 0
        self._retry_seconds = RETRY_SECONDS
        self.task = start_task(self._maintain_connection())

    @property
    def is_connected(self) -> bool:
        """Whether `request_share` may be called."""
        return self._writer is not None and not self._writer.is_closing()

    def request_share(self, download: RelayedDownload) -> None:
        """Asks the peer for its pieces of `download`."""
        assert self._writer is not None
        self._download = download
        self._frame_allowance = len(self._layout.sizes)  # Covers two shares: this one and a late one.
        self._writer.write(download.tag)

    async def _maintain_connection(self) -> None:
        while True:
            try:
                with contextlib.suppress(OSError, asyncio.IncompleteReadError):
                    await self._receive_frames()
            except IntegrityError as error:
                _logger.warning("worker %d is not used as a relay for now: %s", self._peer.worker, error)
                self._retry_seconds = MAX_RETRY_SECONDS
            await asyncio.sleep(self._retry_seconds)
            self._retry_seconds = min(2 * self._retry_seconds, MAX_RETRY_SECONDS)

    async def _receive_frames(self) -> None:
        family = socket.AF_INET6 if ":" in self._peer.address else socket.AF_INET
        connection = create_client_socket((family, socket.SOCK_STREAM, 0))
        try:
            connection.setblocking(False)
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                await asyncio.get_running_loop().sock_connect(connection, (self._peer.address, self._peer.port))
                reader, self._writer = await asyncio.open_connection(
                    sock=connection, ssl=self._context, server_hostname="", limit=CHUNK_SIZE
                )
            while True:
                await self._receive_frame(reader)
        finally:
            if self._writer:
                self._writer.transport.abort()
            else:
                connection.close()
            self._writer = None

    async def _receive_frame(self, reader: asyncio.StreamReader) -> None:
        tag, number = FRAME_HEADER.unpack(await reader.readexactly(FRAME_HEADER.size))
        self._frame_allowance -= 1
        if self._frame_allowance < 0 or number >= len(self._layout.sizes):
            raise IntegrityError(f"it sent piece {number}, which was not requested")
        piece = await reader.readexactly(self._layout.sizes[number])
        if self._download and tag == self._download.tag:
            if not await self._download.add_peer_piece(number, piece):
                raise IntegrityError(f"its piece {number} does not have the aggregator's hash")
            self._retry_seconds = RETRY_SECONDS
