"""The leader's side of the exchange between sites: it sends the orders, times them, and steers the owners."""

import asyncio
import statistics
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Coroutine, Iterable, Mapping, Sequence
from typing import Any

from pullpush.concurrency import Signal, gather_all
from pullpush.config import Config
from pullpush.errors import UnavailableError
from pullpush.protocol.messages import ReducePlan, ReduceResult

EXCHANGE_SLACK_SECONDS = 2.5
"""An exchange times out after this long plus three times its median duration, well before TCP reports a cut."""
PIN_SECONDS = 300.0
"""How long owners stay in the leader's site after a failed exchange, which may mean a cut between two other sites."""
SLOW_SITE_FACTOR = 1.5
SLOW_SITE_SLACK_SECONDS = 0.1
SLOW_SITE_WINDOW_SIZE = 3
"""A site is slow if it was late in most of this many exchanges. One is too few, since a moved owner starts cold."""

Arrival = tuple[str, Mapping[str, float]]
"""An owner, with the seconds after which it had each source's site sum."""


def find_slow_sites(config: Config, arrivals: Iterable[Arrival]) -> set[str]:
    """Returns the sites whose sums took much longer to reach other sites than the median site's."""
    durations = defaultdict[str, list[float]](list)
    for owner, source_seconds in arrivals:
        for source, seconds in source_seconds.items():
            if {owner, source} <= config.servers.keys() and config.servers[source].site != config.servers[owner].site:
                durations[config.servers[source].site].append(seconds)
    # The lower median, because every site's sums are late at the owners in a slow site.
    typical = {site: statistics.median_low(values) for site, values in durations.items()}
    limit = SLOW_SITE_FACTOR * statistics.median(typical.values() or [0]) + SLOW_SITE_SLACK_SECONDS
    return {site for site, seconds in typical.items() if seconds > limit}


class Exchange:
    """Runs the exchange of one attempt at a time. Earlier ones set its timeout, `slow_sites` and `is_pinned`."""

    def __init__(
        self, get_config: Callable[[], Config], send_plans: Callable[[str, list[ReducePlan]], Coroutine[Any, Any, None]]
    ) -> None:
        self._get_config = get_config
        self._send_plans = send_plans
        self._results: list[tuple[str, ReduceResult]] = []
        self._attempt_id = ""
        self._changed = Signal()
        self._late_sites: deque[set[str]] = deque(maxlen=SLOW_SITE_WINDOW_SIZE)
        self._durations: deque[float] = deque(maxlen=9)
        self._started_at = self._pinned_until = float("-inf")

    @property
    def slow_sites(self) -> set[str]:
        """The sites that should own no slice."""
        counts = Counter(site for sites in self._late_sites for site in sites)
        return {site for site, count in counts.items() if 2 * count > SLOW_SITE_WINDOW_SIZE}

    @property
    def is_pinned(self) -> bool:
        """Whether all owners belong in the leader's site, the only one known to reach every live aggregator."""
        return time.monotonic() < self._pinned_until

    async def run(
        self, orders: Sequence[tuple[str, ReducePlan]], on_sent: Callable[[], None], on_error: Callable[[str], None]
    ) -> None:
        """Returns once every aggregator of `orders` has the aggregate, or raises a transient error.

        Calls `on_sent` when the last order is written to its connection, and `on_error` with an aggregator that failed.
        """
        self._started_at = time.monotonic()
        self._attempt_id = orders[0][1].attempt
        results = self._results = []
        plans = defaultdict[str, list[ReducePlan]](list)
        for name, plan in orders:
            plans[name].append(plan)

        timeout_seconds = None
        if self._durations and not self.is_pinned:
            timeout_seconds = EXCHANGE_SLACK_SECONDS + 3 * statistics.median(self._durations)
        try:
            async with asyncio.timeout(timeout_seconds):
                await gather_all(self._send_plans(name, plans[name]) for name in plans)
                on_sent()
                await self._changed.wait_until(
                    lambda: len(results) == len(orders) or any(result.error for _, result in results)
                )
        except TimeoutError:
            raise UnavailableError(f"the exchange between sites took over {timeout_seconds:.1f} s") from None
        finally:  # Also when cancelled: the replicas' majority can answer before the last aggregator.
            self._durations.append(time.monotonic() - self._started_at)
            arrivals = [(name, result.arrival_seconds) for name, result in results]
            self._late_sites.append(find_slow_sites(self._get_config(), arrivals))
        for name, result in results:
            if result.error:
                on_error(name)
                raise UnavailableError(f"{name}: {result.error}")

    def add_result(self, aggregator: str, result: ReduceResult) -> None:
        """Takes an aggregator's result. One of an earlier attempt is ignored."""
        if result.attempt == self._attempt_id:
            self._results.append((aggregator, result))
            self._changed.notify()

    def record_failure(self, is_repeated: bool) -> None:
        """Pins the owners if the attempt failed late or repeatedly, as on a cut link. A lost aggregator fails early."""
        if is_repeated or time.monotonic() > self._started_at + EXCHANGE_SLACK_SECONDS:
            self._pinned_until = time.monotonic() + PIN_SECONDS
