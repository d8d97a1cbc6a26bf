"""Turns the norms and sketches of one round's contributions into weights."""

from dataclasses import dataclass

import numpy as np

from pullpush.algorithm.kernels import Doubles, Floats, Indices
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.algorithm.sketch import SKETCH_SIZE

CLIP_FACTOR = 1.5
TENSOR_CLIP_FACTOR = 4.0
HISTORY_DECAY = 0.98
EIGENVALUE_THRESHOLD = 6.0


@dataclass(frozen=True)
class Weighing:
    """The rule's decision. Row i of `weights` and `trust` belongs to contribution i."""

    weights: Floats
    """[contribution, tensor]: the aggregate is the sum of weight x update. A row of zeros is a filtered worker."""
    trust: Doubles
    """The part of its nominal weight that each contribution kept, from 0 to 1, for reports."""
    spread: float
    """Median distance of an update from the aggregate, estimated from the sketches."""
    history: Floats
    """The filter's state after this round. It takes effect only if the round commits."""


def create_history(worker_count: int) -> Floats:
    """Returns the filter's state before round 1."""
    return np.zeros((worker_count, SKETCH_SIZE), np.float32)


def _center_gram(gram: Doubles, weights: Doubles) -> Doubles:
    row = gram @ weights
    centered: Doubles = gram - row[:, None] - row[None] + weights @ row
    return centered


def _filter_spectral(rows: Doubles, weights: Doubles, byzantine_count: int, min_nonzero_count: int) -> Doubles:
    """Down-weights along the top eigenvector until it stops standing out or mass 2f is gone."""
    gram = rows @ rows.T
    best, best_value, min_mass = weights, np.inf, weights.sum() - 2 * byzantine_count
    while weights.sum() >= min_mass and np.count_nonzero(weights) >= min_nonzero_count:
        shares = weights / weights.sum()
        centered = _center_gram(gram, shares)
        values, vectors = np.linalg.eigh(centered * np.sqrt(np.outer(shares, shares)))
        if values[-1] <= EIGENVALUE_THRESHOLD * max(values[-min(max(byzantine_count, 2), len(values))], 1e-30):
            return weights
        if values[-1] < best_value:
            best, best_value = weights, values[-1]
        scores = (centered @ (np.sqrt(shares) * vectors[:, -1])) ** 2 * (weights > 0)
        weights = weights * (1 - scores / scores.max())
    return best


def _get_clip_factors(norms: Doubles, factor: float) -> Doubles:
    limit = factor * np.median(norms, axis=0)
    return np.divide(limit, norms, out=np.ones_like(norms), where=norms > limit)


def compute_weights(
    settings: AlgorithmSettings,
    *,
    workers: Indices,
    sketches: Doubles,
    squared_norms: Doubles,
    shard_sizes: Doubles,
    step_fractions: Doubles,
    history: Floats,
    max_filtered_count: int,
) -> Weighing:
    """Weighs the contributions of `workers` (ascending indices into the fleet). A pure function of its arguments.

    `sketches` is [contribution, SKETCH_SIZE] and `squared_norms` is [contribution, tensor]. `shard_sizes` are the
    operator's relative sizes. `step_fractions`, steps taken over H, come from the workers and may be lies.
    At most `max_filtered_count` contributions get zero weight.
    """
    trust, factors = np.ones(len(workers)), np.ones_like(squared_norms)
    if settings.rule == "spectral":
        clip = _get_clip_factors(np.sqrt(squared_norms.sum(axis=1)), CLIP_FACTOR)
        factors = clip[:, None] * _get_clip_factors(np.sqrt(squared_norms) * clip[:, None], TENSOR_CLIP_FACTOR)
        sketches = sketches * clip[:, None]
        deviations = sketches - sketches.mean(axis=0)
        deviations /= np.median(np.linalg.norm(deviations, axis=1)) or 1.0
        rows = HISTORY_DECAY * history[workers] + deviations
        if byzantine_count := settings.get_byzantine_count(len(history)):
            min_nonzero_count = max(len(workers) - max_filtered_count, 1)
            trust = _filter_spectral(rows, trust, byzantine_count, min_nonzero_count)
            trust = _filter_spectral(deviations, trust, byzantine_count, min_nonzero_count)
        history = history.copy()
        history[workers] = rows - trust @ deviations / trust.sum()
    shares = trust * shard_sizes / (trust @ shard_sizes)
    spread = float(np.median(np.linalg.norm(sketches - shares @ sketches, axis=1)))
    return Weighing((shares[:, None] * factors).astype(np.float32), trust * factors.max(axis=1), spread, history)
