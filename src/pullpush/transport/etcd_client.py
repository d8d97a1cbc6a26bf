"""Requests to single etcd members, through the JSON gateway of etcd 3.4 or later."""

import ssl
from collections.abc import Mapping
from http import HTTPStatus
from typing import Any

import aiohttp
import msgspec
from yarl import URL

from pullpush.config import ServerSpec
from pullpush.errors import UnavailableError
from pullpush.transport.resolver import HostResolver


class EtcdClient:
    """Pooled connections to etcd. Create it inside the event loop.

    `timeout_seconds` bounds each read, and the name lookup and the connection together. A `resolver` that outlives the
    client keeps the addresses from a lookup that exceeded the timeout.
    """

    def __init__(
        self, context: ssl.SSLContext, timeout_seconds: float | None = None, resolver: HostResolver | None = None
    ) -> None:
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context, resolver=resolver or HostResolver()),
            timeout=aiohttp.ClientTimeout(connect=timeout_seconds, sock_read=timeout_seconds),
        )

    async def aclose(self) -> None:
        """Closes all connections."""
        await self._session.close()

    async def post(self, member: ServerSpec, port: int | None, path: str, body: bytes) -> tuple[int, bytes]:
        """Returns the HTTP status and the body of the reply. Raises UnavailableError if there is none."""
        url = URL.build(scheme="https", host=member.host, port=port, path=path)
        try:
            async with self._session.post(url, data=body, headers={"Content-Type": "application/json"}) as response:
                return response.status, await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"{member.name} is unreachable: {error}") from error

    async def call(self, member: ServerSpec, path: str, request: Mapping[str, object]) -> dict[str, Any]:
        """Returns the reply to a request under /v3/. Raises UnavailableError with etcd's reason."""
        status, body = await self.post(member, member.port, f"/v3/{path}", msgspec.json.encode(request))
        try:
            reply = msgspec.json.decode(body, type=dict[str, Any])
        except msgspec.DecodeError:
            reply = {"error": body.decode(errors="replace").strip()}
        # A streaming call such as lease/keepalive reports its error with status 200.
        if status != HTTPStatus.OK or "error" in reply:
            raise UnavailableError(f"{member.name} refused {path}: {reply.get('message') or reply.get('error')}")
        return reply

    async def check_voting(self, member: ServerSpec) -> None:
        """Raises UnavailableError unless a linearizable read shows that `member` is a voter with a quorum."""
        await self.call(member, "kv/range", {"key": "AA=="})
