"""An aggregator's side of the WebSocket to one coordinator."""

import asyncio
from collections.abc import Iterable

import msgspec
from aiohttp import web

from pullpush.concurrency import Signal
from pullpush.protocol.membership import Membership
from pullpush.protocol.messages import (
    AggregateSketch,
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
    """The link to one coordinator. A deposed coordinator can stay connected, but the commit log fences it."""

    def __init__(
        self, incarnation: str, held_receipts: list[Receipt], sketches: Iterable[AggregateSketch] = ()
    ) -> None:
        self._incarnation = incarnation
        self.announcement: Announcement | None = None
        self.manifest: Manifest | None = None
        self.membership: Membership | None = None
        self._receipts = held_receipts
        self._refusals: set[Refusal] = set()
        self._results: list[ReduceResult] = []
        self._sketches = list(sketches)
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

    def add_sketch(self, sketch: AggregateSketch) -> None:
        """Queues `sketch` for the next report. The leader needs it only after the next round's receipts."""
        self._sketches.append(sketch)

    def set_incarnation(self, incarnation: str) -> None:
        """Sets a new incarnation, by which the next report tells the leader that every slice was dropped."""
        self._incarnation = incarnation
        self._receipts = []

    async def send_reports(self, websocket: web.WebSocketResponse) -> None:
        """Sends the queued items in batches, or an empty report every HEARTBEAT_SECONDS. Never returns."""
        while True:
            refusals = list(self._refusals)
            report = AggregatorReport(self._incarnation, self._receipts, refusals, self._results, self._sketches)
            self._receipts = []
            self._refusals = set()
            self._results = []
            self._sketches = []
            await websocket.send_bytes(msgspec.msgpack.encode(report))
            await asyncio.sleep(_BATCH_SECONDS)
            await self._changed.wait_until(lambda: self._receipts or self._refusals or self._results, HEARTBEAT_SECONDS)
