"""Implements `archive --keep-rounds`. See journal/retention.md."""

from __future__ import annotations

from collections import deque
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING

from pullpush.client.operations import call_leader
from pullpush.client.reader import RunReader
from pullpush.concurrency import TRANSIENT_ERRORS, gather_all
from pullpush.errors import ConfigError, IntegrityError, UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.records import Record
from pullpush.protocol.retention import Retention
from pullpush.protocol.round_copies import list_ranges
from pullpush.storage.archive import is_replica_directory
from pullpush.storage.remote_store import RemoteStore
from pullpush.storage.store import Store

if TYPE_CHECKING:  # The module loads Numba, which reading records does not need.
    from pullpush.storage.model_state import Slicing

_IDLE_SECONDS = 30.0
"""Timeout of a deletion request, for which a replica may have to delete thousands of files."""


def list_deletable_rounds(slicing: Slicing, verified_round: int, auditable_rounds: Iterable[int]) -> set[int]:
    """Returns the rounds before `verified_round`, except each auditable round and those that rebuild its parent."""
    needed = (range(slicing.get_snapshot_round(number - 1), number + 1) for number in auditable_rounds)
    return set(range(1, verified_round)).difference(*needed)


class RoundDeleter:
    """Verifies an archive from round 0 on, as `verify` does, and tells the replicas which rounds to delete."""

    def __init__(self, reader: RunReader, store: Store, kept_round_count: int) -> None:
        if is_replica_directory(store):
            raise ConfigError(f"{store.location} is a replica's directory, so it cannot hold the deleted rounds")
        self._reader = reader
        self._store = store
        self._kept_round_count = kept_round_count
        self._verified_round = 0
        self._sent: Retention | None = None

    def delete_rounds(self, slicing: Slicing, records: Sequence[Record]) -> None:
        """Deletes the old rounds of the archived `records`.

        Raises UnavailableError unless a replica majority does so.
        """
        from pullpush.storage.verification import verify_rounds

        head_round, auditable_rounds = records[-1].round, []
        if self._reader.is_reading_directories:
            raise UnavailableError("only running replicas delete rounds, and none answers")
        if slicing.manifest.settings.get("algorithm.rule") == "audited":
            status = self._reader.run_coroutine(call_leader(self._reader.get_transport(), routes.RUN_STATUS, None))
            if not (status.head and status.audits):
                raise UnavailableError("the leader does not know yet which rounds an audit can need")
            head_round, auditable_rounds = min(head_round, status.head.round), status.audits.auditable_rounds
        first_kept_round = slicing.get_snapshot_round(max(head_round + 1 - self._kept_round_count, 0))
        last_round = min(slicing.get_deletion_limit(head_round), first_kept_round)
        if last_round > self._verified_round:
            rounds = range(self._verified_round, last_round + 1)
            if self._store.read_records(rounds) != list(records[rounds.start : rounds.stop]):
                raise IntegrityError(f"{self._store.location} holds other records than the run")
            run_read, verified = self._reader.run_read, records[: rounds.stop]
            deque(verify_rounds(run_read, slicing, verified, [self._store], is_archive=True, first=rounds.start), 0)
            self._verified_round = last_round
        archive = self._store.location if isinstance(self._store, RemoteStore) else self._store.directory.absolute()
        ranges = list_ranges(list_deletable_rounds(slicing, last_round, auditable_rounds))
        if ranges and (retention := Retention(records[last_round].commit.id, str(archive), ranges)) != self._sent:
            self._reader.run_coroutine(self._send_retention(retention))
            self._sent = retention

    async def _send_retention(self, retention: Retention) -> None:
        """Sends `retention` to at least a majority of the replicas, from which the other replicas copy it."""
        view, names, errors = await self._reader.replicas.read_view(), [], []

        async def call_replica(name: str) -> None:
            try:
                await self._reader.get_transport().call(name, routes.RETAIN, retention, idle_seconds=_IDLE_SECONDS)
                names.append(name)
            except TRANSIENT_ERRORS as error:
                errors.append(str(error))

        await gather_all(map(call_replica, view.valid))
        if not view.replica_sets.has_majority(names):
            cause = "; ".join(errors) or view.describe_unready()
            raise UnavailableError(f"no majority of the replicas has deleted the archived rounds: {cause}")
