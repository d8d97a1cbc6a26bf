"""Lets a replica that is far behind start from a recent snapshot. See journal/replica-catch-up.md."""

import asyncio
import errno
import logging
import os
from collections import deque
from collections.abc import AsyncIterator, Callable
from typing import NamedTuple

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import TRANSIENT_ERRORS, gather_all, start_task
from pullpush.errors import IntegrityError
from pullpush.files import get_free_bytes
from pullpush.protocol.records import Record
from pullpush.server.replica.repair import RepairingSource
from pullpush.storage.model_state import ModelState, Slicing
from pullpush.storage.replica_source import ReplicaSource
from pullpush.storage.retention import MIN_SKIP_ROUNDS, get_skip_distance
from pullpush.storage.sources import apply_aggregate, check_chain
from pullpush.storage.store import Store

_MAX_PENDING_WRITES = 8
_READ_AHEAD_BYTES = 128 * 2**20

_logger = logging.getLogger(__name__)


class _WriteBehindSource(RepairingSource):
    """Returns what it fetches before that is on the disk, so that the fsync overlaps the next transfer."""

    def __init__(self, store: Store, peers: ReplicaSource) -> None:
        super().__init__(store, peers)
        self._writes = deque[asyncio.Task[None]]()

    async def _write(self, write_payload: Callable[[], None]) -> None:
        self._writes.append(start_task(asyncio.to_thread(write_payload)))
        await self.wait_for_writes(_MAX_PENDING_WRITES)

    async def wait_for_writes(self, remaining_count: int = 0) -> None:
        """Returns once at most `remaining_count` writes are pending. Raises the OSError of one that failed."""
        while len(self._writes) > remaining_count:
            await self._writes.popleft()


class Skip(NamedTuple):
    """Rounds from a snapshot on, which are now stored."""

    first_record: Record
    """That of round 0."""
    records: list[Record]
    state: ModelState
    """The model of the last of `records`."""


async def skip_to_snapshot(store: Store, peers: ReplicaSource, head: Record | None, target: Record) -> Skip | None:
    """Stores the rounds from the newest readable snapshot to the parent of `target`, if that is far past `head`.

    Raises IntegrityError if `head` is not an ancestor of `target`.
    """
    head_round = head.round if head else 0
    if target.round <= head_round + MIN_SKIP_ROUNDS:
        return None
    source = _WriteBehindSource(store, peers)
    first_record = await (source if head else peers).read_record(0)
    assert first_record.manifest is not None
    slicing = Slicing(first_record.manifest)
    oldest_round = head_round + get_skip_distance(first_record.manifest)
    interval = first_record.manifest.snapshot_interval
    for snapshot_round in range(slicing.get_snapshot_round(target.round - 1), oldest_round - 1, -interval):
        if get_free_bytes(store.directory) < slicing.get_snapshot_size():  # Or every retry would download it.
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        ancestor, records = await _read_history(peers, head_round, snapshot_round, target)
        if ancestor != (head or first_record):
            raise IntegrityError(f"round {target.round} does not descend from this replica's round {head_round}")
        state = ModelState(slicing)
        if head is None:
            await asyncio.to_thread(store.write_record, first_record)
        try:
            # The first aggregates fill the link while the peers read the snapshot and this replica checks it.
            aggregates = source.iterate_aggregates(slicing, [record.commit for record in records], _READ_AHEAD_BYTES)
            await gather_all([source.load_snapshot(state, records[0].commit), _skip_aggregate(aggregates)])
        except TRANSIENT_ERRORS as error:
            _logger.warning("the snapshot of round %d cannot be read: %s", snapshot_round, error)
            continue
        for record in records[1:]:
            await apply_aggregate(state, record.commit, await anext(aggregates))
        await asyncio.to_thread(state.check_hash, records[-1].commit)
        await source.wait_for_writes()
        for record in records:  # Last, because a record declares that its round is stored here.
            await asyncio.to_thread(store.write_record, record)
        return Skip(first_record, records, state)
    return None


async def _skip_aggregate(aggregates: AsyncIterator[list[Bytes]]) -> None:
    """The snapshot's own aggregate is only stored."""
    await anext(aggregates)


async def _read_history(
    peers: ReplicaSource, ancestor_round: int, first_round: int, target: Record
) -> tuple[Record, list[Record]]:
    """Returns the ancestor of `target` in `ancestor_round`, and its ancestors from `first_round` on.

    All come from one peer, whose own chain connects them, so the rounds in between need not be read.
    """

    async def read_from(name: str) -> tuple[Record, list[Record]]:
        (ancestor,), records = await gather_all(
            [
                peers.read_records_from(name, ancestor_round, ancestor_round),
                peers.read_records_from(name, first_round, target.round - 1),
            ]
        )
        check_chain([*records, target])
        return ancestor, records

    return await peers.read_from_any(read_from)
