"""A replica's chain of committed rounds: the files on its disk and the newest state in memory."""

import asyncio
import contextlib
import logging
import tempfile
from collections.abc import Awaitable, Callable
from functools import partial
from typing import BinaryIO

import msgspec

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import TRANSIENT_ERRORS, Signal
from pullpush.errors import IntegrityError, RefusedError, UnavailableError
from pullpush.files import check_pinned_paths, compute_hash, sync_directory
from pullpush.protocol.messages import PrepareReply, PrepareRequest, StateDelta
from pullpush.protocol.records import AttemptId, Commit, Record
from pullpush.server.replica.filter_files import FilterFiles
from pullpush.server.replica.head_model import HeadModel
from pullpush.server.replica.missing_rounds import MissingRounds
from pullpush.server.replica.repair import RepairingSource
from pullpush.storage.model_state import Slicing
from pullpush.storage.replica_source import ReplicaSource
from pullpush.storage.sources import check_parent, list_record_batches
from pullpush.storage.store import Store

_logger = logging.getLogger(__name__)


class Chain:
    """The committed rounds of one replica.

    Hold `lock` while calling a method that changes the chain. Never cancel such a call, since it hands arrays to
    threads.
    """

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
        self._model: HeadModel | None = None
        self._candidate: tuple[str, str, list[Bytes]] | None = None  # Attempt, model hash and aggregate.
        self._candidate_files: set[AttemptId] = set()

    @property
    def head_round(self) -> int:
        """The newest stored round, or -1."""
        return self.head.round if self.head else -1

    @property
    def slicing(self) -> Slicing:
        """The run's slices, once there is a head."""
        assert self._model is not None
        return self._model.slicing

    async def load(self, read_peer_round: Callable[[], Awaitable[int]] | None = None) -> None:
        """Rebuilds the state of the newest intact record on the disk.

        If that fails and the peers' head, `read_peer_round()`, is past a later snapshot, the chain loads without the
        model, and `advance_head` skips to that snapshot. Such a replica is behind, so it is not ready before that.
        """
        await asyncio.to_thread(self.store.create)
        head = None
        for round_number in range(self.store.find_last_round(), -1, -1):
            with contextlib.suppress(IntegrityError):
                head = self.store.read_record(round_number)
                break
        if head:
            try:
                await self._load_model(head)
            except TRANSIENT_ERRORS as error:
                peer_round = await read_peer_round() if read_peer_round else -1
                if self._model is None or self.slicing.get_snapshot_round(peer_round - 1) <= head.round:
                    raise
                _logger.warning("round %d cannot be rebuilt, so a later snapshot replaces it: %s", head.round, error)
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

    async def _load_model(self, head: Record) -> HeadModel:
        # The peers wait for this load, so a full disk must not fail it. The scrub repeats the repairs.
        source = RepairingSource(self.store, self._peers, lambda: None, is_loading=True)
        model = self._replace_model(await source.read_record(0))
        await model.load_round(source, head.commit)
        return model

    def _replace_model(self, first_record: Record) -> HeadModel:
        assert first_record.manifest is not None
        self._candidate = None
        self._model = HeadModel(self.store, Slicing(first_record.manifest))
        return self._model

    async def _get_model(self) -> HeadModel:
        """Returns the head's model, and loads it if `load` could not or a failed `_skip_rounds` has overwritten it."""
        assert self._model is not None and self.head is not None
        return await self._load_model(self.head) if self._is_model_missing() else self._model

    def _is_model_missing(self) -> bool:
        return self.head is not None and self._model is not None and self._model.commit != self.head.commit

    async def prepare_candidate(self, request: PrepareRequest, payloads: list[Bytes]) -> PrepareReply:
        """Derives the model of an attempt that follows the head, and stores its aggregate durably."""
        round_number = self._check_parent(request.parent)
        attempt = request.attempt
        attempt_id = AttemptId(round_number, attempt)
        self._candidate_files.add(attempt_id)

        self._candidate = None
        writes = asyncio.gather(
            asyncio.to_thread(lambda: tuple(map(compute_hash, payloads))),
            asyncio.to_thread(self.store.write_aggregate, round_number, attempt, payloads),
            return_exceptions=True,
        )
        try:
            model_hash = await (await self._get_model()).compute_next_hash(payloads, request.outer_coefficients)
        finally:
            aggregate_hashes, write_error = await writes  # The threads must finish under the lock.
        if write_error:
            raise write_error
        assert isinstance(aggregate_hashes, tuple)
        self._candidate = attempt, model_hash, payloads  # Set last: a commit relies on a stored aggregate.
        return PrepareReply(model_hash, aggregate_hashes)

    async def prepare_rule_state(self, parent: Record, attempt: str, delta: StateDelta) -> None:
        """Stores the rule's state after an attempt that follows the head."""
        await self.filter_files.write_delta(AttemptId(self._check_parent(parent), attempt), delta)

    def _check_parent(self, parent: Record) -> int:
        """Returns the round after `parent`, which must be the head."""
        if self.head != parent:
            raise RefusedError("conflict", f"the head is round {self.head_round}, not the attempt's parent")
        return parent.round + 1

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

        Falls back to the other method if the peers lack the files.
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
        is_skip_preferred = self._is_model_missing() or slicing.is_snapshot_smaller(skipped_count)
        preferred, fallback = (skip, replay) if is_skip_preferred else (replay, skip)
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
        """Makes `snapshot_round` the head. Stores the earlier records, but not their aggregates and snapshots.

        The order of writes is snapshot, head record, earlier records, so that `load` never needs a skipped file.
        """
        with tempfile.TemporaryFile(dir=self.store.directory) as spool:
            head, skipped_ids = await self._spool_records(spool, first_record, snapshot_round, target)
            await self.source.copy_snapshot(slicing, head.commit, first_record.commit)
            await self.wait_for_snapshot()
            await self._replace_model(first_record).load_snapshot(self.source, head.commit, first_record.commit)
            # `find_missing_rounds` would mistake an uncommitted candidate for the aggregate.
            for commit_id in (*skipped_ids, head.commit.id):
                self._remove_superseded_files(commit_id)
            await asyncio.to_thread(self.store.write_record, head)
            try:
                await asyncio.to_thread(self._write_spooled_records, spool)
            finally:  # A restart would find this head, so the status must not show an earlier one.
                self.missing.add_rounds(range(self.head_round + 1, head.round + 1))
                self.head = head
                self.changed.notify()
        _logger.info("skipped to the snapshot of round %d; earlier rounds follow in the background", head.round)

    async def _spool_records(
        self, spool: BinaryIO, first_record: Record, snapshot_round: int, target: Record
    ) -> tuple[Record, list[AttemptId]]:
        """Checks the parent chain up to `target`, and writes the records before `snapshot_round` to `spool` in batches.

        Returns the record of `snapshot_round` and the ids of the spooled records, which can exceed the memory.
        """
        parent = head = self.head or first_record
        skipped_ids: list[AttemptId] = []

        def add_batch(records: list[Record]) -> None:
            skipped_ids.extend(record.commit.id for record in records)
            spool.write(msgspec.json.encode(records) + b"\n")

        add_batch([] if self.head else [first_record])
        for first, last in list_record_batches(parent.round + 1, target.round - 1):
            records = await self._peers.read_records(first, last)
            for record in records:
                check_parent(parent.commit, record.commit)
                parent = record
                head = record if record.round == snapshot_round else head
            await asyncio.to_thread(add_batch, [record for record in records if record.round < snapshot_round])
        check_parent(parent.commit, target.commit)
        spool.flush()
        return head, skipped_ids

    def _write_spooled_records(self, spool: BinaryIO) -> None:
        spool.seek(0)
        for line in spool:
            self.store.write_records(msgspec.json.decode(line, type=list[Record]))

    async def abandon_head(self) -> None:
        """Renames the head's record to `.abandoned`, and keeps its other files. For a record that the log has lost."""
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
        if self._model:
            await self._model.wait_for_snapshot()

    def get_pending_snapshot_part(self, commit: Commit, index: int) -> Bytes | None:
        """Returns a copy of one part of the snapshot of `commit`, if writing that has failed."""
        return self._model.get_pending_snapshot_part(commit, index) if self._model else None

    async def _append_record(self, record: Record, payloads: list[Bytes] | None = None) -> None:
        commit = record.commit
        if self.head is None:
            await self._replace_model(record).load_snapshot(self.source, commit, commit)
            await asyncio.to_thread(self.store.write_record, record)
        else:
            check_parent(self.head.commit, commit)
            model = await self._get_model()
            if self._candidate and self._candidate[:2] == (commit.attempt, commit.model_hash):
                payloads = self._candidate[2]
            else:
                payloads = payloads or await self.source.read_aggregate(self.slicing, commit)
                model_hash = await model.compute_next_hash(payloads, commit.outer_coefficients, is_committed=True)
                if model_hash != commit.model_hash:
                    raise IntegrityError(f"the aggregate of round {commit.round} does not reproduce its model hash")
            if self.slicing.list_stored_parts(commit.round):
                await self.wait_for_snapshot()
            await asyncio.to_thread(self.store.write_record, record)
            model.advance_round(commit, payloads)
        self._candidate = None
        self.head = record
        self.changed.notify()
        self._remove_superseded_files(commit.id)

    def _remove_superseded_files(self, commit_id: AttemptId) -> None:
        """Removes the aggregates of uncommitted attempts up to `commit_id`, and the rule states that it replaces."""
        self.filter_files.mark_committed(commit_id)
        decided = {attempt_id for attempt_id in self._candidate_files if attempt_id.round <= commit_id.round}
        self._candidate_files -= decided
        for round_number, attempt in decided - {commit_id}:
            with contextlib.suppress(OSError):
                if not self.store.get_path(round_number, f"{attempt}.abandoned").exists():
                    self.store.get_path(round_number, f"{attempt}.aggregate").unlink()
