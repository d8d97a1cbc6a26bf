"""Cuts the link from a worker to an auditor on loopback, where no firewall rule can tell the workers apart."""

import socket

from pullpush.transport.client import Transport
from pullpush.transport.credentials import Identity


def get_cut_path(config, worker, auditor):
    """Returns the file during whose existence the link is cut."""
    return config.resolve_path(f"cut-{worker}-{Identity('auditor', auditor).dns_name}")


def install_link_cuts(config, worker):
    """Call in a worker's process. A connection over a cut link goes to a socket that never answers."""
    silent_listener = socket.create_server(("127.0.0.1", 0))
    get_address = Transport._get_address

    def redirect_address(transport, server, path):
        address = get_address(transport, server, path)
        if config.resolve_path(f"cut-{worker}-{server}").exists():
            address["url"] = address["url"].with_port(silent_listener.getsockname()[1])
        return address

    Transport._get_address = redirect_address
