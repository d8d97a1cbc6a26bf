"""Checks that a majority of the replicas stores each earlier round, which a committed head does not imply."""

from __future__ import annotations

import contextlib
import logging
from typing import TYPE_CHECKING

from pullpush.client.reader import RunReader
from pullpush.errors import ConfigError, IntegrityError, UnavailableError
from pullpush.protocol.replica_view import ReplicaSets
from pullpush.protocol.retention import Retention
from pullpush.protocol.round_copies import HeldRounds, RoundCopies, describe_rounds
from pullpush.storage.archive_writer import find_damaged_rounds
from pullpush.storage.remote_store import RemoteStore
from pullpush.storage.retention import merge_retentions, open_archive, read_retention
from pullpush.storage.sources import NoIntactCopyError

if TYPE_CHECKING:  # The module loads Numba, which reading records does not need.
    from pullpush.storage.model_state import Slicing

_logger = logging.getLogger(__name__)


def check_replica_copies(reader: RunReader, slicing: Slicing) -> Retention:
    """Raises unless a majority stores every round that was not deleted. Returns the deleted rounds' retention."""
    head, _ = reader.find_last_committed()
    if reader.is_reading_directories:
        assert reader.config is not None
        retention = merge_retentions(map(read_retention, reader.stores))
        deleted = retention.list_rounds()
        held = {  # The snapshot of either of the last two rounds may be pending, and can be replayed.
            store.directory.name: HeldRounds(
                store.find_last_round(), store.find_missing_rounds(slicing, store.find_last_round() - 2) - deleted
            )
            for store in reader.stores
            if store.rounds_directory.is_dir()
        }
        if rounds := RoundCopies(held, ReplicaSets.from_record(head, reader.config)).find_minority_rounds():
            raise UnavailableError(
                f"only a minority of the replicas' directories has {describe_rounds(rounds)}; start the servers, "
                "which then copy the files, or use `pullpush archive`"
            )
        return retention

    async def check_replicas() -> Retention:
        view = await reader.replicas.read_view()
        copies = RoundCopies.from_view(view)
        if problem := copies.describe_problem():
            raise (NoIntactCopyError if copies.find_lost_rounds() else UnavailableError)(problem)
        if not view.has_majority(lambda status: status.head_round >= head.round):
            raise UnavailableError(f"no majority of the replicas is up to date: {view.describe_unready()}")
        return merge_retentions(status.retention for status in view.valid.values())

    return reader.run_read(lambda _: check_replicas(), refresh=False)


def check_archived_rounds(reader: RunReader, slicing: Slicing, retention: Retention, *, read_content: bool) -> None:
    """Raises IntegrityError if the archive lacks a deleted round, and the cause if this host cannot read the archive.

    Without `read_content`, it checks only the names and sizes of the aggregates. Replay rebuilds a lost snapshot.
    """
    if not (rounds := retention.list_rounds()):
        return
    all_commits, (first_record,) = reader.get_commits(max(rounds)), reader.get_records(0, 0)
    commits = [all_commits[number] for number in sorted(rounds)]
    try:
        with contextlib.ExitStack() as stack:
            store = open_archive(retention.archive)
            if isinstance(store, RemoteStore):
                stack.callback(store.close)
            if store.find_record(0) not in (None, first_record):
                raise ConfigError("it holds another run")
            lost_rounds = store.find_truncated_rounds(slicing, commits)
            if read_content and not lost_rounds:
                _logger.info("Reading %s from the archive %s", describe_rounds(rounds), retention.archive)
                lost_rounds = find_damaged_rounds(store, slicing, commits)
    except (ConfigError, UnavailableError, OSError) as error:
        raise (UnavailableError if isinstance(error, UnavailableError) else ConfigError)(
            f"the only copy of {describe_rounds(rounds)} is in the archive {retention.archive}, which this host cannot "
            f"read ({error}); repeat this command where that archive is readable, or run `pullpush verify` on it"
        ) from None
    if lost_rounds:
        raise IntegrityError(
            f"the archive {retention.archive} has lost the only copy of {describe_rounds(lost_rounds)}; restore the "
            "files in its `rounds` directory"
        )
