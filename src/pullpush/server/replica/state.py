"""A replica's status and its durable changes. `Follower` and `Readiness` decide on the changes."""

import asyncio
import logging
import shutil
import time
from collections.abc import Awaitable, Callable, Set
from typing import TypeVar

from msgspec.structs import replace

from pullpush.concurrency import start_task
from pullpush.errors import RefusedError, UnavailableError
from pullpush.protocol.log_id import NO_LOG_ID, LogId
from pullpush.protocol.membership import AcceptedMembership, Ballot, Membership
from pullpush.protocol.messages import ReplicaStatus, RunFailure
from pullpush.protocol.name_claims import NameClaim, is_superseded
from pullpush.protocol.records import Record, Resumption
from pullpush.protocol.replica_view import SUPERSEDED_PROBLEM, ReplicaView
from pullpush.protocol.retention import NO_RETENTION
from pullpush.protocol.roster import Revocation
from pullpush.protocol.server_list import ServerList
from pullpush.server.commit_log.interface import CommitLog
from pullpush.server.replica.chain import Chain
from pullpush.server.replica.decisions import OperatorDecisions
from pullpush.server.replica.head_marker import HeadMarker
from pullpush.server.replica.log_id_file import read_log_id, write_log_id
from pullpush.server.replica.membership_register import MembershipRegister
from pullpush.server.replica.peer_discovery import DISCOVERY_SECONDS
from pullpush.server.replica.stored_failure import StoredFailure
from pullpush.server.replica.volatile_state import VolatileState, VolatileStateFile
from pullpush.storage.replica_source import ReplicaSource
from pullpush.storage.retention import is_own_history, read_retention
from pullpush.storage.store import Store
from pullpush.transport.service import Service

SYNC_SECONDS = 1.0

_Result = TypeVar("_Result")
_logger = logging.getLogger(__name__)


def is_blocked_by_hold(hold: Resumption, record: Record | None) -> bool:
    """Returns whether a replica that holds its head for `hold` may not store `record`."""
    return record is not None and (hold.discards_record(record) or not hold.knows_generation(record.generation))


class ReplicaState:
    """The mutable state of one replica. Every change of its directory is made under the chain's lock."""

    def __init__(self, service: Service, log: CommitLog) -> None:
        self._service = service
        self._log = log
        directory = service.config.get_data_directory(service.name)
        self.peers = ReplicaSource(service.transport, service.spec.site, excluded=service.name)
        self.peers.is_discarded = lambda record: self.decisions.resumption.discards_record(record)
        self.chain = Chain(Store(directory), self.peers)
        self.decisions = OperatorDecisions(directory)
        self.register = MembershipRegister(directory)
        self._stored_failure = StoredFailure(directory)
        self._head_marker = HeadMarker(service.config, service.name)
        self.volatile_file = VolatileStateFile()
        volatile_id = state.log_id if (state := self.volatile_file.state) else NO_LOG_ID
        self.claim = state.claim if state else None
        """The claim with which this machine was last ready, or None if it never was."""
        if state:
            known = service.transport.known_servers
            known.learn_list(ServerList(authority=known.server_list.authority, claims=state.known_claims))
        self.log_id = max(read_log_id(directory), volatile_id) if log.is_witness else NO_LOG_ID
        log.cluster_id = self.log_id.cluster_id
        self._loaded_at = 0.0
        self.is_ready = False
        self.is_diverged = False
        self._is_resume_requested = False
        self._released_generations: set[int] = set()
        self.log_outage_count = 0
        """The number of times that an etcd member has reported that the log may be rolled back."""
        self.problem: str | None = "starting"
        self.damage: str | None = None

    def get_status(self) -> ReplicaStatus:
        """Returns the status as of now."""
        chain, register, service = self.chain, self.register.state, self._service
        directory = chain.store.directory
        self._write_volatile_state()  # The status confirms the claims in its `server_list`.
        return ReplicaStatus(
            head=chain.head,
            is_ready=self.is_ready,
            problem=self.problem or chain.missing.describe_problem() or self.damage,
            free_bytes=shutil.disk_usage(directory).free if directory.is_dir() else 0,
            is_loaded=chain.is_loaded,
            missing_rounds=chain.missing.get_ranges(),
            retention=chain.source.retention,
            marked_position=self._head_marker.position,
            is_diverged=self.is_diverged,
            is_resumed=self._is_resume_requested and chain.head_round == self.decisions.resumption.last_round,
            resumption=self.decisions.resumption,
            held_generations=self.decisions.held_generations,
            dropped_generations=self.decisions.dropped_generations,
            revoked=self.decisions.revoked,
            log_id=self.log_id,
            failure=self._stored_failure.failure,
            promised=register.promised,
            accepted=register.accepted,
            ready_move_count=register.ready_move_count,
            filter_id=chain.filter_files.newest,
            proposed_membership=self._propose_membership(),
            file_revision=service.config.run.revision or 0,
            server_list=service.transport.known_servers.server_list,
            claim=self.claim,
            has_heard_peers=self.is_ready or time.monotonic() > self._loaded_at + DISCOVERY_SECONDS,
            listed_servers=tuple(
                spec if spec.name != service.name or spec.address == service.spec.address else service.spec
                for spec in ({service.name: service.spec} | service.config.servers).values()
                if spec.role in ("replica", "etcd")
            ),
        )

    def get_claims(self) -> tuple[NameClaim, ...]:
        """Returns the claims for an acknowledgement. Raises UnavailableError unless `claim` is one of them."""
        claims = self._service.transport.known_servers.server_list.claims
        if is_superseded(self.claim, claims):
            raise UnavailableError(f"{self._service.name} {SUPERSEDED_PROBLEM}")
        return claims

    def _propose_membership(self) -> Membership | None:
        """Returns the membership of this host's cluster file, or None once the run has committed a membership."""
        if (head := self.chain.head) and head.membership and head.membership.servers:
            return None
        file_ids = tuple(version.id for version in self._service.transport.known_servers.versions)
        return replace(Membership.from_config(self._service.config), file_ids=file_ids)

    async def load_chain(self) -> None:
        """Reads the rounds on the disk."""

        async def read_peer_round() -> int:
            return max((status.head_round for status in (await self.peers.read_view()).valid.values()), default=-1)

        await self.chain.load(read_peer_round)
        retention = read_retention(self.chain.store)
        self.chain.source.retention = retention if is_own_history(self.chain.store, retention) else NO_RETENTION
        self.chain.missing.discard_rounds(self.chain.source.retention.list_rounds())
        self.register.adopt_directory(self._service.name, self.chain.head)
        self._loaded_at = time.monotonic()

    async def become_ready(self, move_count: int, claim: NameClaim) -> None:
        """Makes this replica vote. `move_count` is the value of its server entry that the proof used."""

        async def store_move_count() -> None:
            await asyncio.to_thread(self.register.set_state, replace(self.register.state, ready_move_count=move_count))

        await self.change_chain(store_move_count)
        self.claim = claim
        self.is_ready = True
        self._write_volatile_state()
        self.chain.changed.notify()

    async def promise_ballot(self, ballot: Ballot) -> None:
        """Refuses every lower ballot from now on, or raises RefusedError. Call it under the chain's lock."""
        self.register.check_ballot(ballot)
        if ballot != self.register.state.promised:
            await asyncio.to_thread(self.register.set_state, replace(self.register.state, promised=ballot))
            self._write_volatile_state()

    async def accept_membership(self, accepted: AcceptedMembership) -> None:
        """Stores a leader's membership durably. Raises RefusedError if a later leader has a promise."""

        async def store_membership() -> None:
            register, resumption, head = self.register, self.decisions.resumption, self.chain.head
            register.check_ballot(accepted.ballot)
            if accepted.generation != resumption.generation:
                if resumption.supersedes(accepted.generation):
                    raise RefusedError("conflict", "the operator has resumed the run since this leader took over")
                raise UnavailableError("the membership follows a `pullpush resume` that this replica does not know")
            state = register.state.merge_state(accepted.ballot, accepted, resumption)
            # Then a full disk has it anyway.
            is_in_record = head is not None and head.membership == accepted.membership
            await asyncio.to_thread(register.set_state if is_in_record else register.store_state, state)
            self._write_volatile_state()

        await self.change_chain(store_membership)

    async def merge_register(self, promised: Ballot, accepted: AcceptedMembership | None) -> None:
        """Copies a promise and a membership that this replica has missed, or may have lost with its disk."""
        register = self.register

        async def store_state() -> None:
            state = register.state.merge_state(promised, accepted, self.decisions.resumption)
            await asyncio.to_thread(register.set_state, state)
            self._write_volatile_state()

        merged = register.state.merge_state(promised, accepted, self.decisions.resumption)
        if merged != register.state or not (self.is_ready or register.is_stored):
            await self.run_under_lock(store_state)

    def _write_volatile_state(self) -> None:
        """Updates the volatile state, which only a ready replica creates. Others confirm only log ids and claims."""
        claims = self._service.transport.known_servers.server_list.claims
        if self.is_ready:
            self.volatile_file.write_state(VolatileState(self.log_id, self.register.state, self.claim, claims))
        elif state := self.volatile_file.state:
            self.volatile_file.write_state(replace(state, log_id=self.log_id, known_claims=claims))

    async def adopt_failure(self, failure: RunFailure) -> None:
        """Stores `failure` durably, unless this replica has a newer entry or a later round."""

        async def store_failure() -> None:
            if self.chain.head_round > failure.head_id.round:
                raise RefusedError("conflict", f"round {failure.head_id.round + 1} is committed")
            if failure.generation != self.decisions.resumption.generation:
                raise UnavailableError("the failure belongs to another use of `pullpush resume` than this replica")
            await asyncio.to_thread(self._stored_failure.merge_failure, failure)

        if self._stored_failure.is_new(failure):
            await self.change_chain(store_failure)

    def report_problem(self, problem: str) -> None:
        """Puts `problem` into the status, and logs it once."""
        if problem != self.problem:
            _logger.warning("%s", problem)
        self.problem = problem

    async def run_under_lock(self, change: Callable[[], Awaitable[None]]) -> None:
        """Like `change_chain`, for a change that succeeds on a full disk too, and so must not clear `problem`."""

        async def change_under_lock() -> None:
            async with self.chain.lock:
                await change()

        await asyncio.shield(start_task(change_under_lock()))

    async def change_chain(self, change: Callable[[], Awaitable[_Result]]) -> _Result:
        """Runs `change` under the chain's lock, and to its end even if the caller is cancelled."""

        async def change_under_lock() -> _Result:
            async with self.chain.lock:
                try:
                    result = await change()
                except OSError as error:
                    self.report_problem(f"cannot write to {self.chain.store.directory}: {error.strerror}")
                    raise UnavailableError(self.problem) from error
                self.problem = None
                return result

        return await asyncio.shield(start_task(change_under_lock()))

    def create_store(self) -> None:
        """Creates the replica's directory. Raises OSError if that fails, or if it could hide an unmounted disk."""
        self._head_marker.check_new_directory()
        self.chain.store.create()

    async def record_heads(self) -> None:
        """Keeps the head marker current. Never returns."""
        chain, marker = self.chain, self._head_marker
        while True:
            await chain.changed.wait_until(lambda: self.is_ready and not marker.is_current(chain.head))
            try:
                await asyncio.to_thread(marker.record_head, chain.head)
            except OSError:
                await asyncio.sleep(SYNC_SECONDS)

    async def drop_overtaken_resumption(self, view: ReplicaView) -> None:
        """Replaces the stored resumption with `view.resumption` if `view` shows that it was overtaken."""

        async def replace_resumption() -> None:
            if self.decisions.resumption.generation in view.overtaken_generations:
                _logger.warning("dropping a `pullpush resume`, since a majority of the replicas continued without it")
                self._is_resume_requested = False
                await asyncio.to_thread(self.decisions.replace_resumption, view.resumption)

        if self.decisions.resumption.generation in view.overtaken_generations:
            await self.change_chain(replace_resumption)

    async def add_decisions(self, revoked: Set[Revocation], resumption: Resumption) -> None:
        """Stores revocations, and a resumption if it is the newest, durably."""
        if self.decisions.is_new(revoked, resumption):
            await self.change_chain(lambda: asyncio.to_thread(self.decisions.merge_decisions, revoked, resumption))

    async def adopt_log(self, log_id: LogId) -> None:
        """Switches to the commit log `log_id` if it is newer, after any record that is being stored."""

        async def store_log_id() -> None:
            if self._log.is_witness and log_id > self.log_id:
                await asyncio.to_thread(write_log_id, self.chain.store.directory, log_id)
                self.log_id = log_id
                self._log.cluster_id = log_id.cluster_id
                self._write_volatile_state()

        await self.run_under_lock(store_log_id)

    def check_log(self, log_id: LogId) -> None:
        """Raises RefusedError unless `log_id` is the commit log that this replica has adopted."""
        if log_id != self.log_id:
            raise RefusedError("conflict", f"the record is from {log_id}, expected {self.log_id}")

    async def hold_head(self, resumption: Resumption) -> None:
        """Promises durably to store no round that `resumption` discards."""

        async def store_hold() -> None:
            if resumption.generation in self._released_generations:
                raise UnavailableError("this use of `pullpush resume` has already ended")
            if is_blocked_by_hold(resumption, self.chain.head) or not self.chain.is_loaded:
                raise UnavailableError(f"this replica has reached round {self.chain.head_round} meanwhile")
            await asyncio.to_thread(self.decisions.set_holds, self.decisions.holds | {resumption})

        await self.change_chain(store_hold)

    async def release_head(self, resumption: Resumption) -> None:
        """Ends the hold for a `resumption` that will never be final. The hold may still be queued, or in transit."""

        async def remove_hold() -> None:
            if resumption in self.decisions.holds:
                await asyncio.to_thread(self.decisions.set_holds, self.decisions.holds - {resumption})

        self._released_generations.add(resumption.generation)
        await self.change_chain(remove_hold)

    async def resume_run(self, resumption: Resumption) -> None:
        """Accepts the operator's decision, instead of a proof, that `resumption.last_round` is the run's head."""
        generations = {known.generation for known in (self.decisions.resumption, *self.decisions.holds)}
        if resumption.generation not in generations:
            raise UnavailableError("this replica no longer holds its head for this use of `pullpush resume`")
        await self.add_decisions(set(), resumption)
        if self.decisions.resumption.generation != resumption.generation:
            raise UnavailableError("this replica has followed another use of `pullpush resume` meanwhile")
        self._is_resume_requested = True

    def check_record(self, record: Record) -> None:
        """Raises RefusedError if `pullpush resume` has discarded `record`, and UnavailableError if it may have."""
        if self.decisions.resumption.discards_record(record):
            raise RefusedError("conflict", f"the operator resumed the run from before round {record.round}")
        if not self.decisions.resumption.knows_generation(record.generation):
            raise UnavailableError(f"round {record.round} follows a `pullpush resume` that this replica does not know")
        if any(hold.discards_record(record) for hold in self.decisions.holds):
            raise UnavailableError(
                f"the operator is resuming the run from before round {record.round}; if `pullpush resume` was "
                "interrupted, repeat it with the replicas' newest round"
            )

    async def advance_chain(self, record: Record) -> None:
        """Stores `record` and any earlier round that is missing. Call it inside `change_chain`."""
        self.check_record(record)
        await self.chain.advance_head(record)
