"""An aggregator's side of the WebSocket to one coordinator."""

import asyncio

import msgspec
from aiohttp import web

from pullpush.concurrency import Signal
from pullpush.protocol.membership import Membership
from pullpush.protocol.messages import (
    AggregatorReport,
    Announcement,
    Receipt,
    ReduceResult,
    Refusal,
)
from pullpush.protocol.records import Manifest

HEARTBEAT_SECONDS = 0.4
_BATCH_SECONDS = 0.002


class LeaderLink:
    """A connected coordinator. A deposed one can still be connected, but the commit log fences it."""

    def __init__(self, incarnation: str, held_receipts: list[Receipt]) -> None:
        self._incarnation = incarnation
        self.announcement: Announcement | None = None
        self.manifest: Manifest | None = None
        self.membership: Membership | None = None
        self._receipts = held_receipts
        self._refusals: set[Refusal] = set()
        self._results: list[ReduceResult] = []
        self._changed = Signal()

    def add_receipt(self, receipt: Receipt) -> None:
        """Queues `receipt` for the next report."""
        self._receipts.append(receipt)
        self._changed.notify()

    def add_refusal(self, refusal: Refusal) -> None:
        """Queues `refusal` for the next report."""
        self._refusals.add(refusal)
        self._changed.notify()

    def add_result(self, result: ReduceResult) -> None:
        """Queues `result` for the next report."""
        self._results.append(result)
        self._changed.notify()

    def set_incarnation(self, incarnation: str) -> None:
        """Makes the next report say that every slice was dropped."""
        self._incarnation = incarnation
        self._receipts = []

    async def send_reports(self, websocket: web.WebSocketResponse) -> None:
        """Sends what is queued in batches, and an empty report after HEARTBEAT_SECONDS without any. Never returns."""
        while True:
            report = AggregatorReport(self._incarnation, self._receipts, list(self._refusals), self._results)
            self._receipts = []
            self._refusals = set()
            self._results = []
            await websocket.send_bytes(msgspec.msgpack.encode(report))
            await asyncio.sleep(_BATCH_SECONDS)
            await self._changed.wait_until(lambda: self._receipts or self._refusals or self._results, HEARTBEAT_SECONDS)
