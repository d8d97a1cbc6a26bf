"""Keeps a replica's chain current from its peers and the commit log, and decides when the replica is ready."""

import asyncio
import contextlib
import logging
import shutil
import time
from collections.abc import Awaitable, Callable, Set
from typing import NoReturn, TypeVar

from msgspec.structs import replace

from pullpush.concurrency import TRANSIENT_ERRORS, race, start_task
from pullpush.config import Config
from pullpush.errors import IntegrityError, RefusedError, UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.log_id import NO_LOG_ID, LogId
from pullpush.protocol.messages import AdoptedMembership, ReplicaStatus, RunFailure
from pullpush.protocol.records import Record, Resumption
from pullpush.protocol.replica_view import ReplicaSets, ReplicaView, find_newest_record
from pullpush.server.commit_log.interface import CommitLog
from pullpush.server.replica.chain import Chain
from pullpush.server.replica.currency import describe_wait, find_missing_proof
from pullpush.server.replica.decisions import OperatorDecisions
from pullpush.server.replica.head_marker import HeadMarker
from pullpush.server.replica.introductions import INTRODUCTION_SECONDS, Introductions
from pullpush.server.replica.log_id_file import read_log_id, write_log_id
from pullpush.server.replica.proposal import MembershipProposal
from pullpush.server.replica.stored_failure import StoredFailure
from pullpush.server.replica.volatile_state import VolatileState, VolatileStateFile
from pullpush.server.stored_replicas import (
    StoredReplicas,
    check_copied_directories,
    confirm_return,
    has_edit_since_head,
)
from pullpush.storage.replica_source import STATUS_TIMEOUT_SECONDS, ReplicaSource
from pullpush.storage.store import Store
from pullpush.transport.service import Service

SYNC_SECONDS = 1.0

_Result = TypeVar("_Result")
_logger = logging.getLogger(__name__)


def _is_held_back(hold: Resumption, record: Record | None) -> bool:
    return record is not None and (hold.gives_up(record) or not hold.knows_generation(record.generation))


def _is_local_run(config: Config) -> bool:
    """Returns whether `config` is no bundle's file, and no replica on an added host could reach its servers."""
    addresses = {spec.listen_host or spec.host for spec in config.servers.values()}
    return config.is_single_host and config.run.revision is None and addresses == {"127.0.0.1"}


class Follower:
    """Owns everything that a replica's status reports."""

    def __init__(self, service: Service, log: CommitLog) -> None:
        self._service = service
        self._log = log
        self._store = Store(service.config.get_data_directory(service.name))
        self._peers = ReplicaSource(service.transport, service.spec.site, excluded=service.name)
        self.chain = Chain(self._store, self._peers)
        self.decisions = OperatorDecisions(self._store.directory)
        self._peers.is_given_up = lambda record: self.decisions.resumption.gives_up(record)
        self._introductions = Introductions(service, self.chain, self.decisions)
        self._head_marker = HeadMarker(service.config, service.name)
        self._stored_replicas = StoredReplicas(service)
        self._loaded_at = 0.0
        self._volatile_file = VolatileStateFile()
        volatile_id = state.log_id if (state := self._volatile_file.state) else NO_LOG_ID
        self._log_id = max(read_log_id(self._store.directory), volatile_id) if log.is_witness else NO_LOG_ID
        log.cluster_id = self._log_id.cluster_id
        self._proven_sets: ReplicaSets | None = None
        self._proposal = MembershipProposal(self._store.directory, service.config)
        self.is_ready = False
        self.log_outage_count = 0
        """How often an etcd member has reported that the log may be rolled back."""
        self._observed_outage_count = 0
        self._is_diverged = False
        self._is_resume_requested = False
        self._released_generations: set[int] = set()
        self.problem: str | None = "starting"
        self._sqlite_problem: str | None = None
        self.damage: str | None = None
        self._stored_failure = StoredFailure(self._store.directory)
        self._adopted_membership: AdoptedMembership | None = None

    def get_status(self) -> ReplicaStatus:
        """Returns the status as of now."""
        chain = self.chain
        open_round = chain.head_round + 1 if self.is_ready else None
        membership, file_version = self._proposal.resolve_membership(self._service.config, open_round)
        return ReplicaStatus(
            head=chain.head,
            is_ready=self.is_ready,
            problem=self.problem or self._sqlite_problem or self.damage,
            free_bytes=shutil.disk_usage(self._store.directory).free if self._store.directory.is_dir() else 0,
            is_loaded=chain.is_loaded,
            marked_position=self._head_marker.position,
            is_diverged=self._is_diverged,
            is_resumed=self._is_resume_requested and chain.head_round == self.decisions.resumption.last_round,
            resumption=self.decisions.resumption,
            held_generations=self.decisions.held_generations,
            dropped_generations=self.decisions.dropped_generations,
            revoked=self.decisions.revoked,
            log_id=self._log_id,
            failure=self._stored_failure.failure,
            adopted_membership=self._adopted_membership,
            filter_id=chain.filter_files.newest,
            proposed_membership=membership,
            file_version=file_version,
            unlisted_replicas=self._introductions.list_unlisted_replicas(),
            moved_replicas=self._introductions.list_moved_replicas(),
            has_heard_peers=self.is_ready or time.monotonic() > self._loaded_at + INTRODUCTION_SECONDS,
            listed_servers=tuple(
                self._service.spec if spec.name == self._service.name else spec
                for spec in self._service.config.servers.values()
                if spec.role != "aggregator"
            ),
        )

    def adopt_membership(self, adopted: AdoptedMembership) -> None:
        """Keeps `adopted`, unless it has a newer one."""
        if self._adopted_membership is None or adopted.sequence >= self._adopted_membership.sequence:
            self._adopted_membership = adopted
            self._write_volatile_state()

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

    def _write_volatile_state(self) -> None:
        """Only a ready replica creates the state. One that is not ready acknowledges nothing but a log id."""
        if self.is_ready:
            self._volatile_file.write_state(VolatileState(self._log_id, self._adopted_membership))
        elif state := self._volatile_file.state:
            self._volatile_file.write_state(replace(state, log_id=self._log_id))

    def _report_problem(self, problem: str) -> None:
        if problem != self.problem:
            _logger.warning("%s", problem)
        self.problem = problem

    async def change_chain(self, change: Callable[[], Awaitable[_Result]]) -> _Result:
        """Runs `change` under the chain's lock, and to its end even if the caller is cancelled."""

        async def change_under_lock() -> _Result:
            async with self.chain.lock:
                try:
                    result = await change()
                except OSError as error:
                    self._report_problem(f"cannot write to {self._store.directory}: {error.strerror}")
                    raise UnavailableError(self.problem) from error
                self.problem = None
                return result

        return await asyncio.shield(start_task(change_under_lock()))

    def create_store(self) -> None:
        """Creates the replica's directory. Raises OSError if that fails, or if it could hide an unmounted disk."""
        self._head_marker.check_new_directory()
        self._store.create()

    async def run(self) -> None:
        """Never returns."""
        await race(self._follow_run(), self._introductions.run(), self._record_heads())

    async def _record_heads(self) -> None:
        chain, marker = self.chain, self._head_marker
        while True:
            await chain.changed.wait_until(lambda: self.is_ready and not marker.is_current(chain.head))
            try:
                await asyncio.to_thread(marker.record_head, chain.head)
            except OSError:
                await asyncio.sleep(SYNC_SECONDS)

    async def _follow_run(self) -> None:
        """A replica that has diverged stops following."""
        while not self._is_diverged:
            try:
                await self._synchronize_chain()
            except TRANSIENT_ERRORS as error:
                self._report_problem(str(error))
            if not self._proposal.is_stored:
                with contextlib.suppress(OSError):  # The next pass tries again.
                    await asyncio.to_thread(self._proposal.store_edit)
            await asyncio.sleep(SYNC_SECONDS if self.is_ready else SYNC_SECONDS / 10)
        await asyncio.Future()

    async def _synchronize_chain(self) -> None:
        """Reaches the newest record that the log or a reachable peer has, and becomes ready if that is provably all."""
        chain = self.chain
        if not chain.is_loaded:
            await self.change_chain(chain.load)
            self._loaded_at = time.monotonic()
        self._observed_outage_count = self.log_outage_count
        self._service.transport.reported_replicas[self._service.name] = self._introductions.list_unlisted_replicas()
        log_id = self._log_id
        peers, (logged, logged_revoked, is_witnessed), logged_failure = await asyncio.gather(
            self._peers.read_view(), self._read_log(), self._read_logged_failure()
        )
        self._update_sqlite_problem(peers)
        if self._sqlite_problem:
            self.is_ready = False
            logged = None
        view = ReplicaView(self._service.config, peers.statuses | {self._service.name: self.get_status()}, logged)
        if self._log.is_witness and view.log_id != log_id:
            return await self.adopt_log(view.log_id)  # `logged` may be from a cluster that was replaced.
        if logged and logged.generation in view.overtaken_generations and not view.list_absent():
            await self._drop_overtaken_resumption(view)  # `logged` is obsolete once every replica has done this.
        view.check_history(logged)
        await self._check_standing(view, logged_revoked)
        if not self.is_ready:
            check_copied_directories(self._service.config, view)
            self._check_first_copy(view)
        await self._reach_record(view.newest_head, view)
        if view.is_obsolete(logged):
            logged = None
        if logged:
            await self.wait_for_remote_copy(logged)
        try:
            await self._reach_record(logged, view)
        except UnavailableError as error:
            raise UnavailableError(f"{describe_wait(view)} ({error})") from None
        await self._fetch_rule_state(view)
        if failure := view.find_failure(chain.head, logged_failure):
            await self.adopt_failure(failure)
        if view.adopted_membership:
            self.adopt_membership(view.adopted_membership)
        if self._sqlite_problem:  # It still copies the peers' rounds, so that its disk names the run's replicas.
            self.problem = self._sqlite_problem
            return
        if self.is_ready:
            return
        # Without the volatile state, this replica may have adopted a newer log, and lost that with its disk.
        state = self._volatile_file.state
        witness_head = logged if is_witnessed and state else None
        if not self.get_status().is_resumed:
            if missing_proof := find_missing_proof(view, witness_head):
                raise UnavailableError(missing_proof)
            if not view.has_majority() and not view.list_absent():
                await self._stored_replicas.check_hosts(view)
            if not view.has_majority() and not self._has_heard_added_replicas(view):
                return
        if state and state.adopted_membership and witness_head and view.list_absent():
            self.adopt_membership(state.adopted_membership)  # The ready peers may have missed it.
        confirm_return(self._service.config)
        _logger.info("caught up %s", f"at round {chain.head_round}" if chain.head else "with no round committed")
        self._proven_sets = view.replica_sets
        self.is_ready = True
        self._write_volatile_state()
        self.problem = None
        chain.changed.notify()

    def _check_first_copy(self, view: ReplicaView) -> None:
        """Raises UnavailableError if this replica may be a replacement that would copy rounds with no proof.

        After a further edit, its directory would count as one that was copied from its former host.
        """
        is_new = self.chain.head is None and not self._volatile_file.state
        if is_new and has_edit_since_head(self._service.config, view) and (problem := find_missing_proof(view, None)):
            raise UnavailableError(problem)

    def _update_sqlite_problem(self, peers: ReplicaView) -> None:
        problem = None if self._log.is_witness else peers.find_sqlite_problem()
        if problem and problem != self._sqlite_problem:
            _logger.warning("%s", problem)
        self._sqlite_problem = problem

    def _has_heard_added_replicas(self, view: ReplicaView) -> bool:
        """Returns whether replicas that all of `view` have forgotten had time to speak, and are part of `view`."""
        self._introductions.check_moved_replicas(view)
        names = sorted({spec.name for spec in self._introductions.list_unlisted_replicas()} - view.statuses.keys())
        if names and not view.ready:
            raise UnavailableError(
                f"waiting for {', '.join(names)}, which {self._service.config.path} lacks and which may hold later "
                f"rounds; {view.describe_remedy()}"
            )
        is_new_local_run = view.newest_head is None and _is_local_run(self._service.config)
        self.problem = "starting"
        return is_new_local_run or all(status.has_heard_peers for status in view.statuses.values())

    async def _check_standing(self, view: ReplicaView, logged_revoked: Set[int]) -> None:
        """Adopts the operator's decisions, and stops being ready if they or the peers' cluster files require it."""
        head = self.chain.head
        if view.resumption.gives_up(head) and view.may_be_overtaken:
            self.is_ready = False
            raise UnavailableError(
                f"waiting for {', '.join(view.list_absent())} to confirm that `pullpush resume` gave up round "
                f"{self.chain.head_round}"
            )
        await self._drop_overtaken_resumption(view)
        await self.add_decisions(view.revoked | logged_revoked, view.resumption)
        head = self.chain.head
        if head and self.decisions.resumption.gives_up(head):
            await self._leave_history(is_orphan=False)
        for hold in self.decisions.holds:
            # The command makes a resumption final only once a majority hold their heads for it.
            passed = [name for name, status in view.ready.items() if _is_held_back(hold, status.head)]
            if view.replica_sets.intersects_every_majority(passed):
                await self.release_head(hold)
        if self.is_ready and head is None and view.replica_sets != self._proven_sets:
            self.is_ready = False  # With no record, its proof counted the replicas of its own cluster file.
            raise UnavailableError("the run has other replicas than this one counted when it started")
        try:
            view.check_address(self._service.spec)
        except UnavailableError:
            self.is_ready = False
            raise

    async def _drop_overtaken_resumption(self, view: ReplicaView) -> None:
        async def replace_resumption() -> None:
            if self.decisions.resumption.generation in view.overtaken_generations:
                _logger.warning("dropping a `pullpush resume`, since a majority of the replicas went on without it")
                self._is_resume_requested = False
                await asyncio.to_thread(self.decisions.replace_resumption, view.resumption)

        if self.decisions.resumption.generation in view.overtaken_generations:
            await self.change_chain(replace_resumption)

    async def _leave_history(self, *, is_orphan: bool) -> NoReturn:
        """Sets the head aside if it is an orphan. Any other superseded history stays on the disk as it is."""
        self.is_ready = False
        head_round = self.chain.head_round
        if is_orphan:
            await self.change_chain(self.chain.abandon_head)
            raise UnavailableError(f"abandoned the record of round {head_round}, and catching up")
        self._is_diverged = True
        raise IntegrityError(
            f"{self._store.directory} holds rounds up to {head_round} that the run did not continue from; keep "
            "them with `pullpush archive` if you need them, then empty the directory and restart this replica"
        )

    async def _read_log(self) -> tuple[Record | None, set[int], bool]:
        """Returns the log's head and revoked workers, or empty values, and whether the log is a witness."""
        head, witness_head = None, None
        revoked: set[int] = set()
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(STATUS_TIMEOUT_SECONDS):
                head, revoked = await asyncio.gather(self._log.read_head(), self._log.read_revoked())
                if not self.is_ready:
                    witness_head = await self._log.read_witness_head(self._log_id)
        return find_newest_record([head, witness_head]), revoked, witness_head is not None

    async def _read_logged_failure(self) -> RunFailure | None:
        """A replica that is not ready may have lost its copy, which the peers that answer may have missed."""
        if not self.is_ready:
            with contextlib.suppress(UnavailableError, TimeoutError):
                async with asyncio.timeout(STATUS_TIMEOUT_SECONDS):
                    return await self._log.read_failure()
        return None

    async def _reach_record(self, target: Record | None, view: ReplicaView) -> None:
        chain = self.chain
        if target is None or target == chain.head or (chain.head and target.position < chain.head.position):
            return
        if chain.head and target.position == chain.head.position:
            holders = [name for name, status in view.statuses.items() if status.head == chain.head]
            if view.replica_sets.has_majority(holders):
                return  # `target` is an orphan.
        # The leader normally delivers a record first, which saves fetching its aggregate across sites.
        await chain.changed.wait_until(lambda: chain.head_round >= target.round, 0.5 if self.is_ready else 0)

        async def advance_to_target() -> None:
            if target != view.newest_head and self._observed_outage_count != self.log_outage_count:
                raise UnavailableError(f"the commit log may have lost round {target.round} since it was read")
            self.check_log(view.statuses[self._service.name].log_id)
            await self.advance_chain(target)

        try:
            await self.change_chain(advance_to_target)
        except (IntegrityError, RefusedError):
            await self._resolve_conflict(target, view)
            raise

    async def _resolve_conflict(self, target: Record, view: ReplicaView) -> None:
        """Leaves this replica's history if a majority, or a later generation, holds another."""
        if (head := self.chain.head) is None:
            return
        own = await self.chain.source.read_record(min(head.round, target.round))
        rivals: dict[str, Record] = {}
        for name in view.statuses.keys() - {self._service.name}:
            with contextlib.suppress(*TRANSIENT_ERRORS):
                bounds = own.round, own.round
                [record] = await self._service.transport.call(name, routes.RECORDS, bounds, idle_seconds=3)
                if record != own:
                    rivals[name] = record
        for name, rival in rivals.items():
            is_on_majority = view.replica_sets.has_majority([other for other in rivals if rivals[other] == rival])
            peer_head = view.statuses[name].head
            if is_on_majority or (name in view.valid and peer_head and peer_head.generation > head.generation):
                has_same_parent = head.round > 0 and rival.commit.parent_attempt == head.commit.parent_attempt
                await self._leave_history(is_orphan=own == head and has_same_parent)

    async def _fetch_rule_state(self, view: ReplicaView) -> None:
        """Copies the rule state of a round that this replica did not prepare, so that it is as durable as the round."""
        files = self.chain.filter_files
        head_round = self.chain.head_round
        offered = [status.filter_id for status in view.valid.values() if status.filter_id]
        newest = max((attempt_id for attempt_id in offered if attempt_id.round <= head_round), default=None)
        if newest is None or (files.newest and files.newest.round >= newest.round):
            return
        with contextlib.suppress(*TRANSIENT_ERRORS):  # A later round has replaced it, or the next pass tries again.
            rule_state = await self._peers.fetch(routes.FILTER.get_path(*newest, 0))
            await self.change_chain(lambda: asyncio.to_thread(files.add_committed, newest, rule_state))

    async def add_decisions(self, revoked: Set[int], resumption: Resumption) -> None:
        """Stores revocations, and a resumption if it is the newest, durably."""
        if self.decisions.is_new(revoked, resumption):
            await self.change_chain(lambda: asyncio.to_thread(self.decisions.merge_decisions, revoked, resumption))

    async def adopt_log(self, log_id: LogId) -> None:
        """Switches to the commit log `log_id` if it is newer, after any record that is being stored."""

        async def store_log_id() -> None:
            async with self.chain.lock:
                if self._log.is_witness and log_id > self._log_id:
                    await asyncio.to_thread(write_log_id, self._store.directory, log_id)
                    self._log_id = log_id
                    self._log.cluster_id = log_id.cluster_id
                    self._write_volatile_state()

        await asyncio.shield(start_task(store_log_id()))

    def check_log(self, log_id: LogId) -> None:
        """Raises RefusedError unless `log_id` is the commit log that this replica has adopted."""
        if log_id != self._log_id:
            raise RefusedError("conflict", f"the record is from {log_id}, expected {self._log_id}")

    async def hold_head(self, resumption: Resumption) -> int:
        """Promises durably to store no round that `resumption` gives up. Returns the generation of the log's head."""

        async def store_hold() -> None:
            if resumption.generation in self._released_generations:
                raise UnavailableError("this use of `pullpush resume` has already ended")
            if _is_held_back(resumption, self.chain.head) or not self.chain.is_loaded:
                raise UnavailableError(f"this replica has reached round {self.chain.head_round} meanwhile")
            await asyncio.to_thread(self.decisions.set_holds, self.decisions.holds | {resumption})

        logged, _, _ = await self._read_log()
        await self.change_chain(store_hold)
        return logged.generation if logged else 0

    async def release_head(self, resumption: Resumption) -> None:
        """Ends the hold for a `resumption` that will never be final. The hold may still be queued, or in transit."""

        async def remove_hold() -> None:
            if resumption in self.decisions.holds:
                await asyncio.to_thread(self.decisions.set_holds, self.decisions.holds - {resumption})

        self._released_generations.add(resumption.generation)
        await self.change_chain(remove_hold)

    async def resume_run(self, resumption: Resumption) -> None:
        """Takes the operator's word, in place of a proof, that `resumption.last_round` is the run's head."""
        generations = {known.generation for known in (self.decisions.resumption, *self.decisions.holds)}
        if resumption.generation not in generations:
            raise UnavailableError("this replica no longer holds its head for this use of `pullpush resume`")
        await self.add_decisions(set(), resumption)
        if self.decisions.resumption.generation != resumption.generation:
            raise UnavailableError("this replica has followed another use of `pullpush resume` meanwhile")
        self._is_resume_requested = True

    def check_record(self, record: Record) -> None:
        """Raises an error if the operator has given up `record`, or may have."""
        if self.decisions.resumption.gives_up(record):
            raise RefusedError("conflict", f"the operator resumed the run from before round {record.round}")
        if not self.decisions.resumption.knows_generation(record.generation):
            raise UnavailableError(f"round {record.round} follows a `pullpush resume` that this replica does not know")
        if any(hold.gives_up(record) for hold in self.decisions.holds):
            raise UnavailableError(
                f"the operator is resuming the run from before round {record.round}; if `pullpush resume` was "
                "interrupted, repeat it with the replicas' newest round"
            )

    def _list_awaited_peers(self, record: Record) -> list[str]:
        """Returns the replicas on other hosts, if `record` is new and this host's replicas alone would expose it."""
        config = self._service.config
        hosts = {spec.name: spec.host for spec in config.get_servers("replica")}
        local_names = {name for name, host in hosts.items() if host == self._service.spec.host}
        if record.round > self.chain.head_round and ReplicaSets.from_record(record, config).has_majority(local_names):
            return sorted(hosts.keys() - local_names)
        return []

    async def wait_for_remote_copy(self, record: Record) -> None:
        """Raises UnavailableError if storing `record` could expose a round that only this host holds.

        A peer on this host counts too, since it has passed the same check.
        """

        def has_copy(view: ReplicaView) -> bool:
            heads = filter(None, (status.head for status in view.valid.values()))
            return any(head == record or head.position > record.position for head in heads)

        names = self._list_awaited_peers(record)
        if names and not has_copy(await self._peers.read_view(record.round, has_copy)):
            raise UnavailableError(
                f"waiting for {' or '.join(names)} to store round {record.round}, which would otherwise be on host "
                f"{self._service.spec.host} alone; start that replica, or an empty replacement"
            )

    async def advance_chain(self, record: Record) -> None:
        """Stores `record` and any earlier round that is missing. Call it inside `change_chain`."""
        self.check_record(record)
        await self.chain.advance_head(record)
