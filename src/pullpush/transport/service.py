"""The server side of the transport: mutual TLS, authorization by role, and error replies."""

import asyncio
import contextlib
import logging
import re
import time
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from dataclasses import dataclass

import msgspec
import numpy as np
from aiohttp import web

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import race
from pullpush.config import Config, get_worker_name
from pullpush.errors import ConfigError, PullPushError, RefusedError
from pullpush.protocol import routes
from pullpush.protocol.membership import MembershipConfig
from pullpush.protocol.messages import PROTOCOL_VERSION
from pullpush.protocol.records import Manifest
from pullpush.protocol.roster import Roster
from pullpush.protocol.routes import MessageRoute, Reply, Request, Route
from pullpush.transport.budget import Budget
from pullpush.transport.client import (
    MAX_MESSAGE_BYTES,
    VERSION_HEADER,
    WEBSOCKET_PING_SECONDS,
    WORKER_HEADER,
    Transport,
)
from pullpush.transport.credentials import Identity, create_tls_context
from pullpush.transport.handshakes import HandshakeQueue
from pullpush.transport.link_probe import measure_link_rate
from pullpush.transport.peer_connection import PeerConnection, WorkerAccounts
from pullpush.transport.reply_delta import BASE_HEADER, ReplyEncoder
from pullpush.transport.sockets import create_listener, enable_dead_peer_detection
from pullpush.transport.streams import CHUNK_SIZE, Stream, iterate_chunks, read_into

DECODING_ERRORS = (msgspec.DecodeError, UnicodeError, RecursionError)
MAX_REQUESTS_PER_WORKER = 64
MAX_WORKER_MESSAGE_BYTES = 1024
WORKER_CHUNK_SIZE = 68 * 1024
"""Half a segment. Each connection buffers a chunk, and workers are many."""
WORKER_BUFFER_SIZE = 32 * 1024
_MAX_HEADER_BYTES = 128 * 1024
"""The header of an audited contribution has a rate sum for each of up to MAX_TENSOR_COUNT tensors."""
_BLOB_PATTERN = re.compile(r"([0-9]{1,18})/([0-9A-Za-z][0-9A-Za-z-]{0,63})/([0-9]{1,9})")
"""Validates a blob's path strictly, since an aggregator forwards it under its own identity, which has no budget."""

_logger = logging.getLogger(__name__)


@dataclass
class Call:
    """One authorized request. `arguments` are the path segments after the first."""

    request: web.BaseRequest
    connection: PeerConnection
    route: str
    arguments: list[str]

    @property
    def peer(self) -> Identity:
        """The caller."""
        return self.connection.peer

    @property
    def budget(self) -> Budget:
        """The budget of the caller, which must be a worker."""
        assert self.connection.budget is not None
        return self.connection.budget

    def parse_worker_index(self) -> int:
        """Returns the index that the calling worker claims. `Service.get_worker_index` checks it."""
        text = self.request.headers.get(WORKER_HEADER, "") if self.peer.is_host else self.peer.name
        if not re.fullmatch("[0-9]{1,9}", text):
            raise RefusedError("malformed", f"the header {WORKER_HEADER} must have a worker index")
        return int(text)

    async def read_body(self) -> Bytes:
        """Returns the whole body."""
        return await read_into(self.request.content, np.empty(self.request.content_length or 0, np.uint8))

    def parse_blob(self) -> tuple[int, str, int]:
        """Returns the round, the attempt and the index that the path names."""
        if not (match := _BLOB_PATTERN.fullmatch("/".join(self.arguments))):
            raise RefusedError("malformed", "the path must be /<kind>/<round>/<attempt>/<index>")
        return int(match[1]), match[2], int(match[3])

    async def send_payload(self, payload: Bytes | Stream) -> web.StreamResponse:
        """Answers with a binary body, and returns once it is sent."""
        if self.peer.role == "worker":
            self.budget.spend("sent bytes", len(payload))
        response = web.StreamResponse(headers={"Content-Length": str(len(payload))})
        await response.prepare(self.request)
        try:
            async for chunk in iterate_chunks(payload, WORKER_CHUNK_SIZE if self.peer.role == "worker" else CHUNK_SIZE):
                await response.write(chunk)
        except PullPushError:
            self.connection.abort()  # The peer would read an error reply as the rest of the body.
            raise
        return response

    async def accept_websocket(self, max_message_bytes: int = MAX_MESSAGE_BYTES) -> web.WebSocketResponse:
        """Upgrades the connection."""
        websocket = web.WebSocketResponse(
            timeout=0.2, heartbeat=WEBSOCKET_PING_SECONDS, compress=False, max_msg_size=max_message_bytes
        )
        self.connection.start_counting_frames()
        await websocket.prepare(self.request)
        return websocket


Handler = Callable[[Call], Awaitable[object]]


class Service(ABC):
    """One server process. A handler returns a message, a payload (sent as it is) or a finished response."""

    def __init__(self, config: Config, name: str) -> None:
        self.name = name
        self.identity, self._listen_address = self._find_endpoint(config)
        self.transport = Transport(config, self.identity)
        self.membership_config = MembershipConfig()
        self._routes: dict[str, tuple[Handler, Collection[str]]] = {}
        self._request_counts: Counter[int | str] = Counter()
        self._reply_encoder = ReplyEncoder()
        self._file_roster = config, Roster.from_config(config)
        self.accounts = WorkerAccounts(lambda host: len(self.roster.host_indices.get(host, ())))
        self.budgets = self.accounts.budgets
        self.add_message_route(routes.PING, self._handle_ping)
        self.add_route(routes.PROBE, self._handle_probe)
        self.add_message_route(routes.MEASURE, self._handle_measure)

    def _find_endpoint(self, config: Config) -> tuple[Identity, tuple[str, int]]:
        """Returns this process's identity, and the address on which it listens."""
        self.spec = spec = config.servers[self.name]
        return Identity(spec.role, self.name), (spec.listen_host or spec.host, spec.listen_port or spec.port)

    @property
    def config(self) -> Config:
        """The newest valid version of the cluster file, with the run's membership if this server knows it."""
        return self.membership_config.resolve_config(self.transport.config)

    @property
    def roster(self) -> Roster:
        """The run's roster if this server knows it, and otherwise the cluster file's."""
        if (membership := self.membership_config.membership) and membership.roster:
            return membership.roster
        if self._file_roster[0] is not (config := self.transport.config):
            self._file_roster = config, Roster.from_config(config)
        return self._file_roster[1]

    @abstractmethod
    async def run(self) -> None:
        """Does the role's background work. Never returns."""

    def get_manifest(self) -> Manifest | None:
        """Returns the run's manifest, if this server knows it."""
        return None

    def add_route(self, route: Route, handler: Handler) -> None:
        """Serves a route whose handler reads the body itself."""
        self._routes[route.name] = handler, route.roles

    def add_message_route(
        self, route: MessageRoute[Request, Reply], handler: Callable[[Call, Request], Awaitable[Reply]]
    ) -> None:
        """Serves a route whose handler takes the decoded request and returns the reply."""

        async def handle_message(call: Call) -> Reply:
            if call.peer.role == "worker" and (call.request.content_length or 0) > MAX_WORKER_MESSAGE_BYTES:
                raise RefusedError("malformed", f"a worker's message may have {MAX_WORKER_MESSAGE_BYTES} bytes")
            return await handler(call, route.decode_request((await call.read_body()).data))

        self.add_route(route, handle_message)

    def get_host(self, call: Call) -> str:
        """Returns the calling worker's host. A certificate that names an index belongs to that index's first host."""
        if call.peer.is_host:
            return call.peer.name
        index, first_hosts = int(call.peer.name), self.roster.first_hosts
        return first_hosts[index] if index < len(first_hosts) else get_worker_name(index)

    def get_worker_index(self, call: Call, revoked: Collection[int]) -> int:
        """Returns the calling worker's index. Refuses an index that its host may not use, or that is in `revoked`."""
        index = call.parse_worker_index()
        if refusal := self.roster.find_refusal(self.get_host(call), index, revoked):
            raise RefusedError(*refusal)
        return index

    async def serve(self) -> None:
        """Listens and runs until cancelled."""
        context = create_tls_context(self.config, self.identity, is_server=True)
        context.num_tickets = 0
        address = self._listen_address
        try:
            listener = create_listener(*address)
        except OSError as error:
            raise ConfigError(f"{self.name} cannot listen on {address[0]}:{address[1]}: {error.strerror}") from None
        enable_dead_peer_detection(listener)
        handler = web.Server(
            self._dispatch,
            handler_cancellation=True,
            access_log=None,
            keepalive_timeout=600,
            read_bufsize=WORKER_BUFFER_SIZE,
            auto_decompress=False,
            max_field_size=_MAX_HEADER_BYTES,
        )
        handshakes = HandshakeQueue()
        loop = asyncio.get_running_loop()
        await loop.create_server(
            lambda: PeerConnection(context, handler, handshakes, self.accounts), sock=listener, backlog=8192
        )
        _logger.info("listening on %s:%d", *address)
        await race(self.run(), self.transport.follow_config(self.get_manifest))

    @contextlib.asynccontextmanager
    async def _admit_request(self, budget: Budget | None) -> AsyncIterator[None]:
        """Holds a worker's request until its budget allows it.

        Failed requests have their own bucket, so that retries during an outage do not use up the tokens for catching
        up.
        """
        if budget is None:
            yield
            return
        await budget.wait_for_token("sent bytes")
        await budget.wait_for_token("requests")
        await budget.wait_for_token("failed requests")
        budget.spend("failed requests")
        if self._request_counts[budget.worker] >= MAX_REQUESTS_PER_WORKER * budget.worker_count:
            raise RefusedError("busy", f"a worker may have {MAX_REQUESTS_PER_WORKER} requests in flight")
        self._request_counts[budget.worker] += 1
        try:
            yield
        finally:
            self._request_counts[budget.worker] -= 1
        budget.refund("failed requests")
        budget.spend("requests")

    async def _call_handler(self, call: Call) -> object:
        handler, roles = self._routes.get(call.route, (None, ()))
        if handler is None or call.peer.role not in roles:
            raise RefusedError("forbidden", f"role {call.peer.role} may not call this path on {self.name}")
        if (version := call.request.headers.get(VERSION_HEADER, "none")) != str(PROTOCOL_VERSION):
            raise RefusedError("version", f"{self.name} speaks protocol {PROTOCOL_VERSION}, not {version[:20]}")
        reply = await handler(call)
        return await call.send_payload(reply) if isinstance(reply, np.ndarray | Stream) else reply

    async def _dispatch(self, request: web.BaseRequest) -> web.StreamResponse:
        connection = request.transport
        if not isinstance(connection, PeerConnection):  # The connection has already closed.
            return web.Response(status=400)
        connection.register_request(request)
        route, *arguments = request.path[1:].split("/")
        try:
            async with self._admit_request(connection.budget):
                reply = await self._call_handler(Call(request, connection, route, arguments))
        except RefusedError as error:
            return web.Response(status=409, body=msgspec.json.encode((error.reason, error.detail)))
        except DECODING_ERRORS as error:
            return web.Response(status=409, body=msgspec.json.encode(("malformed", ascii(str(error)[:200]))))
        except (PullPushError, OSError) as error:
            return web.Response(status=503, text=str(error))
        if isinstance(reply, web.StreamResponse):
            return reply
        body = msgspec.msgpack.encode(reply)
        if connection.budget:
            connection.budget.spend("sent bytes", len(body))
        elif base_hash := request.headers.get(BASE_HEADER):
            body, headers = self._reply_encoder.encode_reply(connection.peer, base_hash, body)
            return web.Response(body=body, headers=headers)
        return web.Response(body=body)

    async def _handle_ping(self, call: Call, _: None) -> float:
        return time.time()

    async def _handle_probe(self, call: Call) -> int:
        return len(await call.read_body())

    async def _handle_measure(self, call: Call, server: str) -> float:
        return await measure_link_rate(self.transport, server)
