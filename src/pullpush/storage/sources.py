"""The interface through which committed rounds are read, and the replay that turns them into a model."""

from __future__ import annotations

import asyncio
import itertools
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import AsyncIterator, Sequence
from typing import TYPE_CHECKING

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import TRANSIENT_ERRORS, gather_all, start_task
from pullpush.errors import IntegrityError, UnavailableError
from pullpush.protocol.records import Commit, Record

if TYPE_CHECKING:  # The module loads Numba, which reading records does not need.
    from pullpush.storage.model_state import ModelState, Slicing

RECORD_BATCH_SIZE = 64
"""A decoded record takes 0.4 MB at 1,000 workers."""
_READ_AHEAD_BYTES = 64 * 2**20
_MAX_READ_AHEAD_ROUNDS = 16


class NoIntactCopyError(IntegrityError, UnavailableError):
    """Every copy of a file is missing or damaged. A caller that waits through outages waits for a restored copy too."""


class Source(ABC):
    """A source of committed rounds. A read raises a transient error if no intact copy is available."""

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

    async def load_snapshot(self, state: ModelState, commit: Commit, first_commit: Commit | None = None) -> None:
        """Sets `state` to the snapshot of `commit` and checks the model hash. `first_commit` is round 0's commit."""
        for round_number, index in state.slicing.list_snapshot_parts(commit.round):
            origin = commit if round_number == commit.round else first_commit or (await self.read_record(0)).commit
            state.load_snapshot_part(round_number, index, await self.read_snapshot_part(origin, index))
        await asyncio.to_thread(state.check_hash, commit)

    async def load_newest_snapshot(self, state: ModelState, round_number: int) -> int:
        """Loads the newest readable snapshot that is not after `round_number`, and returns its round."""
        slicing = state.slicing
        errors = []
        for snapshot_round in range(slicing.get_snapshot_round(round_number), -1, -slicing.manifest.snapshot_interval):
            # A replay from an older snapshot needs this record too. Its error ends the search if no replica answers.
            commit = (await self.read_record(snapshot_round)).commit
            try:
                await self.load_snapshot(state, commit)
                return snapshot_round
            except TRANSIENT_ERRORS as error:
                errors.append(error)
        is_damaged = all(isinstance(error, IntegrityError) for error in errors)
        raise (NoIntactCopyError if is_damaged else UnavailableError)("; ".join(map(str, errors)))

    async def iterate_aggregates(self, slicing: Slicing, commits: Sequence[Commit]) -> AsyncIterator[list[Bytes]]:
        """Yields the aggregate of each commit, reading ahead so that round trips and disk reads overlap."""
        aggregate_size = sum(map(slicing.get_aggregate_size, slicing.indices))
        window = max(min(_READ_AHEAD_BYTES // aggregate_size, _MAX_READ_AHEAD_ROUNDS), 1)
        reads = (start_task(self.read_aggregate(slicing, commit)) for commit in commits)
        pending = deque(itertools.islice(reads, window))
        while pending:
            payloads = await pending.popleft()
            pending.extend(itertools.islice(reads, 1))
            yield payloads

    async def replay_commits(self, state: ModelState, commits: Sequence[Commit]) -> None:
        """Advances `state` through consecutive commits, without checking the model hash."""
        aggregates = self.iterate_aggregates(state.slicing, commits)
        for commit in commits:
            payloads = await anext(aggregates)
            await asyncio.to_thread(state.apply_aggregate, payloads, commit.outer_coefficients)


def list_record_batches(first: int, last: int) -> list[tuple[int, int]]:
    """Returns the first and the last round of each batch in which to read rounds `first` to `last`."""
    return [(start, min(start + RECORD_BATCH_SIZE - 1, last)) for start in range(first, last + 1, RECORD_BATCH_SIZE)]


def check_parent(parent: Commit, commit: Commit) -> None:
    """Raises IntegrityError unless `commit` directly follows `parent`."""
    is_next_round = commit.round == parent.round + 1
    if not is_next_round or commit.parent_hash != parent.model_hash or commit.parent_attempt != parent.attempt:
        raise IntegrityError(f"the record of round {commit.round} does not follow that of round {parent.round}")
