"""The aggregator: holds slices of contributions, sums them on the leader's order, and serves its site's downloads."""

import asyncio
import itertools
import logging
import secrets

import msgspec
from aiohttp import web

from pullpush.algorithm.kernels import Bytes
from pullpush.algorithm.settings import ResolvedSettings
from pullpush.concurrency import race, start_task
from pullpush.config import Config
from pullpush.errors import ConfigError, PullPushError, RefusedError, UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.log_id import LogId
from pullpush.protocol.messages import (
    AggregateSketch,
    AggregatorOrder,
    Announcement,
    Placement,
    ReducePlan,
    ReduceResult,
)
from pullpush.protocol.records import Manifest
from pullpush.protocol.server_list import ServerList
from pullpush.server.aggregator.admission import Admission
from pullpush.server.aggregator.correction_store import CorrectionStore
from pullpush.server.aggregator.leader_link import HEARTBEAT_SECONDS, LeaderLink
from pullpush.server.aggregator.reads import AggregatorReads
from pullpush.server.aggregator.reduction import create_reduction
from pullpush.server.aggregator.relay_groups import RelayGroups
from pullpush.server.aggregator.slice_job import SliceJob
from pullpush.server.aggregator.state import AggregatorState, JobKey
from pullpush.server.aggregator.uploads import Uploads
from pullpush.server.aggregator.worker_limits import compute_aggregator_limits
from pullpush.server.link_meter import LinkMeter
from pullpush.server.server_list_route import serve_server_list
from pullpush.shuffle.relay import ShuffleRelay
from pullpush.storage.model_state import Slicing
from pullpush.transport.credentials import read_sketch_seed
from pullpush.transport.fragments import FragmentedSocket
from pullpush.transport.service import Call, Service
from pullpush.transport.streams import read_pieces

MAX_EXCHANGE_COUNT = 15
"""The most concurrent exchanges in an attempt. With a connection per slice, handshakes can time out on every retry."""
_REJECTION_DELAY_SECONDS = 1.0

_logger = logging.getLogger(__name__)


class Aggregator(Service):
    """The aggregator process. It keeps no durable state: after a restart, workers send their slices again."""

    def __init__(self, config: Config, name: str) -> None:
        super().__init__(config, name)
        self._sketch_seed = read_sketch_seed(config)
        self._incarnation = secrets.token_hex(4)
        self._state = AggregatorState(name)
        self._offered_manifest: Manifest | None = None
        self._placement: Placement | None = None
        """The newest placement that has assigned slices."""
        self._algorithm: ResolvedSettings
        self._admission = Admission(self, self._state)
        self._reads = AggregatorReads(self, self._state)
        self._relay_groups = RelayGroups(self, self._state)
        self._corrections = CorrectionStore(self, self._state)
        self._link_meter = LinkMeter(self, lambda: self._state.uploads.round if self._state.uploads else 0)
        self.add_route(routes.LINK, self._handle_link)
        self.add_route(routes.EXCHANGE, self._handle_exchange)
        self.add_route(routes.RESIDUAL, self._handle_residual)
        self.add_route(routes.BURST, self._handle_burst)
        serve_server_list(self)
        ShuffleRelay(self, lambda: self._state.revoked)

    def get_manifest(self) -> Manifest | None:
        return self._state.uploads.slicing.manifest if self._state.uploads else self._offered_manifest

    async def run(self) -> None:
        start_task(self._corrections.remove_files_after_run())
        start_task(self._link_meter.sample_upload_rate())
        while True:
            self._reads.cache.clear_if_idle()
            await asyncio.sleep(1)

    async def _handle_burst(self, call: Call) -> bool:
        self.get_worker_index(call, self._state.revoked)
        while await call.request.content.readany():
            pass
        return True

    async def _handle_link(self, call: Call) -> web.WebSocketResponse:
        websocket = await call.accept_websocket()
        socket = FragmentedSocket(websocket)
        uploads = self._state.uploads
        receipts = [held.receipt for held in uploads.held.values()] if uploads else []
        link = LeaderLink(self._incarnation, receipts, self._state.sketches.values())

        async def receive_orders() -> None:
            while True:
                order = msgspec.msgpack.decode(await socket.receive_message(), type=AggregatorOrder)
                link.manifest = order.manifest or link.manifest
                # If the other leader is in fact the outdated one, it steps down, and this leader reconnects.
                if self._is_superseded(link, order.announcement):
                    raise UnavailableError("another leader has a later term")
                self._offered_manifest = link.manifest
                if self._must_yield_to_other_run(link, order.announcement):
                    raise UnavailableError("another leader has another run")
                self._apply_order(link, order)
                # Exchanges take their locks in slice order, so the lowest unfinished slice runs on every aggregator,
                # which prevents a deadlock.
                locks = itertools.cycle(asyncio.Lock() for _ in range(MAX_EXCHANGE_COUNT))
                for plan in order.plans:
                    start_task(self._handle_reduce(link, plan, next(locks)))

        async def send_reports() -> None:
            # The first report makes the leader place slices here, so it must follow an accepted order.
            while not await self._state.changed.wait_until(lambda: link.announcement, HEARTBEAT_SECONDS):
                if socket.has_partial_message:  # The first order has the manifest, which can take long to arrive.
                    await socket.send_message(b"")
            await link.send_reports(socket, self._placement)

        self._state.links.add(link)
        try:
            await race(receive_orders(), send_reports())
        except ConfigError as error:
            _logger.error("%s", error)
            await asyncio.sleep(_REJECTION_DELAY_SECONDS)  # The leader reconnects as soon as the link closes.
        except (UnavailableError, ConnectionError) as error:
            _logger.info("the link to %s ended: %s", call.peer.name, error)
        finally:
            self._state.links.discard(link)
        return websocket

    def _is_superseded(self, link: LeaderLink, announcement: Announcement) -> bool:
        """Returns whether another link has a later term. The epochs of another run's commit log are not comparable.

        The generation comes first, since a leader from before a resumption can have the higher round.
        """

        def get_term(other: Announcement) -> tuple[int, int, LogId, int]:
            return other.generation, other.head.round, other.log_id, other.epoch

        return any(
            get_term(other.announcement) > get_term(announcement)
            if other.manifest == link.manifest
            else other.announcement.generation > announcement.generation
            for other in self._state.links
            if other.announcement and other is not link
        )

    def _must_yield_to_other_run(self, link: LeaderLink, announcement: Announcement) -> bool:
        """Returns whether another link's run, with another manifest, is at least as far as `announcement`.

        A host with an empty disk and its first cluster file starts a second run while it is cut off.
        """
        return any(
            (other.announcement.generation, other.announcement.head.round)
            >= (announcement.generation, announcement.head.round)
            for other in self._state.links
            if other.announcement and other.manifest != link.manifest
        )

    def _apply_order(self, link: LeaderLink, order: AggregatorOrder) -> None:
        state = self._state
        is_other_run = False
        if link.manifest and (state.uploads is None or state.uploads.slicing.manifest != link.manifest):
            link.manifest.check_config(self.config)
            is_other_run = state.uploads is not None
            self._algorithm = link.manifest.get_algorithm(self.config)
            state.uploads = Uploads(Slicing(link.manifest), self._algorithm, self._sketch_seed)
            self.budgets.set_limits(compute_aggregator_limits(state.uploads.slicing, state.uploads.bits))
        assert state.uploads is not None
        previous = link.announcement
        link.announcement = order.announcement
        link.membership = order.membership or link.membership
        if order.membership:
            self.transport.known_servers.learn_list(ServerList.from_membership(order.membership))
        # After a change of placement, workers send their slices again.
        if previous and (previous.head, previous.placement) != (order.announcement.head, order.announcement.placement):
            self._grant_round()
        round_number = order.announcement.head.round + 1
        is_resumed = state.announcement and order.announcement.generation != state.announcement.generation
        # A retry must not reuse the slices that made the round fail.
        is_failed = order.announcement.failure and round_number == state.uploads.round and state.uploads.held
        if round_number > state.uploads.round or is_resumed or is_failed:
            committed = round_number - 1, order.announcement.head.attempt
            state.cancel_jobs([key for key in state.jobs if (key.round, key.attempt) != committed])
            state.uploads.open_round(round_number)
            for other in state.links:
                other.clear_receipts()
        # A new incarnation makes the workers of any other leader, who see no change, resend their slices.
        if is_resumed or is_other_run or is_failed:
            self._incarnation = secrets.token_hex(4)
            self._placement = None
            for other in state.links:
                other.set_incarnation(self._incarnation)
        if round_number == state.uploads.round:
            state.announcement = order.announcement
            if (placement := order.announcement.placement).sites:
                if self._placement and self._placement.owners != placement.owners:
                    self._connect_to_owners(placement)
                self._placement = placement
            self.membership_config.membership = link.membership
            state.uploads.discard(order.discarded_tokens)
        state.changed.notify()

    def _connect_to_owners(self, placement: Placement) -> None:
        """Opens the exchange's connections while the workers upload, which takes the handshakes off the commit."""
        for index, owner in enumerate(placement.owners[:MAX_EXCHANGE_COUNT]):
            if owner != self.name and any(names[index] == self.name for names in placement.sites.values()):
                start_task(self.transport.exchange_servers(owner))

    def _grant_round(self) -> None:
        host_indices = self.roster.host_indices
        for worker, budget in self.budgets.items():
            indices = host_indices.get(worker, ()) if isinstance(worker, str) else [worker]
            budget.grant_round(sum(index not in self._state.revoked for index in indices))

    async def _handle_reduce(self, link: LeaderLink, plan: ReducePlan, exchange_lock: asyncio.Lock) -> None:
        try:
            with self._reads.gate.hold_downloads(plan.attempt):
                job = self._start_job(plan, exchange_lock)
                await job.wait_for_aggregate()
            link.add_result(ReduceResult(plan.attempt, job.arrival_seconds))
            if self._algorithm.rule == "audited":
                await self._report_sketch(JobKey(plan.round, plan.attempt, plan.slice_index), job)
        except Exception as error:  # Every error is reported, or the leader would wait for the result.
            if not isinstance(error, PullPushError):
                _logger.exception("cannot reduce slice %d of attempt %s", plan.slice_index, plan.attempt)
            link.add_result(ReduceResult(plan.attempt, error=str(error) or type(error).__name__))

    async def _report_sketch(self, key: JobKey, job: SliceJob) -> None:
        """Every aggregator that holds the slice reports it, so that the leader gets it after the loss of one site."""
        state, uploads = self._state, self._state.uploads
        if uploads and key.slice_index in uploads.slicing.parameter_indices:
            content = await asyncio.to_thread(uploads.measure_aggregate, key.slice_index, job.list_stored_pieces())
            sketch = state.sketches[key] = AggregateSketch(*key, content)
            for link in state.links:
                link.add_sketch(sketch)

    def _start_job(self, plan: ReducePlan, exchange_lock: asyncio.Lock) -> SliceJob:
        state = self._state
        assert state.uploads is not None
        payloads = state.uploads.get_payloads(plan.round, plan.tokens)
        attempts = {key.attempt for key in state.jobs if key.round == plan.round}
        if attempts and plan.attempt not in attempts:  # Workers prefetch the aggregate of every attempt.
            self._grant_round()
        # One earlier attempt stays, so that a deposed leader's plan cannot cancel its successor's.
        earlier = [key for key in state.jobs if (key.round, key.slice_index) == (plan.round, plan.slice_index)]
        state.cancel_jobs(earlier[:-1])
        # Memory use peaks here. A worker that still needs the previous round gets it through the blob cache.
        state.cancel_jobs([key for key in state.jobs if key.round < plan.round])
        parent_residuals = state.get_parent_residuals(plan.slice_index)
        reduction = create_reduction(self._algorithm, state.uploads.slicing, plan, payloads, parent_residuals)
        key = JobKey(plan.round, plan.attempt, plan.slice_index)
        job = state.jobs[key] = SliceJob(self.name, self.transport, reduction, exchange_lock)
        if reduction.residuals:
            state.residuals[key] = reduction.residuals
        state.changed.notify()
        return job

    async def _handle_residual(self, call: Call) -> Bytes:
        """Serves the residual of an aggregate that this aggregator owned, for the next round's owner."""
        if (residuals := self._state.residuals.get(JobKey(*call.parse_blob()))) is None:
            raise RefusedError("not-found", f"{self.name} has no residual of this attempt")
        return residuals.aggregate

    async def _handle_exchange(self, call: Call) -> web.StreamResponse:
        """Receives another aggregator's site sum, if it has one, while streaming the aggregate in the reply."""
        job = await self._state.wait_for_job(key := JobKey(*call.parse_blob()))
        segments = read_pieces(call.request.content, job.allocate_site_sum(call.request.content_length or 0))
        receiving = start_task(job.add_site_sum(call.peer.name, segments))
        try:
            return await self._reads.gate.send_copy(call, key, job)
        finally:
            receiving.cancel()
