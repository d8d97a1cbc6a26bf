"""The requests that read a replica's stored rounds."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import TypeVar

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import TRANSIENT_ERRORS
from pullpush.errors import RefusedError, UnavailableError
from pullpush.files import read_checked
from pullpush.protocol import routes
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.records import AttemptId, Commit, Record, RoundTimings
from pullpush.protocol.roster_changes import get_roster
from pullpush.server.replica.chain import Chain
from pullpush.server.replica.filter_files import DELTA_INDEX
from pullpush.storage.model_state import Slicing
from pullpush.storage.sources import RECORD_BATCH_SIZE, Source
from pullpush.transport.service import Call, Service

_Result = TypeVar("_Result")


async def _report_damage(call: Call, read: Awaitable[_Result]) -> _Result:
    """Awaits `read`, and turns an error into a "damaged" refusal unless the caller is a replica.

    A read of a stored round fails only if its file is not copied yet, or is damaged and no peer could replace it.
    """
    try:
        return await read
    except TRANSIENT_ERRORS as error:
        if call.peer.role == "replica":
            raise
        raise RefusedError(
            "damaged", f"the replica's copy is missing or damaged, and is not repaired yet ({error})"
        ) from None


class ReplicaReads:
    """Serves stored rounds. A damaged file is repaired before it is served, unless the caller is another replica."""

    def __init__(self, chain: Chain, get_status: Callable[[], ReplicaStatus]) -> None:
        self._chain = chain
        self._store = chain.store
        self._get_status = get_status

    def add_routes(self, service: Service) -> None:
        """Serves the reads on `service`."""
        service.add_message_route(routes.RECORDS, self._handle_records)
        service.add_route(routes.AGGREGATE, self._handle_aggregate)
        service.add_route(routes.SNAPSHOT, self._handle_snapshot)
        service.add_message_route(routes.TIMINGS, self._handle_timings)
        service.add_route(routes.FILTER, self._handle_filter)

    async def _open_source(self, call: Call, round_number: int) -> Source:
        """Waits briefly for a round, and returns its source. A peer's reads are not repaired, to prevent cycles."""
        if call.peer.role == "auditor" and (accepted := self._get_status().accepted):
            get_roster(accepted.membership).check_auditor(call.peer.name)
        is_stored = await self._chain.changed.wait_until(lambda: self._chain.head_round >= round_number, 0.5)
        if call.peer.role == "replica" and (is_stored or not self._chain.is_loaded):
            return self._chain.source.local
        if not is_stored:
            raise UnavailableError(f"round {round_number} is not stored here yet")
        return self._chain.source

    async def _open_blob(self, call: Call) -> tuple[Source, Commit, int]:
        round_number, attempt, index = call.parse_blob()
        source = await self._open_source(call, round_number)
        commit = (await _report_damage(call, source.read_record(round_number))).commit
        if commit.attempt != attempt:
            raise RefusedError("not-found", f"round {round_number} was committed by another attempt")
        # A missing round fails at once, so the reader asks another replica instead of waiting for this one to fetch it.
        return self._chain.source.local if round_number in self._chain.missing.rounds else source, commit, index

    def _check_history(self, call: Call) -> None:
        """Raises UnavailableError if the rounds may be abandoned. A blob needs no check, as it names its attempt."""
        status = self._get_status()
        if status.is_diverged or not (status.is_ready or call.peer.role == "replica"):
            raise UnavailableError(status.problem or "catching up")

    async def _handle_records(self, call: Call, bounds: tuple[int, int]) -> list[Record]:
        first, last = bounds
        if first < 0 or last - first > RECORD_BATCH_SIZE:
            raise RefusedError("malformed", f"ask for at most {RECORD_BATCH_SIZE + 1} records, from round 0 on")
        self._check_history(call)
        return await _report_damage(call, (await self._open_source(call, last)).read_records(first, last))

    async def _handle_aggregate(self, call: Call) -> Bytes:
        round_number, attempt, index = call.parse_blob()
        if call.peer.role == "replica":
            # The file is served without a record, which this replica may lack for a committed attempt. The peer checks
            # the hash.
            slicing = self._chain.slicing if self._chain.head else await self._read_slicing()
            return await asyncio.to_thread(self._store.read_candidate, slicing, round_number, attempt, index)
        source, commit, index = await self._open_blob(call)
        if index >= len(commit.aggregate_hashes):
            raise RefusedError("not-found", f"round {commit.round} has no slice {index}")
        return await _report_damage(call, source.read_aggregate_slice(self._chain.slicing, commit, index))

    async def _read_slicing(self) -> Slicing:
        manifest = (await self._chain.source.local.read_record(0)).manifest
        assert manifest is not None
        return Slicing(manifest)

    async def _handle_snapshot(self, call: Call) -> Bytes:
        round_number, attempt, index = call.parse_blob()
        if call.peer.role == "replica":
            return await asyncio.to_thread(
                read_checked, self._store.get_path(round_number, f"{attempt}.snapshot{index}")
            )
        source, commit, index = await self._open_blob(call)
        if index not in self._chain.slicing.list_stored_parts(commit.round):
            raise RefusedError("not-found", f"round {commit.round} has no snapshot part {index}")
        if commit.round >= self._chain.head_round - 1:
            with contextlib.suppress(OSError):
                await self._chain.wait_for_snapshot()
        if (payload := self._chain.get_pending_snapshot_part(commit, index)) is not None:  # The disk is full.
            return payload
        return await _report_damage(call, source.read_snapshot_part(commit, index))

    async def _handle_filter(self, call: Call) -> Bytes:
        round_number, attempt, index = call.parse_blob()
        if index == DELTA_INDEX:
            return self._chain.filter_files.get_delta(AttemptId(round_number, attempt))
        return await self._chain.filter_files.read_state(AttemptId(round_number, attempt))

    async def _handle_timings(self, call: Call, _: None) -> list[RoundTimings]:
        self._check_history(call)
        return await asyncio.to_thread(self._store.read_timings)
