"""Receives the workers' states for running audits, and decides when a state has timed out."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass, field
from pathlib import Path

from aiohttp import ClientResponse, StreamReader

from pullpush.concurrency import RETRY_SECONDS, TRANSIENT_ERRORS, Signal, start_task
from pullpush.errors import RefusedError, UnavailableError
from pullpush.protocol import routes
from pullpush.transport.service import Call

STATE_TIMEOUT_SECONDS = 30.0
"""Long enough for a launcher to restart a worker, which then serves its stored states."""
_MIN_BYTES_PER_SECOND = 5e6
_MAX_TIMEOUT_FACTOR = 10
"""An upload may take this many timeouts if it keeps that pace. A state is about 30 updates long, so a slower link
hardly delivers an update in a round. An attacker can trickle its state too, so some limit is needed.
"""
_MAX_POLL_SECONDS = 2.0
_PROGRESS_SECONDS = 3.0
"""An upload is in progress if a byte has arrived within this time."""
_WRITE_SIZE = 2**22
_RELAY_DELAY_SECONDS = 1.0
"""Most states arrive sooner, and then cost the leader no request."""
_MAX_RELAYED_UPLOAD_COUNT = 3
"""Limits what one audit lets a worker send to the leader."""

LeaderRequest = Callable[[str], AbstractAsyncContextManager[ClientResponse]]
"""Posts a path to the leader, and yields the response."""


@dataclass
class Delivery:
    """One expected state."""

    key: tuple[str, ...]
    """The arguments of its requests."""
    host: str
    path: Path
    is_done: bool = False
    problem: str | None = None
    """Why the worker's upload is not a usable state."""
    error: OSError | None = None
    """A failure of this machine's disk."""
    uploads: list[asyncio.Task[object]] = field(default_factory=list)
    relay: asyncio.Task[None] | None = None
    expected_at: float = field(default_factory=time.monotonic)
    received_at: float = -math.inf
    """When the newest byte arrived."""
    charged_seconds: float = 0.0
    """The time that counts toward the timeout."""
    is_relayed: bool = False
    """Whether the newest upload has come through the leader."""
    expected_size: int = 0
    received_fraction: float = 0.0
    """The largest fraction of a state that one upload has delivered."""
    is_extended: bool = False
    """Whether the first timeout has passed. Such an upload is too slow to use the link up."""

    @property
    def is_in_progress(self) -> bool:
        """Whether the upload is using the link."""
        return not (self.is_done or self.is_extended) and time.monotonic() < self.received_at + _PROGRESS_SECONDS


class StateInbox:
    """Receives states. Timeouts run only while the leader answers, since workers get their requests from the leader.

    Uploads that are in progress together share the link, so they share the time too.
    """

    def __init__(self, max_state_size: int, request_leader: LeaderRequest) -> None:
        self.max_state_size = max_state_size
        self._request_leader = request_leader
        self._deliveries: dict[tuple[str, ...], Delivery] = {}
        self._polled_at = time.monotonic()
        self._changed = Signal()

    def record_leader_contact(self) -> None:
        """Call after each poll that the leader has answered."""
        now = time.monotonic()
        seconds = min(now - self._polled_at, _MAX_POLL_SECONDS)
        flags = [delivery.is_in_progress for delivery in self._deliveries.values()]
        for delivery, is_in_progress in zip(self._deliveries.values(), flags, strict=True):
            delivery.charged_seconds += seconds / sum(flags) if is_in_progress else seconds
        self._polled_at = now
        self._changed.notify()

    @contextlib.contextmanager
    def expect_state(
        self, audit_id: int, round_number: int, host: str, path: Path, expected_size: int = 0
    ) -> Iterator[Delivery]:
        """Accepts one state from `host` during the block."""
        key = str(audit_id), str(round_number)
        self._deliveries[key] = delivery = Delivery(key, host, path, expected_size=expected_size)
        try:
            yield delivery
        finally:
            del self._deliveries[key]
            for task in filter(None, (*delivery.uploads, delivery.relay)):
                task.cancel()

    async def wait_for_answer(self, delivery: Delivery, timeout_seconds: float) -> bool:
        """Returns whether the worker has answered within `timeout_seconds`."""
        delivery.relay = start_task(self._fetch_state(delivery))
        return await self._changed.wait_until(lambda: delivery.is_done, timeout_seconds)

    async def wait_for_state(self, delivery: Delivery) -> str | None:
        """Returns why the state is missing, or None. Raises UnavailableError if this machine cannot store it.

        The leader counts a missing state only after a retry at an auditor that other workers have reached meanwhile.
        """
        timeout_seconds = STATE_TIMEOUT_SECONDS + delivery.expected_size / _MIN_BYTES_PER_SECOND
        started_seconds = delivery.charged_seconds

        def has_ended() -> bool:
            timeout_count = (delivery.charged_seconds - started_seconds) / timeout_seconds
            delivery.is_extended = timeout_count >= 1
            return delivery.is_done or timeout_count >= max(_MAX_TIMEOUT_FACTOR * delivery.received_fraction, 1)

        await self._changed.wait_until(has_ended)
        if delivery.error:
            raise UnavailableError(f"the state cannot be stored: {delivery.error}")
        sent = f"{delivery.received_fraction:.0%} of its state" if delivery.received_fraction else "no state"
        seconds = delivery.charged_seconds - started_seconds
        return delivery.problem if delivery.is_done else f"the worker sent {sent} in {seconds:.0f} s"

    def has_bypassed_others(self, delivery: Delivery) -> bool:
        """Returns whether `delivery` came through the leader, and so says nothing about a running direct upload."""
        return delivery.is_relayed and any(
            other.uploads and not other.is_relayed for other in self._deliveries.values()
        )

    async def receive_state(self, call: Call, host: str) -> bool:
        """Handles STORE_STATE. A restarted worker's upload replaces any unfinished earlier upload."""
        delivery = self._deliveries.get(tuple(call.arguments))
        if delivery is None or delivery.host != host:
            # A reply would be sent only after the whole body, with which a worker could saturate the link.
            call.connection.abort()
            raise RefusedError("unknown-audit", "this auditor expects no such state from this host")
        await self._store_upload(delivery, call.request.content_length or 0, call.request.content, is_relayed=False)
        return True

    async def _fetch_state(self, delivery: Delivery) -> None:
        """Takes the uploads that the worker sends through the leader."""
        await self._changed.wait_until(lambda: delivery.is_done, _RELAY_DELAY_SECONDS)
        upload_count = 0
        while not delivery.is_done and upload_count < _MAX_RELAYED_UPLOAD_COUNT:
            with contextlib.suppress(*TRANSIENT_ERRORS):
                async with self._request_leader(routes.FETCH_STATE.get_path(*delivery.key)) as response:
                    upload_count += 1
                    # A later upload cancels only this task.
                    size, content = response.content_length or 0, response.content
                    await asyncio.gather(
                        self._store_upload(delivery, size, content, is_relayed=True), return_exceptions=True
                    )
            await asyncio.sleep(RETRY_SECONDS)

    async def _store_upload(self, delivery: Delivery, size: int, content: StreamReader, *, is_relayed: bool) -> None:
        if delivery.is_done:
            return
        for upload in delivery.uploads:
            upload.cancel()
        delivery.uploads = [task] if (task := asyncio.current_task()) else []
        delivery.is_relayed = is_relayed
        if size == 0:
            delivery.problem = "the worker no longer has the state"
        elif size > self.max_state_size:
            delivery.problem = f"the state has {size} bytes; the limit is {self.max_state_size}"
        else:
            delivery.error = await _store_body(content, delivery, size)
        delivery.is_done, delivery.uploads = True, []
        self._changed.notify()


async def _store_body(content: StreamReader, delivery: Delivery, size: int) -> OSError | None:
    """Stores the body. Returns a disk error; raises a connection error, after which the worker retries."""
    for offset in range(0, size, _WRITE_SIZE):
        piece, piece_size = bytearray(), min(_WRITE_SIZE, size - offset)
        while len(piece) < piece_size:
            if not (data := await content.read(piece_size - len(piece))):
                raise RefusedError("truncated", "the body ended before its declared length")
            piece += data
            delivery.received_at = time.monotonic()
            delivery.received_fraction = max(
                delivery.received_fraction, (offset + len(piece)) / max(size, delivery.expected_size)
            )
        try:
            with delivery.path.open("ab" if offset else "wb") as file:
                file.write(piece)
        except OSError as error:
            return error
    return None
