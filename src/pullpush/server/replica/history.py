"""The rounds behind a replica's head: it copies those that it skipped, and deletes those that are archived."""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator

from pullpush.concurrency import TRANSIENT_ERRORS, gather_all
from pullpush.errors import IntegrityError
from pullpush.files import is_disk_full
from pullpush.protocol.records import Record, Retention
from pullpush.server.replica.chain import Chain
from pullpush.storage.replica_source import ReplicaSource
from pullpush.storage.retention import delete_archived_payloads, get_skip_distance, read_retention, write_retention
from pullpush.storage.sources import check_chain, get_read_ahead_count

MAX_YIELD_SECONDS = 3.0
"""How long a transfer waits for a round that is being committed. A run that never commits still gets its copies."""
_BATCH_BYTES = 8 * 2**20

_logger = logging.getLogger(__name__)


class History:
    """Changes only files that are older than the head, so it needs no lock on the chain."""

    def __init__(self, chain: Chain, peers: ReplicaSource) -> None:
        self._chain = chain
        self._store = chain.store
        self._peers = peers
        self._committing_round = 0
        self._retention_lock = asyncio.Lock()
        self.retention = read_retention(self._store)
        self.problem: str | None = None
        """Why the last pass left rounds missing."""

    def yield_to_round(self, round_number: int) -> None:
        """Starts no transfer until `round_number` is stored, since its aggregate needs the same links and disk."""
        self._committing_round = round_number

    def is_deleted(self, round_number: int) -> bool:
        """Returns whether only the record of a round is kept, by the retention as of now."""
        return self.retention.is_deleted(round_number)

    def describe_missing_rounds(self) -> str | None:
        """Returns which rounds have one copy fewer than they should, if any."""
        if not (missing := self._chain.missing_rounds):
            return None
        cause = f" ({self.problem})" if self.problem else ""
        return f"still copying {len(missing)} of the rounds {min(missing)} to {max(missing)} from its peers{cause}"

    async def adopt_retention(self, retention: Retention) -> bool:
        """Deletes the archived rounds, and returns True, once this replica's own history is far enough past them."""
        async with self._retention_lock:
            if retention.first.round <= self.retention.first.round:
                return True
            if not await self._is_safely_past(retention):
                return False
            await asyncio.to_thread(self._apply_retention, retention)
            return True

    def _apply_retention(self, retention: Retention) -> None:
        """Stores `retention` first, so that after a crash no deleted round is taken for a damaged one."""
        try:
            write_retention(self._store, retention)
        except OSError as error:
            if not is_disk_full(error):
                raise
            delete_archived_payloads(self._store, retention)  # The only way to get the space.
            write_retention(self._store, retention)
        self.retention = retention
        delete_archived_payloads(self._store, retention)

    async def _is_safely_past(self, retention: Retention) -> bool:
        chain = self._chain
        first = retention.first
        if chain.head is None or chain.head_round <= first.round + get_skip_distance(chain.slicing.manifest):
            return False
        with contextlib.suppress(IntegrityError):  # It is damaged, or not copied yet.
            record = await chain.source.local.read_record(first.round)
            return record.commit.id == first and bool(chain.slicing.list_stored_parts(first.round))
        return False

    async def copy_missing_rounds(self) -> None:
        """Makes one pass, newest first, so that each record is checked against the child that is already here."""
        problem = None
        missing = self._chain.missing_rounds
        for last_round in sorted((number for number in missing if number + 1 not in missing), reverse=True):
            try:
                problem = await self._copy_gap(last_round) or problem
            except (OSError, *TRANSIENT_ERRORS) as error:
                problem = str(error)
        if problem and problem != self.problem:
            _logger.warning("earlier rounds cannot be copied yet: %s", problem)
        self.problem = problem

    async def _copy_gap(self, last_round: int) -> str | None:
        """Copies the missing rounds that end in `last_round`. Returns the last error, if one is still missing."""
        missing = self._chain.missing_rounds
        batch_size = get_read_ahead_count(self._chain.slicing, _BATCH_BYTES)
        child = await self._chain.source.read_record(last_round + 1)
        problem = None
        while child.round - 1 in missing:
            first_round = child.round - 1
            while first_round - 1 in missing and child.round - first_round < batch_size:
                first_round -= 1
            try:
                records = await self._read_ancestors(first_round, child)
            except TRANSIENT_ERRORS:  # Each peer may lack a part of the batch.
                records = await self._read_ancestors(child.round - 1, child)
            try:
                await gather_all(map(self._copy_round, records))
            except TRANSIENT_ERRORS as error:  # The older rounds may still have a copy.
                problem = str(error)
            child = records[0]
        return problem

    async def _read_ancestors(self, first_round: int, child: Record) -> list[Record]:
        async def read_from(name: str) -> list[Record]:
            records = await self._peers.read_records_from(name, first_round, child.round - 1)
            check_chain([*records, child])
            return records

        return await self._peers.read_from_any(read_from)

    async def _copy_round(self, record: Record) -> None:
        chain = self._chain
        if not self.is_deleted(record.round):
            if record.round:
                async with self._limit_transfer():
                    await chain.source.read_aggregate(chain.slicing, record.commit)
            for index in chain.slicing.list_stored_parts(record.round):
                async with self._limit_transfer():
                    await chain.source.read_snapshot_part(record.commit, index)
        await asyncio.to_thread(self._store.write_record, record)
        chain.missing_rounds.discard(record.round)

    @contextlib.asynccontextmanager
    async def _limit_transfer(self) -> AsyncIterator[None]:
        """Waits for a commit that is under way, and afterwards for as long as the transfer took."""
        chain = self._chain
        if not await chain.changed.wait_until(lambda: chain.head_round >= self._committing_round, MAX_YIELD_SECONDS):
            self._committing_round = 0
        started_at = time.monotonic()
        yield
        await asyncio.sleep(min(time.monotonic() - started_at, MAX_YIELD_SECONDS))
