"""Keeps a copy of a worker's drift correction on an aggregator, for a replacement on another host."""

import asyncio
import concurrent.futures
import contextlib
from collections.abc import AsyncIterator, Iterator

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import TRANSIENT_ERRORS, LoopThread, gather_all
from pullpush.protocol import routes
from pullpush.protocol.correction_copy import COPY_INTERVAL, get_copy_period
from pullpush.transport.streams import Stream
from pullpush.worker.connection import Connection

_IDLE_SECONDS = 10.0


class CorrectionCopies:
    """Uploads and downloads the copies. No method raises for a lost aggregator: a replacement can relearn instead."""

    def __init__(self, thread: LoopThread, connection: Connection) -> None:
        self._thread = thread
        self._connection = connection
        self._upload: concurrent.futures.Future[None] | None = None
        self._stored_period: int | None = None
        self._failure_count = 0

    def is_upload_due(self, round_number: int) -> bool:
        """Returns True once in each period of COPY_INTERVAL rounds, and again after a failed upload."""
        period = get_copy_period(round_number, self._connection.index)
        return period != self._stored_period and (self._upload is None or self._upload.done())

    def start_upload(self, round_number: int, pieces: list[Bytes]) -> None:
        """Uploads an encoded correction in the background."""
        self._upload = self._thread.submit(self._upload_copy(round_number, pieces))

    def download_copies(self, rounds: range) -> Iterator[Bytes]:
        """Yields the unverified copies of `rounds`, newest first, and those of other sites last."""
        aggregators = self._connection.transport.config.get_servers("aggregator")
        for is_own_site in (True, False):
            names = [server.name for server in aggregators if (server.site == self._connection.site) == is_own_site]
            round_numbers = self._thread.run(gather_all(map(self._fetch_round_number, names)))
            for round_number, name in sorted(zip(round_numbers, names, strict=True), reverse=True):
                if round_number in rounds and (content := self._thread.run(self._fetch_copy(name))) is not None:
                    yield content

    async def _upload_copy(self, round_number: int, pieces: list[Bytes]) -> None:
        async def iterate_pieces() -> AsyncIterator[Bytes]:
            for piece in pieces:
                yield piece

        connection = self._connection
        if (placement := connection.get_placement()) is None:
            return
        names = sorted(set(placement.sites[connection.site]))
        name = names[(connection.index // COPY_INTERVAL + connection.index + self._failure_count) % len(names)]
        body = Stream(sum(map(len, pieces)), iterate_pieces())
        path = routes.STORE_CORRECTION.get_path()
        try:
            async with connection.transport.request(name, path, body, idle_seconds=_IDLE_SECONDS) as response:
                await response.read()
        except TRANSIENT_ERRORS:
            self._failure_count += 1
            # Retries until all aggregators have failed, since a full disk must not cost an upload in every round.
            if self._failure_count % len(names):
                return
        self._stored_period = get_copy_period(round_number, connection.index)

    async def _fetch_round_number(self, name: str) -> int:
        """Returns the round of the aggregator's copy, or 0 if it has none or does not answer."""
        with contextlib.suppress(*TRANSIENT_ERRORS, TimeoutError):
            async with asyncio.timeout(_IDLE_SECONDS):
                headers = {"Connection": "close"}
                return await self._connection.transport.call(name, routes.CORRECTION_ROUND, None, headers=headers)
        return 0

    async def _fetch_copy(self, name: str) -> Bytes | None:
        with contextlib.suppress(*TRANSIENT_ERRORS):
            path = routes.CORRECTION.get_path()
            return await self._connection.transport.fetch(name, path, idle_seconds=_IDLE_SECONDS)
        return None
