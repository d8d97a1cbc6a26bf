"""The leader's periodic view of the replicas: their heads, and the membership that their cluster files propose."""

import asyncio
import logging

import msgspec

from pullpush.protocol.replica_view import ReplicaView
from pullpush.server.commit_log.interface import DeposedError
from pullpush.server.coordinator.reconfiguration import plan_membership
from pullpush.server.coordinator.term import Term

POLL_SECONDS = 1.0

_logger = logging.getLogger(__name__)


class ReplicaWatch:
    """`view` is the one from which the term recovered."""

    def __init__(self, term: Term, view: ReplicaView) -> None:
        self._term = term
        self.membership_problem: str | None = None
        self._update_membership(view)

    async def run(self) -> None:
        """Never returns. Raises DeposedError or UnavailableError once the replicas no longer support this term."""
        term = self._term
        while True:
            await asyncio.sleep(POLL_SECONDS)
            view = await term.source.read_view()
            if view.has_majority(lambda status: not term.knows_head(status)):
                raise DeposedError(f"the replicas hold rounds that do not precede round {term.run.head.round + 1}")
            if not term.run.resumption.knows_generation(view.resumption.generation):
                raise DeposedError(f"the operator resumed the run from round {max(view.resumption.last_round, 0)}")
            view.check_address(term.service.spec)
            self._update_membership(view)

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
