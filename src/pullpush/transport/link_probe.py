"""Measures the link to a server. journal/operator-walkthrough.md has the options that were tried."""

import time

import numpy as np

from pullpush.concurrency import gather_all
from pullpush.protocol import routes
from pullpush.protocol.messages import LinkMeasurement
from pullpush.transport.client import Transport

_STREAM_COUNT = 4
_STREAM_SIZES = (2**16, 2**18, 2**20, 2**22, 2**24)
_TARGET_SECONDS = 1.0
_REPEAT_LIMIT_SECONDS = 2.0
_ROUND_TRIP_COUNT = 3


async def measure_link(transport: Transport, server: str) -> LinkMeasurement:
    """Sends growing payloads on several connections, so that slow start is over when the last one gives the rate."""

    async def time_transfer(size: int, stream_count: int = _STREAM_COUNT) -> float:
        started_at = time.monotonic()
        payload = np.zeros(size, np.uint8)
        await gather_all(
            transport.fetch(server, routes.PROBE.get_path(), payload, idle_seconds=60) for _ in range(stream_count)
        )
        return time.monotonic() - started_at

    await time_transfer(0)  # The handshakes.
    round_trip_seconds = min([await time_transfer(0, stream_count=1) for _ in range(_ROUND_TRIP_COUNT)])
    for size in _STREAM_SIZES:
        seconds = await time_transfer(size)
        if seconds > _TARGET_SECONDS + round_trip_seconds:
            break
    # The first transfer of a size still grows the congestion window and the socket buffers.
    if seconds < _REPEAT_LIMIT_SECONDS:
        seconds = min(seconds, await time_transfer(size), await time_transfer(size))
    # The lower bound covers a round trip that was measured during a delay.
    transfer_seconds = max(seconds - round_trip_seconds, seconds / 2)
    return LinkMeasurement(_STREAM_COUNT * size / transfer_seconds, round_trip_seconds)
