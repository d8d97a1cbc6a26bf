"""Issues a run's certificates. Servers and workers never import this module, which loads `cryptography`."""

import ipaddress
import secrets
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from pullpush.config import Config
from pullpush.files import create_directory, write_durably
from pullpush.transport.credentials import (
    AUDIT_SECRET_BYTE_COUNT,
    AUDIT_SECRET_FILE,
    AUTHORITY,
    ETCD_AUTHORITY,
    ETCD_CLIENT,
    HOST_URI_PREFIX,
    OPERATOR,
    SKETCH_SEED_FILE,
    Identity,
    generate_sketch_seed,
    list_worker_identities,
)

VALIDITY_DAYS = 365


def create_credentials(config: Config, sketch_seed: int | None = None) -> None:
    """Writes the authorities, the secrets and one file per identity of `config`. Existing files are kept."""
    directory = config.credentials_directory
    create_directory(directory, 0o700)
    now = datetime.now(UTC)

    def write_secret(name: str, content: bytes) -> None:
        write_durably(directory / name, [content], 0o600)

    for authority in (AUTHORITY, ETCD_AUTHORITY):
        if not (directory / f"{authority}.pem").exists():
            certificate, key = _issue_certificate(authority, None, [], now)
            write_secret(f"{authority}.key", key)
            write_secret(f"{authority}.pem", certificate)
    if not (directory / SKETCH_SEED_FILE).exists():
        write_secret(SKETCH_SEED_FILE, generate_sketch_seed() if sketch_seed is None else str(sketch_seed).encode())
    if config.auditors and not (directory / AUDIT_SECRET_FILE).exists():
        write_secret(AUDIT_SECRET_FILE, secrets.token_hex(AUDIT_SECRET_BYTE_COUNT).encode())
    hosts = {Identity(server.role, server.name): server.host for server in config.servers.values()}
    hosts |= {Identity("auditor", auditor.name): auditor.host for auditor in config.auditors.values()}
    for identity in (OPERATOR, ETCD_CLIENT, *hosts, *list_worker_identities(config)):
        if not (directory / identity.file_name).exists():
            extensions = _list_extensions(identity, hosts.get(identity))
            authority_key_path = directory / f"{identity.authority}.key"
            name = f"{identity.role}:{'host' if identity.is_host else identity.name}"
            certificate, key = _issue_certificate(name, authority_key_path, extensions, now)
            write_secret(identity.file_name, certificate + key)


def _list_extensions(identity: Identity, server_host: str | None) -> list[x509.ExtensionType]:
    if server_host is None:
        usage = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH])
        uri = x509.UniformResourceIdentifier(HOST_URI_PREFIX + identity.name)
        return [usage, x509.SubjectAlternativeName([uri])] if identity.is_host else [usage]
    host_name: x509.GeneralName
    try:
        host_name = x509.IPAddress(ipaddress.ip_address(server_host))
    except ValueError:
        host_name = x509.DNSName(server_host)
    return [
        x509.SubjectAlternativeName([x509.DNSName(identity.dns_name), host_name]),
        x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH, ExtendedKeyUsageOID.SERVER_AUTH]),
    ]


def _issue_certificate(
    name: str, authority_key_path: Path | None, extensions: list[x509.ExtensionType], now: datetime
) -> tuple[bytes, bytes]:
    """Returns a certificate and its key as PEM. Without `authority_key_path`, it is a self-signed authority."""
    key = ec.generate_private_key(ec.SECP256R1())
    signing_key = key
    issuer_name = name
    if authority_key_path:
        authority_key = serialization.load_pem_private_key(authority_key_path.read_bytes(), None)
        assert isinstance(authority_key, ec.EllipticCurvePrivateKey)
        signing_key = authority_key
        issuer_name = authority_key_path.stem
    builder = x509.CertificateBuilder(
        issuer_name=x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, issuer_name)]),
        subject_name=x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)]),
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=now - timedelta(days=1),
        not_valid_after=now + timedelta(days=VALIDITY_DAYS),
    )
    for extension in extensions:
        builder = builder.add_extension(extension, critical=False)
    constraints = x509.BasicConstraints(ca=authority_key_path is None, path_length=None)
    certificate = builder.add_extension(constraints, critical=True).sign(signing_key, hashes.SHA256())
    pem = serialization.Encoding.PEM
    key_bytes = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    return certificate.public_bytes(pem), key_bytes
