"""Logit adjustment: keeps a worker from spending its local steps on learning its own label skew.

The offsets follow Balanced Softmax (arXiv:2007.10740). journal/adjusted-loss.md has the evidence for each constant.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from pullpush.algorithm.kernels import Floats

STRENGTH = 0.85
_RATIO_FLOOR = 0.1  # bounds an absent class's offset
# The margin rises between these fleet sizes. In a smaller fleet, it makes a high outer gain oscillate on sorted shards.
_MARGIN_WORKER_COUNTS = (16, 64)
_MARGIN_FRACTIONS = (0.0, 0.7)
# A small fleet's outer gain is too low to make up for the offsets' smaller gradients, so it gets weaker offsets and the
# whole margin. Both fade out between these sizes. See journal/bugs/accuracy-1332-adjusted-loss-in-small-fleets.md.
_SMALL_FLEET_WORKER_COUNTS = (16, 20)
_SMALL_FLEET_STRENGTH_FRACTION = 0.6


class Adjustment(NamedTuple):
    """In the training loss only, `offsets` is added to the logits and `margin` is subtracted from the target's."""

    offsets: Floats
    margin: float


def compute_adjustment(
    class_counts: ArrayLike,
    reference_counts: ArrayLike | None = None,
    *,
    worker_count: int = 1,
    strength: float = STRENGTH,
) -> Adjustment:
    """Returns offsets of `strength * log(local prior / reference prior)`, and a margin that is zero without skew.

    `class_counts[k]` is the number of samples of class k in this worker's shard. `reference_counts` are the counts or
    frequencies that the model should expect; without them, classes are equally frequent. The offsets favor a sample's
    own class on average, which lowers the loss; the margin cancels a part of that advantage, and all of it in a small
    fleet that states `reference_counts`.
    """
    counts = np.asarray(class_counts, np.float64)
    reference = np.ones_like(counts) if reference_counts is None else np.asarray(reference_counts, np.float64)
    if counts.ndim != 1 or counts.shape != reference.shape:
        raise ValueError(f"expected one count per class, got shapes {counts.shape} and {reference.shape}")
    if not (np.isfinite(counts + reference).all() and (counts >= 0).all() and (reference >= 0).all()):
        raise ValueError("class_counts and reference_counts must be finite and not negative")
    if not counts.any():
        raise ValueError("class_counts has no sample")
    if len(missing := np.flatnonzero((counts > 0) & (reference == 0))):
        raise ValueError(f"class_counts has samples of class {missing[0]}, so its reference count must be positive")
    prior = counts / counts.sum()
    reference_prior = reference / reference.sum()
    # Without `reference_counts`, the offsets also balance the classes that are rare everywhere, at their full strength.
    smallness = 0.0 if reference_counts is None else float(np.interp(worker_count, _SMALL_FLEET_WORKER_COUNTS, (1, 0)))
    strength *= 1 - smallness * (1 - _SMALL_FLEET_STRENGTH_FRACTION)
    offsets = strength * np.log(prior / np.where(counts > 0, reference_prior, 1) + _RATIO_FLOOR)
    margin_fraction = max(smallness, float(np.interp(worker_count, _MARGIN_WORKER_COUNTS, _MARGIN_FRACTIONS)))
    return Adjustment(offsets.astype(np.float32), float(margin_fraction * ((prior - reference_prior) @ offsets)))
