"""Child processes that can be restarted and that never outlive the process that started them."""

import contextlib
import functools
import os
import signal
import subprocess
import time
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path

import psutil

from pullpush.config_error_file import CONFIG_ERROR_FILE_VARIABLE
from pullpush.errors import ConfigError, WorkerConfigError

STOP_TIMEOUT_SECONDS = 3.0
_KILL_TIMEOUT_SECONDS = 3.0
_LOG_TAIL_BYTES = 8192

# Leads a child's process group. Its `read` returns once this process has exited, even by SIGKILL.
_GUARD_COMMAND = ("/bin/sh", "-c", "trap '' HUP INT TERM; read line; kill -s KILL 0")


@functools.cache
def _get_guard_pipe() -> int:
    """Returns the read end of a pipe whose write end stays open for the life of this process."""
    return os.pipe()[0]


class ManagedProcess:
    """A command in a process group of its own. Signals reach all of its descendants.

    Output is appended to `log_path`, or goes to this process's streams if that is None. A variable whose value in
    `environment` is None is not inherited.
    """

    def __init__(
        self,
        name: str,
        command: Sequence[str],
        log_path: Path | None,
        environment: Mapping[str, str | None] | None = None,
        *,
        niceness: int = 0,
    ) -> None:
        self.name = name
        self.command = list(command)
        self.log_path = log_path
        self.environment = dict(environment or {})
        self.niceness = niceness
        self._process: subprocess.Popen[bytes] | None = None
        self._guard: subprocess.Popen[bytes] | None = None
        self._log_offset = 0
        self._config_error_path: Path | None = None
        self._report_paths: list[Path] = []

    @property
    def pid(self) -> int:
        """The process id of the latest start."""
        assert self._process, f"{self.name} was never started"
        return self._process.pid

    @property
    def is_running(self) -> bool:
        """Whether the command was started and has not exited."""
        return self._process is not None and self._process.poll() is None

    def get_exit_code(self) -> int | None:
        """Returns the exit code of the latest start, which is negative after a signal, or None if there is none."""
        return self._process.poll() if self._process else None

    def start(self) -> None:
        """Starts the command, after killing whatever an earlier start left."""
        self.kill()
        for path in self._report_paths:
            path.unlink(missing_ok=True)
        with contextlib.ExitStack() as stack:
            log = None
            if self.log_path:
                self.log_path.parent.mkdir(parents=True, exist_ok=True)
                log = stack.enter_context(self.log_path.open("ab"))
                self._log_offset = log.tell()
            null = subprocess.DEVNULL
            self._guard = subprocess.Popen(
                _GUARD_COMMAND, stdin=_get_guard_pipe(), stdout=null, stderr=null, process_group=0
            )
            try:
                self._process = subprocess.Popen(
                    self.command,
                    stdin=null,
                    stdout=log,
                    stderr=log,
                    env={
                        name: value for name, value in {**os.environ, **self.environment}.items() if value is not None
                    },
                    process_group=self._guard.pid,
                )
            except OSError as error:
                self.kill()
                raise ConfigError(f"cannot start {self.command[0]!r}: {error.strerror}") from None
        if self.niceness:
            os.setpriority(os.PRIO_PGRP, self._guard.pid, os.getpriority(os.PRIO_PROCESS, 0) + self.niceness)

    def send_signal(self, number: int) -> None:
        """Signals the command and its descendants; SIGSTOP and SIGCONT pause and resume them."""
        if self._guard:
            os.killpg(self._guard.pid, number)
            os.kill(self._guard.pid, signal.SIGCONT)

    def wait(self, timeout_seconds: float | None = None) -> int | None:
        """Returns the exit code, or None after the timeout."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            return self._process.wait(timeout_seconds) if self._process else None
        return None

    def kill(self) -> None:
        """Sends SIGKILL to the command and its descendants, and waits for the command."""
        descendants = self._list_descendants()  # torchrun gives each rank a process group of its own.
        self.send_signal(signal.SIGKILL)
        for descendant in descendants:
            with contextlib.suppress(psutil.Error):
                descendant.kill()
        # Without a timeout, `wait` hangs on Popen's lock if an interrupt landed inside an earlier `poll`.
        self.wait(_KILL_TIMEOUT_SECONDS)
        guard = self._guard
        self._guard = None
        if guard:
            guard.wait()

    def _list_descendants(self) -> list[psutil.Process]:
        with contextlib.suppress(psutil.Error):
            return list(psutil.Process(self.pid).children(recursive=True)) if self.is_running else []
        return []

    def read_log_tail(self, line_count: int = 15) -> str:
        """Returns the last lines that the latest start wrote to the log, for error messages."""
        if not self.log_path:
            return ""
        with self.log_path.open("rb") as file:
            file.seek(max(self._log_offset, self.log_path.stat().st_size - _LOG_TAIL_BYTES))
            lines = file.read().decode(errors="replace").splitlines()[-line_count:]
        return "\n".join([f"The end of {self.log_path}:", *(f"  {line}" for line in lines)]) if lines else ""

    def add_report_file(self, variable: str, directory: Path, suffix: str) -> Path:
        """Returns the path of a file that the command finds in `variable`. Every later start first removes it."""
        directory.mkdir(parents=True, exist_ok=True)
        path = directory / f"{self.name}.{suffix}"
        self.environment[variable] = str(path)
        self._report_paths.append(path)
        return path

    def collect_config_errors(self, directory: Path) -> None:
        """Makes every later start record its ConfigError in `directory`, for `read_config_error`."""
        self._config_error_path = self.add_report_file(CONFIG_ERROR_FILE_VARIABLE, directory, "error")

    def read_config_error(self) -> str | None:
        """Returns the message of the ConfigError with which the latest start exited. A signal is another cause."""
        exit_code = self.get_exit_code()
        if exit_code is None or exit_code <= 0 or not (self._config_error_path and self._config_error_path.exists()):
            return None
        return self._config_error_path.read_text("utf-8")

    def check_config_error(self) -> None:
        """Raises WorkerConfigError if the latest start exited with a ConfigError."""
        if (cause := self.read_config_error()) is not None:
            location = f"\nIts traceback is in {self.log_path}" if self.log_path else ""
            raise WorkerConfigError(f"{self.name} exited with ConfigError: {cause}{location}")


def stop_processes(processes: Collection[ManagedProcess], timeout_seconds: float = STOP_TIMEOUT_SECONDS) -> None:
    """Sends SIGTERM to all processes, and SIGKILL to whatever is left after the timeout."""
    deadline = time.monotonic() + timeout_seconds
    for process in processes:
        process.send_signal(signal.SIGTERM)
    for process in processes:
        process.wait(max(0.0, deadline - time.monotonic()))
        process.kill()
