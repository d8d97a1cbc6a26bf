"""The coordinators' direct view of each other, which finds a lost leader before its lease expires."""

import asyncio
from collections import Counter

from pullpush.concurrency import TRANSIENT_ERRORS, Signal, maintain_tasks
from pullpush.protocol import routes
from pullpush.server.coordinator.silence_timeout import LONG_TIMEOUT_SECONDS, SilenceTimeout
from pullpush.transport.client import Transport

PROBE_SECONDS = 0.1


class PeerWatch:
    """Suspects a coordinator that refuses a probe, or leaves it unanswered for the `SilenceTimeout`.

    It only decides when to campaign; the commit log fences commits. See journal/failover.md.
    """

    def __init__(self, transport: Transport, name: str) -> None:
        self._transport = transport
        self._name = name
        self.suspects: set[str] = set()
        self.loss_detected = Signal()
        """Notified when `get_lost` gains a coordinator."""
        self._timeout = SilenceTimeout()
        self._silent: set[str] = set()
        self._lost: set[str] = set()
        self._peer_suspects: dict[str, set[str]] = {}

    async def run(self) -> None:
        """Probes every other coordinator of the cluster file. Never returns."""
        await maintain_tasks(self._list_peers, self._probe_peer)

    def get_lost(self) -> set[str]:
        """Returns the coordinators that this one and a majority in all suspect, so one cut link deposes nobody."""
        peers = self._list_peers()
        counts = Counter(name for peer in peers for name in self._peer_suspects.get(peer, ()))
        return {name for name in self.suspects if 2 * (counts[name] + 1) > len(peers) + 1}

    def list_silent_hosts(self) -> set[str]:
        """Returns the hosts of the suspects that do not even refuse a probe, so that the whole host may be lost."""
        coordinators = self._transport.config.get_servers("coordinator")
        return {server.host for server in coordinators if server.name in self._silent}

    def _list_peers(self) -> list[str]:
        return [peer.name for peer in self._transport.config.get_servers("coordinator") if peer.name != self._name]

    async def _probe_peer(self, name: str) -> None:
        while True:
            was_suspect = name in self.suspects
            timer = asyncio.get_running_loop().call_later(self._timeout.seconds, self._suspect_silent_peer, name)
            try:
                async with asyncio.timeout(LONG_TIMEOUT_SECONDS):
                    self._peer_suspects[name] = await self._transport.call(name, routes.SUSPECTS, None)
                if name in self.suspects and not was_suspect:
                    self._timeout.record_false_suspicion()
                self.suspects.discard(name)
                self._silent.discard(name)
                self._notify_of_loss()
            except TimeoutError:
                self._suspect_silent_peer(name)
            except TRANSIENT_ERRORS:
                self._silent.discard(name)
                self._suspect_peer(name)
            finally:
                timer.cancel()
            await asyncio.sleep(PROBE_SECONDS)

    def _suspect_silent_peer(self, name: str) -> None:
        self._silent.add(name)
        self._suspect_peer(name)

    def _suspect_peer(self, name: str) -> None:
        self._peer_suspects.pop(name, None)
        self.suspects.add(name)
        self._notify_of_loss()

    def _notify_of_loss(self) -> None:
        lost = self.get_lost()
        if lost - self._lost:
            self.loss_detected.notify()
        self._lost = lost
