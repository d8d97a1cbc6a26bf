"""The leader's periodic check of the replicas: whether they still follow it, and which of them may vote."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Set

from pullpush.concurrency import race
from pullpush.errors import UnavailableError
from pullpush.protocol.membership import Membership
from pullpush.protocol.membership_changes import plan_replica_change
from pullpush.protocol.replica_view import ReplicaSets, ReplicaView
from pullpush.protocol.roster import Revocation
from pullpush.protocol.roster_changes import list_convictions
from pullpush.protocol.round_copies import RoundCopies
from pullpush.server.commit_log.interface import DeposedError
from pullpush.server.coordinator.term import Term

POLL_SECONDS = 1.0

_logger = logging.getLogger(__name__)


class ReplicaWatch:
    """Polls the replicas during one term.

    `view` is the view from which the term recovered. `add_revoked` gets the revocations that the replicas hold.
    """

    def __init__(self, term: Term, view: ReplicaView, add_revoked: Callable[[Set[Revocation]], None]) -> None:
        self._term = term
        self._add_revoked = add_revoked
        self.membership_problem: str | None = None
        self.view = view
        self._settled_round = term.run.head.round
        """The head's round at POLL_SECONDS before `view` was read."""

    async def run(self) -> None:
        """Runs until the replicas no longer support this term, and then raises DeposedError or UnavailableError."""
        await race(self._check_replicas(), self._update_servers(), self._log_convictions())

    async def _check_replicas(self) -> None:
        term = self._term
        while True:
            settled_round = term.run.head.round
            await asyncio.sleep(POLL_SECONDS)
            view = self.view = await term.source.read_view()
            self._settled_round = settled_round
            if view.promised > term.replicas.ballot:
                raise DeposedError(f"a replica has a promise to the leader of epoch {view.promised.epoch}")
            if view.has_majority(lambda status: not term.knows_head(status)):
                raise DeposedError(f"the replicas hold rounds that do not precede round {term.run.head.round + 1}")
            if not term.run.resumption.knows_generation(view.resumption.generation):
                raise DeposedError(f"the operator resumed the run from round {max(view.resumption.last_round, 0)}")
            if view.has_majority(lambda status: status.has_dropped(term.run.generation)):
                raise DeposedError("the replicas have dropped the `pullpush resume` that this term follows")
            self._add_revoked(view.revoked)
            term.replicas.clear_errors(
                {name for name, status in view.ready.items() if status.missing_rounds or not status.problem}
            )

    async def _update_servers(self) -> None:
        """Commits the server moves that applied without a majority, and promotes ready replicas to voters."""
        while True:
            await self._term.change_membership(self._plan_servers)
            await asyncio.sleep(POLL_SECONDS)

    async def _log_convictions(self) -> None:
        """Copies each conviction and pardon to the commit log, from which the replicas take them like revocations."""
        term = self._term
        while True:
            if unlogged := list_convictions(term.membership) - term.run.revocations:
                with contextlib.suppress(UnavailableError):
                    await term.log.add_revoked(term.epoch, unlogged)
                    self._add_revoked(unlogged)
            await asyncio.sleep(POLL_SECONDS)

    def _plan_servers(self, membership: Membership) -> Membership:
        term = self._term
        membership = term.service.transport.known_servers.apply_moves(membership)
        if term.run.head.commit.is_final:  # Changing the replicas needs another record.
            return membership
        record_names = ReplicaSets.from_record(term.run.head, term.config).names.union(term.voters)
        copies = RoundCopies.from_view(self.view, self._settled_round)
        membership, problem = plan_replica_change(membership, term.voters, record_names, self.view.ready, copies)
        if problem and problem != self.membership_problem:
            _logger.warning("%s", problem)
        self.membership_problem = problem
        return membership
