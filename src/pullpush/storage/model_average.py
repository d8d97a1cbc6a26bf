"""A weighted average of committed models."""

import math
from collections.abc import Mapping

import numpy as np

from pullpush.errors import ConfigError
from pullpush.protocol.layout import DTYPES, Array, Layout, is_floating

_NEGLIGIBLE_WEIGHT = 1e-4
"""An exponential average leaves out the old rounds that together have less than this part of the weight."""


def compute_round_weights(last_round: int, round_count: int | None, decay: float | None) -> dict[int, float]:
    """Returns the weights of the rounds up to `last_round`, in round order. They sum to 1.

    Round 0 is untrained, so it counts only if it is `last_round`.
    """
    if round_count is None and decay is None:
        raise ConfigError("an average needs round_count, decay or both")
    if round_count is not None and round_count < 1:
        raise ConfigError(f"the round count of an average must be at least 1, not {round_count}")
    if decay is not None and not 0 < decay < 1:
        raise ConfigError(f"the decay of an average must be above 0 and below 1, not {decay}")
    counts = [max(last_round, 1), round_count, decay and math.ceil(math.log(_NEGLIGIBLE_WEIGHT, decay))]
    weights = (decay or 1.0) ** np.arange(min(filter(None, counts)))[::-1]
    return dict(enumerate((weights / weights.sum()).tolist(), last_round + 1 - len(weights)))


class ModelAverage:
    """Averages the parameters and the floating-point buffers, such as BatchNorm's statistics.

    Counters, flags and frozen tensors are those of the last model, and so are buffers that may be infinite,
    such as running extrema.
    """

    def __init__(self, layout: Layout) -> None:
        self._specs = layout.specs
        self._sums: dict[str, Array] = {}

    def add_model(self, tensors: Mapping[str, Array], weight: float) -> None:
        """Adds one round's tensors."""
        for spec in self._specs:
            is_averaged = spec.kind != "constant" and not spec.allows_infinity and is_floating(tensors[spec.name])
            if is_averaged and spec.tied_to is None:
                if spec.name not in self._sums:
                    self._sums[spec.name] = np.zeros(spec.shape, np.float64)
                self._sums[spec.name] += np.multiply(tensors[spec.name], weight, dtype=np.float64)

    def get_tensors(self, last_tensors: Mapping[str, Array]) -> dict[str, Array]:
        """Returns the average in the model's dtypes."""
        tensors = dict(last_tensors)
        for spec in self._specs:
            if (total := self._sums.get(spec.tied_to or spec.name)) is not None:
                tensors[spec.name] = total.astype(DTYPES[spec.dtype])
        return tensors
