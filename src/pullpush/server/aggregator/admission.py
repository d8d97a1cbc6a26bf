"""The request in which a worker uploads a slice, and the checks that it must pass."""

import asyncio

import msgspec
import numpy as np

from pullpush.errors import RefusedError, UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.audit import ReplayClaim
from pullpush.protocol.messages import (
    ContributionHeader,
    Refusal,
)
from pullpush.server.aggregator.state import AggregatorState
from pullpush.server.aggregator.upload_window import UploadWindow
from pullpush.server.aggregator.uploads import Uploads
from pullpush.transport.client import CONTRIBUTION_HEADER
from pullpush.transport.service import Call, Service


def _check_claim(claim: ReplayClaim | None, tensor_count: int) -> None:
    if claim is None or len(claim.rate_sums) != 4 * tensor_count:
        raise RefusedError("wrong-size", f"an audited run needs a replay claim with {tensor_count} rate_sums")
    rate_sums = np.frombuffer(claim.rate_sums, "<f4")
    if not (np.isfinite(rate_sums).all() and (rate_sums >= 0).all()):
        raise RefusedError("non-finite", "rate_sums has a negative or non-finite value")


class Admission:
    """Accepts only slices of the open round that start from its parent, and reports each outcome to the leaders."""

    def __init__(self, service: Service, state: AggregatorState) -> None:
        self._service = service
        self._state = state
        self._window = UploadWindow()
        service.add_route(routes.CONTRIBUTE, self._handle_contribute)

    async def _handle_contribute(self, call: Call) -> float:
        worker, host = call.parse_worker_index(), self._service.get_host(call)
        (index,) = msgspec.convert(call.arguments, tuple[int], strict=False)
        try:
            header = msgspec.json.decode(call.request.headers.get(CONTRIBUTION_HEADER, ""), type=ContributionHeader)
            self._service.get_worker_index(call, self._state.revoked)
            await self._state.wait_for_order(lambda: self._is_routed_here(worker, index, header))
            # A leader's order may have given the index to another host during the wait.
            self._service.get_worker_index(call, self._state.revoked)
            uploads = self._check_contribution(worker, index, header, call.request.content_length)
            upload = uploads.receive(worker, index, header, call.request.content, host)
            receipt = await self._window.measure_upload(upload, call.request.content_length or 0)
        except RefusedError as error:
            hosts = self._service.roster.hosts
            # A host must not be able to record refusals for another host's index.
            if hosts[worker] == host if worker < len(hosts) else not call.peer.is_host:
                self._report_refusal(Refusal(worker, index, header.round, error.reason))
            raise
        except (asyncio.CancelledError, ConnectionError):  # The worker closed the connection.
            if not call.request.content.is_eof() and not self._state.is_committed(header.round):
                self._report_refusal(Refusal(worker, index, header.round, "truncated"))
            raise
        if receipt:
            for link in self._state.links:
                link.add_receipt(receipt)
        return self._window.seconds

    def _report_refusal(self, refusal: Refusal) -> None:
        if self._state.uploads and refusal.slice_index in self._state.uploads.slicing.indices:
            for link in self._state.links:
                link.add_refusal(refusal)

    def _is_routed_here(self, worker: int, index: int, header: ContributionHeader) -> bool:
        """Returns False while a leader's order that is still in transit could change the answer to this upload."""
        uploads = self._state.uploads
        if uploads is None:
            return False
        if index not in uploads.slicing.indices:
            return True
        if header.round != uploads.round:
            return header.round != uploads.round + 1
        site = self._service.config.worker_sites[worker]
        announcements = [self._state.announcement, *(link.announcement for link in self._state.links)]
        placements = [announcement.placement for announcement in announcements if announcement]
        return any(
            site in placement.sites and placement.get_upload_target(site, index) == self._service.name
            for placement in placements
        )

    def _check_contribution(self, worker: int, index: int, header: ContributionHeader, size: int | None) -> Uploads:
        config = self._service.config
        uploads = self._state.uploads
        announcement = self._state.announcement
        if uploads is None or announcement is None:
            raise UnavailableError("no leader has opened a round yet")
        if header.run_id != uploads.slicing.manifest.run_id:
            raise RefusedError("wrong-run", f"this is run {uploads.slicing.manifest.run_id}")
        if header.round < uploads.round or announcement.head.is_final:
            raise RefusedError("late", f"round {announcement.head.round} is already committed")
        if header.round > uploads.round:
            raise RefusedError("early", f"the open round is {uploads.round}, not {header.round}")
        if header.parent_hash != announcement.head.model_hash:
            raise RefusedError("wrong-parent", f"round {uploads.round} starts from {announcement.head.model_hash}")
        # A held slice still counts after `min_local_steps` is raised, so its retry must not be refused.
        is_repeat = (held := uploads.held.get((worker, index))) is not None and held.receipt.header == header
        if not is_repeat and not config.min_local_steps <= header.steps <= config.run.local_steps:
            limits = f"{config.min_local_steps} to {config.run.local_steps}"
            raise RefusedError("wrong-steps", f"a contribution has {limits} steps, not {header.steps}")
        if config.algorithm.rule == "audited":
            _check_claim(header.replay, int(uploads.slicing.layout.block_tensors[-1]) + 1)
        if index not in uploads.slicing.indices:
            raise RefusedError("wrong-size", f"the model has no slice {index}")
        if size != (expected := uploads.slicing.get_payload_size(index, uploads.bits)):
            raise RefusedError("wrong-size", f"slice {index} has {expected} bytes, not {size}")
        if not self._is_routed_here(worker, index, header):
            raise RefusedError("misrouted", f"slice {index} of this site is placed on another aggregator")
        return uploads
