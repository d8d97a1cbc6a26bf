"""A replica's chain of committed rounds: the files on its disk and the newest state in memory."""

import asyncio
import contextlib
import itertools
import logging
import math
from collections.abc import Mapping
from functools import partial
from typing import NamedTuple

import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.algorithm.outer.interface import OuterCoefficients
from pullpush.concurrency import Signal, start_task
from pullpush.errors import IntegrityError, RefusedError, UnavailableError
from pullpush.files import check_pinned_paths, compute_hash, sync_directory
from pullpush.protocol.layout import Array
from pullpush.protocol.messages import PrepareReply, PrepareRequest
from pullpush.protocol.records import AttemptId, Commit, Record
from pullpush.server.replica.filter_files import FilterFiles
from pullpush.server.replica.missing_rounds import MissingRounds
from pullpush.server.replica.repair import RepairingSource
from pullpush.storage.model_state import ModelState, Slicing
from pullpush.storage.replica_source import ReplicaSource
from pullpush.storage.sources import check_parent
from pullpush.storage.store import Store

DIVERGED_RMS = 1e4
DIVERGED_GROWTH = 10.0

_logger = logging.getLogger(__name__)


class _PartialCandidate(NamedTuple):
    """The candidate holds `parent`'s model plus the first `segment_counts[i]` segments of each `payloads[i]`."""

    parent: Record
    payloads: list[Bytes]
    segment_counts: list[int]


class Chain:
    """Hold `lock` for every method that changes the chain, and never cancel one: they hand arrays to threads."""

    def __init__(self, store: Store, peers: ReplicaSource) -> None:
        self.store = store
        self._peers = peers
        self.source = RepairingSource(store, peers, lambda: self.head)
        self.filter_files = FilterFiles(store)
        self.missing = MissingRounds()
        self.lock = asyncio.Lock()
        self.changed = Signal()
        self.head: Record | None = None
        self.is_loaded = False
        self._state: ModelState
        self._candidate: ModelState
        self._candidate_id: tuple[str, str] | None = None  # Attempt and model hash.
        self._partial: _PartialCandidate | None = None
        self._candidate_files: set[AttemptId] = set()
        self._snapshot: tuple[ModelState, Commit, asyncio.Task[None]] | None = None

    @property
    def head_round(self) -> int:
        """The newest stored round, or -1."""
        return self.head.round if self.head else -1

    @property
    def slicing(self) -> Slicing:
        """The run's slices, once there is a head."""
        return self._state.slicing

    async def load(self) -> None:
        """Rebuilds the state of the newest intact record on the disk."""
        await asyncio.to_thread(self.store.create)
        head = None
        for round_number in range(self.store.find_last_round(), -1, -1):
            with contextlib.suppress(IntegrityError):
                head = self.store.read_record(round_number)
                break
        if head:
            # The peers wait for this load, so a full disk must not fail it. The scrub repeats the repairs.
            source = RepairingSource(self.store, self._peers, lambda: None, is_loading=True)
            self._allocate_states(await source.read_record(0))
            snapshot_round = await source.load_newest_snapshot(self._state, head.round)
            for record in await source.read_records(snapshot_round + 1, head.round):
                await source.replay_commits(self._state, [record.commit])
                if self.slicing.list_stored_parts(record.round):
                    await asyncio.to_thread(self._state.check_hash, record.commit)
                    await self._restore_snapshot(record.commit)
            await asyncio.to_thread(self._state.check_hash, head.commit)
            self._candidate.constants[:] = self._state.constants
            for path in self.store.rounds_directory.glob("*.*.aggregate"):
                number, attempt, _ = path.name.split(".", 2)
                if number.isdigit() and int(number) > head.round:
                    self._candidate_files.add(AttemptId(int(number), attempt))
            await self.filter_files.load(head.round)
            missing_rounds = await asyncio.to_thread(self.store.find_missing_rounds, self.slicing, head.round)
            self.missing = MissingRounds(missing_rounds)
        self.head = head
        self.is_loaded = True
        self.changed.notify()

    async def _restore_snapshot(self, commit: Commit) -> None:
        """Stores the state as the snapshot of `commit`. On a full disk, a copy of the state becomes the pending one."""
        try:
            await asyncio.to_thread(write_snapshot, self.store, self._state, commit)
        except OSError:
            state = ModelState(self.slicing)
            for index in self.slicing.list_stored_parts(commit.round):
                payload = np.concatenate(self._state.get_snapshot_part(commit.round, index))
                state.load_snapshot_part(commit.round, index, payload)
            self._start_snapshot(state, commit)

    async def derive_segments(self, request: PrepareRequest, payloads: list[Bytes], segment_counts: list[int]) -> None:
        """Does part of `prepare_candidate` ahead, on the leading segments of each slice of the parameters."""
        snapshot = self._snapshot
        is_candidate_in_use = (
            snapshot and snapshot[0] is self._candidate and (not snapshot[2].done() or snapshot[2].exception())
        )
        if self.head != request.parent or is_candidate_in_use or request.outer_coefficients.rebased_layers is not None:
            return
        assert self.head is not None
        starts = self._claim_candidate(payloads)

        def apply_segments() -> None:
            for index, stop in enumerate(segment_counts):
                segments = slice(starts.get(index), stop)
                self._candidate.apply_slice(
                    index, payloads[index], request.outer_coefficients, parent=self._state, segments=segments
                )

        await asyncio.to_thread(apply_segments)
        self._partial = _PartialCandidate(self.head, payloads, segment_counts)

    async def prepare_candidate(self, request: PrepareRequest, payloads: list[Bytes]) -> PrepareReply:
        """Derives the model of an attempt that follows the head, and stores its aggregate durably."""
        if self.head != request.parent:
            raise RefusedError("conflict", f"the head is round {self.head_round}, not the attempt's parent")
        round_number = self.head_round + 1
        attempt = request.attempt
        attempt_id = AttemptId(round_number, attempt)
        self._candidate_files.add(attempt_id)

        def write_aggregate() -> tuple[str, ...]:
            self.store.write_aggregate(round_number, attempt, payloads)
            return tuple(map(compute_hash, payloads))

        writes = asyncio.gather(
            asyncio.to_thread(write_aggregate),
            self.filter_files.write_delta(attempt_id, request.rule_state),
            return_exceptions=True,
        )
        try:
            model_hash = await self._compute_candidate(payloads, request.outer_coefficients)
        finally:
            aggregate_hashes, state_error = await writes  # Neither may outlast the lock.
        if isinstance(aggregate_hashes, BaseException):
            raise aggregate_hashes
        if state_error:
            raise state_error
        self._candidate_id = attempt, model_hash  # Only now may a commit rely on the aggregate being stored.
        return PrepareReply(model_hash, aggregate_hashes)

    async def advance_head(self, target: Record) -> None:
        """Stores the committed record `target`, after every earlier record. `missing` gets the rounds that it skips."""
        if target.round > self.head_round:
            self._peers.head = target
        while self.head_round < target.round - 1:
            await self._approach_target(target)
        if self.head_round < target.round:
            await self._append_record(target)
        elif (self.head if self.head_round == target.round else await self.source.read_record(target.round)) != target:
            raise RefusedError("conflict", f"this replica holds another record of round {target.round}")

    async def _approach_target(self, target: Record) -> None:
        """Skips to the last snapshot before `target` or replays some rounds, whichever transfers fewer bytes.

        If the peers lack those files, it tries the other way.
        """
        first_record = await (self.source if self.head else self._peers).read_record(0)
        assert first_record.manifest is not None
        slicing = self.slicing if self.head else Slicing(first_record.manifest)
        snapshot_round = slicing.get_snapshot_round(target.round - 1)
        skipped_count = snapshot_round - max(self.head_round, 0)
        last_round = min(self.head_round + first_record.manifest.snapshot_interval, target.round - 1)
        replay = partial(self._replay_rounds, first_record, last_round)
        if skipped_count <= 0:
            return await replay()
        skip = partial(self._skip_rounds, first_record, slicing, snapshot_round, target)
        skipped_bytes = skipped_count * sum(map(slicing.get_aggregate_size, slicing.indices))
        preferred, fallback = (skip, replay) if skipped_bytes > slicing.get_snapshot_size() else (replay, skip)
        try:
            await preferred()
        except UnavailableError:
            await fallback()

    async def _replay_rounds(self, first_record: Record, last_round: int) -> None:
        if self.head is None:
            await self._append_record(first_record)
        records = await self._peers.read_records(self.head_round + 1, last_round)
        aggregates = self.source.iterate_aggregates(self.slicing, [record.commit for record in records])
        for record in records:
            await self._append_record(record, await anext(aggregates))

    async def _skip_rounds(self, first_record: Record, slicing: Slicing, snapshot_round: int, target: Record) -> None:
        """Makes `snapshot_round` the head, with every record before it, and without their aggregates and snapshots.

        The snapshot is stored before its record, and that before the others, so `load` needs no skipped file.
        """
        base = self.head or first_record
        records = [base, *await self._peers.read_records(base.round + 1, target.round - 1)]
        for parent, child in itertools.pairwise((*records, target)):
            check_parent(parent.commit, child.commit)
        *skipped, head = (record for record in records if self.head_round < record.round <= snapshot_round)
        await self.source.copy_snapshot(slicing, head.commit, first_record.commit)
        await self.wait_for_snapshot()
        if self.head is None:
            self._allocate_states(first_record)
        self._candidate_id = self._partial = None
        await self.source.load_snapshot(self._candidate, head.commit, first_record.commit)
        self._state.constants[:] = self._candidate.constants
        commits = [record.commit for record in (*skipped, head)]
        for commit in commits:  # A candidate that lost would pass for the round's aggregate in `find_missing_rounds`.
            self._remove_superseded_files(commit)
        await asyncio.to_thread(self.store.write_record, head)
        try:
            await asyncio.to_thread(self.store.write_records, skipped)
        finally:  # A restart would find this head, so the status must not show an earlier one.
            self._state, self._candidate = self._candidate, self._state
            self.head = head
            self.missing.add_rounds(commit.round for commit in commits)
            self.changed.notify()
        _logger.info("skipped to the snapshot of round %d; earlier rounds follow in the background", head.round)

    async def abandon_head(self) -> None:
        """Sets the head's record aside, and keeps its other files. For a record that the log forgot."""
        _logger.warning("abandoning the record of round %d: a majority of replicas holds another", self.head_round)
        path = self.store.get_path(self.head_round, "record")
        assert self.head is not None
        check_pinned_paths()
        path.rename(path.with_suffix(f".{self.head.commit.attempt}.abandoned"))
        sync_directory(path.parent)
        self.head = None
        self.missing = MissingRounds()
        self.is_loaded = False

    async def wait_for_snapshot(self) -> None:
        """Returns once the newest snapshot is on the disk. Raises OSError, and tries again, if writing it failed."""
        if pending := self._snapshot:
            try:
                await asyncio.shield(pending[2])
            except OSError:
                if self._snapshot is pending:
                    self._start_snapshot(*pending[:2])
                raise

    def get_pending_snapshot_part(self, commit: Commit, index: int) -> Bytes | None:
        """Returns a copy of one part of the snapshot of `commit`, if that is not on the disk yet."""
        if self._snapshot:
            state, pending_commit, task = self._snapshot
            if pending_commit == commit and (not task.done() or task.exception()):
                return np.concatenate(state.get_snapshot_part(commit.round, index))
        return None

    def _check_divergence(self, tensors: Mapping[str, Array]) -> None:
        """Refuses a candidate that is not finite or whose RMS jumps. Workers' updates to it could stay finite."""
        size = _compute_rms(self._candidate)
        for name in (spec.name for spec in self.slicing.layout.get_specs("parameter")):
            # A finite RMS covers every view of the float32 parameters, but a conversion can still overflow.
            is_covered = math.isfinite(size) and tensors[name] is self._candidate.views[name]
            if not is_covered and not np.isfinite(tensors[name]).all():
                raise RefusedError("diverged", f"tensor {name!r} would hold NaN or infinity")
        if size > DIVERGED_RMS and size > DIVERGED_GROWTH * (previous := _compute_rms(self._state)) > 0:
            raise RefusedError("diverged", f"the parameters' RMS would grow from {previous:.3g} to {size:.3g}")

    def _allocate_states(self, first_record: Record) -> None:
        assert first_record.manifest is not None
        slicing = Slicing(first_record.manifest)
        self._state = ModelState(slicing)
        self._candidate = ModelState(slicing)
        self._candidate_id = self._partial = None

    def _claim_candidate(self, payloads: list[Bytes]) -> dict[int, int]:
        """Call before writing the candidate. Returns by slice how many segments of `payloads` it already holds."""
        partial = self._partial
        self._candidate_id = self._partial = None
        is_intact = partial and partial.parent is self.head and partial.payloads is payloads
        return dict(enumerate(partial.segment_counts)) if partial and is_intact else {}

    async def _compute_candidate(
        self, payloads: list[Bytes], coefficients: OuterCoefficients, *, is_committed: bool = False
    ) -> str:
        """Overwrites the candidate and returns its model hash."""

        def apply_and_hash() -> str:
            for index, payload in enumerate(payloads):
                segments = slice(starts.get(index), None)
                self._candidate.apply_slice(index, payload, coefficients, parent=self._state, segments=segments)
            if not is_committed:
                self._check_divergence(self._candidate.get_tensors())
            return self._candidate.compute_hash()

        if self._snapshot and self._snapshot[0] is self._candidate:
            await self.wait_for_snapshot()
        starts = self._claim_candidate(payloads)
        return await asyncio.to_thread(apply_and_hash)

    async def _append_record(self, record: Record, payloads: list[Bytes] | None = None) -> None:
        commit = record.commit
        if self.head is None:
            self._allocate_states(record)
            await self.source.load_snapshot(self._candidate, commit)
            self._state.constants[:] = self._candidate.constants
        else:
            check_parent(self.head.commit, commit)
            if self._candidate_id != (commit.attempt, commit.model_hash):
                payloads = payloads or await self.source.read_aggregate(self.slicing, commit)
                model_hash = await self._compute_candidate(payloads, commit.outer_coefficients, is_committed=True)
                if model_hash != commit.model_hash:
                    raise IntegrityError(f"the aggregate of round {commit.round} does not reproduce its model hash")
        is_snapshot_due = bool(commit.round and self.slicing.list_stored_parts(commit.round))
        if is_snapshot_due:
            await self.wait_for_snapshot()
        await asyncio.to_thread(self.store.write_record, record)
        self._state, self._candidate = self._candidate, self._state
        self._candidate_id = None
        self.head = record
        self.changed.notify()
        if is_snapshot_due:
            self._start_snapshot(self._state, commit)
        self._remove_superseded_files(commit)

    def _start_snapshot(self, state: ModelState, commit: Commit) -> None:
        self._snapshot = state, commit, start_task(asyncio.to_thread(write_snapshot, self.store, state, commit))

    def _remove_superseded_files(self, commit: Commit) -> None:
        """Removes the candidates that lost to `commit`, and the rule states that it replaces."""
        self.filter_files.mark_committed(commit.id)
        decided = {attempt_id for attempt_id in self._candidate_files if attempt_id.round <= commit.round}
        self._candidate_files -= decided
        for round_number, attempt in decided - {commit.id}:
            with contextlib.suppress(OSError):
                if not self.store.get_path(round_number, f"{attempt}.abandoned").exists():
                    self.store.get_path(round_number, f"{attempt}.aggregate").unlink()


def write_snapshot(store: Store, state: ModelState, commit: Commit) -> None:
    """Stores `state` as the snapshot of `commit`."""
    for index in state.slicing.list_stored_parts(commit.round):
        store.write_snapshot_part(commit, index, state.get_snapshot_part(commit.round, index))


def _compute_rms(state: ModelState) -> float:
    with np.errstate(over="ignore", invalid="ignore"):
        return float(np.sqrt(state.parameters @ state.parameters / len(state.parameters)))
