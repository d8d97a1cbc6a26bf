"""Attacks designed against the default rule by a reader of its code; journal/independent-attack.md has the search.

No attack reads the sketch seed, the filter's history or a weight.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from benchmarks.colluding_attacks import AttackOptions, ColludingAttack, get_shift_direction
from benchmarks.simulation.cluster import Simulation, Uploads
from pullpush.algorithm.group_filter import BIAS_MARGIN, find_groups
from pullpush.algorithm.kernels import Floats
from pullpush.algorithm.outer import get_outer_coefficients
from pullpush.algorithm.weights import DISPLACEMENT_DECAYS, HISTORY_DECAYS

_VARIANCE_EXPONENTS = {"split-shift": 0.0, "scaled-split-shift": -0.5}
CYCLES = {"steady-shift": (1,), "weight-modulation": (1, 1, -1)} | dict.fromkeys(_VARIANCE_EXPONENTS, (1,))

_SUBGROUP_COUNT = 8
_OFFSET_RATIO = 1.9  # of a subgroup's own direction to the common shift; sqrt(_SUBGROUP_COUNT) makes them orthogonal
_CLUSTER_GAIN = 2.5
_CLUSTERING_ROUND = 5


def _find_clusters(rows: Floats, cluster_count: int, cluster_size: int) -> Floats:
    """Greedily selects disjoint clusters by cosine similarity. Returns averaging weights by [cluster, row]."""
    directions = rows / np.linalg.norm(rows, axis=1, keepdims=True)
    similarities, weights = directions @ directions.T, np.zeros((cluster_count, len(rows)), np.float32)
    for cluster_weights in weights:
        neighbors = np.argsort(-similarities, axis=1)[:, :cluster_size]
        members = neighbors[np.take_along_axis(similarities, neighbors, axis=1).sum(axis=1).argmax()]
        cluster_weights[members] = 1 / cluster_size
        similarities[members] = similarities[:, members] = -np.inf
    return weights


class SplitShift:
    """Splits a shift among subgroups, so that the group search finds each with a different cluster of honest workers.

    A subgroup sends its own random direction plus its cluster's deviation. Most groups then contain attackers, which
    also raises the median residual. Each coordinate is scaled by the honest variance to the `variance_exponent`.
    """

    def __init__(self, attacker_count: int, variance_exponent: float) -> None:
        self._subgroup_count = min(_SUBGROUP_COUNT, attacker_count)
        self._subgroups = np.arange(attacker_count) * self._subgroup_count // attacker_count
        self._variance_exponent = variance_exponent
        self._history = self._deviation_sums = self._variances = 0.0

    def compute_shifts(self, simulation: Simulation, deviations: Floats, basis: Floats, strength: float) -> Floats:
        """Returns a row per attacker, orthogonal to `basis`. Their mean has the norm `strength`, in honest spreads."""
        self._variances = HISTORY_DECAYS[0] * self._variances + (deviations**2).mean(axis=0)
        directions = np.random.default_rng(1).standard_normal((self._subgroup_count, len(basis)))
        directions *= (simulation.network.initial_parameters != 0) * (
            self._variances + 1e-12
        ) ** self._variance_exponent
        directions /= np.linalg.norm(directions, axis=1, keepdims=True)
        directions -= directions @ basis @ basis.T
        common = directions[self._subgroups].mean(axis=0)
        shifts = strength * (common / np.linalg.norm(common) + _OFFSET_RATIO * (directions - common))
        self._history = HISTORY_DECAYS[0] * self._history + np.zeros_like(shifts)
        shifts -= self._history @ basis @ basis.T
        self._history += shifts

        if simulation.round_number <= _CLUSTERING_ROUND:
            self._deviation_sums += deviations
            cluster_size = min(len(self._subgroups), len(deviations) // self._subgroup_count)
            self._cluster_weights = _find_clusters(self._deviation_sums, self._subgroup_count, cluster_size)
        cluster_deviations = (self._cluster_weights @ deviations)[self._subgroups]
        cluster_deviations = cluster_deviations - cluster_deviations @ basis @ basis.T
        return shifts[self._subgroups] + _CLUSTER_GAIN * (cluster_deviations - cluster_deviations.mean(axis=0))


class OrthogonalShift(ColludingAttack):
    """Adds a constant random direction to the honest mean, orthogonal to the displacements that the filter checks.

    The strength is a multiple of the single-round bias limit, which the attackers estimate from the honest updates.
    A negative entry of the cycle cancels their history, and gains if it gets less weight than the others.
    The split attacks use `SplitShift` instead, and their strength is in honest spreads.
    """

    def __init__(self, options: AttackOptions, worker_count: int, shard_sizes: Sequence[int] = ()) -> None:
        super().__init__(replace(options, attack="shift-constant"), worker_count, shard_sizes)
        self._cycle, self._velocity = [options.strength * sign for sign in CYCLES[options.attack]], 0.0
        exponent = _VARIANCE_EXPONENTS.get(options.attack)
        self._split_shift = None if exponent is None else SplitShift(len(self.attackers), exponent)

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
        if self._split_shift:
            # Workers that miss the round are included, so that a cluster's row indices stay valid.
            deviations = (uploads.updates[self._honest_workers] - mean) / radius
            shifts = self._split_shift.compute_shifts(simulation, deviations, basis, self._options.strength)
            uploads.updates[self.attackers] = mean + radius * shifts
            return
        gram = deviations @ deviations.T / radius**2
        members, projections = find_groups(gram, np.ones(len(honest), np.float32), count)
        limit = (1 + BIAS_MARGIN) * np.median((members * projections).sum(axis=1)) / count

        direction = get_shift_direction("shift-constant", simulation, honest)
        direction = direction - basis @ (direction @ basis)
        direction = (direction / np.linalg.norm(direction)).astype(np.float32)
        self._history = HISTORY_DECAYS[0] * self._history + np.zeros_like(direction)
        shift = self._cycle[round_number % len(self._cycle)] * limit * direction
        shift = shift - 0.5 * basis @ (self._history @ basis)
        self._history += shift
        uploads.updates[self.attackers] = mean + radius * shift
