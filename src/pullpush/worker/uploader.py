"""Keeps the slices of a worker's contribution on their aggregators."""

import asyncio
import time

import msgspec

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import RETRY_SECONDS, race
from pullpush.errors import RefusedError, UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.messages import ContributionHeader
from pullpush.transport.client import CONTRIBUTION_HEADER
from pullpush.worker.connection import Connection
from pullpush.worker.transfers import TransferSlots

_FINAL_REFUSALS = ("non-finite", "wrong-run", "wrong-parent", "wrong-size", "wrong-steps", "late", "revoked")
_UPLOAD_RETRY_SECONDS = 3 * RETRY_SECONDS
_MAX_DUPLICATE_RETRY_SECONDS = 5.0


class Uploader:
    """Retries every upload until it succeeds, is finally refused or is cancelled."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._slots = TransferSlots()
        self.refusal: str | None = None
        """Why the current contribution is refused. A final reason stays; the next acknowledgement clears any other."""
        self.error: Exception | None = None
        """An unexpected exception that ended an upload."""
        self.acknowledged_at: dict[int, float] = {}
        """The time of each slice's first acknowledgement."""
        self.window_seconds = 0.0
        """The longest upload window that an aggregator has reported for the current contribution."""

    def begin_contribution(self) -> None:
        """Forgets the previous contribution, whose uploads must be cancelled."""
        self.refusal = None
        self.error = None
        self.acknowledged_at = {}
        self.window_seconds = 0.0

    async def upload_slice(self, header: ContributionHeader, index: int, payload: Bytes) -> None:
        """Uploads a slice, and again whenever its aggregator changes or drops it. Cancel it after the commit."""
        connection = self._connection
        if connection.error:  # A duplicate worker's slice would keep the other process's contribution out.
            raise connection.error
        answered_target: tuple[str, str, int] | None = None

        def get_target() -> tuple[str, str, int] | None:
            """Returns the aggregator, its incarnation and the generation. If any of them changes, the slice is lost."""
            if (placement := connection.get_placement()) is None or connection.announcement is None:
                return None
            name = placement.get_upload_target(connection.site, index)
            return name, placement.incarnations[name], connection.announcement.generation

        def is_discarded() -> bool:
            announcement = connection.announcement
            return announcement is not None and announcement.discarded_nonces.get(index) == header.nonce

        async def send_and_block(target: tuple[str, str, int]) -> object:
            nonlocal answered_target
            while True:
                if target == answered_target:  # A new leader first announces no placement, and then the same one.
                    await connection.changed.wait_until(is_discarded)
                answered_target = None
                await self._send_slice(target[0], header, index, payload)
                answered_target = target
                # The aggregator may have acknowledged a repeat just before it got the order to discard the slice.
                await connection.changed.wait_until(lambda: not is_discarded(), _MAX_DUPLICATE_RETRY_SECONDS)

        while True:
            target = get_target()
            moved = connection.changed.wait_until(lambda: get_target() != target)  # noqa: B023 - awaited right away
            try:
                await (race(moved, send_and_block(target)) if target else moved)
            except Exception as error:  # Reported, or a round that needs this worker would wait forever.
                self.error = error
                connection.changed.notify()
                return

    async def _send_slice(self, name: str, header: ContributionHeader, index: int, payload: Bytes) -> None:
        """Returns once aggregator `name` holds the slice or has finally refused it."""
        transport = self._connection.transport
        path = routes.CONTRIBUTE.get_path(index)
        headers = {CONTRIBUTION_HEADER: msgspec.json.encode(header).decode()}
        duplicate_retry_seconds = _UPLOAD_RETRY_SECONDS
        while True:
            retry_seconds = _UPLOAD_RETRY_SECONDS
            try:
                async with self._slots.hold(name), transport.request(name, path, payload, headers=headers) as response:
                    window_seconds = msgspec.msgpack.decode(await response.read(), type=float)
                self.window_seconds = max(self.window_seconds, window_seconds)
                self._set_refusal(None)
                self.acknowledged_at.setdefault(index, time.monotonic())
                return
            except RefusedError as error:
                self._set_refusal(error.reason)
                self._connection.changed.notify()
                if error.reason in _FINAL_REFUSALS:
                    return
                # The leader discards the slices of a previous process's incomplete contribution at once. A complete
                # contribution stays for the whole round, so the retries back off: each one spends this worker's budget.
                if error.reason == "duplicate":
                    retry_seconds = duplicate_retry_seconds
                    duplicate_retry_seconds = min(2 * duplicate_retry_seconds, _MAX_DUPLICATE_RETRY_SECONDS)
            except UnavailableError:
                self._connection.start_probing(name)
            await asyncio.sleep(retry_seconds)

    def _set_refusal(self, reason: str | None) -> None:
        if self.refusal not in _FINAL_REFUSALS:
            self.refusal = reason
