"""Limits the committed statistics' weight on inputs that are not centered.

See journal/bugs/wrong-32-site-brightness.md.
"""

import math
from dataclasses import dataclass

import numpy as np

from pullpush.algorithm.batch_norm.channel_map import Mask
from pullpush.algorithm.kernels import Doubles

MAX_CENTERED_MEAN = 1.0
"""The inputs count as centered if the first layer's typical mean, in deviations, is within this limit, and no untrained
layer's is beyond twice the limit. MAX_MEAN_SENSITIVITY and MAX_COMMITTED_MEAN then do not apply.
"""
MAX_MEAN_SENSITIVITY = 0.5
"""The limit of the committed statistics' weight times the rate factor and the square of a layer's typical mean. The
committed statistics pass the gradient of the batch's mean, along which the loss's curvature grows with that square.
"""
MAX_COMMITTED_MEAN = 2.5
"""A layer whose typical committed mean exceeds this value is off-center, and gives the committed statistics no weight.
The buffers cancel a change of that mean, so its gradient would persist and distort the offsets.
"""
REFERENCE_STEP_SIZE = 50.0
"""If the peak learning rate times a layer's step factor is below this value, the layer's squared means count
proportionally less toward MAX_MEAN_SENSITIVITY and MAX_COMMITTED_MEAN.
"""
MAX_MEAN_PER_OFFSET = 25.0
MAX_MEAN_ABOVE_OFFSET = 8.0
"""The buffers' error grows with a layer's typical committed mean, and a worker measures that error as an offset. The
offsets are negligible if the mean exceeds their root mean square by the factor MAX_MEAN_PER_OFFSET, or by
MAX_MEAN_ABOVE_OFFSET deviations.
"""


@dataclass
class MeanLimits:
    """The state of the limits. Each array has its layer's value for each channel.

    The methods' `offset_sizes` are the root mean squares of the layers' mean offsets.
    """

    peak_own_means: Doubles
    peak_committed_means: Doubles
    """The largest typical means so far, because training can shrink a mean without lowering the curvature along it."""
    step_factors: Doubles
    """The curvature along the layer's mean per squared mean, over 1 - momentum; infinity if unknown."""
    has_adaptive_steps: bool = False
    """Whether the optimizer normalizes its steps. The offsets, and not the curvature, then set the limit."""
    has_centered_inputs: bool | None = None
    """Whether the inputs are centered: the fleet's decision once committed, before that this worker's vote, and None
    before the first measurement.
    """
    has_single_class: bool | None = None
    """Whether one class dominates the shard, so that the worker needs the gradient of the batch's mean. None if
    unknown.
    """

    def judge_inputs(self, first_channel: int, is_untrained: Mask) -> bool:
        """Returns whether the inputs look centered. `first_channel` is a channel of the first layer."""
        input_mean = max(self.peak_own_means[first_channel], self.peak_committed_means[first_channel])
        untrained_mean = np.max(self.peak_own_means, where=is_untrained, initial=0)
        return bool(max(input_mean, untrained_mean / 2) <= MAX_CENTERED_MEAN)

    def compute_min_batch_weights(self, rate_factor: float, peak_rate: float, offset_sizes: Doubles) -> Doubles:
        """Returns the lowest weight of the batch's statistics at which training is stable."""
        sensitivities = rate_factor * self._compute_step_fractions(peak_rate) * self.peak_own_means**2
        weights: Doubles = 1 - MAX_MEAN_SENSITIVITY / np.maximum(sensitivities, MAX_MEAN_SENSITIVITY)
        weights[self.find_off_center(peak_rate, offset_sizes) & (not self.has_single_class)] = 1
        return weights

    def find_off_center(self, peak_rate: float, offset_sizes: Doubles) -> Mask:
        """Returns the channels of the layers whose mean moves by many deviations a round."""
        if self.has_adaptive_steps and self.has_centered_inputs is False:
            return self.find_negligible_offsets(offset_sizes)  # The gradient of the batch's mean is then only noise.
        return self._compute_step_fractions(peak_rate) * self.peak_committed_means**2 > MAX_COMMITTED_MEAN**2

    def find_negligible_offsets(self, offset_sizes: Doubles) -> Mask:
        """Returns the channels of the layers whose offsets are no larger than the buffers' error."""
        limits = np.clip(MAX_MEAN_PER_OFFSET * offset_sizes, MAX_CENTERED_MEAN, MAX_MEAN_ABOVE_OFFSET + offset_sizes)
        is_negligible: Mask = self.peak_committed_means > limits
        return is_negligible

    def _compute_step_fractions(self, peak_rate: float) -> Doubles:
        """Returns the factor by which each channel's squared mean counts toward the limits."""
        if self.has_centered_inputs is not False or self.has_adaptive_steps:
            return np.zeros_like(self.step_factors)
        return np.minimum((peak_rate or math.inf) * self.step_factors, REFERENCE_STEP_SIZE) / REFERENCE_STEP_SIZE
