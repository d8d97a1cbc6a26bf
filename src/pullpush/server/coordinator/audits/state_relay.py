"""Passes a state through the leader, for a worker that cannot reach its auditor. The leader stores none of it.

Both open their connections to the leader, so the state uses only links that the run needs anyway.
"""

import asyncio
from collections.abc import AsyncIterator
from dataclasses import dataclass, field

import aiohttp
import numpy as np
from aiohttp import web

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import Signal
from pullpush.errors import UnavailableError
from pullpush.transport.service import Call
from pullpush.transport.streams import Stream

_PAIRING_SECONDS = 10.0
"""How long an upload waits for the auditor's request."""
_REFUND_FACTOR = 2
"""The worker's budget is charged for the state's bytes, and for each read and each TLS record."""


@dataclass
class _Upload:
    call: Call
    is_complete: bool = False
    has_ended: asyncio.Event = field(default_factory=asyncio.Event)

    async def read_pieces(self) -> AsyncIterator[Bytes]:
        """Yields the body. Only the bytes that the auditor takes are free for the worker."""
        try:
            while data := await self.call.request.content.readany():
                yield np.frombuffer(data, np.uint8)
                self.call.budget.refund("received bytes", _REFUND_FACTOR * len(data))
        except (OSError, aiohttp.ClientError, aiohttp.http.HttpProcessingError) as error:
            raise UnavailableError(f"the worker's upload broke off: {error}") from None


class StateRelay:
    """Pairs each worker's upload with its auditor's request. The caller has authorized both for the audit."""

    def __init__(self) -> None:
        self._requests: dict[int, asyncio.Future[_Upload]] = {}
        """By audit id."""
        self._changed = Signal()

    async def serve_auditor(self, audit_id: int, call: Call) -> web.StreamResponse:
        """Answers with the body of the worker's next upload."""
        request = self._requests[audit_id] = asyncio.get_running_loop().create_future()
        self._changed.notify()
        try:
            upload = await request
            response = await call.send_payload(Stream(upload.call.request.content_length or 0, upload.read_pieces()))
            upload.is_complete = True
            return response
        finally:
            if self._requests.get(audit_id) is request:
                del self._requests[audit_id]
            if request.done() and not request.cancelled():
                request.result().has_ended.set()

    async def serve_worker(self, audit_id: int, call: Call) -> bool:
        """Returns once the body has been sent on. Raises UnavailableError if the auditor has not taken all of it."""
        await self._changed.wait_until(lambda: audit_id in self._requests, _PAIRING_SECONDS)
        if (request := self._requests.pop(audit_id, None)) and not request.done():
            request.set_result(upload := _Upload(call))
            await upload.has_ended.wait()
            if upload.is_complete:
                return True
        raise UnavailableError("the auditor has not taken the state")
