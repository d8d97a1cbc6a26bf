"""The output directory of a local run that has no `--output-directory`."""

import contextlib
from collections.abc import Mapping
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import msgspec

from pullpush.config import CLUSTER_FILE_NAME, Config
from pullpush.errors import ConfigError
from pullpush.files import compute_hash
from pullpush.inspection.console import print_message
from pullpush.inspection.summary import is_summary_final
from pullpush.launcher.local.launch_record import LaunchRecord
from pullpush.launcher.local.local_cluster import find_last_stored_round, has_stored_final_round

_RUNS_DIRECTORY = Path("runs")


def select_default_directory(command_name: str, options: Mapping[str, Any], finish_by: str | None) -> Path:
    """Returns the directory of the newest run with these options, or a new directory if that run has ended."""
    name = f"{command_name}-{compute_hash(msgspec.json.encode(options, order='sorted'))[:8]}"
    number = _find_newest_number(name)
    directory = _get_directory(name, number)
    if not _has_ended(directory, finish_by):
        _check_copies(name, directory)
        return directory
    print_message(f"The run in {directory} has ended, so this is a new run; --output-directory reopens that one")
    while _get_directory(name, number).exists():
        number += 1
    return _get_directory(name, number)


def _get_directory(name: str, number: int) -> Path:
    return _RUNS_DIRECTORY / (name if number == 1 else f"{name}-{number}")


def _list_numbers(name: str) -> list[int]:
    suffixes = [path.name.removeprefix(f"{name}-") for path in _RUNS_DIRECTORY.glob(f"{name}-[1-9]*")]
    return sorted({1, *(int(suffix) for suffix in suffixes if suffix.isdecimal())})


def _read_start_time(directory: Path) -> float | None:
    with contextlib.suppress(ConfigError, OSError):  # Only the newest run's record must be readable.
        if record := LaunchRecord.load(directory):
            return record.started_at
    return None


def _read_last_round(directory: Path) -> int:
    with contextlib.suppress(ConfigError, OSError):
        return find_last_stored_round(Config.load(directory / CLUSTER_FILE_NAME))
    return -1


def _check_copies(name: str, directory: Path) -> None:
    """Raises ConfigError if a numbered copy of `directory` has rounds that resuming `directory` would commit again."""
    if (started_at := _read_start_time(directory)) is None:
        return
    for copy in (_get_directory(name, number) for number in _list_numbers(name)):
        # `directory` is read last, since a running launcher may be adding rounds.
        if _read_start_time(copy) == started_at and _read_last_round(copy) > _read_last_round(directory) >= 0:
            raise ConfigError(
                f"{copy} is a copy of the run in {directory} with later rounds; give --output-directory with the one "
                f"to resume, or move the other out of {_RUNS_DIRECTORY}"
            )


def _find_newest_number(name: str) -> int:
    """Returns the highest directory number, ignoring copies of lower-numbered runs such as dated backups."""
    newest_number = 1
    start_times: set[float] = set()
    for number in _list_numbers(name):
        if (started_at := _read_start_time(_get_directory(name, number))) is not None:
            if started_at in start_times:
                continue
            start_times.add(started_at)
        newest_number = number
    return newest_number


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
    needs_export = record.is_export_pending or is_export_final is False
    return is_overdue or not needs_export or bool(record.list_changed_inputs())
