"""A replica's copies of the rule's state: the newest committed round's, and a delta per prepared attempt."""

import asyncio
import contextlib
from pathlib import Path

import msgspec
import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import Signal
from pullpush.errors import IntegrityError, RefusedError, UnavailableError
from pullpush.files import read_checked, write_checked
from pullpush.protocol import routes
from pullpush.protocol.messages import StateDelta
from pullpush.protocol.records import AttemptId
from pullpush.server.state_delta import apply_delta
from pullpush.storage.store import Store
from pullpush.transport.client import Transport

_STATE_SUFFIX = "filter"
_DELTA_SUFFIX = "delta.filter"
DELTA_INDEX = 1
"""The blob index of `routes.FILTER` that names an attempt's delta in place of its state."""
_RELAY_TIMEOUT_SECONDS = 5.0


async def fetch_delta(transport: Transport, peer: str, attempt_id: AttemptId) -> StateDelta:
    """Returns the delta that the replica `peer` has just stored. Raises a transient error if that fails."""
    try:
        async with asyncio.timeout(_RELAY_TIMEOUT_SECONDS):
            content = await transport.fetch(peer, routes.FILTER.get_path(*attempt_id, DELTA_INDEX), idle_seconds=1)
    except TimeoutError:
        raise UnavailableError(f"{peer} did not send the rule's state in {_RELAY_TIMEOUT_SECONDS:g} s") from None
    return msgspec.msgpack.decode(content.data, type=StateDelta)


class FilterFiles:
    """Stores the rule's states. A committed state is only ever replaced, since an empty state trusts attackers again.

    A delta is merged with its parent after the commit, and at the latest before the next delta is stored.
    """

    def __init__(self, store: Store) -> None:
        self._store = store
        self._files: set[tuple[AttemptId, str]] = set()
        self._committed_round = 0
        self._lock = asyncio.Lock()
        self.relay_lock = asyncio.Lock()
        """Held while a delta is fetched from a peer and stored."""
        self._committed = Signal()
        self._last_delta: dict[AttemptId, bytes] = {}
        """The content of the last delta file, which a peer may request after the merge has removed that file."""
        self.newest: AttemptId | None = None
        """The newest committed round whose state is here."""

    async def load(self, head_round: int) -> None:
        """Finds the files on the disk."""
        async with self._lock:
            self._files.clear()
            self._committed_round = 0
            self.newest = None
            for path in sorted(self._store.rounds_directory.glob("*.*.filter")):
                number, attempt, suffix = path.name.split(".", 2)
                attempt_id = AttemptId(int(number), attempt)
                self._files.add((attempt_id, suffix))
                with contextlib.suppress(IntegrityError):
                    if int(number) <= head_round and self._store.read_record(int(number)).commit.id == attempt_id:
                        self.mark_committed(attempt_id)

    async def run(self) -> None:
        """Merges each committed delta. Never returns."""
        while True:
            merged_round = self._committed_round
            with contextlib.suppress(OSError):  # `write_delta` retries the merge, and reports the error.
                async with self._lock:
                    await self._merge_newest()
            await self._committed.wait_until(lambda: self._committed_round != merged_round)  # noqa: B023

    async def write_delta(self, attempt_id: AttemptId, delta: StateDelta) -> None:
        """Stores the state after an attempt. Raises RefusedError without the parent; the leader then sends it whole."""
        async with self._lock:
            await self._merge_newest()
            if delta.parent_id not in (None, self.newest):
                raise RefusedError("no-state", "this replica lacks the rule's state of the previous round")
            self._last_delta = {attempt_id: msgspec.msgpack.encode(delta)}
            await self._write_file(attempt_id, _DELTA_SUFFIX, self._last_delta[attempt_id])

    def get_delta(self, attempt_id: AttemptId) -> Bytes:
        """Returns the encoded delta of the last `write_delta`. Raises RefusedError if that was another attempt's."""
        if attempt_id not in self._last_delta:
            raise RefusedError("not-found", f"this replica has no delta of attempt {attempt_id.attempt}")
        return np.frombuffer(self._last_delta[attempt_id], np.uint8)

    async def read_state(self, attempt_id: AttemptId) -> Bytes:
        """Returns a stored state. If it is missing or damaged, stops offering it and raises IntegrityError."""
        async with self._lock:
            return await self._read_state(attempt_id)

    async def add_committed(self, committed: AttemptId, rule_state: Bytes) -> None:
        """Stores a peer's state of a committed round, unless this replica has a later round's."""
        async with self._lock:
            if self.newest is None or self.newest.round < committed.round:
                await self._write_file(committed, _STATE_SUFFIX, rule_state)
                self.mark_committed(committed)
                await self._merge_newest()

    def mark_committed(self, committed: AttemptId) -> None:
        """Makes the state of `committed` the newest, if it is here."""
        if any(attempt_id == committed for attempt_id, _ in self._files):
            self.newest = committed
        self._committed_round = max(self._committed_round, committed.round)
        self._committed.notify()

    def _get_path(self, attempt_id: AttemptId, suffix: str) -> Path:
        return self._store.get_path(attempt_id.round, f"{attempt_id.attempt}.{suffix}")

    async def _write_file(self, attempt_id: AttemptId, suffix: str, content: Bytes | bytes) -> None:
        await asyncio.to_thread(write_checked, self._get_path(attempt_id, suffix), [content])
        self._files.add((attempt_id, suffix))

    async def _read_state(self, attempt_id: AttemptId) -> Bytes:
        def read_files() -> Bytes:
            if (attempt_id, _STATE_SUFFIX) in self._files:
                return read_checked(self._get_path(attempt_id, _STATE_SUFFIX))
            content = read_checked(self._get_path(attempt_id, _DELTA_SUFFIX))
            delta = msgspec.msgpack.decode(content.data, type=StateDelta)
            parent_path = delta.parent_id and self._get_path(delta.parent_id, _STATE_SUFFIX)
            return apply_delta(read_checked(parent_path) if parent_path else np.zeros(0, np.uint8), delta)

        try:
            return await asyncio.to_thread(read_files)
        except IntegrityError:
            if self.newest == attempt_id:
                self.newest = None
            raise

    async def _merge_newest(self) -> None:
        """Stores the full state of `newest`, and removes the older states and those of uncommitted attempts."""
        newest, committed_round = self.newest, self._committed_round
        if newest is None:
            return
        if (newest, _STATE_SUFFIX) not in self._files:
            try:
                await self._write_file(newest, _STATE_SUFFIX, await self._read_state(newest))
            except IntegrityError:
                return
        for file in [file for file in self._files if file[0].round <= committed_round]:
            if file != (newest, _STATE_SUFFIX):
                self._files.discard(file)
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(self._get_path(*file).unlink)
