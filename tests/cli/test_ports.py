"""The ports that a local run reserves for its servers."""

import contextlib
import socket

import pytest

from pullpush.launcher.local.ports import LOOPBACK, PortReservations


def test_reserved_port_admits_a_server_but_no_outgoing_connection():
    with contextlib.closing(PortReservations()) as reservations:
        address = LOOPBACK, reservations.allocate_port()
        with socket.socket() as outgoing, pytest.raises(OSError, match="in use"):
            outgoing.bind(address)
        with socket.create_server(address):
            socket.create_connection(address).close()


def test_port_with_a_listener_is_not_reserved():
    with socket.create_server((LOOPBACK, 0)) as listener, contextlib.closing(PortReservations()) as reservations:
        assert not reservations.reserve_port(listener.getsockname()[1])
