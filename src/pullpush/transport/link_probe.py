"""Measures the rate of the link to a server. journal/operator-walkthrough.md has the options that were tried."""

import time

import numpy as np

from pullpush.concurrency import gather_all
from pullpush.protocol import routes
from pullpush.transport.client import Transport

_STREAM_COUNT = 4
_STREAM_SIZES = (2**16, 2**18, 2**20, 2**22, 2**24)
_TARGET_SECONDS = 1.0


async def measure_link_rate(transport: Transport, server: str) -> float:
    """Returns bytes per second. Sends growing payloads on several connections, so that slow start is over."""

    async def time_transfer(size: int) -> float:
        started_at = time.monotonic()
        payload = np.zeros(size, np.uint8)
        await gather_all(
            transport.fetch(server, routes.PROBE.get_path(), payload, idle_seconds=60) for _ in range(_STREAM_COUNT)
        )
        return time.monotonic() - started_at

    await time_transfer(0)  # Opens the connections, so that the handshakes are not timed.
    rate = 0.0
    for size in _STREAM_SIZES:
        seconds = await time_transfer(size)
        rate = max(rate, _STREAM_COUNT * size / seconds)
        if seconds > _TARGET_SECONDS:
            break
    return rate
