"""The replica: prepares and stores the rounds that the leader sends."""

import asyncio
import contextlib
import logging
import secrets

from pullpush.concurrency import race
from pullpush.config import Config
from pullpush.errors import IntegrityError, RefusedError, UnavailableError
from pullpush.files import check_pinned_paths, pin_path
from pullpush.protocol import routes
from pullpush.protocol.log_id import LogId
from pullpush.protocol.membership import AcceptedMembership, Ballot
from pullpush.protocol.messages import (
    Acknowledgement,
    CommitRequest,
    PrepareReply,
    PrepareRequest,
    ReplicaStatus,
    RuleStateRequest,
    RunFailure,
    StateDelta,
)
from pullpush.protocol.records import NO_RESUMPTION, AttemptId, Manifest, Record, Resumption, RoundTimings
from pullpush.protocol.roster import Revocation
from pullpush.protocol.server_list import check_address
from pullpush.server.commit_log.factory import open_commit_log, watch_log_kind
from pullpush.server.replica.evaluation_copy import serve_evaluations
from pullpush.server.replica.filter_files import fetch_delta
from pullpush.server.replica.follower import Follower
from pullpush.server.replica.head_model import write_snapshot
from pullpush.server.replica.incoming_aggregate import receive_aggregate
from pullpush.server.replica.reads import ReplicaReads
from pullpush.server.replica.remote_copy import wait_for_remote_copy
from pullpush.server.replica.retained_rounds import RetainedRounds
from pullpush.server.replica.state import SYNC_SECONDS, ReplicaState
from pullpush.server.replica.timings import copy_missing_timings
from pullpush.server.server_list_route import serve_server_list
from pullpush.storage.model_file import load_initial_model
from pullpush.storage.model_state import ModelState, Slicing
from pullpush.storage.replica_source import ReplicaSource
from pullpush.transport.service import Call, Service

SCRUB_PAUSE_SECONDS = 10.0
_MAX_YIELD_SECONDS = 10.0
"""The longest that copying old rounds waits for the head to catch up, since they may be on a minority only."""
MAX_INLINE_LAG = 8
"""A replica this many rounds behind catches up inside the leader's request; further behind, in the background."""

_logger = logging.getLogger(__name__)


class Replica(Service):
    """The replica process. After a start it neither acknowledges nor votes until it is provably current."""

    def __init__(self, config: Config, name: str) -> None:
        super().__init__(config, name)
        self._log = open_commit_log(self)
        self._state = ReplicaState(self, self._log)
        self._follower = Follower(self, self._log, self._state)
        self._chain = self._state.chain
        self._store = self._chain.store
        self._is_log_confirmed = False
        self._leader_round = -1
        """The round of the last committed record that a leader has sent."""
        self._incarnation = secrets.token_hex(8)
        ReplicaReads(self._chain, self._state.get_status).add_routes(self)
        self._retained = RetainedRounds(self._chain)
        self.add_message_route(routes.RETAIN, self._retained.handle_retain)
        serve_evaluations(self, self._store.directory)
        self.add_message_route(routes.REPLICA_STATUS, self._handle_status)
        self.add_message_route(routes.LOG_OUTAGE, self._handle_log_outage)
        self.add_message_route(routes.INITIALIZE, self._handle_initialize)
        self.add_message_route(routes.PREPARE, self._handle_prepare)
        self.add_message_route(routes.PREPARE_FILTER, self._handle_prepare_filter)
        self.add_message_route(routes.COMMIT, self._handle_commit)
        self.add_message_route(routes.ADOPT_LOG, self._handle_adopt_log)
        self.add_message_route(routes.ADD_REVOKED, self._handle_add_revoked)
        self.add_message_route(routes.RESTORE_REVOKED, self._handle_restore_revoked)
        self.add_message_route(routes.PROMISE, self._handle_promise)
        self.add_message_route(routes.SET_MEMBERSHIP, self._handle_set_membership)
        self.add_message_route(routes.SET_FAILURE, self._handle_set_failure)
        self.add_message_route(routes.ADD_TIMINGS, self._handle_add_timings)
        self.add_message_route(routes.HOLD_HEAD, self._handle_hold_head)
        self.add_message_route(routes.RELEASE_HEAD, self._handle_release_head)
        self.add_message_route(routes.RESUME, self._handle_resume)
        serve_server_list(self)

    def get_manifest(self) -> Manifest | None:
        return self._chain.slicing.manifest if self._chain.head else None

    async def run(self) -> None:
        while not self._store.rounds_directory.is_dir():
            try:
                await self._state.change_chain(lambda: asyncio.to_thread(self._state.create_store))
            except UnavailableError:  # The status has the cause, such as a full disk.
                await asyncio.sleep(SYNC_SECONDS)
        with pin_path(self._store.rounds_directory):
            peers = ReplicaSource(self.transport, excluded=self.name)
            copy_timings = copy_missing_timings(self._store, peers, lambda: self._chain.head_round)
            await race(
                self._follower.run(),
                self._copy_missing_rounds(),
                self._scrub_disk(),
                self._chain.filter_files.run(),
                self._watch_directory(),
                copy_timings,
                self._retained.follow_peers(peers),
                watch_log_kind(self, self._log),
            )

    async def _watch_directory(self) -> None:
        """Raises OSError once the rounds directory is moved or deleted. A restart then rereads the disk."""
        while True:
            check_pinned_paths()
            await asyncio.sleep(SYNC_SECONDS)

    async def _copy_missing_rounds(self) -> None:
        """Copies the missing rounds in the background. New rounds use the same link, and have priority."""
        chain = self._chain

        async def wait_for_head() -> None:
            if not await chain.changed.wait_until(lambda: chain.head_round >= self._leader_round, _MAX_YIELD_SECONDS):
                self._leader_round = -1

        while True:
            await chain.changed.wait_until(lambda: chain.missing.rounds and not self._state.is_diverged)
            await chain.missing.copy_rounds(chain.source, chain.slicing, wait_for_head)

    async def _scrub_disk(self) -> None:
        chain = self._chain
        while True:
            await chain.changed.wait_until(lambda: self._state.is_ready and chain.head)
            last_round = chain.head_round
            with contextlib.suppress(OSError):
                await chain.wait_for_snapshot()
                self._state.damage = await chain.source.scrub_rounds(chain.slicing, last_round, chain.missing.rounds)
            await asyncio.sleep(SCRUB_PAUSE_SECONDS)

    async def _require_ready(self, record: Record | None) -> None:
        if record:
            self._state.check_record(record)
            self._leader_round = record.round
        await self._chain.changed.wait_until(lambda: self._state.is_ready, SYNC_SECONDS)
        if not self._state.is_ready or (record and record.round > self._chain.head_round + MAX_INLINE_LAG):
            raise UnavailableError(self._state.problem or f"catching up from round {self._chain.head_round}")

    async def _handle_status(self, call: Call, min_round: int | None) -> ReplicaStatus:
        if min_round is not None:
            await self._chain.changed.wait_until(lambda: self._chain.head_round >= min_round, SYNC_SECONDS)
        return self._state.get_status()

    async def _handle_log_outage(self, call: Call, _: None) -> ReplicaStatus:
        async with self._chain.lock:  # The status must include a record that is being stored.
            self._is_log_confirmed = False
            self._state.log_outage_count += 1
            return self._state.get_status()

    async def _handle_adopt_log(self, call: Call, log_id: LogId) -> bool:
        await self._state.adopt_log(log_id)
        return True

    async def _handle_hold_head(self, call: Call, resumption: Resumption) -> int:
        return await self._follower.hold_head(resumption)

    async def _handle_release_head(self, call: Call, resumption: Resumption) -> bool:
        await self._state.release_head(resumption)
        return True

    async def _handle_resume(self, call: Call, resumption: Resumption) -> bool:
        await self._state.resume_run(resumption)
        _logger.warning("the operator resumes the run from round %d", max(resumption.last_round, 0))
        return True

    async def _handle_add_revoked(self, call: Call, workers: frozenset[Revocation]) -> Acknowledgement:
        await self._require_ready(None)
        await self._state.add_decisions(workers, NO_RESUMPTION)
        return self._create_acknowledgement()

    async def _handle_restore_revoked(self, call: Call, workers: frozenset[Revocation]) -> bool:
        await self._state.add_decisions(workers, NO_RESUMPTION)
        return True

    async def _handle_promise(self, call: Call, ballot: Ballot) -> Acknowledgement:
        await self._require_ready(None)
        await self._state.run_under_lock(lambda: self._state.promise_ballot(ballot))
        return self._create_acknowledgement()

    async def _handle_set_membership(self, call: Call, accepted: AcceptedMembership) -> Acknowledgement:
        await self._require_ready(None)
        await self._state.accept_membership(accepted)
        return self._create_acknowledgement()

    async def _handle_set_failure(self, call: Call, failure: RunFailure) -> Acknowledgement:
        await self._require_ready(None)
        await self._state.adopt_failure(failure)
        return self._create_acknowledgement()

    async def _handle_add_timings(self, call: Call, timings: RoundTimings) -> bool:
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
                raise RefusedError("conflict", f"{path} differs from the leader's copy") from None
            write_snapshot(self._store, state, record.commit)

        await self._state.change_chain(lambda: asyncio.to_thread(store_initial_model))
        return PrepareReply(record.commit.model_hash)

    async def _handle_prepare(self, call: Call, request: PrepareRequest) -> PrepareReply:
        await self._require_ready(request.parent)
        if self._chain.head is None:
            await self._state.change_chain(lambda: self._state.advance_chain(request.parent))
        payloads = await receive_aggregate(self.transport, self._chain.slicing, request)

        async def prepare() -> PrepareReply:
            await self._state.promise_ballot(request.ballot)
            await self._state.advance_chain(request.parent)
            return await self._chain.prepare_candidate(request, payloads)

        return await self._state.change_chain(prepare)

    async def _handle_prepare_filter(self, call: Call, request: RuleStateRequest) -> bool:
        await self._require_ready(request.parent)

        async def prepare(delta: StateDelta) -> None:
            await self._state.promise_ballot(request.ballot)
            await self._state.advance_chain(request.parent)
            await self._chain.prepare_rule_state(request.parent, request.attempt, delta)

        if isinstance(content := request.rule_state, StateDelta):
            await self._state.change_chain(lambda: prepare(content))
        else:
            async with self._chain.filter_files.relay_lock:
                delta = await fetch_delta(self.transport, content, AttemptId(request.parent.round + 1, request.attempt))
                await self._state.change_chain(lambda: prepare(delta))
        return True

    async def _handle_commit(self, call: Call, request: CommitRequest) -> Acknowledgement:
        record = request.record
        await self._require_ready(record)
        await wait_for_remote_copy(self, self._state, record)

        async def commit() -> None:
            self._state.check_log(request.log_id)
            await self._state.promise_ballot(request.ballot)
            # A paused leader may deliver a record that the log has lost since, and other replicas rely on the log.
            if not self._is_log_confirmed:
                logged = await self._log.read_head()
                if logged is None or (logged != record and logged.position <= record.position):
                    raise RefusedError("conflict", f"the commit log no longer has round {record.round}")
                if logged != record:
                    await wait_for_remote_copy(self, self._state, logged)
                # A lost record can only be a child of the head, so only a new head rules out such a record.
                is_new_head = logged.round > self._chain.head_round
                await self._state.advance_chain(logged)
                self._is_log_confirmed = is_new_head
            await self._state.advance_chain(record)

        await self._state.change_chain(commit)
        return self._create_acknowledgement()

    def _create_acknowledgement(self) -> Acknowledgement:
        """Raises UnavailableError if this replica has learned meanwhile that it was replaced."""
        check_address(self.config, self.spec)
        moves = self.transport.known_servers.server_list.moves
        return Acknowledgement(self._incarnation, moves, self._state.get_claims())
