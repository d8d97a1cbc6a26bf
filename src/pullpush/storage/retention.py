"""Merges, stores and applies a `Retention`, and reads the deleted rounds from their archive."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

import msgspec

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import TRANSIENT_ERRORS
from pullpush.errors import ConfigError, IntegrityError, UnavailableError
from pullpush.files import check_pinned_paths, read_checked, write_checked
from pullpush.protocol.records import Commit, Record
from pullpush.protocol.retention import NO_RETENTION, Retention
from pullpush.protocol.round_copies import list_ranges
from pullpush.storage.archive import INDEX_FILE_NAME
from pullpush.storage.directory_source import DirectorySource
from pullpush.storage.remote_files import parse_location
from pullpush.storage.remote_store import RemoteStore
from pullpush.storage.sources import Source
from pullpush.storage.store import Store

if TYPE_CHECKING:  # The module loads Numba, which reading records does not need.
    from pullpush.storage.model_state import Slicing

_FILE_NAME = "retention"

_Result = TypeVar("_Result")


def merge_retentions(retentions: Iterable[Retention]) -> Retention:
    """Returns the union of retentions of one history. The longest archive has the rounds of all."""
    distinct = {NO_RETENTION, *retentions}
    newest = max(distinct, key=lambda retention: (retention.verified, retention.move_count, retention.archive))
    rounds = set[int]().union(*(retention.list_rounds() for retention in distinct))
    return msgspec.structs.replace(newest, deleted_rounds=list_ranges(rounds))


def is_own_history(store: Store, retention: Retention) -> bool:
    """Returns False if `retention` may refer to rounds that `resume` discarded, or to another run."""
    record = store.find_record(retention.verified.round)
    return record is not None and record.commit.id == retention.verified


def read_retention(store: Store) -> Retention:
    """Returns a replica's retention, or NO_RETENTION if the file is missing or damaged. Its peers have copies."""
    with contextlib.suppress(IntegrityError):
        return msgspec.json.decode(read_checked(store.directory / _FILE_NAME).data, type=Retention)
    return NO_RETENTION


def apply_retention(store: Store, retention: Retention) -> None:
    """Stores `retention` and then deletes its rounds, so that after a crash no deleted round looks like damage."""

    def write_retention() -> None:
        write_checked(store.directory / _FILE_NAME, [msgspec.json.encode(retention)])

    is_written = False
    with contextlib.suppress(OSError):  # On a full disk, the write succeeds only after the deletion.
        write_retention()
        is_written = True
    check_pinned_paths()
    rounds = retention.list_rounds()
    for name in store.list_round_files():
        if name[:8].isdigit() and int(name[:8]) in rounds and name.split(".")[-1].startswith(("aggregate", "snapshot")):
            (store.rounds_directory / name).unlink(missing_ok=True)
    if not is_written:
        write_retention()


class DeletedRounds:
    """What one reader knows about the deleted rounds, and its connection to their archive."""

    def __init__(self, read_retentions: Callable[[], Awaitable[Iterable[Retention]]]) -> None:
        self.retention = NO_RETENTION
        self.used_archive: str | None = None
        self._read_retentions = read_retentions
        self._stores: dict[str, Store] = {}

    async def read_round(self, commit: Commit, source: Source, read: Callable[[Source], Awaitable[_Result]]) -> _Result:
        """Returns `read(source)`, or for a deleted round the result of `read` on the archive."""
        if commit.round not in self.retention:
            try:
                return await read(source)
            except TRANSIENT_ERRORS:
                retentions = await self._read_retentions()
                self.retention = merge_retentions([self.retention, *retentions])
                if commit.round not in self.retention:
                    raise
        retention = self.retention
        self.used_archive = retention.archive
        try:
            if retention.archive not in self._stores:
                store = await asyncio.to_thread(open_archive, retention.archive)
                self._stores.setdefault(retention.archive, store)
            return await read(DirectorySource([self._stores[retention.archive]]))
        except (ConfigError, IntegrityError, UnavailableError) as error:
            self.retention = merge_retentions([self.retention, *await self._read_retentions()])
            if self.retention.archive != retention.archive:
                return await self.read_round(commit, source, read)
            raise type(error)(
                f"{retention.describe_round(commit.round)}, which this host cannot read ({error}); give that archive "
                "in place of the run"
            ) from None

    def close(self) -> None:
        """Deletes the temporary files of the archives at URLs."""
        for store in self._stores.values():
            if isinstance(store, RemoteStore):
                store.close()


def open_archive(archive: str) -> Store:
    """Returns the store of `Retention.archive`. Raises ConfigError or UnavailableError if this host cannot read it."""
    location = parse_location(archive)
    store = Store(location) if isinstance(location, Path) else RemoteStore(location)
    if store.find_last_round() < 0 and not (store.directory / INDEX_FILE_NAME).exists():
        raise ConfigError("it holds no round")
    return store


class RetainedSource(Source):
    """Reads from `source`, and from the archive the rounds that `source` has deleted."""

    def __init__(self, source: Source, deleted: DeletedRounds) -> None:
        self._source = source
        self._deleted = deleted

    async def read_records(self, first: int, last: int) -> list[Record]:
        return await self._source.read_records(first, last)

    async def read_aggregate(self, slicing: Slicing, commit: Commit) -> list[Bytes]:
        return await self._deleted.read_round(commit, self._source, lambda part: part.read_aggregate(slicing, commit))

    async def read_aggregate_slice(self, slicing: Slicing, commit: Commit, index: int) -> Bytes:
        return (await self.read_aggregate(slicing, commit))[index]

    async def read_snapshot_part(self, commit: Commit, index: int) -> Bytes:
        return await self._deleted.read_round(commit, self._source, lambda part: part.read_snapshot_part(commit, index))
