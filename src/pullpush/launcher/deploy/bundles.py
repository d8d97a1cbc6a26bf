"""One directory per host and role, with the cluster file and only the credentials and the model that it needs.

Every bundle has `host.name`. A worker host or spare has `ca.pem` and one certificate, which names the host. An
aggregator also has the secret `sketch.seed`. A coordinator or replica has both authorities' certificates, its own,
`log-client.pem` and the initial model. An etcd member has both authorities' certificates and its own. Every server
host has `run.id`, by which `server` recognizes its data directory, and `versions`, the cluster file as of each `init`.
Only the operator's directory has the operator's certificate and the signing keys `ca.key` and `etcd-ca.key`.
"""

import dataclasses
import filecmp
import secrets
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import msgspec
from cryptography import x509
from msgspec.structs import replace

from pullpush import files
from pullpush.config import CLUSTER_FILE_NAME, AuditorSpec, Config, RunSettings, ServerSpec
from pullpush.errors import ConfigError
from pullpush.file_versions import EARLIER_MOVE_FILE_NAMES, VERSIONS_FILE_NAME, add_counters
from pullpush.launcher.topology import get_worker_indices
from pullpush.storage.data_origin import RUN_ID_FILE_NAME
from pullpush.transport.certificate_authority import create_credentials
from pullpush.transport.credentials import (
    AUDIT_SECRET_FILE,
    AUTHORITY,
    ETCD_AUTHORITY,
    ETCD_CLIENT,
    OPERATOR,
    SKETCH_SEED_FILE,
    Identity,
    find_worker_identity,
    get_host_identity,
)

REVISION_FILE_NAME = "revision.json"
HOST_FILE_NAME = "host.name"
"""Holds the name of a bundle's host. Certificates cannot show it, since a moved server's may remain there."""

BUNDLES_DIRECTORY_NAME = "bundles"
WORKER_BUNDLES_DIRECTORY_NAME = "worker-bundles"
"""The parent directory of the worker bundles of hosts that also run servers."""
SERVER_BUNDLES_DIRECTORY_NAME = "server-bundles"
"""The parent directory of the server bundles of hosts that first had only workers, who can read their first bundle."""


@dataclass(frozen=True)
class Bundle:
    """The files of one host's servers or of its workers. A worker that had a server's key could act as that server."""

    host: str
    directory: Path
    credential_names: set[str]
    is_for_servers: bool

    @property
    def is_second(self) -> bool:
        """Whether this is the second bundle of a host with both servers and workers."""
        return self.directory.parent.name != BUNDLES_DIRECTORY_NAME


def list_server_credentials(config: Config, server: ServerSpec) -> set[str]:
    """Returns the names of the credential files that one server reads."""
    names = {f"{AUTHORITY}.pem", Identity(server.role, server.name).file_name}
    if server.role == "aggregator":
        return names | {SKETCH_SEED_FILE}
    if server.role == "etcd":
        return names | {f"{ETCD_AUTHORITY}.pem"}
    if server.role == "coordinator" and config.auditors:
        names.add(AUDIT_SECRET_FILE)
    return names | {f"{ETCD_AUTHORITY}.pem", ETCD_CLIENT.file_name}


def list_auditor_credentials(auditor: AuditorSpec) -> set[str]:
    """Returns the names of the credential files that one auditor reads."""
    return {f"{AUTHORITY}.pem", Identity("auditor", auditor.name).file_name, SKETCH_SEED_FILE}


def list_host_identities(config: Config) -> dict[str, list[Identity]]:
    """Returns the certificates of each worker host and spare that is not revoked, by the `host` of its entries."""
    identities = defaultdict[str, dict[Identity, None]](dict)
    for host, indices in get_worker_indices(config).items():
        for index in indices:
            if (name := config.worker_hosts[index]) not in config.revoked_hosts and index not in config.revoked_workers:
                identities[host][dataclasses.replace(find_worker_identity(config, index, name), index=None)] = None
    spares = [spare.host for spare in config.document.spares if spare.host not in config.revoked_hosts]
    return {host: list(keys) for host, keys in identities.items()} | {
        host: [get_host_identity(host)] for host in spares
    }


def list_worker_credentials(identities: Iterable[Identity]) -> set[str]:
    """Returns the names of the credential files that a host's workers read."""
    return {f"{AUTHORITY}.pem", *(identity.file_name for identity in identities)}


def list_bundles(config: Config) -> list[Bundle]:
    """Returns the bundles of a cluster file: two for a host with both servers and workers, and otherwise one."""
    server_names: dict[str, set[str]] = defaultdict(set)
    for server in config.servers.values():
        server_names[server.host] |= list_server_credentials(config, server)
    for auditor in config.auditors.values():  # An auditor is as trusted as a server.
        server_names[auditor.host] |= list_auditor_credentials(auditor)
    first_server_hosts = {host for host in server_names if not _is_worker_bundle(config, host)}
    bundles = []
    for host, names in server_names.items():
        parent_name = BUNDLES_DIRECTORY_NAME if host in first_server_hosts else SERVER_BUNDLES_DIRECTORY_NAME
        bundles.append(Bundle(host, config.resolve_path(parent_name, host), names, is_for_servers=True))
    for host, identities in list_host_identities(config).items():
        parent_name = WORKER_BUNDLES_DIRECTORY_NAME if host in first_server_hosts else BUNDLES_DIRECTORY_NAME
        directory = config.resolve_path(parent_name, host)
        bundles.append(Bundle(host, directory, list_worker_credentials(identities), is_for_servers=False))
    return bundles


def is_bundle_file(config: Config) -> bool:
    """Returns whether `config` has the credentials of one host. Release 0.1.0 wrote no HOST_FILE_NAME."""
    names = {path.name for path in config.credentials_directory.glob("*")}
    if f"{AUTHORITY}.key" in names or names.isdisjoint({HOST_FILE_NAME, f"{AUTHORITY}.pem"}):
        return False
    if HOST_FILE_NAME in names:
        return True
    # That release gave the operator's certificate to a host whose only server is an etcd member.
    has_member = any(Identity(member.role, member.name).file_name in names for member in config.get_servers("etcd"))
    return OPERATOR.file_name not in names or (has_member and ETCD_CLIENT.file_name not in names)


def _is_worker_bundle(config: Config, host: str) -> bool:
    """Returns whether an earlier `init` gave the host's first bundle to its workers alone."""
    directory = config.resolve_path(BUNDLES_DIRECTORY_NAME, host, RunSettings(rounds=1).credentials_directory)
    names = {path.name for path in directory.glob("*.pem")} - {f"{AUTHORITY}.pem"}
    return bool(names) and all(name.startswith(("worker-", "host-")) for name in names)


def load_certificate(path: Path) -> x509.Certificate:
    """Returns the certificate in a credentials file. Raises ConfigError if there is none."""
    try:
        return x509.load_pem_x509_certificate(path.read_bytes())
    except ValueError:
        raise ConfigError(f"{path} holds no valid certificate; delete it and run `pullpush init` again") from None


def write_bundles(config: Config) -> list[Bundle]:
    """Issues missing credentials, and writes or updates every bundle."""
    source = config.credentials_directory
    _remove_outdated_certificates(config, source)
    create_credentials(config)
    if not (source / RUN_ID_FILE_NAME).exists():
        files.write_durably(source / RUN_ID_FILE_NAME, [secrets.token_hex(16).encode()], 0o600)
    files.sync_directory(config.path.parent)
    defaults = RunSettings(rounds=1)
    run = replace(
        config.run, credentials_directory=defaults.credentials_directory, initial_model=defaults.initial_model
    )
    model_hosts = {server.host for server in config.servers.values() if server.role in ("coordinator", "replica")}
    document = replace(
        config.document, run=replace(run, revision=_assign_revision(config)), servers=add_counters(config)
    )
    bundles = list_bundles(config)
    run_file_names = RUN_ID_FILE_NAME, VERSIONS_FILE_NAME, *EARLIER_MOVE_FILE_NAMES
    server_file_names = {name for name in run_file_names if (source / name).exists()}
    for bundle in bundles:
        names = bundle.credential_names | (server_file_names if bundle.is_for_servers else set())
        credentials = bundle.directory / run.credentials_directory
        credentials.mkdir(mode=0o700, parents=True, exist_ok=True)
        for path in credentials.iterdir():
            if path.name not in names and (source / path.name).exists():
                path.unlink()  # The file now belongs to another bundle.
        for name in names:
            _copy_file(source / name, credentials / name, 0o600)
        files.write_atomically(credentials / HOST_FILE_NAME, [bundle.host.encode()], 0o600)
        if bundle.is_for_servers and bundle.host in model_hosts:
            _copy_file(config.initial_model_path, bundle.directory / run.initial_model, 0o644)
    first_path, *other_paths = (bundle.directory / CLUSTER_FILE_NAME for bundle in bundles)
    document.save(first_path)
    for path in other_paths:
        _copy_file(first_path, path, 0o644)
    return bundles


def list_obsolete_bundles(config: Config) -> list[Path]:
    """Returns the bundle directories that the cluster file no longer has."""
    names = BUNDLES_DIRECTORY_NAME, WORKER_BUNDLES_DIRECTORY_NAME, SERVER_BUNDLES_DIRECTORY_NAME
    parents = map(config.resolve_path, names)
    directories = {path for parent in parents for path in parent.glob("*")}
    return sorted(directories - {bundle.directory for bundle in list_bundles(config)})


def _assign_revision(config: Config) -> int:
    """Returns the `run.revision` of the bundles. It grows whenever the operator's file has changed."""
    path = config.credentials_directory / REVISION_FILE_NAME
    content_hash = files.compute_hash(msgspec.json.encode(config.document))
    revision, previous_hash = 0, ""
    if path.exists():
        try:
            revision, previous_hash = msgspec.json.decode(path.read_bytes(), type=tuple[int, str])
        except msgspec.DecodeError:
            raise ConfigError(f"{path} is damaged; delete it, and set run.revision above that of the bundles") from None
    if content_hash != previous_hash:
        revision = max(revision + 1, config.run.revision or 0)
        files.write_durably(path, [msgspec.json.encode((revision, content_hash))], 0o600)
    return revision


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
    """Replaces `target` atomically, because a running server may read it. No fsync: `init` can write it again."""
    if not (target.exists() and filecmp.cmp(source, target, shallow=False)):
        files.write_atomically(target, [source.read_bytes()], mode)
