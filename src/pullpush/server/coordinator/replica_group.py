"""The leader's calls to the replicas, each of which needs a majority."""

import asyncio
import secrets
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine, Hashable, Mapping, Set
from typing import Any, TypeVar

from pullpush.concurrency import RETRY_SECONDS, TRANSIENT_ERRORS, Signal, gather_all, start_task
from pullpush.errors import PullPushError, RefusedError, RunFailedError
from pullpush.protocol import routes
from pullpush.protocol.membership import NO_BALLOT, Ballot
from pullpush.protocol.messages import Acknowledgement
from pullpush.protocol.name_claims import is_superseded
from pullpush.protocol.records import RoundTimings
from pullpush.protocol.replica_view import ReplicaSets, ReplicaView
from pullpush.protocol.routes import MessageRoute, Request
from pullpush.protocol.server_list import get_move_rank
from pullpush.server.commit_log.interface import DeposedError
from pullpush.transport.client import Transport

CALL_TIMEOUT_SECONDS = 120.0
STRAGGLER_SECONDS = 5.0
MAX_CALLS_IN_FLIGHT = 8

_Reply = TypeVar("_Reply", bound=Hashable)
_SideCall = Callable[[str, float], Coroutine[Any, Any, Any]]


def _remove_replaced(replies: Mapping[str, Acknowledgement]) -> dict[str, str]:
    """Returns each replica's incarnation, omitting a replica that another reply shows to be from a replaced host."""

    def get_rank(name: str, reply: Acknowledgement) -> tuple[int, str, int]:
        return next((get_move_rank(spec) for spec in reply.moves if spec.name == name), (0, "", 0))

    claims = [claim for reply in replies.values() for claim in reply.claims]
    return {
        name: reply.incarnation
        for name, reply in replies.items()
        if all(get_rank(name, other) <= get_rank(name, reply) for other in replies.values())
        and not any(is_superseded(claim, claims) for claim in reply.claims if claim.name == name)
    }


class ReplicaGroup:
    """Repeats a call until a majority agrees. The other replicas get STRAGGLER_SECONDS to finish in the background."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self.ballot = NO_BALLOT
        self.promised_sets = ReplicaSets.from_names()
        """The replica sets of which a majority has promised `ballot`."""
        self.errors: dict[str, str] = {}
        """The last error of each replica whose newest call failed."""
        self.pending: set[str] = set()
        """The replicas that have not answered the current call."""
        self.lacking_state: set[str] = set()
        """The replicas that have refused a delta of the rule's state, and have not stored a full state since."""
        self.last_majority: set[str] = set()
        """The replicas whose replies completed the last call."""
        self.delta_seconds: dict[str, float] = {}
        """By replica: how long the last delta of the rule's state took to send and store."""
        self.relay_retry_at: dict[str, float] = {}
        """By replica: the time before which the leader itself sends it the rule's state."""
        self._calls: dict[str, list[asyncio.Task[Any]]] = {}
        self._timeout_seconds = CALL_TIMEOUT_SECONDS
        """Doubles at each timeout, since a replica is silent while it fetches an aggregate and a retry restarts the
        fetch.
        """

    def describe_wait(self) -> str:
        """Returns which replicas the current call is waiting for, and why."""
        causes = (self.errors.get(name, f"{name} has not answered") for name in sorted(self.pending))
        return f"waiting for a majority of replicas: {'; '.join(causes)}"

    def clear_errors(self, healthy_names: Set[str]) -> None:
        """Forgets the errors of replicas that have recovered since their last call, as can happen in a pause."""
        for name in healthy_names - self.pending:
            self.errors.pop(name, None)

    async def claim_ballot(self, view: ReplicaView, epoch: int) -> None:
        """Makes a majority of `view.replica_sets` refuse every earlier leader, or raises DeposedError."""
        self.promised_sets = ReplicaSets.from_names()
        self.ballot = Ballot(max(view.promised, self.ballot).counter + 1, epoch, secrets.randbits(63))
        await self.store_on_majority(view.replica_sets, routes.PROMISE, self.ballot)
        self.promised_sets = view.replica_sets

    async def store_on_majority(
        self, replica_sets: ReplicaSets, route: MessageRoute[Request, Acknowledgement], message: Request
    ) -> None:
        """Returns once a majority of the replicas have held `message` at the same time.

        A replica can acknowledge, lose its disk and catch up from peers that have not stored the message yet. So the
        call is repeated: the processes that acknowledge both before and during a pass all held the message at the start
        of that pass.
        """
        incarnations: dict[str, str] = {}
        while True:
            replies = await self.collect_majority(replica_sets, route, lambda _: message)
            current = _remove_replaced(replies)
            if replica_sets.has_majority([name for name in current if current[name] == incarnations.get(name)]):
                return
            incarnations |= current
            if len(current) < len(replies):  # Waits until the replaced host, or this process, has learned of that.
                await asyncio.sleep(RETRY_SECONDS)

    async def call_majority(
        self,
        replica_sets: ReplicaSets,
        route: MessageRoute[Request, _Reply],
        create_message: Callable[[str], Request],
        side_call: _SideCall | None = None,
    ) -> _Reply:
        """Returns the reply that a majority gave, waiting indefinitely for one.

        A replica's reply counts only if the concurrent call `side_call(replica, timeout_seconds)` succeeds too.
        """
        replies = await self.collect_majority(replica_sets, route, create_message, lambda reply: reply, side_call)
        return next(iter(replies.values()))

    async def collect_majority(
        self,
        replica_sets: ReplicaSets,
        route: MessageRoute[Request, _Reply],
        create_message: Callable[[str], Request],
        get_vote: Callable[[_Reply], Hashable] = lambda reply: None,
        side_call: _SideCall | None = None,
    ) -> dict[str, _Reply]:
        """Returns the replies, by replica, of a majority for which `get_vote` has one value."""
        changed = Signal()
        votes = defaultdict[Hashable, dict[str, _Reply]](dict)
        failures: list[PullPushError] = []
        conflicts: set[str] = set()
        pending = self.pending = set(replica_sets.names)
        self.errors = {name: error for name, error in self.errors.items() if name in pending}

        def is_settled() -> bool:
            return bool(failures) or any(map(replica_sets.has_majority, votes.values()))

        async def call_replica(name: str, earlier: list[asyncio.Task[Any]]) -> None:
            if earlier:  # A slow replica finishes preparing before it gets the commit.
                await asyncio.wait(earlier, timeout=STRAGGLER_SECONDS)
                earlier.clear()
                if asyncio.current_task() not in self._calls[name][-3:]:
                    return  # The replica is a round behind, and a later call makes it catch up.
            while True:
                started_at, timeout_seconds = time.monotonic(), self._timeout_seconds
                try:
                    request = self._transport.call(name, route, create_message(name), idle_seconds=timeout_seconds)
                    if side_call:
                        reply, _ = await gather_all([request, side_call(name, timeout_seconds)])
                    else:
                        reply = await request
                    votes[get_vote(reply)][name] = reply
                    self.errors.pop(name, None)
                    pending.discard(name)
                    break
                except TRANSIENT_ERRORS as error:
                    self.errors[name] = str(error)
                    if time.monotonic() >= started_at + timeout_seconds:
                        self._timeout_seconds = max(self._timeout_seconds, 2 * timeout_seconds)
                    if isinstance(error, RefusedError) and error.reason == "diverged":
                        failures.append(RunFailedError(f"training diverged: {error.detail}"))
                    if isinstance(error, RefusedError) and error.reason == "conflict":
                        conflicts.add(name)
                        if not replica_sets.has_majority(replica_sets.names - conflicts):
                            failures.append(DeposedError(f"the replicas have another head: {error.detail}"))
                if is_settled():
                    break
                await asyncio.sleep(2 * RETRY_SECONDS)
            changed.notify()

        tasks = []
        for name in pending:
            calls = self._calls[name] = [task for task in self._calls.get(name, []) if not task.done()]
            if len(calls) >= MAX_CALLS_IN_FLIGHT:
                calls.pop(0).cancel()
            calls.append(start_task(call_replica(name, calls[-1:])))
            tasks.append(calls[-1])
        try:
            await changed.wait_until(is_settled)
        finally:
            for task in tasks:
                if not task.done():
                    asyncio.get_running_loop().call_later(STRAGGLER_SECONDS if is_settled() else 0, task.cancel)
            if self.pending is pending:
                self.pending = set()
        if failures:
            raise failures[0]
        majority = next(dict(replies) for replies in votes.values() if replica_sets.has_majority(replies))
        self.last_majority = set(majority)
        return majority

    async def store_timings(self, timings: RoundTimings) -> None:
        """Sends `timings` once to every replica that is answering, and ignores errors."""
        calls = [
            self._transport.call(replica.name, routes.ADD_TIMINGS, timings, idle_seconds=1)
            for replica in self._transport.config.get_servers("replica")
            if len(self._calls.get(replica.name, [])) < MAX_CALLS_IN_FLIGHT
        ]
        await asyncio.gather(*calls, return_exceptions=True)
