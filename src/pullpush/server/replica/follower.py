"""Keeps a replica's chain current from its peers and the commit log."""

import asyncio
import contextlib

from pullpush.concurrency import TRANSIENT_ERRORS, race
from pullpush.errors import IntegrityError, RefusedError, UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.membership import NO_BALLOT
from pullpush.protocol.messages import RunFailure
from pullpush.protocol.records import Record, Resumption
from pullpush.protocol.replica_view import ReplicaView, find_newest_record
from pullpush.protocol.roster import Revocation
from pullpush.protocol.round_copies import RoundCopies
from pullpush.protocol.server_list import ServerList
from pullpush.server.commit_log.interface import CommitLog
from pullpush.server.replica.peer_discovery import exchange_server_lists
from pullpush.server.replica.readiness import Readiness
from pullpush.server.replica.readiness_proofs import describe_wait
from pullpush.server.replica.remote_copy import wait_for_remote_copy
from pullpush.server.replica.state import SYNC_SECONDS, ReplicaState
from pullpush.storage.replica_source import STATUS_TIMEOUT_SECONDS
from pullpush.transport.service import Service


class Follower:
    """Synchronizes `state` with the peers and the commit log, independently of any leader."""

    def __init__(self, service: Service, log: CommitLog, state: ReplicaState) -> None:
        self._service = service
        self._log = log
        self._state = state
        self._readiness = Readiness(service, state)
        self._observed_outage_count = 0

    async def hold_head(self, resumption: Resumption) -> int:
        """Like `ReplicaState.hold_head`. Returns the generation of the log's head."""
        logged, _, _ = await self._read_log()
        await self._state.hold_head(resumption)
        return logged.generation if logged else 0

    async def run(self) -> None:
        """Follows the run, announces the server list to the peers and updates the head marker. Never returns."""
        await race(self._follow_run(), exchange_server_lists(self._service), self._state.record_heads())

    async def _follow_run(self) -> None:
        """Synchronizes periodically until the replica has diverged. Never returns."""
        while not self._state.is_diverged:
            try:
                await self._synchronize_chain()
            except TRANSIENT_ERRORS as error:
                self._state.report_problem(str(error))
            await asyncio.sleep(SYNC_SECONDS if self._state.is_ready else SYNC_SECONDS / 10)
        await asyncio.Future()

    async def _synchronize_chain(self) -> None:
        """Catches up with the log and the reachable peers, and becomes ready if provably no later round exists."""
        chain = self._state.chain
        if not chain.is_loaded:
            await self._state.change_chain(self._state.load_chain)
        self._observed_outage_count = self._state.log_outage_count
        if chain.head and chain.head.membership:
            self._service.transport.known_servers.learn_list(ServerList.from_membership(chain.head.membership))
        log_id = self._state.log_id
        peers, (logged, logged_revoked, is_witnessed), logged_failure = await asyncio.gather(
            self._state.peers.read_view(), self._read_log(), self._read_logged_failure()
        )
        if sqlite_problem := None if self._log.is_witness else peers.find_sqlite_problem():
            self._state.is_ready = False
            logged = None
        view = ReplicaView(
            self._service.config, peers.statuses | {self._service.name: self._state.get_status()}, logged
        )
        if self._log.is_witness and view.log_id != log_id:
            return await self._state.adopt_log(view.log_id)  # `logged` may be from a cluster that was replaced.
        if logged and logged.generation in view.overtaken_generations and not view.list_absent():
            await self._state.drop_overtaken_resumption(view)  # `logged` is obsolete once every replica has dropped it.
        view.check_history(logged)
        if chain.missing.rounds:
            chain.missing.single_copy_rounds = RoundCopies.from_view(view, chain.head_round).find_single_copy_rounds()
        await self._readiness.apply_decisions(view, logged_revoked)
        await self._copy_register(view)
        await self._reach_record(view.newest_head, view)
        if view.is_obsolete(logged):
            logged = None
        if logged:
            await wait_for_remote_copy(self._service, self._state, logged)
        try:
            await self._reach_record(logged, view)
        except UnavailableError as error:
            raise UnavailableError(f"{describe_wait(view)} ({error})") from None
        await self._fetch_rule_state(view)
        if failure := view.find_failure(chain.head, logged_failure):
            await self._state.adopt_failure(failure)
        if sqlite_problem:  # Raised last, so that the replica still copies the rounds that name the run's replicas.
            raise UnavailableError(sqlite_problem)
        if self._state.is_ready:
            return
        # Without the volatile state, this replica may have adopted a newer log and then lost that fact with its disk.
        witness_head = logged if is_witnessed and self._state.volatile_file.state else None
        await self._readiness.become_ready_if_current(view, witness_head)

    async def _copy_register(self, view: ReplicaView) -> None:
        """Copies the Paxos state before any round, or the directory would look like one from an earlier release."""
        state = self._state
        if state.is_ready:
            return await state.merge_register(NO_BALLOT, view.accepted)
        await state.merge_register(view.promised, view.accepted)
        if volatile := state.volatile_file.state:  # The only ready peer may have missed this promise and membership.
            await state.merge_register(volatile.register.promised, volatile.register.accepted)

    async def _read_log(self) -> tuple[Record | None, set[Revocation], bool]:
        """Returns the log's head and revoked workers, or empty values, and whether the log is a witness."""
        head, witness_head = None, None
        revoked: set[Revocation] = set()
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(STATUS_TIMEOUT_SECONDS):
                head, revoked = await asyncio.gather(self._log.read_head(), self._log.read_revoked())
                if not self._state.is_ready:
                    witness_head = await self._log.read_witness_head(self._state.log_id)
        return find_newest_record([head, witness_head]), revoked, witness_head is not None

    async def _read_logged_failure(self) -> RunFailure | None:
        """Reads the log's failure unless ready, since this replica may have lost a copy that its peers never had."""
        if not self._state.is_ready:
            with contextlib.suppress(UnavailableError, TimeoutError):
                async with asyncio.timeout(STATUS_TIMEOUT_SECONDS):
                    return await self._log.read_failure()
        return None

    async def _reach_record(self, target: Record | None, view: ReplicaView) -> None:
        chain = self._state.chain
        if target is None or target == chain.head or (chain.head and target.position < chain.head.position):
            return
        if chain.head and target.position == chain.head.position:
            holders = [name for name, status in view.statuses.items() if status.head == chain.head]
            if view.replica_sets.has_majority(holders):
                return  # `target` was never stored on a majority.
        # The leader normally delivers a record first, which saves fetching its aggregate across sites.
        await chain.changed.wait_until(lambda: chain.head_round >= target.round, 0.5 if self._state.is_ready else 0)
        async with chain.filter_files.relay_lock:  # After the record, a delta is refused and the whole state is needed.
            pass

        async def advance_to_target() -> None:
            if target != view.newest_head and self._observed_outage_count != self._state.log_outage_count:
                raise UnavailableError(f"the commit log may have lost round {target.round} since it was read")
            self._state.check_log(view.statuses[self._service.name].log_id)
            await self._state.advance_chain(target)

        try:
            await self._state.change_chain(advance_to_target)
        except (IntegrityError, RefusedError):
            await self._readiness.resolve_conflict(target, view)
            raise

    async def _fetch_rule_state(self, view: ReplicaView) -> None:
        """Copies the rule state of a round that this replica did not prepare, so it is as durable as the round."""
        files = self._state.chain.filter_files
        head_round = self._state.chain.head_round
        offered = [status.filter_id for status in view.valid.values() if status.filter_id]
        newest = max((attempt_id for attempt_id in offered if attempt_id.round <= head_round), default=None)
        if newest is None or (files.newest and files.newest.round >= newest.round):
            return
        with contextlib.suppress(*TRANSIENT_ERRORS):  # A later round has replaced it, or the next pass tries again.
            rule_state = await self._state.peers.fetch(routes.FILTER.get_path(*newest, 0))
            await self._state.change_chain(lambda: files.add_committed(newest, rule_state))
