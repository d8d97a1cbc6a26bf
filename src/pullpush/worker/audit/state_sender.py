"""Sends stored states to the auditors that the leader names. It runs on the worker's event loop."""

import asyncio
import contextlib
import os
import time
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
_CONNECT_SECONDS = 1.5
"""The timeout for a connection to the auditor. The transport's own grows beyond the timeout of a state."""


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
    """Sends a stored state to the auditor, or through the leader if that keeps failing."""
    name = Identity("auditor", request.auditor).dns_name
    connection.transport.auditor_addresses[name] = request.host, request.port
    retry_seconds, started_at = RETRY_SECONDS, time.monotonic()
    while True:
        with contextlib.suppress(OSError, *TRANSIENT_ERRORS):
            return await _upload_state(connection, store, request, name, routes.STORE_STATE)
        if time.monotonic() >= started_at + _CONNECT_SECONDS:  # At first, the auditor may not have its task yet.
            with contextlib.suppress(OSError, *TRANSIENT_ERRORS):
                return await _upload_state(connection, store, request, connection.leader_name, routes.RELAY_STATE)
        await asyncio.sleep(retry_seconds)
        retry_seconds = min(2 * retry_seconds, _MAX_RETRY_SECONDS)


async def _upload_state(
    connection: Connection, store: StateStore, request: StateRequest, server: str, route: routes.Route
) -> None:
    """Makes one attempt. An empty body tells the auditor that the state is missing, so it need not wait."""

    async def read_pieces(file: BinaryIO) -> AsyncIterator[Bytes]:
        if not timeout.expired():
            timeout.reschedule(None)
        pieces = read_safetensors_pieces(file)
        while piece := await asyncio.to_thread(next, pieces, b""):
            yield np.frombuffer(piece, np.uint8)

    path = route.get_path(request.audit_id, request.round)
    async with asyncio.timeout(_CONNECT_SECONDS if route is routes.STORE_STATE else None) as timeout:
        with contextlib.ExitStack() as stack:
            body: bytes | Stream = b""
            for stored in store.list_states():
                if stored.round == request.round:
                    file = stack.enter_context(stored.open_file())
                    body = Stream(file.seek(0, os.SEEK_END), read_pieces(file))
            async with connection.transport.request(server, path, body, headers={"Connection": "close"}):
                return
