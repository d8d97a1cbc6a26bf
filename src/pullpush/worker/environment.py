"""What a launcher passes to a worker process in environment variables, and where workers keep their files."""

import contextlib
import os
from os import PathLike
from pathlib import Path

from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.files import create_directory
from pullpush.host_state import select_host_state_directory
from pullpush.transport.credentials import HOST_VARIABLE

CLUSTER_FILE_VARIABLE = "PULLPUSH_CLUSTER_FILE"
WORKER_INDEX_VARIABLE = "PULLPUSH_WORKER_INDEX"
INITIAL_MODEL_VARIABLE = "PULLPUSH_INITIAL_MODEL_OUTPUT"
REPLAY_DIRECTORY_VARIABLE = "PULLPUSH_REPLAY_DIRECTORY"
"""Set for a script that an auditor runs."""
GRADIENT_STORE_VARIABLE = "PULLPUSH_GRADIENT_STORE"
"""Set in the baseline of `pullpush compare`, to a directory in which the workers find each other."""
FALLBACK_DIRECTORY_NAME = "data"


def load_worker_config(cluster_file: str | PathLike[str] | None = None) -> Config:
    """Loads the launcher's cluster file if there is one, and otherwise `cluster_file`."""
    if not (path := os.environ.get(CLUSTER_FILE_VARIABLE) or cluster_file):
        raise ConfigError("no cluster file: pass its path, or start the script with `pullpush run`")
    return Config.load(path)


def get_world_size(config: Config) -> int:
    """Returns the number of workers that the fleet had when this process started."""
    text = os.environ.get("PULLPUSH_WORKER_COUNT", "")
    return int(text) if text.isdecimal() else config.worker_count


def resolve_worker_index(config: Config, index: int | None) -> int:
    """Returns `index` or the launcher's. Raises ConfigError if they differ, or if the fleet has no such worker."""
    assigned = os.environ.get(WORKER_INDEX_VARIABLE, "")
    text = assigned if index is None else str(index)
    if assigned and assigned != text:
        raise ConfigError(f"`index` is {index}, but {WORKER_INDEX_VARIABLE} is {assigned}; omit `index`")
    if not text:
        raise ConfigError(f"no worker index: pass `index`, set {WORKER_INDEX_VARIABLE}, or use `pullpush workers`")
    # A spare's bundle can predate the worker that it takes over.
    worker_count = max(config.worker_count, get_world_size(config) if assigned and HOST_VARIABLE in os.environ else 0)
    if not text.isdecimal() or int(text) >= worker_count:
        raise ConfigError(f"{config.path}: worker indices are 0 to {worker_count - 1}, not {text}")
    return int(text)


def select_worker_state_directory(config: Config) -> Path:
    """Returns the directory of the workers' files. `run.data_directory` may be on a disk that only the servers have."""
    directory = config.resolve_path(config.run.data_directory)
    with contextlib.suppress(OSError):
        create_directory(directory)
    return directory if os.access(directory, os.W_OK) else select_host_state_directory(config) / FALLBACK_DIRECTORY_NAME
