"""The output directory of a local run that has no `--output-directory`."""

from collections.abc import Mapping
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import msgspec

from pullpush.config import CLUSTER_FILE_NAME, Config
from pullpush.files import compute_hash
from pullpush.inspection.console import print_message
from pullpush.inspection.summary import is_summary_final
from pullpush.launcher.local.launch_record import LaunchRecord
from pullpush.launcher.local.local_cluster import has_stored_final_round

_RUNS_DIRECTORY = Path("runs")


def select_default_directory(command_name: str, options: Mapping[str, Any], finish_by: str | None) -> Path:
    """Returns the directory of the newest run with these options, or the next one if that run has ended."""
    name = f"{command_name}-{compute_hash(msgspec.json.encode(options, order='sorted'))[:8]}"
    suffixes = [path.name.removeprefix(f"{name}-") for path in _RUNS_DIRECTORY.glob(f"{name}-*")]
    number = max((int(suffix) for suffix in suffixes if suffix.isdecimal()), default=1)
    directory = _RUNS_DIRECTORY / (name if number == 1 else f"{name}-{number}")
    if not _has_ended(directory, finish_by):
        return directory
    print_message(f"The run in {directory} has ended, so this is a new run; --output-directory reopens that one")
    return _RUNS_DIRECTORY / f"{name}-{number + 1}"


def _has_ended(directory: Path, finish_by: str | None) -> bool:
    """Returns whether resuming could only export an old model: it was exported, or its deadline has passed."""
    record = LaunchRecord.load(directory)
    if record is None or not (directory / CLUSTER_FILE_NAME).exists():
        return False
    config = Config.load(directory / CLUSTER_FILE_NAME)
    deadline = config.run.finish_by if finish_by == record.finish_by else None
    is_overdue = deadline is not None and deadline < datetime.now(UTC)
    if (is_export_final := is_summary_final(directory)) is None:
        is_export_final = record.is_export_final
    if not (is_export_final or has_stored_final_round(config)):  # An exported run's rounds may have been deleted.
        return is_overdue
    # The last round can commit during the export for a missed deadline.
    needs_export = record.is_export_pending or (is_export_final is False and not is_overdue)
    return not needs_export or bool(record.list_changed_inputs())
