"""Runs the servers or the workers that a cluster file assigns to one host."""

import contextlib
import socket
from collections.abc import Sequence

from pullpush.cli.bundles import list_host_credentials, list_server_credentials, list_worker_credentials
from pullpush.cli.processes import ManagedProcess, hold_lock, log_event, stop_processes
from pullpush.cli.supervisor import Supervisor
from pullpush.cli.topology import create_server_process, create_worker_processes, get_worker_indices
from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.protocol.credentials import get_credentials_path

_LISTED_HOST_COUNT = 8


def select_host(config: Config, host: str | None) -> str:
    """Returns `host` if the cluster file has it, or by default the only host whose credentials are all here."""
    required_files = list_host_credentials(config)
    directory = config.resolve_path(config.run.credentials_directory)
    present = {path.name for path in directory.glob("*")}
    candidates = [host] if host else [each for each, names in required_files.items() if names <= present]
    if len(candidates) == 1 and candidates[0] in required_files:
        return candidates[0]
    if not candidates:
        raise ConfigError(f"{directory} has no host's credentials; copy this host's bundle from `pullpush init`")
    hosts = ", ".join(list(required_files)[:_LISTED_HOST_COUNT]) + ", ..." * (len(required_files) > _LISTED_HOST_COUNT)
    problem = f"has no host {host!r}" if host else "and its credentials serve several hosts"
    raise ConfigError(f"{config.path} {problem}; give --host with one of {hosts}")


def run_servers(config: Config, host: str | None) -> None:
    """Returns only by a signal's exception, or raises CrashLoopError if every server of the host keeps failing."""
    host = select_host(config, host)
    if not (servers := [server for server in config.servers.values() if server.host == host]):
        raise ConfigError(f"{config.path} has no server on {host}")
    for name in set().union(*(list_server_credentials(config, server) for server in servers)):
        get_credentials_path(config, name)
    with contextlib.suppress(OSError):  # a server reports a name that does not resolve
        # Debian resolves a machine's own name to 127.0.1.1.
        is_loopback = (address := socket.gethostbyname(host)).startswith("127.") and address != host
        if is_loopback and not config.is_single_host and not all(server.listen_host for server in servers):
            log_event(f'{host} resolves to {address} here, which others cannot reach; set listen_host = "0.0.0.0"')
    _supervise(config, host, "server", [create_server_process(config, server.name, None) for server in servers])


def run_workers(config: Config, host: str | None, command: Sequence[str]) -> None:
    """Returns when every worker has exited with code 0. Raises CrashLoopError if all that remain keep failing."""
    host = select_host(config, host)
    if not (indices := get_worker_indices(config).get(host)):
        raise ConfigError(f"{config.path} has no worker on {host}")
    for name in list_worker_credentials(indices):
        get_credentials_path(config, name)
    _supervise(config, host, "workers", create_worker_processes(config, indices, command, None))


def _supervise(config: Config, host: str, command_name: str, processes: Sequence[ManagedProcess]) -> None:
    lock_path = config.resolve_path(config.run.data_directory, f"{command_name}-{host}.lock")
    with hold_lock(lock_path, f"`pullpush {command_name}` for {host}"):
        try:
            for process in processes:
                process.start()
                log_event(f"started {process.name}", "info", pid=process.pid)
            Supervisor(processes, log_event, are_servers=command_name == "server").run()
        finally:
            log_event("stopping", "info")
            stop_processes(processes)
