"""The workers that have left the run. See journal/wrong-87-early-exit.md."""

import asyncio
import contextlib

import msgspec

from pullpush.concurrency import start_task
from pullpush.config import Config
from pullpush.errors import IntegrityError
from pullpush.files import read_checked, write_checked

_WRITE_TIMEOUT_SECONDS = 1.0


class ExitedWorkers:
    """Those whose launcher has reported their exit since they last subscribed. No round depends on them."""

    def __init__(self, config: Config, name: str) -> None:
        self._path = config.resolve_path(config.run.data_directory, f"{name}.exited-workers")
        self._lock = asyncio.Lock()
        self.indices: frozenset[int] = frozenset()
        with contextlib.suppress(OSError, IntegrityError):
            self.indices = msgspec.json.decode(read_checked(self._path).data, type=frozenset[int])
        self._stored_indices = self.indices

    async def add_worker(self, worker: int) -> None:
        """Records an exit. A slow or failing disk only leaves it in memory."""
        if worker not in self.indices:
            self.indices |= {worker}
            await asyncio.wait([start_task(self._store_indices())], timeout=_WRITE_TIMEOUT_SECONDS)

    def discard_worker(self, worker: int) -> None:
        """Records that `worker` has subscribed."""
        if worker in self.indices:
            self.indices -= {worker}
            start_task(self._store_indices())

    async def _store_indices(self) -> None:
        async with self._lock:
            if (indices := self.indices) != self._stored_indices:
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(write_checked, self._path, [msgspec.json.encode(sorted(indices))])
                    self._stored_indices = indices
