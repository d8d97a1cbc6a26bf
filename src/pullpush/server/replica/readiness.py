"""Decides when a replica starts and stops counting toward a majority. `readiness_proofs.py` has the proofs."""

import contextlib
import logging
from collections.abc import Set
from typing import NoReturn

from pullpush.concurrency import TRANSIENT_ERRORS
from pullpush.config import Config
from pullpush.errors import IntegrityError, UnavailableError
from pullpush.file_versions import EARLIER_MOVE_FILE_NAMES
from pullpush.protocol import routes
from pullpush.protocol.name_claims import is_superseded
from pullpush.protocol.records import Record
from pullpush.protocol.replica_view import ReplicaSets, ReplicaView
from pullpush.protocol.roster import Revocation
from pullpush.protocol.server_list import check_address
from pullpush.server.replica.name_claimant import NameClaimant
from pullpush.server.replica.peer_discovery import query_other_servers
from pullpush.server.replica.readiness_proofs import find_missing_proof, has_announced_address
from pullpush.server.replica.state import ReplicaState, is_blocked_by_hold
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


class Readiness:
    """Updates `state.is_ready`. If a method raises, the replica is not ready or a change could not be stored."""

    def __init__(self, service: Service, state: ReplicaState) -> None:
        self._service = service
        self._state = state
        self._proven_sets: ReplicaSets | None = None
        self._claimant = NameClaimant(service)

    async def become_ready_if_current(self, view: ReplicaView, witness_head: Record | None) -> None:
        """Makes the replica ready if it is provably current. It must have `view.newest_head` and `witness_head`."""
        if not await self._has_proof(view, witness_head):
            return
        claim = self._state.claim
        if claim is None or is_superseded(claim, view.server_list.claims):
            claim = await self._claimant.obtain_claim(view, is_resumed=self._state.get_status().is_resumed)
        if claim:
            self._proven_sets = view.replica_sets
            await self._state.become_ready(self._get_move_count(view), claim)
            head = self._state.chain.head
            _logger.info("caught up %s", f"at round {head.round}" if head else "with no round committed")

    async def _has_proof(self, view: ReplicaView, witness_head: Record | None) -> bool:
        """Returns True if this replica may vote, and False while it waits for its peers' server lists.

        Raises UnavailableError if there is no proof.
        """
        service = self._service
        if self._state.get_status().is_resumed:
            return True
        min_move_count = int(_has_uncounted_move(service.config, view))
        if missing_proof := find_missing_proof(view, witness_head, min_move_count):
            raise UnavailableError(missing_proof)
        if self._claimant.problem is None:  # Otherwise each pass would hide that problem, and log it again.
            self._state.problem = "starting"
        if not view.has_majority():
            if not self._has_waited_for_added_replicas(view):
                return False
            await query_other_servers(service)
        is_view_current = view.server_list == service.transport.known_servers.server_list
        return is_view_current and has_announced_address(view, service.name)

    def _has_waited_for_added_replicas(self, view: ReplicaView) -> bool:
        """Returns whether any added replica that `view` does not know has had time to send its server list."""
        is_new_local_run = view.newest_head is None and _is_local_run(self._service.config)
        return is_new_local_run or all(status.has_heard_peers for status in view.statuses.values())

    async def apply_decisions(self, view: ReplicaView, logged_revoked: Set[Revocation]) -> None:
        """Adopts the operator's decisions, and clears `is_ready` if a decision or a replacement requires it."""
        head = self._state.chain.head
        if view.resumption.discards_record(head) and view.may_be_overtaken:
            self._state.is_ready = False
            raise UnavailableError(
                f"waiting for {', '.join(view.list_absent())} to confirm that `pullpush resume` discarded round "
                f"{self._state.chain.head_round}"
            )
        await self._state.drop_overtaken_resumption(view)
        await self._state.add_decisions(view.revoked | logged_revoked, view.resumption)
        head = self._state.chain.head
        if head and self._state.decisions.resumption.discards_record(head):
            await self._leave_history(is_orphan=False)
        for hold in self._state.decisions.holds:
            # `resume` makes a resumption final only once a majority hold their heads for it, which these replicas
            # prevent.
            passed = [name for name, status in view.ready.items() if is_blocked_by_hold(hold, status.head)]
            if view.replica_sets.intersects_every_majority(passed):
                await self._state.release_head(hold)
        if self._state.is_ready and head is None and view.replica_sets != self._proven_sets:
            self._state.is_ready = False  # With no record, the proof used the replicas of this host's cluster file.
            raise UnavailableError("the run has other replicas than this one counted when it started")
        try:
            check_address(self._service.config, self._service.spec)
        except UnavailableError:
            self._state.is_ready = False
            raise
        # If the operator has moved this replica away and back, another process may have counted in between.
        if self._state.register.state.ready_move_count != self._get_move_count(view):
            self._state.is_ready = False
        if is_superseded(self._state.claim, view.server_list.claims):
            self._state.is_ready = False

    def _get_move_count(self, view: ReplicaView) -> int:
        return view.server_list.resolve_entry(self._service.spec).move_count

    async def _leave_history(self, *, is_orphan: bool) -> NoReturn:
        """Abandons the head if `is_orphan`. Otherwise marks the replica as diverged, and leaves its disk unchanged."""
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

    async def resolve_conflict(self, target: Record, view: ReplicaView) -> None:
        """Leaves this replica's history if a majority, or a later generation, holds another."""
        if (head := self._state.chain.head) is None:
            return
        own = await self._state.chain.source.read_record(min(head.round, target.round))
        conflicts: dict[str, Record] = {}
        for name in view.statuses.keys() - {self._service.name}:
            with contextlib.suppress(*TRANSIENT_ERRORS):
                bounds = own.round, own.round
                [record] = await self._service.transport.call(name, routes.RECORDS, bounds, idle_seconds=3)
                if record != own:
                    conflicts[name] = record
        for name, conflict in conflicts.items():
            is_on_majority = view.replica_sets.has_majority(
                [other for other in conflicts if conflicts[other] == conflict]
            )
            peer_head = view.statuses[name].head
            if is_on_majority or (name in view.valid and peer_head and peer_head.generation > head.generation):
                has_same_parent = head.round > 0 and conflict.commit.parent_attempt == head.commit.parent_attempt
                await self._leave_history(is_orphan=own == head and has_same_parent)
