"""Sends the rule's state to the replicas, so that it leaves the leader's site once. See journal/site-traffic.md."""

import asyncio
import contextlib
import time
from collections.abc import Mapping, Set

from pullpush.concurrency import TRANSIENT_ERRORS, Signal
from pullpush.errors import RefusedError
from pullpush.protocol import routes
from pullpush.protocol.messages import RuleStateRequest, StateDelta
from pullpush.server.coordinator.rule_state import RuleState
from pullpush.server.coordinator.term import Term

MIN_RELAYED_BYTES = 8 * 2**20
"""A smaller delta goes to every replica, since a commit then waits only for the fastest of them."""
SOURCE_TIMEOUT_FACTOR = 2
"""A source that takes this many times as long as for its last delta may be frozen, and is not awaited."""
RELAY_BACKOFF_SECONDS = 300.0
"""How long a replica gets the delta from the leader after a relay has failed."""


def choose_relays(sites: Mapping[str, str], leader_site: str, last_majority: Set[str]) -> dict[str, str]:
    """Returns, for each replica that is to fetch the delta from a peer, that peer. `sites` has each replica's site.

    The replicas of `last_majority` get the delta from the leader, so that a commit normally waits for no relay.
    """
    remote_names = sorted(name for name, site in sites.items() if site != leader_site)
    sources = [name for name in remote_names if name in last_majority]
    return {
        name: min(sources, key=lambda source: sites[source] != sites[name])
        for name in remote_names
        if sources and name not in sources
    }


class StateSender:
    """Sends the state after one attempt, which `encoding` computes."""

    def __init__(self, term: Term, encoding: asyncio.Task[RuleState]) -> None:
        self._term = term
        self._parent = term.run.head
        self._encoding = encoding
        self._is_stored: dict[str, bool] = {}
        """By replica: whether its last call has succeeded."""
        self._changed = Signal()
        group = term.replicas
        sites = {spec.name: spec.site for spec in term.config.get_servers("replica")}
        relays = choose_relays(sites, term.service.spec.site, group.last_majority - group.lacking_state)
        excluded_names = group.lacking_state.union(
            name for name, retry_at in group.relay_retry_at.items() if retry_at > time.monotonic()
        )
        self.relays = {name: source for name, source in relays.items() if name not in excluded_names}
        """By replica: the peer from which it fetches the delta. An entry is removed if the leader sends the delta."""

    async def wait_for_state(self) -> RuleState:
        """Returns the state."""
        return await asyncio.shield(self._encoding)

    async def send_state(self, replica: str, timeout_seconds: float) -> None:
        """Returns once `replica` has stored the state."""
        state, group = await self.wait_for_state(), self._term.replicas

        async def send_request(content: StateDelta | str) -> None:
            assert state.attempt_id is not None
            request = RuleStateRequest(self._parent, state.attempt_id.attempt, content, group.ballot)
            transport = self._term.service.transport
            await transport.call(replica, routes.PREPARE_FILTER, request, idle_seconds=timeout_seconds)

        async def send_delta() -> None:
            source = self.relays.get(replica)
            if source and state.delta.size >= MIN_RELAYED_BYTES and await self._wait_for_copy(source):
                group.relay_retry_at[replica] = time.monotonic() + RELAY_BACKOFF_SECONDS
                with contextlib.suppress(*TRANSIENT_ERRORS):
                    await send_request(source)
                    group.relay_retry_at.pop(replica, None)
                    return
            self.relays.pop(replica, None)
            if replica not in group.lacking_state:
                try:
                    started_at = time.monotonic()
                    await send_request(state.delta)
                    group.delta_seconds[replica] = time.monotonic() - started_at
                    return
                except RefusedError as error:
                    if error.reason != "no-state":
                        raise
            group.lacking_state.add(replica)
            await send_request(StateDelta(state.content.tobytes()))
            group.lacking_state.discard(replica)

        is_stored = False
        try:
            await send_delta()
            is_stored = True
        finally:
            self._is_stored[replica] = is_stored
            self._changed.notify()

    async def _wait_for_copy(self, source: str) -> bool:
        """Returns whether `source` has stored the state in time. Without an earlier duration, it does not wait."""
        timeout_seconds = SOURCE_TIMEOUT_FACTOR * self._term.replicas.delta_seconds.get(source, 0)
        await self._changed.wait_until(lambda: source in self._is_stored, timeout_seconds)
        return self._is_stored.get(source, False)
