"""Kills the workers that hang, so that their supervisor restarts them. journal/hung-workers.md.

A script that validates takes no step either, so the absence of steps is not enough: its processes must also be idle.
"""

import time
from collections.abc import Callable, Iterable
from pathlib import Path

import psutil

from pullpush.launcher.activity_window import ActivityWindow
from pullpush.launcher.processes import ManagedProcess
from pullpush.worker.progress import PROGRESS_FILE_VARIABLE, read_progress_file

IDLE_TIMEOUT_SECONDS = 75.0
_GAP_FACTOR = 10
"""The timeout is at least this multiple of the longest time that the worker has needed for a step."""
_SAMPLE_COUNT_PER_TIMEOUT = 75
_SAMPLE_COUNT_PER_WINDOW = 10
_STARTUP_TIMEOUT_FACTOR = 4
"""For a script that has not created its worker. No earlier gap says how long it may wait for its data."""


class _WorkerWatch:
    """The samples of one worker since its last step."""

    def __init__(self, process: ManagedProcess, path: Path) -> None:
        self.process = process
        self.path = path
        self.hang_count = 0
        self.longest_gap_seconds = 0.0
        self.is_observable = False
        """Whether a start of this command has written its progress file from a process that this launcher can see."""
        self.is_starting = False
        self._pid: int | None = None
        self._progress_at = 0.0
        self._reset()

    def kill_process(self) -> None:
        self.hang_count += 1
        self.process.kill()
        self._reset()

    def _reset(self) -> None:
        self.stalled_seconds = 0.0
        self.idle_seconds = 0.0
        self._window: ActivityWindow | None = None

    def add_sample(self, seconds: float, is_command_observable: bool) -> None:
        # Behind a wrapper such as `docker run`, a healthy worker has no progress file and no visible activity either.
        self.is_starting = is_command_observable and self.process.is_running and not self.path.exists()
        try:
            if self.is_starting:
                self._sample_activity(seconds, None)
            else:
                self._sample_progress(seconds)
        except psutil.Error:
            self._reset()

    def _sample_progress(self, seconds: float) -> None:
        progress = read_progress_file(self.path) if self.process.is_running else None
        if progress is None:
            self._reset()
            return
        self.longest_gap_seconds = max(self.longest_gap_seconds, float(progress["longest_gap_seconds"]))
        has_stepped = progress["progress_at"] != self._progress_at
        self._progress_at = float(progress["progress_at"])
        pid = int(progress["pid"])
        if pid != self._pid:
            self._pid = pid
            self.is_observable = any(process.pid == pid for process in self._list_processes())
            self._reset()
        if has_stepped or not (progress["is_training"] or psutil.Process(pid).status() == psutil.STATUS_STOPPED):
            self._reset()
            return
        self.stalled_seconds += seconds
        self._sample_activity(seconds, int(progress["network_thread_id"]))

    def _sample_activity(self, seconds: float, network_thread_id: int | None) -> None:
        if (window := self._window) is None:
            self._window = ActivityWindow(self._list_processes(), network_thread_id)
            return
        window.add_sample(seconds)
        if window.sample_count == _SAMPLE_COUNT_PER_WINDOW:
            is_idle = (self.is_observable or self.is_starting) and not window.is_busy()
            self.idle_seconds = self.idle_seconds + window.seconds if is_idle else 0.0
            self._window = None

    def _list_processes(self) -> list[psutil.Process]:
        root = psutil.Process(self.process.pid)
        return [root, *root.children(recursive=True)]


class HangDetector:
    """Create it before the processes start, and call `poll` often. The progress files are kept in `directory`.

    `step_timeout_seconds` is `run.step_timeout_seconds`: it replaces the automatic timeout, and applies to a busy
    worker too. Each hang doubles a worker's automatic timeout, so that a long wait for data is not cut off every time.
    """

    def __init__(
        self,
        processes: Iterable[ManagedProcess],
        directory: Path,
        report: Callable[[str], None],
        step_timeout_seconds: float | None = None,
    ) -> None:
        self._report = report
        self._step_timeout_seconds = step_timeout_seconds
        self._sample_seconds = IDLE_TIMEOUT_SECONDS / _SAMPLE_COUNT_PER_TIMEOUT
        self._sampled_at = time.monotonic()
        self._watches = [
            _WorkerWatch(process, process.add_report_file(PROGRESS_FILE_VARIABLE, directory, "progress"))
            for process in processes
        ]

    def poll(self) -> None:
        """Kills each worker that hangs, with all of its descendants."""
        elapsed_seconds = time.monotonic() - self._sampled_at
        if elapsed_seconds < self._sample_seconds:
            return
        self._sampled_at = time.monotonic()
        observable_commands = [watch.process.command for watch in self._watches if watch.is_observable]
        for watch in self._watches:
            # Time in which the launcher itself did not run, as on a suspended machine, does not count.
            watch.add_sample(
                min(elapsed_seconds, 2 * self._sample_seconds), watch.process.command in observable_commands
            )
            if cause := self._describe_hang(watch):
                self._report(f"{watch.process.name} hangs: {cause}; killing its processes")
                watch.kill_process()

    def _describe_hang(self, watch: _WorkerWatch) -> str | None:
        idle_timeout_seconds = IDLE_TIMEOUT_SECONDS * 2**watch.hang_count
        idle_text = f"has been idle for {watch.idle_seconds:.0f} s"
        if watch.is_starting:
            timeout_seconds = max(_STARTUP_TIMEOUT_FACTOR * idle_timeout_seconds, self._step_timeout_seconds or 0)
            return f"it has not created its worker, and {idle_text}" if watch.idle_seconds >= timeout_seconds else None
        if self._step_timeout_seconds is not None:
            cause = f"it has taken no step for run.step_timeout_seconds = {self._step_timeout_seconds:g}"
            return cause if watch.stalled_seconds > self._step_timeout_seconds else None
        if watch.idle_seconds >= max(idle_timeout_seconds, _GAP_FACTOR * watch.longest_gap_seconds):
            return (
                f"it has taken no step for {watch.stalled_seconds:.0f} s, and {idle_text} (run.step_timeout_seconds "
                "allows a longer wait)"
            )
        return None
