"""Limits the norm of each update, and of each of its tensors.

The limit is an order statistic of the round's norms, as in Adaptive Robust Clipping (arXiv:2405.14432).
"""

from dataclasses import dataclass

import numpy as np

from pullpush.algorithm.kernels import Doubles

NORM_CLIP_FACTOR = 1.25
"""Limit of an update's norm, as a multiple of the (f + 1)-th largest norm. See journal/clipping.md."""
MEDIAN_CLIP_FACTOR = 4.0
"""A second limit of an update's norm, as a multiple of the median norm. It holds even with more than f attackers."""
TENSOR_CLIP_FACTOR = 2.0
"""Limit of an update's norm in one tensor, as a multiple of the (f + 1)-th largest in that tensor."""
TENSOR_CLIP_SLACK = 0.05
"""The most that is clipped from one tensor alone, as a fraction of the limit of the update's norm."""


def _compute_factors(norms: Doubles, limits: Doubles | float) -> Doubles:
    return np.divide(limits, norms, out=np.ones_like(norms), where=norms > limits)


@dataclass(frozen=True)
class Clip:
    """The limits of one round, and the factors that make each contribution meet them."""

    limit: float
    tensor_limits: Doubles
    tensor_norms: Doubles
    """[contribution, tensor]"""
    factors: Doubles
    max_factors: Doubles
    """The values that `factors` would have without MEDIAN_CLIP_FACTOR."""

    def compute_tensor_factors(self, factors: Doubles) -> Doubles:
        """Returns the further factor per [contribution, tensor], once each update is multiplied by `factors`."""
        return _compute_factors(factors[:, None] * self.tensor_norms, self.tensor_limits)


def compute_clip(squared_norms: Doubles, byzantine_count: int) -> Clip:
    """Returns the round's limits and factors. `squared_norms` is indexed by [contribution, tensor]."""
    norms = np.sqrt(squared_norms.sum(axis=1))
    tensor_norms = np.sqrt(squared_norms)
    minority_count = (len(norms) - 1) // 2
    # The index of the largest norm that some honest worker is certain to reach.
    rank = -1 - min(byzantine_count, minority_count)
    # With f = 0, a broken worker's whole update is still clipped. A single tensor is not clipped, since one worker may
    # train it alone.
    update_rank = -1 - min(max(byzantine_count, 1), minority_count)
    limit = min(NORM_CLIP_FACTOR * np.sort(norms)[update_rank], MEDIAN_CLIP_FACTOR * np.median(norms))
    tensor_limits = TENSOR_CLIP_FACTOR * np.sort(tensor_norms, axis=0)[rank]
    # A sketch cannot reflect a factor on one tensor, so a tensor's excess beyond the slack scales the whole update.
    factors = _compute_factors(tensor_norms, tensor_limits + TENSOR_CLIP_SLACK * limit).min(axis=1)
    max_factors = np.minimum(factors, _compute_factors(norms, NORM_CLIP_FACTOR * np.sort(norms)[rank]))
    return Clip(limit, tensor_limits, tensor_norms, np.minimum(factors, _compute_factors(norms, limit)), max_factors)
