"""Collects a run's revocations and convictions, including those after the last commit, which are in no record."""

import contextlib

from pullpush.client.local_copy import list_local_stores
from pullpush.client.reader import RunReader
from pullpush.errors import IntegrityError
from pullpush.protocol.records import Record
from pullpush.protocol.roster import Revocation, Roster
from pullpush.protocol.roster_changes import list_convictions
from pullpush.revocation_files import mark_convictions, read_revocations, record_revocations
from pullpush.server.replica.decisions import OperatorDecisions
from pullpush.server.replica.membership_register import read_register_state
from pullpush.storage.archive import read_archived_revocations
from pullpush.storage.store import Store


def read_run_revocations(reader: RunReader) -> tuple[set[Revocation], Roster | None]:
    """Returns the revocations, and the newest roster that a readable record has.

    Combines every source, because the servers may be stopped and `revoke` may have run on another machine.
    """
    if not (config := reader.config):
        revoked, head = _read_stored_revocations(reader.stores[0])
        return revoked, _get_newest_roster([head])
    view = reader.run_coroutine(reader.replicas.read_view())
    heads = [view.newest_head]
    revoked = read_revocations(config).union(
        view.revoked,
        view.newest_head.get_revocations() if view.newest_head else (),
        list_convictions(view.find_membership(view.newest_head)),
    )
    with contextlib.suppress(OSError):  # For `init --template`, which runs after the servers have stopped.
        record_revocations(config, revoked - config.revoked_workers - config.revoked_hosts)
        if config.algorithm.rule == "audited" and view.has_majority() and (head := view.newest_head):
            failure = view.find_failure(head, None)
            mark_convictions(config, is_complete=head.commit.is_final or bool(failure and not failure.is_cleared))
    read_names = {name for name, status in view.statuses.items() if status.is_loaded}
    errors: list[Exception] = []
    stores = []
    try:
        stores = list_local_stores(reader)
    except OSError as error:
        errors.append(error)
    for store in stores:
        try:
            stored, head = _read_stored_revocations(store)
            revoked |= stored
            heads.append(head)
            read_names.add(store.directory.name)
        except (OSError, IntegrityError) as error:
            errors.append(error)
    if errors and not view.replica_sets.has_majority(read_names):  # Any majority holds every confirmed revocation.
        raise errors[0]
    return revoked, _get_newest_roster(heads)


def _get_newest_roster(heads: list[Record | None]) -> Roster | None:
    head = max(filter(None, heads), key=lambda record: record.position, default=None)
    return head.membership.roster if head and head.membership else None


def _read_stored_revocations(store: Store) -> tuple[set[Revocation], Record | None]:
    head = store.find_record(store.find_last_round())
    revoked = {*OperatorDecisions(store.directory).revoked, *read_archived_revocations(store)}
    if (register := read_register_state(store.directory)) and register.accepted:
        revoked |= list_convictions(register.accepted.membership)
    return revoked.union(*((head.get_revocations(), list_convictions(head.membership)) if head else ())), head
