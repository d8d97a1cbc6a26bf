"""Forked processes that a Supervisor can restart, and a barrier for their first start."""

import functools
import os
import sys
import traceback
from collections import deque
from collections.abc import Callable, Sequence

from pullpush.errors import PullPushError

_MAX_CONNECTING_COUNT = 16


class ForkedProcess:
    """A function that runs in a fork of this process, which must have no other thread."""

    def __init__(self, name: str, function: Callable[[Callable[[], None]], None], niceness: int) -> None:
        self.name = name
        self._function = function
        self._niceness = niceness
        self._pid = 0

    def start(self, on_ready: Callable[[], None] = lambda: None) -> None:
        """Forks and calls the function with `on_ready`, which the function must call once it has connected."""
        self._pid = os.fork()
        if self._pid == 0:
            exit_code = 1
            try:
                os.nice(self._niceness)
                self._function(on_ready)
                exit_code = 0
            except Exception as error:
                message = str(error) if isinstance(error, PullPushError) else traceback.format_exc()
                print_error(f"{self.name}: {message}")
            finally:
                os._exit(exit_code)

    def get_exit_code(self) -> int | None:
        """Returns the exit code, or None while the fork runs. Must not be called again after it returned a code."""
        pid, status = os.waitpid(self._pid, os.WNOHANG)
        return os.waitstatus_to_exitcode(status) if pid else None

    def read_log_tail(self) -> str:
        """Returns an empty string, because forks write to this process's log."""
        return ""


def print_error(message: str) -> None:
    """Writes a line to the log that this process shares with its forks."""
    print(message, file=sys.stderr, flush=True)


def start_together(processes: Sequence[ForkedProcess]) -> None:
    """Lets a few processes connect at a time, and blocks each until all are ready or have exited.

    A thousand concurrent handshakes time out on every retry, and early workers would starve the later ones of CPU.
    """
    barrier_reader, barrier_writer = os.pipe()

    def wait_at_barrier(ready_writer: int) -> None:
        os.close(barrier_writer)
        os.close(ready_writer)
        os.read(barrier_reader, 1)

    def wait_until_ready(max_pending_count: int) -> None:
        while len(pending_readers) > max_pending_count:
            with open(pending_readers.popleft(), "rb") as ready_reader:
                ready_reader.read()

    pending_readers: deque[int] = deque()
    for process in processes:
        ready_reader, ready_writer = os.pipe()
        process.start(functools.partial(wait_at_barrier, ready_writer))
        os.close(ready_writer)
        pending_readers.append(ready_reader)
        wait_until_ready(_MAX_CONNECTING_COUNT)
    wait_until_ready(0)
    os.close(barrier_writer)
