"""The replica: prepares and stores the rounds that the leader sends."""

import asyncio
import contextlib
import functools
import logging

from pullpush.concurrency import race
from pullpush.config import Config
from pullpush.errors import IntegrityError, PullPushError, RefusedError, UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.messages import PrepareReply, PrepareRequest, ReplicaStatus
from pullpush.protocol.records import NO_RESUMPTION, AttemptId, Record, Resumption, Retention, RoundTimings
from pullpush.server.commit_log.factory import open_commit_log
from pullpush.server.replica.chain import write_snapshot
from pullpush.server.replica.evaluation_copy import EvaluationCopy
from pullpush.server.replica.follower import SYNC_SECONDS, Follower
from pullpush.server.replica.incoming_aggregate import IncomingAggregate
from pullpush.server.replica.reads import ReplicaReads
from pullpush.storage.model_file import load_initial_model
from pullpush.storage.model_state import ModelState, Slicing
from pullpush.storage.retention import delete_archived_payloads
from pullpush.transport.service import Call, Service

SCRUB_PAUSE_SECONDS = 10.0
MAX_INLINE_LAG = 8
"""A replica this many rounds behind catches up inside the leader's request; further behind, in the background."""

_logger = logging.getLogger(__name__)


class Replica(Service):
    """After a start it acknowledges nothing, and its head counts for nothing, until it has proof of being current."""

    def __init__(self, config: Config, name: str) -> None:
        super().__init__(config, name)
        self._log = open_commit_log(self)
        self._follower = Follower(self, self._log)
        self._chain = self._follower.chain
        self._store = self._chain.store
        self._history = self._follower.history
        self._is_log_confirmed = False
        ReplicaReads(self._chain, self._follower.get_status).add_routes(self)
        EvaluationCopy(self._store).add_routes(self)
        self.add_message_route(routes.REPLICA_STATUS, self._handle_status)
        self.add_message_route(routes.LOG_OUTAGE, self._handle_log_outage)
        self.add_message_route(routes.INITIALIZE, self._handle_initialize)
        self.add_message_route(routes.PREPARE, self._handle_prepare)
        self.add_message_route(routes.COMMIT, self._handle_commit)
        self.add_message_route(routes.ADD_REVOKED, self._handle_add_revoked)
        self.add_route(routes.ADD_FILTER, self._handle_add_filter)
        self.add_message_route(routes.ADD_TIMINGS, self._handle_add_timings)
        self.add_message_route(routes.HOLD_HEAD, self._handle_hold_head)
        self.add_message_route(routes.RESUME, self._handle_resume)
        self.add_message_route(routes.RETAIN, self._handle_retain)

    async def run(self) -> None:
        await race(self._follower.run(), self._copy_history(), self._scrub_disk())

    async def _copy_history(self) -> None:
        while True:
            await self._chain.changed.wait_until(lambda: self._follower.is_ready and self._chain.missing_rounds)
            await self._history.copy_missing_rounds()
            await asyncio.sleep(SYNC_SECONDS)

    async def _scrub_disk(self) -> None:
        while True:
            await self._chain.changed.wait_until(lambda: self._follower.is_ready and self._chain.head)
            last_round = self._chain.head_round
            with contextlib.suppress(OSError):
                await self._chain.wait_for_snapshot()
                await asyncio.to_thread(delete_archived_payloads, self._store, self._history.retention)
                self._follower.damage = await self._chain.source.scrub_rounds(
                    self._chain.slicing, last_round, self._chain.missing_rounds, self._history.is_deleted
                )
            await asyncio.sleep(SCRUB_PAUSE_SECONDS)

    async def _require_ready(self, record: Record | None) -> None:
        if record:
            self._follower.check_record(record)
        await self._chain.changed.wait_until(lambda: self._follower.is_ready, SYNC_SECONDS)
        if not self._follower.is_ready or (record and record.round > self._chain.head_round + MAX_INLINE_LAG):
            raise UnavailableError(self._follower.problem or f"catching up from round {self._chain.head_round}")

    async def _handle_status(self, call: Call, min_round: int | None) -> ReplicaStatus:
        if min_round is not None:
            await self._chain.changed.wait_until(lambda: self._chain.head_round >= min_round, SYNC_SECONDS)
        return self._follower.get_status()

    async def _handle_log_outage(self, call: Call, _: None) -> ReplicaStatus:
        async with self._chain.lock:  # The status must include a record that is being stored.
            self._is_log_confirmed = False
            return self._follower.get_status()

    async def _handle_hold_head(self, call: Call, resumption: Resumption) -> bool:
        await self._follower.hold_head(resumption)
        return True

    async def _handle_resume(self, call: Call, resumption: Resumption) -> bool:
        await self._follower.resume_run(resumption)
        _logger.warning("the operator resumes the run from round %d", max(resumption.last_round, 0))
        return True

    async def _handle_retain(self, call: Call, retention: Retention) -> bool:
        await self._require_ready(None)
        with contextlib.suppress(OSError):
            return await self._history.adopt_retention(retention)
        return False

    async def _handle_add_revoked(self, call: Call, workers: frozenset[int]) -> bool:
        await self._require_ready(None)
        await self._follower.add_decisions(workers, NO_RESUMPTION)
        return True

    async def _handle_add_filter(self, call: Call) -> bool:
        """Stores the rule state of a round that this replica has committed."""
        round_number, attempt, _ = call.parse_blob()
        committed = AttemptId(round_number, attempt)
        rule_state = await call.read_body()
        await self._require_ready(None)

        async def store_rule_state() -> None:
            chain = self._chain
            if round_number > chain.head_round or (await chain.source.read_record(round_number)).commit.id != committed:
                raise UnavailableError(f"{self.name} has not stored attempt {attempt} of round {round_number}")
            await asyncio.to_thread(chain.filter_files.add_committed, committed, rule_state)

        await self._follower.change_chain(store_rule_state)
        return True

    async def _handle_add_timings(self, call: Call, timings: RoundTimings) -> bool:
        with contextlib.suppress(OSError):  # The next write of a round reports a full disk.
            self._store.append_timings(timings)
        return True

    async def _handle_initialize(self, call: Call, record: Record) -> PrepareReply:
        """Stores this host's copy of the initial model as the snapshot of round 0."""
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

        await self._follower.change_chain(lambda: asyncio.to_thread(store_initial_model))
        return PrepareReply(record.commit.model_hash)

    async def _handle_prepare(self, call: Call, request: PrepareRequest) -> PrepareReply:
        await self._require_ready(request.parent)
        self._history.yield_to_round(request.parent.round + 1)
        if self._chain.head is None:
            await self._follower.change_chain(lambda: self._follower.advance_chain(request.parent))
        incoming = IncomingAggregate(self._chain.slicing)
        await race(incoming.fetch_slices(self.transport, request), self._derive_while_fetching(request, incoming))

        async def prepare() -> PrepareReply:
            await self._follower.advance_chain(request.parent)
            return await self._chain.prepare_candidate(request, incoming.payloads)

        return await self._follower.change_chain(prepare)

    async def _derive_while_fetching(self, request: PrepareRequest, incoming: IncomingAggregate) -> None:
        """Never returns. It takes the chain's lock for one batch at a time, so a stalled fetch blocks no other call."""
        segment_counts = list(incoming.segment_counts)
        while True:
            while incoming.segment_counts == segment_counts:
                await incoming.changed.wait()
            segment_counts = list(incoming.segment_counts)
            await self._follower.change_chain(
                functools.partial(self._chain.derive_segments, request, incoming.payloads, segment_counts),
                is_write=False,
            )

    async def _handle_commit(self, call: Call, record: Record) -> bool:
        await self._require_ready(record)

        async def commit() -> None:
            # A paused leader may deliver a record that the log has lost since, and other replicas rely on the log.
            if not self._is_log_confirmed:
                logged = await self._log.read_head()
                if logged is None or logged.position < record.position:
                    raise RefusedError("conflict", f"the commit log no longer has round {record.round}")
                self._is_log_confirmed = True
            await self._follower.advance_chain(record)

        await self._follower.change_chain(commit)
        return True
