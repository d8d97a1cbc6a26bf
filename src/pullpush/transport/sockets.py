"""TCP sockets that detect a dead peer, and that a forked child does not keep open."""

import asyncio
import contextlib
import fcntl
import os
import socket
import time
import weakref
from typing import Any

from pullpush.config import ServerSpec

TCP_TIMEOUT_SECONDS = 6
_SIOCOUTQNSD = 0x894B
"""Linux's request for the bytes of a socket's buffer that it has not sent yet."""
_SENT_POLL_SECONDS = 0.002

_open_sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()


def _release_inherited_sockets() -> None:
    """Keeps a forked child, such as a DataLoader worker, from holding its parent's connections open."""
    for inherited in _open_sockets:
        if inherited.fileno() >= 0:
            with open(os.devnull, "rb") as placeholder:
                os.dup2(placeholder.fileno(), inherited.fileno(), inheritable=False)
    _open_sockets.clear()


os.register_at_fork(after_in_child=_release_inherited_sockets)


def enable_dead_peer_detection(connection: socket.socket) -> None:
    """Makes the kernel fail a connection whose peer stops acknowledging, even while it is idle."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 3)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, TCP_TIMEOUT_SECONDS * 1000)


async def wait_until_sent(transport: asyncio.BaseTransport, expires_at: float) -> None:
    """Returns once the kernel has sent all that was written, the connection closes, or `expires_at` has passed."""
    while not transport.is_closing() and time.monotonic() < expires_at:
        if not any(fcntl.ioctl(transport.get_extra_info("socket").fileno(), _SIOCOUTQNSD, bytes(4))):
            return
        await asyncio.sleep(_SENT_POLL_SECONDS)


def create_listener(host: str, port: int) -> socket.socket:
    """Returns a listening socket. Raises OSError if the address cannot be bound."""
    return socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET)


def is_listening(server: ServerSpec) -> bool:
    """Returns whether the server's port accepts a connection, as etcd's does even without a quorum."""
    with contextlib.suppress(OSError), socket.create_connection((server.host, server.port), timeout=3):
        return True
    return False


def prepare_connection(connection: socket.socket) -> socket.socket:
    """Enables dead-peer detection on `connection`, keeps forked children from holding it open, and returns it."""
    enable_dead_peer_detection(connection)
    _open_sockets.add(connection)
    return connection


def create_client_socket(address: tuple[Any, ...]) -> socket.socket:
    """Returns an unconnected socket for `address`, an entry of `getaddrinfo`."""
    return prepare_connection(socket.socket(*address[:3]))
