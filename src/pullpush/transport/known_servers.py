"""What one process has learned of the run's servers, and the file that keeps it across a restart."""

import contextlib
from collections.abc import Iterable
from os import PathLike
from pathlib import Path

import msgspec
from msgspec.structs import replace

from pullpush.concurrency import Signal
from pullpush.config import Config, ServerSpec
from pullpush.errors import ConfigError, IntegrityError
from pullpush.file_versions import FileVersion, read_file_versions, remove_counters
from pullpush.files import compute_hash, create_directory, read_checked, write_checked
from pullpush.host_state import list_host_state_directories
from pullpush.protocol.membership import Membership
from pullpush.protocol.membership_changes import apply_moves
from pullpush.protocol.server_list import ServerList, TaggedRevocation
from pullpush.transport.credentials import AUTHORITY

_SERVER_ROLES = ("coordinator", "aggregator", "replica", "etcd")


def is_operator_directory(config: Config) -> bool:
    """Returns whether the credentials are those that `pullpush init` or `run` created, and not a bundle's."""
    return (config.credentials_directory / f"{AUTHORITY}.key").exists()


def load_known_config(path: str | PathLike[str], role: str = "operator") -> Config:
    """Returns a cluster file with the servers that this host's processes of `role` have learned."""
    return KnownServers(Config.load(path), role).config


class KnownServers:
    """Merges server lists. `config` is the cluster file with the servers and the `finish_by` of `server_list`."""

    def __init__(self, file_config: Config, role: str) -> None:
        self._role = role
        self.server_list = ServerList(authority=read_authority(file_config))
        self.changed = Signal()
        self.file_config = self.config = file_config
        self.versions: list[FileVersion] = []
        self._stored_list: ServerList | None = None
        self.reload_files(file_config)

    @property
    def has_pending_version(self) -> bool:
        """Whether this host has a version of the cluster file that the run is not known to have applied."""
        return bool(self.versions) and self.versions[-1].id not in self.server_list.file_ids

    def apply_moves(self, membership: Membership) -> Membership:
        """Returns `membership` with the addresses that this process knows."""
        return apply_moves(membership, self.server_list.authority, self.config, self.versions)

    def reload_files(self, file_config: Config) -> None:
        """Adopts `file_config`, and what `pullpush init` or another process of this host has written meanwhile."""
        self.file_config = file_config
        with contextlib.suppress(
            ConfigError, OSError
        ):  # `init` reports the damage, and the servers have the committed list.
            self.versions = read_file_versions(file_config)
        # The operator's own file has no counters, and a worker's bundle has no versions.
        document = self.versions[-1].document if self.versions else file_config.document
        server_list = self.server_list.add_moves(document.servers)
        for path in self._list_paths():
            with contextlib.suppress(IntegrityError):
                self._stored_list = msgspec.json.decode(read_checked(path).data, type=ServerList)
                server_list = server_list.merge_list(self._stored_list)
        self._set_list(server_list)

    def learn_list(self, server_list: ServerList) -> None:
        """Merges a list from a server or from the operator, and stores the result if it can."""
        if (merged := self.server_list.merge_list(server_list)) != self.server_list:
            self._set_list(merged)
        if self._needs_storing():
            self._store_list(merged)
        elif merged.revocations:  # A stored `finish_by` would hide the operator's edits of it from `wait`.
            self._store_list(ServerList(authority=merged.authority, revocations=merged.revocations))

    def add_revocations(self, revocations: Iterable[TaggedRevocation]) -> None:
        """Like `learn_list`, for a list that has only `revocations`."""
        self.learn_list(ServerList(authority=self.server_list.authority, revocations=tuple(revocations)))

    def _set_list(self, server_list: ServerList) -> None:
        has_changed = server_list != self.server_list
        self.server_list = server_list
        config = _apply_list(self.file_config, server_list, has_pending_version=self.has_pending_version)
        if config.document != self.config.document:
            self.config = config
        if has_changed:
            self.changed.notify()

    def _needs_storing(self) -> bool:
        """Returns whether to store the list.

        Servers always do, for replicas with old disks; others only if it is new.
        """
        if self.server_list.revocations and self._role != "operator":
            return True
        if self._role in _SERVER_ROLES or (
            self._stored_list and (self._stored_list.servers or self._stored_list.moves)
        ):
            return self.server_list.position > (0, 0) or bool(self.server_list.moves)
        configs = self.config, self.file_config
        contents = {(config.run.finish_by, *map(remove_counters, config.document.servers)) for config in configs}
        return len(contents) > 1

    def _store_list(self, server_list: ServerList) -> None:
        if server_list == self._stored_list:
            return
        path, fallback_path = self._list_paths()
        self._stored_list = server_list
        content = msgspec.json.encode(server_list)
        try:
            write_checked(path, [content])
        except OSError:
            with contextlib.suppress(OSError):  # If this fails too, the next start has only the bundle's addresses.
                create_directory(fallback_path.parent)
                write_checked(fallback_path, [content])

    def _list_paths(self) -> tuple[Path, Path]:
        config = self.file_config
        name = f"{'workers' if self._role == 'worker' else 'host'}-{self.server_list.authority}.servers"
        is_operator = self._role == "operator" and is_operator_directory(config)
        directory = config.credentials_directory if is_operator else config.resolve_path(config.run.data_directory)
        return directory / name, list_host_state_directories(config)[1] / name


def read_authority(config: Config) -> str:
    """Returns the `ServerList.authority` of these credentials."""
    with contextlib.suppress(OSError):  # A process without credentials reaches no server.
        return compute_hash((config.credentials_directory / f"{AUTHORITY}.pem").read_bytes())[:16]
    return ""


def _apply_list(file_config: Config, server_list: ServerList, *, has_pending_version: bool) -> Config:
    """Returns `file_config` with the servers of `server_list`, at their newest addresses if the result is valid."""
    run = file_config.run
    committed = server_list.servers or file_config.document.servers
    servers = _add_pending_servers(committed, file_config) if has_pending_version else committed
    if server_list.servers and not has_pending_version:
        run = replace(run, finish_by=server_list.finish_by)

    def keep_listen_address(spec: ServerSpec) -> ServerSpec:
        own = file_config.servers.get(spec.name, spec)
        is_same = own.address == spec.address
        return replace(spec, listen_host=own.listen_host, listen_port=own.listen_port) if is_same else spec

    def create_config(entries: tuple[ServerSpec, ...]) -> Config:
        document = replace(file_config.document, run=run, servers=tuple(map(keep_listen_address, entries)))
        return file_config if document == file_config.document else Config(document, file_config.path)

    try:
        return create_config(tuple(map(server_list.resolve_entry, servers)))
    except ConfigError:  # For example, an edit that the run will refuse spreads a SQLite run over several hosts.
        return create_config(committed)


def _add_pending_servers(committed: tuple[ServerSpec, ...], file_config: Config) -> tuple[ServerSpec, ...]:
    """Returns `committed` plus the file's added servers, without which there may be no leader to commit them.

    The file's etcd members replace the committed members, since starting a cluster needs all of its members.
    """
    members = [spec for spec in committed if spec.role == "etcd"]
    servers = {spec.name: spec for spec in (*file_config.servers.values(), *committed) if spec.role != "etcd"}
    return *servers.values(), *((file_config.get_servers("etcd") or members) if members else ())
