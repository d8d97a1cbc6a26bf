"""A replica's view of the committed rounds: its own disk, repaired from its peers."""

import asyncio
import contextlib
import logging
import time

from pullpush.algorithm.kernels import Bytes
from pullpush.errors import IntegrityError
from pullpush.protocol.concurrency import TRANSIENT_ERRORS
from pullpush.protocol.model_state import Slicing
from pullpush.protocol.records import Commit, Record
from pullpush.protocol.sources import DirectorySource, ReplicaSource, Source
from pullpush.protocol.store import Store

_SCRUB_IDLE_FACTOR = 19  # Scrubbing takes a twentieth of the time.

_logger = logging.getLogger(__name__)


class RepairingSource(Source):
    """Reads the local store. Whatever is missing or damaged there is fetched from a peer and stored durably."""

    def __init__(self, store: Store, peers: ReplicaSource) -> None:
        self._store, self._peers = store, peers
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
        await asyncio.to_thread(self._store.write_aggregate, commit.round, commit.attempt, payloads)
        return payloads

    async def read_aggregate_slice(self, slicing: Slicing, commit: Commit, index: int) -> Bytes:
        with contextlib.suppress(IntegrityError):
            return await self.local.read_aggregate_slice(slicing, commit, index)
        return (await self.read_aggregate(slicing, commit))[index]

    async def read_snapshot_part(self, commit: Commit, index: int) -> Bytes:
        with contextlib.suppress(IntegrityError):
            return await self.local.read_snapshot_part(commit, index)
        payload = await self._peers.read_snapshot_part(commit, index)
        await asyncio.to_thread(self._store.write_snapshot_part, commit, index, [payload])
        return payload

    async def scrub(self, slicing: Slicing, last_round: int) -> str | None:
        """Reads, and so repairs, every file up to `last_round`. Returns what could not be repaired."""
        problem = None
        for round_number in range(last_round + 1):
            started = time.monotonic()
            try:
                commit = (await self.read_record(round_number)).commit
                if round_number:
                    await self.read_aggregate(slicing, commit)
                for index in slicing.list_stored_parts(round_number):
                    await self.read_snapshot_part(commit, index)
            except (OSError, *TRANSIENT_ERRORS) as error:
                problem = f"round {round_number} is damaged and could not be repaired: {error}"
                _logger.error("%s", problem)
            await asyncio.sleep(min(_SCRUB_IDLE_FACTOR * (time.monotonic() - started), 5))
        return problem
