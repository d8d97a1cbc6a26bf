"""What the servers and the simulator require of an aggregation rule."""

from abc import ABC, abstractmethod
from dataclasses import dataclass
from typing import Protocol

import numpy as np

from pullpush.algorithm.kernels import Bytes, Doubles, Floats, Indices
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.algorithm.sketch import SKETCH_SIZE, Projection

EMPTY_RULE_STATE: Floats = np.zeros(0, np.float32)
"""Every rule's state before round 1, and after all stored copies were lost."""


class Sketcher(Protocol):
    """Measures uploads on an aggregator. The leader adds up the results of a contribution's slices."""

    def measure(self, payload: Bytes, bits: int, blocks: slice = ...) -> tuple[Floats, Doubles, Floats]:
        """Returns the sketch of the payload of `blocks`, and a squared norm and a sketch per overlapped tensor."""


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
    tensor_sketches: Floats
    """[contribution, tensor, TENSOR_SKETCH_SIZE]"""
    shard_weights: Doubles
    """The nominal weights."""
    step_fractions: Doubles
    """The steps taken, as a fraction of H. The workers report these values, so they may be false."""
    max_filtered_count: int
    """The most contributions that may get zero weight."""
    model_norm: float = 0.0
    """The median of the workers' results of `estimate_model_norm` for the parent commit."""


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
    """The rule's new state, one-dimensional. The replicas store it, and the next round receives it if this round
    commits.
    """
    rate_factor: float = 1.0
    """Multiplies this round's outer rate. It is below 1 if the outer step has been oscillating."""
    lowest_weight_fractions: Doubles | None = None
    """Each contribution's lowest weight fraction in any tensor, if that can be below `weight_fractions`. Records store
    it as `lowest_trust`.
    """
    momentum_factor: float = 1.0
    """Multiplies this round's outer momentum. 0 drops all that earlier aggregates have yet to apply."""
    step_factor: float = 1.0
    """Multiplies this round's outer rate after `rate_factor`, and may lower the gain to less than 1."""


class AggregationRule(ABC):
    """Turns the measurements of a round's contributions into weights. Instances hold no state between rounds."""

    version = 1
    """Stored in the manifest. Increment it whenever a change gives different weights for the same inputs."""
    sketch_size = SKETCH_SIZE
    """The length of the sketches of `create_sketcher`."""
    caps_shard_weights = False
    """Whether `max_shard_weight` limits the nominal weights."""
    is_coordinate_wise = False
    """Whether `combine_coordinates` replaces the weighted sum. All workers then upload a slice to one aggregator."""

    def __init__(self, settings: AlgorithmSettings) -> None:
        self.settings = settings

    def create_sketcher(self, seed: int, block_tensors: Indices) -> Sketcher:
        """Returns the Sketcher with which aggregators measure uploads. Workers do not know `seed`."""
        return Projection(seed, block_tensors)

    @abstractmethod
    def compute_weights(self, inputs: RuleInputs, state: Floats) -> RuleResult:
        """Returns the weights, given the `state` of the previous commit. Must be a pure function of its arguments.

        The method must also give the same bits on every CPU: use `multiply_arrays` for `@`, and no power but the
        square.
        """

    @staticmethod
    def list_sums(stored: Floats) -> list[Floats]:
        """Returns views of the tables in a state whose change in a round the leader may round to 8 bits.

        The length of their rows must be a multiple of 32.
        """
        return []

    def combine_coordinates(self, rows: Floats, byzantine_count: int) -> Floats:
        """Returns the aggregate of each column of `rows[contributor, coordinate]`, if `is_coordinate_wise`."""
        raise NotImplementedError(f"rule {self.settings.rule!r} is not coordinate-wise")
