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


def create_probes(sketches: Doubles, changes: Doubles, clip_ratios: Doubles) -> list[Probe]:
    """Takes clipped sketches, their differences from the expected ones, and the factors by which a pass may unclip."""
    norms = clip_ratios * compute_distances(sketches)
    units = compute_distances(changes) + 1e-30
    directions = (changes / units[:, None] / (clip_ratios * units)[:, None]).astype(np.float32)
    projections = clip_ratios * (sketches * directions).sum(axis=1)
    return [
        Probe(direction=direction.copy(), projection=projection, norm=norm)
        for direction, projection, norm in zip(directions, projections.tolist(), norms.tolist(), strict=True)
    ]


def measure_explained_fraction(probe: Probe, cleared_sketch: Floats | None) -> float:
    """Returns the part of a bias, which is a square, that the update from a cleared state has too: from 0 to 1."""
    if cleared_sketch is None or not np.isfinite(cleared_sketch).all():
        return 0.0
    sketch = cleared_sketch.astype(np.float64)
    sketch *= min(probe.norm / (float(compute_distances(sketch)) + 1e-100), 1)
    return float(np.clip(1 - probe.projection + multiply_arrays(sketch, probe.direction), 0, 1) ** 2)
