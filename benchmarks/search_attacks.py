"""Attacks on the filter's group search; journal/independent-attack.md has the measurements.

The filter limits the bias of the groups that its search finds, relative to the median of those groups. Each attacker
adds a decoy offset along a principal component of the honest deviation sums. The offsets sum to zero, so the model
never receives them. But most groups then contain attackers, which raises the median and with it every limit.

No attack reads the sketch seed, the filter's deviation sums or a weight.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from benchmarks.colluding_attacks import AttackOptions, get_shift_direction
from benchmarks.independent_attacks import OrthogonalShift, UnitDeactivation, compute_median_bias
from benchmarks.simulation.cluster import Simulation, Uploads
from pullpush.algorithm.kernels import Floats
from pullpush.algorithm.rules.filter_state import DEVIATION_SUM_DECAYS
from pullpush.algorithm.rules.spectral import MEDIAN_CLIP_FACTOR


class DecoyLayout(NamedTuple):
    """The offsets of an attack."""

    component_count: int
    """Each principal component has two subgroups of attackers, with opposite offsets."""
    gain: float
    """The norm of an offset, in multiples of the honest groups' median bias."""


DECOY_LAYOUTS = {
    "decoy-shift": DecoyLayout(2, 3.1),
    "decoy-dead-units": DecoyLayout(12, 6.0),
}
_SUM_DECAY = max(DEVIATION_SUM_DECAYS)
_TRACKING_RATE = 0.05
"""The part of the error of an attacker's deviation sum that one round corrects."""


class DecoyShift(OrthogonalShift):
    """Adds decoy offsets to a common shift, in whitened coordinates.

    `decoy-shift` is a constant random direction, orthogonal to the displacements. Its strength is in multiples of the
    honest groups' median bias in the long deviation sum. `decoy-dead-units` has the shift and strength of `dead-units`.
    """

    def __init__(self, options: AttackOptions, worker_count: int, shard_sizes: Sequence[int] = ()) -> None:
        super().__init__(replace(options, attack="steady-shift", is_whitened=True), worker_count, shard_sizes)
        self._layout = DECOY_LAYOUTS[options.attack]
        self.deactivation = UnitDeactivation() if options.attack == "decoy-dead-units" else None
        self._honest_sums = self._attacker_sums = self._round_weight_sum = 0.0
        self._components: Floats | None = None
        """[honest worker, component]: the leading eigenvectors of the Gram matrix of `_honest_sums`."""

    def _apply_shift(self, simulation: Simulation, uploads: Uploads, honest: Floats) -> None:
        if simulation.round_number == 0:
            return
        aggregate, basis = self._update_displacements(simulation)
        basis = basis.astype(np.float32)
        # One update of an honest worker whose local training diverged would overflow `_honest_sums` for good.
        updates = uploads.updates[self._honest_workers]
        norms = np.linalg.norm(updates, axis=1)
        is_diverged = ~(norms <= MEDIAN_CLIP_FACTOR * np.nanmedian(norms))
        mean = updates[uploads.is_sealed[self._honest_workers] & ~is_diverged].mean(axis=0)
        deviations = np.where(is_diverged[:, None], 0, updates - mean)
        radius = np.median(np.linalg.norm(deviations, axis=1))
        self._honest_sums = _SUM_DECAY * self._honest_sums + deviations / radius
        self._round_weight_sum = _SUM_DECAY * self._round_weight_sum + 1
        gram = self._honest_sums @ self._honest_sums.T

        targets = self._compute_offsets(gram, basis)
        common = mean
        if self.deactivation:
            model_aggregate, model_mean = self._transform_rows(simulation, np.stack([aggregate, mean]), -1)
            max_norm = self._options.strength * radius
            shift = self.deactivation.compute_shift(simulation, model_aggregate, model_mean, max_norm)
            common = mean + self._transform_rows(simulation, shift)
        else:
            direction = get_shift_direction("shift-constant", simulation, honest)
            direction -= basis @ (direction @ basis)
            targets += self._options.strength * direction / np.linalg.norm(direction)
        targets *= compute_median_bias(gram, len(self.attackers))
        uploads.updates[self.attackers] = common + radius * self._track_targets(targets)

    def _compute_offsets(self, gram: Floats, basis: Floats) -> Floats:
        """Returns a row per attacker, orthogonal to `basis`, in multiples of the median bias. They sum to zero."""
        attacker_count = len(self.attackers)
        component_count = min(self._layout.component_count, max(attacker_count // 2, 1))
        if self._components is None:
            self._components = np.linalg.eigh(gram).eigenvectors[:, ::-1][:, :component_count]
        # One step of orthogonal iteration. A new eigendecomposition could reorder the components or flip their signs.
        vectors, triangle = np.linalg.qr(gram @ self._components)
        self._components = vectors * np.sign(triangle.diagonal())
        directions = self._components.T @ self._honest_sums
        directions -= directions @ basis @ basis.T
        directions /= np.linalg.norm(directions, axis=1, keepdims=True)
        subgroups = np.arange(attacker_count) * 2 * component_count // attacker_count
        offsets = self._layout.gain * np.concatenate([directions, -directions])[subgroups]
        return offsets - offsets.mean(axis=0)

    def _track_targets(self, targets: Floats) -> Floats:
        """Returns this round's deviations, in honest spreads, which move the attackers' long sums toward `targets`."""
        deviations = targets / self._round_weight_sum
        self._attacker_sums = _SUM_DECAY * self._attacker_sums + deviations
        corrections = _TRACKING_RATE * (targets - self._attacker_sums)
        self._attacker_sums += corrections
        return deviations + corrections
