"""Attacks designed against the default rule by a reader of its code; journal/independent-attack.md has the search.

No attack reads the sketch seed, the filter's history or a weight.
"""

from dataclasses import replace

import numpy as np

from benchmarks.colluding_attacks import AttackOptions, ColludingAttack, _get_direction
from benchmarks.simulation.cluster import Simulation, Uploads
from pullpush.algorithm.group_filter import BIAS_MARGIN, _find_groups
from pullpush.algorithm.kernels import Floats
from pullpush.algorithm.outer import get_outer_coefficients
from pullpush.algorithm.weights import DISPLACEMENT_DECAYS, HISTORY_DECAYS

CYCLES = {"steady-shift": (1,), "weight-modulation": (1, 1, -1)}


class OrthogonalShift(ColludingAttack):
    """Adds a constant random direction to the honest mean, orthogonal to the displacements that the filter checks.

    The strength is a multiple of the single-round bias limit, which the attackers estimate from the honest updates.
    A negative entry of the cycle cancels their history, and gains if it gets less weight than the others.
    """

    def __init__(self, options: AttackOptions, worker_count: int) -> None:
        super().__init__(replace(options, attack="shift-constant"), worker_count)
        self._cycle, self._velocity = [options.strength * sign for sign in CYCLES[options.attack]], 0.0

    def _shift(self, simulation: Simulation, uploads: Uploads, honest: Floats) -> None:
        round_number, count = simulation.round_number, len(self.attackers)
        if round_number == 0:
            return
        # The committed models determine the outer velocity, and with it the last aggregate.
        _, momentum = get_outer_coefficients(simulation.settings, round_number, simulation.scenario.round_count)
        aggregate, self._velocity = simulation.velocity - momentum * self._velocity, simulation.velocity.copy()
        self._displacements = np.array(DISPLACEMENT_DECAYS)[:, None] * self._displacements + aggregate
        basis = np.linalg.qr(self._displacements.T).Q

        mean = honest.mean(axis=0)
        deviations = honest - mean
        radius = np.median(np.linalg.norm(deviations, axis=1))
        gram = deviations @ deviations.T / radius**2
        members, projections = _find_groups(gram, np.ones(len(honest), np.float32), count)
        limit = (1 + BIAS_MARGIN) * np.median((members * projections).sum(axis=1)) / count

        direction = _get_direction("shift-constant", simulation, honest)
        direction = direction - basis @ (direction @ basis)
        direction = (direction / np.linalg.norm(direction)).astype(np.float32)
        self._history = HISTORY_DECAYS[0] * self._history + np.zeros_like(direction)
        shift = self._cycle[round_number % len(self._cycle)] * limit * direction
        shift = shift - 0.5 * basis @ (self._history @ basis)
        self._history += shift
        uploads.updates[self.attackers] = mean + radius * shift
