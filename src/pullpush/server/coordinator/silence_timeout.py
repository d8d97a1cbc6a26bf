"""How long a server may be silent before a coordinator takes it for lost. See journal/failover.md."""

import time

SHORT_TIMEOUT_SECONDS = 1.0
LONG_TIMEOUT_SECONDS = 2.0
STARTUP_SECONDS = 5.0
"""The long timeout applies this long at first, while connections are opened."""
BACKOFF_SECONDS = 600.0
"""The long timeout applies this long after the short one has expired for a server that was only slow."""


class SilenceTimeout:
    """Short while the servers answer promptly, so that a loss costs little, and long on an overloaded cluster."""

    def __init__(self) -> None:
        self._long_until = time.monotonic() + STARTUP_SECONDS

    @property
    def seconds(self) -> float:
        """The current timeout."""
        return LONG_TIMEOUT_SECONDS if time.monotonic() < self._long_until else SHORT_TIMEOUT_SECONDS

    def record_false_suspicion(self) -> None:
        """Notes that a server answered soon after the timeout had expired."""
        self._long_until = time.monotonic() + BACKOFF_SECONDS
