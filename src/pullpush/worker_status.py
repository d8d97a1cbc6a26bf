"""The file in which a worker process reports its state to its launcher. journal/worker-status.md.

An exit code cannot carry that state, because Python and wrappers such as torchrun turn any exception into code 1. The
launcher creates the file at its full size, so that updates need no free block. Its modification time is the heartbeat.
"""

import contextlib
import os
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any, BinaryIO, Literal

import msgspec
from msgspec.structs import replace

from pullpush.errors import ConfigError, EmptyShardError

CPU_VARIABLE = "PULLPUSH_CAPTURE_ON_CPU"
STATUS_FILE_VARIABLE = "PULLPUSH_STATUS_FILE"
TOKEN_VARIABLE = "PULLPUSH_PROCESS_TOKEN"
"""Identifies the processes of one start of a training command, including orphans that have left its process group."""
HEARTBEAT_SECONDS = 0.5
STATUS_FILE_SIZE = 16384
_MAX_MESSAGE_LENGTH = 2500
"""Keeps the status within STATUS_FILE_SIZE, since JSON needs up to six bytes for a character."""
_STOP_SIGNALS = signal.SIGHUP, signal.SIGINT, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2
"""The signals with which terminals and job schedulers ask a process to stop."""

Phase = Literal["starting", "waiting", "training", "idle", "closed"]
"""The state of a training script:
- starting: the Worker is not constructed yet.
- waiting: in a call that needs the servers.
- training: in the training loop.
- idle: outside the training loop.
- closed: after `close`.
"""


class WorkerStatus(msgspec.Struct, frozen=True, kw_only=True):
    """The state of one start of a training command."""

    token: str = ""
    """The value of TOKEN_VARIABLE for this start. Processes with another token do not write to the file."""
    pid: int | None = None
    """The process that has constructed the Worker."""
    phase: Phase = "starting"
    has_stepped: bool = False
    """Whether start-up is over, which includes the first batch and any compilation."""
    has_contributed: bool = False
    has_final_model: bool = False
    config_error: str | None = None
    """The message of a ConfigError that the script got after its last contribution."""
    is_shard_empty: bool = False
    """Whether `config_error` is from an EmptyShardError."""
    signal_number: int | None = None
    """The last stop signal that a handler of the script has received."""

    @property
    def is_before_loop(self) -> bool:
        """Whether the script is running its own setup code, before its first step."""
        return self.phase == "starting" or (self.phase == "idle" and not self.has_stepped)

    @classmethod
    def read(cls, file: BinaryIO) -> "WorkerStatus":
        """Parses `file`. Raises OSError, or ValueError if a write was in progress."""
        return msgspec.json.decode(os.pread(file.fileno(), STATUS_FILE_SIZE, 0), type=cls)

    def encode(self) -> bytes:
        """Returns the content of the file, whose size is constant."""
        return msgspec.json.encode(self).ljust(STATUS_FILE_SIZE)


_recorded_error: ConfigError | None = None
_is_waiting = False
_has_stepped = False
_heartbeat_at = 0.0
_signal_number: int | None = None


class _RecordingHandler:
    """Records a signal, and then calls the script's handler."""

    def __init__(self, handler: Callable[..., Any]) -> None:
        self._handler = handler
        self._pid = os.getpid()

    def __call__(self, number: int, frame: object) -> Any:
        global _signal_number
        if os.getpid() == self._pid:  # A fork inherits the handlers.
            _signal_number = number
            _update_status()
        return self._handler(number, frame)


def _wrap_signal_handlers() -> None:
    """Wraps the script's current handlers of stop signals, since a handler can hide a signal behind exit code 0."""
    if STATUS_FILE_VARIABLE in os.environ and threading.current_thread() is threading.main_thread():
        for number in _STOP_SIGNALS:
            if callable(handler := signal.getsignal(number)) and not isinstance(handler, _RecordingHandler):
                signal.signal(number, _RecordingHandler(handler))


def exit_if_signaled() -> None:
    """Exits with a shell's code for the signal if the script has handled a stop signal."""
    if _signal_number:
        raise SystemExit(128 + _signal_number)


def record_start() -> None:
    """Records this process's pid, so that the launcher can kill it on a restart even if it is in another session.

    Exits if the launcher has ended this start already. The launcher replaces the status file before it reads the pid,
    so either the launcher finds the pid, or the second update below finds another token.
    """
    _update_status(pid=os.getpid(), config_error=None)
    if not _update_status():
        raise SystemExit("pullpush: exiting, because this worker's wrapper has died and the launcher replaces it")


def record_phase(phase: Phase) -> None:
    """Records that the script is in `phase` from now on."""
    global _is_waiting
    _is_waiting = phase == "waiting"
    _update_status(phase=phase)


@contextlib.contextmanager
def record_wait(next_phase: Phase) -> Iterator[None]:
    """Sets the phase to "waiting" during a call that needs the servers; then to `next_phase`, or "idle" on an error."""
    _wrap_signal_handlers()
    record_phase("waiting")
    phase: Phase = "idle"
    try:
        with record_config_errors():
            yield
        phase = next_phase
    finally:
        if _is_waiting:  # False if a failed constructor has set the phase to "closed".
            record_phase(phase)


@contextlib.contextmanager
def record_loop() -> Iterator[None]:
    """Sets the phase to "training" during a training loop. The step timeout does not apply after the loop."""
    _update_status(only_from="idle", phase="training")
    try:
        with record_config_errors():
            yield
    finally:
        _update_status(only_from="training", phase="idle")


def record_progress(step_count: int) -> None:
    """Records that the loop is running, and has taken `step_count` steps in this round."""
    global _has_stepped
    if step_count and not _has_stepped:
        _has_stepped = True
        _update_status(has_stepped=True)
    _send_heartbeat()


def _send_heartbeat() -> None:
    global _heartbeat_at
    if (now := time.monotonic()) >= _heartbeat_at + HEARTBEAT_SECONDS:
        _heartbeat_at = now
        if path := os.environ.get(STATUS_FILE_VARIABLE):
            with contextlib.suppress(OSError):
                os.utime(path)


def record_liveness() -> None:
    """Sends a heartbeat if the script is waiting for the servers. Called periodically by the network thread."""
    if _is_waiting:
        _send_heartbeat()


def record_contribution() -> None:
    """Records that a committed round includes this process's contribution.

    A later crash then does not count toward a crash loop. Any earlier ConfigError is cleared, since the script has
    handled it.
    """
    _update_status(has_stepped=True, has_contributed=True, config_error=None)


def record_final_model() -> None:
    """Records that this process has verified the final round, so the launcher need not ask a server for it."""
    _update_status(has_final_model=True)


def record_error(error: BaseException | None) -> None:
    """Records the first ConfigError in the chain of `error` and its causes, if there is one."""
    global _recorded_error
    if cause := _find_config_error(error):
        _recorded_error = cause
        message = str(cause).encode(errors="backslashreplace").decode()[:_MAX_MESSAGE_LENGTH]
        _update_status(config_error=message, is_shard_empty=isinstance(cause, EmptyShardError))


@contextlib.contextmanager
def record_config_errors() -> Iterator[None]:
    """Records a ConfigError when it is raised, since Hydra and `multiprocessing` hide it from any exit hook."""
    try:
        yield
    except ConfigError as error:
        record_error(error)
        raise


def record_exit() -> None:
    """Runs when the interpreter exits. An uncaught exception replaces a ConfigError that the script has handled."""
    if (uncaught_error := getattr(sys, "last_value", None)) is not None:
        # `multiprocessing` and torch's loaders raise another exception, which quotes the original.
        if _recorded_error and str(_recorded_error) not in str(uncaught_error):
            _update_status(config_error=None)
        record_error(uncaught_error)
    with _open_status_file() as file:
        if file and WorkerStatus.read(file).pid == os.getpid():  # A fork inherits the exit handlers.
            record_phase("closed")


def _find_config_error(error: BaseException | None) -> ConfigError | None:
    visited_ids = set()
    while error is not None and id(error) not in visited_ids:
        if isinstance(error, ConfigError):
            return error
        visited_ids.add(id(error))
        error = error.__cause__ or error.__context__
    return None


@contextlib.contextmanager
def _open_status_file() -> Iterator[BinaryIO | None]:
    """Yields the status file, or None if there is none, as in a container. I/O errors must not stop the training."""
    with contextlib.suppress(OSError, ValueError), contextlib.ExitStack() as stack:
        file = None
        with contextlib.suppress(KeyError, OSError):
            file = stack.enter_context(open(os.environ[STATUS_FILE_VARIABLE], "r+b", buffering=0))
        yield file


def _update_status(only_from: Phase | None = None, **changes: Any) -> bool:
    """Applies `changes` if the phase is `only_from` (any, if None). Returns False if the file has another token."""
    if _signal_number:  # In every update, since the handler's own may have interrupted another one.
        changes["signal_number"] = _signal_number
    with _open_status_file() as file:
        if file:
            status = WorkerStatus.read(file)
            if os.environ.get(TOKEN_VARIABLE, status.token) != status.token:
                return False
            if only_from in (None, status.phase) and (updated := replace(status, **changes)) != status:
                file.write(updated.encode())
    return True
