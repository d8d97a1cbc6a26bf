"""The launcher's end of a worker's status file."""

import contextlib
import os
from pathlib import Path
from typing import BinaryIO

from pullpush.files import write_atomically
from pullpush.worker_status import STATUS_FILE_SIZE, WorkerStatus


class StatusFile:
    """One worker's status file. Each start gets a new inode, so that earlier processes cannot overwrite its status."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._status: WorkerStatus | None = None
        self._token: str | None = None

    def begin_start(self, token: str) -> None:
        """Creates the file for the start with `token`. On a full disk, that start has no status."""
        self._status = WorkerStatus(token=token) if self._replace_file(token) else None
        self._token = token

    def end_start(self) -> None:
        """Makes a Worker of the latest start exit in its constructor, and keeps that start's last status."""
        with contextlib.suppress(OSError), self.path.open("rb") as file:
            self._replace_file("")
            self._load_status(file)
        self._token = None

    def read_status(self) -> WorkerStatus | None:
        """Returns the status of the latest start, or None if it has no file."""
        if self._token:
            is_intact = False
            with contextlib.suppress(OSError), self.path.open("rb") as file:
                is_intact = os.fstat(file.fileno()).st_size == STATUS_FILE_SIZE
                self._load_status(file)
            if not is_intact and self._status and not self._status.has_final_model:
                self._status = None  # The worker cannot update a file that a log rotation has removed or truncated.
        return self._status

    def read_heartbeat(self) -> int | None:
        """Returns a value that changes with each heartbeat and each update."""
        with contextlib.suppress(OSError):
            return self.path.stat().st_mtime_ns
        return None

    def _load_status(self, file: BinaryIO) -> None:
        with contextlib.suppress(ValueError):  # Keeps the previous status while a write is in progress.
            if (status := WorkerStatus.read(file)).token == self._token:
                self._status = status

    def _replace_file(self, token: str) -> bool:
        try:
            write_atomically(self.path, [WorkerStatus(token=token).encode()])
        except OSError:
            with contextlib.suppress(OSError):
                self.path.unlink()
            return False
        return True
