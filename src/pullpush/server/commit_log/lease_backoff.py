"""Lengthens the lease while live leaders lose it before their first commit. See journal/lease-backoff.md."""

import math
import time

MAX_FACTOR = 16
HALVING_SECONDS = 60.0
_DELAY_MARGIN = 2
"""A timeout is shortened to at least this multiple of a round's longest delay."""


class LeaseBackoff:
    """The factor on every coordinator's lease. It falls after a round with short delays, or halves with time."""

    def __init__(self) -> None:
        self._peak_factor = 1
        self._raised_at = -math.inf
        self._longest_delay = 0.0
        """The longest delay since `end_round`, as a multiple of its timeout without backoff."""

    @property
    def factor(self) -> int:
        """A power of two, at most MAX_FACTOR."""
        halving_count = min((time.monotonic() - self._raised_at) / HALVING_SECONDS, MAX_FACTOR)
        return max(self._peak_factor >> int(halving_count), 1)

    def raise_factor(self, factor: int) -> None:
        """Sets the factor to `factor`, unless it is higher already."""
        if factor >= self.factor:
            self._peak_factor, self._raised_at = min(factor, MAX_FACTOR), time.monotonic()

    def lower_factor(self, factor: int) -> None:
        """Sets the factor to `factor`, unless it is lower already."""
        if factor < self.factor:
            self._peak_factor, self._raised_at = factor, time.monotonic()

    def add_delay(self, seconds: float, timeout_seconds: float) -> None:
        """Records that a live server was silent for `seconds`. `timeout_seconds` is its timeout without backoff."""
        self._longest_delay = max(self._longest_delay, seconds / timeout_seconds)

    def end_round(self) -> bool:
        """Lowers the factor to what the delays since the last call need, and returns whether it has fallen."""
        previous_factor = self.factor
        self.lower_factor(1 << math.ceil(math.log2(max(_DELAY_MARGIN * self._longest_delay, 1))))
        self._longest_delay = 0.0
        return self.factor < previous_factor
