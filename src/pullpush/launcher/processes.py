"""Child processes that can be restarted and that never outlive the process that started them."""

import atexit
import contextlib
import errno
import functools
import os
import re
import secrets
import signal
import subprocess
import tempfile
import time
import weakref
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path

from pullpush.errors import ConfigError, WorkerConfigError
from pullpush.launcher.status_file import StatusFile
from pullpush.worker_status import STATUS_FILE_VARIABLE, TOKEN_VARIABLE, WorkerStatus

STOP_TIMEOUT_SECONDS = 3.0
_KILL_TIMEOUT_SECONDS = 3.0
_LOG_TAIL_BYTES = 8192
_COMMAND_ERRORS = (errno.ENOENT, errno.ENOTDIR, errno.EACCES, errno.ENOEXEC, errno.ELOOP, errno.ENAMETOOLONG)

# Kills a child and its descendants once this process has exited, even by SIGKILL, which ends the second `read`. The
# script leads the child's process group, and reads the child's pid from descriptor 1. Its working directory still
# refers to the original child if the pid is reused. $1 is the prefix of all tokens of this process.
_GUARD_SCRIPT = """
trap '' HUP INT TERM
list_tree() { echo "$1 -$1"; for child in $(cat /proc/$1/task/*/children); do list_tree "$child"; done; }
read pid <&1 && cd "/proc/$pid" || cd /
read line
read fields < stat && kill -s KILL $(list_tree "$pid")
kill -s KILL $(grep -lsF "$1" /proc/[0-9]*/environ | cut -d / -f 3)
kill -s KILL 0
"""


@functools.cache
def _get_guard_pipe() -> int:
    """Returns the read end of a pipe whose write end stays open for the life of this process."""
    return os.pipe()[0]


def _list_process_tree(pid: int) -> list[int]:
    """Returns `pid` and, on Linux, its descendants."""
    pids = [pid]
    with contextlib.suppress(OSError):
        for thread_directory in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                for child in (thread_directory / "children").read_text().split():
                    pids += _list_process_tree(int(child))
    return pids


@functools.cache
def _get_token_prefix(launcher_pid: int) -> str:
    """Returns the prefix of this process's tokens. Every process with such a token is killed when this one exits."""
    prefix = secrets.token_hex(16)

    def kill_daemons() -> None:
        if os.getpid() == launcher_pid:  # A fork inherits the exit handlers.
            _kill_marked_processes(lambda _, token: token.startswith(prefix))

    atexit.register(kill_daemons)
    return prefix


def _kill_orphans(worker_pids: Mapping[str, int | None]) -> None:
    """Kills the processes whose token is a key of `worker_pids`.

    In another session, only the worker is killed: a script detached the rest on purpose, and other workers may use it.
    """

    def is_orphan(pid: int, token: str) -> bool:
        return token in worker_pids and (pid == worker_pids[token] or os.getsid(pid) == os.getsid(0))

    if worker_pids:
        _kill_marked_processes(is_orphan)


def _kill_marked_processes(should_kill: Callable[[int, str], bool]) -> None:
    """On Linux, kills each process for which `should_kill(pid, token)` holds. Repeats until none has forked."""
    killed_paths: set[Path] = set()
    killed_count = -1
    while len(killed_paths) > killed_count:
        killed_count = len(killed_paths)
        for path in set(Path("/proc").glob("[0-9]*")) - killed_paths:
            with contextlib.suppress(OSError):
                match = re.search(rf"{TOKEN_VARIABLE}=(\w+)", (path / "environ").read_text("latin-1"))
                if match and should_kill(int(path.name), match[1]):
                    os.kill(int(path.name), signal.SIGKILL)
                    killed_paths.add(path)


def _signal_groups(group_ids: Collection[int], number: int) -> None:
    for group_id in group_ids:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.killpg(group_id, number)


class ManagedProcess:
    """A command in a process group of its own. Signals reach all of its descendants.

    Output is appended to `log_path`, or goes to this process's streams if that is None.
    """

    def __init__(
        self,
        name: str,
        command: Sequence[str],
        log_path: Path | None,
        environment: Mapping[str, str] | None = None,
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
        self._terminated_pids: set[int] = set()
        self._token: str | None = None
        self._log_offset = 0
        self._inherited_descriptors: list[int] = []
        self._status_file: StatusFile | None = None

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
        """Returns the exit code of the latest start, which is negative after a signal, or None if there is none.

        A script that handles a stop signal and exits without the final model was ended by that signal.
        """
        if self._process and self._process.returncode is None and self._process.poll() is not None:
            _signal_groups([self.pid], signal.SIGKILL)  # Kills a dead wrapper's children before its pid is reused.
        if not self._process or (exit_code := self._process.returncode) is None:
            return None
        status = self.read_status()
        if exit_code >= 0 and status and status.signal_number and not status.has_final_model:
            return -status.signal_number
        return exit_code

    def attach_anonymous_file(self, variable: str) -> None:
        """Gives every later start the same unlinked file, and its descriptor in `variable`."""
        if hasattr(os, "memfd_create"):  # Writable even on a full disk.
            descriptor = os.memfd_create(self.name)
        else:
            descriptor, path = tempfile.mkstemp()
            os.unlink(path)
        weakref.finalize(self, os.close, descriptor)
        self._inherited_descriptors.append(descriptor)
        self.environment[variable] = str(descriptor)

    def start(self) -> None:
        """Starts the command, after killing whatever an earlier start left."""
        self.kill()
        with contextlib.ExitStack() as stack:
            log = None
            if self.log_path:
                self.log_path.parent.mkdir(parents=True, exist_ok=True)
                log = stack.enter_context(self.log_path.open("ab"))
                self._log_offset = log.tell()
            null = subprocess.DEVNULL
            pid_reader, pid_writer = os.pipe()
            stack.callback(os.close, pid_reader)
            stack.callback(os.close, pid_writer)
            prefix = _get_token_prefix(os.getpid())
            token = self._token = prefix + secrets.token_hex(8)
            if self._status_file:
                self._status_file.begin_start(token)
            self._guard = subprocess.Popen(
                ["/bin/sh", "-c", _GUARD_SCRIPT, "guard", prefix],
                stdin=_get_guard_pipe(),
                stdout=pid_reader,
                stderr=null,
                env={name: value for name, value in os.environ.items() if name != TOKEN_VARIABLE},
                process_group=0,
            )
            try:
                self._process = subprocess.Popen(
                    self.command,
                    stdin=null,
                    stdout=log,
                    stderr=log,
                    env={**os.environ, **self.environment, TOKEN_VARIABLE: token},
                    process_group=self._guard.pid,
                    pass_fds=self._inherited_descriptors,
                )
            except OSError as error:
                self.kill()
                if error.errno not in _COMMAND_ERRORS:  # A transient error, such as a lack of memory.
                    raise OSError(error.errno, f"cannot start {self.command[0]!r}: {error.strerror}") from None
                raise ConfigError(f"cannot start {self.command[0]!r}: {error.strerror}") from None
            os.write(pid_writer, f"{self.pid}\n".encode())
        if self.niceness:
            for group_id in (self._guard.pid, self.pid):
                with contextlib.suppress(ProcessLookupError):
                    os.setpriority(os.PRIO_PGRP, group_id, os.getpriority(os.PRIO_PROCESS, 0) + self.niceness)

    def send_signal(self, number: int) -> None:
        """Signals the command and its descendants; SIGSTOP and SIGCONT pause and resume them."""
        if self._guard:
            # A wrapper such as `timeout` starts a process group of its own, and may outlive its parent's SIGTERM.
            pids = self._terminated_pids.union(_list_process_tree(self.pid) if self.is_running else ())
            self._terminated_pids = pids if number == signal.SIGTERM else set()
            _signal_groups(pids, number)
            os.killpg(self._guard.pid, number)
            os.kill(self._guard.pid, signal.SIGCONT)

    def wait(self, timeout_seconds: float | None = None) -> int | None:
        """Returns the exit code, or None after the timeout."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            return self._process.wait(timeout_seconds) if self._process else None
        return None

    def kill(self) -> None:
        """Sends SIGKILL to the command and its descendants, and waits for the command."""
        _kill_orphans(self._kill_tree())

    def _kill_tree(self) -> dict[str, int | None]:
        """Kills the process tree and the group. Returns the start's token and worker pid, for `_kill_orphans`."""
        self.send_signal(signal.SIGKILL)
        # Without a timeout, `wait` hangs on Popen's lock if an interrupt landed inside an earlier `poll`.
        self.wait(_KILL_TIMEOUT_SECONDS)
        guard = self._guard
        self._guard = None
        if guard:
            guard.wait()
        token, self._token = self._token, None
        if token and self._status_file:  # Ends an orphan in another session that has yet to create its Worker.
            self._status_file.end_start()
        status = self.read_status()
        return {token: status.pid if status else None} if token else {}

    def read_log_tail(self, line_count: int = 15) -> str:
        """Returns the last lines that the latest start wrote to the log, for error messages."""
        if not self.log_path:
            return ""
        lines = []
        with contextlib.suppress(OSError), self.log_path.open("rb") as file:  # The log may have been rotated.
            file.seek(max(self._log_offset, self.log_path.stat().st_size - _LOG_TAIL_BYTES))
            lines = file.read().decode(errors="replace").splitlines()[-line_count:]
        return "\n".join([f"The end of {self.log_path}:", *(f"  {line}" for line in lines)]) if lines else ""

    def attach_status_file(self, directory: Path) -> None:
        """Makes every later start report its state in a file in `directory`, for `read_status`."""
        directory.mkdir(parents=True, exist_ok=True)
        self._status_file = StatusFile(directory / f"{self.name}.status")
        self.environment[STATUS_FILE_VARIABLE] = str(self._status_file.path.absolute())

    def read_status(self) -> WorkerStatus | None:
        """Returns the status of the latest start, or None if it has no status file."""
        return self._status_file.read_status() if self._status_file else None

    def read_heartbeat(self) -> int | None:
        """Returns a value that changes while the latest start makes progress."""
        return self._status_file.read_heartbeat() if self._status_file else None

    def has_contributed(self) -> bool:
        """Returns whether a round includes work of the latest start."""
        return (status := self.read_status()) is not None and status.has_contributed

    def read_config_error(self) -> str | None:
        """Returns the message of the ConfigError with which the latest start exited, or None, as after a signal."""
        status = self.read_status() if (self.get_exit_code() or 0) > 0 else None
        return status.config_error if status else None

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
    worker_pids: dict[str, int | None] = {}
    for process in processes:
        process.wait(max(0.0, deadline - time.monotonic()))
        worker_pids |= process._kill_tree()
    _kill_orphans(worker_pids)  # One scan of /proc, since a scan for each process takes quadratic time.
