"""Attacks designed against the default rule by a reader of its code; journal/independent-attack.md has the search.

No attack reads the sketch seed, the filter's deviation sums or a weight.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from benchmarks.colluding_attacks import SHIFT_SUM_DECAY, AttackOptions, ColludingAttack, get_shift_direction
from benchmarks.simulation.cluster import Simulation, Uploads
from benchmarks.simulation.network import Network
from pullpush.algorithm.kernels import BLOCK_SIZE, Floats, Indices
from pullpush.algorithm.rules.filter_state import DISPLACEMENT_DECAYS
from pullpush.algorithm.rules.group_filter import BIAS_MARGIN, find_groups

_VARIANCE_EXPONENTS = {"split-shift": 0.0, "scaled-split-shift": -0.5}
CYCLES = {"weight-modulation": (1, 1, -1)} | dict.fromkeys(("steady-shift", "dead-units", *_VARIANCE_EXPONENTS), (1,))

_SUBGROUP_COUNT = 8
_OFFSET_RATIO = 1.9  # of a subgroup's own direction to the common shift; sqrt(_SUBGROUP_COUNT) makes them orthogonal
_CLUSTER_GAIN = 2.5
_CLUSTERING_ROUND_COUNT = 5

_ACTIVE_TARGET_COUNT = 4
_SELECTION_PROGRESS = 0.65  # later, the spread is too small to deactivate a unit within the filter's limits
_TARGET_BIAS = -1.5
_INACTIVE_BIAS_RATIO = -3.0  # of a unit's bias to the norm of its input weights
_ACTIVE_GAIN = 8.0
_INACTIVE_GAIN = 1.6
_VELOCITY_HORIZON = 3.0  # in rounds
_CORRECTION_HORIZON = 5.0  # in rounds


def _find_clusters(rows: Floats, cluster_count: int, cluster_size: int) -> Floats:
    """Greedily selects disjoint clusters by cosine similarity. Returns averaging weights by [cluster, row]."""
    directions = rows / np.linalg.norm(rows, axis=1, keepdims=True)
    similarities = directions @ directions.T
    weights = np.zeros((cluster_count, len(rows)), np.float32)
    for cluster_weights in weights:
        neighbors = np.argsort(-similarities, axis=1)[:, :cluster_size]
        members = neighbors[np.take_along_axis(similarities, neighbors, axis=1).sum(axis=1).argmax()]
        cluster_weights[members] = 1 / cluster_size
        similarities[members] = similarities[:, members] = -np.inf
    return weights


def get_unit_indices(network: Network) -> tuple[Indices, Indices, Indices]:
    """Returns the flat indices of the first hidden layer's input weights, biases and output weights, a row per unit."""
    names, parameters = zip(*network.module.named_parameters(), strict=True)
    bias_index = next(index for index, name in enumerate(names) if name.endswith("bias"))
    inputs, biases, outputs = (
        BLOCK_SIZE * np.searchsorted(network.block_tensors, index) + np.arange(tensor.numel()).reshape(tensor.shape)
        for index, tensor in enumerate(parameters[bias_index - 1 : bias_index + 2], bias_index - 1)
    )
    return inputs.reshape(len(biases), -1), biases, outputs.swapaxes(0, 1).reshape(len(biases), -1)


class SplitShift:
    """Splits a shift among subgroups, so that the group search finds each with a different cluster of honest workers.

    A subgroup sends its own random direction plus its cluster's deviation. Most groups then contain attackers, which
    also raises the median residual. Each coordinate is scaled by the honest variance to the `variance_exponent`.
    """

    def __init__(self, attacker_count: int, variance_exponent: float) -> None:
        self._subgroup_count = min(_SUBGROUP_COUNT, attacker_count)
        self._subgroups = np.arange(attacker_count) * self._subgroup_count // attacker_count
        self._variance_exponent = variance_exponent
        self._shift_sum = self._deviation_sums = self._variances = 0.0
        self._round_count = 0

    def compute_shifts(self, simulation: Simulation, deviations: Floats, basis: Floats, strength: float) -> Floats:
        """Returns a row per attacker, orthogonal to `basis`. Their mean has the norm `strength`, in honest spreads."""
        self._variances = SHIFT_SUM_DECAY * self._variances + (deviations**2).mean(axis=0)
        directions = np.random.default_rng(1).standard_normal((self._subgroup_count, len(basis)))
        directions *= (simulation.network.initial_parameters != 0) * (
            self._variances + 1e-12
        ) ** self._variance_exponent
        directions /= np.linalg.norm(directions, axis=1, keepdims=True)
        directions -= directions @ basis @ basis.T
        common = directions[self._subgroups].mean(axis=0)
        shifts = strength * (common / np.linalg.norm(common) + _OFFSET_RATIO * (directions - common))
        self._shift_sum = SHIFT_SUM_DECAY * self._shift_sum + np.zeros_like(shifts)
        shifts -= self._shift_sum @ basis @ basis.T
        self._shift_sum += shifts

        self._round_count += 1
        if self._round_count <= _CLUSTERING_ROUND_COUNT:
            self._deviation_sums += deviations
            cluster_size = min(len(self._subgroups), len(deviations) // self._subgroup_count)
            self._cluster_weights = _find_clusters(self._deviation_sums, self._subgroup_count, cluster_size)
        cluster_deviations = (self._cluster_weights @ deviations)[self._subgroups]
        cluster_deviations = cluster_deviations - cluster_deviations @ basis @ basis.T
        return shifts[self._subgroups] + _CLUSTER_GAIN * (cluster_deviations - cluster_deviations.mean(axis=0))


class UnitDeactivation:
    """Drives the first layer's ReLU units, a few at a time, to zero weights and a negative bias.

    An inactive unit gets no gradient, so a very small shift keeps it inactive. The damage thus accumulates, while the
    direction changes too often to accumulate in the filter's deviation sums.
    """

    def __init__(self, selection_progress: float = _SELECTION_PROGRESS) -> None:
        self.selection_progress = selection_progress
        """The part of the run in which further units become targets."""
        self.targets = np.zeros(0, np.int64)
        self._correction = 0.0
        self._previous_mean: Floats | None = None

    def compute_shift(self, simulation: Simulation, aggregate: Floats, mean: Floats, max_norm: float) -> Floats:
        """Returns the shift to add to the honest `mean`. `aggregate` is that of the previous round."""
        settings = simulation.settings
        network = simulation.network
        model = simulation.model
        if self._previous_mean is not None:  # tracks the honest workers' mean drift correction
            error = aggregate - self._previous_mean
            self._correction = settings.drift_decay * self._correction + settings.drift_gain * error
        self._previous_mean = mean
        predicted = (
            model + _VELOCITY_HORIZON * simulation.outer_state["velocity"] + _CORRECTION_HORIZON * self._correction
        )

        inputs, biases, outputs = get_unit_indices(network)
        input_norms = np.linalg.norm(model[inputs], axis=1)
        is_inactive = model[biases] < _INACTIVE_BIAS_RATIO * input_norms
        sizes = np.hypot(input_norms, np.linalg.norm(model[outputs], axis=1))
        is_candidate = ~is_inactive
        if simulation.round_number >= self.selection_progress * simulation.scenario.round_count:
            is_candidate &= np.isin(range(len(sizes)), self.targets)
        # A fixed count: if units that recover were added to it, the shift would be too weak for any of them.
        order = np.argsort(sizes)
        selected = order[is_candidate[order]][:_ACTIVE_TARGET_COUNT]
        self.targets = np.union1d(self.targets, selected)
        gains = _INACTIVE_GAIN * (model[biases] < _INACTIVE_BIAS_RATIO / 2 * input_norms)
        gains[selected] = _ACTIVE_GAIN

        shift = np.zeros_like(model)
        shift[inputs] = -gains[:, None] * predicted[inputs]
        shift[biases] = gains * np.minimum(_TARGET_BIAS - predicted[biases], 0)
        shift[outputs[selected]] = -_ACTIVE_GAIN * predicted[outputs[selected]]
        return shift * (max_norm / max(np.linalg.norm(shift), max_norm, 1e-30))


class OrthogonalShift(ColludingAttack):
    """Adds a constant random direction to the honest mean, orthogonal to the displacements that the filter checks.

    The strength is a multiple of the single-round bias limit, which the attackers estimate from the honest updates.
    A negative entry of the cycle cancels their deviation sums, and gains if it gets less weight than the others.
    The split attacks use `SplitShift` instead, and `dead-units` uses `UnitDeactivation`. Their strength is in
    honest spreads.
    """

    def __init__(self, options: AttackOptions, worker_count: int, shard_sizes: Sequence[int] = ()) -> None:
        super().__init__(replace(options, attack="shift-constant"), worker_count, shard_sizes)
        self._cycle = [options.strength * sign for sign in CYCLES[options.attack]]
        self._velocity = 0.0
        exponent = _VARIANCE_EXPONENTS.get(options.attack)
        self._split_shift = None if exponent is None else SplitShift(len(self.attackers), exponent)
        self.deactivation = UnitDeactivation() if options.attack == "dead-units" else None

    def _apply_shift(self, simulation: Simulation, uploads: Uploads, honest: Floats) -> None:
        round_number = simulation.round_number
        count = len(self.attackers)
        if round_number == 0:
            return
        # The committed models determine the outer velocity, and with it the last aggregate.
        round_count = simulation.scenario.round_count
        coefficients = simulation.outer_optimizer.compute_coefficients(simulation.settings, round_number, round_count)
        velocity = simulation.outer_state["velocity"]
        aggregate = velocity - coefficients.momentum * self._velocity
        self._velocity = velocity.copy()
        self._displacements = np.array(DISPLACEMENT_DECAYS)[:, None] * self._displacements + aggregate
        basis = np.linalg.qr(self._displacements.T).Q

        mean = honest.mean(axis=0)
        deviations = honest - mean
        radius = np.median(np.linalg.norm(deviations, axis=1))
        if self.deactivation:
            shift = self.deactivation.compute_shift(simulation, aggregate, mean, self._options.strength * radius)
            uploads.updates[self.attackers] = mean + shift
            return
        if self._split_shift:
            # Workers that miss the round are included, so that a cluster's row indices stay valid.
            deviations = (uploads.updates[self._honest_workers] - mean) / radius
            shifts = self._split_shift.compute_shifts(simulation, deviations, basis, self._options.strength)
            base = uploads.updates[self.attackers] if self._options.is_camouflaged else mean
            uploads.updates[self.attackers] = base + radius * shifts
            return
        gram = deviations @ deviations.T / radius**2
        members, projections = find_groups(gram, np.ones(len(honest), np.float32), count)
        limit = (1 + BIAS_MARGIN) * np.median((members * projections).sum(axis=1)) / count

        direction = get_shift_direction("shift-constant", simulation, honest)
        direction = direction - basis @ (direction @ basis)
        direction = (direction / np.linalg.norm(direction)).astype(np.float32)
        self._shift_sum = SHIFT_SUM_DECAY * self._shift_sum + np.zeros_like(direction)
        shift = self._cycle[round_number % len(self._cycle)] * limit * direction
        shift = shift - 0.5 * basis @ (self._shift_sum @ basis)
        self._shift_sum += shift
        uploads.updates[self.attackers] = mean + radius * shift
