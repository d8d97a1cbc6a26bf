"""Decides which files a local run may write or move, judged on the resolved paths of its cluster file.

`run.data_directory`, `run.credentials_directory` and `run.initial_model` can name any path, where the user's files or
another run's may be. See journal/bugs/loss-1010-overwritten-initial-model.md.
"""

import os
from pathlib import Path

from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.file_versions import VERSIONS_FILE_NAME
from pullpush.files import compute_hash, create_directory, write_durably
from pullpush.launcher.local.launch_record import LaunchRecord
from pullpush.launcher.locks import hold_lock
from pullpush.storage.data_origin import LAUNCH_ID_FILE_NAME, RUN_ID_FILE_NAME
from pullpush.transport.credentials import AUTHORITY, ETCD_AUTHORITY

_DATA_PATTERNS = ("log.sqlite*", "auditors", "corrections", "marks", "states", "host-*.servers", "workers-*.servers")
"""The entries that a run's processes create in `run.data_directory`, besides one directory per server."""


def list_data_paths(config: Config) -> list[Path]:
    """Returns the entries of `run.data_directory` whose names the run's processes use."""
    directory = config.resolve_path(config.run.data_directory)
    return [path for pattern in (*_DATA_PATTERNS, *config.servers) for path in sorted(directory.glob(pattern))]


def has_started_servers(config: Config) -> bool:
    """Returns whether a launch has taken `run.data_directory` into use."""
    return config.resolve_path(config.run.data_directory, LAUNCH_ID_FILE_NAME).exists() or bool(list_data_paths(config))


def compute_model_file_hash(config: Config) -> str | None:
    """Returns the hash of the file `run.initial_model`, or None if there is no such file."""
    path = config.initial_model_path
    return compute_hash(path.read_bytes()) if path.is_file() else None


def claim_new_paths(config: Config, record: LaunchRecord) -> None:
    """Marks the credentials as those of `record`. Raises ConfigError if the new run would change or adopt a file."""
    path = config.initial_model_path
    is_own_model = record.model_file_hash is not None and record.model_file_hash == compute_model_file_hash(config)
    if os.path.lexists(path) and not is_own_model:
        raise ConfigError(
            f"{path} exists, and a new run writes its round 0 to that path (run.initial_model); to start from that "
            "file, move it or leave run.initial_model at its default, and pass the file as --initial-model"
        )
    check_data_directory(config, record)
    directory = config.credentials_directory
    run_paths = [directory / name for name in (RUN_ID_FILE_NAME, VERSIONS_FILE_NAME)]
    # A key is written anew unless its certificate is there too.
    run_paths += [
        directory / f"{name}.key" for name in (AUTHORITY, ETCD_AUTHORITY) if not (directory / f"{name}.pem").exists()
    ]
    _check_launch_id(directory, run_paths, record, "run.credentials_directory")
    _write_launch_id(directory, record, 0o700)


def check_data_directory(config: Config, record: LaunchRecord) -> None:
    """Raises ConfigError if `run.data_directory` has another run's files, or the user's under a name that runs use."""
    directory = config.resolve_path(config.run.data_directory)
    _check_launch_id(directory, [*list_data_paths(config), directory / RUN_ID_FILE_NAME], record, "run.data_directory")


def claim_data_directory(config: Config, record: LaunchRecord) -> None:
    """Marks `run.data_directory` as that of `record`. Raises like `check_data_directory`."""
    directory = config.resolve_path(config.run.data_directory)
    if record.launch_id and not (directory / LAUNCH_ID_FILE_NAME).exists():
        with hold_lock(directory / f"{LAUNCH_ID_FILE_NAME}.lock", f"a launcher with the data directory {directory}"):
            check_data_directory(config, record)
            _write_launch_id(directory, record)
    check_data_directory(config, record)


def _check_launch_id(directory: Path, run_paths: list[Path], record: LaunchRecord, key: str) -> None:
    """Raises ConfigError if `directory` has another launch's id or, without any id, one of `run_paths`."""
    id_path = directory / LAUNCH_ID_FILE_NAME
    if id_path.exists():
        foreign_paths = [] if id_path.read_text(errors="replace") == record.launch_id else [id_path]
    else:  # A run that an earlier release started has no id.
        foreign_paths = [path for path in run_paths if os.path.lexists(path)] if record.launch_id else []
    if foreign_paths:
        raise ConfigError(
            f"{directory} has {foreign_paths[0].name}, which this run did not write; give each run its own {key}"
        )


def _write_launch_id(directory: Path, record: LaunchRecord, mode: int = 0o777) -> None:
    if record.launch_id:
        create_directory(directory, mode)
        write_durably(directory / LAUNCH_ID_FILE_NAME, [record.launch_id.encode()])
