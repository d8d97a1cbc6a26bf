"""Immutable blobs that many workers of a site request at once, cached in unlinked temporary files."""

import asyncio
import contextlib
import logging
import os
import tempfile
import time
import weakref
from collections.abc import AsyncIterator, Iterator

import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.errors import PullPushError
from pullpush.protocol.concurrency import start_task
from pullpush.protocol.sources import READ_IDLE_SECONDS, ReplicaSource
from pullpush.protocol.transport import CHUNK_SIZE, Stream, Transport

IDLE_SECONDS = 10.0
MAX_BYTES = 2**30
MAX_BLOB_COUNT = 256

_logger = logging.getLogger(__name__)


class _CacheWriteError(PullPushError):
    """Distinguishes a failure of the local disk from one of the connection, since both are OSError."""


@contextlib.contextmanager
def _translate_write_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise _CacheWriteError(f"cannot write a temporary file (see TMPDIR): {error}") from None


class _Blob:
    """Its file is closed with the last reference, so eviction never interrupts a reader."""

    def __init__(self) -> None:
        with _translate_write_errors():
            self._file = tempfile.TemporaryFile(buffering=0)  # noqa: SIM115 - closed by the finalizer
        weakref.finalize(self, self._file.close)
        self.size = 0

    def append(self, chunk: bytes) -> None:
        with _translate_write_errors():
            while chunk:
                count = self._file.write(chunk)
                self.size, chunk = self.size + count, chunk[count:]

    async def iterate_chunks(self) -> AsyncIterator[Bytes]:
        for offset in range(0, self.size, CHUNK_SIZE):
            yield np.frombuffer(os.pread(self._file.fileno(), CHUNK_SIZE, offset), np.uint8)


class BlobCache:
    """Fetches each blob from a replica once, and evicts the least recently used.

    The blobs of one joiner can exceed all the uploads that an aggregator holds, so they stay out of its memory.
    """

    def __init__(self, transport: Transport, site: str) -> None:
        self._transport, self._replicas = transport, ReplicaSource(transport, site)
        self._entries: dict[str, tuple[asyncio.Task[_Blob], float]] = {}

    async def open_blob(self, path: str) -> Bytes | Stream:
        """Returns a blob, uncached if the disk is full. Raises a transient error if no replica has it."""
        task = self._entries.pop(path)[0] if path in self._entries else None
        if task is None or _has_failed(task):
            task = start_task(self._replicas.read_from_any(lambda name: self._download(name, path)))
            task.add_done_callback(lambda _: self.evict())
        self._entries[path] = task, time.monotonic()
        try:
            blob = await asyncio.shield(task)
        except _CacheWriteError as error:
            _logger.warning("serving %s without the cache: %s", path, error)
            return await self._replicas.fetch(path)
        finally:  # A cancelled caller keeps its slot until the download ends, which bounds the downloads per worker.
            await asyncio.wait([task])
        return Stream(blob.size, blob.iterate_chunks())

    def evict(self) -> None:
        """Drops failures, idle blobs and those beyond MAX_BYTES or MAX_BLOB_COUNT."""
        total_bytes, cutoff = 0, time.monotonic() - IDLE_SECONDS
        for rank, (path, (task, used_at)) in enumerate(reversed(list(self._entries.items()))):
            if task.done():
                total_bytes += 0 if _has_failed(task) else task.result().size
                if _has_failed(task) or used_at < cutoff or total_bytes > MAX_BYTES or rank >= MAX_BLOB_COUNT:
                    del self._entries[path]

    async def _download(self, replica: str, path: str) -> _Blob:
        blob = _Blob()
        async with self._transport.request(replica, path, idle_seconds=READ_IDLE_SECONDS) as response:
            async for chunk in response.content.iter_any():
                blob.append(chunk)
        return blob


def _has_failed(task: asyncio.Task[_Blob]) -> bool:
    return task.done() and (task.cancelled() or task.exception() is not None)
