"""The client side of the transport: HTTP and WebSockets over mutual TLS, addressed by server name."""

import asyncio
import contextlib
import logging
import os
import socket
import weakref
from collections.abc import AsyncIterator, Iterator, Mapping
from typing import Any, TypeVar

import aiohttp
import msgspec
import numpy as np
from yarl import URL

from pullpush.algorithm.kernels import Bytes
from pullpush.config import Config
from pullpush.errors import ConfigError, PullPushError, RefusedError, UnavailableError
from pullpush.protocol.credentials import Identity, create_tls_context
from pullpush.protocol.messages import PROTOCOL_VERSION
from pullpush.protocol.records import get_fixed_settings

VERSION_HEADER = "Pullpush-Version"
CONTRIBUTION_HEADER = "Pullpush-Contribution"
CHUNK_SIZE = 256 * 1024
MAX_MESSAGE_BYTES = 256 * 2**20
CONNECT_TIMEOUT_SECONDS = 5.0
TCP_TIMEOUT_SECONDS = 6
WEBSOCKET_PING_SECONDS = 10.0

_Message = TypeVar("_Message")
_logger = logging.getLogger(__name__)
_open_sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()


def _release_inherited_sockets() -> None:
    """Keeps a forked child, such as a DataLoader worker, from holding its parent's connections open."""
    for inherited in _open_sockets:
        if inherited.fileno() >= 0:
            with open(os.devnull, "rb") as placeholder:
                os.dup2(placeholder.fileno(), inherited.fileno(), inheritable=False)
    _open_sockets.clear()


# uvloop reports a write that races with a connection reset as fatal; the request's own error handling covers it.
logging.getLogger("asyncio").addFilter(lambda record: not record.getMessage().startswith("Fatal error on SSL"))
os.register_at_fork(after_in_child=_release_inherited_sockets)


def enable_dead_peer_detection(connection: socket.socket) -> None:
    """Makes the kernel fail a connection whose peer stops acknowledging, even while it is idle."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name, value in (("TCP_KEEPIDLE", 3), ("TCP_KEEPINTVL", 1), ("TCP_USER_TIMEOUT", TCP_TIMEOUT_SECONDS * 1000)):
        if hasattr(socket, name):
            connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)


def _create_socket(address: tuple[Any, ...]) -> socket.socket:
    connection = socket.socket(*address[:3])
    enable_dead_peer_detection(connection)
    _open_sockets.add(connection)
    return connection


async def iterate_chunks(payload: Bytes, size: int = CHUNK_SIZE) -> AsyncIterator[memoryview]:
    """Yields a payload in pieces, so that TLS never buffers a whole encrypted copy."""
    for first in range(0, len(payload), size):
        yield payload[first : first + size].data


async def read_into(stream: aiohttp.StreamReader, output: Bytes) -> Bytes:
    """Fills `output` from a body whose declared length is that of `output`."""
    view, offset = output.data, 0
    # Not iter_chunks: on an empty body it never ends.
    while offset < len(output) and (chunk := (await stream.readchunk())[0]):
        view[offset : offset + len(chunk)] = chunk
        offset += len(chunk)
    if offset != len(output):
        raise RefusedError("truncated", f"the body ended after {offset} of {len(output)} bytes")
    return output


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
        self.config = config
        connector = aiohttp.TCPConnector(
            ssl=create_tls_context(config, identity), limit=0, keepalive_timeout=300, socket_factory=_create_socket
        )
        self._session = aiohttp.ClientSession(
            connector=connector,
            headers={VERSION_HEADER: str(PROTOCOL_VERSION)},
            skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
            cookie_jar=aiohttp.DummyCookieJar(),
            read_bufsize=CHUNK_SIZE,
            timeout=aiohttp.ClientTimeout(total=None, connect=CONNECT_TIMEOUT_SECONDS),
        )

    async def close(self) -> None:
        """Closes all connections."""
        await self._session.close()

    async def follow_config(self) -> None:
        """Reloads the cluster file when it changes, so that workers can be added and servers replaced."""
        modified_at = None
        while True:
            await asyncio.sleep(2)
            try:
                if modified_at != (modified_at := self.config.path.stat().st_mtime_ns):
                    config = Config.load(self.config.path)
                    if get_fixed_settings(config) != get_fixed_settings(self.config):
                        raise ConfigError("rounds, local_steps and [algorithm] cannot change during a run")
                    if config.worker_count < self.config.worker_count:
                        raise ConfigError("workers cannot be removed during a run; revoke them")
                    self.config = config
            except (OSError, ConfigError) as error:
                _logger.warning("ignoring the changed cluster file: %s", error)

    def _address(self, server: str, path: str) -> dict[str, Any]:
        if (spec := self.config.servers.get(server)) is None:
            raise UnavailableError(f"{server} is not in {self.config.path}")
        url = URL.build(scheme="https", host=spec.host, port=spec.port, path=path)
        return {"url": url, "server_hostname": Identity(spec.role, spec.name).dns_name}

    @contextlib.asynccontextmanager
    async def request(
        self,
        server: str,
        path: str,
        body: Bytes | bytes = b"",
        *,
        headers: Mapping[str, str] | None = None,
        idle_seconds: float | None = None,
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """Posts `body` and yields the response. `idle_seconds` bounds each wait for data from the server."""
        data = body if isinstance(body, bytes) else body.data if len(body) <= CHUNK_SIZE else iterate_chunks(body)
        timeout = aiohttp.ClientTimeout(total=None, connect=CONNECT_TIMEOUT_SECONDS, sock_read=idle_seconds)
        headers = {"Content-Length": str(len(body)), **(headers or {})}
        with _translate_errors(server):
            address = self._address(server, path)
            async with self._session.post(**address, data=data, headers=headers, timeout=timeout) as response:
                if response.status == 409:
                    raise RefusedError(*msgspec.json.decode(await response.read(), type=tuple[str, str]))
                if response.status != 200:
                    raise UnavailableError(f"{server}: {(await response.text())[:1000]}")
                yield response

    async def call(
        self, server: str, path: str, message: object, reply_type: type[_Message], *, idle_seconds: float | None = None
    ) -> _Message:
        """Sends one message and returns the reply."""
        async with self.request(server, path, msgspec.msgpack.encode(message), idle_seconds=idle_seconds) as response:
            return msgspec.msgpack.decode(await response.read(), type=reply_type)

    async def fetch(
        self,
        server: str,
        path: str,
        body: Bytes | bytes = b"",
        *,
        output: Bytes | None = None,
        idle_seconds: float | None = None,
    ) -> Bytes:
        """Returns a binary reply, in `output` if that has the reply's size."""
        async with self.request(server, path, body, idle_seconds=idle_seconds) as response:
            if output is None or len(output) != response.content_length:
                output = np.empty(response.content_length or 0, np.uint8)
            return await read_into(response.content, output)

    @contextlib.asynccontextmanager
    async def subscribe(self, server: str, path: str) -> AsyncIterator[aiohttp.ClientWebSocketResponse]:
        """Opens a WebSocket."""
        with _translate_errors(server):
            async with self._session.ws_connect(
                **self._address(server, path),
                heartbeat=WEBSOCKET_PING_SECONDS,
                max_msg_size=MAX_MESSAGE_BYTES,
                timeout=aiohttp.ClientWSTimeout(ws_close=0.2),
            ) as websocket:
                yield websocket
