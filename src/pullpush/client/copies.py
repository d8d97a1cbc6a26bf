"""Checks that a majority of the replicas stores each earlier round, which a committed head does not imply."""

from __future__ import annotations

from typing import TYPE_CHECKING

from pullpush.client.reader import RunReader
from pullpush.errors import UnavailableError
from pullpush.protocol.replica_view import ReplicaSets
from pullpush.protocol.round_copies import HeldRounds, RoundCopies, describe_rounds
from pullpush.storage.retention import merge_retentions, read_retention
from pullpush.storage.sources import NoIntactCopyError

if TYPE_CHECKING:  # The module loads Numba, which reading records does not need.
    from pullpush.storage.model_state import Slicing


def check_copies(reader: RunReader, slicing: Slicing) -> None:
    """Implements `Client.check_copies`."""
    head, _ = reader.find_last_committed()
    if reader.is_reading_directories:
        assert reader.config is not None
        deleted = merge_retentions(map(read_retention, reader.stores)).list_rounds()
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
        return

    async def check_replicas() -> None:
        view = await reader.replicas.read_view()
        copies = RoundCopies.from_view(view)
        if problem := copies.describe_problem():
            raise (NoIntactCopyError if copies.find_lost_rounds() else UnavailableError)(problem)
        if not view.has_majority(lambda status: status.head_round >= head.round):
            raise UnavailableError(f"no majority of the replicas is up to date: {view.describe_unready()}")

    reader.run_read(lambda _: check_replicas(), refresh=False)
