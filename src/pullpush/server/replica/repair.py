"""A replica's view of the committed rounds: its own disk, repaired from its peers."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Container

import msgspec

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import TRANSIENT_ERRORS, gather_all
from pullpush.errors import IntegrityError
from pullpush.protocol import routes
from pullpush.protocol.records import Commit, Record
from pullpush.protocol.retention import NO_RETENTION
from pullpush.storage.directory_source import DirectorySource
from pullpush.storage.model_state import Slicing
from pullpush.storage.replica_source import ReplicaSource
from pullpush.storage.sources import Source, check_parent
from pullpush.storage.store import Store
from pullpush.transport.streams import CHUNK_SIZE

_SCRUB_IDLE_FACTOR = 19  # Scrubbing takes a twentieth of the time.
_MIN_DISK_BYTES_PER_SECOND = 200e6
_REPAIR_IDLE_SECONDS = 0.1

_logger = logging.getLogger(__name__)


class RepairingSource(Source):
    """Reads the local store. Whatever is missing or damaged there is fetched from a peer and stored durably.

    With `is_loading`, the caller holds the chain's lock, and a read succeeds even if its copy cannot be stored.
    """

    def __init__(
        self,
        store: Store,
        peers: ReplicaSource,
        get_head: Callable[[], Record | None],
        *,
        is_loading: bool = False,
    ) -> None:
        self._is_loading = is_loading
        self._ignored_write_errors = (OSError,) if is_loading else ()
        self._store = store
        self._get_head = get_head
        self._peers = peers
        self._transfer_lock = asyncio.Lock()
        """Held for each large transfer. TCP shares a site link by connection, so several would starve the rounds' sums.
        """
        self.local = DirectorySource([store])
        self.retention = NO_RETENTION
        """The deleted rounds, of which only the records are verified and repaired."""

    def _check_retained(self, commit: Commit) -> None:
        if commit.round in self.retention:
            raise IntegrityError(self.retention.describe_round(commit.round))

    async def read_records(self, first: int, last: int) -> list[Record]:
        try:
            return await self.local.read_records(first, last)
        except IntegrityError as error:
            _logger.warning("repairing records %d to %d: %s", first, last, error)
        child = await asyncio.to_thread(self._find_descendant, last)
        records = []
        for round_number in range(child.round, first - 1, -1):
            record = await asyncio.to_thread(self._store.find_record, round_number)
            if record is None:
                record = child if child.round == round_number else await self._fetch_parent(child)
                self._restore_record(record, child)
            if round_number <= last:
                records.append(record)
            child = record
        return records[::-1]

    def _find_descendant(self, round_number: int) -> Record:
        """Returns this replica's first intact record from `round_number` on, which may be its head in memory."""
        head = self._get_head()
        for number in range(round_number, (head.round if head else self._store.find_last_round()) + 1):
            if record := self._store.find_record(number):
                return record
        if head is None or head.round < round_number:
            raise IntegrityError(f"{self._store.directory} has no intact record of round {round_number} or a later one")
        return head

    async def _fetch_parent(self, child: Record) -> Record:
        """Returns the record that `child` names. A peer's record of that round may belong to another history."""

        def is_parent(payload: Bytes) -> bool:
            check_parent(routes.RECORDS.decode_reply(payload.data)[0].commit, child.commit)
            return True

        bounds = msgspec.msgpack.encode((child.round - 1, child.round - 1))
        payload = await self._peers.fetch(routes.RECORDS.get_path(), bounds, is_parent)
        return routes.RECORDS.decode_reply(payload.data)[0]

    def _restore_record(self, record: Record, descendant: Record) -> None:
        """Writes `record` without yielding to the event loop, so that no round is abandoned after the check."""
        if not self._is_loading and descendant not in (self._get_head(), self._store.find_record(descendant.round)):
            raise IntegrityError(f"round {descendant.round} was abandoned during the repair of round {record.round}")
        with contextlib.suppress(*self._ignored_write_errors):
            self._store.write_record(record)

    async def read_aggregate(self, slicing: Slicing, commit: Commit) -> list[Bytes]:
        with contextlib.suppress(IntegrityError):
            return await self.local.read_aggregate(slicing, commit)
        self._check_retained(commit)
        if max(map(slicing.get_aggregate_size, slicing.indices)) <= CHUNK_SIZE:  # Round trips dominate its time.
            payloads = await self._peers.read_aggregate(slicing, commit)
        else:
            async with self._transfer_lock:
                payloads = [await self._peers.read_aggregate_slice(slicing, commit, index) for index in slicing.indices]
        with contextlib.suppress(*self._ignored_write_errors):
            await asyncio.to_thread(self._store.write_aggregate, commit.round, commit.attempt, payloads)
        return payloads

    async def read_aggregate_slice(self, slicing: Slicing, commit: Commit, index: int) -> Bytes:
        with contextlib.suppress(IntegrityError):
            return await self.local.read_aggregate_slice(slicing, commit, index)
        return (await self.read_aggregate(slicing, commit))[index]

    async def read_snapshot_part(self, commit: Commit, index: int) -> Bytes:
        with contextlib.suppress(IntegrityError):
            return await self.local.read_snapshot_part(commit, index)
        self._check_retained(commit)
        async with self._transfer_lock:
            payload = await self._peers.read_snapshot_part(commit, index)
        with contextlib.suppress(*self._ignored_write_errors):
            await asyncio.to_thread(self._store.write_snapshot_part, commit, index, [payload])
        return payload

    async def scrub_rounds(self, slicing: Slicing, last_round: int, skipped: Container[int] = ()) -> str | None:
        """Verifies and repairs every round from `last_round` back, except `skipped`. Returns what is still damaged.

        The newest rounds go first, since they are on the fewest replicas and a restart begins a new pass.
        """
        problem = None
        for round_number in (number for number in range(last_round, -1, -1) if number not in skipped):
            try:
                idle_seconds = _SCRUB_IDLE_FACTOR * await asyncio.to_thread(self._verify_round, slicing, round_number)
            except IntegrityError:
                idle_seconds = _REPAIR_IDLE_SECONDS
                try:
                    await self.repair_round(slicing, round_number)
                except (OSError, *TRANSIENT_ERRORS) as error:
                    problem = f"round {round_number} is damaged and could not be repaired: {error}"
                    _logger.error("%s", problem)
            await asyncio.sleep(min(idle_seconds, 5))
        return problem

    def _verify_round(self, slicing: Slicing, round_number: int) -> float:
        """Returns the seconds of CPU and disk time that the reads took.

        Time beyond what a slow disk needs is attributed to waiting for a core or the GIL, and is excluded.
        """
        started_at, initial_cpu_seconds = time.monotonic(), time.thread_time()
        byte_count = 0
        store = Store(self._store.directory, bypass_page_cache=True)
        commit = store.read_record(round_number).commit
        if round_number not in self.retention:
            for index in slicing.indices if round_number else ():
                byte_count += len(store.read_aggregate(slicing, commit, index))
            for index in slicing.list_stored_parts(round_number):
                byte_count += len(store.read_snapshot_part(commit, index))
        max_seconds = time.thread_time() - initial_cpu_seconds + byte_count / _MIN_DISK_BYTES_PER_SECOND
        return min(time.monotonic() - started_at, max_seconds)

    async def repair_round(self, slicing: Slicing, round_number: int) -> None:
        """Fetches and stores each file of a round that is missing or damaged."""
        commit = (await self.read_record(round_number)).commit
        if round_number in self.retention:
            return
        if round_number:
            await self.read_aggregate(slicing, commit)
        for index in slicing.list_stored_parts(round_number):
            await self.read_snapshot_part(commit, index)

    async def copy_snapshot(self, slicing: Slicing, commit: Commit, first_commit: Commit) -> None:
        """Stores the snapshot of `commit`. `first_commit`, of round 0, has the constants."""

        async def copy_part(round_number: int, index: int) -> None:
            await self.read_snapshot_part(commit if round_number else first_commit, index)

        await gather_all(copy_part(*part) for part in slicing.list_snapshot_parts(commit.round))
