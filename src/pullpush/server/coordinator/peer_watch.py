"""The coordinators' direct view of each other, which finds a lost leader before its lease expires."""

import asyncio
from collections import Counter

from pullpush.concurrency import TRANSIENT_ERRORS, Signal, maintain_tasks, race
from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.server.commit_log.interface import compute_lease_seconds
from pullpush.server.coordinator.host_loss import find_silent_hosts
from pullpush.transport.client import Transport

PROBE_SECONDS = 0.1
_REPLY_DUE_SECONDS = 0.25


class PeerWatch:
    """Suspects a coordinator that refuses a probe, whose host is lost, or that is silent for as long as a lease.

    A coordinator that cannot lead for a cause of its own suspects itself.
    It only decides when to campaign; the commit log fences commits. See journal/failover.md.
    """

    def __init__(self, transport: Transport, name: str) -> None:
        self._transport = transport
        self._name = name
        self.suspects: set[str] = set()
        self.lost_hosts: dict[str, set[str]] = {}
        """By suspect whose host has not answered either: that host, and the silent aggregator hosts of its site."""
        self.changed = Signal()
        self._peer_suspects: dict[str, set[str]] = {}

    async def run(self) -> None:
        """Probes every other coordinator of the cluster file. Never returns."""
        await maintain_tasks(self._list_peers, self._probe_peer)

    def get_lost(self) -> set[str]:
        """Returns the coordinators that this one and a majority in all suspect, so one cut link deposes nobody."""
        peers = self._list_peers()
        counts = Counter(name for peer in peers for name in self._peer_suspects.get(peer, ()))
        lost_names = {name for name in self.suspects if 2 * (counts[name] + 1) > len(peers) + 1}
        return lost_names if self._name in self.suspects else lost_names | self._list_ineligible_peers()

    def set_eligible(self, is_eligible: bool) -> None:
        """Tells the peers, in the replies to their probes, whether this coordinator can lead."""
        (self.suspects.discard if is_eligible else self.suspects.add)(self._name)

    def has_eligible_peer(self, *, must_answer: bool) -> bool:
        """Returns whether another coordinator has not reported that it cannot lead."""
        names = set(self._list_peers()) - self._list_ineligible_peers()
        return bool(names & self._peer_suspects.keys() if must_answer else names)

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

    async def _probe_peer(self, name: str) -> None:
        while True:
            try:
                async with asyncio.timeout(compute_lease_seconds(self._transport.config, name)):
                    self._peer_suspects[name] = await race(
                        self._transport.call(name, routes.SUSPECTS, None), self._raise_at_host_loss(name)
                    )
                self.lost_hosts.pop(name, None)
                self.suspects.discard(name)
            except (TimeoutError, *TRANSIENT_ERRORS):
                self._peer_suspects.pop(name, None)
                self.suspects.add(name)
            self.changed.notify()
            await asyncio.sleep(PROBE_SECONDS)
