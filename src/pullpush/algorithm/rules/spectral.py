"""The default rule: norm clipping, then a filter on groups of workers. docs/robustness.md describes it."""

from __future__ import annotations

import numpy as np
from numpy.typing import NDArray

from pullpush.algorithm.kernels import Doubles, Floats, Indices, Matrix, compile_kernel
from pullpush.algorithm.linear_algebra import multiply_arrays, normalize_rows
from pullpush.algorithm.rules.clipping import compute_clip
from pullpush.algorithm.rules.dominant_shards import (
    compute_capped_fraction,
    compute_exemption_factors,
    compute_projection_factors,
    update_exemptions,
)
from pullpush.algorithm.rules.filter_state import DEVIATION_SUM_DECAYS, FilterState, list_sums
from pullpush.algorithm.rules.group_filter import filter_groups
from pullpush.algorithm.rules.interface import AggregationRule, RuleInputs, RuleResult
from pullpush.algorithm.rules.mean import compute_median_norm, compute_weighted_mean
from pullpush.algorithm.rules.minorities import compute_bias_change_losses, compute_fragmentation, find_minorities
from pullpush.algorithm.rules.new_data import relax_clip_factors
from pullpush.algorithm.rules.sign_flip_filter import filter_sign_flips
from pullpush.algorithm.rules.tensor_filter import normalize_tensor_trust, prepare_tensor_filter
from pullpush.algorithm.shard_weights import compute_weight_cap
from pullpush.algorithm.sketch import SKETCH_SIZE
from pullpush.algorithm.threads import PASS_OPERATIONS, start_call

NOISE_NORM_RANGE = (1.8, 2.6)
"""The multiples of the (f + 1)-th largest norm at which an update of noise loses none and all of its weight."""
NOISE_COSINE_RANGE = (0.1, 0.25)
"""The absolute cosines with its sender's recent deviations at which an update counts as noise, and as a signal."""
NOISE_WEIGHT_RATIO = 1.1
"""A weight counts as above the cap from this multiple of the cap, since absent workers shift the cap slightly."""
MAX_UNTESTED_SHARD_WEIGHT = 1.25
"""The default `max_shard_weight`. A higher setting gives noise more weight, and must not exempt it from the test."""
TRUST_RECOVERY = 0.02
"""The trust that a worker recovers per round. With instant recovery, a worker could cancel its deviation sums in rounds
in which it has no weight.
"""
TRUST_SLACK = 1.2
"""Later rounds start from this multiple of a round's trust, so small penalties do not carry over."""
MAX_SUPPORTED_RATIO = 1.05
"""A bias that more than f workers share may reach this multiple of the limits. See journal/minorities.md."""
SUPPORT_WARMUP_ROUND_COUNT = 20
"""Divided by the round number, this value is added to MAX_SUPPORTED_RATIO. A class that a warm start lacks gives its
holders three times the usual bias, until the model has learned it.
"""
SUPPORT_WARMUP_RANGE = (0.6, 0.9)
"""The capped fraction of the f largest weights at which none and all of the warm-up term is added. With shards that are
exempt from the cap, attackers could use the term to destroy the model in the first rounds.
"""
FRAGMENTATION_ROUND_RANGE = (60, 100)
"""The rounds over which the support of a fragmented fleet fades in. Earlier, attackers would get the warm-up too."""
MIN_WEIGHT_FRACTION = 0.02
"""Below this fraction of its nominal weight, a contribution gets no weight at all."""


class SpectralRule(AggregationRule):
    """Bounds the bias that any f workers can add to the aggregate: in one round, over a few, and over hundreds."""

    version = 3
    caps_shard_weights = True
    list_sums = staticmethod(list_sums)

    def compute_weights(self, inputs: RuleInputs, state: Floats) -> RuleResult:
        filter_state = FilterState(state, inputs.worker_count, tensor_count=inputs.squared_norms.shape[1])
        byzantine_count = self.settings.get_byzantine_count(len(filter_state.worker_rows))
        minority_count = (len(inputs.workers) - 1) // 2
        clip_factors, tensor_factors = _clip_norms(inputs, filter_state, byzantine_count)

        max_shard_weight = self.settings.max_shard_weight
        trust = np.ones(len(inputs.workers))
        tensor_trust = np.ones_like(tensor_factors)
        if group_size := min(byzantine_count, minority_count):
            capped_fraction = compute_capped_fraction(inputs, group_size, max_shard_weight)
            warmup = float(np.interp(capped_fraction, SUPPORT_WARMUP_RANGE, [0, SUPPORT_WARMUP_ROUND_COUNT]))
            max_supported_ratio = MAX_SUPPORTED_RATIO + warmup / (1 + filter_state.aggregate_count)
            noise_trust = _filter_noise(inputs, filter_state, group_size, max_shard_weight)
            trust, tensor_trust = _run_filters(
                inputs, filter_state, clip_factors, tensor_factors, group_size, max_supported_ratio, max_shard_weight
            )
            trust *= noise_trust * compute_exemption_factors(filter_state, inputs, max_shard_weight)

        weight_fractions = trust * clip_factors
        lowest = np.argsort(weight_fractions, kind="stable")[: np.clip(inputs.max_filtered_count, 0, minority_count)]
        trust[lowest[weight_fractions[lowest] < MIN_WEIGHT_FRACTION]] = 0
        tensor_factors *= normalize_tensor_trust(tensor_trust, trust * inputs.shard_weights)
        return compute_weighted_mean(inputs, filter_state, trust, clip_factors, tensor_factors)


def _clip_norms(inputs: RuleInputs, state: FilterState, byzantine_count: int) -> tuple[Doubles, Doubles]:
    """Returns a factor per contribution, and a further factor per [contribution, tensor]."""
    clip = compute_clip(inputs.squared_norms, byzantine_count)
    max_factors = clip.max_factors if min(byzantine_count, (len(clip.factors) - 1) // 2) else None
    factors = relax_clip_factors(state, inputs, clip.factors, max_factors)
    return factors, clip.compute_tensor_factors(factors)


def _find_large_shards(inputs: RuleInputs, max_shard_weight: float) -> NDArray[np.bool_]:
    return inputs.shard_weights > NOISE_WEIGHT_RATIO * compute_weight_cap(inputs.shard_weights, max_shard_weight)


def _filter_noise(inputs: RuleInputs, state: FilterState, group_size: int, max_shard_weight: float) -> Doubles:
    """Returns a factor on this round's trust. Clipped noise has little bias, but ruins the model at a large weight.

    An honest update is long because the model lacks its data, so it repeats the direction of the previous ones. That
    assumption sometimes fails, so only shards above the cap are tested.
    """
    norms = np.sqrt(inputs.squared_norms.sum(axis=1))
    losses = np.interp(norms / (np.sort(norms)[-group_size - 1] + 1e-100), NOISE_NORM_RANGE, [0, 0.999])
    losses *= _find_large_shards(inputs, min(max_shard_weight, MAX_UNTESTED_SHARD_WEIGHT))
    rows = np.flatnonzero(losses)
    short_sums = state.worker_rows[inputs.workers[rows], -SKETCH_SIZE - 1 : -1]
    cosines = (normalize_rows(short_sums) * normalize_rows(inputs.sketches[rows])).sum(axis=1)
    losses[rows] *= np.interp(np.abs(cosines), NOISE_COSINE_RANGE, [1, 0])
    factors: Doubles = 1 - losses
    return factors


def compute_coverage(sketches: Doubles, step_fractions: Doubles, trust: Doubles) -> tuple[Doubles, Doubles]:
    """Returns the part of the mean update that each sketch is expected to contain, and that mean.

    A worker with fewer steps than the median may cover any part of the mean update between its share of the steps and
    all of it. A false claim of fewer steps thus permits only a shorter update.
    """
    fractions = np.clip(step_fractions / (np.median(step_fractions) or 1.0), 0, 1)
    shares = np.where(fractions == fractions.max(), trust, 0.0)
    mean = multiply_arrays(shares, sketches) / shares.sum()
    return np.clip(multiply_arrays(sketches, mean) / (multiply_arrays(mean, mean) or 1.0), fractions, 1), mean


def _compute_deviations(sketches: Doubles, step_fractions: Doubles, trust: Doubles) -> tuple[Floats, Doubles]:
    """Returns each sketch minus its expected value, in units of the median deviation, and each sketch's coverage."""
    coverage, mean = compute_coverage(sketches, step_fractions, trust)
    deviations = np.outer(coverage.mean() - coverage, mean)
    deviations += sketches
    deviations -= deviations.mean(axis=0)
    # The lower bounds keep rounding errors among identical updates from counting as deviations.
    deviations /= max(compute_median_norm(deviations), 1e-4 * sketches.max(), -1e-4 * sketches.min(), 1e-100)
    return deviations.astype(np.float32, order="C"), coverage


@compile_kernel()
def _add_rows(table: Matrix, first_column: int, workers: Indices, factors: Floats, rows: Matrix) -> None:
    for i in range(len(workers)):
        total, row, factor = table[workers[i], first_column:], rows[i], factors[i]
        for j in range(len(row)):
            total[j] += factor * row[j]


@compile_kernel()
def _compute_changes(
    sums: Matrix, rate: float, workers: Indices, trust: Doubles, rows: Matrix, changes: Matrix
) -> None:
    for i in range(len(workers)):
        total, row, change, factor = sums[workers[i]], rows[i], changes[workers[i]], trust[i]
        for j in range(len(row)):
            change[j] = factor * (row[j] - rate * total[j])


def _run_filters(
    inputs: RuleInputs,
    state: FilterState,
    clip_factors: Doubles,
    tensor_factors: Doubles,
    group_size: int,
    max_supported_ratio: float,
    max_shard_weight: float,
) -> tuple[Doubles, Doubles]:
    """Returns each contribution's trust and a factor on it by tensor, and adds this round to `state`.

    Filters that run concurrently write to different sections of `state`, and read none that another of them writes.
    """
    operation_count = PASS_OPERATIONS * 4 * inputs.sketches.size
    get_projection_factors = start_call(
        lambda: compute_projection_factors(state, inputs, group_size, max_shard_weight), operation_count
    )
    rows, workers = state.worker_rows, inputs.workers.astype(np.int64)
    is_sealed = np.isin(np.arange(len(rows)), workers)
    ceiling: Doubles = np.minimum(1 - rows[is_sealed, -1] + TRUST_RECOVERY, 1)
    deviations, coverage = _compute_deviations(inputs.sketches * clip_factors[:, None], inputs.step_fractions, ceiling)
    factors = clip_factors[:, None] * tensor_factors
    get_tensor_filter = start_call(
        lambda: prepare_tensor_filter(state, inputs, factors, coverage, group_size), operation_count
    )
    displacements = state.get_displacements().astype(np.float64)
    directions = (displacements / (np.linalg.norm(displacements, axis=1, keepdims=True) + 1e-100)).astype(np.float32)
    # Absent workers' sums decay too, so that attackers who never miss a round get no larger total.
    state.decay_deviation_sums()
    trust = np.ones(len(deviations))
    # The long sum receives each deviation times the trust from the short sum's test. Otherwise a worker could cancel
    # its long sum with updates that the model receives at a lower weight.
    totals = np.split(rows[:, :-1], len(DEVIATION_SUM_DECAYS), axis=1)
    is_minority = find_minorities(totals[0], directions, group_size)
    # The model follows a shard above the cap, which changes honest biases too.
    is_capped = not _find_large_shards(inputs, MAX_UNTESTED_SHARD_WEIGHT).any()
    if fragmentation := float(np.interp(state.aggregate_count, FRAGMENTATION_ROUND_RANGE, [0, 1])):
        fragmentation *= compute_fragmentation(totals[0], group_size, allows_mixed_sizes=is_capped)
    if change_weight := fragmentation * is_capped:
        trust -= change_weight * compute_bias_change_losses(totals[0], is_sealed, deviations, clip_factors, group_size)
    get_sign_trust = start_call(
        lambda: filter_sign_flips(state, inputs, is_minority[is_sealed], group_size, change_weight == 1),
        operation_count,
    )
    is_tested = is_sealed & ~is_minority
    if is_tested.sum() <= 4 * group_size:  # The limits need a large honest majority among the tested rows.
        is_tested = is_sealed

    def filter_rows(values: Floats, projections: Floats, fragmentation: float = 0.0, is_long_sum: bool = False) -> None:
        trust[is_tested[is_sealed]] *= filter_groups(
            values,
            projections,
            is_tested,
            group_size,
            max_supported_ratio=max_supported_ratio,
            fragmentation=fragmentation,
            is_long_sum=is_long_sum,
        )

    for total in reversed(totals):
        shares = np.minimum(trust, ceiling).astype(np.float32)
        deviations -= multiply_arrays(shares, deviations) / shares.sum()
        _add_rows(rows, 0 if total is totals[0] else SKETCH_SIZE, workers, trust.astype(np.float32), deviations)
        values = np.ascontiguousarray(total)
        projections = multiply_arrays(values, directions.T) * get_projection_factors()[:, None]
        filter_rows(values, projections, fragmentation, is_long_sum=total is totals[0])
        if total is totals[-1]:
            # The sums hardly detect a bias that lasts one round or alternates. `changes` is the deviation without its
            # persistent part.
            changes = np.zeros(total.shape, np.float32)
            _compute_changes(values, 1 - DEVIATION_SUM_DECAYS[-1], workers, trust, deviations, changes)
            filter_rows(changes, np.zeros_like(projections))
    rows[is_sealed, -1] = 1 - np.minimum(ceiling, TRUST_SLACK * trust)
    trust = np.minimum(np.minimum(trust, ceiling), get_sign_trust())
    get_tensor_trust = start_call(lambda: get_tensor_filter()(trust), operation_count)
    update_exemptions(state, inputs, trust, clip_factors)
    return trust, get_tensor_trust()
