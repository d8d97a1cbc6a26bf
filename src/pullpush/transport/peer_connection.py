"""An authenticated connection. A worker's traffic is charged to its budget, and is not read while that is exhausted."""

import asyncio
import contextvars
import logging
import ssl
from collections import defaultdict
from collections.abc import Callable

from aiohttp import web

from pullpush.concurrency import start_task
from pullpush.transport.budget import Budget, Budgets, Resource, current_budget
from pullpush.transport.credentials import Identity
from pullpush.transport.handshakes import HandshakeQueue
from pullpush.transport.tls import TlsConnection

MAX_CONNECTIONS_PER_WORKER = 96
"""A further connection closes the oldest, so that a restarted worker never waits for stale connections to time out."""
MAX_UNREQUESTED_BYTES = 256 * 1024
"""The most that can arrive before a request is dispatched: its head, the body that aiohttp buffers, and one read."""
_SERVER_WRITE_BUFFER_SIZE = 512 * 1024
_WORKER_WRITE_BUFFER_SIZE = 32 * 1024
_WEBSOCKET_READ_SIZE = 2048
_OVERHEAD_BYTES = 256
"""Charged for each read and each TLS record, since small reads cost more CPU time than their size suggests."""

_logger = logging.getLogger(__name__)


class FrameCounter:
    """Counts the WebSocket frames in a client's stream. aiohttp handles pings and continuations without reporting."""

    def __init__(self) -> None:
        self._partial_header = b""
        self._remaining_bytes = 0

    def count_frames(self, data: bytes) -> int:
        """Returns the number of frame headers that `data` completes."""
        data = self._partial_header + data
        offset = self._remaining_bytes
        frame_count = 0
        while offset + 2 <= len(data):
            length = data[offset + 1] & 0x7F
            length_end = offset + 2 + {126: 2, 127: 8}.get(length, 0)
            if length_end > len(data):
                break
            if length >= 126:
                length = int.from_bytes(data[offset + 2 : length_end])
            mask_size = 4 if data[offset + 1] & 0x80 else 0
            offset = length_end + mask_size + length
            frame_count += 1
        self._partial_header = data[offset:]
        self._remaining_bytes = max(offset - len(data), 0)
        return frame_count


class WorkerAccounts:
    """A server's budgets, connections and byte counts for the worker certificates."""

    def __init__(self, count_indices: Callable[[str], int] = lambda _: 1) -> None:
        self.budgets = Budgets()
        self.connections = defaultdict[int | str, list["PeerConnection"]](list)
        self.received_byte_count = 0
        self.sent_byte_count = 0
        self._count_indices = count_indices

    def update_budget(self, peer: Identity) -> Budget:
        """Returns a worker's budget, after scaling a host's budget to its number of indices."""
        if not peer.is_host:
            return self.budgets[int(peer.name)]
        budget = self.budgets[peer.name]
        budget.worker_count = max(self._count_indices(peer.name), 1)
        return budget


class PeerConnection(TlsConnection):
    """A server's connection to one peer. The handshake sets `peer`, and `budget` if the peer is a worker."""

    def __init__(
        self,
        context: ssl.SSLContext,
        create_application: Callable[[], asyncio.Protocol],
        handshakes: HandshakeQueue,
        accounts: WorkerAccounts,
    ) -> None:
        super().__init__(context, create_application, handshakes)
        self.peer: Identity
        self.budget: Budget | None = None
        self._accounts = accounts
        self._context = contextvars.Context()
        self._refill_tasks: dict[Resource, asyncio.Task[None]] = {}
        self._unrequested_data = bytearray()
        self._expected_body_bytes = 0
        self._frame_counter: FrameCounter | None = None

    def connection_lost(self, error: Exception | None) -> None:
        for task in self._refill_tasks.values():
            task.cancel()
        if self.budget and self in (connections := self._accounts.connections[self.budget.worker]):
            connections.remove(self)
        super().connection_lost(error)

    def buffer_updated(self, byte_count: int) -> None:
        super().buffer_updated(byte_count)
        self._charge_budget("received bytes", byte_count + _OVERHEAD_BYTES)
        if self.budget:
            self._accounts.received_byte_count += byte_count

    def write(self, data: bytes | bytearray | memoryview) -> None:
        super().write(data)
        if self.budget:
            self._accounts.sent_byte_count += len(data)

    def register_request(self, request: web.BaseRequest) -> None:
        """Accounts for the bytes of a request that is being dispatched, and aborts a worker's disallowed request."""
        if self.budget:
            self._accounts.update_budget(self.peer)
        if "Transfer-Encoding" in request.headers:
            self._abort_worker("a chunked body")
        if "Upgrade" in request.headers and request.content_length:  # aiohttp would parse the body as frames.
            self._abort_worker("an upgrade with a body")
        _, head_end, body = self._unrequested_data.lstrip(b"\r\n").partition(b"\r\n\r\n")
        self._unrequested_data.clear()
        self._expected_body_bytes = (request.content_length or 0) - len(body)
        if not head_end or self._expected_body_bytes < 0:
            self._abort_worker("pipelined requests")

    def start_counting_frames(self) -> None:
        """Starts charging WebSocket frames to the budget. Call it before the reply that upgrades the connection."""
        if self.budget:
            if self._unrequested_data:  # The counter would start in the middle of a frame.
                self._abort_worker("data before the WebSocket handshake ended")
            self._frame_counter = FrameCounter()
            self._read_size = _WEBSOCKET_READ_SIZE
            self._charge_budget("frames", 0)

    def _start_application(self) -> None:
        self.peer = Identity.from_certificate(self._tls.getpeercert())
        if self.peer.role == "worker":
            self._admit_worker(self._accounts.update_budget(self.peer))
        self._socket.set_write_buffer_limits(_WORKER_WRITE_BUFFER_SIZE if self.budget else _SERVER_WRITE_BUFFER_SIZE)
        self._context.run(super()._start_application)

    def _admit_worker(self, budget: Budget) -> None:
        self.budget = budget
        self._context.run(current_budget.set, budget)
        connections = self._accounts.connections[budget.worker]
        connections.append(self)
        if len(connections) > (max_count := MAX_CONNECTIONS_PER_WORKER * budget.worker_count):
            connections.pop(0)._abort_worker(f"more than {max_count} connections")
        self._charge_budget("received bytes", 0)
        if budget.is_exhausted("connections"):
            self._pause_until_refill(budget, "connections", cost=1)
        else:
            budget.spend("connections")

    def _deliver_records(self, records: list[bytes]) -> None:
        if self.budget is None:
            return super()._deliver_records(records)
        self._charge_budget("received bytes", len(records) * _OVERHEAD_BYTES)
        if self._frame_counter:
            self._charge_budget("frames", sum(map(self._frame_counter.count_frames, records)))
        else:
            for record in records:
                self._unrequested_data += record[self._expected_body_bytes :]
                self._expected_body_bytes = max(self._expected_body_bytes - len(record), 0)
            if len(self._unrequested_data) > MAX_UNREQUESTED_BYTES:
                return self._abort_worker("pipelined requests or an oversized request head")
        try:
            super()._deliver_records(records)
        except Exception as error:  # The event loop would log it outside the worker's budget.
            self._abort_worker(f"data that raised {type(error).__name__}")

    def _charge_budget(self, resource: Resource, amount: float) -> None:
        if self.budget:
            self.budget.spend(resource, amount)
            if self.budget.is_exhausted(resource):
                self._pause_until_refill(self.budget, resource)

    def _pause_until_refill(self, budget: Budget, resource: Resource, cost: float = 0) -> None:
        async def resume_after_refill() -> None:
            await budget.wait_for_token(resource)
            budget.spend(resource, cost)
            del self._refill_tasks[resource]
            self.resume_reading(resource)

        if resource not in self._refill_tasks and not self.is_closing():
            self.pause_reading(resource)
            self._refill_tasks[resource] = self._context.run(start_task, resume_after_refill())

    def _abort_worker(self, cause: str) -> None:
        if self.budget and not self.is_closing():
            self._context.run(_logger.warning, "closed a connection of %s: %s", self.budget.label, cause)
            self.abort()
