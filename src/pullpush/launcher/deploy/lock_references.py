"""Files beside the cluster file by which `stop` finds a command's lock after `data_directory` or a host was edited."""

import contextlib
import os
import socket
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from pullpush.config import Config
from pullpush.files import check_pinned_paths, write_atomically

_SUFFIX = ".reference"


class LockReference(NamedTuple):
    """The lock of a `server` or `workers` command."""

    host: str
    command_name: str
    path: Path


@contextlib.contextmanager
def publish_lock_reference(config: Config, lock_path: Path) -> Iterator[None]:
    """Records that this process holds `lock_path`, named `<command>-<host>.lock`, for the cluster file of `config`."""
    path = config.resolve_path(lock_path.name + _SUFFIX)
    descriptor = None
    with contextlib.suppress(OSError):  # The directory may be read-only or full.
        write_atomically(path, [_encode_reference(config, lock_path.resolve())])
    with contextlib.suppress(OSError):  # A second copy in memory, which a bundle update cannot delete.
        if hasattr(os, "memfd_create"):
            descriptor = os.memfd_create(_get_memory_file_name(config))
            os.write(descriptor, _encode_reference(config, lock_path.resolve()))
    try:
        yield
    finally:
        if descriptor is not None:
            os.close(descriptor)
        with contextlib.suppress(OSError):
            check_pinned_paths()
            path.unlink()


def list_lock_references(config: Config) -> list[LockReference]:
    """Returns the references, except those from another directory or machine, or whose lock has changed holder."""
    references = []
    for path in (*config.path.parent.glob(f"*.lock{_SUFFIX}"), *_list_memory_files(config)):
        with contextlib.suppress(OSError):
            content = path.read_bytes()
            lock_path = Path(os.fsdecode(content.partition(b"\0")[0]))
            # Another run's lock is not read, since its file system may be unresponsive.
            is_own = content.split(b"\0")[1:2] == [os.fsencode(_resolve_cluster_file(config))]
            if is_own and content == _encode_reference(config, lock_path):
                command_name, _, host = lock_path.stem.partition("-")
                references.append(LockReference(host, command_name, lock_path))
    return references


def _get_memory_file_name(config: Config) -> str:
    """Returns a name with the directory's inode, since another run's bundle can take the directory's path."""
    return f"pullpush-lock-reference-{config.path.parent.stat().st_ino}"


def _list_memory_files(config: Config) -> list[Path]:
    """Returns the references that this user's processes hold open, on Linux."""
    prefix = f"/memfd:{_get_memory_file_name(config)} "
    paths = []
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            for path in (directory / "fd").iterdir() if directory.stat().st_uid == os.geteuid() else ():
                with contextlib.suppress(OSError):
                    if os.readlink(path).startswith(prefix):
                        paths.append(path)
    return paths


def _resolve_cluster_file(config: Config) -> Path:
    """Resolves only the directory, since the file may be a link whose target changes, as in a Kubernetes Secret."""
    return config.path.parent.resolve() / config.path.name


def _encode_reference(config: Config, lock_path: Path) -> bytes:
    names = map(os.fsencode, (str(lock_path), str(_resolve_cluster_file(config)), socket.gethostname()))
    return b"\0".join([*names, lock_path.read_bytes()])
