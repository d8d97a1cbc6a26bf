"""The outer step with Nesterov momentum, as in DiLoCo (arXiv:2311.08105)."""

from __future__ import annotations

import math
from collections.abc import Mapping

import numpy as np

from pullpush.algorithm.kernels import Floats, compile_kernel
from pullpush.algorithm.outer.interface import OuterCoefficients, OuterOptimizer
from pullpush.algorithm.settings import ResolvedSettings


class NesterovOptimizer(OuterOptimizer):
    """The optimizer of every run whose manifest has no `outer_optimizer`."""

    state_names = ("velocity",)

    def compute_coefficients(
        self, settings: ResolvedSettings, round_number: int, round_count: int
    ) -> OuterCoefficients:
        """The momentum is capped in short runs, which would end before its oscillation decays: see journal/recipe.md.

        The last round is a plain average, so that the exported model does not lie beyond the workers' models.
        """
        if round_number >= round_count:
            return OuterCoefficients(rate=1.0, momentum=0.0)
        return OuterCoefficients(settings.outer_rate, min(settings.outer_momentum, 1 - 1 / math.sqrt(round_count)))

    def apply_step(
        self,
        update: Floats,
        coefficients: OuterCoefficients,
        model: Floats,
        state: Mapping[str, Floats],
        next_model: Floats,
        next_state: Mapping[str, Floats],
    ) -> None:
        rate, momentum = coefficients.rate, coefficients.momentum
        apply_nesterov_step(update, rate, momentum, model, state["velocity"], next_model, next_state["velocity"])


@compile_kernel()
def apply_nesterov_step(
    update: Floats,
    rate: float,
    momentum: float,
    model: Floats,
    velocity: Floats,
    next_model: Floats,
    next_velocity: Floats,
) -> None:
    """Computes v = momentum v + u; x = x + rate (u + momentum v). The outputs may be the inputs."""
    size = 1024  # Staging through local arrays keeps the loops vectorized when the outputs alias the inputs.
    new_model = np.empty(size, np.float32)
    new_velocity = np.empty(size, np.float32)
    for first in range(0, len(update), size):
        u, x, v = update[first : first + size], model[first : first + size], velocity[first : first + size]
        for j in range(len(u)):
            new_velocity[j] = momentum * v[j] + u[j]
            new_model[j] = x[j] + rate * (u[j] + momentum * new_velocity[j])
        x, v = next_model[first : first + size], next_velocity[first : first + size]
        for j in range(len(u)):
            x[j], v[j] = new_model[j], new_velocity[j]
