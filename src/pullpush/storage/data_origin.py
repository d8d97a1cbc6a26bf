"""Tells the data directory that a one-host run's servers use from a copy of it, and from another run's."""

import contextlib
import socket
from pathlib import Path

from pullpush.config import Config
from pullpush.files import write_durably

_RUN_ID_FILE_NAME = "run.id"


def _get_server_file(config: Config, host: str, suffix: str) -> Path:
    return config.resolve_path(config.run.data_directory, f"server-{host}.{suffix}")


def record_origin(config: Config, host: str) -> None:
    """Stores the inode of the lock file of `pullpush server`. A rename keeps the inode, and a copy does not."""
    path = _get_server_file(config, host, "origin")
    with contextlib.suppress(OSError):  # Servers must start on a full disk too.
        path.unlink(missing_ok=True)
        write_durably(path, [str(_get_server_file(config, host, "lock").stat().st_ino).encode()])


def is_data_copy(config: Config) -> bool:
    """Returns whether `pullpush server` wrote the data directory's files elsewhere, or as another host."""
    if not any(config.resolve_path(config.run.data_directory).glob("server-*.lock")):
        return False
    host = config.get_servers("replica")[0].host
    lock_path = _get_server_file(config, host, "lock")
    if not lock_path.exists():
        return True
    try:
        return _get_server_file(config, host, "origin").read_bytes() != str(lock_path.stat().st_ino).encode()
    except FileNotFoundError:  # Earlier releases recorded only the machine, in the lock file.
        return lock_path.read_text(errors="replace").partition(" ")[2] not in ("", socket.gethostname())


def has_foreign_data(config: Config) -> bool:
    """Returns whether the data directory has a run id that differs from that of the credentials."""
    try:
        stored_id = config.resolve_path(config.run.data_directory, _RUN_ID_FILE_NAME).read_bytes()
        return stored_id != (config.credentials_directory / _RUN_ID_FILE_NAME).read_bytes()
    except OSError:  # Only `init` writes an id, and the directory may be on another machine.
        return False
