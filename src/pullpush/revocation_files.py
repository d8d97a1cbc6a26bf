"""The revocations in an operator's directory, where `init --template` finds them after the servers have stopped."""

import os
import tomllib
from collections.abc import Iterable
from pathlib import Path

import tomli_w

from pullpush.config import Config
from pullpush.files import write_durably

EARLIER_VERSION_PATTERNS = "cluster-file-version-*.toml", "cluster-file.baseline"
"""Copies of the cluster file that releases up to 0.2.3 kept. They map revoked worker indices to their hosts."""
_SUFFIX = ".revoked"


def _get_path(config: Config, revocation: str | int) -> Path:
    """Returns the file that records a revoked host, or an index that a release up to 0.2.3 has revoked."""
    prefix = "host" if isinstance(revocation, str) else "worker"
    return config.credentials_directory / f"{prefix}-{revocation}{_SUFFIX}"


def read_revocations(config: Config) -> set[str | int]:
    """Returns the revoked hosts and indices that `record_revocations` has stored in the credentials directory."""
    names = [path.stem.partition("-") for path in config.credentials_directory.glob(f"*{_SUFFIX}")]
    return {name if prefix == "host" else int(name) for prefix, _, name in names if prefix in ("host", "worker")}


def record_revocations(config: Config, revocations: Iterable[str | int]) -> None:
    """Stores `revocations` in the credentials directory, and appends the revoked hosts to the cluster file.

    Copies of the cluster file then inherit the hosts, and replacing the cluster file does not lose them.
    """
    revocations = set(revocations)
    for revocation in revocations - read_revocations(config):
        write_durably(_get_path(config, revocation), [], 0o600)
    append_revoked_hosts(config.path, [host for host in revocations if isinstance(host, str)])


def append_revoked_hosts(cluster_file: Path, hosts: Iterable[str]) -> None:
    """Appends the `[[revoked]]` entries that the file lacks. A file that is missing, read-only or invalid is left
    unchanged.

    Appending keeps the file's comments and links, and cannot undo a concurrent edit.
    """
    if not os.access(cluster_file, os.W_OK):
        return
    try:
        text = cluster_file.read_text(encoding="utf-8-sig")
        missing_hosts = set(hosts) - {entry["host"] for entry in tomllib.loads(text).get("revoked", ())}
        entries = "".join(f"\n\n[[revoked]]\n{tomli_w.dumps({'host': host}).strip()}" for host in sorted(missing_hosts))
        tomllib.loads(text + entries)  # Raises if `revoked` is an inline array, which tables cannot extend.
    except (ValueError, KeyError, TypeError):
        return
    if entries:
        with cluster_file.open("ab", buffering=0) as file:
            content = f"{entries.removeprefix(text[-1:])}\n".encode()
            if (size := file.write(content)) < len(content):
                file.truncate(file.tell() - size)
                raise OSError(f"{cluster_file} cannot store the revoked hosts, since its disk is full")
            os.fsync(file.fileno())
