"""Loopback ports for the servers of a local run. journal/launcher-processes.md."""

import contextlib
import random
import socket

from pullpush.errors import UnavailableError

LOOPBACK = "127.0.0.1"

_PORTS = range(10_000, 32_000)


class PortReservations:
    """Claims TCP ports for servers that have not started yet, or that are restarting.

    The UDP port of the same number excludes other launchers. A bound TCP socket that never listens excludes outgoing
    connections, whatever the machine's ephemeral range is, and admits a server that sets SO_REUSEADDR.
    """

    def __init__(self) -> None:
        self._sockets: dict[int, contextlib.ExitStack] = {}

    def reserve_port(self, port: int) -> bool:
        """Returns whether `port` is free and now reserved."""
        if port not in self._sockets:
            with contextlib.ExitStack() as stack:
                try:
                    stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind((LOOPBACK, port))
                    tcp_socket = stack.enter_context(socket.socket())
                    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                    tcp_socket.bind((LOOPBACK, port))
                except OSError:
                    return False
                self._sockets[port] = stack.pop_all()
        return True

    def allocate_port(self) -> int:
        """Reserves and returns a free port."""
        for port in random.SystemRandom().choices(_PORTS, k=1000):
            if port not in self._sockets and self.reserve_port(port):
                return port
        raise UnavailableError(f"no free port on {LOOPBACK} between {_PORTS.start} and {_PORTS.stop}")

    def close(self) -> None:
        """Releases all ports."""
        while self._sockets:
            self._sockets.popitem()[1].close()
