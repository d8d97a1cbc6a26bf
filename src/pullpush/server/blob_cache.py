"""Immutable blobs that many workers of a site ask for at once."""

import asyncio
import time
from collections.abc import Callable, Coroutine
from typing import Any

from pullpush.algorithm.kernels import Bytes
from pullpush.protocol.concurrency import start_task

_IDLE_SECONDS = 10.0
_MAX_BYTES = 128 * 2**20
_MIN_BLOB_COUNT = 8  # Kept whatever their size, so that the largest snapshot parts still cross sites once.


class BlobCache:
    """Fetches each blob once, and evicts the least recently used."""

    def __init__(self) -> None:
        self._entries: dict[str, tuple[asyncio.Task[Bytes], float]] = {}

    def get(self, path: str, fetch: Callable[[], Coroutine[Any, Any, Bytes]]) -> asyncio.Task[Bytes]:
        """Returns the shared task that fetches a blob. Failures are not cached."""
        task = self._entries.pop(path)[0] if path in self._entries else None
        if task is None or _has_failed(task):
            task = start_task(fetch())
            task.add_done_callback(lambda _: self.evict())
        self._entries[path] = task, time.monotonic()
        return task

    def evict(self) -> None:
        """Drops failures, idle blobs and those beyond the size limit."""
        total_bytes, cutoff = 0, time.monotonic() - _IDLE_SECONDS
        for rank, (path, (task, used_at)) in enumerate(reversed(list(self._entries.items()))):
            if task.done():
                total_bytes += 0 if _has_failed(task) else len(task.result())
                if _has_failed(task) or used_at < cutoff or (total_bytes > _MAX_BYTES and rank >= _MIN_BLOB_COUNT):
                    del self._entries[path]


def _has_failed(task: asyncio.Task[Bytes]) -> bool:
    return task.done() and (task.cancelled() or task.exception() is not None)
