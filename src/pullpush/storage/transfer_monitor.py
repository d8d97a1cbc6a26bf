"""Finds a replica that sends much more slowly than another. See journal/bugs/hang-1232-slow-replica-stays-first.md."""

import asyncio
import contextlib
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from pullpush.concurrency import TRANSIENT_ERRORS, start_task
from pullpush.transport.client import Transport

SAMPLE_SECONDS = 6.0
"""The transfer time over which a replica's rate is measured."""
MIN_SPEEDUP = 3
MIN_BLOB_BYTES = 32 * 1024  # The time of a smaller transfer measures latency.
MAX_PROBED_RATE = 12.5e6
"""In bytes per second. A faster replica is never compared, so a site with a healthy one sends no probe elsewhere."""
MAX_PROBE_BYTES = 8 * 2**20

_logger = logging.getLogger(__name__)


@dataclass
class Transfer:
    """One read of a blob. The reader sets `byte_count` when the read is complete."""

    byte_count: int = 0


@dataclass
class _Sample:
    active_count: int = 0
    completed_at: float = 0.0
    demoted_at: float = 0.0
    byte_count: int = 0
    busy_seconds: float = 0.0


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

    @contextlib.contextmanager
    def measure_transfer(self, name: str, path: str) -> Iterator[Transfer]:
        """Times a read of the blob `path` from the replica `name`, and may start a comparison in the background."""
        sample, transfer, started_at = self._samples[name], Transfer(), time.monotonic()
        sample.active_count += 1
        try:
            yield transfer
        finally:
            sample.active_count -= 1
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
        # Each unfinished transfer may have received up to as many bytes as this one.
        rate = (sample.byte_count + sample.active_count * transfer.byte_count) / sample.busy_seconds
        sample.byte_count, sample.busy_seconds = 0, 0.0
        if rate < MAX_PROBED_RATE and (self._comparison is None or self._comparison.done()):
            self._comparison = start_task(self._compare_replicas(name, path, rate))

    async def _compare_replicas(self, name: str, path: str, rate: float) -> None:
        others = [other for other in self._list_replicas() if other != name]
        # If `name` itself passes the probe, the cause of the low `rate` has ended.
        if not others or await self._probe_replica(name, path, rate):
            return
        for other in others:
            if await self._probe_replica(other, path, rate):
                _logger.info("reading last from %s: it sends %.1f Mbit/s, and %s is faster", name, rate * 8e-6, other)
                self._samples[name].demoted_at = time.monotonic()
                self._demote_replica(name)
                return

    async def _probe_replica(self, name: str, path: str, rate: float) -> bool:
        """Returns whether `name` sends `path` at MIN_SPEEDUP times `rate`. A small blob is read repeatedly."""
        remaining_bytes = min(rate * SAMPLE_SECONDS, MAX_PROBE_BYTES)
        with contextlib.suppress(TimeoutError, *TRANSIENT_ERRORS):
            async with asyncio.timeout(remaining_bytes / (MIN_SPEEDUP * rate)):
                while True:
                    async with self._transport.request(name, path, idle_seconds=None) as response:
                        async for chunk in response.content.iter_any():
                            remaining_bytes -= len(chunk)
                            if remaining_bytes <= 0:
                                return True
        return False
