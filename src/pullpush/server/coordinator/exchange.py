"""The leader's side of the exchange of sums between sites.

It sends the plans, times them, and decides which sites may own slices. A slice's owner adds up the sites' sums.
"""

import statistics
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Mapping, Sequence

from pullpush.concurrency import Signal
from pullpush.config import Config
from pullpush.errors import UnavailableError
from pullpush.protocol.messages import ReducePlan, ReduceResult
from pullpush.transport.client import Transport

LONG_TIMEOUT_SECONDS = 60.0
"""The timeout of the first exchange and of those with pinned owners. It grows with the measured durations, or every
attempt on a slow link would fail.
"""
EXCHANGE_SLACK_SECONDS = 2.5
"""An exchange times out after this long plus three times its median duration, well before TCP reports a cut."""
PIN_SECONDS = 300.0
"""The longest time for which a failed exchange, which may mean a cut between two other sites, pins the owners."""
SLOW_SITE_FACTOR = 1.5
SLOW_SITE_SLACK_SECONDS = 0.1
SLOW_SITE_WINDOW_SIZE = 3
"""A site is slow if it was late in most of this many exchanges. A single exchange may be late from a new owner."""

Arrival = tuple[str, Mapping[str, float]]
"""An owner's name, with the seconds after which it had received the site sum of each source."""
Orders = Sequence[tuple[str, ReducePlan]]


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
    """Runs the exchange of one attempt at a time. Earlier exchanges set the timeout, `slow_sites` and `is_pinned`."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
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
        """Whether all owners must be in the leader's site, the only site known to reach every live aggregator."""
        return time.monotonic() < self._pinned_until

    @property
    def was_late(self) -> bool:
        """Whether the last exchange exceeded the timeout that applies without pinned owners."""
        return bool(self._durations) and self._durations[-1] > self._compute_timeout()

    def _compute_timeout(self) -> float:
        return EXCHANGE_SLACK_SECONDS + 3 * statistics.median(self._durations)

    async def run(
        self,
        orders: Orders,
        send_plans: Callable[[Orders, Callable[[str, ReduceResult], None]], None],
        on_error: Callable[[str], None],
    ) -> None:
        """Returns once every aggregator of `orders` has the aggregate, or raises UnavailableError.

        Calls `on_error` with an aggregator that failed.
        """
        self._started_at = time.monotonic()
        pending = Counter(name for name, _ in orders)
        arrivals: list[Arrival] = []
        errors: list[tuple[str, str]] = []
        changed = Signal()

        def add_result(name: str, result: ReduceResult) -> None:
            if result.attempt == orders[0][1].attempt:
                pending[name] -= 1
                arrivals.append((name, result.arrival_seconds))
                if result.error:
                    errors.append((name, result.error))
                changed.notify()

        is_timeout_long = self.is_pinned or not self._durations
        if is_timeout_long:
            timeout_seconds = max(LONG_TIMEOUT_SECONDS, 3 * max(self._durations, default=0))
        else:
            timeout_seconds = self._compute_timeout()
        send_plans(orders, add_result)
        try:
            is_done = await changed.wait_until(lambda: errors or not pending.total(), timeout_seconds)
        finally:  # Also runs on cancellation: a majority of the replicas can answer before the last aggregator.
            self._durations.append(time.monotonic() - self._started_at)
            self._late_sites.append(find_slow_sites(self._transport.config, arrivals))
        if not is_done:
            if is_timeout_long:
                on_error(next(iter(+pending)))
            raise UnavailableError(f"the exchange between sites took over {timeout_seconds:.1f} s")
        if errors:
            on_error(errors[0][0])
            raise UnavailableError(": ".join(errors[0]))

    def record_failure(self, is_repeated: bool) -> None:
        """Pins the owners if the attempt failed late or repeatedly, as on a cut link. A lost aggregator fails early."""
        if is_repeated or time.monotonic() > self._started_at + EXCHANGE_SLACK_SECONDS:
            self.pin_owners()

    def pin_owners(self) -> None:
        """Makes `is_pinned` true for PIN_SECONDS."""
        self._pinned_until = time.monotonic() + PIN_SECONDS

    def unpin_owners(self) -> None:
        """Makes `is_pinned` false, once the cause of a failure has been removed."""
        self._pinned_until = float("-inf")
