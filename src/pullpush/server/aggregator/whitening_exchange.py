"""Brings each slice's sampled uploads to one aggregator, and the whitening that it fits to the others.

All of it happens while the workers train, and no round waits for it.
"""

import asyncio
import logging
from collections.abc import Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.algorithm.rules import create_rule
from pullpush.algorithm.slice_sketcher import ACTIVATION_DELAY, SliceSketcher
from pullpush.concurrency import start_task
from pullpush.errors import UnavailableError
from pullpush.protocol import routes
from pullpush.protocol.messages import Announcement, Placement, WhiteningMessage
from pullpush.server.aggregator.state import AggregatorState
from pullpush.server.aggregator.uploads import Uploads
from pullpush.transport.service import Call, Service

_EXCHANGE_TIMEOUT_SECONDS = 30.0
_logger = logging.getLogger(__name__)
_fit_executor = ThreadPoolExecutor(1)  # A fit takes seconds, and must leave the other cores to the rounds.


def select_fitter(placement: Placement, slice_index: int) -> str:
    """Returns the aggregator that fits a slice's whitening. Unlike the owner, it does not move with link speeds."""
    site_aggregators = list(placement.sites.values())
    return site_aggregators[slice_index % len(site_aggregators)][slice_index]


class WhiteningExchange:
    """After each commit, an aggregator sends its samples to the fitter, and the newer whitening of the two spreads."""

    def __init__(self, service: Service, state: AggregatorState) -> None:
        self._service = service
        self._state = state
        self._fitter_first_rounds: dict[int, int] = {}
        """By slice: `first_round` of the fitter's last reply."""
        self._tasks: dict[tuple[str, int], asyncio.Task[None]] = {}
        service.add_message_route(routes.WHITENING, self._handle_whitening)

    def finish_round(self, uploads: Uploads, announcement: Announcement) -> None:
        """Starts the exchanges. Call it when `announcement` opens a round, before `uploads` drops the previous one."""
        config = self._service.config
        placement = announcement.placement
        if announcement.head.is_final or not create_rule(config.algorithm).needs_whitening(config.worker_count):
            return
        for index, sketcher in enumerate(uploads.sketchers):
            if any(names[index] == self._service.name for names in placement.sites.values()):
                workers = sketcher.select_sampled_workers(uploads.round, config.worker_count) if uploads.held else []
                # Copies, because the next round reuses the allocations.
                payloads = [held.payload.copy() for worker in workers if (held := uploads.held.get((worker, index)))]
                exchange = self._exchange_with_fitter(select_fitter(placement, index), index, sketcher, payloads)
                self._start_unless_running(("exchange", index), exchange)

    def _start_unless_running(self, key: tuple[str, int], coroutine: Coroutine[Any, Any, None]) -> None:
        """Drops the work if the previous one is still running, so that a slow peer or fit builds no queue."""
        if key in self._tasks and not self._tasks[key].done():
            coroutine.close()
        else:
            self._tasks[key] = start_task(coroutine)

    async def _exchange_with_fitter(
        self, fitter: str, index: int, sketcher: SliceSketcher, payloads: list[Bytes]
    ) -> None:
        samples = [await asyncio.to_thread(sketcher.compress_sample, payload) for payload in payloads]
        if fitter == self._service.name:
            self._add_samples(index, sketcher, samples)
            return
        request = _create_message(index, sketcher, self._fitter_first_rounds.get(index, sketcher.first_round), samples)
        async with asyncio.timeout(_EXCHANGE_TIMEOUT_SECONDS):
            reply = await self._service.transport.call(fitter, routes.WHITENING, request)
        self._fitter_first_rounds[index] = reply.first_round
        await self._adopt_whitening(sketcher, reply)

    async def _handle_whitening(self, call: Call, request: WhiteningMessage) -> WhiteningMessage:
        uploads = self._state.uploads
        if uploads is None or request.slice_index not in uploads.slicing.parameter_indices:
            raise UnavailableError(f"no leader has opened a round with slice {request.slice_index}")
        sketcher = uploads.sketchers[request.slice_index]
        samples = [np.frombuffer(sample, np.uint8).copy() for sample in request.samples]
        self._add_samples(request.slice_index, sketcher, samples)
        await self._adopt_whitening(sketcher, request)
        return _create_message(request.slice_index, sketcher, request.first_round, [])

    def _add_samples(self, index: int, sketcher: SliceSketcher, samples: list[Bytes]) -> None:
        if window := sketcher.add_samples(samples):
            self._start_unless_running(("fit", index), self._fit_whitening(index, sketcher, window))

    async def _fit_whitening(self, index: int, sketcher: SliceSketcher, window: list[Bytes]) -> None:
        encoded = await asyncio.get_running_loop().run_in_executor(_fit_executor, sketcher.fit_whitening, window)
        whitened = await asyncio.to_thread(sketcher.create_sketcher, encoded)
        sketcher.set_whitening(encoded, whitened, self._get_open_round() + ACTIVATION_DELAY)
        _logger.info("fitted a whitening of slice %d, which applies from round %d", index, sketcher.first_round)

    async def _adopt_whitening(self, sketcher: SliceSketcher, message: WhiteningMessage) -> None:
        # A later first_round is from before the operator resumed the run at an earlier round, and would block new fits.
        max_first_round = self._get_open_round() + 1 + ACTIVATION_DELAY
        if message.whitening and sketcher.first_round < message.first_round <= max_first_round:
            whitened = await asyncio.to_thread(sketcher.create_sketcher, message.whitening)
            sketcher.set_whitening(message.whitening, whitened, message.first_round)
            if (uploads := self._state.uploads) and not uploads.held:
                sketcher.open_round(uploads.round)

    def _get_open_round(self) -> int:
        assert self._state.uploads is not None
        return self._state.uploads.round


def _create_message(
    index: int, sketcher: SliceSketcher, peer_first_round: int, samples: list[Bytes]
) -> WhiteningMessage:
    whitening = sketcher.encoded_whitening if sketcher.first_round > peer_first_round else b""
    return WhiteningMessage(index, sketcher.first_round, whitening, [sample.tobytes() for sample in samples])
