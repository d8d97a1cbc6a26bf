"""Implements `archive --keep-rounds`. See journal/retention.md."""

from __future__ import annotations

import contextlib
import math
from collections import deque
from typing import TYPE_CHECKING

from pullpush.client.operations import call_leader
from pullpush.client.reader import RunReader
from pullpush.concurrency import TRANSIENT_ERRORS, gather_all
from pullpush.errors import IntegrityError, UnavailableError
from pullpush.files import check_pinned_paths
from pullpush.protocol import routes
from pullpush.protocol.replica_view import ReplicaView
from pullpush.protocol.retention import NO_RETENTION, Retention
from pullpush.protocol.round_copies import list_ranges
from pullpush.storage.archive_writer import is_round_intact
from pullpush.storage.record_spool import RecordSpool
from pullpush.storage.remote_store import RemoteStore
from pullpush.storage.retention import merge_retentions
from pullpush.storage.sources import list_record_batches
from pullpush.storage.store import Store

if TYPE_CHECKING:  # The module loads Numba, which reading records does not need.
    from pullpush.storage.model_state import Slicing

_IDLE_SECONDS = 30.0
"""Timeout of a deletion request, for which a replica may have to delete thousands of files."""


class RoundDeleter:
    """Verifies an archive from round 0 on, as `verify` does, and tells the replicas which rounds to delete."""

    def __init__(self, reader: RunReader, store: Store, kept_round_count: int) -> None:
        self._reader = reader
        self._store = store
        # A link such as `latest` may later name another run's archive.
        self._archive = store.location if isinstance(store, RemoteStore) else str(store.directory.resolve())
        self._kept_round_count = kept_round_count
        self._verified_round = 0
        self._sent: Retention | None = None

    def delete_rounds(self, slicing: Slicing, records: RecordSpool) -> None:
        """Deletes the old rounds of the archived `records`.

        Raises UnavailableError unless a replica majority does so.
        """
        from pullpush.storage.verification import verify_rounds

        if self._reader.is_reading_directories:
            raise UnavailableError("only running replicas delete rounds, and none answers")
        head_round = records[-1].round
        first_kept_round = slicing.get_snapshot_round(max(head_round + 1 - self._kept_round_count, 0))
        first_kept_round = min(slicing.get_deletion_limit(head_round), first_kept_round)
        view = self._reader.run_coroutine(self._reader.replicas.read_view())
        if self._is_catch_up_running(view, first_kept_round):
            # A reader that keeps up with the aggregates falls behind by at most this many rounds during a snapshot.
            lag = math.ceil(slicing.get_snapshot_size() / sum(map(slicing.get_aggregate_size, slicing.indices)))
            first_kept_round = min(slicing.get_deletion_limit(head_round - lag), first_kept_round)
        known = merge_retentions(status.retention for status in view.valid.values())
        if known.verified.round >= len(records) or records[known.verified.round].commit.id != known.verified:
            known = NO_RETENTION
        # This archive replaces an earlier one only if it is verified as far, since it must have all deleted rounds.
        last_round = max(first_kept_round, known.verified.round)
        ranges = list_ranges(known.list_rounds().union(range(1, first_kept_round)))
        move_count = known.move_count + (known.archive not in ("", self._archive))
        retention = Retention(records[last_round].commit.id, self._archive, ranges, move_count)
        if not ranges or retention == self._sent:
            return
        for number in sorted(retention.list_rounds() - known.list_rounds()):  # Replicas keep those that audits need.
            if number <= self._verified_round and not is_round_intact(self._store, slicing, records[number]):
                raise IntegrityError(f"round {number} in {self._store.location} was damaged after its verification")
        if last_round > self._verified_round:
            rounds = range(self._verified_round, last_round + 1)
            for first, last in list_record_batches(rounds.start, last_round):
                if self._store.read_records(range(first, last + 1)) != list(records[first : last + 1]):
                    raise IntegrityError(f"{self._store.location} holds other records than the run")
            commits = records[: rounds.stop].commits
            unverified = iter(records[rounds.start : rounds.stop])
            deque(verify_rounds(self._reader.run_read, slicing, commits, unverified, [self._store], is_archive=True), 0)
            self._verified_round = last_round
        check_pinned_paths()
        self._reader.run_coroutine(self._send_retention(retention))
        self._sent = retention

    def _is_catch_up_running(self, view: ReplicaView, first_kept_round: int) -> bool:
        """Returns whether a replica or a worker needs longer for a snapshot than the rounds are kept.

        A run that is paused while a current replica has a problem may need the disk space, so it gives False.
        """
        current = [replica for replica in view.valid.values() if replica.head_round >= first_kept_round]
        with contextlib.suppress(*TRANSIENT_ERRORS):
            status = self._reader.run_coroutine(call_leader(self._reader.get_transport(), routes.RUN_STATUS, None))
            if status.state in ("collecting", "committing") or (
                status.state == "paused" and not any(replica.problem for replica in current)
            ):
                return bool(status.superseded_workers) or len(current) < len(view.valid)
        return False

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
