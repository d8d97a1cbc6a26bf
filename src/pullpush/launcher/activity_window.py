"""Whether a worker's processes are working: they compute, transfer data or wait for a disk. journal/hung-workers.md."""

import contextlib
from dataclasses import dataclass, field
from pathlib import Path

import psutil

_MIN_BUSY_CPU_FRACTION = 0.02
"""For one thread. In an idle worker, each rank has a thread for each gloo group that polls with about 0.003."""
_MIN_BUSY_BYTES_PER_SECOND = 32 * 2**10
"""For all processes together. A logger that samples the system's metrics stays below it."""
_ACTIVE_STATUSES = (psutil.STATUS_RUNNING, psutil.STATUS_DISK_SLEEP, psutil.STATUS_TRACING_STOP)
"""Starved of CPU time, blocked on storage, where a restart would block too, or stopped by a debugger."""


@dataclass
class ActivityWindow:
    """Consecutive samples of a worker's processes, without the network thread, which follows the others' rounds."""

    processes: list[psutil.Process]
    network_thread_id: int | None
    start_cpu_seconds: dict[tuple[int, int | None], float] = field(init=False)
    start_byte_counts: dict[int, int] = field(init=False)
    seconds: float = 0.0
    sample_count: int = 0
    active_count: int = 0

    def __post_init__(self) -> None:
        self.start_cpu_seconds = self._read_cpu_seconds()
        self.start_byte_counts = self._read_byte_counts()

    def add_sample(self, seconds: float) -> None:
        """Extends the window by `seconds`."""
        self.seconds += seconds
        self.sample_count += 1
        if any(map(_is_active, self.processes)):
            self.active_count += 1

    def is_busy(self) -> bool:
        """Returns whether the processes have worked since the window began."""
        used_seconds = [
            seconds - self.start_cpu_seconds.get(key, 0) for key, seconds in self._read_cpu_seconds().items()
        ]
        byte_count = sum(count - self.start_byte_counts.get(pid, 0) for pid, count in self._read_byte_counts().items())
        return (
            max(used_seconds, default=0) > _MIN_BUSY_CPU_FRACTION * self.seconds
            or byte_count > _MIN_BUSY_BYTES_PER_SECOND * self.seconds
            or 2 * self.active_count > self.sample_count
        )

    def _read_cpu_seconds(self) -> dict[tuple[int, int | None], float]:
        """Returns the CPU time by process and thread. The thread None is a process's ended threads and children."""
        cpu_seconds: dict[tuple[int, int | None], float] = {}
        for process in self.processes:
            with contextlib.suppress(psutil.Error):
                times = process.cpu_times()
                threads = {thread.id: thread.user_time + thread.system_time for thread in process.threads()}
                total_seconds = times.user + times.system + times.children_user + times.children_system
                cpu_seconds[process.pid, None] = total_seconds - sum(threads.values())
                for thread_id in threads.keys() - {self.network_thread_id}:
                    cpu_seconds[process.pid, thread_id] = threads[thread_id]
        return cpu_seconds

    def _read_byte_counts(self) -> dict[int, int]:
        """Returns the bytes that each process has read and written."""
        return {
            process.pid: _read_byte_count(Path(f"/proc/{process.pid}/io"))
            - _read_byte_count(Path(f"/proc/{process.pid}/task/{self.network_thread_id}/io"))
            for process in self.processes
            if process.is_running()
        }


def _read_byte_count(path: Path) -> int:
    """Returns 0 if `path` cannot be read. psutil has no counters for a thread. `read_bytes` covers mapped files."""
    with contextlib.suppress(OSError):
        counters = dict(line.split(": ") for line in path.read_text().splitlines())
        return sum(int(counters[name]) for name in ("rchar", "wchar", "read_bytes"))
    return 0


def _is_active(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.Error):
        return process.status() in _ACTIVE_STATUSES
    return False
