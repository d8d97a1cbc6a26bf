"""An aggregator's side of the WebSocket to one coordinator."""

import asyncio
from collections import deque
from collections.abc import Iterable

import msgspec

from pullpush.concurrency import Signal
from pullpush.protocol.membership import Membership
from pullpush.protocol.messages import (
    AggregateSketch,
    AggregatorReport,
    Announcement,
    Placement,
    Receipt,
    ReduceResult,
    Refusal,
)
from pullpush.protocol.records import Manifest
from pullpush.transport.fragments import FragmentedSocket

HEARTBEAT_SECONDS = 0.4
MAX_BATCH_BYTES = 256 * 1024
"""A report takes no further receipt beyond this size, so that a backlog of receipts delays no result for long."""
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
        self._receipts = deque(held_receipts)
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
        self.clear_receipts()

    def clear_receipts(self) -> None:
        """Drops the unsent receipts, whose slices are no longer held."""
        self._receipts.clear()

    async def send_reports(self, socket: FragmentedSocket, placement: Placement | None) -> None:
        """Sends the queued items in batches, or an empty report every HEARTBEAT_SECONDS. Never returns.

        The first report has only `placement`, since a new leader places no slices until that report has arrived.
        """
        report = AggregatorReport(self._incarnation, placement=placement, has_backlog=bool(self._receipts))
        while True:
            await socket.send_message(msgspec.msgpack.encode(report))
            await asyncio.sleep(_BATCH_SECONDS)
            await self._changed.wait_until(lambda: self._receipts or self._refusals or self._results, HEARTBEAT_SECONDS)
            report = self._take_report()

    def _take_report(self) -> AggregatorReport:
        receipts: list[Receipt] = []
        byte_count = 0
        while self._receipts and byte_count < MAX_BATCH_BYTES:
            receipts.append(self._receipts.popleft())
            byte_count += len(msgspec.msgpack.encode(receipts[-1]))
        items = receipts, list(self._refusals), self._results, self._sketches
        report = AggregatorReport(self._incarnation, *items, has_backlog=bool(self._receipts))
        self._refusals = set()
        self._results = []
        self._sketches = []
        return report
