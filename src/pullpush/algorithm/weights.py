"""Turns the norms and sketches of one round's contributions into weights."""

from dataclasses import dataclass

import numpy as np

from pullpush.algorithm.group_filter import filter_groups
from pullpush.algorithm.kernels import Doubles, Floats, Indices
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.algorithm.sketch import SKETCH_SIZE

CLIP_FACTOR = 1.25
MEDIAN_CLIP_FACTOR = 4.0
TENSOR_CLIP_FACTOR = 2.0
TENSOR_CLIP_SLACK = 0.05
HISTORY_DECAYS = (0.98, 0.8)
MIN_TRUST = 0.02
GAMMA = 1.0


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
    """Returns the filter's state before round 1: each worker's decayed sums of deviations, one per decay."""
    return np.zeros((worker_count, len(HISTORY_DECAYS), SKETCH_SIZE), np.float32)


def extend_history(history: Floats, worker_count: int) -> Floats:
    """Returns `history` with an empty row for each worker that was added to the fleet."""
    missing_count = worker_count - len(history)
    return np.pad(history, ((0, missing_count), (0, 0), (0, 0))) if missing_count > 0 else history


def _get_clip_factors(norms: Doubles, limits: Doubles) -> Doubles:
    return np.divide(limits, norms, out=np.ones_like(norms), where=norms > limits)


def _clip_norms(squared_norms: Doubles, byzantine_count: int) -> tuple[Doubles, Doubles]:
    """Returns a factor per contribution, and a further factor per [contribution, tensor]."""
    norms, tensor_norms = np.sqrt(squared_norms.sum(axis=1)), np.sqrt(squared_norms)
    # The largest norm that an honest worker is certain to reach or exceed.
    rank = -1 - min(max(byzantine_count, 1), (len(norms) - 1) // 2)
    limit = min(CLIP_FACTOR * np.sort(norms)[rank], MEDIAN_CLIP_FACTOR * np.median(norms))
    tensor_limits = TENSOR_CLIP_FACTOR * np.sort(tensor_norms, axis=0)[rank]
    # The sketch cannot follow a factor on one tensor, so all but a slack of a tensor's excess scales the whole update.
    factors = _get_clip_factors(tensor_norms, tensor_limits + TENSOR_CLIP_SLACK * limit).min(axis=1)
    factors = np.minimum(factors, _get_clip_factors(norms, limit))
    return factors, _get_clip_factors(factors[:, None] * tensor_norms, tensor_limits)


def _filter(sketches: Doubles, histories: Floats, group_size: int) -> tuple[Doubles, Floats]:
    """Returns each contribution's trust, and its `histories` advanced by one round."""
    centered = sketches - sketches.mean(axis=0)
    radius = np.median(np.linalg.norm(centered, axis=1)) or 1.0
    deviations = (centered / radius).astype(np.float32)
    gains = np.array([radius ** (1 - GAMMA)] + [1] * (len(HISTORY_DECAYS) - 1), np.float32)[:, None]
    histories = histories * np.array(HISTORY_DECAYS, np.float32)[:, None] + gains * deviations[:, None]
    trust = np.ones(len(sketches))
    for rows in (*histories.swapaxes(0, 1), deviations):
        trust = filter_groups(rows, trust, group_size)
    histories -= gains * ((trust / trust.sum()).astype(np.float32) @ deviations)
    return trust, histories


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
    trust, factors, tensor_factors = np.ones(len(workers)), np.ones(len(workers)), np.ones_like(squared_norms)
    if settings.rule == "spectral":
        byzantine_count = settings.get_byzantine_count(len(history))
        factors, tensor_factors = _clip_norms(squared_norms, byzantine_count)
        sketches = sketches * factors[:, None]
        if group_size := min(byzantine_count, (len(workers) - 1) // 2):
            history = history.copy()
            trust, history[workers] = _filter(sketches, history[workers], group_size)
        lowest = np.argsort(trust * factors, kind="stable")[: min(max(max_filtered_count, 0), (len(workers) - 1) // 2)]
        trust[lowest[(trust * factors)[lowest] < MIN_TRUST]] = 0
    shares = trust * shard_sizes / (trust @ shard_sizes)
    spread = float(np.median(np.linalg.norm(sketches - shares @ sketches, axis=1)))
    # The lower bound keeps a weight from underflowing to zero, which would take its worker out of the quorum.
    weights = np.maximum((shares * factors)[:, None] * tensor_factors, 1e-37) * (trust > 0)[:, None]
    return Weighing(weights.astype(np.float32), np.maximum(trust * factors, 1e-37) * (trust > 0), spread, history)
