"""Lock files that admit one launcher at a time, and name its process."""

import contextlib
import fcntl
import os
import signal
import socket
from collections.abc import Iterator
from pathlib import Path

from pullpush.errors import ConfigError
from pullpush.files import create_directory, pin_path


@contextlib.contextmanager
def hold_lock(path: Path, holder: str) -> Iterator[None]:
    """Holds an exclusive lock, which ends with this process. Raises ConfigError, naming `holder`, if it is taken.

    Once `path` no longer names the locked file, another launcher can lock it, so `check_pinned_paths` then raises.
    """
    try:
        create_directory(path.parent)
        file = path.open("a")
    except OSError as error:
        raise ConfigError(f"{path.parent} is not a writable directory: {error.strerror}") from None
    with file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConfigError(f"{holder} is already running and holds {path}") from None
        with contextlib.suppress(OSError):  # Servers must start on a full disk too.
            _record_holder(path, file.fileno())
        with pin_path(path):
            yield


def _record_holder(path: Path, descriptor: int) -> None:
    """Writes the pid and the host name to the lock file or, on a full disk, into the name of an empty file."""
    os.ftruncate(descriptor, 0)
    for holder_path in _list_holder_files(path):
        holder_path.unlink()
    holder = f"{os.getpid()} {socket.gethostname()}"
    try:
        os.write(descriptor, holder.encode())
    except OSError:
        path.with_name(f"{path.name} {holder}").touch()


def _list_holder_files(path: Path) -> list[Path]:
    return list(path.parent.glob(f"{path.name} *"))


def is_lock_held(path: Path) -> bool:
    """Returns whether a process is inside `hold_lock(path)`."""
    with path.open() as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def stop_lock_holder(path: Path) -> bool:
    """Sends SIGTERM to the process inside `hold_lock(path)`, and waits for it. Returns False if there is none."""
    with path.open("r+") as file:
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return False
        holders = (holder_path.name.removeprefix(f"{path.name} ") for holder_path in _list_holder_files(path))
        pid, _, machine = (file.read() or next(holders, "")).partition(" ")
        if machine != socket.gethostname():
            raise ConfigError(f"{path} is held by a process on {machine or 'an unknown machine'}; stop it there")
        os.kill(int(pid), signal.SIGTERM)
        fcntl.flock(file, fcntl.LOCK_EX)
        return True
