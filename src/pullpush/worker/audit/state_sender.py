"""Sends stored states to the auditors that the leader names. It runs on the worker's event loop."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator
from typing import BinaryIO

import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import RETRY_SECONDS, TRANSIENT_ERRORS, start_task
from pullpush.protocol import routes
from pullpush.protocol.audit import StateRequest
from pullpush.transport.credentials import Identity
from pullpush.transport.streams import Stream
from pullpush.worker.audit.state_file import read_safetensors_pieces
from pullpush.worker.audit.state_store import StateStore
from pullpush.worker.connection import Connection

_MAX_RETRY_SECONDS = 2.0


async def serve_state_requests(connection: Connection, store: StateStore) -> None:
    """Answers each announced request once, and retries for as long as it is announced. Never returns."""
    tasks: dict[StateRequest, asyncio.Task[None]] = {}
    while True:
        order = connection.announcement and connection.announcement.audit
        requests = set(order.requests if order else ())
        for request in tasks.keys() - requests:
            tasks.pop(request).cancel()
        tasks |= {request: start_task(_send_state(connection, store, request)) for request in requests - tasks.keys()}
        await connection.changed.wait()


async def _send_state(connection: Connection, store: StateStore, request: StateRequest) -> None:
    """Sends a stored state. An empty body tells the auditor that the state is missing, so it need not wait."""
    name = Identity("auditor", request.auditor).dns_name
    connection.transport.auditor_addresses[name] = request.host, request.port
    path = routes.STORE_STATE.get_path(request.audit_id, request.round)
    retry_seconds = RETRY_SECONDS
    while True:
        with contextlib.suppress(OSError, *TRANSIENT_ERRORS), contextlib.ExitStack() as stack:
            body: bytes | Stream = b""
            for stored in store.list_states():
                if stored.round == request.round:
                    file = stack.enter_context(stored.path.open("rb"))
                    body = Stream(os.fstat(file.fileno()).st_size, _read_pieces(file))
            async with connection.transport.request(name, path, body, headers={"Connection": "close"}):
                return
        await asyncio.sleep(retry_seconds)
        retry_seconds = min(2 * retry_seconds, _MAX_RETRY_SECONDS)


async def _read_pieces(file: BinaryIO) -> AsyncIterator[Bytes]:
    pieces = read_safetensors_pieces(file)
    while piece := await asyncio.to_thread(next, pieces, b""):
        yield np.frombuffer(piece, np.uint8)
