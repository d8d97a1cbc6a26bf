"""Follows each worker's drift correction in the sketches, which are linear, as ConsensusState does in the model.

A forged correction replays exactly in every later round, and the round in which it was forged looks honest.
"""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np

from pullpush.algorithm.audit.inputs import AuditInputs
from pullpush.algorithm.audit.state import CORRECTION_SKETCH_SIZE, Audit, Histories
from pullpush.algorithm.consensus import MAX_RESIDUAL_GROWTH, MIN_RATE_FRACTION
from pullpush.algorithm.kernels import Doubles, Floats, Indices, Matrix, compile_kernel
from pullpush.algorithm.settings import ResolvedSettings
from pullpush.algorithm.shard_weights import compute_gain_factors
from pullpush.algorithm.sketch import TENSOR_SKETCH_SIZE

_QUANTIZATION_ERRORS = {3: 0.55, 4: 0.7, 8: 0.04, 32: 0.0}
"""By bits: the norm of a block's rounding error over its largest value, which is at most the block's norm. A correction
is computed from the update before rounding, so no exact test exists. 3 bits are for aggregates with error feedback:
their error is 0.2 of the norm, and twice that after a drop of the learning rate. The site sums add as much in
quadrature: see journal/bugs/wrong-501-site-sum-rounding.md."""
_RESIDUAL_ROUNDING = 2**-8
"""The largest relative error of a bfloat16, in which a worker keeps its residual."""
_ROUNDING_ERROR = 1e-4
"""Of float32 sums, relative to the correction. It is all the tolerance in a round whose spread is 0."""
_MAX_VALUE = 1e30  # keeps a hostile upload with a hostile rate finite in float32


@dataclass(frozen=True)
class ExpectedCorrections:
    """Row i of each array belongs to contribution i."""

    sketches: Floats
    scales: Floats
    """[contribution, tensor]: converts an error of the sketch to units of its tolerance."""
    gain_ratios: Doubles
    """By how much the reported learning rates enlarge the drift gain, relative to the median contribution's."""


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
    """`corrections` and `sketches` have a row for each tensor of each worker, or of each contribution."""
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
    aggregate_norms: Doubles,
) -> Doubles:
    """Returns by [contribution, tensor] how far quantization can have moved a correction from the expected one.

    This round's upload contains the previous round's residual, which cancels in the correction as far as the gain
    is the same. What remains can repeat from round to round. A residual that was dropped in an absence cannot.
    """
    workers = inputs.sealed.workers
    is_consecutive = (histories.last_rounds[workers] == inputs.round_number - 1)[:, None]
    factors = np.minimum(_divide(MAX_RESIDUAL_GROWTH * rates, histories.last_rates[workers], 1.0), 1) * is_consecutive
    errors = np.abs(decays * histories.last_gains[workers] - factors * gains) * ~inputs.is_reset[:, None]
    errors *= _QUANTIZATION_ERRORS[settings.upload_bits] * histories.last_norms[workers]
    histories.last_rates[workers], histories.last_gains[workers] = rates, gains
    histories.last_norms[workers] = np.minimum(np.sqrt(inputs.sealed.squared_norms), _MAX_VALUE)

    sums = np.minimum(decays * histories.correction_error_sums[workers] + errors * is_consecutive, _MAX_VALUE)
    variances = np.square(_QUANTIZATION_ERRORS[settings.download_bits] * gains * aggregate_norms)
    variances += np.square(decays) * histories.correction_variances[workers] + np.square(errors) * ~is_consecutive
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
    """Advances the corrections in `histories`. `weights` are the aggregate's, by [contribution, tensor]."""
    sealed = inputs.sealed
    workers = sealed.workers
    peak_decays = settings.drift_decay * ~inputs.is_reset[:, None]
    decays = correction_factor * peak_decays
    rates = np.minimum(inputs.rate_sums / np.maximum(sealed.step_fractions, 1e-9)[:, None], _MAX_VALUE)
    peak_rates = np.maximum(rates, peak_decays * histories.peak_rates[workers])
    histories.peak_rates[workers] = peak_rates
    divisors = np.maximum(rates, MIN_RATE_FRACTION * peak_rates)
    gain_factors = compute_gain_factors(settings, inputs.shard_sizes)[workers, None]
    gains = _divide(settings.drift_gain * gain_factors, divisors * (rates > 1e-20), 0.0)

    sketches = fold_sketches(sealed.tensor_sketches)
    aggregate = (weights[:, :, None] * sketches).sum(axis=0)
    stored_rows, rows = (array.reshape(-1, CORRECTION_SKETCH_SIZE) for array in (histories.corrections, sketches))
    factors = gains.astype(np.float32), decays.astype(np.float32).ravel()
    _advance_corrections(stored_rows, workers.astype(np.int64), rows, aggregate, *factors)

    # A sketch can underestimate a norm by half, and site sums can cancel. The uploads' exact norms give a floor.
    squared_floors = 2 * (np.square(weights, dtype=np.float64) * sealed.squared_norms).sum(axis=0)
    norms = np.sqrt(np.maximum(np.square(aggregate, dtype=np.float64).sum(axis=1), squared_floors))
    bounds = _update_error_bounds(
        histories, inputs, settings, decays=decays, rates=rates, gains=gains, aggregate_norms=norms
    )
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
    return ExpectedCorrections(expected, scales, gain_ratios)


def measure_correction_error(audit: Audit, tensor_sketches: Floats) -> float:
    """Returns the error of the replay's final correction, in units of its tolerance. A non-finite one gives NaN or inf.

    `tensor_sketches` are those that `Projection.measure` returns for `ConsensusState.compute_implied_correction`.
    """
    with np.errstate(all="ignore"):
        errors = (fold_sketches(tensor_sketches) - audit.correction).astype(np.float64)
        return float(np.sqrt(np.square(errors * audit.correction_scales[:, None]).sum()))
