"""A directory for each process, as on a host of its own, so that it learns nothing through a shared disk."""

import itertools
import os
import shutil

from msgspec.structs import replace

from pullpush.config import CLUSTER_FILE_NAME, Config
from pullpush.file_versions import VERSIONS_FILE_NAME, read_file_versions
from pullpush.launcher.deploy.bundles import HOST_FILE_NAME
from pullpush.transport.credentials import SKETCH_SEED_FILE, get_host_identity


def copy_disk(source, target):
    """Links the aggregates, which are most of a replica's bytes and are never modified in place."""

    def copy_file(source_path, target_path):
        if source_path.endswith(".aggregate"):
            os.link(source_path, target_path)
        else:
            shutil.copy2(source_path, target_path)

    shutil.copytree(source, target, copy_function=copy_file)


def _replace_file(path, content):
    temporary_path = path.with_name(f"{path.name}.part")
    temporary_path.write_bytes(content)
    temporary_path.replace(path)


class HostDirectory:
    """One process's cluster file, credentials, learned addresses and other state.

    The directory of a replica or an etcd member is in the operator's data directory, where the tests read it. With
    `is_data_shared`, the process uses all of that, as the servers of a run on SQLite must. Only workers have a `host`.
    """

    def __init__(self, config, name, *, is_data_shared, host=None):
        self.name = name
        self._host = host
        paths = (config.resolve_path("hosts", f"{name}.{number}") for number in itertools.count())
        self.path = next(path for path in paths if not path.exists())
        self.cluster_file = self.path / CLUSTER_FILE_NAME
        self.document = None
        """That of the newest bundle."""
        self._operator_data = config.resolve_path(config.run.data_directory)
        self._data = self.path / config.run.data_directory
        (self.path / config.run.credentials_directory).mkdir(parents=True)
        for link_name in ("logs", "history", config.run.initial_model):
            (self.path / link_name).symlink_to(config.resolve_path(link_name))
        (self.path / "operator").symlink_to(config.path.parent)
        (self.path / "replicas").symlink_to(self._operator_data)
        if is_data_shared:
            self._data.symlink_to(self._operator_data)

    def copy_bundle(self, config):
        """Copies the operator's file and certificates. A reader is an operator on another machine."""
        names = [SKETCH_SEED_FILE, *(path.name for path in config.credentials_directory.glob("*.pem"))]
        names.append("ca.key" if self.name.startswith(("reader", "archiver")) else VERSIONS_FILE_NAME)
        if self._host:
            names = ["ca.pem", get_host_identity(self._host).file_name]
            (self.path / config.run.credentials_directory / HOST_FILE_NAME).write_text(self._host)
        for name in names:
            content = (config.credentials_directory / name).read_bytes()
            _replace_file(self.path / config.run.credentials_directory / name, content)
        self.document = replace(config.document, servers=read_file_versions(config)[-1].document.servers)
        self.document.save(self.cluster_file)

    def load_config(self):
        return Config(self.document, self.cluster_file)

    def create_data_directory(self):
        """Restores the links to the operator's data directory, which a fault may have removed."""
        self._operator_data.mkdir(exist_ok=True)
        self._data.mkdir(exist_ok=True)
        if self.name.startswith("replica") and not self._data.is_symlink():
            link = self._data / self.name
            if not link.is_symlink() and not link.exists():
                link.symlink_to(self._operator_data / self.name)
            link.resolve().mkdir(exist_ok=True)

    def list_state_files(self):
        """Returns what the process has stored besides a replica's or an etcd member's own directory."""
        paths = [] if self._data.is_symlink() else self._data.rglob("*")
        return [path for path in paths if path.is_file() and self._data / self.name not in path.parents]

    def detach_disk(self):
        """Moves the server's directory here, for a successor of the same name. Its process must not be running."""
        source = self._operator_data / self.name
        if self._data.is_symlink():
            self._data.unlink()
        self._data.mkdir(exist_ok=True)
        if source.exists():
            (self._data / self.name).unlink(missing_ok=True)
            source.rename(self._data / self.name)
        return self._data / self.name
