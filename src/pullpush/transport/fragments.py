"""Messages of any size on a WebSocket, in fragments whose arrival shows that the peer is alive."""

import contextlib
import time

from aiohttp import ClientWebSocketResponse, WSMessage, WSMsgType, web

from pullpush.errors import UnavailableError

FRAGMENT_BYTES = 16 * 1024
"""The size of a TLS record, of which a receiver can read nothing until its last byte has arrived."""
_TIMEOUT_STEP_COUNT = 4
"""A stall of the receiving process would exhaust a single long timeout, although the peer's data has arrived."""


class FragmentedSocket:
    """A fragment shorter than FRAGMENT_BYTES ends a message. An empty message is a keepalive, and is not returned."""

    def __init__(self, websocket: ClientWebSocketResponse | web.WebSocketResponse) -> None:
        self._websocket = websocket
        self._fragments: list[bytes] = []
        self.received_at = time.monotonic()
        """The arrival time of the newest fragment."""

    @property
    def has_partial_message(self) -> bool:
        """Whether a message has begun to arrive and is incomplete."""
        return bool(self._fragments)

    async def send_message(self, message: bytes) -> None:
        """Sends `message`. Calls must not overlap."""
        for offset in range(0, len(message) + 1, FRAGMENT_BYTES):
            await self._websocket.send_bytes(message[offset : offset + FRAGMENT_BYTES])

    async def receive_message(self, idle_seconds: float | None = None) -> bytes:
        """Returns the next message. Raises UnavailableError at a close, or after `idle_seconds` without a fragment."""
        while True:
            fragment = await self._receive_fragment(idle_seconds)
            if fragment.type != WSMsgType.BINARY:
                raise UnavailableError(str(fragment.data) if fragment.type == WSMsgType.ERROR else "it was closed")
            self.received_at = time.monotonic()
            self._fragments.append(fragment.data)
            if len(fragment.data) < FRAGMENT_BYTES:
                message = b"".join(self._fragments)
                self._fragments = []
                if message:
                    return message

    async def _receive_fragment(self, idle_seconds: float | None) -> WSMessage:
        for _ in range(_TIMEOUT_STEP_COUNT):
            with contextlib.suppress(TimeoutError):
                return await self._websocket.receive(idle_seconds and idle_seconds / _TIMEOUT_STEP_COUNT)
        raise UnavailableError(f"no data arrived for {idle_seconds:g} s")
