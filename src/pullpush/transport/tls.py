"""The server side of TLS, on `ssl.SSLObject`. See journal/aggregator-memory.md.

The event loops' own TLS layers keep large buffers for each connection, and hide what a peer sends below them.
"""

import asyncio
import contextlib
import ssl
from collections.abc import Callable, Iterable
from typing import Any, cast

from pullpush.transport.handshakes import HandshakeQueue, HandshakeStep

HANDSHAKE_TIMEOUT_SECONDS = 60.0
READ_SIZE = 64 * 1024
_MAX_RECORD_SIZE = 16 * 1024
_WRITE_SIZE = 32 * 1024  # A memory BIO never shrinks, so it is drained after this many bytes.
_read_buffer = memoryview(bytearray(READ_SIZE))  # Each read is consumed before the next, so connections share it.


class TlsConnection(asyncio.BufferedProtocol, asyncio.Transport):
    """The protocol of a socket, and the transport of the application protocol that starts after the handshake."""

    def __init__(
        self, context: ssl.SSLContext, create_application: Callable[[], asyncio.Protocol], handshakes: HandshakeQueue
    ) -> None:
        super().__init__()
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self._create_application = create_application
        self._application: asyncio.Protocol | None = None
        self._handshakes = handshakes
        self._has_started_handshake = False
        self._deferred_data: list[bytes] | None = None
        """Data that arrived while a handshake step is queued or running. That step then owns `_tls` and its buffers."""
        self._pause_reasons: set[str] = set()
        self._read_size = READ_SIZE

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._socket = cast(asyncio.Transport, transport)
        self._handshake_timer = asyncio.get_running_loop().call_later(HANDSHAKE_TIMEOUT_SECONDS, self.abort)

    def connection_lost(self, error: Exception | None) -> None:
        self._handshake_timer.cancel()
        if application := self._application:
            self._application = None
            application.connection_lost(error)

    def get_buffer(self, size_hint: int) -> memoryview:
        return _read_buffer[: self._read_size]

    def buffer_updated(self, byte_count: int) -> None:
        if self._deferred_data is not None:
            self._deferred_data.append(bytes(_read_buffer[:byte_count]))
            self.pause_reading("handshake")
            return
        self._incoming.write(_read_buffer[:byte_count])
        if self._application is None:
            self._queue_handshake_step()
        else:
            self._process_incoming()

    def pause_writing(self) -> None:
        if self._application:
            self._application.pause_writing()

    def resume_writing(self) -> None:
        if self._application:
            self._application.resume_writing()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self.is_closing():
            return
        plaintext = memoryview(data).cast("B")
        ciphertexts = []
        for offset in range(0, len(plaintext), _WRITE_SIZE):
            self._tls.write(plaintext[offset : offset + _WRITE_SIZE])
            ciphertexts.append(self._outgoing.read())
        self._socket.writelines(ciphertexts)

    def writelines(self, pieces: Iterable[bytes | bytearray | memoryview]) -> None:
        for piece in pieces:
            self.write(piece)

    def close(self) -> None:
        with contextlib.suppress(ssl.SSLError):  # Queues close_notify, and raises because the peer's is missing.
            self._tls.unwrap()
        self._flush_outgoing()
        self._socket.close()

    def abort(self) -> None:
        self._socket.abort()

    def is_closing(self) -> bool:
        return self._socket.is_closing()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._tls.context if name == "sslcontext" else self._socket.get_extra_info(name, default)

    def pause_reading(self, reason: str = "application") -> None:
        """Stops reading until every `reason` has been passed to `resume_reading`."""
        if not self._pause_reasons and not self.is_closing():
            self._socket.pause_reading()
        self._pause_reasons.add(reason)

    def resume_reading(self, reason: str = "application") -> None:
        """Withdraws one reason that was passed to `pause_reading`."""
        if self._pause_reasons == {reason} and not self.is_closing():
            self._socket.resume_reading()
            asyncio.get_running_loop().call_soon(self._process_incoming)
        self._pause_reasons.discard(reason)

    def _start_application(self) -> None:
        """Called once, when the peer is authenticated."""
        self._handshake_timer.cancel()
        self._application = self._create_application()
        self._application.connection_made(self)

    def _deliver_records(self, records: list[bytes]) -> None:
        """Called with the plaintext of the TLS records that one read completed."""
        assert self._application is not None
        self._application.data_received(b"".join(records))

    def _queue_handshake_step(self) -> None:
        self._deferred_data = []
        step = HandshakeStep(self._tls.do_handshake, self._finish_handshake_step, self.is_closing)
        self._handshakes.add_step(step, is_first=not self._has_started_handshake)
        self._has_started_handshake = True

    def _finish_handshake_step(self, step: asyncio.Future[None]) -> None:
        error = step.exception()
        deferred_data = b"".join(self._deferred_data or [])
        self._deferred_data = None
        if self.is_closing():
            return
        self._flush_outgoing()
        self._incoming.write(deferred_data)
        if error and not isinstance(error, ssl.SSLWantReadError):
            self.close()
            return
        if not error:
            try:
                self._start_application()
            except Exception:
                self.abort()
                raise
            self._process_incoming()
        elif deferred_data:
            self._queue_handshake_step()
        self.resume_reading("handshake")

    def _process_incoming(self) -> None:
        if self.is_closing() or self._application is None:
            return
        records = []
        has_ended = False
        try:
            while not self._pause_reasons and not has_ended:
                records.append(self._tls.read(_MAX_RECORD_SIZE))
                has_ended = not records[-1]
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError:
            has_ended = True
        self._flush_outgoing()
        if any(records):
            self._deliver_records(records)
        if has_ended:
            self.close()

    def _flush_outgoing(self) -> None:
        if self._outgoing.pending and not self.is_closing():
            self._socket.write(self._outgoing.read())
