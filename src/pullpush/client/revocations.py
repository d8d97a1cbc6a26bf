"""Collects a run's revocations. One that follows the last commit is in no record."""

import contextlib

from pullpush.client.local_copy import list_local_stores
from pullpush.client.reader import RunReader
from pullpush.errors import IntegrityError
from pullpush.server.replica.decisions import OperatorDecisions
from pullpush.storage.archive import read_archived_revocations
from pullpush.storage.store import Store
from pullpush.transport.credentials import read_revocations, record_revocations


def read_revoked_workers(reader: RunReader) -> set[int]:
    """Combines every source, because the servers may be stopped and `revoke` may have run on another machine."""
    if not (config := reader.config):
        return _read_stored_revocations(reader.stores[0])
    view = reader.run_coroutine(reader.replicas.read_view())
    recorded = read_revocations(config)
    revoked = recorded.union(view.revoked)
    with contextlib.suppress(OSError):  # For `init --template`, which runs after the servers have stopped.
        record_revocations(config, revoked - recorded - config.revoked_workers)
    read_names = {name for name, status in view.statuses.items() if status.is_loaded}
    errors: list[Exception] = []
    stores = []
    try:
        stores = list_local_stores(reader)
    except OSError as error:
        errors.append(error)
    for store in stores:
        try:
            revoked |= _read_stored_revocations(store)
            read_names.add(store.directory.name)
        except (OSError, IntegrityError) as error:
            errors.append(error)
    if errors and not view.replica_sets.has_majority(read_names):  # Any majority holds every confirmed revocation.
        raise errors[0]
    return revoked


def _read_stored_revocations(store: Store) -> set[int]:
    record = store.find_record(store.find_last_round())
    revoked = {*OperatorDecisions(store.directory).revoked, *read_archived_revocations(store)}
    return revoked.union(record.revoked if record else ())
