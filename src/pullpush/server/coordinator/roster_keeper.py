"""The leader's own changes of the roster: revocations, takeovers by spares, and the growth of the quorum."""

import asyncio
import logging
import time
from collections.abc import Collection, Set

from pullpush.concurrency import race, start_task
from pullpush.protocol import roster_changes, routes
from pullpush.protocol.membership import Membership
from pullpush.protocol.membership_validation import ClusterState, validate_change
from pullpush.protocol.messages import Assignment, HostStates
from pullpush.protocol.roster import Revocation, Roster, select_hosts
from pullpush.server.coordinator.collector import Collector
from pullpush.server.coordinator.host_presence import (
    CHECK_SECONDS,
    MAX_REPORT_SECONDS,
    WAITING_REPORT_SECONDS,
    HostPresence,
    is_host_waiting,
)
from pullpush.server.coordinator.replica_group import ReplicaGroup
from pullpush.server.coordinator.revocation_tags import tag_revocation
from pullpush.server.coordinator.status import PAUSE_SECONDS
from pullpush.server.coordinator.term import Term

_RECONNECT_SECONDS = 10.0
"""For this long, a new leader counts the head's contributors as live, since they may not have subscribed yet."""

_logger = logging.getLogger(__name__)


class RosterKeeper:
    """Keeps `term.run.revoked` and `collector.hosts` consistent with the roster and the revocations."""

    def __init__(self, term: Term, collector: Collector) -> None:
        self._term = term
        self._collector = collector
        self._started_at = time.monotonic()
        self._presence = HostPresence(self._started_at)
        self._requested_hosts: set[str] = set()
        """The hosts of all revocation requests, including pending and failed ones, which the log may have stored."""
        self._handover_count = len(self._roster.handovers)
        term.membership_callbacks.append(self._update_admission)
        self._update_admission()

    @property
    def _roster(self) -> Roster:
        return roster_changes.get_roster(self._term.membership)

    async def run(self) -> None:
        """Updates the roster every CHECK_SECONDS, and applies the revocations that others have kept. Never returns."""
        await race(self._update_repeatedly(), self._follow_server_list())

    async def _update_repeatedly(self) -> None:
        while True:
            await self._update_membership()
            await asyncio.sleep(CHECK_SECONDS)

    async def _follow_server_list(self) -> None:
        known = self._term.service.transport.known_servers
        while True:
            await known.changed.wait_until(lambda: not known.server_list.revoked_hosts <= self._term.run.revocations)
            self._update_admission()

    def list_live_indices(self) -> set[int]:
        """Returns the live workers, of which a membership change must leave a quorum."""
        is_new = time.monotonic() < self._started_at + _RECONNECT_SECONDS
        indices = {*self._collector.fleet.connected, *(self._term.run.head.contributors if is_new else ())}
        return indices - self._roster.find_revoked_indices(self._requested_hosts)

    def list_waiting_hosts(self) -> set[str]:
        """Returns the hosts whose launchers report, and could take over an index."""
        return self._presence.list_reporting_hosts(time.monotonic())

    def add_report(self, hosts: Collection[str], starting_mask: int) -> Assignment | None:
        """Records a report from the launcher of `hosts`.

        Returns its assignment, or None if the roster lacks `hosts`.
        """
        roster, run = self._roster, self._term.run
        if roster.all_hosts.isdisjoint(hosts):
            return None
        self._presence.add_report(roster, hosts, starting_mask, time.monotonic())
        indices = (index for host in hosts for index in roster.host_indices.get(host, ()) if index not in run.revoked)
        is_waiting = any(is_host_waiting(roster, host) and host not in run.revocations for host in hosts)
        return Assignment(
            hosts={index: roster.hosts[index] for index in indices},
            worker_count=len(roster.hosts),
            quorum=self._term.membership.quorum,
            is_waiting=is_waiting,
            report_seconds=min(
                WAITING_REPORT_SECONDS if is_waiting else MAX_REPORT_SECONDS, roster.takeover_seconds / 4
            ),
        )

    def get_host_states(self) -> HostStates:
        """Returns the hosts that `pullpush status` lists, by state."""
        roster, run, state = self._roster, self._term.run, self._collector.state
        fleet = self._collector.fleet
        connected = fleet.connected - run.revoked
        is_overdue = state.deadline_at is not None and time.monotonic() > state.deadline_at + PAUSE_SECONDS
        hung = (connected if is_overdue else connected & fleet.missing) - state.contributions.keys()
        hung -= state.forked_workers
        absent = set(range(len(roster.hosts))) - run.revoked - connected
        spares = {spare.host for spare in roster.spares} - run.revocations - roster.convicted_hosts
        free_spares = {host for host in spares if is_host_waiting(roster, host)}
        waiting_spares = free_spares & self._presence.list_reporting_hosts(time.monotonic())
        absent_spares: dict[str, list[int]] = {
            host: [] for host in sorted(free_spares - waiting_spares - roster.host_indices.keys())
        }
        is_open = not run.head.commit.is_final
        return HostStates(
            absent=roster.group_by_host(absent) | absent_spares if is_open else {},
            hung=roster.group_by_host(hung) if is_open else {},
            spare=sorted(waiting_spares) if is_open else [],
            taken_over=roster.group_by_host(i for i, host in enumerate(roster.hosts) if host != roster.listed_hosts[i]),
            drained=roster.group_by_host(roster.drained_indices),
            revoked=sorted(select_hosts(run.revocations)),
        )

    async def revoke_hosts(self, hosts: Set[str]) -> None:
        """Returns once the log and a write quorum hold the revocations. A sealed attempt is unchanged."""
        term = self._term
        roster_changes.resolve_hosts(self._roster, hosts)
        revocations = term.run.revocations | self._requested_hosts
        membership = roster_changes.add_revocations(term.proposed_membership, revocations)
        state = ClusterState(
            voters=term.voters, live_indices=self.list_live_indices(), waiting_hosts=self.list_waiting_hosts()
        )
        validate_change(membership, roster_changes.add_revocations(membership, hosts), term.config, state)
        self._requested_hosts.update(hosts)
        if new_hosts := hosts - term.run.revocations:
            await asyncio.shield(start_task(self._store_revocations(new_hosts)))  # The caller may disconnect.
        # A separate group, so that these calls do not queue behind the round's.
        replicas = ReplicaGroup(term.service.transport)
        await replicas.store_on_majority(term.get_write_quorum(), routes.ADD_REVOKED, term.run.revocations)
        await self._update_membership()

    def add_revocations(self, revocations: Set[Revocation]) -> None:
        """Applies revocations that the log or a replica holds."""
        if not revocations <= self._term.run.revocations:
            self._term.run.revocations |= frozenset(revocations)
            self._update_admission()

    async def _store_revocations(self, hosts: Set[str]) -> None:
        await self._term.log.add_revoked(self._term.epoch, hosts)
        self.add_revocations(hosts)

    def _update_admission(self) -> None:
        roster, run, known = self._roster, self._term.run, self._term.service.transport.known_servers
        tagged_hosts, revoked_workers = known.server_list.revoked_hosts, self._term.membership.revoked_workers
        run.revocations = run.revocations.union(roster.revoked_hosts, revoked_workers, tagged_hosts)
        if untagged_hosts := select_hosts(run.revocations) - tagged_hosts:
            known.add_revocations(tag_revocation(self._term.config, host) for host in untagged_hosts)
        run.revoked = roster.find_revoked_indices(run.revocations).union(roster.drained_indices)
        for handover in roster.handovers[self._handover_count :]:
            _logger.warning("worker %d has moved from host %s to host %s", *handover)
            self._collector.fleet.forget_worker(handover.worker)
        self._handover_count = len(roster.handovers)
        self._collector.update_admission()

    async def _update_membership(self) -> None:
        term, roster = self._term, self._roster
        head = term.run.head
        connected = self._collector.fleet.connected
        is_open = not head.commit.is_final and not self._collector.failure
        # Absences count only once an honest worker has connected: the operator may not have started the workers yet.
        has_started = head.round > 0 or len(connected) > term.config.byzantine_count
        now = time.monotonic()
        # A revoked index cannot connect, so its absence starts only with a pardon.
        expected = roster.counted_indices - term.run.revoked if has_started else set()
        absent = self._presence.count_absences(roster, expected - connected, now)

        def plan_change(membership: Membership) -> Membership:
            membership = roster_changes.add_revocations(membership, term.run.revocations)
            if not is_open:
                return membership
            current = roster_changes.get_roster(membership)
            vacant = {index for index in absent - connected if current.hosts[index] == roster.hosts[index]}
            revoked = current.find_revoked_indices(membership.revoked_workers)
            audits = self._collector.audits
            if audits and audits.needs_pardon(current):
                return membership  # The convicted hosts are probably honest, so no spare is spent on them.
            waiting_hosts = self._presence.list_reporting_hosts(time.monotonic())
            membership = roster_changes.plan_takeovers(membership, vacant | revoked, waiting_hosts)
            if audits:
                starting = self._presence.list_starting_indices(current, time.monotonic())
                membership = audits.plan_replacements(membership, waiting_hosts, starting, connected)
            contributors = (connected & set(head.contributors)) - term.run.revoked
            return roster_changes.count_contributors(membership, contributors, term.config.algorithm)

        await term.change_membership(plan_change)
