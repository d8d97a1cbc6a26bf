"""Measures how much of a suspect's bias comes from its data, and not from a state that it may have forged earlier.

A forged state replays exactly, however many rounds an audit covers. So the auditor also trains the round from a
cleared state. See journal/forged-state.md.
"""

import numpy as np
from msgspec import Struct

from pullpush.algorithm.kernels import Doubles, Floats
from pullpush.algorithm.linear_algebra import compute_distances, multiply_arrays


class Probe(Struct, frozen=True, kw_only=True):
    """A contribution's component along the direction in which its update differs from its sender's usual update."""

    direction: Floats
    """The direction of that difference, scaled so that the difference's projection is 1."""
    projection: float
    """The projection on `direction` of the contribution's sketch under the widest clip."""
    norm: float
    """The norm of the contribution's sketch under the widest clip."""


def create_probes(sketches: Doubles, changes: Doubles, clip_ratios: Doubles) -> list[Probe]:
    """Returns a probe for each of the clipped `sketches`.

    `changes` are their differences from the expected sketches. `clip_ratios` are the factors by which a passed audit
    may widen the clip.
    """
    norms = clip_ratios * compute_distances(sketches)
    units = compute_distances(changes) + 1e-30
    directions = (changes / units[:, None] / (clip_ratios * units)[:, None]).astype(np.float32)
    projections = clip_ratios * (sketches * directions).sum(axis=1)
    return [
        Probe(direction=direction.copy(), projection=projection, norm=norm)
        for direction, projection, norm in zip(directions, projections.tolist(), norms.tolist(), strict=True)
    ]


def measure_explained_fraction(probe: Probe, cleared_sketch: Floats | None) -> float:
    """Returns the fraction of the bias, a squared length, that the update from a cleared state also has."""
    if cleared_sketch is None or not np.isfinite(cleared_sketch).all():
        return 0.0
    sketch = cleared_sketch.astype(np.float64)
    sketch *= min(probe.norm / (float(compute_distances(sketch)) + 1e-100), 1)
    return float(np.clip(1 - probe.projection + multiply_arrays(sketch, probe.direction), 0, 1) ** 2)
