"""The admission of a worker's fetches."""

import asyncio
import contextlib

from pullpush.errors import UnavailableError
from pullpush.shuffle.link_limiter import LinkLimiter


async def transfer_bytes(limiter, site, error=None):
    with contextlib.suppress(UnavailableError):
        async with limiter.admit_transfer(site, 1000):
            if error:
                raise error


def test_exhausted_link_delays_no_other_and_failures_are_refunded():
    async def transfer_batches():
        limiter = LinkLimiter(bytes_per_second=1)
        queued = [asyncio.create_task(transfer_bytes(limiter, "a")) for _ in range(10)]
        await asyncio.wait(queued[:2])
        for error in (*[UnavailableError()] * 10, None):
            await asyncio.wait_for(transfer_bytes(limiter, "b", error), 60)
        assert sum(task.done() for task in queued) == 2

    asyncio.run(transfer_batches())
