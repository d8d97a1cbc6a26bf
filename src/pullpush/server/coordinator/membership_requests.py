"""The operator's reads and changes of the membership, and the edits that reach a coordinator in its bundle."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Coroutine, Sequence, Set
from typing import Any

from msgspec.structs import replace

from pullpush.concurrency import TRANSIENT_ERRORS, Signal, race
from pullpush.config import CLUSTER_FILE_NAME, LOOPBACK_HOST, Config
from pullpush.errors import ConfigError, RefusedError, UnavailableError
from pullpush.file_versions import (
    FileVersion,
    append_version,
    is_newest_version,
    lock_file_versions,
    read_file_versions,
    write_file_versions,
)
from pullpush.protocol import routes
from pullpush.protocol.membership import AcceptedMembership, Membership, has_several_replica_hosts
from pullpush.protocol.membership_changes import assign_position, plan_file_change, plan_operator_swap
from pullpush.protocol.membership_validation import ClusterState, validate_change
from pullpush.protocol.messages import MembershipChange
from pullpush.protocol.records import Record
from pullpush.protocol.replica_view import ReplicaView
from pullpush.protocol.round_copies import read_round_copies
from pullpush.protocol.server_list import ServerList
from pullpush.server.coordinator.leader import Leader
from pullpush.server.coordinator.replica_group import ReplicaGroup
from pullpush.server.coordinator.replica_watch import POLL_SECONDS
from pullpush.server.coordinator.roster_keeper import RosterKeeper
from pullpush.server.coordinator.term import Term
from pullpush.storage.replica_source import ReplicaSource
from pullpush.transport.known_servers import is_operator_directory
from pullpush.transport.service import Call, Service

_REFUSAL_SECONDS = 5 * POLL_SECONDS
"""A coordinator repeats a refused edit at each poll, so `status` drops a refusal that is older than this."""

_logger = logging.getLogger(__name__)


class MembershipRequests:
    """Serves the membership routes.

    `get_leader` raises UnavailableError on a standby, and `confirm_leadership` on a leader that was deposed.
    `subscribed` is a live view of the workers that are connected to this coordinator.
    """

    def __init__(
        self,
        service: Service,
        subscribed: Set[int],
        get_leader: Callable[[], Leader],
        confirm_leadership: Callable[[], Awaitable[None]],
    ) -> None:
        self._service = service
        self._subscribed = subscribed
        self._known_servers = service.transport.known_servers
        self._get_leader = get_leader
        self._confirm_leadership = confirm_leadership
        self._problem: tuple[str, float] | None = None
        self._is_recovering = False
        self._host_removal: Sequence[FileVersion] = ()
        """An edit that leaves all replicas on one host, and that has arrived during the current recovery."""
        self._host_removal_changed = Signal()
        self._refused_state: tuple[Record, Membership] | None = None
        """The head and the membership with which the current recovery has refused `_host_removal`."""
        service.add_message_route(routes.MEMBERSHIP, self._handle_read)
        service.add_message_route(routes.PROVISIONAL_MEMBERSHIP, self._handle_provisional_read)
        service.add_message_route(routes.CHANGE_MEMBERSHIP, self._handle_change)
        service.add_message_route(routes.SUBMIT_FILE, self._handle_file)

    @property
    def problem(self) -> str | None:
        """Why a coordinator's edit of the cluster file is not applied, or None."""
        return self._problem[0] if self._problem and time.monotonic() < self._problem[1] + _REFUSAL_SECONDS else None

    async def run(self) -> None:
        """Submits this host's version of the cluster file until the run has applied it. Never returns."""
        while True:
            await asyncio.sleep(POLL_SECONDS)
            with contextlib.suppress(OSError, ConfigError, *TRANSIENT_ERRORS):
                await self._submit_own_file(self._send_versions)

    async def run_recovery(self, create_leader: Callable[[], Coroutine[Any, Any, Leader]]) -> Leader:
        """Returns the result of `create_leader`, which starts again for each edit that removes the second replica host.

        A recovery may wait for that host forever. See journal/bugs/hang-1136-absent-added-replica.md.
        """
        self._is_recovering = True
        try:
            while True:
                edit, self._refused_state = self._host_removal, None
                next_edit = self._host_removal_changed.wait_until(lambda: self._host_removal is not edit)  # noqa: B023
                result: Leader | bool = await race(create_leader(), next_edit)
                if isinstance(result, Leader):
                    return result
        finally:
            self._is_recovering, self._host_removal, self._refused_state = False, (), None

    async def commit_host_removal(
        self, replicas: ReplicaGroup, view: ReplicaView, head: Record, membership: Membership
    ) -> Membership:
        """Commits the removal that `run_recovery` has received, if it is valid, and returns the newest membership.

        A majority must have promised `replicas.ballot`. It suffices for this change, which needs no committed `head`.
        """
        if not self._host_removal:
            return membership
        edited = await self._plan_host_removal(self._host_removal, head, membership)
        self._refused_state = None if edited else (head, membership)
        if not edited:
            return membership
        known, generation = self._known_servers, view.resumption.generation
        # A predecessor may have stored the removal, but ended before the replicas learned that it is committed.
        changed = assign_position(membership, edited, known.server_list, generation) or membership
        if has_several_replica_hosts(changed.servers):
            return membership
        accepted = AcceptedMembership(generation, replicas.ballot, changed)
        await replicas.store_on_majority(view.replica_sets, routes.SET_MEMBERSHIP, accepted)
        known.learn_list(ServerList.from_membership(changed))
        return changed

    async def _plan_host_removal(
        self, versions: Sequence[FileVersion], head: Record, membership: Membership
    ) -> Membership | None:
        """Returns `membership` with the edit `versions`, or reports the refusal and returns None."""
        known, config = self._known_servers, self._service.config
        full_view, copies = await read_round_copies(ReplicaSource(self._service.transport).read_view)
        state = ClusterState(
            voters=(head.membership or membership).replicas,
            has_leader=not self._is_deployed(versions),
            ready_names=full_view.ready,
            copies=copies,
            live_indices=self._subscribed,
        )
        moved = known.apply_moves(membership)
        try:
            validate_change(moved, edited := plan_file_change(moved, versions, config), config, state)
        except RefusedError as error:
            self._report_refusal(error)
            return None
        return edited

    async def _needs_recovery_restart(self, versions: Sequence[FileVersion]) -> bool:
        """Returns whether the removal `versions` is new, or was refused and is valid now, as after a bundle's copy."""
        if versions != self._host_removal:
            return True
        if not (state := self._refused_state):
            return False
        return bool(await self._plan_host_removal(versions, *state)) and state is self._refused_state

    async def apply_own_file(self, term: Term) -> None:
        """Commits this host's pending edit before `term` opens a round, since the old `finish_by` may have passed."""
        await term.change_membership(self._known_servers.apply_moves)
        with contextlib.suppress(OSError, ConfigError, RefusedError):
            await self._submit_own_file(lambda versions: self._apply_versions(term, None, versions))

    async def _submit_own_file(self, submit: Callable[[Sequence[FileVersion]], Awaitable[object]]) -> None:
        known = self._known_servers
        config = known.file_config
        if not known.server_list.servers:
            return
        if known.has_pending_version:
            with contextlib.suppress(RefusedError):  # A later manual edit may have corrected the refused version.
                await submit(known.versions)
        if not known.versions or is_newest_version(known.versions, config.document):
            return
        without_revocations = replace(config.document, revoked=known.versions[-1].document.revoked)
        if is_newest_version(known.versions, without_revocations) and config.revoked_hosts <= set(
            self._service.roster.revoked_hosts
        ):
            return  # The only edit is the hosts that `pullpush revoke` has appended.
        # Only a run on the loopback address accepts an edit without `init`, since it needs no new certificates or
        # bundles.
        is_local = {spec.host for spec in config.servers.values()} == {LOOPBACK_HOST}
        if not (is_local and is_operator_directory(config) and config.path.name == CLUSTER_FILE_NAME):
            return self._report_problem(
                f"{config.path} on {self._service.spec.host} has an edit that is ignored; edit the operator's cluster "
                "file, and run `pullpush init`"
            )
        with lock_file_versions(config, should_wait=False):
            # `config` is reloaded only periodically. An outdated copy would revert an edit that `init` has applied.
            if Config.load(config.path).document != config.document:
                return
            versions = append_version(read_file_versions(config), config.document, known.config.servers)
            await submit(versions)
            write_file_versions(config, versions)
        known.reload_files(known.file_config)

    async def _send_versions(self, versions: Sequence[FileVersion]) -> None:
        transport = self._service.transport
        for spec in transport.config.get_servers("coordinator"):
            with contextlib.suppress(UnavailableError):
                await transport.call(spec.name, routes.SUBMIT_FILE, list(versions), idle_seconds=_REFUSAL_SECONDS)
                return
        raise UnavailableError("no coordinator leads the run")

    async def _apply_versions(
        self, term: Term, keeper: RosterKeeper | None, versions: Sequence[FileVersion]
    ) -> Membership:
        """Commits an edit that a coordinator submits: of a loopback run, or one for which `init` found no leader."""
        is_deployed = self._is_deployed(versions)
        try:
            return await self._commit_change(
                term, keeper, lambda old: plan_file_change(old, versions, term.config), is_deployed=is_deployed
            )
        except RefusedError as error:
            self._report_refusal(error)
            raise

    def _is_deployed(self, versions: Sequence[FileVersion]) -> bool:
        """The etcd members of this host's own version are in force already, and no refusal can restore the former."""
        return any(version.id == versions[-1].id for version in self._known_servers.versions if versions)

    def _is_host_removal(self, versions: Sequence[FileVersion]) -> bool:
        """Returns whether `versions` is a new edit that leaves replicas of several hosts on one."""
        known = self._known_servers
        return (
            bool(versions)
            and versions[-1].id not in known.server_list.file_ids
            and has_several_replica_hosts(known.config.document.servers)
            and not has_several_replica_hosts(versions[-1].document.servers)
        )

    def _report_refusal(self, error: RefusedError) -> None:
        self._report_problem(f"the edited cluster file was not applied: {error.detail}")

    def _report_problem(self, problem: str) -> None:
        if problem != self.problem:
            _logger.warning("%s", problem)
        self._problem = problem, time.monotonic()

    async def _handle_read(self, call: Call, _: None) -> Membership:
        membership = await self._handle_provisional_read(call, None)
        await self._confirm_second_host()
        return membership

    async def _confirm_second_host(self) -> None:
        """Raises UnavailableError if only the host with most replicas confirms the term, as a replaced one would."""
        term = self._get_leader().term
        if not (quorum := term.get_write_quorum()).hosts:
            return

        def is_conclusive(view: ReplicaView) -> bool:
            return view.has_majority(term.knows_head) and not quorum.list_required_peers(view.current_statuses)

        if not is_conclusive(view := await term.source.read_view(is_enough=is_conclusive)):
            names = quorum.list_required_peers(view.current_statuses) or sorted(quorum.names - view.ready.keys())
            raise UnavailableError(
                f"no second host confirms the membership; start {' or '.join(names)}, or an empty replacement"
            )

    async def _handle_provisional_read(self, call: Call, _: None) -> Membership:
        await self._confirm_leadership()
        return self._get_leader().term.membership

    async def _handle_change(self, call: Call, change: MembershipChange) -> Membership:
        def plan_change(membership: Membership) -> Membership:
            if membership.version != change.expected_version:
                raise RefusedError(
                    "outdated", f"the membership has version {membership.version}, expected {change.expected_version}"
                )
            return self._known_servers.apply_moves(plan_operator_swap(membership, change.membership))

        membership = await self._commit_operator_change(plan_change)
        if membership.version == change.expected_version:  # Nothing was written, so this is a read.
            await self._confirm_second_host()
        return membership

    async def _handle_file(self, call: Call, versions: list[FileVersion]) -> Membership:
        if self._is_recovering and self._is_host_removal(versions) and await self._needs_recovery_restart(versions):
            self._host_removal = versions
            self._host_removal_changed.notify()
        leader = self._get_leader()
        if call.peer.role == "coordinator":
            return await self._apply_versions(leader.term, leader.roster_keeper, versions)
        return await self._commit_operator_change(lambda old: plan_file_change(old, versions, leader.term.config))

    async def _commit_operator_change(self, plan_change: Callable[[Membership], Membership]) -> Membership:
        """Confirms leadership first, since a refusal or a no-op has no fenced write."""
        leader = self._get_leader()
        await self._confirm_leadership()
        return await self._commit_change(leader.term, leader.roster_keeper, plan_change)

    async def _commit_change(
        self,
        term: Term,
        keeper: RosterKeeper | None,
        plan_change: Callable[[Membership], Membership],
        *,
        is_deployed: bool = False,
    ) -> Membership:
        """Validates and commits `plan_change`. `keeper` is None before `term` has opened its first round.

        `is_deployed` means that `init` has accepted the change without a leader, and that this host has its bundle.
        """
        view, copies = await read_round_copies(term.source.read_view)

        def plan_valid_change(membership: Membership) -> Membership:
            membership = self._known_servers.apply_moves(membership)
            changed = plan_change(membership)
            state = ClusterState(
                voters=term.voters,
                has_leader=not is_deployed,
                ready_names=view.ready,
                copies=copies,
                live_indices=keeper.list_live_indices() if keeper else self._subscribed,
                waiting_hosts=keeper.list_waiting_hosts() if keeper else frozenset(),
            )
            validate_change(membership, changed, term.config, state)
            if (
                keeper
                and changed != membership
                and (names := term.get_write_quorum(changed).list_required_peers(view.ready))
            ):
                raise UnavailableError(
                    f"the change would be stored on one host alone; start {' or '.join(names)}, or an empty replacement"
                )
            return changed

        is_blocked = keeper and term.is_writing and term.get_write_quorum().list_required_peers(view.ready)
        if is_blocked and not has_several_replica_hosts(plan_valid_change(term.membership).servers):
            term.end()  # That write waits for the host that is being removed. The next recovery commits the removal.
        return await term.change_membership(plan_valid_change)
