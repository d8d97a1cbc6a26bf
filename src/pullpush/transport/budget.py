"""The resource budget of one worker certificate at one server. See journal/worker-budget.md.

An honest worker's traffic grows with the round rate and the model, so no fixed rate fits. Each resource is therefore a
token bucket that refills slowly with time and by an honest worker's needs with every round.
"""

import asyncio
import logging
import time
from collections.abc import Mapping
from contextvars import ContextVar
from typing import Literal, NamedTuple

from pullpush.concurrency import Signal

Resource = Literal["connections", "requests", "failed requests", "frames", "received bytes", "sent bytes", "log lines"]

_WARNING_INTERVAL_SECONDS = 60.0
REQUEST_OVERHEAD_BYTES = 4096

_logger = logging.getLogger(__name__)


class Limit(NamedTuple):
    """A token bucket's capacity, and its refill per second and per round."""

    capacity: float
    per_second: float
    per_round: float = 0


BASE_LIMITS: Mapping[Resource, Limit] = {
    "connections": Limit(capacity=256, per_second=10, per_round=4),
    "requests": Limit(capacity=256, per_second=20, per_round=2),
    "failed requests": Limit(capacity=256, per_second=20, per_round=1),
    "frames": Limit(capacity=256, per_second=20, per_round=3),
    "received bytes": Limit(capacity=2**22, per_second=2**17, per_round=2 * REQUEST_OVERHEAD_BYTES),
    "sent bytes": Limit(capacity=2**28, per_second=2**20),
    "log lines": Limit(capacity=10, per_second=1 / 60),
}
"""The limits of a server that transfers no slices."""


class _Bucket:
    """A token bucket. It counts the spent tokens, not the remaining ones, so that a larger limit applies at once."""

    def __init__(self) -> None:
        self.spent = 0.0
        self.refilled_at = time.monotonic()
        self.warned_at = -_WARNING_INTERVAL_SECONDS
        self.queue = asyncio.Lock()  # Only the first waiter wakes for a refill.


class Budget:
    """One certificate's token buckets. A balance can be negative, since some costs are known only afterwards."""

    def __init__(self, worker: int | str, limits: Mapping[Resource, Limit]) -> None:
        self.worker = worker
        """The index or the host that the certificate names."""
        self.label = f"{'host' if isinstance(worker, str) else 'worker'} {worker}"
        self.worker_count = 1
        """The number of workers that share the certificate, which multiplies each capacity and each rate per second."""
        self.limits = limits
        self._buckets = {resource: _Bucket() for resource in limits}
        self._refunded = Signal()

    def spend(self, resource: Resource, amount: float = 1) -> None:
        """Takes `amount` tokens, even if that makes the balance negative."""
        self._refill(resource).spent += amount

    def refund(self, resource: Resource, amount: float = 1) -> None:
        """Returns tokens, up to the capacity."""
        bucket = self._buckets[resource]
        bucket.spent = max(bucket.spent - amount, 0)
        if bucket.queue.locked():
            self._refunded.notify()

    def grant_round(self, worker_count: int = 1) -> None:
        """Adds what `worker_count` honest workers need for one round."""
        for resource, limit in self.limits.items():
            if limit.per_round:
                self.refund(resource, worker_count * limit.per_round)

    def is_exhausted(self, resource: Resource) -> bool:
        """Returns whether less than one token is left."""
        return self._compute_deficit(resource) > 0

    async def wait_for_token(self, resource: Resource) -> None:
        """Returns once at least one token is left. Concurrent callers return in the order of their calls."""
        bucket = self._buckets[resource]
        async with bucket.queue:
            while (deficit := self._compute_deficit(resource)) > 0:
                if time.monotonic() >= bucket.warned_at + _WARNING_INTERVAL_SECONDS:
                    bucket.warned_at = time.monotonic()
                    _logger.warning("%s is throttled: it exceeded its budget of %s", self.label, resource)
                # The event loop's timers have a resolution of 1 ms.
                await self._refunded.wait(deficit / (self.worker_count * self.limits[resource].per_second) + 0.001)

    def _compute_deficit(self, resource: Resource) -> float:
        return self._refill(resource).spent + 1 - self.worker_count * self.limits[resource].capacity

    def _refill(self, resource: Resource) -> _Bucket:
        bucket = self._buckets[resource]
        now = time.monotonic()
        rate = self.worker_count * self.limits[resource].per_second
        bucket.spent = max(bucket.spent - (now - bucket.refilled_at) * rate, 0)
        bucket.refilled_at = now
        return bucket


class Budgets(dict[int | str, Budget]):
    """A server's budgets by `Budget.worker`. They outlive connections, and a new one needs a new certificate."""

    def __init__(self) -> None:
        super().__init__()
        self._limits = BASE_LIMITS

    def __missing__(self, worker: int | str) -> Budget:
        return self.setdefault(worker, Budget(worker, self._limits))

    def set_limits(self, limits: Mapping[Resource, Limit]) -> None:
        """Changes the limits of all workers."""
        self._limits = limits
        for budget in self.values():
            budget.limits = limits


current_budget: ContextVar[Budget | None] = ContextVar("current_budget", default=None)
"""Set in every task that a worker's connection started."""


def charge_log_record(record: logging.LogRecord) -> bool:
    """A logging filter: names the worker that caused `record`, and drops it if that worker's budget is exhausted."""
    if budget := current_budget.get():
        if record.name != __name__:  # The warnings about throttling have their own interval.
            if budget.is_exhausted("log lines"):
                return False
            budget.spend("log lines")
        record.worker = budget.worker
    return True
