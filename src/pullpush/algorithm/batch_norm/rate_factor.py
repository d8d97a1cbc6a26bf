"""The learning rate relative to its peak, which scales the weight of the batch's statistics."""

import math
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import ArrayLike

from pullpush.algorithm.kernels import Doubles

MARGIN = 1.25
"""Lets a rising learning rate change the coefficients a few times in a round, and not at every step."""


@dataclass
class RateFactor:
    """Tracks the round's highest learning rate, relative to the peak: see journal/bugs/wrong-1-rising-rate.md."""

    peak_rates: Doubles = field(default_factory=lambda: np.zeros(0))
    """The highest learning rate so far of each parameter group."""
    value: float = 0.0
    """The square root of the rate over its peak, in the parameter group that is nearest to its own peak."""

    def raise_peak_rates(self, rates: ArrayLike) -> None:
        """Raises `peak_rates` to at least `rates`, which has a value per parameter group."""
        values = np.ravel(rates)
        if len(values) > len(self.peak_rates):
            self.peak_rates = np.pad(self.peak_rates, (0, len(values) - len(self.peak_rates)))
        self.peak_rates[: len(values)] = np.maximum(self.peak_rates[: len(values)], values)

    def begin_round(self, rates: ArrayLike) -> None:
        """Sets `value` from each parameter group's rate for the round's first step."""
        self.value = 0.0
        self.set_rates(rates, margin=1)

    def set_rates(self, rates: ArrayLike, margin: float = MARGIN) -> bool:
        """Raises `value` for each parameter group's rate for the next step. Returns whether `value` has changed."""
        self.raise_peak_rates(rates)
        pairs = zip(np.ravel(rates).tolist(), self.peak_rates.tolist(), strict=False)
        value = math.sqrt(max((max(rate, 0) / peak for rate, peak in pairs if peak > 0), default=1))
        if value <= self.value:
            return False
        self.value = min(margin * value, 1)
        return True
