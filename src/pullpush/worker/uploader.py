"""Keeps the slices of a worker's contribution on their aggregators."""

import asyncio
import math
import time
from typing import NamedTuple

import msgspec

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import RETRY_SECONDS, race
from pullpush.errors import RefusedError, UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.messages import ContributionHeader
from pullpush.transport.client import CONTRIBUTION_HEADER
from pullpush.worker.connection import Connection
from pullpush.worker.round_timer import UploadSample
from pullpush.worker.transfers import TransferSlots

_FINAL_REFUSALS = ("non-finite", "wrong-run", "wrong-parent", "wrong-size", "wrong-steps", "late", "revoked")
_UPLOAD_RETRY_SECONDS = 3 * RETRY_SECONDS
_MAX_DUPLICATE_RETRY_SECONDS = 5.0


class _Acknowledgement(NamedTuple):
    received_at: float
    request_seconds: float
    window_seconds: float


class Uploader:
    """Retries every upload until it succeeds, is finally refused or is cancelled."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._slots = TransferSlots()
        self.refusal: str | None = None
        """Why the current contribution is refused. A final reason stays; the next acknowledgement clears any other."""
        self.error: Exception | None = None
        """An unexpected exception that ended an upload."""
        self._byte_counts: dict[int, int] = {}
        self._acknowledgements: dict[int, _Acknowledgement] = {}
        """Each slice's first acknowledgement."""

    @property
    def acknowledged_count(self) -> int:
        """The number of the current contribution's slices that an aggregator has acknowledged."""
        return len(self._acknowledgements)

    def begin_contribution(self) -> None:
        """Forgets the previous contribution, whose uploads must be cancelled."""
        self.refusal = None
        self.error = None
        self._byte_counts = {}
        self._acknowledgements = {}

    async def measure_contribution(self, stopped_at: float) -> UploadSample:
        """Returns the progress of the current contribution, whose last local step ended at `stopped_at`."""
        acknowledgements = self._acknowledgements
        byte_count = sum(self._byte_counts[index] for index in acknowledgements)
        total_count = max(sum(self._byte_counts.values()), 1)
        fraction = byte_count / total_count
        ended_at = max(entry.received_at for entry in acknowledgements.values()) if fraction == 1 else time.monotonic()
        window_seconds = max((entry.window_seconds for entry in acknowledgements.values()), default=None)
        seconds_per_byte = min(
            (entry.request_seconds / self._byte_counts[index] for index, entry in acknowledgements.items()),
            default=math.inf,
        )
        return UploadSample(ended_at - stopped_at, fraction, window_seconds, total_count * seconds_per_byte)

    async def upload_slice(self, header: ContributionHeader, index: int, payload: Bytes) -> None:
        """Uploads a slice, and again whenever its aggregator changes or drops it. Cancel it after the commit."""
        connection = self._connection
        if connection.error:  # A duplicate worker's slice would keep the other process's contribution out.
            raise connection.error
        self._byte_counts[index] = len(payload)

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
            while True:
                await self._send_slice(target[0], header, index, payload)
                # The aggregator may have acknowledged a repeat just before it got the order to discard the slice.
                await connection.changed.wait_until(lambda: not is_discarded(), _MAX_DUPLICATE_RETRY_SECONDS)
                await connection.changed.wait_until(is_discarded)

        while True:
            target = get_target()
            # A new leader first announces no placement and then the same one, which must not restart the upload.
            moved = connection.changed.wait_until(lambda: get_target() not in (target, None))  # noqa: B023 - used once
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
                async with self._slots.hold(name):
                    started_at = time.monotonic()
                    async with transport.request(name, path, payload, headers=headers) as response:
                        window_seconds = msgspec.msgpack.decode(await response.read(), type=float)
                now = time.monotonic()
                self._set_refusal(None)
                self._acknowledgements.setdefault(index, _Acknowledgement(now, now - started_at, window_seconds))
                self._connection.changed.notify()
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
