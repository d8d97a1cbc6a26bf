"""The outer Nesterov step. It is part of the stored format: replay must give the same bits on every CPU."""

from __future__ import annotations

import math

import numpy as np

from pullpush.algorithm.kernels import Floats, compile_kernel
from pullpush.algorithm.settings import AlgorithmSettings


def get_outer_coefficients(settings: AlgorithmSettings, round_number: int, round_count: int) -> tuple[float, float]:
    """Returns the rate and the momentum of round `round_number` (from 1). The commit record stores both.

    The momentum is capped in short runs, which would end before its oscillation decays: see journal/recipe.md.
    The last round is a plain average, so that the exported model does not lie beyond the workers' models.
    """
    if round_number >= round_count:
        return 1.0, 0.0
    return settings.outer_rate, min(settings.outer_momentum, 1 - 1 / math.sqrt(round_count))


@compile_kernel()
def apply_outer_step(
    update: Floats,
    rate: float,
    momentum: float,
    model: Floats,
    velocity: Floats,
    next_model: Floats,
    next_velocity: Floats,
) -> None:
    """Computes v = momentum v + u; x = x + rate (u + momentum v). The outputs may be the inputs."""
    size = 1024  # Staging through local buffers keeps the loops vectorized when the outputs alias the inputs.
    new_model, new_velocity = np.empty(size, np.float32), np.empty(size, np.float32)
    for first in range(0, len(update), size):
        u, x, v = update[first : first + size], model[first : first + size], velocity[first : first + size]
        for j in range(len(u)):
            new_velocity[j] = momentum * v[j] + u[j]
            new_model[j] = x[j] + rate * (u[j] + momentum * new_velocity[j])
        x, v = next_model[first : first + size], next_velocity[first : first + size]
        for j in range(len(u)):
            x[j], v[j] = new_model[j], new_velocity[j]
