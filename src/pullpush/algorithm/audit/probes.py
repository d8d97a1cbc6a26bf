"""Measures how much of a suspect's bias comes from its data, and not from a state that it may have forged earlier.

A forged state replays exactly, however many rounds an audit covers. So the auditor also trains the round from a
cleared state. See journal/forged-state.md.
"""

import numpy as np
from msgspec import Struct

from pullpush.algorithm.kernels import Doubles, Floats
from pullpush.algorithm.linear_algebra import compute_distances, multiply_arrays


class Probe(Struct, frozen=True, kw_only=True):
    """One contribution, along the direction in which its update differs from its sender's usual one."""

    direction: Floats
    """Scaled so that the projection of that difference is 1."""
    projection: float
    """Of the sketch under the widest clip."""
    norm: float
    """Of the same sketch."""


def create_probe(sketch: Doubles, change: Doubles, clip_ratio: float) -> Probe:
    """Takes a clipped sketch, its difference from the expected one, and the factor by which a pass may unclip both."""
    norm = clip_ratio * float(compute_distances(sketch))
    unit = float(compute_distances(change)) + 1e-30
    direction = (change / unit / (clip_ratio * unit)).astype(np.float32)
    return Probe(direction=direction, projection=clip_ratio * float(multiply_arrays(sketch, direction)), norm=norm)


def measure_explained_fraction(probe: Probe, cleared_sketch: Floats | None) -> float:
    """Returns the part of a bias, which is a square, that the update from a cleared state has too: from 0 to 1."""
    if cleared_sketch is None or not np.isfinite(cleared_sketch).all():
        return 0.0
    sketch = cleared_sketch.astype(np.float64)
    sketch *= min(probe.norm / (float(compute_distances(sketch)) + 1e-100), 1)
    return float(np.clip(1 - probe.projection + multiply_arrays(sketch, probe.direction), 0, 1) ** 2)
