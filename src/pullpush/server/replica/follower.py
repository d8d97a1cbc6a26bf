"""Keeps a replica's chain current from its peers and the commit log, and decides when the replica is ready."""

import asyncio
import contextlib
import logging
from collections.abc import Set
from typing import NoReturn

from pullpush.concurrency import TRANSIENT_ERRORS, race
from pullpush.config import Config
from pullpush.errors import IntegrityError, RefusedError, UnavailableError
from pullpush.file_versions import EARLIER_MOVE_FILE_NAMES
from pullpush.protocol import routes
from pullpush.protocol.membership import NO_BALLOT
from pullpush.protocol.messages import RunFailure
from pullpush.protocol.records import Record, Resumption
from pullpush.protocol.replica_view import ReplicaSets, ReplicaView, find_newest_record
from pullpush.protocol.roster import Revocation
from pullpush.protocol.server_list import ServerList, check_address
from pullpush.server.commit_log.interface import CommitLog
from pullpush.server.replica.currency import describe_wait, find_missing_proof, has_announced_address
from pullpush.server.replica.introductions import query_other_servers, send_introductions
from pullpush.server.replica.state import SYNC_SECONDS, ReplicaState, is_held_back
from pullpush.storage.replica_source import STATUS_TIMEOUT_SECONDS
from pullpush.transport.service import Service

_logger = logging.getLogger(__name__)


def _is_local_run(config: Config) -> bool:
    """Returns whether `config` is no bundle's file, and no replica on an added host could reach its servers."""
    addresses = {spec.listen_host or spec.host for spec in config.servers.values()}
    return config.is_single_host and config.run.revision is None and addresses == {"127.0.0.1"}


def _has_uncounted_move(config: Config, view: ReplicaView) -> bool:
    """Returns whether `init` of a release up to 0.2.3 has moved most replicas, and no later release has committed."""
    paths = (config.credentials_directory / name for name in EARLIER_MOVE_FILE_NAMES)
    return not view.server_list.servers and any(path.exists() for path in paths)


class Follower:
    """Decides on the changes of `state` that no leader asks for."""

    def __init__(self, service: Service, log: CommitLog, state: ReplicaState) -> None:
        self._service = service
        self._log = log
        self._state = state
        self._proven_sets: ReplicaSets | None = None
        self._observed_outage_count = 0

    async def hold_head(self, resumption: Resumption) -> int:
        """Like `ReplicaState.hold_head`. Returns the generation of the log's head."""
        logged, _, _ = await self._read_log()
        await self._state.hold_head(resumption)
        return logged.generation if logged else 0

    async def run(self) -> None:
        """Never returns."""
        await race(self._follow_run(), send_introductions(self._service), self._state.record_heads())

    async def _follow_run(self) -> None:
        """A replica that has diverged stops following."""
        while not self._state.is_diverged:
            try:
                await self._synchronize_chain()
            except TRANSIENT_ERRORS as error:
                self._state.report_problem(str(error))
            await asyncio.sleep(SYNC_SECONDS if self._state.is_ready else SYNC_SECONDS / 10)
        await asyncio.Future()

    async def _synchronize_chain(self) -> None:
        """Reaches the newest record that the log or a reachable peer has, and becomes ready if that is provably all."""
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
            await self._state.drop_overtaken_resumption(view)  # `logged` is obsolete once every replica has done this.
        view.check_history(logged)
        await self._check_standing(view, logged_revoked)
        await self._copy_register(view)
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
            await self._state.adopt_failure(failure)
        if sqlite_problem:  # It still copies the peers' rounds, so that its disk names the run's replicas.
            raise UnavailableError(sqlite_problem)
        if self._state.is_ready:
            return
        # Without the volatile state, this replica may have adopted a newer log, and lost that with its disk.
        witness_head = logged if is_witnessed and self._state.volatile_file.state else None
        if await self._prove_currency(view, witness_head):
            self._proven_sets = view.replica_sets
            await self._state.become_ready(self._get_move_count(view))
            _logger.info("caught up %s", f"at round {chain.head_round}" if chain.head else "with no round committed")

    async def _copy_register(self, view: ReplicaView) -> None:
        """Precedes any copy of a round, so that the directory is not taken for one from an earlier release."""
        state = self._state
        if state.is_ready:
            return await state.merge_register(NO_BALLOT, view.accepted)
        await state.merge_register(view.promised, view.accepted)
        if volatile := state.volatile_file.state:  # The only ready peer may have missed these.
            await state.merge_register(volatile.register.promised, volatile.register.accepted)

    async def _prove_currency(self, view: ReplicaView, witness_head: Record | None) -> bool:
        """Returns True if this replica may count, and False while it listens to its peers. Raises UnavailableError."""
        service = self._service
        if self._state.get_status().is_resumed:
            return True
        min_move_count = int(_has_uncounted_move(service.config, view))
        if missing_proof := find_missing_proof(view, witness_head, min_move_count):
            raise UnavailableError(missing_proof)
        self._state.problem = "starting"
        if not view.has_majority():
            if not self._has_heard_added_replicas(view):
                return False
            await query_other_servers(service)
        is_view_current = view.server_list == service.transport.known_servers.server_list
        return is_view_current and has_announced_address(view, service.name)

    def _has_heard_added_replicas(self, view: ReplicaView) -> bool:
        """Returns whether replicas that all of `view` have forgotten had time to introduce themselves."""
        is_new_local_run = view.newest_head is None and _is_local_run(self._service.config)
        return is_new_local_run or all(status.has_heard_peers for status in view.statuses.values())

    async def _check_standing(self, view: ReplicaView, logged_revoked: Set[Revocation]) -> None:
        """Adopts the operator's decisions, and stops being ready if they or a move require it."""
        head = self._state.chain.head
        if view.resumption.gives_up(head) and view.may_be_overtaken:
            self._state.is_ready = False
            raise UnavailableError(
                f"waiting for {', '.join(view.list_absent())} to confirm that `pullpush resume` gave up round "
                f"{self._state.chain.head_round}"
            )
        await self._state.drop_overtaken_resumption(view)
        await self._state.add_decisions(view.revoked | logged_revoked, view.resumption)
        head = self._state.chain.head
        if head and self._state.decisions.resumption.gives_up(head):
            await self._leave_history(is_orphan=False)
        for hold in self._state.decisions.holds:
            # The command makes a resumption final only once a majority hold their heads for it.
            passed = [name for name, status in view.ready.items() if is_held_back(hold, status.head)]
            if view.replica_sets.intersects_every_majority(passed):
                await self._state.release_head(hold)
        if self._state.is_ready and head is None and view.replica_sets != self._proven_sets:
            self._state.is_ready = False  # With no record, its proof counted the replicas of its own cluster file.
            raise UnavailableError("the run has other replicas than this one counted when it started")
        try:
            check_address(self._service.config, self._service.spec)
        except UnavailableError:
            self._state.is_ready = False
            raise
        # If the operator has moved this replica away and back, another process may have counted in between.
        if self._state.register.state.ready_move_count != self._get_move_count(view):
            self._state.is_ready = False

    def _get_move_count(self, view: ReplicaView) -> int:
        return view.server_list.resolve_entry(self._service.spec).move_count

    async def _leave_history(self, *, is_orphan: bool) -> NoReturn:
        """Sets the head aside if it is an orphan. Any other superseded history stays on the disk as it is."""
        self._state.is_ready = False
        head_round = self._state.chain.head_round
        if is_orphan:
            await self._state.change_chain(self._state.chain.abandon_head)
            raise UnavailableError(f"abandoned the record of round {head_round}, and catching up")
        self._state.is_diverged = True
        raise IntegrityError(
            f"{self._state.chain.store.directory} holds rounds up to {head_round} that the run did not continue from; "
            "keep them with `pullpush archive` if you need them, then empty the directory and restart this replica, "
            "but only once `pullpush status` shows no other replica that is still copying rounds"
        )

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
        """A replica that is not ready may have lost its copy, which the peers that answer may have missed."""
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
                return  # `target` is an orphan.
        # The leader normally delivers a record first, which saves fetching its aggregate across sites.
        await chain.changed.wait_until(lambda: chain.head_round >= target.round, 0.5 if self._state.is_ready else 0)

        async def advance_to_target() -> None:
            if target != view.newest_head and self._observed_outage_count != self._state.log_outage_count:
                raise UnavailableError(f"the commit log may have lost round {target.round} since it was read")
            self._state.check_log(view.statuses[self._service.name].log_id)
            await self._state.advance_chain(target)

        try:
            await self._state.change_chain(advance_to_target)
        except (IntegrityError, RefusedError):
            await self._resolve_conflict(target, view)
            raise

    async def _resolve_conflict(self, target: Record, view: ReplicaView) -> None:
        """Leaves this replica's history if a majority, or a later generation, holds another."""
        if (head := self._state.chain.head) is None:
            return
        own = await self._state.chain.source.read_record(min(head.round, target.round))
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
        files = self._state.chain.filter_files
        head_round = self._state.chain.head_round
        offered = [status.filter_id for status in view.valid.values() if status.filter_id]
        newest = max((attempt_id for attempt_id in offered if attempt_id.round <= head_round), default=None)
        if newest is None or (files.newest and files.newest.round >= newest.round):
            return
        with contextlib.suppress(*TRANSIENT_ERRORS):  # A later round has replaced it, or the next pass tries again.
            rule_state = await self._state.peers.fetch(routes.FILTER.get_path(*newest, 0))
            await self._state.change_chain(lambda: asyncio.to_thread(files.add_committed, newest, rule_state))

    def _list_awaited_peers(self, record: Record) -> list[str]:
        """Returns the replicas on other hosts, if `record` is new and this host's replicas alone would expose it."""
        config = self._service.config
        hosts = {spec.name: spec.host for spec in config.get_servers("replica")}
        local_names = {name for name, host in hosts.items() if host == self._service.spec.host}
        if record.round > self._state.chain.head_round and ReplicaSets.from_record(record, config).has_majority(
            local_names
        ):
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
        if names and not has_copy(await self._state.peers.read_view(record.round, has_copy)):
            raise UnavailableError(
                f"waiting for {' or '.join(names)} to store round {record.round}, which would otherwise be on host "
                f"{self._service.spec.host} alone; start that replica, or an empty replacement"
            )
