"""Kills an auditor's replays, and cuts workers' links to it on loopback, where no firewall can tell them apart."""

import contextlib
import itertools
import socket
import time

import psutil

from pullpush.transport.client import Transport
from pullpush.transport.credentials import Identity


def get_cut_path(config, worker, auditor):
    """Returns the file during whose existence the link is cut."""
    return config.resolve_path(f"cut-{worker}-{Identity('auditor', auditor).dns_name}")


def cut_links(config, generator, *, is_site):
    """Ends the previous cut, and separates a random worker from all auditors, or its whole site from one."""
    for path in config.path.parent.glob("cut-*"):
        path.unlink()
    worker, sites = generator.randrange(config.worker_count), config.worker_sites
    workers = [index for index, site in enumerate(sites) if site == sites[worker]] if is_site else [worker]
    auditors = [generator.choice(list(config.auditors))] if is_site else config.auditors
    for index, auditor in itertools.product(workers, auditors):
        get_cut_path(config, index, auditor).touch()


def kill_replays(auditor_pid, generator, seconds):
    """Kills scripts at random, as the kernel does while the auditor's machine lacks memory."""
    for _ in range(round(5 * seconds)):
        with contextlib.suppress(psutil.NoSuchProcess):
            for supervisor in (
                child for server in psutil.Process(auditor_pid).children() for child in server.children()
            ):
                for script in supervisor.children() if generator.random() < 0.5 else ():
                    script.kill()
        time.sleep(0.2)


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
