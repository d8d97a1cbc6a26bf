"""The exit code of each kind of failure. docs/commands.md lists them."""

from pullpush.errors import (
    ConfigError,
    CrashLoopError,
    DegradedRunError,
    IntegrityError,
    OverdueError,
    PostProcessingError,
    RejectedModelError,
    RunFailedError,
    UnavailableError,
)

_EXIT_CODES: dict[type[Exception], int] = {
    ConfigError: 2,
    IntegrityError: 5,  # Must precede UnavailableError, since NoIntactCopyError inherits from both.
    UnavailableError: 3,
    RunFailedError: 4,
    CrashLoopError: 6,
    OverdueError: 7,
    DegradedRunError: 8,
    RejectedModelError: 9,
    PostProcessingError: 10,
}


def get_exit_code(error: Exception) -> int:
    """Returns the documented exit code of `error`, or 1 if its type has none."""
    return next((code for kind, code in _EXIT_CODES.items() if isinstance(error, kind)), 1)
