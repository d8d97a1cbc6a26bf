"""Collects a run's revocations. One that follows the last commit is in no record."""

import contextlib

from pullpush.client.local_copy import list_local_stores
from pullpush.client.reader import RunReader
from pullpush.server.replica.decisions import OperatorDecisions
from pullpush.storage.archive import read_archived_revocations
from pullpush.transport.credentials import read_revocations, record_revocations


def read_revoked_workers(reader: RunReader) -> set[int]:
    """Combines every source, because the servers may be stopped and `revoke` may have run on another machine."""
    revoked: set[int] = set()
    if config := reader.config:
        recorded = read_revocations(config)
        revoked.update(recorded, reader.run_coroutine(reader.replicas.read_view()).revoked)
        with contextlib.suppress(OSError):  # For `init --template`, which runs after the servers have stopped.
            record_revocations(config, revoked - recorded - config.revoked_workers)
    for store in list_local_stores(reader):
        revoked.update(OperatorDecisions(store.directory).revoked, read_archived_revocations(store))
        if record := store.find_record(store.find_last_round()):
            revoked.update(record.revoked)
    return revoked
