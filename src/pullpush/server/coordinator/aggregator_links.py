"""The leader's connections to the aggregators. They are also its failure detector."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import msgspec
from aiohttp import ClientWebSocketResponse, WSMsgType

from pullpush.concurrency import Signal, maintain_tasks, race, start_task
from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.membership import Membership
from pullpush.protocol.messages import AggregatorOrder, AggregatorReport, Announcement, ReducePlan
from pullpush.server.coordinator.silence_timeout import LONG_TIMEOUT_SECONDS, SilenceTimeout
from pullpush.server.coordinator.term import Term

_TICK_SECONDS = 0.1

_logger = logging.getLogger(__name__)


@dataclass
class _Link:
    websocket: ClientWebSocketResponse
    sent_membership: Membership | None = None
    """None until the first order."""
    silent_tick_count: int = 0


class AggregatorLinks:
    """Sends announcements and receives reports. `live` maps each responsive aggregator to its incarnation."""

    def __init__(
        self,
        term: Term,
        get_announcement: Callable[[], Announcement],
        on_report: Callable[[str, AggregatorReport], None],
        on_live_change: Callable[[], None],
    ) -> None:
        self._term = term
        self._get_announcement = get_announcement
        self._on_report = on_report
        self._on_live_change = on_live_change
        self.live: dict[str, str] = {}
        self._links: dict[str, _Link] = {}
        self._timeout = SilenceTimeout()
        self._timed_out_at: dict[str, float] = {}
        """By incarnation."""
        self._version = 0
        self._discarded_tokens: dict[str, list[int]] = {}
        self._excluded_until: dict[str, float] = {}
        self._changed = Signal()

    async def run(self) -> None:
        """Keeps a link to every aggregator of the cluster file. Never returns."""
        await maintain_tasks(self._list_aggregators, self._run_link)

    def send_announcement(self) -> None:
        """Sends the current announcement to every aggregator."""
        self._version += 1
        self._changed.notify()

    async def send_plans(self, name: str, plans: Sequence[ReducePlan]) -> None:
        """Returns once `plans` are written to an aggregator's link. Their results arrive in its reports."""
        if name not in self.live:
            raise UnavailableError(f"{name} was lost")
        try:
            # Cancelling a send would cancel the future on which aiohttp's later sends wait for a full buffer.
            await asyncio.shield(start_task(self._send_order(name, self._links[name], plans)))
        except OSError as error:
            raise UnavailableError(f"{name} is unreachable: {error}") from error

    def discard_slice(self, name: str, token: int) -> None:
        """Tells an aggregator to drop one slice."""
        self._discarded_tokens.setdefault(name, []).append(token)
        self._changed.notify()

    def exclude_aggregator(self, name: str, seconds: float) -> None:
        """Drops a link for a while. When it returns, the aggregator reports afresh what it holds."""
        self._excluded_until[name] = time.monotonic() + seconds
        self._changed.notify()

    def _list_aggregators(self) -> list[str]:
        return [server.name for server in self._term.config.get_servers("aggregator")]

    async def _run_link(self, name: str) -> None:
        await asyncio.sleep(self._excluded_until.pop(name, 0) - time.monotonic())
        async with self._term.service.transport.subscribe(name, routes.LINK.get_path()) as websocket:
            link = self._links[name] = _Link(websocket)
            try:
                with contextlib.suppress(OSError):
                    await race(
                        self._receive_reports(name, link),
                        self._send_announcements(name, link),
                        self._wait_for_silence(name, link),
                    )
            finally:
                del self._links[name]
                if self.live.pop(name, None):
                    _logger.warning("lost the link to %s", name)
                    self._on_live_change()

    async def _send_order(self, name: str, link: _Link, plans: Sequence[ReducePlan] = ()) -> None:
        membership = self._term.membership
        order = AggregatorOrder(
            announcement=self._get_announcement(),
            manifest=None if link.sent_membership else self._term.run.slicing.manifest,
            membership=None if membership is link.sent_membership else membership,
            discarded_tokens=self._discarded_tokens.pop(name, []),
            plans=list(plans),
        )
        link.sent_membership = membership
        await link.websocket.send_bytes(msgspec.msgpack.encode(order))

    async def _send_announcements(self, name: str, link: _Link) -> None:
        while name not in self._excluded_until:
            version = self._version
            await self._send_order(name, link)
            while version == self._version and name not in self._discarded_tokens | self._excluded_until:
                await self._changed.wait()

    async def _receive_reports(self, name: str, link: _Link) -> None:
        while (message := await link.websocket.receive()).type == WSMsgType.BINARY:
            link.silent_tick_count = 0
            report = msgspec.msgpack.decode(message.data, type=AggregatorReport)
            if name not in self.live:
                if time.monotonic() < self._timed_out_at.pop(report.incarnation, -math.inf) + LONG_TIMEOUT_SECONDS:
                    self._timeout.record_false_suspicion()
                self.live[name] = report.incarnation
                self._on_live_change()
            self._on_report(name, report)

    async def _wait_for_silence(self, name: str, link: _Link) -> None:
        """Counts ticks, not time, so that a stall of this process does not count as the aggregator's silence."""
        while link.silent_tick_count * _TICK_SECONDS < self._timeout.seconds:
            await asyncio.sleep(_TICK_SECONDS)
            link.silent_tick_count += 1
        if name in self.live:
            self._timed_out_at[self.live[name]] = time.monotonic()
