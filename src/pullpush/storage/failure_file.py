"""Stores why `demo`, `run` or `wait` failed beside the cluster file, for readers while no coordinator leads.

The file ends `log --follow` and evaluators until the run resumes. `demo` and `run` remove it when they start, and a
reader when it sees a later round. A missed `finish_by` is ignored once it has been moved, or while a replica answers.
"""

import contextlib
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

from pullpush.config import Config
from pullpush.files import write_atomically

FAILURE_FILE_NAME = "failure.txt"
OVERDUE_REASON = "finish_by passed before the last round"
_ROUND_PREFIX = "\nlast round: "


def write_failure_file(directory: Path, reason: str, last_round: int | None = None) -> None:
    """Tells the run's readers that no more rounds will follow. A round after `last_round` proves a resumption."""
    text = reason if last_round is None else f"{reason}{_ROUND_PREFIX}{last_round}"
    with contextlib.suppress(OSError):  # A full disk must not hide the error itself.
        write_atomically(directory / FAILURE_FILE_NAME, [text.encode(errors="backslashreplace"), b"\n"])


def read_failure_file(config: Config, *, are_servers_running: bool = False) -> str | None:
    """Returns why the last launcher failed. A missed `finish_by` counts only if still past, with the servers down."""
    reason, _ = _parse_failure_file(config.path.parent)
    is_overdue = config.run.finish_by is not None and config.run.finish_by < datetime.now(UTC)
    if reason == OVERDUE_REASON and (are_servers_running or not is_overdue):
        return None
    return reason


def read_unresumed_failure(directory: Path, committed_round: int) -> str | None:
    """Returns the cause of a failure that no round has followed. Servers of releases up to 0.2.3 may not store it."""
    reason, last_round = _parse_failure_file(directory)
    return reason if last_round == committed_round else None


def remove_outdated_failure_file(directory: Path, committed_round: int) -> None:
    """Removes the file if `committed_round` is after the failure. Readers do it, as servers run on other hosts."""
    with contextlib.suppress(OSError):
        _, last_round = _parse_failure_file(directory)
        if last_round is not None and committed_round > last_round:
            remove_failure_file(directory)


def _parse_failure_file(directory: Path) -> tuple[str | None, int | None]:
    with contextlib.suppress(FileNotFoundError):
        reason, _, last_round = (directory / FAILURE_FILE_NAME).read_text("utf-8").strip().partition(_ROUND_PREFIX)
        return reason, int(last_round) if last_round.isdecimal() else None
    return None, None


def remove_failure_file(directory: Path) -> None:
    """Tells the run's readers that it has resumed."""
    (directory / FAILURE_FILE_NAME).unlink(missing_ok=True)


@contextlib.contextmanager
def remove_failure_file_provisionally(directory: Path) -> Iterator[None]:
    """Removes the file, and restores it if the block raises."""
    reason, last_round = _parse_failure_file(directory)
    remove_failure_file(directory)
    try:
        yield
    except BaseException:
        if reason:
            write_failure_file(directory, reason, last_round)
        raise
