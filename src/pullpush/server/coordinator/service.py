"""The coordinator: campaigns for leadership, and answers workers and the operator while it leads."""

import asyncio
import contextlib
import logging
import math
import time
from collections import Counter

from aiohttp import web
from msgspec.structs import replace

from pullpush.concurrency import RETRY_SECONDS, TRANSIENT_ERRORS, race, start_task
from pullpush.config import Config
from pullpush.errors import ConfigError, RefusedError, UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.membership import Membership
from pullpush.protocol.messages import Announcement, JoinReply, RunStateName, RunStatus
from pullpush.protocol.records import AttemptId, Manifest
from pullpush.protocol.replica_view import ReplicaView, find_newest_record
from pullpush.protocol.roster import Revocation
from pullpush.server.commit_log.factory import open_commit_log, watch_log_kind
from pullpush.server.commit_log.interface import LEASE_SECONDS, RESPONSIVE_LEASE_FACTOR, DeposedError
from pullpush.server.coordinator.audits.requests import serve_audits
from pullpush.server.coordinator.eligibility import Eligibility
from pullpush.server.coordinator.failure import recover_failure
from pullpush.server.coordinator.join_commits import JoinCommits
from pullpush.server.coordinator.leader import Leader
from pullpush.server.coordinator.membership_requests import MembershipRequests
from pullpush.server.coordinator.recovery import RunState, recover_run
from pullpush.server.coordinator.replica_group import ReplicaGroup
from pullpush.server.coordinator.replica_watch import POLL_SECONDS
from pullpush.server.coordinator.roster_requests import RosterRequests
from pullpush.server.coordinator.server_watch import ServerWatch
from pullpush.server.coordinator.status import PAUSE_SECONDS
from pullpush.server.coordinator.status_confirmation import read_confirmed_status
from pullpush.server.coordinator.subscriptions import Subscriptions
from pullpush.server.coordinator.term import Term
from pullpush.server.link_meter import LinkMeter
from pullpush.server.server_list_route import serve_server_list
from pullpush.storage.replica_source import STATUS_TIMEOUT_SECONDS, ReplicaSource
from pullpush.transport.client import WORKER_HEADER
from pullpush.transport.credentials import read_audit_secret
from pullpush.transport.service import Call, Service

CAMPAIGN_SECONDS = 0.2
RENEWAL_SECONDS = LEASE_SECONDS / 5
MAX_UNRENEWED_SECONDS = RESPONSIVE_LEASE_FACTOR * LEASE_SECONDS
"""A leader cut off from the log steps down after this long. Safety never depends on it: the log fences commits."""
_AUDITOR_CHECK_COUNT = 30

_logger = logging.getLogger(__name__)


class Coordinator(Service):
    """The coordinator process, which needs no state from its disk."""

    def __init__(self, config: Config, name: str) -> None:
        super().__init__(config, name)
        if config.algorithm.rule == "audited":
            read_audit_secret(config)  # Fails at start-up on a damaged secret, instead of at a failover.
        self._term: Term | None = None
        self._leader: Leader | None = None
        self._manifest: Manifest | None = None
        self._log = open_commit_log(self)
        self._source = ReplicaSource(self.transport, self.spec.site)
        self._join_commits = JoinCommits(self._source)
        self._replicas = ReplicaGroup(self.transport)
        self._replica_view = ReplicaView(config, {})
        self._is_elected = False
        self._inherited_round = 0
        """The head's round at the start of the newest term."""
        self._paused_at = math.inf
        """The time from which an unfinished recovery is reported as a pause."""
        self._confirmation_lock = asyncio.Lock()
        self._confirmed_at = -math.inf
        self._problem = "starting"
        self._failure: str | None = None
        self._subscriptions = Subscriptions(lambda: self._leader, self.transport.known_servers)
        self._eligibility = Eligibility(self, self._log, self._subscriptions.connected, lambda: self._replica_view)
        self._membership_requests = MembershipRequests(
            self, self._subscriptions.connected, self._get_leader, self._confirm_leadership
        )
        self._roster_requests = RosterRequests(self, self._get_leader, self._confirm_leadership)
        self.add_route(routes.SUBSCRIBE, self._handle_subscribe)
        self.add_message_route(routes.JOIN, self._handle_join)
        self.add_message_route(routes.AUDITORS_READY, self._handle_auditors_ready)
        self.add_message_route(routes.ANNOUNCEMENT, self._handle_announcement)
        self.add_message_route(routes.FINISHED, self._handle_finished)
        self.add_message_route(routes.RUN_STATUS, self._handle_status)
        self.add_message_route(routes.RETRY, self._handle_retry)
        serve_audits(self, self._get_leader, self._confirm_leadership)
        LinkMeter(self)
        serve_server_list(self)

    def get_manifest(self) -> Manifest | None:
        return self._leader.term.run.slicing.manifest if self._leader else self._manifest

    async def run(self) -> None:
        start_task(self._read_manifest())
        await race(
            self._eligibility.run(),
            self._subscriptions.run(),
            self._membership_requests.run(),
            self._poll_replicas(),
            self._run_campaigns(),
            watch_log_kind(self, self._log),
        )

    async def _read_manifest(self) -> None:
        """Reads the manifest, so that a standby with wrong fixed settings can adopt a corrected cluster file."""
        source = ReplicaSource(self.transport, self.spec.site)
        while self._manifest is None:
            await asyncio.sleep(POLL_SECONDS)
            if self._replica_view.newest_head:
                with contextlib.suppress(*TRANSIENT_ERRORS):
                    self._manifest = (await source.read_record(0)).manifest

    async def _poll_replicas(self) -> None:
        """Polls the replicas, so that a standby knows the servers and the membership by which it admits workers."""
        source = ReplicaSource(self.transport)  # A separate source, so that these calls do not queue behind a term's.
        while True:
            view = self._replica_view = await source.read_view()
            membership = view.find_membership(view.newest_head)
            is_committed = membership and membership.position == view.server_list.position
            if is_committed and not self._term and membership != self.membership_config.membership:
                self.membership_config.membership = membership
            await asyncio.sleep(POLL_SECONDS)

    async def _run_campaigns(self) -> None:
        await self._eligibility.instance_check.is_probed.wait()
        watch = self._eligibility.watch
        while True:
            lost = watch.get_lost()
            try:
                self._eligibility.check_eligibility(is_elected=False)
                self._log.newest_id = self._replica_view.log_id
                self._log.probed_at = dict(watch.probed_at)
                self._log.responsive_names = watch.list_responsive_peers()
                epoch = await self._log.acquire_leadership(self.name, lost := watch.get_lost())
                self._problem = "standby"
                if epoch is not None:
                    _logger.info("leading in epoch %d", epoch)
                    self._is_elected = True
                    self._paused_at = time.monotonic() + PAUSE_SECONDS
                    await race(self._renew_lease(epoch), self._run_term(epoch))
            except (DeposedError, *TRANSIENT_ERRORS) as error:
                if self._problem != str(error):
                    _logger.warning("not leading: %s", error)
                self._problem = str(error)
            self._is_elected = False
            self._failure = None
            if self._leader:
                self._leader = None
                self._subscriptions.send_announcement()
            await watch.changed.wait_until(lambda: watch.get_lost() - lost, CAMPAIGN_SECONDS)  # noqa: B023

    async def _renew_lease(self, epoch: int) -> None:
        renewed_at, measured_round = time.monotonic(), 0
        while True:
            self._eligibility.check_eligibility(is_elected=True)
            if self._leader and self._leader.term.run.head.round > max(measured_round, self._inherited_round):
                measured_round = self._leader.term.run.head.round
                self._eligibility.shorten_lease()
            try:
                if not await self._log.renew_leadership(epoch):
                    if not (self._leader and self._leader.term.run.head.round > self._inherited_round):
                        self._eligibility.double_lease()
                    raise DeposedError(f"the lease of epoch {epoch} expired")
                self._log.lease_backoff.add_delay(time.monotonic() - renewed_at, MAX_UNRENEWED_SECONDS)
                renewed_at = time.monotonic()
            except UnavailableError:
                if time.monotonic() > renewed_at + self._log.lease_backoff.factor * MAX_UNRENEWED_SECONDS:
                    raise
            await asyncio.sleep(RENEWAL_SECONDS)

    async def _recover_run(self, epoch: int) -> tuple[RunState, Membership, ReplicaView]:
        self._problem = "reading the head"
        while True:
            try:
                apply_edit = self._membership_requests.commit_host_removal
                return await recover_run(self.config, self._log, self._replicas, self._source, epoch, apply_edit)
            except TRANSIENT_ERRORS as error:
                self._problem = str(error)
                self._failure = None
                self._paused_at = -math.inf
                await asyncio.sleep(RETRY_SECONDS)
            except ConfigError as error:
                if self._problem != str(error):
                    _logger.error("%s", error)
                self._problem = str(error)
                self._eligibility.config_error = self.transport.config.document, str(error)
                # An error in one host's file does not fail the run while another coordinator may continue it.
                self._failure = None if self._eligibility.watch.has_eligible_peer(must_answer=False) else str(error)
                await asyncio.sleep(1)

    async def _run_term(self, epoch: int) -> None:
        try:
            leader = await self._membership_requests.run_recovery(lambda: self._create_leader(epoch))
            await race(leader.run(), ServerWatch(leader.term, leader.collector, self._eligibility).run())
        finally:
            self._end_term()

    async def _create_leader(self, epoch: int) -> Leader:
        self._end_term()
        self._replicas = ReplicaGroup(self.transport)  # No two terms may share a ballot.
        # Opens the connections early, so that the links need no handshakes.
        for aggregator in self.config.get_servers("aggregator"):
            start_task(self.transport.exchange_servers(aggregator.name))
        run, membership, view = await self._recover_run(epoch)
        self._inherited_round = run.head.round
        self._failure = None
        self._eligibility.config_error = None
        term = Term(service=self, log=self._log, replicas=self._replicas, source=self._source, epoch=epoch, run=run)
        self._term = term
        await term.start(membership)
        await self._membership_requests.apply_own_file(term)
        failure = await recover_failure(term, view)
        subscriptions = self._subscriptions
        self._leader = Leader(
            term, view, failure, subscriptions.connected, subscriptions.send_announcement, subscriptions.class_votes
        )
        return self._leader

    def _end_term(self) -> None:
        if self._term:
            self._term.end()
        self._term = None

    def _get_leader(self) -> Leader:
        if self._leader is None:
            raise UnavailableError(self._problem)
        return self._leader

    async def _confirm_leadership(self) -> None:
        """Raises UnavailableError unless this coordinator still led at some time after the call began.

        A restarted worker has no high-water mark, so a deposed leader could give it an older round. Concurrent callers
        share one read of the log and of the replicas; the replicas would reveal a rollback of the log.
        """
        called_at = time.monotonic()
        async with self._confirmation_lock:
            leader = self._get_leader()
            if self._confirmed_at > called_at:
                return
            epoch = leader.term.epoch
            started_at = time.monotonic()
            is_leading, view = await asyncio.gather(
                self._log.is_leading(epoch),
                self._source.read_view(is_enough=lambda view: view.has_majority(leader.term.knows_head)),
            )
            if not is_leading:
                raise UnavailableError(f"epoch {epoch} has ended")
            if not view.has_majority(leader.term.knows_head):
                raise UnavailableError(f"no majority of the replicas confirms round {leader.term.run.head.round}")
            if not await leader.wait_for_exposed_head(view, LEASE_SECONDS):
                raise UnavailableError(f"round {leader.term.run.head.round + 1} is being committed")
            self._confirmed_at = started_at

    def _authorize_worker(self, call: Call) -> int:
        return self.get_worker_index(call, self._leader.term.run.revoked if self._leader else ())

    async def _handle_subscribe(self, call: Call) -> web.WebSocketResponse:
        return await self._subscriptions.serve_worker(self._authorize_worker(call), self.get_host(call), call)

    async def _handle_join(self, call: Call, known: AttemptId | None) -> JoinReply:
        # A refused worker exits, so a deposed leader must not refuse it by an outdated roster.
        await self._confirm_leadership()
        worker = self._authorize_worker(call)
        leader = self._get_leader()
        return JoinReply(
            leader.term.run.slicing.manifest,
            leader.term.run.first_commit,
            await self._join_commits.list_commits(leader.term.run, known),
            leader.term.membership,
            leader.collector.audits.list_environments(worker) if leader.collector.audits else (),
        )

    async def _handle_auditors_ready(self, call: Call, _: None) -> bool:
        """Long-polls until the auditors are ready. Workers that retried `/join` instead would saturate this process."""
        worker, leader = self._authorize_worker(call), self._get_leader()
        for _check in range(_AUDITOR_CHECK_COUNT):
            audits = leader.collector.audits
            if leader.term.has_ended or leader.term.run.head.round or not audits or audits.list_environments(worker):
                return True
            await asyncio.sleep(1)
        return False

    async def _handle_announcement(self, call: Call, _: None) -> Announcement:
        """Returns the announcement. A host's launcher sends no worker index, since a spare has none."""
        leader = self._get_leader()
        if call.peer.is_host and WORKER_HEADER not in call.request.headers:
            if call.peer.name in leader.term.run.revocations:
                raise RefusedError("revoked", f"the operator revoked host {call.peer.name}")
            return leader.collector.get_announcement()
        return leader.collector.get_announcement(self._authorize_worker(call))

    async def _handle_finished(self, call: Call, _: None) -> bool:
        """Long-polls for the final round. A revoked worker gets an answer too, since its launcher may run others."""
        return await self._subscriptions.wait_for_final_round(routes.FINISHED_TIMEOUT_SECONDS)

    async def _handle_status(self, call: Call, _: None) -> RunStatus:
        if self._is_elected and not self._leader:
            status = await self._read_recovery_status()
            if self._is_elected and not self._leader:
                return status
        status = await read_confirmed_status(self._get_leader())
        return replace(status, membership_problem=self._membership_requests.problem or status.membership_problem)

    async def _read_stored_workers(self) -> tuple[Config, frozenset[int]]:
        """Returns the config with the run's membership, and the revoked workers, from the log and the replicas."""
        logged = None
        logged_revoked: set[Revocation] = set()
        with contextlib.suppress(TimeoutError, *TRANSIENT_ERRORS):
            async with asyncio.timeout(STATUS_TIMEOUT_SECONDS / 4):
                logged_revoked = await self._log.read_revoked()
                logged = await self._log.read_head()
        view = self._replica_view
        head = find_newest_record([view.newest_head, None if view.is_obsolete(logged) else logged])
        revoked = view.revoked.union(logged_revoked, head.get_revocations() if head else ())
        if (membership := view.find_membership(head)) is None:
            return self.config, self.roster.find_revoked_indices(revoked | self.config.revoked_workers)
        roster = membership.roster or self.roster
        return membership.apply_to(self.config), roster.find_revoked_indices(revoked.union(membership.revoked_workers))

    async def _read_recovery_status(self) -> RunStatus:
        config, revoked = await self._read_stored_workers()
        connected = self._subscriptions.connected - revoked
        state: RunStateName = "paused" if time.monotonic() > self._paused_at else "starting"
        return RunStatus(
            leader=self.name,
            state="failed" if self._failure else state,
            reason=self._failure or (self._replicas.describe_wait() if self._replicas.pending else self._problem),
            head=None,
            rounds=self.config.run.rounds,
            quorum=config.quorum,
            worker_count=config.worker_count,
            contribution_count=0,
            connected_workers=Counter(site for worker, site in enumerate(config.worker_sites) if worker in connected),
            unreachable_servers=sorted(self._replicas.errors),
            revoked=sorted(revoked),
            remaining_seconds=None,
        )

    async def _handle_retry(self, call: Call, _: None) -> bool:
        await self._confirm_leadership()
        return await asyncio.shield(start_task(self._get_leader().clear_failure()))  # The caller may disconnect.
