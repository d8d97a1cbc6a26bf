"""The revocations and convictions in an operator's directory, for `init --template` after the servers have stopped."""

import os
import tomllib
from collections.abc import Iterable
from pathlib import Path

import msgspec
import tomli_w

from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.files import compute_hash, write_durably
from pullpush.protocol.roster import Dismissal, Revocation

EARLIER_VERSION_PATTERNS = "cluster-file-version-*.toml", "cluster-file.baseline"
"""Copies of the cluster file that releases up to 0.2.3 kept. They map revoked worker indices to their hosts."""
_SUFFIX = ".revoked"
_COMPLETE_FILE_NAME = "convictions.complete"


def _get_path(config: Config, revocation: Revocation) -> Path:
    """Returns the file that records a revoked host, a conviction, or an index from a release up to 0.2.3."""
    if isinstance(revocation, Dismissal):
        name = f"conviction-{compute_hash(msgspec.json.encode(revocation))[:16]}"
    else:
        name = f"{'host' if isinstance(revocation, str) else 'worker'}-{revocation}"
    return config.credentials_directory / f"{name}{_SUFFIX}"


def read_revocations(config: Config) -> set[Revocation]:
    """Returns what `record_revocations` has stored in the credentials directory."""
    revocations: set[Revocation] = set()
    for path in config.credentials_directory.glob(f"*{_SUFFIX}"):
        prefix, _, name = path.stem.partition("-")
        if prefix == "conviction":
            try:
                revocations.add(msgspec.json.decode(path.read_bytes(), type=Dismissal))
            except ValueError as error:
                raise ConfigError(
                    f"{path} is damaged ({error}); delete it, and run `pullpush check` to restore it"
                ) from None
        elif prefix in ("host", "worker"):
            revocations.add(name if prefix == "host" else int(name))
    return revocations


def record_revocations(config: Config, revocations: Iterable[Revocation]) -> None:
    """Stores `revocations` in the credentials directory, and appends the revoked hosts to the cluster file.

    Copies of the cluster file then inherit the hosts, and replacing the cluster file does not lose them. A convicted
    host is not appended, since a pardon could not undo that.
    """
    revocations = set(revocations)
    for revocation in revocations - read_revocations(config):
        content = [msgspec.json.encode(revocation)] if isinstance(revocation, Dismissal) else []
        write_durably(_get_path(config, revocation), content, 0o600)
    append_revoked_hosts(config.path, [host for host in revocations if isinstance(host, str)])


def has_all_convictions(config: Config) -> bool:
    """Returns whether the run had ended when its convictions were last recorded, so that none can follow them."""
    return (config.credentials_directory / _COMPLETE_FILE_NAME).exists()


def mark_convictions(config: Config, *, is_complete: bool) -> None:
    """Sets the result of `has_all_convictions`. Call it after `record_revocations`."""
    path = config.credentials_directory / _COMPLETE_FILE_NAME
    if not is_complete:
        path.unlink(missing_ok=True)
    elif not path.exists():
        write_durably(path, [], 0o600)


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
