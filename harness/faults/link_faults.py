"""A slow link and cut links, which a forked process simulates for itself, so that a test needs no namespaces."""

import asyncio
import contextlib
import ctypes
import time

from aiohttp import StreamReader
from aiohttp.http_writer import StreamWriter

from pullpush.errors import UnavailableError
from pullpush.transport.client import CONNECT_TIMEOUT_SECONDS, Transport
from pullpush.transport.tls import TlsConnection

_SLOW_READ_SIZE = 4096
_SMALL_MESSAGE_SIZE = 1024
"""Such a body is not queued, as TCP would not make it wait for all earlier transfers of other connections."""


class LinkControl(ctypes.Structure):
    """Shared memory through which the test steers the links of one process."""

    _fields_ = (
        ("bytes_per_second", ctypes.c_double),  # In each direction; 0 for no limit.
        ("cut_names", ctypes.c_char * 256),  # The servers that it cannot call, with spaces between them.
        ("is_cut_silent", ctypes.c_bool),
    )


class _Queue:
    """One direction of the link, which all connections share."""

    def __init__(self, control):
        self._control = control
        self._busy_until = 0.0

    def add_bytes(self, byte_count):
        """Returns the seconds until they have passed."""
        if not (rate := self._control.bytes_per_second):
            self._busy_until = 0.0
            return 0.0
        self._busy_until = max(self._busy_until, time.monotonic()) + byte_count / rate
        return self._busy_until - time.monotonic()


def install_link_faults(control):
    """Makes this process follow `control`. The rate applies to the bodies of requests and replies."""
    sockets, bodies, writes = _Queue(control), _Queue(control), _Queue(control)
    get_buffer, buffer_updated = TlsConnection.get_buffer, TlsConnection.buffer_updated
    read_chunk, write, request = StreamReader.readchunk, StreamWriter.write, Transport.request

    def get_small_buffer(connection, size_hint):
        return get_buffer(connection, size_hint)[: _SLOW_READ_SIZE if control.bytes_per_second else None]

    def receive_slowly(connection, byte_count):
        buffer_updated(connection, byte_count)
        if (seconds := sockets.add_bytes(byte_count)) and byte_count == _SLOW_READ_SIZE:
            connection.pause_reading("slow link")
            asyncio.get_running_loop().call_later(seconds, connection.resume_reading, "slow link")

    async def read_slowly(reader):
        chunk = await read_chunk(reader)
        if len(chunk[0]) > _SMALL_MESSAGE_SIZE and (seconds := bodies.add_bytes(len(chunk[0]))):
            await asyncio.sleep(seconds)
        return chunk

    async def write_slowly(writer, chunk, **options):
        if len(chunk) > _SLOW_READ_SIZE and (seconds := writes.add_bytes(len(chunk))):
            await asyncio.sleep(seconds)
        await write(writer, chunk, **options)

    @contextlib.asynccontextmanager
    async def request_unless_cut(transport, server, *arguments, **options):
        if server in control.cut_names.decode().split():
            await asyncio.sleep(CONNECT_TIMEOUT_SECONDS if control.is_cut_silent else 0)
            raise UnavailableError(f"{server} is unreachable: the link is cut")
        async with request(transport, server, *arguments, **options) as response:
            yield response

    TlsConnection.get_buffer, TlsConnection.buffer_updated = get_small_buffer, receive_slowly
    StreamReader.readchunk, StreamWriter.write, Transport.request = read_slowly, write_slowly, request_unless_cut
