"""The outer step with Nesterov momentum, as in DiLoCo (arXiv:2311.08105)."""

from __future__ import annotations

import math
from collections.abc import Mapping

import numpy as np

from pullpush.algorithm.kernels import Floats, compile_kernel
from pullpush.algorithm.outer.interface import OuterCoefficients, OuterOptimizer
from pullpush.algorithm.settings import ResolvedSettings

_WARM_UP_FRACTION = 0.1
_MAX_WARM_UP_ROUND_COUNT = 200


class NesterovOptimizer(OuterOptimizer):
    """The optimizer of every run whose manifest names none."""

    state_names = ("velocity",)

    def compute_coefficients(
        self, settings: ResolvedSettings, round_number: int, round_count: int
    ) -> OuterCoefficients:
        """The momentum is capped in short runs, which would end before its oscillation decays: see journal/recipe.md.

        The gain rises linearly over the first tenth of the run, so that the drift correction, which starts at zero, can
        catch up before the gain multiplies the drift: see journal/step-damping.md.

        The last round is a plain average, so that the exported model does not lie beyond the workers' models.
        """
        if round_number >= round_count:
            return OuterCoefficients(rate=1.0, momentum=0.0)
        momentum = min(settings.outer_momentum, 1 - 1 / math.sqrt(round_count))
        progress = round_number / min(_WARM_UP_FRACTION * round_count, _MAX_WARM_UP_ROUND_COUNT)
        if progress < 1:
            momentum = 1 - 1 / (1 + progress * momentum / (1 - momentum))
        return OuterCoefficients(settings.outer_rate, momentum)

    def apply_step(
        self,
        update: Floats,
        coefficients: OuterCoefficients,
        model: Floats,
        state: Mapping[str, Floats],
        next_model: Floats,
        next_state: Mapping[str, Floats],
    ) -> None:
        apply_nesterov_step(update, *coefficients, model, state["velocity"], next_model, next_state["velocity"])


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
