"""Immutable blobs that many workers of a site request at once, cached in an unlinked temporary file."""

import asyncio
import contextlib
import logging
import os
import tempfile
import time
import weakref
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import start_task, try_each
from pullpush.errors import PullPushError, RefusedError, UnavailableError
from pullpush.storage.replica_source import READ_IDLE_SECONDS, ReplicaSource
from pullpush.transport.client import Transport
from pullpush.transport.streams import CHUNK_SIZE, Stream

IDLE_SECONDS = 10.0
MAX_BYTES = 2**30
MAX_BLOB_COUNT = 4096

# Separate from the default executor, so that a slow disk delays no measurement of an upload. With one thread, a file
# is created only once.
_write_executor = ThreadPoolExecutor(1)
_read_executor = ThreadPoolExecutor(2)
_logger = logging.getLogger(__name__)


class _WriteError(PullPushError):
    """A failure of the local disk, as distinct from a connection's OSError."""


class _CacheFile:
    """A temporary file that is closed with its last reference, so that clearing the cache interrupts no reader."""

    def __init__(self) -> None:
        self.reserved_bytes = 0
        self._descriptor = -1

    def write(self, chunk: bytes, offset: int) -> None:
        try:
            if self._descriptor < 0:
                file = tempfile.TemporaryFile(buffering=0)  # noqa: SIM115 - closed by the finalizer
                weakref.finalize(self, file.close)
                self._descriptor = file.fileno()
            while chunk:
                count = os.pwrite(self._descriptor, chunk, offset)
                chunk = chunk[count:]
                offset = offset + count
        except OSError as error:
            raise _WriteError(f"cannot write a temporary file (see TMPDIR): {error}") from None

    async def iterate_chunks(self, start: int, stop: int) -> AsyncIterator[Bytes]:
        for offset in range(start, stop, CHUNK_SIZE):
            size = min(CHUNK_SIZE, stop - offset)
            yield await asyncio.get_running_loop().run_in_executor(_read_executor, self._read_chunk, offset, size)

    def _read_chunk(self, offset: int, size: int) -> Bytes:
        return np.frombuffer(os.pread(self._descriptor, size, offset), np.uint8)


@dataclass(frozen=True)
class _Blob:
    file: _CacheFile
    offset: int
    size: int


class BlobCache:
    """Fetches each blob from a replica once. The whole cache is cleared when it is full or idle.

    The blobs are on disk, since those of one joining worker can exceed all the uploads that an aggregator holds.
    """

    def __init__(self, transport: Transport, site: str) -> None:
        self._replicas = ReplicaSource(transport, site)
        self._downloads: dict[str, asyncio.Task[_Blob]] = {}
        self._file = _CacheFile()
        self._used_at = 0.0
        self._transfer_lock = asyncio.Lock()

    async def open_blob(self, path: str) -> Bytes | Stream:
        """Returns a blob, uncached if the disk is full. Raises a transient error if no replica has it."""
        self._used_at = time.monotonic()
        if path not in self._downloads:
            if self._file.reserved_bytes >= MAX_BYTES or len(self._downloads) >= MAX_BLOB_COUNT:
                self._clear_blobs()
            self._downloads[path] = start_task(self._download_blob(path))
        download = self._downloads[path]
        try:
            blob = await asyncio.shield(download)
        except _WriteError as error:
            _logger.warning("serving %s without the cache: %s", path, error)
            return await self._replicas.fetch(path)
        finally:  # A cancelled caller keeps its slot until the download ends, which bounds the downloads per worker.
            await asyncio.wait([download])
        return Stream(blob.size, blob.file.iterate_chunks(blob.offset, blob.offset + blob.size))

    def clear_if_idle(self) -> None:
        """Frees the file if no blob was requested for IDLE_SECONDS and none is being downloaded."""
        if time.monotonic() > self._used_at + IDLE_SECONDS and all(task.done() for task in self._downloads.values()):
            self._clear_blobs()

    def _clear_blobs(self) -> None:
        self._downloads = {}
        self._file = _CacheFile()

    @contextlib.asynccontextmanager
    async def _hold_link(self, replica: str) -> AsyncIterator[None]:
        """Admits one transfer at a time. TCP shares a site link by connection, so several would starve the sums."""
        was_last = self._replicas.list_replicas()[-1:] == [replica]
        async with self._transfer_lock:
            if not was_last and self._replicas.list_replicas()[-1:] == [replica]:
                raise UnavailableError(f"{replica} failed while this read was queued")
            yield

    async def _download_blob(self, path: str) -> _Blob:
        async def download_from(replica: str) -> _Blob:
            async with (
                self._hold_link(replica),
                self._replicas.monitor.open_blob(replica, path, READ_IDLE_SECONDS) as response,
            ):
                blob = _Blob(self._file, self._file.reserved_bytes, response.content_length or 0)
                blob.file.reserved_bytes += blob.size
                offset = blob.offset
                async for chunk in response.content.iter_any():
                    await asyncio.get_running_loop().run_in_executor(_write_executor, blob.file.write, chunk, offset)
                    offset += len(chunk)
            return blob

        async def download_unless_refused(replica: str) -> _Blob | None:
            """Returns None on a refusal. A worker's request for a nonexistent blob is not the replica's failure."""
            try:
                return await download_from(replica)
            except RefusedError:
                return None

        try:
            blob = await self._replicas.read_from_any(download_unless_refused)
            # The replica that refused may hold an abandoned record of the round.
            return blob or await try_each(self._replicas.list_replicas(), download_from)
        except BaseException:
            if (
                self._downloads.get(path) is asyncio.current_task()
            ):  # After `_clear_blobs`, the entry may belong to a later download.
                del self._downloads[path]
            raise
