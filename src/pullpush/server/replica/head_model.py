"""A replica's one copy of the state in memory, and the snapshots that are written from it."""

import asyncio
import threading
from typing import NamedTuple

import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.algorithm.outer.interface import OuterCoefficients
from pullpush.concurrency import start_task
from pullpush.protocol.records import Commit
from pullpush.server.replica.next_model import NextModel
from pullpush.storage.model_state import ModelState, Slicing
from pullpush.storage.sources import Source
from pullpush.storage.store import Store


class _Snapshot(NamedTuple):
    state: ModelState
    commit: Commit
    task: asyncio.Task[None]


class HeadModel:
    """The head's model. A committed round is applied in place, in the background, once no snapshot is reading it."""

    def __init__(self, store: Store, slicing: Slicing) -> None:
        self.slicing = slicing
        self.commit: Commit | None = None
        """The commit whose model this object holds, or None before a successful load."""
        self._store = store
        self._state = ModelState(slicing)
        self._next_model = NextModel(self._state)
        self._unapplied: tuple[Commit, list[Bytes]] | None = None
        self._apply_lock = threading.Lock()
        self._snapshot: _Snapshot | None = None

    async def load_snapshot(self, source: Source, commit: Commit, first_commit: Commit) -> None:
        """Fills a new instance from the snapshot of `commit`."""
        await source.load_snapshot(self._state, commit, first_commit)
        self.commit = commit

    async def load_round(self, source: Source, commit: Commit) -> None:
        """Fills a new instance by replay, and stores the snapshots that it passes."""
        snapshot_round = await source.load_newest_snapshot(self._state, commit.round)
        for record in await source.read_records(snapshot_round + 1, commit.round):
            await source.replay_commits(self._state, [record.commit])
            if self.slicing.list_stored_parts(record.round):
                await asyncio.to_thread(self._state.check_hash, record.commit)
                await self._restore_snapshot(record.commit)
        await asyncio.to_thread(self._state.check_hash, commit)
        self.commit = commit

    async def compute_next_hash(
        self, payloads: list[Bytes], coefficients: OuterCoefficients, *, is_committed: bool = False
    ) -> str:
        """Like `NextModel.compute_hash`. Raises OSError while a snapshot that needs the state cannot be written."""
        await self._apply_round()
        if coefficients.rebased_layers is not None:
            await self.wait_for_snapshot()
        return await asyncio.to_thread(self._next_model.compute_hash, payloads, coefficients, is_committed=is_committed)

    def advance_round(self, commit: Commit, payloads: list[Bytes]) -> None:
        """Advances to `commit`. Call it after `compute_next_hash` and, for a snapshot round, `wait_for_snapshot`."""
        assert self._unapplied is None
        self.commit = commit
        self._unapplied = commit, payloads
        if self.slicing.list_stored_parts(commit.round):
            self._start_snapshot(self._state, commit)
        else:
            start_task(self._apply_round())

    async def wait_for_snapshot(self) -> None:
        """Returns once the newest snapshot is on the disk. Raises OSError, and tries again, if writing it failed."""
        if pending := self._snapshot:
            try:
                await asyncio.shield(pending.task)
            except OSError:
                if self._snapshot is pending:
                    self._start_snapshot(pending.state, pending.commit)
                raise

    def get_pending_snapshot_part(self, commit: Commit, index: int) -> Bytes | None:
        """Returns a copy of one part of the snapshot of `commit`, if that is only in memory."""
        pending, unapplied = self._snapshot, self._unapplied
        if pending is None or pending.commit != commit or (unapplied and unapplied[0] == commit):
            return None
        if pending.task.done() and not pending.task.exception():
            return None
        return np.concatenate(pending.state.get_snapshot_part(commit.round, index))

    async def _apply_round(self) -> None:
        if unapplied := self._unapplied:
            if self._snapshot and self._snapshot.state is self._state and self._snapshot.commit != unapplied[0]:
                await self.wait_for_snapshot()
            await asyncio.to_thread(self._apply_commit, unapplied[0])

    def _apply_commit(self, commit: Commit) -> None:
        """Does nothing if another thread has applied `commit`."""
        with self._apply_lock:
            if self._unapplied and self._unapplied[0] == commit:
                self._state.apply_aggregate(self._unapplied[1], commit.outer_coefficients)
                self._unapplied = None

    def _start_snapshot(self, state: ModelState, commit: Commit) -> None:
        def apply_and_write() -> None:
            self._apply_commit(commit)
            write_snapshot(self._store, state, commit)

        self._snapshot = _Snapshot(state, commit, start_task(asyncio.to_thread(apply_and_write)))

    async def _restore_snapshot(self, commit: Commit) -> None:
        """Stores the state as the snapshot of `commit`. On a full disk, keeps a copy as the pending snapshot."""
        try:
            await asyncio.to_thread(write_snapshot, self._store, self._state, commit)
        except OSError:
            state = ModelState(self.slicing)
            for index in self.slicing.list_stored_parts(commit.round):
                payload = np.concatenate(self._state.get_snapshot_part(commit.round, index))
                state.load_snapshot_part(commit.round, index, payload)
            self._start_snapshot(state, commit)


def write_snapshot(store: Store, state: ModelState, commit: Commit) -> None:
    """Stores `state` as the snapshot of `commit`."""
    for index in state.slicing.list_stored_parts(commit.round):
        store.write_snapshot_part(commit, index, state.get_snapshot_part(commit.round, index))
