"""Turns the norms and sketches of one round's contributions into weights. docs/robustness.md describes the rule."""

from dataclasses import dataclass

import numpy as np

from pullpush.algorithm.group_filter import filter_groups
from pullpush.algorithm.kernels import Doubles, Floats, Indices
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.algorithm.sketch import SKETCH_SIZE

CLIP_FACTOR = 1.25
"""Limit of an update's norm, as a multiple of the (f + 1)-th largest norm. See journal/clipping.md."""
MEDIAN_CLIP_FACTOR = 4.0
"""A second limit, as a multiple of the median norm, which still holds with more than f attackers."""
TENSOR_CLIP_FACTOR = 2.0
"""Limit of an update's norm in one tensor, as a multiple of the (f + 1)-th largest in that tensor."""
TENSOR_CLIP_SLACK = 0.05
"""The most that is clipped from one tensor alone, as a fraction of the limit of the update's norm."""
HISTORY_DECAYS = (0.98, 0.8)
"""Per round. The first outlasts the memory of drift correction, which amplifies a persistent bias."""
DISPLACEMENT_DECAYS = (1.0, 0.995, 0.98, 0.93)
"""Per round. `filter_groups` requires the first to be 1."""
TRUST_RECOVERY = 0.02
"""Per round. If trust came back at once, a worker could cancel its history in the rounds in which it has no weight."""
TRUST_SLACK = 1.2
"""Later rounds start from this multiple of a round's trust, so small penalties do not carry over."""
MIN_TRUST = 0.02
"""Below this, a contribution gets no weight at all."""

_DISPLACEMENT_ROW_COUNT = len(DISPLACEMENT_DECAYS) // len(HISTORY_DECAYS)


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
    """Returns the filter's state before round 1. A row is one sketch per value of HISTORY_DECAYS, then one number.

    The leading rows hold the model's displacements: sums of the aggregates, one per value of DISPLACEMENT_DECAYS.
    A row per worker follows, with the decayed sums of its deviations and the trust that it has yet to recover.
    """
    return np.zeros((_DISPLACEMENT_ROW_COUNT + worker_count, len(HISTORY_DECAYS) * SKETCH_SIZE + 1), np.float32)


def extend_history(history: Floats, worker_count: int) -> Floats:
    """Returns `history` with an empty row for each worker that was added to the fleet."""
    missing_count = _DISPLACEMENT_ROW_COUNT + worker_count - len(history)
    return np.pad(history, ((0, missing_count), (0, 0))) if missing_count > 0 else history


def _compute_median_norm(rows: Doubles) -> float:
    return float(np.median(np.sqrt(np.einsum("ij,ij->i", rows, rows))))


def _get_clip_factors(norms: Doubles, limits: Doubles) -> Doubles:
    return np.divide(limits, norms, out=np.ones_like(norms), where=norms > limits)


def _clip_norms(squared_norms: Doubles, byzantine_count: int) -> tuple[Doubles, Doubles]:
    """Returns a factor per contribution, and a further factor per [contribution, tensor]."""
    norms, tensor_norms = np.sqrt(squared_norms.sum(axis=1)), np.sqrt(squared_norms)
    # The index of the largest norm that some honest worker is certain to reach.
    rank = -1 - min(max(byzantine_count, 1), (len(norms) - 1) // 2)
    limit = min(CLIP_FACTOR * np.sort(norms)[rank], MEDIAN_CLIP_FACTOR * np.median(norms))
    tensor_limits = TENSOR_CLIP_FACTOR * np.sort(tensor_norms, axis=0)[rank]
    # A sketch cannot follow a factor on one tensor, so a tensor's excess beyond the slack scales the whole update.
    factors = _get_clip_factors(tensor_norms, tensor_limits + TENSOR_CLIP_SLACK * limit).min(axis=1)
    factors = np.minimum(factors, _get_clip_factors(norms, limit))
    return factors, _get_clip_factors(factors[:, None] * tensor_norms, tensor_limits)


def _compute_deviations(sketches: Doubles, step_fractions: Doubles, trust: Doubles) -> Floats:
    """Returns each sketch minus its expected value, in units of the median distance between the two.

    A worker with fewer steps than the median may cover any part of the mean update between its share of the steps and
    all of it. A false claim of fewer steps thus permits only a shorter update.
    """
    fractions = np.clip(step_fractions / (np.median(step_fractions) or 1.0), 0, 1)
    shares = trust * (fractions == fractions.max())
    mean = shares @ sketches / shares.sum()
    coverage = np.clip(sketches @ mean / (mean @ mean or 1.0), fractions, 1)
    deviations = np.outer(coverage.mean() - coverage, mean)
    deviations += sketches
    deviations -= deviations.mean(axis=0)
    # The lower bounds keep rounding errors among identical updates from counting as deviations.
    deviations /= max(_compute_median_norm(deviations), 1e-4 * sketches.max(), -1e-4 * sketches.min(), 1e-100)
    return deviations.astype(np.float32)


def _compute_trust(
    sketches: Doubles, step_fractions: Doubles, displacements: Floats, rows: Floats, group_size: int
) -> Doubles:
    """Returns each contribution's trust, and adds this round to its history `rows` in place."""
    ceiling: Doubles = np.minimum(1 - rows[:, -1] + TRUST_RECOVERY, 1)
    deviations = _compute_deviations(sketches, step_fractions, ceiling)
    directions = displacements / (np.linalg.norm(displacements.astype(np.float64), axis=1, keepdims=True) + 1e-100)
    trust = filter_groups(deviations, deviations[:, :0], group_size)
    # From the shortest memory to the longest, each sum takes what the tests before it let through. Otherwise a worker
    # could cancel its sum with updates that the model receives at a lower weight.
    totals = np.split(rows[:, :-1], len(HISTORY_DECAYS), axis=1)
    for total in reversed(totals):
        shares = np.minimum(trust, ceiling).astype(np.float32)
        deviations -= shares @ deviations / shares.sum()
        total += trust.astype(np.float32)[:, None] * deviations
        projections = total @ directions.T.astype(np.float32)
        trust *= filter_groups(total, projections, group_size, limits_residuals=total is totals[0])
    rows[:, -1] = 1 - np.minimum(ceiling, TRUST_SLACK * trust)
    return np.minimum(trust, ceiling, out=trust)


def compute_weights(
    settings: AlgorithmSettings,
    *,
    workers: Indices,
    sketches: Doubles,
    squared_norms: Doubles,
    shard_weights: Doubles,
    step_fractions: Doubles,
    history: Floats,
    max_filtered_count: int,
) -> Weighing:
    """Weighs the contributions of `workers` (ascending indices into the fleet). A pure function of its arguments.

    `sketches` is [contribution, SKETCH_SIZE] and `squared_norms` is [contribution, tensor]. `shard_weights` are their
    nominal weights. `step_fractions`, steps taken over H, come from the workers and may be lies.
    At most `max_filtered_count` contributions get zero weight.
    """
    trust, factors, tensor_factors = np.ones(len(workers)), np.ones(len(workers)), np.ones_like(squared_norms)
    history, sketches = history.copy(), sketches.astype(np.float64)  # both are edited in place
    displacements = history[:_DISPLACEMENT_ROW_COUNT, :-1].reshape(-1, SKETCH_SIZE)
    if settings.rule == "spectral":
        byzantine_count = settings.get_byzantine_count(len(history) - _DISPLACEMENT_ROW_COUNT)
        minority_count = (len(workers) - 1) // 2
        factors, tensor_factors = _clip_norms(squared_norms, byzantine_count)
        sketches *= factors[:, None]
        if group_size := min(byzantine_count, minority_count):
            # Absent workers' sums decay too, so that attackers who never miss a round get no larger total.
            history[_DISPLACEMENT_ROW_COUNT:, :-1] *= np.repeat(np.array(HISTORY_DECAYS, np.float32), SKETCH_SIZE)
            rows = history[_DISPLACEMENT_ROW_COUNT + workers]
            trust = _compute_trust(sketches, step_fractions, displacements, rows, group_size)
            history[_DISPLACEMENT_ROW_COUNT + workers] = rows
        lowest = np.argsort(trust * factors, kind="stable")[: np.clip(max_filtered_count, 0, minority_count)]
        trust[lowest[(trust * factors)[lowest] < MIN_TRUST]] = 0

    shares = trust * shard_weights / (trust @ shard_weights)
    aggregate = shares @ sketches
    displacements = np.array(DISPLACEMENT_DECAYS)[:, None] * displacements + aggregate
    history[:_DISPLACEMENT_ROW_COUNT, :-1] = displacements.reshape(_DISPLACEMENT_ROW_COUNT, -1)
    sketches -= aggregate
    spread = _compute_median_norm(sketches)
    # The lower bound keeps a weight from underflowing to zero, which would take its worker out of the quorum.
    floors = 1e-37 * (trust > 0)
    weights = np.maximum((shares * factors)[:, None] * tensor_factors, floors[:, None])
    return Weighing(weights.astype(np.float32), np.maximum(trust * factors, floors), spread, history)
