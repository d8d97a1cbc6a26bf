"""The leader's periodic view of the replicas: their heads, and the membership that their cluster files propose."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Set

import msgspec

from pullpush.protocol import routes
from pullpush.protocol.messages import AdoptedMembership
from pullpush.protocol.replica_view import ReplicaView
from pullpush.server.commit_log.interface import DeposedError
from pullpush.server.coordinator.reconfiguration import may_follow, plan_membership
from pullpush.server.coordinator.replica_group import ReplicaGroup
from pullpush.server.coordinator.term import Term

POLL_SECONDS = 1.0

_logger = logging.getLogger(__name__)


class ReplicaWatch:
    """`view` is the one from which the term recovered. `add_revoked` gets the revocations that the replicas hold."""

    def __init__(self, term: Term, view: ReplicaView, add_revoked: Callable[[Set[int]], None]) -> None:
        self._term = term
        self._add_revoked = add_revoked
        self.membership_problem: str | None = None
        self._first_view = view
        if (adopted := view.adopted_membership) and may_follow(adopted.membership, term.membership):
            term.set_membership(adopted.membership)
        self._update_membership(view)

    async def run(self) -> None:
        """Never returns. Raises DeposedError or UnavailableError once the replicas no longer support this term."""
        term = self._term
        view = self._first_view
        while True:
            await self._store_membership(view)
            await asyncio.sleep(POLL_SECONDS)
            view = await term.source.read_view()
            if view.has_majority(lambda status: not term.knows_head(status)):
                raise DeposedError(f"the replicas hold rounds that do not precede round {term.run.head.round + 1}")
            if not term.run.resumption.knows_generation(view.resumption.generation):
                raise DeposedError(f"the operator resumed the run from round {max(view.resumption.last_round, 0)}")
            if view.has_majority(lambda status: status.has_dropped(term.run.generation)):
                raise DeposedError("the replicas have dropped the `pullpush resume` that this term follows")
            view.check_address(term.service.spec)
            self._add_revoked(view.revoked)
            term.replicas.clear_errors({name for name, status in view.ready.items() if not status.problem})
            self._update_membership(view)

    async def _store_membership(self, view: ReplicaView) -> None:
        """Tells the replicas of a change, since a successor may not find a majority of the files that proposed it."""
        term = self._term
        stored = view.adopted_membership or AdoptedMembership(0, term.run.membership)
        if term.membership == stored.membership:
            return
        adopted = AdoptedMembership(stored.sequence + 1, term.membership)
        await term.check_leadership()
        replicas = ReplicaGroup(term.service.transport)  # So that these calls do not queue with those of the round.
        replica_sets = term.get_replica_sets(term.run.membership)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(POLL_SECONDS):
                await replicas.call_majority(replica_sets, routes.SET_MEMBERSHIP, lambda _: adopted)

    def _update_membership(self, view: ReplicaView) -> None:
        term = self._term
        # Workers that the open round has admitted stay, but the replicas change only relative to the committed ones.
        current = msgspec.structs.replace(term.membership, replicas=term.run.membership.replicas)
        membership, problem = plan_membership(current, view)
        if problem and problem != self.membership_problem:
            _logger.warning("%s", problem)
        self.membership_problem = problem
        if membership != term.membership:
            term.set_membership(membership)
