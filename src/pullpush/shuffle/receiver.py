"""Fills one worker's shard directory, and has its aggregator record the result."""

import asyncio
import json
import math
import os
import random
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
from blake3 import blake3
from msgspec import Meta, Struct
from rich.progress import Progress

from pullpush.concurrency import gather_all, race, start_task
from pullpush.errors import PullPushError, RefusedError, UnavailableError
from pullpush.shuffle import messages
from pullpush.shuffle.link_limiter import LinkLimiter
from pullpush.shuffle.links import AggregatorLinks, read_samples
from pullpush.shuffle.shard_directory import ShardDirectory
from pullpush.shuffle.shard_index import (
    MAX_BATCH_SAMPLES,
    Masks,
    Sample,
    ShardIndex,
    count_samples,
    decode_masks,
    encode_mask,
    encode_masks,
)

_Result = TypeVar("_Result")
_PendingBatch = tuple[int, str, int]
"""The batch number, the source host's site, and the bytes of the missing samples."""
_TRANSIENT_REASONS = ("absent", "busy")
_CONTENTS_DECODER = msgspec.msgpack.Decoder(Annotated[list[memoryview | None], Meta(max_length=MAX_BATCH_SAMPLES)])
_IDLE_SECONDS = messages.ORDER_TIMEOUT_SECONDS + 10
_RETRIES_PER_SECOND = 10
"""The retry rate for all absent hosts together, which is half of what a worker's budget allows."""


@dataclass(frozen=True, kw_only=True)
class ShuffleOptions:
    """The options of `pullpush shuffle` on one host."""

    output_directory: Path
    slots: Sequence[str]
    """The result of `list_slots`."""
    find_local_directory: Callable[[str], Path | None]
    """Returns where this machine has the samples of a host, or None if they must be fetched."""
    link_bytes_per_second: float
    timeout_seconds: float
    deadline: float = math.inf
    """A value of `time.monotonic`."""

    async def wait_for_timeout(self, get_activity_time: Callable[[], float]) -> None:
        """Returns at the deadline, or `timeout_seconds` after the last activity."""
        while (delay := min(get_activity_time() + self.timeout_seconds, self.deadline) - time.monotonic()) > 0:
            await asyncio.sleep(delay)


class ShardSummary(Struct, frozen=True):
    """The result for one worker."""

    worker: int
    directory: str
    sample_count: int
    written_count: int
    written_bytes: int
    missing_count: int


ShardResult = ShardSummary | PullPushError | OSError


class ShardReceiver:
    """Receives one shard. `received_at` is the time of the last progress, or 0 until the worker's index is located."""

    def __init__(self, worker: int, links: AggregatorLinks, options: ShuffleOptions, progress: Progress) -> None:
        self._worker = worker
        self._index: ShardIndex
        self._links = links
        self._options = options
        self._progress = progress
        self._task = progress.add_task(f"Worker {worker}", total=None)
        self._directory = ShardDirectory(options.output_directory, worker)
        self._missing: Masks = {}
        self._causes: dict[int | str, str] = {}
        """Why samples are missing, by the number of their batch or else by their host."""
        self.received_at = 0.0
        self._written_count = self._written_bytes = 0
        self._writes: set[asyncio.Task[None]] = set()

    async def receive_shard(self, *, may_record: bool) -> ShardResult:
        """Receives the shard. Returns an error instead of raising it, so that other shards and deliveries continue."""
        try:
            with self._directory.hold_lock():
                await self._download_index()
                self._directory.write_slot(self._options.slots[self._worker])
                return await self._fill_directory(may_record=may_record)
        except (PullPushError, OSError) as error:
            return error

    async def _download_index(self) -> None:
        timeout_seconds = min(self._options.timeout_seconds, self._options.deadline - time.monotonic())
        self._server, index_id = await self._links.locate_index(self._worker, timeout_seconds)
        self.received_at = time.monotonic()
        path = self._directory.download_path
        url_path = messages.INDEX.get_path(self._worker, index_id)

        async def download_file() -> None:
            with path.open("wb") as file:
                async for chunk in self._iterate_reply(url_path):
                    file.write(chunk)

        await self._retry_request(download_file)
        self._index = await asyncio.to_thread(ShardIndex, path, index_id)

    async def _fill_directory(self, *, may_record: bool) -> ShardSummary:
        """Receives the missing samples.

        Raises UnavailableError if the shard gets no record or lacks a recorded sample.
        """
        header = self._index.header
        record = await self._exchange_record(None)
        if record is None and not may_record:
            self._directory.unpublish()
            raise UnavailableError(
                f"worker {self._worker} has no record; wait until its host has finished `pullpush shuffle`, or, if it "
                "never will, pass --record-absent on an auditor or with the operator's cluster file"
            )
        self._progress.update(self._task, total=header.sample_count - count_samples(record or {}))
        host_batches = await asyncio.to_thread(self._inspect_directory, record or {})
        await self._receive_batches(host_batches)
        missing = {number: self._missing.get(number, 0) | mask for number, mask in (record or {}).items()}
        await asyncio.to_thread(self._write_missing_list, missing := self._missing | missing)
        missing_count = count_samples(missing)
        problem = (
            f"worker {self._worker} lacks {missing_count} samples, which {self._directory.missing_list_path} names"
        )
        if record is not None and self._missing:
            raise UnavailableError(
                f"{problem}; its record is final, so run again while their hosts do, or use --from-copy"
            )
        if missing_count > header.max_missing_count:
            raise UnavailableError(f"{problem}; --max-missing allows {header.max_missing_count}, so run again")
        if not self._directory.is_published():
            await asyncio.to_thread(os.sync)
        if may_record and await self._exchange_record(missing) != missing:
            self._directory.unpublish()
            raise UnavailableError(f"another machine has recorded worker {self._worker} meanwhile; run again")
        self._directory.publish()
        counts = header.sample_count - missing_count, self._written_count, self._written_bytes, missing_count
        return ShardSummary(self._worker, str(self._directory.final_path), *counts)

    async def _iterate_reply(self, path: str) -> AsyncIterator[bytes]:
        """Yields the reply's chunks. As a generator, it keeps the consumer's OSError out of the transport's handler."""
        async with self._links.transport.request(self._server, path, idle_seconds=_IDLE_SECONDS) as response:
            async for chunk in response.content.iter_any():
                yield chunk

    async def _retry_request(self, request: Callable[[], Awaitable[_Result]]) -> _Result:
        deadline = min(time.monotonic() + self._options.timeout_seconds, self._options.deadline)
        while True:
            try:
                return await request()
            except UnavailableError:
                if time.monotonic() > deadline:
                    raise
            await asyncio.sleep(1)

    async def _exchange_record(self, missing: Masks | None) -> Masks | None:
        arguments = self._server, messages.RECORD.get_path(self._worker, self._index.id), encode_masks(missing)
        reply = await self._retry_request(lambda: self._links.transport.fetch(*arguments, idle_seconds=_IDLE_SECONDS))
        return decode_masks(reply.data)

    def _inspect_directory(self, excluded: Masks) -> dict[str, list[_PendingBatch]]:
        """Deletes all but the intact samples, and sets `_missing`. Returns the incomplete batches, by host."""
        is_empty = self._directory.is_empty()
        self._directory.prune_files(self._index, excluded)
        host_batches = defaultdict(list)
        for number in range(self._index.batch_count):
            batch = self._index.read_batch(number)
            samples = batch.select_samples(~excluded.get(number, 0))
            absent = [
                index for index in samples if is_empty or not self._directory.keep_sample(batch.host, samples[index])
            ]
            if absent:
                self._missing[number] = sum(1 << index for index in absent)
                host_batches[batch.host].append((number, batch.site, sum(samples[index].size for index in absent)))
            self._progress.advance(self._task, len(samples) - len(absent))
        return host_batches

    async def _receive_batches(self, host_batches: dict[str, list[_PendingBatch]]) -> None:
        """Fetches from all hosts concurrently. They share the limiter's slots, so all links are busy until the end."""
        host_queues = []
        for host in random.sample(list(host_batches), len(host_batches)):
            host_queues += [(host, iter(host_batches[host]))] * math.ceil(messages.MAX_FETCH_COUNT / len(host_batches))
        limiter = LinkLimiter(self._options.link_bytes_per_second / self._index.header.site_worker_count)
        retry_seconds = max(len(host_queues) / _RETRIES_PER_SECOND, 0.5)
        self.received_at = time.monotonic()

        async def receive_from_hosts() -> None:
            await gather_all(
                self._receive_host_batches(host, batches, limiter, retry_seconds) for host, batches in host_queues
            )

        await race(receive_from_hosts(), self._options.wait_for_timeout(lambda: self.received_at))
        await asyncio.gather(*self._writes)  # A thread cannot be cancelled, and `_missing` must count its files.

    async def _receive_host_batches(
        self, host: str, batches: Iterator[_PendingBatch], limiter: LinkLimiter, retry_seconds: float
    ) -> None:
        directory = self._options.find_local_directory(host)
        for number, site, byte_count in batches:
            while True:
                try:
                    async with limiter.admit_transfer(*("", 0) if directory else (site, byte_count)):
                        started_at = time.monotonic()
                        await self._receive_batch(number, directory)
                    break
                except (UnavailableError, RefusedError) as error:
                    if isinstance(error, RefusedError) and error.reason not in _TRANSIENT_REASONS:
                        raise
                    self._causes[host] = str(error)
                # A host that stalls its deliveries waits longer, and so occupies the slots less.
                await asyncio.sleep(retry_seconds + time.monotonic() - started_at)
            self.received_at = time.monotonic()

    async def _receive_batch(self, number: int, directory: Path | None) -> None:
        batch = self._index.read_batch(number)
        samples = batch.select_samples(self._missing[number])
        contents: Sequence[bytes | memoryview | None]
        if directory:
            contents = await asyncio.to_thread(read_samples, os.fsencode(directory), list(samples.values()))
        else:
            contents = await self._fetch_samples(number)
        self._writes.add(task := start_task(self._store_samples(number, batch.host, samples, contents)))
        await asyncio.shield(task)
        self._writes.discard(task)

    async def _fetch_samples(self, number: int) -> list[memoryview | None]:
        """Fetches the missing samples of batch `number`. A malformed delivery counts as empty."""
        path, mask = messages.FETCH.get_path(self._worker, self._index.id, number), encode_mask(self._missing[number])
        body = await self._links.transport.fetch(self._server, path, mask, idle_seconds=_IDLE_SECONDS)
        try:
            contents: list[memoryview | None] = _CONTENTS_DECODER.decode(body.data)
        except msgspec.DecodeError:
            return []
        return contents

    async def _store_samples(
        self, number: int, host: str, samples: dict[int, Sample], contents: Sequence[bytes | memoryview | None]
    ) -> None:
        def write_files() -> Iterator[int]:
            for (index, sample), content in zip(samples.items(), contents, strict=False):
                if content is not None and blake3(content).digest() == sample.digest:
                    self._directory.write_sample(host, sample, content)
                    yield index

        written = await asyncio.to_thread(lambda: list(write_files()))
        self._written_count += len(written)
        self._written_bytes += sum(samples[index].size for index in written)
        self._progress.advance(self._task, len(written))
        if mask := self._missing.pop(number) - sum(1 << index for index in written):
            self._missing[number] = mask
            self._causes[number] = "the source file is missing, or differs from the index"

    def _write_missing_list(self, missing: Masks) -> None:
        path = self._directory.missing_list_path
        if not missing:
            return path.unlink(missing_ok=True)
        with path.open("w") as file:
            for number in sorted(missing.keys() & range(self._index.batch_count)):
                batch = self._index.read_batch(number)
                cause = self._causes.get(number) or self._causes.get(batch.host, "the timeout or the deadline passed")
                for index, sample in batch.select_samples(missing[number]).items():
                    is_recorded = not self._missing.get(number, 0) >> index & 1
                    entry = {"host": batch.host, "name": os.fsdecode(sample.name)}
                    print(json.dumps(entry | {"cause": "not in the record" if is_recorded else cause}), file=file)
