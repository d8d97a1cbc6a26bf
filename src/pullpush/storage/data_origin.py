"""The files that tie a data directory to its run: the run's id, and the replicas' head markers."""

import contextlib
from pathlib import Path

import msgspec

from pullpush.config import Config
from pullpush.errors import ConfigError, IntegrityError
from pullpush.files import read_checked
from pullpush.host_state import list_host_state_directories, select_host_state_directory

RUN_ID_FILE_NAME = "run.id"
"""Distinguishes two runs, even with the same initial model. Renewing the certificates does not change it."""

LAUNCH_ID_FILE_NAME = "launch.id"
"""The counterpart of RUN_ID_FILE_NAME for a run of `demo` or `run`."""

LAUNCH_FILE_NAME = "launch.json"
"""Marks the output directory of `demo` or `run`, which has every replica's directory."""


def get_head_marker_path(config: Config, name: str) -> Path:
    """Returns the file, outside the data directory, in which replica `name` keeps the position of its head."""
    return select_host_state_directory(config) / f"{name}.head"


def read_marked_position(config: Config, name: str) -> tuple[int, int] | None:
    """Returns the position in a replica's head marker, or None if the marker is missing, damaged or another run's."""
    # The bundle may have become read-only, or writable, since the marker was written.
    paths = (directory / get_head_marker_path(config, name).name for directory in list_host_state_directories(config))
    return max(filter(None, (_read_head_marker(config, path) for path in paths)), default=None)


def _read_head_marker(config: Config, path: Path) -> tuple[int, int] | None:
    with contextlib.suppress(OSError, IntegrityError):
        content = read_checked(path).data
        run_id, position = msgspec.json.decode(content, type=tuple[bytes, tuple[int, int] | None])
        is_own = run_id == (config.credentials_directory / RUN_ID_FILE_NAME).read_bytes()
        return position if is_own else None
    return None


def has_foreign_data(config: Config) -> bool:
    """Returns whether the data directory has a run id that differs from that of the credentials."""
    for name in (RUN_ID_FILE_NAME, LAUNCH_ID_FILE_NAME):
        with contextlib.suppress(OSError):  # The directory may be on another machine.
            stored_id = config.resolve_path(config.run.data_directory, name).read_bytes()
            if stored_id != (config.credentials_directory / name).read_bytes():
                return True
    return False


def check_run_id(config: Config) -> None:
    """Raises ConfigError if `has_foreign_data`. Each server checks it, since a bundle can change before a restart."""
    if has_foreign_data(config):
        raise ConfigError(
            f"{config.resolve_path(config.run.data_directory)} holds an earlier run; copy this bundle to a new "
            f"directory, or delete {RUN_ID_FILE_NAME} there to resume that run with these credentials"
        )
