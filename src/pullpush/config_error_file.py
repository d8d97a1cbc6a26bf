"""The file in which a worker process tells its launcher of a ConfigError. journal/run-outcome.md.

An exit code cannot carry the cause, because Python and wrappers such as torchrun turn any exception into code 1. The
file is written when the error is created, because Hydra and `multiprocessing` catch it before any exit hook runs.
"""

import atexit
import contextlib
import functools
import os
import sys
import traceback
from collections.abc import Iterator
from contextvars import ContextVar
from pathlib import Path

CONFIG_ERROR_FILE_VARIABLE = "PULLPUSH_CONFIG_ERROR_FILE"
CONTRIBUTION_SUFFIX = ".contributed"
FINAL_ROUND_SUFFIX = ".finished"
CLOSED_SUFFIX = ".closed"
WAITING_SUFFIX = ".waiting"
PID_SUFFIX = ".worker-pid"
ENDED_TOKENS_SUFFIX = ".ended-tokens"
TOKEN_VARIABLE = "PULLPUSH_PROCESS_TOKEN"
"""Marks the descendants of one start, which an orphan keeps after it has left the process tree and the group."""
EMPTY_SHARD_CAUSE = "its shard is empty, or smaller than one batch with drop_last=True"
"""Ends the message of the one ConfigError that concerns a single worker's data, not the script."""

_is_recording = ContextVar("is_recording", default=True)
_recorded_paths: set[Path] = set()


def record_config_error(message: str) -> None:
    """Writes `message` to the file that the launcher named, if there is one."""
    path = os.environ.get(CONFIG_ERROR_FILE_VARIABLE)
    if path and _is_recording.get():
        with contextlib.suppress(OSError):  # A full disk must not hide the error itself.
            Path(path).write_text(message, "utf-8", "backslashreplace")
        _recorded_paths.add(Path(path))
        atexit.unregister(_remove_if_handled)
        atexit.register(_remove_if_handled, Path(path), message)


def record_worker_pid() -> None:
    """Tells the launcher that this process is the worker, so that a restart kills it in any session.

    Exits if the launcher has ended this start already. The launcher writes the token before it reads the pid, so
    either it finds the pid, or the second check finds the token.
    """
    if path := os.environ.get(CONFIG_ERROR_FILE_VARIABLE):
        _exit_if_replaced(Path(path))
        with contextlib.suppress(OSError):
            Path(path).with_suffix(CLOSED_SUFFIX).unlink(missing_ok=True)
            Path(path).with_suffix(PID_SUFFIX).write_text(str(os.getpid()))
        atexit.register(_record_exit, os.getpid())
        _exit_if_replaced(Path(path))


def _record_exit(worker_pid: int) -> None:
    if os.getpid() == worker_pid:  # A fork inherits the exit handlers.
        record_close()


def _exit_if_replaced(path: Path) -> None:
    with contextlib.suppress(OSError):
        if os.environ.get(TOKEN_VARIABLE) in path.with_suffix(ENDED_TOKENS_SUFFIX).read_text("latin-1").split():
            raise SystemExit("pullpush: exiting, because this worker's wrapper has died and the launcher replaces it")


def record_contribution() -> None:
    """Tells the launcher that a round includes this process's work.

    A later crash is then no crash loop, and its cause is not a ConfigError from before, which the script has handled.
    """
    while _recorded_paths:
        with contextlib.suppress(OSError):
            _recorded_paths.pop().unlink()
    _create_marker_file(CONTRIBUTION_SUFFIX)


def record_final_round() -> None:
    """Tells the launcher that this process has the final model, so that it needs no server to confirm the run's end."""
    _create_marker_file(FINAL_ROUND_SUFFIX)


def record_close() -> None:
    """Tells the launcher that this process needs no server until it calls `record_worker_pid` again."""
    _create_marker_file.__wrapped__(CLOSED_SUFFIX)


@contextlib.contextmanager
def record_wait() -> Iterator[None]:
    """Tells the launcher that this process is in a call that blocks while the servers are down."""
    _create_marker_file.__wrapped__(WAITING_SUFFIX)
    try:
        yield
    finally:
        if path := os.environ.get(CONFIG_ERROR_FILE_VARIABLE):
            with contextlib.suppress(OSError):
                Path(path).with_suffix(WAITING_SUFFIX).unlink()


@functools.cache
def _create_marker_file(suffix: str) -> None:
    if path := os.environ.get(CONFIG_ERROR_FILE_VARIABLE):
        with contextlib.suppress(OSError):
            Path(path).with_suffix(suffix).touch()


@contextlib.contextmanager
def suspend_recording() -> Iterator[None]:
    """Records no ConfigError of the `with` block, for a caller that handles it and goes on."""
    token = _is_recording.set(False)
    try:
        yield
    finally:
        _is_recording.reset(token)


def _remove_if_handled(path: Path, message: str) -> None:
    """Removes the file if the process is exiting with an unrelated exception, which a restart may fix."""
    uncaught_error = getattr(sys, "last_value", None)
    if uncaught_error is not None and message not in "".join(traceback.format_exception(uncaught_error)):
        path.unlink(missing_ok=True)
