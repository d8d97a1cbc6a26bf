"""One directory per host, with the cluster file and only the credentials and the model that this host needs."""

import filecmp
import re
import secrets
import shutil
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from cryptography import x509
from msgspec.structs import replace

from pullpush.cli.launch.topology import get_replica_client_identity, get_worker_indices
from pullpush.config import CLUSTER_FILE_NAME, Config, RunSettings, ServerSpec
from pullpush.errors import ConfigError
from pullpush.protocol import files
from pullpush.protocol.credentials import (
    AUTHORITY,
    ETCD_AUTHORITY,
    ETCD_CLIENT,
    SKETCH_SEED_FILE,
    Identity,
    create_credentials,
)

RUN_ID_FILE_NAME = "run.id"
"""Tells apart two runs, even with the same initial model. It outlasts the certificates."""


def list_server_credentials(config: Config, server: ServerSpec) -> set[str]:
    """Returns the names of the credential files that one server reads."""
    names = {f"{AUTHORITY}.pem", Identity(server.role, server.name).file_name}
    if server.role == "aggregator":
        return names | {SKETCH_SEED_FILE}
    if server.role == "etcd":
        return names | {f"{ETCD_AUTHORITY}.pem", get_replica_client_identity(config, server).file_name}
    return names | {f"{ETCD_AUTHORITY}.pem", ETCD_CLIENT.file_name}


def list_worker_credentials(indices: Iterable[int]) -> set[str]:
    """Returns the names of the credential files that these workers read."""
    return {f"{AUTHORITY}.pem", *(Identity("worker", str(index)).file_name for index in indices)}


def list_host_credentials(config: Config) -> dict[str, set[str]]:
    """Returns the names of the credential files of each host."""
    names: dict[str, set[str]] = defaultdict(set)
    for server in config.servers.values():
        names[server.host] |= list_server_credentials(config, server)
    for host, indices in get_worker_indices(config).items():
        names[host] |= list_worker_credentials(indices)
    return dict(names)


def load_certificate(path: Path) -> x509.Certificate:
    """Returns the certificate in a credentials file. Raises ConfigError if there is none."""
    try:
        return x509.load_pem_x509_certificate(path.read_bytes())
    except ValueError:
        raise ConfigError(f"{path} holds no valid certificate; delete it and run `pullpush init` again") from None


def write_bundles(config: Config) -> dict[str, Path]:
    """Issues missing credentials, and writes or updates `bundles/<host>/`. Returns the directories by host."""
    host_credentials = list_host_credentials(config)
    if invalid := next((host for host in host_credentials if not re.fullmatch(r"[\w:][\w.:-]*", host, re.ASCII)), None):
        raise ConfigError(f"{config.path}: host = {invalid!r} is not a host name or an IP address")
    source = config.credentials_directory
    _remove_outdated_certificates(config, source)
    create_credentials(config)
    if not (source / RUN_ID_FILE_NAME).exists():
        files.write_durably(source / RUN_ID_FILE_NAME, [secrets.token_hex(16).encode()], 0o600)
    for server in config.servers.values():
        host_credentials[server.host].add(RUN_ID_FILE_NAME)
    files.sync_directory(config.path.parent)  # The bundles need no fsync: `init` can write them again.
    defaults = RunSettings(rounds=1)
    run = replace(
        config.run, credentials_directory=defaults.credentials_directory, initial_model=defaults.initial_model
    )
    model_hosts = {server.host for server in config.servers.values() if server.role in ("coordinator", "replica")}
    bundles = {host: config.resolve_path("bundles", host) for host in host_credentials}
    for host, directory in bundles.items():
        credentials = directory / run.credentials_directory
        credentials.mkdir(mode=0o700, parents=True, exist_ok=True)
        for path in credentials.iterdir():
            if path.name not in host_credentials[host] and (source / path.name).exists():
                path.unlink()  # a copy of a file that now belongs to another host
        for name in host_credentials[host]:
            _copy_file(source / name, credentials / name, 0o600)
        if host in model_hosts:
            _copy_file(config.initial_model_path, directory / run.initial_model, 0o644)
    first, *others = (directory / CLUSTER_FILE_NAME for directory in bundles.values())
    replace(config.document, run=run).save(first)
    for path in others:
        _copy_file(first, path, 0o644)
    return bundles


def _remove_outdated_certificates(config: Config, directory: Path) -> None:
    """Makes `create_credentials` issue a certificate again if it names a server's previous host."""
    if directory.is_dir() and any(directory.glob("*.pem")) and not (directory / f"{AUTHORITY}.key").exists():
        raise ConfigError(f"{directory} has no {AUTHORITY}.key; run `pullpush init` where it was first run")
    for server in config.get_servers("etcd"):
        if (path := directory / Identity(server.role, server.name).file_name).exists():
            names = load_certificate(path).extensions.get_extension_for_class(x509.SubjectAlternativeName).value
            if server.host not in {str(name.value) for name in names}:
                path.unlink()


def _copy_file(source: Path, target: Path, mode: int) -> None:
    """Replaces `target` atomically, because a running server may read it."""
    if not (target.exists() and filecmp.cmp(source, target, shallow=False)):
        temporary = target.with_name(target.name + files.TEMPORARY_SUFFIX)
        temporary.touch(mode)
        shutil.copyfile(source, temporary)
        temporary.replace(target)
