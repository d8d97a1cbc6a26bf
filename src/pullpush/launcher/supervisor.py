"""Restarts processes that die, with a growing delay, and recognizes crash loops."""

import math
import signal
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Protocol

from pullpush.errors import ConfigError, CrashLoopError
from pullpush.files import check_pinned_paths

POLL_SECONDS = 0.05
CRASH_LOOP_FAILURE_COUNT = 5
_FIRST_DELAY_SECONDS = 0.1
_MAX_DELAY_SECONDS = 10.0


class Process(Protocol):
    """The interface of a supervised process."""

    name: str

    def start(self) -> None: ...

    def get_exit_code(self) -> int | None: ...

    def read_log_tail(self) -> str: ...


@dataclass
class _Entry:
    process: Process
    started_at: float
    restart_at: float | None = None
    failure_count: int = 0
    """Consecutive failures."""
    last_failure: str = ""
    is_finished: bool = False


class Supervisor:
    """Watches started processes. A worker that exits with code 0 is finished; a server never is.

    A process is crash-looping after CRASH_LOOP_FAILURE_COUNT failures in a row, and is still restarted. The count
    starts again at `reset_failure_counts`, or when the process has run for `stable_seconds`. A failure finishes the
    process if `should_restart` returns False for its name. `on_failure` gets that name first, and may raise. If
    `has_progressed` returns True after a failure, the count restarts with that failure.
    """

    def __init__(
        self,
        processes: Iterable[Process],
        report: Callable[[str], None],
        *,
        are_servers: bool = False,
        stable_seconds: float = 60.0,
        should_restart: Callable[[str], bool] = lambda _: True,
        on_failure: Callable[[str], None] = lambda _: None,
        has_progressed: Callable[[str], bool] = lambda _: False,
    ) -> None:
        self._entries = [_Entry(process, time.monotonic()) for process in processes]
        self._should_restart = should_restart
        self._on_failure = on_failure
        self._has_progressed = has_progressed
        self._report = report
        self._are_servers = are_servers
        self._stable_seconds = stable_seconds

    def poll(self) -> None:
        """Detects exits and starts the restarts that are due.

        Raises OSError if the launcher's lock file is gone, since its processes may then be using another run's paths.
        """
        check_pinned_paths()
        now = time.monotonic()
        for entry in self._entries:
            if entry.is_finished:
                continue
            if entry.restart_at is not None:
                if now >= entry.restart_at:
                    self._restart_process(entry)
            elif (exit_code := entry.process.get_exit_code()) is None:
                if now - entry.started_at > self._stable_seconds:
                    entry.failure_count = 0
            elif exit_code == 0 and not self._are_servers:
                entry.is_finished = True
                entry.failure_count = 0
            else:
                self._on_failure(entry.process.name)
                self._record_failure(entry, exit_code, self._should_restart(entry.process.name))

    def add_process(self, process: Process) -> None:
        """Starts and watches `process`, replacing any process with the same name, which must have exited."""
        entry = _Entry(process, time.monotonic())
        self._entries = [*(other for other in self._entries if other.process.name != process.name), entry]
        self._restart_process(entry)

    def _restart_process(self, entry: _Entry) -> None:
        """Starts the process again. An error counts as one more failure, since a later start may succeed."""
        try:
            entry.process.start()
        except (OSError, ConfigError) as error:
            entry.last_failure = f"{entry.process.name} did not start: {error}"
            self._schedule_restart(entry, entry.last_failure)
        else:
            entry.started_at = time.monotonic()
            entry.restart_at = None

    def _record_failure(self, entry: _Entry, exit_code: int, restart: bool) -> None:
        description = f"{entry.process.name} {describe_exit(exit_code)}"
        entry.last_failure = f"{description}\n{entry.process.read_log_tail()}".strip()
        if not restart:
            entry.is_finished = True
            entry.failure_count = 0
            self._report(entry.last_failure)
            return
        if self._has_progressed(entry.process.name):
            entry.failure_count = 0
        self._schedule_restart(entry, description)

    def _schedule_restart(self, entry: _Entry, description: str) -> None:
        delay = min(_FIRST_DELAY_SECONDS * 2 ** min(entry.failure_count, 16), _MAX_DELAY_SECONDS)
        entry.failure_count += 1
        entry.restart_at = time.monotonic() + delay
        self._report(f"{description}; restarting it in {delay:g} s")

    def reset_failure_counts(self) -> None:
        """Tells the supervisor that the run has made progress."""
        for entry in self._entries:
            entry.failure_count = 0

    def get_finished_names(self) -> set[str]:
        """Returns the processes that will not be restarted."""
        return {entry.process.name for entry in self._entries if entry.is_finished}

    def get_crash_loops(self) -> dict[str, str]:
        """Returns the last failure of each crash-looping process, by name."""
        entries = (entry for entry in self._entries if entry.failure_count >= CRASH_LOOP_FAILURE_COUNT)
        return {entry.process.name: entry.last_failure for entry in entries}

    @property
    def is_finished(self) -> bool:
        """Whether every process has finished."""
        return all(entry.is_finished for entry in self._entries)

    def run(
        self,
        tolerated_count: float = math.inf,
        on_poll: Callable[[], None] = lambda: None,
        is_waiting: Callable[[], bool] = lambda: False,
    ) -> None:
        """Polls, and calls `on_poll`, until every process has finished and `is_waiting` returns False.

        Raises CrashLoopError if all unfinished processes, or more than `tolerated_count`, are crash-looping.
        """
        while not self.is_finished or is_waiting():
            time.sleep(POLL_SECONDS)
            self.poll()
            on_poll()
            crash_loops = self.get_crash_loops()
            unfinished_count = len(self._entries) - len(self.get_finished_names())
            if len(crash_loops) > tolerated_count or 0 < len(crash_loops) == unfinished_count:
                raise create_crash_loop_error(list(crash_loops.values()))


def create_crash_loop_error(failures: list[str]) -> CrashLoopError:
    """Returns an error that quotes the first of the failures."""
    subject = "1 process" if len(failures) == 1 else f"{len(failures)} processes"
    return CrashLoopError(f"{subject} failed {CRASH_LOOP_FAILURE_COUNT} times in a row; {failures[0]}")


def describe_exit(exit_code: int) -> str:
    """Returns a phrase for an exit code, which is negative after a signal."""
    if exit_code >= 0:
        return f"exited with code {exit_code}"
    return f"was ended by signal {-exit_code} ({signal.strsignal(-exit_code)})"
