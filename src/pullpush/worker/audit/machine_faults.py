"""How a replay tells its auditor that the auditor's machine has failed, for which no worker is to blame."""

import contextlib
import errno
import os
import sys
from collections.abc import Iterator
from pathlib import Path
from types import TracebackType

from pullpush.errors import IntegrityError

_PREFIX = "fault-"
_MACHINE_ERRNOS = errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EROFS, errno.ESTALE, errno.ENFILE
"""The errors that no carried state can cause. A forged state can exhaust the memory, or select a missing file."""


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
    """Records a machine fault if the script ends with an exception whose chain has one of _MACHINE_ERRNOS."""
    previous_hook = sys.excepthook

    def handle_exception(kind: type[BaseException], error: BaseException, traceback: TracebackType | None) -> None:
        chain = [error]
        for member in chain:
            if isinstance(member, OSError) and member.errno in _MACHINE_ERRNOS:
                _record_fault(directory, member.errno)
            chain += [other for other in (member.__cause__, member.__context__) if other and other not in chain]
        previous_hook(kind, error, traceback)

    sys.excepthook = handle_exception


def read_fault(directory: Path) -> str | None:
    """Returns the description of the machine fault that the replay in `directory` has recorded, or None."""
    return next((os.strerror(int(path.name.removeprefix(_PREFIX))) for path in directory.glob(f"{_PREFIX}*")), None)
