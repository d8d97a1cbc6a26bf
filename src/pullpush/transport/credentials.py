"""Certificates for mutual TLS. Each process has one file, `<role>-<name>.pem`, with its certificate and key.

etcd has a certificate authority of its own, so no worker's certificate is valid there. Replicas accept it too, since
the members read their statuses.
"""

import os
import re
import secrets
import ssl
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from pullpush.config import Config, get_worker_name
from pullpush.errors import ConfigError

AUTHORITY = "ca"
ETCD_AUTHORITY = "etcd-ca"
SKETCH_SEED_FILE = "sketch.seed"
AUDIT_SECRET_FILE = "audit.secret"
AUDIT_SECRET_BYTE_COUNT = 32
HOST_VARIABLE = "PULLPUSH_HOST"
HOST_URI_PREFIX = "pullpush:host:"
"""A worker host's certificate has its name in a URI, since a common name is limited to 64 bytes."""
_CHECKED_SEED_PREFIX = b"\t"  # Marks a checksummed seed even after a truncation; every release ignores it.
_SEED_MODULUS = 2**61 - 1  # A prime. A generated seed has the remainder 1, which reveals a changed digit.
_MIN_CHECKED_SEED = 2**128  # Releases up to 0.2.1 generated smaller seeds, with any remainder.


@dataclass(frozen=True)
class Identity:
    """A role and a name: the common name `<role>:<name>` of a certificate.

    If `is_host`, a worker's name is its host's name. Otherwise the name is the only index that the certificate can use,
    as on 127.0.0.1 and in the bundles of releases up to 0.2.3.
    """

    role: str
    name: str
    is_host: bool = False
    index: int | None = field(default=None, compare=False)
    """The worker index that a host's requests name."""

    @classmethod
    def from_certificate(cls, certificate: Any) -> "Identity":
        """Returns the identity of a verified result of `getpeercert`."""
        role, name = certificate["subject"][0][0][1].split(":")
        if role == "worker":
            for _, uri in certificate.get("subjectAltName", ()):
                return cls(role, uri.removeprefix(HOST_URI_PREFIX), is_host=True)
        return cls(role, name)

    @property
    def file_name(self) -> str:
        """The file with this identity's certificate and key."""
        return f"{'host' if self.is_host else self.role}-{self.name}.pem"

    @property
    def authority(self) -> str:
        """The certificate authority that signs this identity."""
        return ETCD_AUTHORITY if self.role in ("etcd", "log") else AUTHORITY

    @property
    def dns_name(self) -> str:
        """The name that clients verify, whatever address they connect to."""
        return f"{self.name}.{self.role}.pullpush"


OPERATOR = Identity("operator", "default")
ETCD_CLIENT = Identity("log", "client")


def get_host_identity(host: str, index: int | None = None) -> Identity:
    """Returns the identity that `init` certifies for a worker host or a spare, acting as worker `index` if given."""
    if index is not None and host == get_worker_name(index):
        return Identity("worker", str(index))
    return Identity("worker", host, is_host=True, index=index)


def list_worker_identities(config: Config) -> set[Identity]:
    """Returns the identities of the worker hosts and the spares that are not revoked."""
    hosts = [(host, index) for index, host in enumerate(config.worker_hosts) if index not in config.revoked_workers]
    entries = *hosts, *((spare.host, None) for spare in config.document.spares)
    return {get_host_identity(host, index) for host, index in entries if host not in config.revoked_hosts}


def find_worker_identity(config: Config, index: int, host: str | None = None) -> Identity:
    """Returns the identity of worker `index` on `host`; by default on the launcher's host or the listed host."""
    identity = get_host_identity(host or os.environ.get(HOST_VARIABLE) or config.worker_hosts[index], index)
    stored = Identity("worker", str(index))  # The only kind of certificate in bundles up to release 0.2.3.
    has_host_file, has_stored_file = (
        (config.credentials_directory / candidate.file_name).exists() for candidate in (identity, stored)
    )
    return stored if has_stored_file and not has_host_file else identity


def get_credentials_path(config: Config, file_name: str) -> Path:
    """Returns the path of a credentials file. Raises ConfigError if it is missing."""
    path = config.credentials_directory / file_name
    if not path.is_file():
        raise ConfigError(f"{path} is missing; copy this host's bundle from `pullpush init`")
    return path


def create_tls_context(
    config: Config, identity: Identity, peer_authority: str | None = None, *, is_server: bool = False
) -> ssl.SSLContext:
    """Returns a context that presents `identity`, and accepts the peers of `peer_authority` or of its own authority."""
    authorities = [peer_authority or identity.authority]
    if is_server and identity.role == "replica":
        authorities.append(ETCD_AUTHORITY)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.verify_mode = ssl.CERT_REQUIRED
    path = get_credentials_path(config, identity.file_name)
    try:
        for authority in authorities:
            context.load_verify_locations(get_credentials_path(config, f"{authority}.pem"))
        context.load_cert_chain(path)
    except OSError as error:
        raise ConfigError(f"{path} or its certificate authority cannot be loaded: {error}") from None
    return context


def generate_sketch_seed() -> bytes:
    """Returns the file content of a random seed that contains its own checksum."""
    return _CHECKED_SEED_PREFIX + str((_MIN_CHECKED_SEED + secrets.randbits(128)) * _SEED_MODULUS + 1).encode()


def _is_seed_intact(content: bytes) -> bool:
    if not content.lstrip(b" \t\n").rstrip().isdigit():
        return False
    seed = int(content)
    return seed % _SEED_MODULUS == 1 if seed >= _MIN_CHECKED_SEED else not content.startswith(_CHECKED_SEED_PREFIX)


def read_sketch_seed(config: Config) -> int:
    """Returns the secret that only aggregators and auditors have. Raises ConfigError if its file is damaged.

    An aggregator with another seed would make its site's updates look unrelated to all others.
    """
    path = get_credentials_path(config, SKETCH_SEED_FILE)
    content = path.read_bytes()
    if not _is_seed_intact(content):
        raise ConfigError(
            f"{path} is damaged; copy it from another aggregator's host or from the directory of `pullpush init`. "
            "If no copy is intact, write the same secret number of 30 digits to that file on every aggregator's host"
        )
    return int(content)


def read_audit_secret(config: Config) -> bytes:
    """Returns the secret from which coordinators pick the rounds to audit. Raises ConfigError if it is damaged."""
    path = get_credentials_path(config, AUDIT_SECRET_FILE)
    content = path.read_bytes().strip()
    if not re.fullmatch(b"[0-9a-f]{%d}" % (2 * AUDIT_SECRET_BYTE_COUNT), content):
        raise ConfigError(f"{path} is damaged; copy it from the directory of `pullpush init`, or delete it there first")
    return bytes.fromhex(content.decode())
