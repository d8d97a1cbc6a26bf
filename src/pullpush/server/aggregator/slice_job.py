"""An aggregator's part in one slice of one attempt: a pipeline of summing, exchanging and serving, by segment."""

import asyncio
import contextlib
import itertools
import time
from collections import defaultdict, deque
from collections.abc import AsyncIterable, AsyncIterator, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import TRANSIENT_ERRORS, Signal, gather_all, start_task
from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.relay import DIGEST_SIZE, compute_digest
from pullpush.server.aggregator.reduction import Reduction
from pullpush.transport.client import Transport
from pullpush.transport.streams import Stream, read_pieces

MAX_BYTES_AHEAD = 2**24
"""How far a site sum may be ahead of its consumer. The buffers' site sum has a row for each worker."""

# Separate from the default executor, so that combining never queues behind summing.
_sum_executor = ThreadPoolExecutor(2)


class SliceJob:
    """Sums and exchanges one slice, starting on construction. Each segment can be read as soon as it exists."""

    def __init__(
        self, name: str, transport: Transport, reduction: Reduction, exchange_lock: asyncio.Lock | None = None
    ) -> None:
        self._exchange_lock = exchange_lock or asyncio.Lock()
        """Held during the request to the owner, so that jobs with the same lock share one connection."""
        self._name = name
        self._transport = transport
        self._reduction = reduction
        self._plan = reduction.plan
        self.arrival_seconds: dict[str, float] = {}
        """On the owner of a slice of the parameters: how long each source's site sum took to arrive."""
        self.started_at = time.monotonic()
        self._segments: list[Bytes] = []
        self._digests: list[bytes] = []
        """The hashes of the segments that a relay group has requested so far."""
        self._site_segments = defaultdict[tuple[str, int], asyncio.Future[Bytes]](asyncio.Future)
        self.cancelled = asyncio.Event()
        self._changed = Signal()
        self._task = start_task(self._combine_site_sums() if name == self._plan.owner else self._exchange_site_sum())
        self._task.add_done_callback(lambda _: self._changed.notify())

    @property
    def is_complete(self) -> bool:
        """Whether the whole aggregate is here."""
        return len(self._segments) == len(self._reduction.segment_sizes)

    @property
    def segment_count(self) -> int:
        """The number of segments in the whole aggregate."""
        return len(self._reduction.segment_sizes)

    def cancel(self) -> None:
        """Stops the work. Readers of an incomplete aggregate get UnavailableError."""
        self._task.cancel()
        self.cancelled.set()

    async def wait_for_aggregate(self) -> None:
        """Returns once the whole aggregate is here."""
        await asyncio.wait([self._task])
        await self._get_segment(len(self._reduction.segment_sizes) - 1)

    async def open_aggregate(self) -> Stream:
        """Returns the aggregate in segment order, once its first segment exists."""

        async def iterate_segments() -> AsyncIterator[Bytes]:
            for index in range(len(self._reduction.segment_sizes)):
                yield await self._get_segment(index)

        await self._get_segment(0)
        return Stream(sum(self._reduction.segment_sizes), iterate_segments())

    async def open_pieces(self, selection: Bytes) -> Stream:
        """Returns each segment's hash, followed by the segment if its byte in `selection` is not zero."""

        async def iterate_pieces() -> AsyncIterator[Bytes]:
            digests = b""  # Skipped segments' hashes are sent with the next piece, which saves writes.
            for index, is_selected in enumerate(selection):
                segment = await self._get_segment(index)
                if index == len(self._digests):
                    self._digests.append(compute_digest(segment.data))
                digests += self._digests[index]
                if is_selected:
                    yield np.frombuffer(digests, np.uint8)
                    yield segment
                    digests = b""
            yield np.frombuffer(digests, np.uint8)

        await self._get_segment(0)
        sizes = itertools.compress(self._reduction.segment_sizes, selection)
        return Stream(sum(sizes) + DIGEST_SIZE * len(selection), iterate_pieces())

    def list_stored_pieces(self) -> list[Bytes]:
        """Returns views of the complete aggregate that, concatenated, are the payload that replicas store."""
        return self._reduction.order_for_storage(self._segments)

    def open_stored_aggregate(self) -> Stream:
        """Returns the complete aggregate in the order in which replicas store it."""

        async def iterate_pieces() -> AsyncIterator[Bytes]:
            for piece in self.list_stored_pieces():
                yield piece

        return Stream(sum(self._reduction.segment_sizes), iterate_pieces())

    async def add_site_sum(self, source: str, segments: AsyncIterable[Bytes]) -> None:
        """On the owner, receives the site sum of aggregator `source`."""
        index = 0
        async for segment in segments:
            if not (future := self._site_segments[source, index]).done():
                future.set_result(segment)
            index += 1
            # Only this process can wait: TCP_USER_TIMEOUT ends a connection that is not read.
            while source == self._name and len(self._segments) < index - _count_segments_ahead(len(segment)):
                await self._changed.wait()
            if self._reduction.measures_links:
                self.arrival_seconds[source] = time.monotonic() - self.started_at

    def allocate_site_sum(self, size: int) -> Iterable[Bytes]:
        """Returns empty segments for a site sum of `size` bytes."""
        return _allocate_segments(self._reduction.split_site_sum(size))

    async def _get_segment(self, index: int) -> Bytes:
        if index >= len(self._segments):
            await self._changed.wait_until(lambda: index < len(self._segments) or self._task.done())
        if index < len(self._segments):
            return self._segments[index]
        cause = "it was abandoned" if self._task.cancelled() else self._task.exception()
        raise UnavailableError(f"{self._name} has no aggregate of attempt {self._plan.attempt}: {cause}")

    async def _append_segments(self, segments: AsyncIterable[Bytes]) -> None:
        async for segment in segments:
            self._segments.append(segment)
            self._changed.notify()

    def _compute_site_sum(self) -> AsyncIterator[Bytes]:
        loop = asyncio.get_running_loop()
        reduction = self._reduction
        sizes = reduction.split_site_sum(reduction.site_sum_size)
        futures = (
            loop.run_in_executor(_sum_executor, reduction.sum_segment, self._name, index) for index in range(len(sizes))
        )
        return _iterate_results(futures, _count_segments_ahead(max(sizes, default=0)))

    async def _exchange_site_sum(self) -> None:
        """Sends the site sum to the owner, whose reply begins before the request has ended."""
        plan = self._plan
        body = Stream(self._reduction.site_sum_size, self._compute_site_sum())
        path = routes.EXCHANGE.get_path(plan.round, plan.attempt, plan.slice_index)
        async with self._exchange_lock, self._transport.request(plan.owner, path, body) as response:
            segments = _allocate_segments(self._reduction.segment_sizes)
            await self._append_segments(read_pieces(response.content, segments))

    async def _combine_site_sums(self) -> None:
        async def combine(index: int) -> Bytes:
            keys = [(source, index) for source in self._reduction.summing_sources]
            site_segments = [await self._site_segments[key] for key in keys]
            for key in keys:
                del self._site_segments[key]
            return await asyncio.to_thread(self._reduction.combine_segment, index, site_segments)

        async def combine_segments() -> None:
            await self._fetch_parent_residual()
            indices = range(len(self._reduction.segment_sizes))
            await self._append_segments(_iterate_results(start_task(combine(index)) for index in indices))

        await gather_all([self.add_site_sum(self._name, self._compute_site_sum()), combine_segments()])

    async def _fetch_parent_residual(self) -> None:
        """Fetches the residual from the previous owner if that is a source of this attempt. Otherwise it stays zero."""
        parent = self._reduction.parent_residuals
        if parent and parent.owner != self._name and parent.owner in self._plan.sources:
            path = routes.RESIDUAL.get_path(*parent.attempt_id, self._plan.slice_index)
            with contextlib.suppress(*TRANSIENT_ERRORS):
                parent.aggregate = await self._transport.fetch(parent.owner, path)


def _allocate_segments(sizes: Iterable[int]) -> Iterable[Bytes]:
    return (np.empty(size, np.uint8) for size in sizes)


def _count_segments_ahead(segment_size: int) -> int:
    return max(MAX_BYTES_AHEAD // max(segment_size, 1), 2)


async def _iterate_results(
    futures: Iterator[asyncio.Future[Bytes]], max_pending_count: int | None = None
) -> AsyncIterator[Bytes]:
    """Starts up to `max_pending_count` of `futures` at a time, and yields their results in order.

    Cancels the remaining ones on exit.
    """
    pending = deque(itertools.islice(futures, max_pending_count))
    try:
        while pending:
            result = await pending.popleft()
            pending.extend(itertools.islice(futures, 1))
            yield result
    finally:
        for future in pending:
            future.cancel()
