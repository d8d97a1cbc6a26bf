"""Finds a replica that sends much more slowly than another. See journal/bugs/hang-1232-slow-replica-stays-first.md."""

import asyncio
import contextlib
import logging
import math
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field

from aiohttp import ClientResponse

from pullpush.concurrency import TRANSIENT_ERRORS, start_task
from pullpush.errors import UnavailableError
from pullpush.transport.client import Transport

SAMPLE_SECONDS = 6.0
"""The transfer time over which a replica's rate is measured."""
ACCEPTED_SECONDS = 60.0
"""If no replica was faster, the next comparison waits this long unless the rate halves. Probes share the slow link."""
MIN_SPEEDUP = 3
CONFIRMATION_COUNT = 2
MIN_BLOB_BYTES = 32 * 1024  # The time of a smaller transfer measures latency.
MAX_PROBED_RATE = 12.5e6
"""In bytes per second. A faster replica is never compared, so a site with a healthy one sends no probe elsewhere."""
MAX_PROBE_BYTES = 8 * 2**20

_logger = logging.getLogger(__name__)


class InterruptedTransferError(UnavailableError):
    """A transfer was ended because another replica is faster. The next read of that blob is not interrupted."""


@dataclass(eq=False)
class _Transfer:
    """One read of a blob."""

    path: str
    timeout: asyncio.Timeout
    is_interruptible: bool
    response: ClientResponse | None = None

    @property
    def size(self) -> int:
        """The blob's bytes, or 0 before the response."""
        return (self.response and self.response.content_length) or 0

    @property
    def byte_count(self) -> int:
        """The bytes that have arrived so far."""
        return self.response.content.total_bytes if self.size and self.response else 0


@dataclass
class _Sample:
    transfers: set[_Transfer] = field(default_factory=set)
    interrupted_paths: set[str] = field(default_factory=set)
    completed_at: float = 0.0
    demoted_at: float = 0.0
    byte_count: int = 0
    busy_seconds: float = 0.0
    accepted_at: float = -math.inf
    accepted_rate: float = 0.0
    """The rate at `accepted_at`, when no other replica was faster."""


class TransferMonitor:
    """Calls `demote_replica(name)` if another replica delivers a probe MIN_SPEEDUP times faster than `name` sends."""

    def __init__(
        self, transport: Transport, list_replicas: Callable[[], list[str]], demote_replica: Callable[[str], None]
    ) -> None:
        self._transport = transport
        self._list_replicas = list_replicas
        self._demote_replica = demote_replica
        self._samples = defaultdict[str, _Sample](_Sample)
        self._comparison: asyncio.Task[None] | None = None

    @contextlib.asynccontextmanager
    async def open_blob(self, name: str, path: str, idle_seconds: float) -> AsyncIterator[ClientResponse]:
        """Yields the response of the replica `name`, times its read, and may start a comparison in the background.

        Raises InterruptedTransferError if a faster replica would deliver the whole blob before this one ends.
        """
        sample, started_at = self._samples[name], time.monotonic()
        transfer = _Transfer(path, asyncio.timeout(None), is_interruptible=path not in sample.interrupted_paths)
        sample.interrupted_paths.discard(path)
        sample.transfers.add(transfer)
        watch = start_task(self._watch_transfer(name, transfer))
        try:
            async with transfer.timeout, self._transport.request(name, path, idle_seconds=idle_seconds) as response:
                transfer.response = response
                yield response
        except TimeoutError:
            if not transfer.timeout.expired():
                raise
            sample.interrupted_paths.add(path)
            raise InterruptedTransferError(f"{name} sends {path} much more slowly than another replica") from None
        finally:
            sample.transfers.remove(transfer)
            watch.cancel()
        if started_at < sample.demoted_at:  # The demotion may have expired during this transfer.
            self._demote_replica(name)
        if transfer.byte_count < MIN_BLOB_BYTES:
            return
        now = time.monotonic()
        sample.byte_count += transfer.byte_count
        sample.busy_seconds += now - max(started_at, sample.completed_at)
        sample.completed_at = now
        if sample.busy_seconds < SAMPLE_SECONDS:
            return
        rate = (sample.byte_count + sum(other.byte_count for other in sample.transfers)) / sample.busy_seconds
        sample.byte_count, sample.busy_seconds = 0, 0.0
        self._start_comparison(name, path, rate)

    async def _watch_transfer(self, name: str, transfer: _Transfer) -> None:
        """Measures a transfer that outlasts a sample. The replica's concurrent transfers share its link equally."""
        while True:
            first_count = transfer.byte_count
            await asyncio.sleep(SAMPLE_SECONDS)
            if first_count or transfer.byte_count >= MIN_BLOB_BYTES:
                byte_count = max(transfer.byte_count - first_count, MIN_BLOB_BYTES) * len(self._samples[name].transfers)
                self._start_comparison(name, transfer.path, byte_count / SAMPLE_SECONDS)

    def _start_comparison(self, name: str, path: str, rate: float) -> None:
        sample = self._samples[name]
        is_accepted = time.monotonic() < sample.accepted_at + ACCEPTED_SECONDS and 2 * rate > sample.accepted_rate
        if rate < MAX_PROBED_RATE and not is_accepted and (self._comparison is None or self._comparison.done()):
            self._comparison = start_task(self._compare_replicas(name, path, rate))

    async def _compare_replicas(self, name: str, path: str, rate: float) -> None:
        sample, others = self._samples[name], [other for other in self._list_replicas() if other != name]
        if not others:
            return
        # One flow can stall on a congested link that all replicas share, so a new flow of `name` is the reference.
        for _ in range(CONFIRMATION_COUNT):
            if (own_rate := await self._probe_replica(name, path, rate)) == math.inf:
                return  # The cause of the low `rate` has ended.
            rate = max(rate, own_rate)
            while others and await self._probe_replica(others[0], path, rate) < math.inf:
                del others[0]
            if not others:
                sample.accepted_at, sample.accepted_rate = time.monotonic(), rate
                return
        _logger.info("reading last from %s: it sends %.1f Mbit/s, and %s is faster", name, rate * 8e-6, others[0])
        sample.demoted_at = time.monotonic()
        self._demote_replica(name)
        for transfer in sample.transfers:
            if transfer.is_interruptible and MIN_SPEEDUP * (transfer.size - transfer.byte_count) > transfer.size:
                transfer.is_interruptible = False
                transfer.timeout.reschedule(0)

    async def _probe_replica(self, name: str, path: str, rate: float) -> float:
        """Returns the rate at which `name` sends `path`, or infinity once that reaches MIN_SPEEDUP times `rate`.

        A small blob is read repeatedly.
        """
        byte_count, max_count = 0, min(rate * SAMPLE_SECONDS, MAX_PROBE_BYTES)
        timeout_seconds = max_count / (MIN_SPEEDUP * rate)
        with contextlib.suppress(TimeoutError, *TRANSIENT_ERRORS):
            async with asyncio.timeout(timeout_seconds):
                while True:
                    async with self._transport.request(name, path, idle_seconds=None) as response:
                        async for chunk in response.content.iter_any():
                            byte_count += len(chunk)
                            if byte_count >= max_count:
                                return math.inf
        return byte_count / timeout_seconds
