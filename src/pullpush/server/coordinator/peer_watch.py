"""The coordinators' direct view of each other, which finds a lost leader before its lease expires."""

import asyncio
import time
from collections import Counter

from pullpush.concurrency import TRANSIENT_ERRORS, Signal, maintain_tasks, race
from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.server.commit_log.interface import compute_lease_seconds
from pullpush.server.commit_log.lease_backoff import LeaseBackoff
from pullpush.server.coordinator.host_loss import find_silent_hosts
from pullpush.server.link_meter import find_unreachable_servers
from pullpush.transport.client import Transport

PROBE_SECONDS = 0.1
_REPLY_DUE_SECONDS = 0.25


class PeerWatch:
    """Suspects a coordinator that refuses a probe, whose host is lost, or that is silent for as long as a lease.

    A coordinator that cannot lead because of a local problem suspects itself. Suspicion only decides when to campaign;
    the commit log fences commits. See journal/failover.md.
    """

    def __init__(self, transport: Transport, name: str, lease_backoff: LeaseBackoff) -> None:
        self._transport = transport
        self._name = name
        self._lease_backoff = lease_backoff
        self.suspects: set[str] = set()
        self.lost_hosts: dict[str, set[str]] = {}
        """By suspect: its host if that is lost or frozen, and with a lost one the lost aggregator hosts of its site."""
        self.silent_aggregators: dict[str, set[str]] = {}
        """By suspect: the aggregators of its site that have answered no ping while its reply was overdue."""
        self.probed_at: dict[str, float] = {}
        """By peer: the monotonic time at which its last completed probe began."""
        self.changed = Signal()
        self._peer_suspects: dict[str, set[str]] = {}

    async def run(self) -> None:
        """Probes every other coordinator of the cluster file. Never returns."""
        await maintain_tasks(self._list_peers, self._probe_peer)

    def get_lost(self) -> set[str]:
        """Returns the coordinators that a majority including this one suspects, so that one cut link deposes nobody."""
        peers = self._list_peers()
        counts = Counter(name for peer in peers for name in self._peer_suspects.get(peer, ()))
        lost_names = {name for name in self.suspects if 2 * (counts[name] + 1) > len(peers) + 1}
        return lost_names if self._name in self.suspects else lost_names | self._list_ineligible_peers()

    def set_eligible(self, is_eligible: bool) -> None:
        """Tells the peers, in the replies to their probes, whether this coordinator can lead."""
        (self.suspects.discard if is_eligible else self.suspects.add)(self._name)

    def has_eligible_peer(self, *, must_answer: bool) -> bool:
        """Returns whether some peer has not declared itself ineligible.

        With `must_answer`, it must answer probes too.
        """
        if must_answer:
            return bool(self.list_responsive_peers())
        return bool(set(self._list_peers()) - self._list_ineligible_peers())

    def list_responsive_peers(self) -> set[str]:
        """Returns the peers that have answered their last probe, and have not declared themselves ineligible."""
        return {name for name in self._list_peers() if name in self._peer_suspects} - self._list_ineligible_peers()

    def _list_ineligible_peers(self) -> set[str]:
        return {name for name in self._list_peers() if name in self._peer_suspects.get(name, ())}

    def _list_peers(self) -> list[str]:
        return [peer.name for peer in self._transport.config.get_servers("coordinator") if peer.name != self._name]

    async def _raise_at_host_loss(self, name: str) -> set[str]:
        await asyncio.sleep(_REPLY_DUE_SECONDS)
        config = self._transport.config
        if config.servers.keys() >= {name, self._name}:
            peer, own_host = config.servers[name], config.servers[self._name].host
            if peer.host == own_host:
                await asyncio.Future()
            neighbors = (spec for spec in config.get_servers("aggregator") if spec.site == peer.site)
            specs = {spec.host: spec for spec in (*neighbors, peer) if spec.host != own_host}
            while peer.host not in (silent_hosts := await find_silent_hosts(specs.values())):
                await asyncio.sleep(PROBE_SECONDS)
            self.lost_hosts[name] = silent_hosts
        raise UnavailableError(f"the host of {name} does not answer")

    async def _detect_frozen_host(self, name: str, lease_seconds: float) -> set[str]:
        """Pings the aggregators in the site of `name`, and adds the hosts on which none answers to `lost_hosts`.

        That makes no coordinator a suspect; it only saves a successor the wait for those aggregators. Never returns.
        """
        await asyncio.sleep(_REPLY_DUE_SECONDS)
        config = self._transport.config
        peer, own = config.servers.get(name), config.servers.get(self._name)
        if peer and own:
            hosts = {spec.name: spec.host for spec in config.get_servers("aggregator") if spec.site == peer.site}
            timeout_seconds = lease_seconds - 2 * _REPLY_DUE_SECONDS
            silent_names = await find_unreachable_servers(self._transport, list(hosts), timeout_seconds)
            self.silent_aggregators[name] = silent_names
            live_hosts = {own.host, *(hosts[other] for other in hosts.keys() - silent_names)}
            if peer.host in (frozen_hosts := set(hosts.values()) - live_hosts):
                self.lost_hosts[name] = frozen_hosts
        return await asyncio.Future()

    async def _probe_peer(self, name: str) -> None:
        while True:
            shortest_seconds = compute_lease_seconds(self._transport.config, name)
            lease_seconds = self._lease_backoff.factor * shortest_seconds
            known_suspects, started_at = self.suspects | {name}, time.monotonic()
            try:
                async with asyncio.timeout(lease_seconds):
                    self._peer_suspects[name] = await race(
                        self._transport.call(name, routes.SUSPECTS, None),
                        self._raise_at_host_loss(name),
                        self._detect_frozen_host(name, lease_seconds),
                    )
                self._lease_backoff.add_delay(time.monotonic() - started_at, shortest_seconds)
                self.lost_hosts.pop(name, None)
                self.silent_aggregators.pop(name, None)
                self.suspects.discard(name)
            except (TimeoutError, *TRANSIENT_ERRORS):
                self._peer_suspects.pop(name, None)
                self.suspects.add(name)
            self.probed_at[name] = started_at
            self.changed.notify()
            # A takeover waits for this peer's opinion of a new suspect.
            await self.changed.wait_until(lambda: self.suspects - known_suspects, PROBE_SECONDS)  # noqa: B023
