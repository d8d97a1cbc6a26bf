"""A small HTTPS server with which a member answers on one of etcd's ports while etcd is stopped."""

import contextlib
import http.server
import socketserver
import threading
from collections.abc import Iterator
from http import HTTPStatus
from typing import Self

import msgspec

from pullpush.config import Config, ServerSpec
from pullpush.launcher.etcd.gateway import TIMEOUT_SECONDS
from pullpush.transport.credentials import Identity, create_tls_context
from pullpush.transport.sockets import create_listener

_SHUTDOWN_POLL_SECONDS = 0.02


class JsonHandler(http.server.BaseHTTPRequestHandler):
    """Logs nothing, since the other members poll."""

    timeout = TIMEOUT_SECONDS

    def handle(self) -> None:
        with contextlib.suppress(OSError):  # A failed TLS handshake, or a closed connection.
            super().handle()

    def read_body(self) -> bytes:
        """Returns the request's body."""
        return self.rfile.read(int(self.headers.get("Content-Length", 0)))

    def send_json(self, status: HTTPStatus, document: object) -> None:
        """Sends the whole reply."""
        reply = msgspec.json.encode(document)
        self.send_response(status)
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)

    def log_message(self, format: str, *args: object) -> None:
        pass


class TlsServer(socketserver.ThreadingTCPServer):
    """Serves holders of a certificate of etcd's authority."""

    daemon_threads = True

    def __init__(
        self, config: Config, member: ServerSpec, address: tuple[str, int], handler: type[JsonHandler]
    ) -> None:
        super().__init__(address, handler, bind_and_activate=False)
        self.socket.close()
        context = create_tls_context(config, Identity("etcd", member.name), is_server=True)
        self.socket = context.wrap_socket(create_listener(*address), server_side=True, do_handshake_on_connect=False)

    @contextlib.contextmanager
    def serve_in_thread(self) -> Iterator[Self]:
        """The port is free again after the `with` block."""
        with self:
            threading.Thread(target=self.serve_forever, args=(_SHUTDOWN_POLL_SECONDS,), daemon=True).start()
            try:
                yield self
            finally:
                self.shutdown()
