"""The replica: stores every round durably, and catches up from its peers and the commit log."""

import asyncio
import contextlib
import logging
import shutil
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec
import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.config import Config
from pullpush.errors import IntegrityError, PullPushError, RefusedError, UnavailableError
from pullpush.protocol.concurrency import TRANSIENT_ERRORS, gather_all, race, start_task
from pullpush.protocol.messages import PrepareReply, PrepareRequest, ReplicaStatus
from pullpush.protocol.model_file import load_initial_model
from pullpush.protocol.model_state import ModelState, Slicing
from pullpush.protocol.records import Record, RoundTimings
from pullpush.protocol.sources import ReplicaSource, get_blob_path
from pullpush.protocol.store import Store
from pullpush.server.chain import Chain, write_snapshot
from pullpush.server.log_factory import open_commit_log
from pullpush.server.replica_reads import ReplicaReads
from pullpush.server.service import READER_ROLES, Call, Service

SYNC_SECONDS = 1.0
SCRUB_PAUSE_SECONDS = 10.0
MAX_INLINE_LAG = 8
"""A replica this many rounds behind catches up inside the leader's request; further behind, in the background."""

_Result = TypeVar("_Result")
_logger = logging.getLogger(__name__)


class Replica(Service):
    """After a start it acknowledges nothing, and its head counts for nothing, until it has caught up."""

    def __init__(self, config: Config, name: str) -> None:
        super().__init__(config, name)
        self._store = Store(config.get_data_directory(name))
        self._peers = ReplicaSource(self.transport, self.spec.site, excluded=name)
        self._chain = Chain(self._store, self._peers)
        self._log = open_commit_log(self)
        self._is_ready = False
        self._abandoned_round = -1
        self._problem: str | None = "starting"
        self._damage: str | None = None
        ReplicaReads(self._chain).add_routes(self)
        self.add_route("status", self._handle_status, READER_ROLES)
        self.add_route("initialize", self._handle_initialize, ["coordinator"])
        self.add_route("prepare", self._handle_prepare, ["coordinator"])
        self.add_route("commit", self._handle_commit, ["coordinator"])
        self.add_route("add-timings", self._handle_add_timings, ["coordinator"])

    async def run(self) -> None:
        await race(self._follow_peers(), self._scrub())

    def _report_problem(self, problem: str) -> None:
        if problem != self._problem:
            _logger.warning("%s", problem)
        self._problem = problem

    async def _change_chain(self, change: Callable[[], Awaitable[_Result]]) -> _Result:
        async def change_under_lock() -> _Result:
            async with self._chain.lock:
                try:
                    result = await change()
                except OSError as error:
                    self._report_problem(f"cannot write to {self._store.directory}: {error.strerror}")
                    raise UnavailableError(self._problem) from error
                self._problem = None
                return result

        return await asyncio.shield(start_task(change_under_lock()))

    async def _follow_peers(self) -> None:
        while True:
            try:
                await self._synchronize()
            except TRANSIENT_ERRORS as error:
                self._report_problem(str(error))
            await asyncio.sleep(SYNC_SECONDS if self._is_ready else SYNC_SECONDS / 10)

    async def _synchronize(self) -> None:
        """Reaches the newest record that the log or a reachable peer has."""
        chain = self._chain
        if not chain.is_loaded:
            await self._change_chain(chain.load)
        log_read = start_task(self._log.read_head())
        statuses = list((await self._peers.read_statuses()).values())
        heads = [status.head for status in statuses if status]
        has_all_heads = all(status and status.is_loaded for status in statuses)
        # Only a log that was not rolled back, or all peers together, know of every round that was exposed.
        try:
            logged = await log_read
        except UnavailableError:
            if not has_all_heads:
                raise
        else:
            is_rolled_back = any(head and (logged is None or logged.round < head.round) for head in heads)
            if is_rolled_back and chain.head is None and not has_all_heads:
                self._is_ready = False
                raise UnavailableError("this disk is empty and the commit log is behind; waiting for every replica")
            heads.insert(0, logged)
        target = max(filter(None, heads), key=lambda record: record.round, default=None)
        if target and target != chain.head and target.round >= chain.head_round:
            # The leader normally delivers a record first, which saves fetching its aggregate across sites.
            await chain.changed.wait_until(lambda: chain.head_round >= target.round, 0.5 * self._is_ready)
            try:
                await self._change_chain(lambda: chain.advance(target))
            except (IntegrityError, RefusedError):
                await self._resolve_conflict()
                raise
        if not self._is_ready:
            _logger.info("caught up %s", f"at round {chain.head_round}" if chain.head else "with no round committed")
            self._is_ready, self._problem = True, None
            chain.changed.notify()

    async def _resolve_conflict(self) -> None:
        head = self._chain.head
        if head is None:
            return
        others = []
        for name in self._peers.list_replicas():
            with contextlib.suppress(*TRANSIENT_ERRORS):
                others += await self.transport.call(
                    name, "/records", (head.round, head.round), list[Record], idle_seconds=3
                )
        if any(record != head and others.count(record) >= self.config.replica_majority for record in others):
            self._is_ready = False
            if head.round == 0 or head.round == self._abandoned_round - 1:  # Only one record can be an orphan.
                raise IntegrityError(f"{self._store.directory} holds another history than its peers; move it away")
            self._abandoned_round = head.round
            await self._change_chain(self._chain.abandon_head)

    async def _scrub(self) -> None:
        while True:
            await self._chain.changed.wait_until(lambda: self._is_ready and self._chain.head)
            last_round = self._chain.head_round
            with contextlib.suppress(OSError):
                await self._chain.wait_for_snapshot()
                self._damage = await self._chain.source.scrub(self._chain.slicing, last_round)
            await asyncio.sleep(SCRUB_PAUSE_SECONDS)

    async def _require_ready(self, record: Record | None) -> None:
        await self._chain.changed.wait_until(lambda: self._is_ready, SYNC_SECONDS)
        if not self._is_ready or (record and record.round > self._chain.head_round + MAX_INLINE_LAG):
            raise UnavailableError(self._problem or f"catching up from round {self._chain.head_round}")

    async def _handle_status(self, call: Call) -> ReplicaStatus:
        if (min_round := await call.read_message(int | None)) is not None:  # type: ignore[arg-type]
            await self._chain.changed.wait_until(lambda: self._chain.head_round >= min_round, SYNC_SECONDS)
        free_bytes = shutil.disk_usage(self._store.directory).free if self._store.directory.is_dir() else 0
        return ReplicaStatus(
            self._chain.head, self._is_ready, self._problem or self._damage, free_bytes, self._chain.is_loaded
        )

    async def _handle_add_timings(self, call: Call) -> bool:
        self._store.append_timings(await call.read_message(RoundTimings))
        return True

    async def _handle_initialize(self, call: Call) -> PrepareReply:
        """Stores this host's copy of the initial model as the snapshot of round 0."""
        record = await call.read_message(Record)
        await self._require_ready(None)

        def store_initial_model() -> None:
            assert record.manifest is not None
            path = self.config.initial_model_path
            state = ModelState(Slicing(record.manifest))
            try:
                state.load_tensors(load_initial_model(path)[0])
                state.check_hash(record.commit)
            except (KeyError, ValueError, IntegrityError):
                raise PullPushError(f"{path} differs from the leader's copy") from None
            write_snapshot(self._store, state, record.commit)

        await self._change_chain(lambda: asyncio.to_thread(store_initial_model))
        return PrepareReply(record.commit.model_hash)

    async def _handle_prepare(self, call: Call) -> PrepareReply:
        request = msgspec.msgpack.decode((await call.read_body()).data, type=PrepareRequest)
        await self._require_ready(request.parent)
        if self._chain.head is None:
            await self._change_chain(lambda: self._chain.advance(request.parent))
        slicing = self._chain.slicing

        async def fetch_candidate(index: int) -> Bytes:
            payload = np.empty(slicing.get_aggregate_size(index), np.uint8)
            path = get_blob_path("candidate", request.parent.round + 1, request.attempt, index)
            await self.transport.fetch_into(request.aggregators[index], path, slicing.order_by_segment(index, payload))
            return payload

        payloads = await gather_all(map(fetch_candidate, slicing.indices))

        async def prepare() -> PrepareReply:
            await self._chain.advance(request.parent)
            return await self._chain.prepare(request, payloads)

        return await self._change_chain(prepare)

    async def _handle_commit(self, call: Call) -> bool:
        record = await call.read_message(Record)
        await self._require_ready(record)
        await self._change_chain(lambda: self._chain.advance(record))
        return True
