"""Decides whether a coordinator may lead, or must yield to another because of a local problem."""

import logging
import math
import time
from collections.abc import Callable, Set

from pullpush.concurrency import race, start_task
from pullpush.config import ClusterFile
from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.replica_view import ReplicaView
from pullpush.protocol.server_list import check_address
from pullpush.protocol.server_probes import ServerFindings
from pullpush.server.commit_log.interface import LEASE_SECONDS, CommitLog
from pullpush.server.commit_log.lease_backoff import HALVING_SECONDS
from pullpush.server.coordinator.instance_check import InstanceCheck
from pullpush.server.coordinator.peer_watch import PeerWatch
from pullpush.server.coordinator.worker_isolation import WorkerIsolation
from pullpush.transport.service import Call, Service

YIELD_SECONDS = 3 * LEASE_SECONDS
YIELD_INTERVAL_SECONDS = 60.0

_logger = logging.getLogger(__name__)


class Eligibility:
    """Checks whether this coordinator may lead.

    `connected` is a live view of the subscribed workers, and `get_view` returns the replicas' newest statuses.
    """

    def __init__(
        self, service: Service, log: CommitLog, connected: Set[int], get_view: Callable[[], ReplicaView]
    ) -> None:
        self._service = service
        self._log = log
        self._connected = connected
        self._get_view = get_view
        self.watch = PeerWatch(service.transport, service.name, log.lease_backoff)
        self.instance_check = InstanceCheck(service)
        self._isolation = WorkerIsolation(
            service, connected, lambda: service.roster.find_revoked_indices(get_view().revoked)
        )
        self.config_error: tuple[ClusterFile, str] | None = None
        """The cluster file with which the last recovery failed, and why."""
        self.findings = ServerFindings()
        """The slow servers and cut links that the current or the last leader has found."""
        self._yielded_at = -math.inf
        self._yield_reason = ""
        service.add_message_route(routes.SUSPECTS, self._handle_suspects)
        service.add_message_route(routes.SUBSCRIBERS, self._handle_subscribers)
        service.add_message_route(routes.SET_FINDINGS, self._handle_set_findings)
        service.add_message_route(routes.RAISE_LEASE_FACTOR, self._handle_raise_lease_factor)
        service.add_message_route(routes.LOWER_LEASE_FACTOR, self._handle_lower_lease_factor)

    async def run(self) -> None:
        """Runs the checks of the peers, of this process's address and of its workers. Never returns."""
        await race(self.watch.run(), self.instance_check.run(), self._isolation.run())

    def check_eligibility(self, *, is_elected: bool) -> None:
        """Raises UnavailableError if this coordinator must not lead now."""
        config = self._service.transport.config
        self.watch.set_eligible(False)
        check_address(config, self._service.spec)
        self.instance_check.check_instance()
        if not self._log.is_witness and (sqlite_problem := self._get_view().find_sqlite_problem()):
            raise UnavailableError(sqlite_problem)
        problem = self.config_error[1] if self.config_error and self.config_error[0] == config.document else None
        self.watch.set_eligible(problem is None)
        if problem and self.watch.has_eligible_peer(must_answer=True):
            raise UnavailableError(problem)
        # A coordinator that has yielded becomes eligible again after YIELD_SECONDS, in case no other can lead.
        now = time.monotonic()
        may_yield = is_elected and now > self._yielded_at + YIELD_INTERVAL_SECONDS
        if may_yield and (reason := self._find_yield_reason()) and self.watch.has_eligible_peer(must_answer=True):
            self._yielded_at, self._yield_reason = now, reason
        if now < self._yielded_at + YIELD_SECONDS:
            self.watch.set_eligible(False)  # A successor then need not wait for the lease to expire.
            raise UnavailableError(self._yield_reason)

    def double_lease(self) -> None:
        """Doubles the lease on every coordinator, since this one lost it while alive and before its first commit."""
        backoff = self._log.lease_backoff
        backoff.raise_factor(2 * backoff.factor)
        _logger.warning("no round was committed before the lease expired; its factor is now %d", backoff.factor)
        self._send_lease_factor(routes.RAISE_LEASE_FACTOR)

    def shorten_lease(self) -> None:
        """Shortens the lease on every coordinator as far as the delays of the round that has committed allow."""
        if self._log.lease_backoff.end_round():
            _logger.info("the lease's factor is now %d", self._log.lease_backoff.factor)
            self._send_lease_factor(routes.LOWER_LEASE_FACTOR)

    def _send_lease_factor(self, route: routes.MessageRoute[int, bool]) -> None:
        transport, factor = self._service.transport, self._log.lease_backoff.factor
        for peer in transport.config.get_servers("coordinator"):
            if peer.name != self._service.name:
                start_task(transport.call(peer.name, route, factor, idle_seconds=HALVING_SECONDS))

    def _find_yield_reason(self) -> str | None:
        config, view = self._service.config, self._get_view()
        newest_revision = max((status.file_revision for status in view.statuses.values()), default=0)
        if view.newest_head is None and (config.run.revision or newest_revision) < newest_revision:
            return f"{config.path} has a lower run.revision than a replica's file, and round 0 fixes its settings"
        if self._isolation.is_isolated:
            return f"a quorum of the workers reaches another coordinator, but not {self._service.name}"
        if self._service.name in self.findings.slow_servers:
            return f"{self._service.name} is much slower than another coordinator"
        return None

    async def _handle_set_findings(self, call: Call, findings: ServerFindings) -> bool:
        self.findings = findings
        return True

    async def _handle_raise_lease_factor(self, call: Call, factor: int) -> bool:
        self._log.lease_backoff.raise_factor(factor)
        return True

    async def _handle_lower_lease_factor(self, call: Call, factor: int) -> bool:
        self._log.lease_backoff.lower_factor(factor)
        return True

    async def _handle_suspects(self, call: Call, _: None) -> set[str]:
        return self.watch.suspects

    async def _handle_subscribers(self, call: Call, _: None) -> set[int]:
        if self._service.name in self.watch.suspects or not self._get_view().has_majority():
            raise UnavailableError(f"{self._service.name} could not lead its subscribers")
        return set(self._connected)
