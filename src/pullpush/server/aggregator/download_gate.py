"""Gives an aggregator's link to the transfers that a commit waits for. See journal/transfer-order.md."""

import contextlib
import time
from collections import Counter
from collections.abc import Iterator

from aiohttp import web

from pullpush.concurrency import Signal
from pullpush.server.aggregator.slice_job import SliceJob
from pullpush.server.aggregator.state import JobKey
from pullpush.transport.service import Call
from pullpush.transport.sockets import wait_until_sent

MAX_HOLD_SECONDS = 2.0
"""The longest hold, from a job's start. A longer exchange is limited by another link, and downloads should overlap it.
"""


class DownloadGate:
    """Holds the workers' downloads of an attempt until its exchanges are done, and the servers' copies have left.

    TCP shares a link equally, so a copy for a server would otherwise take as long as all downloads together.
    """

    def __init__(self) -> None:
        self._transfer_counts = Counter[str]()
        self._changed = Signal()

    @contextlib.contextmanager
    def hold_downloads(self, attempt: str) -> Iterator[None]:
        """Holds the downloads of `attempt` during a transfer between servers."""
        self._transfer_counts[attempt] += 1
        try:
            yield
        finally:
            self._transfer_counts -= Counter([attempt])
            if attempt not in self._transfer_counts:
                self._changed.notify()

    async def send_copy(self, call: Call, key: JobKey, job: SliceJob) -> web.StreamResponse:
        """Sends the aggregate of `job` to an aggregator or a replica."""
        with self.hold_downloads(key.attempt):
            response = await call.send_payload(await job.open_aggregate())
            await wait_until_sent(call.connection, job.started_at + MAX_HOLD_SECONDS)
            return response

    async def wait_for_servers(self, key: JobKey, job: SliceJob) -> None:
        """Returns once a worker may download the aggregate of `job`."""
        timeout_seconds = job.started_at + MAX_HOLD_SECONDS - time.monotonic()
        await self._changed.wait_until(lambda: key.attempt not in self._transfer_counts, timeout_seconds)
