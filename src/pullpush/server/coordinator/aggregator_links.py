"""The leader's connections to the aggregators, which also detect an aggregator's failure."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Callable, Iterable, Set

import msgspec

from pullpush.concurrency import TRANSIENT_ERRORS, Signal, maintain_tasks, race
from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.messages import (
    AggregatorOrder,
    AggregatorReport,
    Announcement,
    Placement,
    ReducePlan,
    ReduceResult,
)
from pullpush.protocol.records import Manifest
from pullpush.server.aggregator.leader_link import HEARTBEAT_SECONDS
from pullpush.server.commit_log.interface import compute_lease_seconds
from pullpush.server.commit_log.lease_backoff import MAX_FACTOR
from pullpush.server.coordinator.host_loss import wait_for_host_loss
from pullpush.server.coordinator.term import Term
from pullpush.transport.fragments import FragmentedSocket

LINK_TIMEOUT_SECONDS = 0.7
"""How long a new leader waits for an aggregator that is not expected to hold slices."""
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
        self.suspects: Set[str] = set()
        """The aggregators that had answered no ping when the term began."""
        self._first_placements: dict[str, Placement] = {}
        """By aggregator: the placement in its first report."""
        self._open_names: set[str] = set()
        self._end_reasons: dict[str, str] = {}
        """By aggregator: why its last link has ended, or could not be opened."""
        self._loss_counts = Counter[tuple[int, str | None]]()
        """The number of lost links by the head's round and the aggregator's incarnation."""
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

    async def wait_for_first_reports(self) -> Placement | None:
        """Returns the previous leader's placement, if any, once every aggregator that may hold slices is live or lost.

        An open link has no time limit: if it is slow, so is the path on which its site would upload to another site.
        """
        config, placements = self._term.config, self._first_placements

        def find_absent() -> set[str]:
            names = {server.name for server in config.get_servers("aggregator") if server.host not in self.lost_hosts}
            # At the start of a run, an aggregator that refuses the connection may be about to listen.
            return names - self.live.keys() - self.avoided.keys() - (self._end_reasons.keys() if placements else set())

        def find_absent_holders() -> set[str]:
            names = find_absent() - self._end_reasons.keys()
            return names & {name for old in placements.values() for name in old.incarnations} if placements else names

        await self._changed.wait_until(lambda: not find_absent(), LINK_TIMEOUT_SECONDS)
        timeout_seconds = max(map(self._compute_idle_timeout, find_absent()), default=0) - LINK_TIMEOUT_SECONDS
        await self._changed.wait_until(lambda: not find_absent_holders() - self.suspects, timeout_seconds)
        await self._changed.wait_until(lambda: not find_absent_holders() & self._open_names)
        # An aggregator whose link had been closed has an outdated placement.
        candidates = list(placements.values())
        return max(candidates, key=candidates.count, default=None)

    def _compute_idle_timeout(self, name: str) -> float:
        """Returns how long the link to `name` may carry no data. Like a lease, it grows with the load of the hosts."""
        return max(compute_lease_seconds(self._term.config, server) for server in (name, self._term.service.name))

    def _compute_backoff_factor(self, name: str) -> int:
        """Returns the factor on the idle timeout. It doubles with each link to one process that a round has lost."""
        loss_count = self._loss_counts[self._term.run.head.round, self.live.get(name)]
        return max(self._term.log.lease_backoff.factor, min(1 << loss_count, MAX_FACTOR))

    def _list_aggregators(self) -> list[str]:
        return [server.name for server in self._term.config.get_servers("aggregator")]

    def _find_address(self, name: str) -> object:
        spec = self._term.config.servers.get(name)
        return spec and spec.address

    async def _run_link(self, name: str) -> None:
        await asyncio.sleep(self._excluded_until.pop(name, 0) - time.monotonic())
        await self._changed.wait_until(lambda: name not in self.avoided)
        transport = self._term.service.transport
        address, spec = self._find_address(name), transport.get_server(name)

        async def wait_for_move() -> str:
            """Returns once the aggregator has moved, even if the process at the old address still runs."""
            while self._find_address(name) == address:
                await transport.known_servers.changed.wait()
            return "it has moved"

        async def wait_until_avoided() -> str:
            await self._changed.wait_until(lambda: name in self.avoided)
            return "it is avoided"

        async def wait_for_loss(socket: FragmentedSocket) -> str:
            await wait_for_host_loss(
                spec, self._term.service.spec.host, lambda: socket.received_at + _REPORT_DUE_SECONDS
            )
            return "its host does not answer"

        try:
            async with transport.subscribe(name, routes.LINK.get_path()) as websocket:
                socket = FragmentedSocket(websocket)
                self._open_names.add(name)
                try:
                    transfers = self._receive_reports(name, socket), self._send_orders(name, socket)
                    reason = await race(wait_for_move(), wait_until_avoided(), wait_for_loss(socket), *transfers)
                except (UnavailableError, OSError) as error:
                    reason = str(error) or type(error).__name__
                self._end_link(name, reason)
        except TRANSIENT_ERRORS as error:
            self._end_link(name, str(error))
            raise
        finally:
            self._remove_link(name)

    def _end_link(self, name: str, reason: str) -> None:
        if name in self.live:
            _logger.warning("lost the link to %s: %s", name, reason)
            number = self._term.run.head.round
            self._loss_counts = Counter({key: count for key, count in self._loss_counts.items() if key[0] == number})
            self._loss_counts[number, self.live[name]] += 1
        elif reason != self._end_reasons.get(name):
            level = logging.WARNING if name in self._open_names else logging.INFO
            _logger.log(level, "the link to %s ended before its first report: %s", name, reason)
        self._end_reasons[name] = reason
        self._remove_link(name)

    def _remove_link(self, name: str) -> None:
        self._open_names.discard(name)
        self._plans.pop(name, None)
        self._changed.notify()
        if self.live.pop(name, None):
            self._on_live_change()

    async def _send_orders(self, name: str, socket: FragmentedSocket) -> str:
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
            await socket.send_message(msgspec.msgpack.encode(order))
            manifest = None
            sent_membership = membership
            while version == self._version and not any(
                name in pending for pending in (self._plans, self._discarded_tokens, self._excluded_until)
            ):
                await self._changed.wait()
        return "it has failed an attempt"

    async def _receive_reports(self, name: str, socket: FragmentedSocket) -> str:
        idle_seconds = self._compute_idle_timeout(name)
        while True:
            started_at = time.monotonic()
            message = await socket.receive_message(self._compute_backoff_factor(name) * idle_seconds)
            self._term.log.lease_backoff.add_delay(time.monotonic() - started_at, idle_seconds)
            report = msgspec.msgpack.decode(message, type=AggregatorReport)
            if report.placement:
                self._first_placements.setdefault(name, report.placement)
            if self.live.get(name) != report.incarnation:
                self.live[name] = report.incarnation
                self._changed.notify()
                self._on_live_change()
            self._on_report(name, report)
            for result in report.results:
                self._on_result(name, result)
