"""A replica's view of the committed rounds: its own disk, repaired from its peers."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Container

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import TRANSIENT_ERRORS
from pullpush.errors import IntegrityError
from pullpush.protocol.records import Commit, Record
from pullpush.storage.directory_source import DirectorySource
from pullpush.storage.model_state import Slicing
from pullpush.storage.replica_source import ReplicaSource
from pullpush.storage.sources import Source
from pullpush.storage.store import Store

_SCRUB_IDLE_FACTOR = 19  # Scrubbing takes a twentieth of the time.
_REPAIR_IDLE_SECONDS = 0.1

_logger = logging.getLogger(__name__)


class RepairingSource(Source):
    """Reads the local store. Whatever is missing or damaged there is fetched from a peer and stored durably."""

    def __init__(self, store: Store, peers: ReplicaSource) -> None:
        self._store = store
        self._peers = peers
        self.local = DirectorySource([store])

    async def read_records(self, first: int, last: int) -> list[Record]:
        try:
            return await self.local.read_records(first, last)
        except IntegrityError as error:
            _logger.warning("repairing records %d to %d: %s", first, last, error)
        records = await self._peers.read_records(first, last)
        for record in records:
            await asyncio.to_thread(self._store.write_record, record)
        return records

    async def read_aggregate(self, slicing: Slicing, commit: Commit) -> list[Bytes]:
        with contextlib.suppress(IntegrityError):
            return await self.local.read_aggregate(slicing, commit)
        payloads = await self._peers.read_aggregate(slicing, commit)
        await self._write(lambda: self._store.write_aggregate(commit.round, commit.attempt, payloads))
        return payloads

    async def read_aggregate_slice(self, slicing: Slicing, commit: Commit, index: int) -> Bytes:
        with contextlib.suppress(IntegrityError):
            return await self.local.read_aggregate_slice(slicing, commit, index)
        return (await self.read_aggregate(slicing, commit))[index]

    async def read_snapshot_part(self, commit: Commit, index: int) -> Bytes:
        with contextlib.suppress(IntegrityError):
            return await self.local.read_snapshot_part(commit, index)
        payload = await self._peers.read_snapshot_part(commit, index)
        await self._write(lambda: self._store.write_snapshot_part(commit, index, [payload]))
        return payload

    async def _write(self, write_payload: Callable[[], None]) -> None:
        await asyncio.to_thread(write_payload)

    async def scrub_rounds(
        self, slicing: Slicing, last_round: int, missing_rounds: Container[int], is_deleted: Callable[[int], bool]
    ) -> str | None:
        """Verifies and repairs every stored round from `last_round` back. Returns what could not be repaired.

        The newest rounds go first, since they are on the fewest replicas and a restart begins a new pass.
        """
        problem = None
        for round_number in range(last_round, -1, -1):
            if round_number in missing_rounds:
                continue
            try:
                seconds = await asyncio.to_thread(self._verify_round, slicing, round_number, is_deleted(round_number))
                idle_seconds = _SCRUB_IDLE_FACTOR * seconds
            except IntegrityError:
                idle_seconds = _REPAIR_IDLE_SECONDS
                try:
                    await self._repair_round(slicing, round_number, is_deleted(round_number))
                except (OSError, *TRANSIENT_ERRORS) as error:
                    problem = f"round {round_number} is damaged and could not be repaired: {error}"
                    _logger.error("%s", problem)
            await asyncio.sleep(min(idle_seconds, 5))
        return problem

    def _verify_round(self, slicing: Slicing, round_number: int, is_deleted: bool) -> float:
        """Returns the seconds that the reads took, which leaves out any wait for a busy event loop."""
        started_at = time.monotonic()
        commit = self._store.read_record(round_number).commit
        if not is_deleted:
            self._store.check_payloads(slicing, commit)
        return time.monotonic() - started_at

    async def _repair_round(self, slicing: Slicing, round_number: int, is_deleted: bool) -> None:
        commit = (await self.read_record(round_number)).commit
        if is_deleted:
            return
        if round_number:
            await self.read_aggregate(slicing, commit)
        for index in slicing.list_stored_parts(round_number):
            await self.read_snapshot_part(commit, index)
