"""What a launcher passes to a worker process in environment variables."""

import os
from os import PathLike

from pullpush.config import Config
from pullpush.errors import ConfigError

CLUSTER_FILE_VARIABLE = "PULLPUSH_CLUSTER_FILE"
WORKER_INDEX_VARIABLE = "PULLPUSH_WORKER_INDEX"
GRADIENT_STORE_VARIABLE = "PULLPUSH_GRADIENT_STORE"
INITIAL_MODEL_VARIABLE = "PULLPUSH_INITIAL_MODEL_OUTPUT"


def load_worker_config(cluster_file: str | PathLike[str] | None = None) -> Config:
    """Loads the launcher's cluster file if there is one, so that a script need not change, and else `cluster_file`."""
    if not (path := os.environ.get(CLUSTER_FILE_VARIABLE) or cluster_file):
        raise ConfigError("no cluster file: pass its path, or start the script with `pullpush run`")
    return Config.load(path)


def resolve_worker_index(config: Config, index: int | None) -> int:
    """Returns `index` or the launcher's. Raises ConfigError if they differ, or if the fleet has no such worker."""
    assigned = os.environ.get(WORKER_INDEX_VARIABLE, "")
    text = assigned if index is None else str(index)
    if assigned and assigned != text:
        raise ConfigError(f"`index` is {index}, but {WORKER_INDEX_VARIABLE} is {assigned}; omit `index`")
    if not text:
        raise ConfigError(f"no worker index: pass `index`, set {WORKER_INDEX_VARIABLE}, or use `pullpush workers`")
    if not text.isdecimal() or int(text) >= config.worker_count:
        raise ConfigError(f"{config.path}: worker indices are 0 to {config.worker_count - 1}, not {text}")
    return int(text)
