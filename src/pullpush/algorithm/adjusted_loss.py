"""Logit adjustment: keeps a worker from spending its local steps on learning its own label skew."""

import numpy as np
from numpy.typing import ArrayLike

from pullpush.algorithm.kernels import Floats


def compute_logit_offsets(
    class_counts: ArrayLike, fleet_class_counts: ArrayLike | None = None, *, strength: float = 0.5
) -> Floats:
    """Returns `strength * log(local prior / fleet prior)`, to add to the logits in the training loss only.

    `class_counts[k]` is the number of samples of class k in this worker's shard. `fleet_class_counts` are the counts
    or frequencies in the union of the shards; without them, the model is trained for equally frequent classes.
    """
    counts = np.asarray(class_counts, np.float64)
    fleet_counts = np.ones_like(counts) if fleet_class_counts is None else np.asarray(fleet_class_counts, np.float64)
    if counts.ndim != 1 or counts.shape != fleet_counts.shape:
        raise ValueError(f"expected one count per class, got shapes {counts.shape} and {fleet_counts.shape}")
    if not (np.isfinite(counts + fleet_counts).all() and (counts >= 0).all() and (fleet_counts > 0).all()):
        raise ValueError("class_counts must be finite and not negative, and fleet_class_counts finite and positive")
    if not counts.any():
        raise ValueError("class_counts has no sample")
    ratios = (counts / counts.sum()) / (fleet_counts / fleet_counts.sum())
    offsets: Floats = (strength * np.log(ratios + 0.01)).astype(np.float32)  # 0.01 bounds an absent class's offset
    return offsets
