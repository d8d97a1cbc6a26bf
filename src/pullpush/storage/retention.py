"""The opt-in deletion of rounds that an archive has verified. See journal/retention.md."""

import contextlib
import math

import msgspec

from pullpush.errors import IntegrityError
from pullpush.files import read_checked, write_checked
from pullpush.protocol.records import NO_RETENTION, Manifest, Retention
from pullpush.storage.store import Store

_FILE_NAME = "retention"
MIN_SKIP_ROUNDS = 16


def get_skip_distance(manifest: Manifest) -> int:
    """Returns how many rounds a snapshot must be ahead of a replica's head for that replica to skip to it.

    Replicas delete nothing within this distance of their head, so one that needs a deleted round can always skip.
    """
    return math.ceil(MIN_SKIP_ROUNDS / manifest.snapshot_interval) * manifest.snapshot_interval


def read_retention(store: Store) -> Retention:
    """Returns what a replica has been told to delete. If that file is lost, the replica's peers have copies."""
    with contextlib.suppress(IntegrityError):
        return msgspec.json.decode(read_checked(store.directory / _FILE_NAME).data, type=Retention)
    return NO_RETENTION


def write_retention(store: Store, retention: Retention) -> None:
    """Stores `retention` durably."""
    write_checked(store.directory / _FILE_NAME, [msgspec.json.encode(retention)])


def delete_archived_payloads(store: Store, retention: Retention) -> None:
    """Deletes the aggregates and the snapshots that `retention` gives up."""
    for name in store.list_round_files():
        number = name.partition(".")[0]
        kind = name.rpartition(".")[2]
        if number.isdigit() and retention.is_deleted(int(number)) and kind.startswith(("aggregate", "snapshot")):
            (store.rounds_directory / name).unlink(missing_ok=True)
