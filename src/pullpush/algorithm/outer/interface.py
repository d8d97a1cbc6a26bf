"""What the servers, the workers and the simulator require of an outer optimizer."""

from abc import ABC, abstractmethod
from collections.abc import Mapping
from typing import NamedTuple

from pullpush.algorithm.kernels import Floats, create_aligned_zeros
from pullpush.algorithm.settings import ResolvedSettings

RebasedLayers = tuple[tuple[int, float], ...]
"""The index and the `eps` of each BatchNorm layer that a calibration round rebases."""
TensorBounds = tuple[tuple[int, float, float], ...]
"""For each clamped tensor: its index among the untied parameters, its lower bound and its upper bound."""


class OuterCoefficients(NamedTuple):
    """The parameters of one outer step. The commit stores them, so replay needs no settings."""

    rate: float
    momentum: float
    rebased_layers: RebasedLayers | None = None
    """If not None, the round rebases these layers instead of making an outer step."""
    bounds: TensorBounds = ()
    """The ranges to which the result of the outer step is clamped."""

    def damp_step(
        self, factor: float, *, step_factor: float = 1.0, momentum_factor: float = 1.0
    ) -> "OuterCoefficients":
        """Multiplies the rate by `factor`, but does not lower the gain `rate / (1 - momentum)` to less than 1.

        `step_factor` and `momentum_factor` then multiply the rate and the momentum without that limit.
        """
        rate = max(factor * self.rate, min(self.rate, 1 - self.momentum))
        return self._replace(rate=step_factor * rate, momentum=momentum_factor * self.momentum)


class OuterOptimizer(ABC):
    """Computes the next committed parameters from a round's aggregate. Instances hold no state between rounds."""

    state_names: tuple[str, ...] = ()
    """One float32 array of the parameters' length for each name. Snapshots store them in this order."""

    def create_state(self, value_count: int) -> dict[str, Floats]:
        """Returns the state of round 0. It is zero, so that snapshot 0 need not store it."""
        return {name: create_aligned_zeros(value_count) for name in self.state_names}

    @abstractmethod
    def compute_coefficients(
        self, settings: ResolvedSettings, round_number: int, round_count: int
    ) -> OuterCoefficients:
        """Returns the coefficients of round `round_number` (from 1) of a schedule of `round_count` rounds."""

    @abstractmethod
    def apply_step(
        self,
        update: Floats,
        coefficients: OuterCoefficients,
        model: Floats,
        state: Mapping[str, Floats],
        next_model: Floats,
        next_state: Mapping[str, Floats],
    ) -> None:
        """Writes `next_model` and `next_state`, which may be the same arrays as `model` and `state`.

        The arrays are any range of whole blocks. The step is part of the stored format: replay must give the same bits
        on every CPU and in every later version, so use only elementwise IEEE operations.
        """
