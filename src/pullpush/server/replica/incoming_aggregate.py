"""Receives an attempt's aggregate, and derives the model from each segment meanwhile."""

import asyncio

import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import Signal, gather_all, race, start_task
from pullpush.errors import IntegrityError
from pullpush.protocol import routes
from pullpush.protocol.messages import PrepareRequest
from pullpush.server.replica.chain import Chain
from pullpush.transport.client import Transport
from pullpush.transport.streams import read_pieces

MAX_FETCH_COUNT = 16
"""Per aggregator. With a connection per slice, the handshakes can outlast their timeout at every retry."""
_VIEWS_PER_SEGMENT = 2  # Its scales and its codes.


async def receive_aggregate(transport: Transport, chain: Chain, request: PrepareRequest) -> list[Bytes]:
    """Returns the slices, for `chain.prepare_candidate`. A stalled download does not hold the chain's lock."""
    slicing = chain.slicing
    payloads: list[Bytes] = [np.empty(slicing.get_aggregate_size(index), np.uint8) for index in slicing.indices]
    view_counts = [0] * len(payloads)
    changed = Signal()
    slots = {name: asyncio.Semaphore(MAX_FETCH_COUNT) for name in request.aggregators}

    async def fetch_slice(index: int) -> None:
        name, payload = request.aggregators[index], payloads[index]
        path = routes.CANDIDATE.get_path(request.parent.round + 1, request.attempt, index)
        async with slots[name], transport.request(name, path) as response:
            if response.content_length != len(payload):
                raise IntegrityError(f"{path} from {name} has {response.content_length} bytes, expected {len(payload)}")
            async for _ in read_pieces(response.content, slicing.order_by_segment(index, payload)):
                view_counts[index] += 1
                changed.notify()

    def count_segments() -> list[int]:
        return [view_counts[index] // _VIEWS_PER_SEGMENT for index in slicing.parameter_indices]

    async def derive_under_lock(segment_counts: list[int]) -> None:
        async with chain.lock:
            await chain.derive_segments(request, payloads, segment_counts)

    async def derive_segments() -> object:
        segment_counts = count_segments()
        while True:
            while segment_counts == count_segments():
                await changed.wait()
            segment_counts = count_segments()
            await asyncio.shield(start_task(derive_under_lock(segment_counts)))

    await race(gather_all(map(fetch_slice, slicing.indices)), derive_segments())
    return payloads
