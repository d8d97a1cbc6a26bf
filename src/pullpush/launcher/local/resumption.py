"""Keeps a repeated `run` from ignoring another initial model. journal/exact-resumption.md.

The script starts once, up to its `Worker(...)`, and the hash of that model is compared with round 0. If they differ and
no round has been trained, the run starts from the new model, and the earlier round 0 moves to `untrained-*`. `--resume`
skips that start of the script, so it also helps if worker 0 fails or blocks before its `Worker(...)`.
"""

import shutil
import tempfile
from pathlib import Path

from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.files import create_directory, sync_directory, write_durably
from pullpush.inspection.console import print_message
from pullpush.inspection.summary import OUTPUT_FILE_NAMES
from pullpush.launcher.initial_model import ModelWriter, capture_candidate, compute_initial_hash, describe_difference
from pullpush.launcher.local.local_cluster import find_last_stored_round, list_replica_stores
from pullpush.launcher.local.run_paths import list_data_paths


def check_resumption(config: Config, write_model: ModelWriter) -> None:
    """Raises ConfigError unless the command still gives round 0. A run that has not trained is restarted instead."""
    with capture_candidate(config, write_model) as path:
        if compute_initial_hash(path) == _find_round_zero_hash(config):
            return
        if find_last_stored_round(config) > 0:
            raise ConfigError(describe_difference(config, path, "choose another --output-directory"))
        _restart_untrained_run(config, path)


def _find_round_zero_hash(config: Config) -> str | None:
    for store in list_replica_stores(config):
        if record := store.find_record(0):
            return record.commit.model_hash
    return compute_initial_hash(config.initial_model_path) if config.initial_model_path.exists() else None


def _restart_untrained_run(config: Config, model_path: Path) -> None:
    """Moves round 0 to a subdirectory, so that the servers start from `model_path`."""
    directory = config.path.parent
    kept_directory = Path(tempfile.mkdtemp(prefix="untrained-", dir=directory))
    outputs = [directory / name for name in (*OUTPUT_FILE_NAMES, "report.html")]
    if config.initial_model_path.exists():
        shutil.copy(config.initial_model_path, kept_directory)
    # The initial model is replaced last, so after a crash the next launch finds the same difference and goes on.
    for old_path in filter(Path.exists, outputs):
        shutil.move(old_path, kept_directory)
    create_directory(kept_directory / "data")
    for old_path in list_data_paths(config):
        shutil.move(old_path, kept_directory / "data")
    for changed_directory in (kept_directory / "data", kept_directory, config.resolve_path(config.run.data_directory)):
        sync_directory(changed_directory)
    write_durably(config.initial_model_path, [model_path.read_bytes()])
    print_message(
        f"No round was trained, so the run starts from the new initial model; the old one is in {kept_directory}"
    )
