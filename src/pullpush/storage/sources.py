"""The interface through which committed rounds are read, and the replay that turns them into a model."""

from __future__ import annotations

import asyncio
import itertools
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import AsyncIterator, Sequence
from typing import TYPE_CHECKING

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import gather_all, start_task, try_each
from pullpush.errors import IntegrityError
from pullpush.protocol.records import Commit, Record
from pullpush.storage.store import BaseStore

if TYPE_CHECKING:  # It loads Numba, which reading records does not need.
    from pullpush.storage.model_state import ModelState, Slicing

RECORD_BATCH_SIZE = 256
_READ_AHEAD_BYTES = 64 * 2**20
_MAX_READ_AHEAD_ROUNDS = 16
_SNAPSHOT_READ_BYTES = 256 * 2**20
_MIN_CONCURRENT_BYTES = 8 * 2**20


class Source(ABC):
    """Reads raise a transient error if the data is not available intact."""

    @abstractmethod
    async def read_records(self, first: int, last: int) -> list[Record]:
        """Returns the records of rounds `first` to `last`."""

    @abstractmethod
    async def read_aggregate_slice(self, slicing: Slicing, commit: Commit, index: int) -> Bytes:
        """Returns one slice of a round's aggregate."""

    @abstractmethod
    async def read_snapshot_part(self, commit: Commit, index: int) -> Bytes:
        """Returns one part of the state after `commit`."""

    async def read_record(self, round_number: int) -> Record:
        """Returns one record."""
        return (await self.read_records(round_number, round_number))[0]

    async def read_aggregate(self, slicing: Slicing, commit: Commit) -> list[Bytes]:
        """Returns all slices of a round's aggregate."""
        return await gather_all(self.read_aggregate_slice(slicing, commit, index) for index in slicing.indices)

    async def load_snapshot(self, state: ModelState, commit: Commit) -> None:
        """Sets `state` to the snapshot of `commit` and checks the model hash."""
        slots = _create_part_slots(state.slicing)

        async def load_part(round_number: int, index: int) -> None:
            origin = commit if round_number == commit.round else (await self.read_record(round_number)).commit
            async with slots:
                payload = await self.read_snapshot_part(origin, index)
                state.load_snapshot_part(round_number, index, payload)

        await gather_all(itertools.starmap(load_part, state.slicing.list_snapshot_parts(commit.round)))
        await asyncio.to_thread(state.check_hash, commit)

    async def load_newest_snapshot(self, state: ModelState, round_number: int) -> int:
        """Loads the newest readable snapshot that is not after `round_number`, and returns its round."""

        async def load_round(snapshot_round: int) -> int:
            await self.load_snapshot(state, (await self.read_record(snapshot_round)).commit)
            return snapshot_round

        slicing = state.slicing
        return await try_each(
            range(slicing.get_snapshot_round(round_number), -1, -slicing.manifest.snapshot_interval), load_round
        )

    async def iterate_aggregates(
        self, slicing: Slicing, commits: Sequence[Commit], byte_count: int = _READ_AHEAD_BYTES
    ) -> AsyncIterator[list[Bytes]]:
        """Yields the aggregate of each commit, reading ahead so that round trips and disk reads overlap."""
        reads = (start_task(self.read_aggregate(slicing, commit)) for commit in commits)
        pending = deque(itertools.islice(reads, get_read_ahead_count(slicing, byte_count)))
        while pending:
            payloads = await pending.popleft()
            pending.extend(itertools.islice(reads, 1))
            yield payloads

    async def replay_commits(self, state: ModelState, commits: Sequence[Commit]) -> None:
        """Advances `state` through consecutive commits, without checking the model hash."""
        aggregates = self.iterate_aggregates(state.slicing, commits)
        for commit in commits:
            await apply_aggregate(state, commit, await anext(aggregates))

    async def copy_payloads(self, slicing: Slicing, commit: Commit, store: BaseStore) -> None:
        """Writes a round's aggregate, and its snapshot if it has one, to `store`."""
        slots = _create_part_slots(slicing)

        async def copy_part(index: int) -> None:
            async with slots:
                payload = await self.read_snapshot_part(commit, index)
                await asyncio.to_thread(store.write_snapshot_part, commit, index, [payload])

        if commit.round:
            payloads = await self.read_aggregate(slicing, commit)
            await asyncio.to_thread(store.write_aggregate, commit.round, commit.attempt, payloads)
        await gather_all(map(copy_part, slicing.list_stored_parts(commit.round)))


async def apply_aggregate(state: ModelState, commit: Commit, payloads: Sequence[Bytes]) -> None:
    """Advances `state` to `commit`. The slices of a large model get a thread each."""
    if state.parameters.nbytes < _MIN_CONCURRENT_BYTES:
        return await asyncio.to_thread(state.apply_aggregate, payloads, commit.outer_coefficients)
    await gather_all(
        asyncio.to_thread(state.apply_slice, index, payload, commit.outer_coefficients)
        for index, payload in enumerate(payloads)
    )


def _create_part_slots(slicing: Slicing) -> asyncio.Semaphore:
    """One connection does not fill a long link, so parts are read concurrently, as far as the memory allows."""
    return asyncio.Semaphore(max(_SNAPSHOT_READ_BYTES * len(slicing.indices) // slicing.get_snapshot_size(), 2))


def get_read_ahead_count(slicing: Slicing, byte_count: int = _READ_AHEAD_BYTES) -> int:
    """Returns how many rounds to read at once, so that their aggregates have about `byte_count` bytes."""
    aggregate_size = sum(map(slicing.get_aggregate_size, slicing.indices))
    return max(min(byte_count // aggregate_size, _MAX_READ_AHEAD_ROUNDS), 1)


def check_chain(records: Sequence[Record]) -> None:
    """Raises IntegrityError unless each record directly follows the one before."""
    for parent, child in itertools.pairwise(records):
        check_parent(parent.commit, child.commit)


def check_parent(parent: Commit, commit: Commit) -> None:
    """Raises IntegrityError unless `commit` directly follows `parent`."""
    is_next_round = commit.round == parent.round + 1
    if not is_next_round or commit.parent_hash != parent.model_hash or commit.parent_attempt != parent.attempt:
        raise IntegrityError(f"the record of round {commit.round} does not follow that of round {parent.round}")
