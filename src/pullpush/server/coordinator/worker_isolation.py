"""Detects that the workers reach another coordinator, but not this one.

See journal/bugs/hang-193-unreachable-leader.md.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Set

from pullpush.concurrency import TRANSIENT_ERRORS
from pullpush.config import Config
from pullpush.protocol import routes
from pullpush.server.commit_log.interface import LEASE_SECONDS
from pullpush.transport.client import WEBSOCKET_PING_SECONDS
from pullpush.transport.service import Service

ISOLATION_SECONDS = 2 * WEBSOCKET_PING_SECONDS
"""After this long, every coordinator has dropped the subscriptions of workers that reach no coordinator."""
_POLL_SECONDS = 1.0


def is_peer_preferable(config: Config, own_workers: Set[int], peer_workers: Set[int], revoked: Set[int]) -> bool:
    """Returns whether only the peer has a quorum of workers, and more than f of its workers are absent here."""
    workers = set(range(config.worker_count)) - revoked
    own_workers, peer_workers = workers & own_workers, workers & peer_workers
    return (
        len(own_workers) < config.quorum <= len(peer_workers)
        and len(peer_workers - own_workers) > config.byzantine_count
    )


class WorkerIsolation:
    """Compares this coordinator's workers, the live view `subscribed`, with those of its peers."""

    def __init__(self, service: Service, subscribed: Set[int], get_revoked: Callable[[], Set[int]]) -> None:
        self._service = service
        self._subscribed = subscribed
        self._get_revoked = get_revoked
        self._detected_at = math.inf
        self._detected_count = 0
        """The number of subscribed workers at `_detected_at`."""

    @property
    def is_isolated(self) -> bool:
        """Whether some peer has been preferable for ISOLATION_SECONDS, in which at most f workers were gained."""
        return time.monotonic() > self._detected_at + ISOLATION_SECONDS

    async def run(self) -> None:
        """Compares the workers every _POLL_SECONDS. Never returns."""
        while True:
            names = {peer.name for peer in self._service.config.get_servers("coordinator")} - {self._service.name}
            is_detected = any(await asyncio.gather(*map(self._compare_with_peer, names)))
            # More than f new subscribers include an honest one. A large fleet's handshakes take longer on the leader,
            # which also answers each worker's join.
            has_grown = len(self._subscribed) > self._detected_count + self._service.config.byzantine_count
            if not is_detected:
                self._detected_at = math.inf
            elif has_grown or self._detected_at == math.inf:
                self._detected_at, self._detected_count = time.monotonic(), len(self._subscribed)
            await asyncio.sleep(_POLL_SECONDS)

    async def _compare_with_peer(self, name: str) -> bool:
        config, revoked = self._service.config, self._get_revoked()
        if len(self._subscribed - revoked) < config.quorum:
            with contextlib.suppress(*TRANSIENT_ERRORS):
                workers = await self._service.transport.call(name, routes.SUBSCRIBERS, None, idle_seconds=LEASE_SECONDS)
                return is_peer_preferable(config, self._subscribed, workers, revoked)
        return False
