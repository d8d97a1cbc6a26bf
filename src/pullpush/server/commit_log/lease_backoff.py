"""Lengthens the lease while live leaders lose it before their first commit. See journal/lease-backoff.md."""

import math
import time

MAX_FACTOR = 16
HALVING_SECONDS = 60.0


class LeaseBackoff:
    """The factor on every coordinator's lease. It halves every HALVING_SECONDS, down to 1."""

    def __init__(self) -> None:
        self._peak_factor = 1
        self._raised_at = -math.inf

    @property
    def factor(self) -> int:
        """A power of two, at most MAX_FACTOR."""
        halving_count = min((time.monotonic() - self._raised_at) / HALVING_SECONDS, MAX_FACTOR)
        return max(self._peak_factor >> int(halving_count), 1)

    def raise_factor(self, factor: int) -> None:
        """Sets the factor to `factor`, unless it is higher already."""
        if factor >= self.factor:
            self._peak_factor, self._raised_at = min(factor, MAX_FACTOR), time.monotonic()
