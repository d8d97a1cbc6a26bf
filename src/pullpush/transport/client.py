"""The client side of the transport: HTTP and WebSockets over mutual TLS, addressed by server name."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator, Callable, Iterator, Mapping
from typing import Any

import aiohttp
import msgspec
import numpy as np
from yarl import URL

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import race
from pullpush.config import Config, ServerSpec
from pullpush.errors import ConfigError, IntegrityError, PullPushError, RefusedError, UnavailableError
from pullpush.files import compute_hash
from pullpush.protocol import routes
from pullpush.protocol.messages import PROTOCOL_VERSION
from pullpush.protocol.records import Manifest
from pullpush.protocol.routes import MessageRoute, Reply, Request
from pullpush.transport.config_reload import watch_cluster_file
from pullpush.transport.credentials import AUTHORITY, Identity, create_tls_context
from pullpush.transport.known_servers import KnownServers
from pullpush.transport.reply_delta import BASE_HEADER, decode_reply
from pullpush.transport.resolver import HostResolver
from pullpush.transport.sockets import create_client_socket
from pullpush.transport.streams import CHUNK_SIZE, Stream, iterate_chunks, read_into

VERSION_HEADER = "Pullpush-Version"
WORKER_HEADER = "Pullpush-Worker"
CONTRIBUTION_HEADER = "Pullpush-Contribution"
MAX_MESSAGE_BYTES = 256 * 2**20
CONNECT_TIMEOUT_SECONDS = 5.0
MAX_WORKER_CONNECT_TIMEOUT_SECONDS = 40.0
WEBSOCKET_PING_SECONDS = 10.0
_RELOAD_SECONDS = 2.0


@contextlib.contextmanager
def _translate_errors(server: str) -> Iterator[None]:
    try:
        yield
    except PullPushError:
        raise
    except aiohttp.ClientConnectorCertificateError as error:
        reason = getattr(error.certificate_error, "verify_message", "")
        message = f"{server} at {error.host}:{error.port} has an expired certificate, or another run's ({reason})"
        raise UnavailableError(message) from error
    except aiohttp.ClientConnectorError as error:
        reason = os.strerror(error.errno) if error.errno and error.errno > 1 else str(error.os_error)
        raise UnavailableError(f"{server} is unreachable at {error.host}:{error.port}: {reason}") from error
    except (aiohttp.ClientError, OSError) as error:
        raise UnavailableError(f"{server} is unreachable: {str(error) or type(error).__name__}") from error


class Transport:
    """Pooled connections to the run's servers. Create it inside the event loop.

    Every call raises UnavailableError if the server did not answer, and RefusedError if it declined.
    """

    def __init__(self, config: Config, identity: Identity) -> None:
        self._is_worker = identity.role == "worker"
        self.known_servers = KnownServers(config, identity.role)
        self.auditor_addresses: dict[str, tuple[str, int]] = {}
        """Each auditor's host and port by its `Identity.dns_name`, which requests accept as a server's name."""
        self._has_response = False
        self._status_bodies: dict[str, bytes] = {}
        """By replica: its last status, against which it compresses the next."""
        self._connect_timeouts: dict[str, float] = {}
        connector = aiohttp.TCPConnector(
            ssl=create_tls_context(config, identity, AUTHORITY),
            limit=0,
            resolver=HostResolver(),
            keepalive_timeout=300,
            socket_factory=create_client_socket,
        )
        # A worker subscribes to every coordinator at once, so an early retry would only add handshakes.
        subscribe_seconds = MAX_WORKER_CONNECT_TIMEOUT_SECONDS if self._is_worker else CONNECT_TIMEOUT_SECONDS
        worker_headers = {} if identity.index is None else {WORKER_HEADER: str(identity.index)}
        self._session = aiohttp.ClientSession(
            connector=connector,
            headers={VERSION_HEADER: str(PROTOCOL_VERSION), **worker_headers},
            skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
            cookie_jar=aiohttp.DummyCookieJar(),
            read_bufsize=CHUNK_SIZE,
            timeout=aiohttp.ClientTimeout(total=None, connect=subscribe_seconds),
        )

    @property
    def config(self) -> Config:
        """The newest valid version of the cluster file, with the servers that this process has learned."""
        return self.known_servers.config

    async def close(self) -> None:
        """Closes all connections."""
        await self._session.close()

    async def follow_config(
        self, get_manifest: Callable[[], Manifest | None] = lambda: None, *, is_reader: bool = False
    ) -> None:
        """Reloads the cluster file when it changes, and the server list that `init` or another local process stores.

        A reader may predate the run, so it adopts any valid edit until a server has answered it. A server whose fixed
        settings contradict `get_manifest()` also adopts any valid edit, so that its file can be corrected.
        """

        def are_settings_fixed() -> bool:
            try:
                if manifest := get_manifest():
                    manifest.check_config(self.config)
            except ConfigError:
                return False
            return self._has_response or not is_reader

        async def follow_cluster_file() -> None:
            async for config in watch_cluster_file(self.known_servers.file_config, are_settings_fixed):
                self.known_servers.reload_files(config)

        async def follow_other_files() -> None:
            while True:
                await asyncio.sleep(_RELOAD_SECONDS)
                self.known_servers.reload_files(self.known_servers.file_config)

        await race(follow_cluster_file(), follow_other_files())

    def get_replicas(self) -> dict[str, ServerSpec]:
        """Returns the listed replicas, and the removed replicas that may still vote, by name."""
        leaving = self.known_servers.server_list.leaving_replicas
        return {spec.name: spec for spec in (*leaving, *self.config.get_servers("replica"))}

    async def exchange_servers(self, server: str) -> None:
        """Learns the server list of `server`, and sends this process's list unless it is a worker."""
        own_list = None if self._is_worker else self.known_servers.server_list
        self.known_servers.learn_list(
            await self.call(server, routes.SERVERS, own_list, idle_seconds=WEBSOCKET_PING_SECONDS)
        )

    def get_server(self, name: str) -> ServerSpec:
        """Returns a server's newest entry. Raises UnavailableError if this process knows none."""
        if (spec := self.config.servers.get(name) or self.get_replicas().get(name)) is None:
            raise UnavailableError(f"{name} is not in {self.config.path}")
        return spec

    def _get_address(self, server: str, path: str) -> dict[str, Any]:
        if address := self.auditor_addresses.get(server):
            url = URL.build(scheme="https", host=address[0], port=address[1], path=path)
            return {"url": url, "server_hostname": server}
        spec = self.get_server(server)
        url = URL.build(scheme="https", host=spec.host, port=spec.port, path=path)
        return {"url": url, "server_hostname": Identity(spec.role, spec.name).dns_name}

    @contextlib.contextmanager
    def _adapt_connect_timeout(self, server: str) -> Iterator[float]:
        """Yields the connect timeout. A worker doubles it on expiry, or a fleet's retries could starve handshakes."""
        connect_seconds = self._connect_timeouts.get(server, CONNECT_TIMEOUT_SECONDS)
        try:
            yield connect_seconds
        except TimeoutError:
            if self._is_worker:
                self._connect_timeouts[server] = min(2 * connect_seconds, MAX_WORKER_CONNECT_TIMEOUT_SECONDS)
            raise

    @contextlib.asynccontextmanager
    async def request(
        self,
        server: str,
        path: str,
        body: Bytes | bytes | Stream = b"",
        *,
        headers: Mapping[str, str] | None = None,
        idle_seconds: float | None = None,
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """Posts `body` and yields the response. `idle_seconds` bounds each wait for data from the server."""
        if self._session.closed:  # A background task may outlive the call that has started it.
            raise UnavailableError(f"the connections were closed before a request to {server}")
        data: bytes | memoryview | AsyncIterator[memoryview]
        if len(body) <= CHUNK_SIZE and not isinstance(body, Stream):
            data = body if isinstance(body, bytes) else body.data
        else:
            data = iterate_chunks(np.frombuffer(body, np.uint8) if isinstance(body, bytes) else body)
        headers = {"Content-Length": str(len(body)), **(headers or {})}
        with _translate_errors(server), self._adapt_connect_timeout(server) as connect_seconds:
            timeout = aiohttp.ClientTimeout(total=None, connect=connect_seconds, sock_read=idle_seconds)
            address = self._get_address(server, path)
            async with self._session.post(**address, data=data, headers=headers, timeout=timeout) as response:
                self._has_response = True
                self._connect_timeouts.pop(server, None)
                try:
                    if response.status == 409:
                        raise RefusedError(*msgspec.json.decode(await response.read(), type=tuple[str, str]))
                    if response.status != 200:
                        raise UnavailableError(f"{server}: {(await response.text())[:1000]}")
                    yield response
                except RuntimeError as error:  # aiohttp raises it for a read of the body after `close`.
                    if not self._session.closed:
                        raise
                    raise UnavailableError(f"the connections were closed during a request to {server}") from error

    async def call(
        self,
        server: str,
        route: MessageRoute[Request, Reply],
        message: Request,
        *,
        headers: Mapping[str, str] | None = None,
        idle_seconds: float | None = None,
    ) -> Reply:
        """Sends one message and returns the reply."""
        is_polled, base = route is routes.REPLICA_STATUS, self._status_bodies.get(server, b"")
        if is_polled:
            headers = {BASE_HEADER: compute_hash(base), **(headers or {})}
        async with self.request(
            server, route.get_path(), msgspec.msgpack.encode(message), headers=headers, idle_seconds=idle_seconds
        ) as response:
            body = await response.read()
            if is_polled:
                body = self._status_bodies[server] = (
                    decode_reply(base, body) if BASE_HEADER in response.headers else body
                )
            return route.decode_reply(body)

    async def fetch(
        self, server: str, path: str, body: Bytes | bytes = b"", *, idle_seconds: float | None = None
    ) -> Bytes:
        """Returns a binary reply."""
        async with self.request(server, path, body, idle_seconds=idle_seconds) as response:
            return await read_into(response.content, np.empty(response.content_length or 0, np.uint8))

    async def fetch_into(self, server: str, path: str, outputs: list[Bytes], idle_seconds: float | None = None) -> None:
        """Fills `outputs` in order from a binary reply of their total length."""
        async with self.request(server, path, idle_seconds=idle_seconds) as response:
            if response.content_length != (size := sum(map(len, outputs))):
                raise IntegrityError(f"{path} from {server} has {response.content_length} bytes, expected {size}")
            await read_into(response.content, *outputs)

    @contextlib.asynccontextmanager
    async def subscribe(self, server: str, path: str) -> AsyncIterator[aiohttp.ClientWebSocketResponse]:
        """Opens a WebSocket."""
        with _translate_errors(server):
            async with self._session.ws_connect(
                **self._get_address(server, path),
                heartbeat=WEBSOCKET_PING_SECONDS,
                max_msg_size=MAX_MESSAGE_BYTES,
                timeout=aiohttp.ClientWSTimeout(ws_close=0.2),
            ) as websocket:
                yield websocket
