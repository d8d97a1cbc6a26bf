"""Runs the servers or the workers that a cluster file assigns to one host."""

import asyncio
import contextlib
import errno
import os
import socket
from collections.abc import Iterator, Sequence
from pathlib import Path

from pullpush.config import Config, ServerSpec
from pullpush.errors import ConfigError, PullPushError
from pullpush.files import write_durably
from pullpush.host_state import list_host_state_directories
from pullpush.launcher.auditors import AuditorProcesses, check_auditors, create_auditor_process
from pullpush.launcher.deploy.bundles import (
    HOST_FILE_NAME,
    WORKER_BUNDLES_DIRECTORY_NAME,
    list_auditor_credentials,
    list_bundles,
    list_host_identities,
    list_server_credentials,
    list_worker_credentials,
)
from pullpush.launcher.deploy.host_workers import HostWorkers
from pullpush.launcher.deploy.last_copies import wait_for_other_copies
from pullpush.launcher.deploy.leader_probe import CoordinatorLink
from pullpush.launcher.deploy.lock_references import list_lock_references, publish_lock_reference
from pullpush.launcher.deploy.worker_watch import WorkerWatch
from pullpush.launcher.etcd.member import request_reset
from pullpush.launcher.host_reporter import HostReporter
from pullpush.launcher.locks import hold_lock, is_lock_held, stop_lock_holder
from pullpush.launcher.processes import ManagedProcess, stop_processes
from pullpush.launcher.script_monitor import DEFAULT_POLICY, ScriptPolicy
from pullpush.launcher.supervisor import Supervisor
from pullpush.launcher.topology import (
    create_server_process,
)
from pullpush.logs import log_event
from pullpush.server.replica.head_marker import HeadMarker
from pullpush.storage.data_origin import RUN_ID_FILE_NAME, check_run_id
from pullpush.transport.credentials import AUTHORITY, Identity, get_credentials_path
from pullpush.transport.sockets import create_listener
from pullpush.worker.environment import FALLBACK_DIRECTORY_NAME, select_worker_state_directory

_LISTED_HOST_COUNT = 8


def select_host(config: Config, host: str | None) -> str:
    """Returns `host` if the cluster file has it, or by default the only host with a bundle's credentials here."""
    bundles = list_bundles(config)
    known_hosts = list(dict.fromkeys(bundle.host for bundle in bundles))
    directory = config.credentials_directory
    present_names = {path.name for path in directory.glob("*")}
    candidates = (
        [host] if host else list({bundle.host for bundle in bundles if bundle.credential_names <= present_names})
    )
    if len(candidates) > 1 and HOST_FILE_NAME in present_names:
        bundle_host = (directory / HOST_FILE_NAME).read_text(errors="replace").strip()
        candidates = [bundle_host] if bundle_host in candidates else candidates
    if len(candidates) == 1 and candidates[0] in known_hosts:
        return candidates[0]
    if not candidates:
        raise ConfigError(f"{directory} has no host's credentials; copy this host's bundle from `pullpush init`")
    hosts = ", ".join(known_hosts[:_LISTED_HOST_COUNT])
    if len(known_hosts) > _LISTED_HOST_COUNT:
        hosts += ", ..."
    problem = f"has no host {host!r}" if host else "and its credentials serve several hosts"
    raise ConfigError(f"{config.path} {problem}; give --host with one of {hosts}")


def run_servers(config: Config, host: str | None) -> None:
    """Runs the host's servers until a signal arrives. Raises CrashLoopError if all of them keep failing."""
    host = select_host(config, host)
    if not (servers := [server for server in config.servers.values() if server.host == host]):
        raise ConfigError(f"{config.path} has no server on {host}")
    for name in set().union(*(list_server_credentials(config, server) for server in servers)):
        get_credentials_path(config, name)
    with contextlib.suppress(OSError):  # The server itself reports a name that does not resolve.
        # Debian resolves a machine's own name to 127.0.1.1.
        address = socket.gethostbyname(host)
        is_loopback = address.startswith("127.") and address != host
        if is_loopback and not config.is_single_host and not all(server.listen_host for server in servers):
            log_event(f'{host} resolves to {address} here, which others cannot reach; set listen_host = "0.0.0.0"')
    processes = [create_server_process(config, server.name, None) for server in servers]
    with _hold_command_lock(config, config.resolve_path(config.run.data_directory), host, "server"):
        for server in servers:
            _check_ports(server)
            if server.role == "replica":
                _check_head_marker(config, server.name)
        _claim_data_directory(config)
        _supervise_servers(processes)


def run_workers(
    config: Config, host: str | None, command: Sequence[str], policy: ScriptPolicy = DEFAULT_POLICY
) -> None:
    """Runs the host's workers until all have exited. Raises any error that `WorkerWatch` finds in their exits.

    Raises RunFailedError if the run has failed, and CrashLoopError if all workers that remain keep failing.
    """
    if host in config.revoked_hosts:
        raise ConfigError(f"{config.path} lists host {host} under [[revoked]], so it runs no worker")
    host = select_host(config, host)
    if not (identities := list_host_identities(config).get(host)):
        raise ConfigError(f"{config.path} has no worker on {host}")
    _check_worker_credentials(config, host, identities)
    state_directory = select_worker_state_directory(config)
    workers = HostWorkers(config, host, command, state_directory)
    with (
        _hold_command_lock(config, state_directory, host, "workers"),
        contextlib.closing(CoordinatorLink(config, identities)) as link,
        contextlib.closing(HostReporter(config, identities, workers.hosts)) as reporter,
    ):
        WorkerWatch(workers, link, reporter, policy).run()


def run_auditors(config: Config, host: str | None, command: Sequence[str]) -> None:
    """Runs the host's auditors until the run ends. Raises an auditor's ConfigError, or CrashLoopError."""
    host = select_host(config, host)
    check_auditors(config)
    if not (auditors := [auditor for auditor in config.auditors.values() if auditor.host == host]):
        raise ConfigError(f"{config.path} has no auditor on {host}")
    for name in set().union(*map(list_auditor_credentials, auditors)):
        get_credentials_path(config, name)
    processes = [create_auditor_process(config, auditor.name, command, None) for auditor in auditors]
    with (
        _hold_command_lock(config, select_worker_state_directory(config), host, "auditor"),
        AuditorProcesses(processes, log_event) as running,
    ):
        running.supervisor.run()


def stop_host(config: Config, host: str | None, *, allow_missing_rounds: bool = False) -> list[str]:
    """Stops the host's `workers`, `auditor` and `server` commands, and returns the names of the stopped commands.

    Without `allow_missing_rounds`, it stops none while another replica has yet to copy a round that only this host has.
    """
    references = list_lock_references(config)
    former_hosts = {reference.host for reference in references} - {bundle.host for bundle in list_bundles(config)}
    hosts = former_hosts & {host} if host else former_hosts
    try:
        hosts.add(select_host(config, host))
    except ConfigError:
        if not hosts:
            raise
    locks = [(reference.command_name, reference.path) for reference in references if reference.host in hosts]
    data_directory = config.resolve_path(config.run.data_directory)
    directories = [("workers", parent / FALLBACK_DIRECTORY_NAME) for parent in list_host_state_directories(config)]
    for name, directory in (*directories, ("workers", data_directory), ("server", data_directory)):
        locks += [(name, _get_lock_path(directory.resolve(), selected, name)) for selected in hosts]
    # Workers stop first. Each lock is tried once, since a service manager may start its command again.
    locks = sorted(set(locks), reverse=True)
    is_serving = any(name == "server" and os.path.exists(path) and is_lock_held(path) for name, path in locks)
    if is_serving and not allow_missing_rounds:
        with contextlib.suppress(ConfigError):  # Servers must stop with damaged credentials too.
            asyncio.run(wait_for_other_copies(config, hosts))
    return [name for name, path in locks if os.path.exists(path) and stop_lock_holder(path)]


def reset_etcd_member(config: Config, host: str | None) -> str:
    """Makes the host's etcd member start a new cluster, and returns its name."""
    host = select_host(config, host)
    if not (members := [member for member in config.get_servers("etcd") if member.host == host]):
        raise ConfigError(f"{config.path} has no etcd member on {host}")
    request_reset(config, members[0].name)
    return members[0].name


def _check_worker_credentials(config: Config, host: str, identities: Sequence[Identity]) -> None:
    """Raises ConfigError if a worker's file is missing, or if this is the bundle of the host's servers."""
    directory = config.credentials_directory
    is_operator_directory = (directory / f"{AUTHORITY}.key").exists()
    server_paths = [directory / Identity(server.role, server.name).file_name for server in config.servers.values()]
    if not is_operator_directory and any(path.exists() for path in server_paths):
        raise ConfigError(
            f"{directory} has a server's keys, which workers must not get; use {WORKER_BUNDLES_DIRECTORY_NAME}/{host} "
            "from `pullpush init`, and run the workers as another user"
        )
    for name in list_worker_credentials(identities):
        get_credentials_path(config, name)


def _get_lock_path(directory: Path, host: str, command_name: str) -> Path:
    return directory / f"{command_name}-{host}.lock"


@contextlib.contextmanager
def _hold_command_lock(config: Config, directory: Path, host: str, command_name: str) -> Iterator[None]:
    path = _get_lock_path(directory, host, command_name)
    with hold_lock(path, f"`pullpush {command_name}` for {host}"), publish_lock_reference(config, path):
        yield


def _claim_data_directory(config: Config) -> None:
    """Copies the bundle's run id into the data directory. Raises ConfigError if the directory has another id."""
    source = config.credentials_directory / RUN_ID_FILE_NAME
    path = config.resolve_path(config.run.data_directory, RUN_ID_FILE_NAME)
    if not source.exists():  # Only `init` writes a run id.
        return
    if not path.exists():
        with contextlib.suppress(OSError):  # Servers must start on a full disk too.
            write_durably(path, [source.read_bytes()])
    elif path.read_bytes() != source.read_bytes():  # Unlike `check_run_id`, this raises for an unreadable file.
        check_run_id(config)


def _check_head_marker(config: Config, name: str) -> None:
    try:
        HeadMarker(config, name).check_new_directory()
    except OSError as error:
        # On a full disk the servers start, and the replica waits with this error in its status.
        if error.errno not in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
            raise PullPushError(error.strerror) from None  # A service manager retries, as after a late mount.


def _check_ports(server: ServerSpec) -> None:
    address = server.listen_host or server.host
    for port in filter(None, (server.listen_port or server.port, server.peer_port)):
        try:
            create_listener(address, port).close()
        except OSError as error:
            if error.errno == errno.EADDRINUSE:  # Not a ConfigError, which a service manager would not retry.
                raise PullPushError(
                    f"{address}:{port} of {server.name} is in use; if an earlier run's servers have it, end them with "
                    "`pullpush stop` on that run's cluster file"
                ) from None


def _supervise_servers(processes: Sequence[ManagedProcess]) -> None:
    try:
        for process in processes:
            process.start()
            log_event(f"started {process.name}", "info", pid=process.pid)
        Supervisor(processes, log_event, are_servers=True).run()
    finally:
        log_event("stopping", "info")
        stop_processes(processes)
