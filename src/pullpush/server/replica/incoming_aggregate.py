"""Receives an attempt's aggregate."""

import asyncio

import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import gather_all
from pullpush.protocol import routes
from pullpush.protocol.messages import PrepareRequest
from pullpush.storage.model_state import Slicing
from pullpush.transport.client import Transport

MAX_FETCH_COUNT = 16
"""The most concurrent fetches per aggregator. With a connection per slice, handshakes can time out on every retry."""


async def receive_aggregate(transport: Transport, slicing: Slicing, request: PrepareRequest) -> list[Bytes]:
    """Returns the slices, for `Chain.prepare_candidate`."""
    slots = {name: asyncio.Semaphore(MAX_FETCH_COUNT) for name in request.aggregators}

    async def fetch_slice(index: int) -> Bytes:
        name, payload = request.aggregators[index], np.empty(slicing.get_aggregate_size(index), np.uint8)
        path = routes.CANDIDATE.get_path(request.parent.round + 1, request.attempt, index)
        async with slots[name]:
            await transport.fetch_into(name, path, slicing.order_by_segment(index, payload))
        return payload

    return await gather_all(map(fetch_slice, slicing.indices))
