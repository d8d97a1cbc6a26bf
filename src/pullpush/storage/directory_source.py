"""Reads committed rounds from an archive or from the directories of stopped replicas."""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, TypeVar

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import try_each
from pullpush.errors import IntegrityError, UnavailableError
from pullpush.protocol.records import Commit, Record
from pullpush.storage.sources import Source
from pullpush.storage.store import Store

if TYPE_CHECKING:  # The module loads Numba, which reading records does not need.
    from pullpush.storage.model_state import Slicing

_Result = TypeVar("_Result")


class DirectorySource(Source):
    """Reads from the first of several stores that has an intact copy."""

    def __init__(self, stores: Sequence[Store]) -> None:
        self.stores = stores

    async def _read_from_any(self, read: Callable[[Store], _Result]) -> _Result:
        if len(self.stores) == 1:  # The store may be at a URL, and its outage must not be reported as damage.
            return await asyncio.to_thread(read, self.stores[0])
        try:
            return await try_each(self.stores, lambda store: asyncio.to_thread(read, store))
        except UnavailableError as error:
            raise IntegrityError(str(error)) from None

    async def read_records(self, first: int, last: int) -> list[Record]:
        rounds = range(first, last + 1)
        try:
            return await self._read_from_any(lambda store: store.read_records(rounds))
        except IntegrityError:
            if first == last:
                raise
            return [await self.read_record(number) for number in rounds]

    async def read_aggregate_slice(self, slicing: Slicing, commit: Commit, index: int) -> Bytes:
        return await self._read_from_any(lambda store: store.read_aggregate(slicing, commit, index))

    async def read_aggregate(self, slicing: Slicing, commit: Commit) -> list[Bytes]:
        try:  # A single call in a thread, since each thread switch costs more than reading a small slice.
            return await self._read_from_any(lambda store: store.read_whole_aggregate(slicing, commit))
        except IntegrityError:
            return await super().read_aggregate(slicing, commit)

    async def read_snapshot_part(self, commit: Commit, index: int) -> Bytes:
        return await self._read_from_any(lambda store: store.read_snapshot_part(commit, index))
