"""The versions of the operator's cluster file, each of which the run applies at most once."""

import contextlib
import fcntl
import os
from collections.abc import Iterator, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from pullpush.config import ClusterFile, Config, RunSettings, ServerSpec
from pullpush.errors import ConfigError, IntegrityError
from pullpush.files import compute_hash, read_checked, write_checked

VERSIONS_FILE_NAME = "versions"
"""The file of all versions, in the credentials directory of the operator and of each server host."""
EARLIER_MOVE_FILE_NAMES = "former-hosts.json", "former-revisions.json"
"""Releases up to 0.2.3 wrote these files into the credentials directory after an edit had moved most replicas."""
_LOCAL_SETTINGS = ("data_directory", "credentials_directory", "initial_model", "revision")


class FileVersion(msgspec.Struct, frozen=True):
    """One version of the cluster file. The servers of `document` have their `revision` and `move_count` set."""

    id: str
    """`<index among the versions>-<checksum>`."""
    document: ClusterFile


def get_checksum(file_id: str) -> str:
    """Returns the checksum part of a `FileVersion.id`, which is equal for operators whose files are equal."""
    return file_id.partition("-")[2]


def remove_counters(spec: ServerSpec) -> ServerSpec:
    """Returns `spec` as the operator writes it, without `revision` and `move_count`."""
    return replace(spec, revision=0, move_count=0)


def remove_listen_address(spec: ServerSpec) -> ServerSpec:
    """Returns `spec` without `listen_host` and `listen_port`, which each host reads from its own cluster file."""
    return replace(spec, listen_host=None, listen_port=None)


def add_counters(config: Config) -> tuple[ServerSpec, ...]:
    """Returns the servers of `config` for the bundles, with the `revision` and `move_count` of the newest version."""
    newest = {spec.name: spec for version in read_file_versions(config) for spec in version.document.servers}
    return tuple(
        replace(spec, revision=newest.get(name, spec).revision, move_count=newest.get(name, spec).move_count)
        for name, spec in config.servers.items()
    )


def _normalize_document(document: ClusterFile) -> ClusterFile:
    """Returns `document` with defaults in the fields that differ between the operator's file and a bundle's."""
    defaults = RunSettings(rounds=1)
    run = replace(document.run, **{name: getattr(defaults, name) for name in _LOCAL_SETTINGS})
    servers = tuple(remove_counters(remove_listen_address(spec)) for spec in document.servers)
    return replace(document, run=run, servers=servers)


def is_newest_version(versions: Sequence[FileVersion], document: ClusterFile) -> bool:
    """Returns whether `document` has no edit since the last of `versions`."""
    return bool(versions) and _normalize_document(versions[-1].document) == _normalize_document(document)


def append_version(
    versions: Sequence[FileVersion], document: ClusterFile, known_servers: Mapping[str, ServerSpec]
) -> list[FileVersion]:
    """Returns `versions`, extended by `document` if it has an edit. `known_servers` are the run's current servers."""
    if is_newest_version(versions, document):
        return list(versions)
    previous = {spec.name: spec for version in versions for spec in version.document.servers}
    normalized = _normalize_document(document)
    is_first = not versions and not known_servers
    servers = tuple(
        spec if is_first else _assign_counters(spec, previous.get(spec.name), known_servers.get(spec.name))
        for spec in normalized.servers
    )
    file_id = f"{len(versions)}-{compute_hash(msgspec.json.encode(normalized))[:12]}"
    return [*versions, FileVersion(file_id, replace(normalized, servers=servers))]


def _assign_counters(spec: ServerSpec, previous: ServerSpec | None, known: ServerSpec | None) -> ServerSpec:
    """Returns `spec` with `revision` and `move_count`, which only an edit raises.

    An unedited entry keeps its revision, so that it cannot undo another operator's move of the server.
    """
    entries = [remove_listen_address(entry) for entry in (previous, known) if entry]
    if unchanged := [entry for entry in entries if remove_counters(entry) == spec]:
        return unchanged[0]
    if not entries:  # An added replica, like a moved one, cannot know whether the run has started.
        return replace(spec, revision=1, move_count=1)
    newest = max(entries, key=lambda entry: entry.revision)
    return replace(spec, revision=newest.revision + 1, move_count=newest.move_count + (spec.host != newest.host))


def read_file_versions(config: Config, file_name: str = VERSIONS_FILE_NAME) -> list[FileVersion]:
    """Returns the versions, oldest first. Raises ConfigError if their file is damaged."""
    path = config.credentials_directory / file_name
    try:
        return msgspec.json.decode(read_checked(path).data, type=list[FileVersion]) if path.exists() else []
    except IntegrityError as error:
        raise ConfigError(f"{error}; copy it from the newest bundle of a server host") from None


def write_file_versions(config: Config, versions: Sequence[FileVersion], file_name: str = VERSIONS_FILE_NAME) -> None:
    """Replaces the file of versions durably."""
    write_checked(config.credentials_directory / file_name, [msgspec.json.encode(versions)])


@contextlib.contextmanager
def lock_file_versions(config: Config, *, should_wait: bool = True) -> Iterator[None]:
    """Locks the file of versions. Without `should_wait`, raises BlockingIOError if another process holds the lock."""
    descriptor = os.open(config.credentials_directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | (0 if should_wait else fcntl.LOCK_NB))
        yield
    finally:
        os.close(descriptor)
