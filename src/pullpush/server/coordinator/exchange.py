"""The leader's side of the exchange between sites: it sends the orders, times them, and steers the owners."""

import asyncio
import statistics
import time
from collections import Counter, defaultdict, deque
from collections.abc import AsyncIterator, Callable, Iterable, Mapping, Sequence

import msgspec
import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import TRANSIENT_ERRORS, gather_all
from pullpush.config import Config
from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.messages import ReducePlan
from pullpush.transport.client import Transport
from pullpush.transport.streams import Stream

REDUCE_IDLE_SECONDS = 60.0
MAX_REQUEST_COUNT = 15
"""Per aggregator. With a connection per slice, the handshakes can outlast their timeout at every retry."""
EXCHANGE_SLACK_SECONDS = 2.5
"""An exchange times out after this long plus three times its median duration, well before TCP reports a cut."""
PIN_SECONDS = 300.0
"""How long owners stay in the leader's site after a failed exchange, which may mean a cut between two other sites."""
SLOW_SITE_FACTOR = 1.5
SLOW_SITE_SLACK_SECONDS = 0.1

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


def _group_orders(orders: Sequence[tuple[str, ReducePlan]]) -> list[tuple[str, list[ReducePlan]]]:
    """Returns at most MAX_REQUEST_COUNT requests for each aggregator."""
    order_counts = Counter[str]()
    groups = defaultdict[tuple[str, int], list[ReducePlan]](list)
    for name, plan in orders:
        groups[name, order_counts[name] % MAX_REQUEST_COUNT].append(plan)
        order_counts[name] += 1
    return [(name, plans) for (name, _), plans in groups.items()]


class Exchange:
    """Runs the exchange of one attempt at a time. Earlier ones set its timeout, `slow_sites` and `is_pinned`."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self.slow_sites: set[str] = set()
        self._durations: deque[float] = deque(maxlen=9)
        self._started_at = self._pinned_until = float("-inf")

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
        arrivals: list[Arrival] = []
        requests = _group_orders(orders)
        unsent = set(range(len(requests)))
        path = routes.REDUCE.get_path()
        # An aggregator replies only at the end, so a fixed limit would fail every attempt on a slow link.
        idle_seconds = max(REDUCE_IDLE_SECONDS, 3 * max(self._durations, default=0))

        async def iterate_body(index: int, body: bytes) -> AsyncIterator[Bytes]:
            yield np.frombuffer(body, np.uint8)
            unsent.discard(index)
            if not unsent:
                on_sent()

        async def send_order(index: int, name: str, plans: list[ReducePlan]) -> None:
            body = msgspec.msgpack.encode(plans if len(plans) > 1 else plans[0])
            stream = Stream(len(body), iterate_body(index, body))
            try:
                async with self._transport.request(name, path, stream, idle_seconds=idle_seconds) as reply:
                    arrivals.append((name, routes.REDUCE.decode_reply(await reply.read())))
            except TRANSIENT_ERRORS:
                on_error(name)
                raise

        timeout_seconds = None
        if self._durations and not self.is_pinned:
            timeout_seconds = EXCHANGE_SLACK_SECONDS + 3 * statistics.median(self._durations)
        try:
            async with asyncio.timeout(timeout_seconds):
                await gather_all(send_order(index, *request) for index, request in enumerate(requests))
        except TimeoutError:
            raise UnavailableError(f"the exchange between sites took over {timeout_seconds:.1f} s") from None
        finally:  # Also when cancelled: the replicas' majority can answer before the last aggregator.
            self._durations.append(time.monotonic() - self._started_at)
            self.slow_sites = find_slow_sites(self._transport.config, arrivals)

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
