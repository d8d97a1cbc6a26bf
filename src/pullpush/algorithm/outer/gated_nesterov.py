"""Nesterov's outer step, which leaves frozen tensors where they are. See journal/bugs/wrong-1103-frozen-later.md."""

from __future__ import annotations

from collections.abc import Mapping

import numpy as np

from pullpush.algorithm.kernels import BLOCK_SIZE, Floats, compile_kernel
from pullpush.algorithm.outer.interface import OuterCoefficients
from pullpush.algorithm.outer.nesterov import NesterovOptimizer


class GatedNesterovOptimizer(NesterovOptimizer):
    """Uses a momentum of 0 for each block whose aggregate is all zeros, since no worker has trained it."""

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
        _apply_gated_step(update, rate, momentum, model, state["velocity"], next_model, next_state["velocity"])


@compile_kernel()
def _apply_gated_step(
    update: Floats,
    rate: float,
    momentum: float,
    model: Floats,
    velocity: Floats,
    next_model: Floats,
    next_velocity: Floats,
) -> None:
    """Like `apply_nesterov_step`, block by block. The outputs may be the inputs."""
    new_model, new_velocity = np.empty(BLOCK_SIZE, np.float32), np.empty(BLOCK_SIZE, np.float32)
    for first in range(0, len(update), BLOCK_SIZE):
        i = slice(first, first + BLOCK_SIZE)
        u, x, v = update[i], model[i], velocity[i]
        block_momentum = np.float32(0)
        for j in range(len(u)):
            if u[j] != 0:
                block_momentum = np.float32(momentum)
                break
        for j in range(len(u)):
            new_velocity[j] = block_momentum * v[j] + u[j]
            new_model[j] = x[j] + rate * (u[j] + block_momentum * new_velocity[j])
        x, v = next_model[i], next_velocity[i]
        for j in range(len(u)):
            x[j], v[j] = new_model[j], new_velocity[j]
