"""Finds the rounds that a run's own directory holds, which `verify` must check even while servers answer.

The cluster file in a backup names the original's servers, so their answers say nothing about the backup.

A run that was stopped inside a commit can have its newest round on a minority of the replicas. No command reads that
round until the run resumes.
"""

import os
from collections.abc import Iterable, Sequence

from pullpush.client.reader import RunReader
from pullpush.errors import IntegrityError
from pullpush.protocol.records import Record
from pullpush.storage.data_origin import LAUNCH_FILE_NAME, has_foreign_data
from pullpush.storage.head import MinorityHeadError, read_newest_majority_record
from pullpush.storage.store import Store


def list_local_stores(reader: RunReader) -> list[Store]:
    """Returns the archive or the replicas' directories, or nothing if the rounds are stored on other hosts."""
    if reader.remote_store:
        return [reader.remote_store]
    directories = [reader.path]
    if config := reader.config:
        if has_foreign_data(config):
            return []
        directories = [config.get_data_directory(replica.name) for replica in config.get_servers("replica")]
        present_count = sum(directory.is_dir() for directory in directories)
        required_count = 1 if config.is_single_host else config.replica_majority
        if present_count < required_count and not config.resolve_path(LAUNCH_FILE_NAME).exists():
            return []
    return [Store(directory, bypass_page_cache=True) for directory in directories]


def find_external_source(reader: RunReader) -> str | None:
    """Implements `Client.find_external_source`. In a backup, a link or an absolute path leads to the original."""
    if not (stores := list_local_stores(reader)):
        return "servers"
    root = (reader.path.parent if reader.config else reader.path).resolve()
    directories = [store.rounds_directory.resolve() for store in stores]
    external = [directory for directory in directories if not directory.is_relative_to(root)]
    return os.path.commonpath(external) if external else None


def check_stored_records(stores: Sequence[Store], records: Iterable[Record]) -> None:
    """Raises IntegrityError if none of `stores` has one of `records` intact."""
    for record in records:
        if not any(store.find_record(record.round) == record for store in stores):
            directories = ", ".join(store.location for store in stores)
            raise IntegrityError(f"the committed record of round {record.round} is missing or damaged in {directories}")


def find_last_majority_round(stores: Sequence[Store]) -> int:
    """Returns the last round that a majority of a one-host run's `stores` holds. Raises IntegrityError if none."""
    try:
        return read_newest_majority_record(stores)[0].round
    except MinorityHeadError:
        directories = ", ".join(str(store.directory) for store in stores if store.find_last_round() >= 0)
        raise IntegrityError(
            f"the copy is incomplete: rounds are stored only in {directories}, a minority of the replicas"
        ) from None
