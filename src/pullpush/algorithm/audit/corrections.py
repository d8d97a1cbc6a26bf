"""Tracks a sketch of each worker's drift correction. Sketches are linear, so ConsensusState's update applies.

Replays alone miss a forged correction: it replays exactly in every later round, and the round in which it was forged
looks honest.
"""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from pullpush.algorithm.audit.inputs import AuditInputs
from pullpush.algorithm.audit.state import (
    CORRECTION_SKETCH_SIZE,
    AggregateError,
    AggregateEstimate,
    Audit,
    AuditState,
    Histories,
)
from pullpush.algorithm.consensus import MAX_RESIDUAL_GROWTH, MIN_RATE_FRACTION
from pullpush.algorithm.kernels import Doubles, Floats, Indices, Matrix, compile_kernel
from pullpush.algorithm.settings import ResolvedSettings
from pullpush.algorithm.shard_weights import compute_gain_factors
from pullpush.algorithm.sketch import TENSOR_SKETCH_SIZE

_QUANTIZATION_ERRORS = {4: 0.7, 8: 0.04, 32: 0.0}
"""By `upload_bits`: the norm of a block's rounding error, relative to the block's largest value, which is at most the
block's norm. A correction is computed from the update before rounding, which the leader never sees, so no exact test
exists.
"""
_UNREPORTED_AGGREGATE_ERROR = 2.0
"""The tolerance for an aggregate whose sketch was lost with every aggregator that held it, as a multiple of
`AggregateEstimate.max_norms`. See journal/bugs/wrong-501-site-sum-rounding.md."""
_RESIDUAL_ROUNDING = 2**-8
"""The largest relative error of a bfloat16, the type in which a worker keeps its residual."""
_ROUNDING_ERROR = 1e-4
"""The error of float32 sums, relative to the correction. In a round whose spread is 0, no other tolerance applies."""
_MAX_VALUE = 1e30  # keeps a hostile upload with a hostile rate finite in float32


@dataclass(frozen=True)
class ExpectedCorrections:
    """The drift corrections that a round's uploads imply. Row i of each array belongs to contribution i."""

    sketches: Floats
    scales: Floats
    """[contribution, tensor]: the factor that converts an error of `sketches` to units of the tolerance."""
    gain_ratios: Doubles
    """The factor by which the reported learning rates enlarge the drift gain, relative to the median contribution's."""
    aggregate_estimate: AggregateEstimate


@compile_kernel()
def _fold_rows(rows: Matrix, folded: Matrix) -> None:
    for i in range(len(rows)):
        for j in range(CORRECTION_SKETCH_SIZE):
            total = rows[i, j]
            for part in range(1, TENSOR_SKETCH_SIZE // CORRECTION_SKETCH_SIZE):
                total += rows[i, part * CORRECTION_SKETCH_SIZE + j]
            folded[i, j] = total


@compile_kernel()
def _advance_corrections(
    corrections: Matrix, workers: Indices, sketches: Matrix, aggregate: Matrix, gains: Matrix, decays: Floats
) -> None:
    """Advances `corrections`, which has a row per worker and tensor. `sketches` has one per contribution and tensor."""
    limit = np.float32(_MAX_VALUE)
    for i, worker in enumerate(workers):
        for tensor, mean in enumerate(aggregate):
            correction, sketch = corrections[worker * len(aggregate) + tensor], sketches[i * len(aggregate) + tensor]
            for j in range(CORRECTION_SKETCH_SIZE):
                value = gains[i, tensor] * (mean[j] - sketch[j]) + decays[i] * correction[j]
                correction[j] = min(max(value, -limit), limit)


def fold_sketches(tensor_sketches: Floats) -> Floats:
    """Shortens the last axis from TENSOR_SKETCH_SIZE to CORRECTION_SKETCH_SIZE."""
    folded = np.empty((*tensor_sketches.shape[:-1], CORRECTION_SKETCH_SIZE), np.float32)
    rows = np.require(tensor_sketches, np.float32, ("C", "W")).reshape(-1, TENSOR_SKETCH_SIZE)
    _fold_rows(rows, folded.reshape(len(rows), CORRECTION_SKETCH_SIZE))
    return folded


def _divide(numerators: Doubles, denominators: Doubles, default: float) -> Doubles:
    quotients = np.full(denominators.shape, default)
    np.divide(numerators, denominators, out=quotients, where=denominators > 1e-20)
    return quotients


def _update_error_bounds(
    histories: Histories,
    inputs: AuditInputs,
    settings: ResolvedSettings,
    *,
    decays: Doubles,
    rates: Doubles,
    gains: Doubles,
) -> Doubles:
    """Returns by [contribution, tensor] how far the uploads' rounding can have moved a correction.

    This round's upload contains the previous round's residual, which cancels in the correction to the extent that the
    gain is unchanged. The remaining error can repeat from round to round, so it is summed. The error of a residual that
    was dropped in an absence cannot repeat, so its square is summed.
    """
    workers = inputs.sealed.workers
    is_consecutive = (histories.last_rounds[workers] == inputs.round_number - 1)[:, None]
    factors = np.minimum(_divide(MAX_RESIDUAL_GROWTH * rates, histories.last_rates[workers], 1.0), 1) * is_consecutive
    errors = np.abs(decays * histories.last_gains[workers] - factors * gains) * ~inputs.is_reset[:, None]
    errors *= _QUANTIZATION_ERRORS[settings.upload_bits] * histories.last_norms[workers]
    histories.last_rates[workers], histories.last_gains[workers] = rates, gains
    histories.last_norms[workers] = np.minimum(np.sqrt(inputs.sealed.squared_norms), _MAX_VALUE)

    sums = np.minimum(decays * histories.correction_error_sums[workers] + errors * is_consecutive, _MAX_VALUE)
    variances = np.square(decays) * histories.correction_variances[workers] + np.square(errors) * ~is_consecutive
    residual_norms = _QUANTIZATION_ERRORS[settings.upload_bits] * histories.last_norms[workers]
    variances += np.square(_RESIDUAL_ROUNDING * gains * residual_norms)
    histories.correction_error_sums[workers] = sums
    histories.correction_variances[workers] = np.minimum(variances, _MAX_VALUE, out=variances)
    bounds: Doubles = sums + np.sqrt(variances)
    return bounds


def update_corrections(
    histories: Histories,
    inputs: AuditInputs,
    settings: ResolvedSettings,
    weights: Floats,
    correction_factor: float,
    base_tolerance: float,
) -> ExpectedCorrections:
    """Advances the corrections in `histories`. `weights` are the aggregate's, by [contribution, tensor].

    The aggregate is not rounded yet, so the result is exact only after `apply_aggregate_sketch`.
    """
    sealed = inputs.sealed
    workers = sealed.workers
    peak_decays = settings.drift_decay * ~inputs.is_reset[:, None]
    decays = correction_factor * peak_decays
    rates = np.minimum(inputs.rate_sums / np.maximum(sealed.step_fractions, 1e-9)[:, None], _MAX_VALUE)
    peak_rates = np.maximum(rates, peak_decays * histories.peak_rates[workers])
    histories.peak_rates[workers] = peak_rates
    divisors = np.maximum(rates, MIN_RATE_FRACTION * peak_rates)
    if (gain_factors := inputs.gain_factors) is None:
        gain_factors = compute_gain_factors(settings, inputs.shard_sizes)[workers]
    gains = _divide(settings.drift_gain * gain_factors[:, None], divisors * (rates > 1e-20), 0.0)

    sketches = fold_sketches(sealed.tensor_sketches)
    aggregate = (weights[:, :, None] * sketches).sum(axis=0)
    stored_rows, rows = (array.reshape(-1, CORRECTION_SKETCH_SIZE) for array in (histories.corrections, sketches))
    factors = gains.astype(np.float32), decays.astype(np.float32).ravel()
    _advance_corrections(stored_rows, workers.astype(np.int64), rows, aggregate, *factors)

    bounds = _update_error_bounds(histories, inputs, settings, decays=decays, rates=rates, gains=gains)
    histories.correction_uncertainties[workers] *= decays[:, 0]

    # A correction moves an update by its value times the rate summed over H steps.
    tolerances = base_tolerance + np.sqrt(np.square(divisors * bounds).sum(axis=1))
    expected = histories.corrections[workers]
    squared_norms = np.einsum("ijk,ijk->ij", expected, expected, dtype=np.float64)
    tolerances += _ROUNDING_ERROR * np.sqrt((np.square(divisors) * squared_norms).sum(axis=1))
    tolerances *= 1 + histories.correction_uncertainties[workers]
    scales = np.minimum(divisors / (tolerances[:, None] + 1e-100), _MAX_VALUE).astype(np.float32)
    declines = _divide(peak_rates, divisors, 1.0)
    gain_ratios = np.maximum((declines / np.median(declines, axis=0)).max(axis=1), 1)
    max_norms = np.minimum((weights * np.sqrt(sealed.squared_norms)).sum(axis=0), _MAX_VALUE)
    return ExpectedCorrections(expected, scales, gain_ratios, AggregateEstimate(aggregate, max_norms))


def _scale_errors(gains: Doubles, errors: Floats) -> Floats:
    changes: Floats = np.clip(gains[..., None] * errors, -_MAX_VALUE, _MAX_VALUE).astype(np.float32)
    return changes


def add_aggregate_error(corrections: Floats, error: AggregateError | None) -> Floats:
    """Returns the corrections of an Evidence or an Audit, with its `aggregate_error`."""
    return corrections + _scale_errors(error.gains, error.sketches) if error else corrections


def apply_aggregate_sketch(state: AuditState, tensor_sketches: Floats) -> AuditState:
    """Returns `state` with the rounding error of its round's aggregate in the corrections. Call before the next round.

    `tensor_sketches` are those of the aggregate that workers decode. A tensor with NaN widens the tolerances instead.
    """
    if (evidence := state.newest_evidence) is None or (estimate := evidence.aggregate_estimate) is None:
        return state
    errors = fold_sketches(tensor_sketches) - estimate.sketches
    is_unreported = ~np.isfinite(errors).all(axis=1)
    errors[is_unreported] = 0
    workers, histories = evidence.workers, state.histories
    gains = histories.last_gains[workers]
    bounds = gains * (_UNREPORTED_AGGREGATE_ERROR * estimate.max_norms * is_unreported)

    corrections, variances = histories.corrections.copy(), histories.correction_variances.copy()
    corrections[workers] += _scale_errors(gains, errors)
    variances[workers] = np.minimum(variances[workers] + np.square(bounds), _MAX_VALUE)
    widenings = 1 + np.sqrt(np.square(evidence.correction_scales * bounds).sum(axis=1, keepdims=True))
    evidence = replace(
        evidence,
        correction_scales=(evidence.correction_scales / widenings).astype(np.float32),
        aggregate_estimate=None,
        aggregate_error=AggregateError(errors, gains),
    )
    histories = replace(histories, corrections=corrections, correction_variances=variances)
    return replace(state, histories=histories, newest_evidence=evidence)


def measure_correction_error(audit: Audit, tensor_sketches: Floats) -> float:
    """Returns the error of the replay's final correction, in units of its tolerance. The result can be NaN or inf.

    `tensor_sketches` are those that `Projection.measure` returns for `ConsensusState.compute_implied_correction`.
    """
    with np.errstate(all="ignore"):
        errors = (fold_sketches(tensor_sketches) - audit.correction).astype(np.float64)
        return float(np.sqrt(np.square(errors * audit.correction_scales[:, None]).sum()))
