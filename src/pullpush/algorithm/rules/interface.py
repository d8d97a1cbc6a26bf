"""What the servers and the simulator require of an aggregation rule."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol

import numpy as np

from pullpush.algorithm.kernels import Bytes, Doubles, Floats, Indices
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.algorithm.sketch import SKETCH_SIZE, Projection
from pullpush.algorithm.tiles import Tile
from pullpush.algorithm.whitening import Whitening

EMPTY_RULE_STATE: Floats = np.zeros(0, np.float32)
"""Every rule's state before round 1, and after all stored copies were lost."""


class Sketcher(Protocol):
    """Measures one slice of the uploads on an aggregator."""

    def measure(self, payload: Bytes, bits: int) -> tuple[Floats, Doubles]:
        """Returns the sketch of `payload`, and its squared norm in each tensor that the slice overlaps."""


@dataclass(frozen=True, kw_only=True)
class RuleInputs:
    """The sealed set of one round. Row i of each array belongs to contribution i."""

    workers: Indices
    """Ascending indices into the fleet."""
    worker_count: int
    """The size of the fleet, which can grow between rounds."""
    sketches: Doubles
    """[contribution, sketch_size]"""
    squared_norms: Doubles
    """[contribution, tensor]"""
    shard_weights: Doubles
    """The nominal weights."""
    step_fractions: Doubles
    """Steps taken over H. The workers report them, so they may be false."""
    max_filtered_count: int
    """The most contributions that may get zero weight."""


@dataclass(frozen=True)
class RuleResult:
    """A rule's output for one round. Row i of `weights` and `weight_fractions` belongs to contribution i."""

    weights: Floats
    """[contribution, tensor]: the aggregate is the sum of weight x update. A row of zeros is a filtered worker."""
    weight_fractions: Doubles
    """The part of its nominal weight that each contribution kept, from 0 to 1. Records store it as `trust`."""
    spread: float
    """Median distance of an update from the aggregate, estimated from the sketches."""
    state: Floats
    """One-dimensional. The replicas store it, and the next round receives it if this round commits."""


class AggregationRule(ABC):
    """Turns the measurements of a round's contributions into weights. Instances hold no state between rounds."""

    sketch_size = SKETCH_SIZE
    """The length of the sketches of `create_sketcher`."""
    caps_shard_weights = False
    """Whether `max_shard_weight` limits the nominal weights."""
    is_coordinate_wise = False
    """Whether `combine_coordinates` replaces the weighted sum. All workers then upload a slice to one aggregator."""

    def __init__(self, settings: AlgorithmSettings) -> None:
        self.settings = settings

    def create_sketcher(self, seed: int, tiles: Sequence[Tile], whitening: Whitening | None) -> Sketcher:
        """Returns what aggregators measure the slice of `tiles` with. Workers do not know `seed`."""
        return Projection(seed, tiles, whitening)

    def combine_slices(self, sketches: Floats) -> Doubles:
        """Returns a sketch per contribution, given `sketches[contribution, slice]`."""
        totals: Doubles = sketches.sum(axis=1, dtype=np.float64)
        return totals

    def needs_whitening(self, worker_count: int) -> bool:
        """Returns whether aggregators sample the uploads and fit a whitening for `create_sketcher`."""
        return False

    @abstractmethod
    def compute_weights(self, inputs: RuleInputs, state: Floats) -> RuleResult:
        """Returns the weights, given the `state` of the previous commit. Must be a pure function of its arguments."""

    def combine_coordinates(self, rows: Floats, byzantine_count: int) -> Floats:
        """Returns the aggregate of each column of `rows[contributor, coordinate]`, if `is_coordinate_wise`."""
        raise NotImplementedError(f"rule {self.settings.rule!r} is not coordinate-wise")
