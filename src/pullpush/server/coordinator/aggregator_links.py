"""The leader's connections to the aggregators, which also detect an aggregator's failure."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Iterable, Set

import msgspec
from aiohttp import WSMsgType

from pullpush.concurrency import Signal, maintain_tasks, race
from pullpush.protocol import routes
from pullpush.protocol.messages import AggregatorOrder, AggregatorReport, Announcement, ReducePlan, ReduceResult
from pullpush.protocol.records import Manifest
from pullpush.server.aggregator.leader_link import HEARTBEAT_SECONDS
from pullpush.server.coordinator.host_loss import wait_for_host_loss
from pullpush.server.coordinator.term import Term

SILENCE_TIMEOUT_SECONDS = 2.0
"""Closes the link to an aggregator that sends no report for this long, even if its host accepts connections."""
_REPORT_DUE_SECONDS = HEARTBEAT_SECONDS + 0.05

_logger = logging.getLogger(__name__)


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
        self.avoided: dict[str, str] = {}
        """The reason, by server name, why a reachable server is not used."""
        self.lost_hosts: Set[str] = set()
        """The hosts that were lost when the term began. The leader does not wait for their aggregators."""
        self._version = 0
        self._discarded_tokens: dict[str, list[int]] = {}
        self._plans: dict[str, list[ReducePlan]] = {}
        self._on_result: Callable[[str, ReduceResult], None] = lambda name, result: None
        self._excluded_until: dict[str, float] = {}
        self._changed = Signal()

    async def run(self) -> None:
        """Keeps a link to every aggregator of the run. Never returns."""
        await maintain_tasks(self._list_aggregators, self._run_link)

    def send_announcement(self) -> None:
        """Sends the current announcement to every aggregator."""
        self._version += 1
        self._changed.notify()

    def send_plans(
        self, orders: Iterable[tuple[str, ReducePlan]], on_result: Callable[[str, ReduceResult], None]
    ) -> None:
        """Sends each plan to its aggregator, replacing any unsent plans. `on_result` gets every later result."""
        self._on_result = on_result
        self._plans = {}
        for name, plan in orders:
            if name in self.live:
                self._plans.setdefault(name, []).append(plan)
        self._changed.notify()

    def discard_slice(self, name: str, token: int) -> None:
        """Tells an aggregator to drop one slice."""
        self._discarded_tokens.setdefault(name, []).append(token)
        self._changed.notify()

    def exclude_aggregator(self, name: str, seconds: float) -> None:
        """Closes the link to `name` for `seconds`. After reconnecting, the aggregator reports all its slices again."""
        self._excluded_until[name] = time.monotonic() + seconds
        self._changed.notify()

    def set_avoided(self, reasons: dict[str, str]) -> None:
        """Sets `avoided`. The link to an avoided aggregator stays closed, as if the aggregator were lost."""
        self.avoided = reasons
        self._changed.notify()

    def is_complete(self) -> bool:
        """Returns whether every aggregator is live, avoided or on a lost host."""
        return all(
            server.name in self.live or server.name in self.avoided or server.host in self.lost_hosts
            for server in self._term.config.get_servers("aggregator")
        )

    def _list_aggregators(self) -> list[str]:
        return [server.name for server in self._term.config.get_servers("aggregator")]

    def _find_address(self, name: str) -> object:
        spec = self._term.config.servers.get(name)
        return spec and spec.address

    async def _run_link(self, name: str) -> None:
        await asyncio.sleep(self._excluded_until.pop(name, 0) - time.monotonic())
        await self._changed.wait_until(lambda: name not in self.avoided)
        transport = self._term.service.transport
        address, spec = self._find_address(name), self._term.config.servers.get(name)
        async with transport.subscribe(name, routes.LINK.get_path()) as websocket:
            received_at = time.monotonic()

            async def wait_for_move() -> None:
                """Returns once the aggregator has moved, even if the process at the old address still runs."""
                while self._find_address(name) == address:
                    await transport.known_servers.changed.wait()

            async def wait_until_avoided() -> None:
                await self._changed.wait_until(lambda: name in self.avoided)

            async def wait_for_loss() -> None:
                assert spec is not None
                await wait_for_host_loss(spec, self._term.service.spec.host, lambda: received_at + _REPORT_DUE_SECONDS)

            async def send_orders() -> None:
                manifest: Manifest | None = self._term.run.slicing.manifest
                sent_membership = None
                while name not in self._excluded_until:
                    version = self._version
                    membership = self._term.membership
                    order = AggregatorOrder(
                        announcement=self._get_announcement(),
                        manifest=manifest,
                        membership=None if membership is sent_membership else membership,
                        discarded_tokens=self._discarded_tokens.pop(name, []),
                        plans=self._plans.pop(name, []),
                    )
                    await websocket.send_bytes(msgspec.msgpack.encode(order))
                    manifest = None
                    sent_membership = membership
                    while version == self._version and not any(
                        name in pending for pending in (self._plans, self._discarded_tokens, self._excluded_until)
                    ):
                        await self._changed.wait()

            async def receive_reports() -> None:
                nonlocal received_at
                while (message := await websocket.receive(SILENCE_TIMEOUT_SECONDS)).type == WSMsgType.BINARY:
                    received_at = time.monotonic()
                    report = msgspec.msgpack.decode(message.data, type=AggregatorReport)
                    if self.live.get(name) != report.incarnation:
                        self.live[name] = report.incarnation
                        self._on_live_change()
                    self._on_report(name, report)
                    for result in report.results:
                        self._on_result(name, result)

            try:
                with contextlib.suppress(OSError):
                    await race(wait_for_move(), wait_until_avoided(), wait_for_loss(), receive_reports(), send_orders())
            finally:
                self._plans.pop(name, None)
                if self.live.pop(name, None):
                    _logger.warning("lost the link to %s", name)
                    self._on_live_change()
