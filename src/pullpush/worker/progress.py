"""Whether the training script is making steps, for its launcher and for `status`. journal/hung-workers.md.

The launcher reads a memory-mapped file, so it needs nothing from a process that holds the GIL or is stopped.
"""

import asyncio
import contextlib
import mmap
import os
import threading
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import numpy as np

from pullpush.protocol.messages import HEARTBEAT_SECONDS, WorkerReport

PROGRESS_FILE_VARIABLE = "PULLPUSH_PROGRESS_FILE"
STALL_REPORT_SECONDS = 5.0

PROGRESS_DTYPE = np.dtype(
    [
        ("pid", np.int64),
        ("network_thread_id", np.int64),
        ("is_training", np.int64),
        ("progress_at", np.float64),
        ("longest_gap_seconds", np.float64),
    ]
)
"""`is_training` is 1 while the script has control, and 0 while the worker waits for the run or has left it."""


def read_progress_file(path: Path) -> np.void | None:
    """Returns the fields of PROGRESS_DTYPE, or None if the script has not created its worker yet."""
    with contextlib.suppress(FileNotFoundError):
        if len(content := path.read_bytes()) == PROGRESS_DTYPE.itemsize:
            fields: np.void = np.frombuffer(content, PROGRESS_DTYPE)[0]
            return fields
    return None


def _map_progress_file() -> mmap.mmap | bytearray:
    """Returns private memory without a launcher, and on a full disk, which must not stop the training."""
    content = bytearray(PROGRESS_DTYPE.itemsize)
    if path := os.environ.get(PROGRESS_FILE_VARIABLE):
        # Not truncated, because an earlier worker of this process may still have it mapped.
        with contextlib.suppress(OSError), open(os.open(path, os.O_RDWR | os.O_CREAT, 0o666), "r+b") as file:
            file.write(content)
            file.flush()
            return mmap.mmap(file.fileno(), len(content))
    return content


class Progress:
    """One worker's progress. A gap is the time from the start of a round or from a step until the next step."""

    def __init__(self) -> None:
        self._fields = np.frombuffer(_map_progress_file(), PROGRESS_DTYPE)[0]
        self._fields["pid"] = os.getpid()

    def start_training(self) -> None:
        """Notes that the script gets control."""
        self._fields["progress_at"] = time.monotonic()
        self._fields["is_training"] = 1

    def stop_training(self) -> None:
        """Notes that the worker waits for the run, or has left it."""
        self.record_step()
        self._fields["is_training"] = 0

    def record_step(self) -> None:
        """Ends the current gap."""
        if (gap_seconds := self._get_gap_seconds()) > self._fields["longest_gap_seconds"]:
            self._fields["longest_gap_seconds"] = gap_seconds
        self._fields["progress_at"] = time.monotonic()

    async def send_heartbeats(self, send_report: Callable[[WorkerReport], Awaitable[None]]) -> None:
        """Runs on the network thread, forever. A heartbeat also reports a gap twice as long as any earlier one."""
        self._fields["network_thread_id"] = threading.get_native_id()
        while True:
            await asyncio.sleep(HEARTBEAT_SECONDS)
            gap_seconds = self._get_gap_seconds()
            is_stalled = gap_seconds > max(STALL_REPORT_SECONDS, 2 * self._fields["longest_gap_seconds"])
            await send_report(WorkerReport("heartbeat", 0, waited_seconds=gap_seconds if is_stalled else None))

    def _get_gap_seconds(self) -> float:
        return time.monotonic() - float(self._fields["progress_at"]) if self._fields["is_training"] else 0.0
