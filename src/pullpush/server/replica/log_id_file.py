"""The id of the only commit log that a replica reads and accepts records from."""

import contextlib
from pathlib import Path

import msgspec

from pullpush.errors import IntegrityError
from pullpush.files import read_checked, write_checked
from pullpush.protocol.log_id import NO_LOG_ID, LogId

_FILE_NAME = "log-id"


def read_log_id(directory: Path) -> LogId:
    """Returns the stored id, or NO_LOG_ID if the file is missing or damaged. The peers have copies."""
    with contextlib.suppress(IntegrityError):
        return msgspec.json.decode(read_checked(directory / _FILE_NAME).data, type=LogId)
    return NO_LOG_ID


def write_log_id(directory: Path, log_id: LogId) -> None:
    """Stores `log_id`, ignoring errors. A failed write looks like an old disk, which a restart never trusts."""
    with contextlib.suppress(OSError):
        write_checked(directory / _FILE_NAME, [msgspec.json.encode(log_id)])
