"""Finds a round that starts with bad batches, or with the buffers that those have left.

See journal/bugs/wrong-1051-bad-batches.md.
"""

import math
from dataclasses import dataclass

import numpy as np

from pullpush.algorithm.batch_norm.calibration import MAX_DEVIATION_FACTOR
from pullpush.algorithm.batch_norm.channel_map import ChannelMap, Mask
from pullpush.algorithm.batch_norm.offsets import MAX_APPLIED_OFFSET, measure_offsets
from pullpush.algorithm.kernels import Doubles

MIN_LASTING_ROUND_COUNT = 3
MIN_LASTING_STEP_COUNT = 100
"""A mismatch that outlasts both counts is a change of the worker's data, and enters its offsets. Only the duration
tells that from bad batches, which can affect two rounds and the commit after them. Plain BatchNorm needs about this
many steps to forget inputs that are 255 times too large.
"""


def measure_errors(channels: ChannelMap, statistics: Doubles, expected: Doubles, has_stable_mean: Mask) -> Doubles:
    """Returns the error of each layer's median channel as a fraction of its limit; NaN if either argument is.

    The limit of the mean is wide, since ordinary rounds on inputs that are not centered err by several deviations.
    """
    means, log_deviations = np.abs(measure_offsets(statistics, expected))
    fractions = np.maximum(has_stable_mean * means / MAX_APPLIED_OFFSET, log_deviations / np.log(MAX_DEVIATION_FACTOR))
    return channels.compute_layer_medians(fractions)


@dataclass
class Mismatch:
    """Compares a worker's statistics at a round's start with those that it expects."""

    remaining_round_counts: Doubles
    """By channel, the rounds for which its layer's mismatch counts as transient; 0 until the layer has matched."""
    reference: Doubles
    """The statistics at the start of the last round without a transient mismatch."""
    is_transient: bool = False
    """Whether this round has such a mismatch. It changes the inputs of all later layers, so it applies to all."""
    was_transient: bool = False

    @classmethod
    def create(cls, channel_count: int) -> "Mismatch":
        """Returns the state of a worker that has seen no round."""
        return cls(np.zeros(channel_count), np.full((2, channel_count), np.nan))

    def update_verdict(self, errors: Doubles) -> None:
        """Sets `is_transient` from the result of `measure_errors`."""
        self.is_transient = bool(self.remaining_round_counts[errors > 1].any())

    def finish_round(self, start: Doubles, errors: Doubles, local_steps: int) -> None:
        """Counts the round, whose statistics at the `start` have the `errors`."""
        counts = self.remaining_round_counts
        counts[(errors > 1) & (counts > 0)] -= 1
        counts[errors <= 1] = max(MIN_LASTING_ROUND_COUNT, math.ceil(MIN_LASTING_STEP_COUNT / local_steps))
        if not self.is_transient:
            self.reference = start.copy()
        self.is_transient, self.was_transient = False, self.is_transient
