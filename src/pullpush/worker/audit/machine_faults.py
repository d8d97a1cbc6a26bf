"""How a replay tells its auditor that the auditor's machine has failed, for which no worker is to blame."""

import contextlib
import errno
import os
import re
import signal
import sys
from collections.abc import Iterator
from pathlib import Path
from types import TracebackType

from pullpush.errors import IntegrityError

_PREFIX = "fault-"
_MACHINE_ERRNOS = errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EROFS, errno.ESTALE, errno.ENFILE
"""The errors that no carried state can cause. A forged state can exhaust the memory, or select a missing file."""
_UNTRUSTED_NAME = "untrusted"
_MEMORY_ERROR_PATTERN = re.compile(
    r"\[enforce fail at alloc_cpu|DataLoader worker \(pid[^)]*\) is killed by signal: Kill"
)
"""The starts of PyTorch's messages for which it has no exception class."""
_KILL_CODES = -signal.SIGKILL, 128 + signal.SIGKILL


def set_state_trusted(directory: Path, is_trusted: bool) -> None:
    """Records whether the replay's state is known to need only the memory that an honest one needs."""
    with record_file_faults(directory):
        if is_trusted:
            (directory / _UNTRUSTED_NAME).unlink(missing_ok=True)
        else:
            (directory / _UNTRUSTED_NAME).touch()


def _find_error_number(error: BaseException, directory: Path) -> int | None:
    """Returns the errno of the machine fault that `error` shows, or None."""
    if isinstance(error, OSError) and error.errno in _MACHINE_ERRNOS:
        return error.errno
    if (directory / _UNTRUSTED_NAME).exists() or not (directory / "ready").exists():
        return None
    if isinstance(error, OSError):  # Even a position within the run can select a file that does not exist.
        return errno.ENOMEM if error.errno == errno.ENOMEM else None
    is_memory_error = isinstance(error, MemoryError) or type(error).__name__ == "OutOfMemoryError"
    return errno.ENOMEM if is_memory_error or _MEMORY_ERROR_PATTERN.match(str(error)) else None


def _record_fault(directory: Path, error_number: int | None) -> None:
    """Renames the file `setup`, since a full disk has no room for a new file."""
    with contextlib.suppress(OSError):
        (directory / "setup").rename(directory / f"{_PREFIX}{error_number or errno.EIO}")


@contextlib.contextmanager
def record_file_faults(directory: Path) -> Iterator[None]:
    """Records an error of the block, which reads or writes the replay's own files, as a machine fault."""
    try:
        yield
    except (OSError, IntegrityError) as error:
        _record_fault(directory, getattr(error, "errno", None))
        raise


def install_fault_hook(directory: Path) -> None:
    """Records a machine fault if the script ends with an exception whose chain has one that its state cannot cause."""
    previous_hook = sys.excepthook

    def handle_exception(kind: type[BaseException], error: BaseException, traceback: TracebackType | None) -> None:
        chain = [error]
        for member in chain:
            if error_number := _find_error_number(member, directory):
                _record_fault(directory, error_number)
            chain += [other for other in (member.__cause__, member.__context__) if other and other not in chain]
        previous_hook(kind, error, traceback)

    sys.excepthook = handle_exception


def read_fault(directory: Path, exit_code: int | None) -> str | None:
    """Returns the description of the machine fault that the replay in `directory` has had, or None."""
    if exit_code in _KILL_CODES and not (directory / _UNTRUSTED_NAME).exists():
        return "the script was killed, probably for lack of memory"
    return next((os.strerror(int(path.name.removeprefix(_PREFIX))) for path in directory.glob(f"{_PREFIX}*")), None)
