"""One worker's side of the method: its update, the pull-push step and drift correction.

The pull-push step follows DPPF (Dimlioglu and Choromanska, arXiv:2507.20424). Drift correction is a decaying form of
the control variates of SCAFFOLD (arXiv:1910.06378).
"""

from __future__ import annotations

import math
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from pullpush.algorithm.codec import encode, fit_block, get_encoded_size, split_payload
from pullpush.algorithm.kernels import (
    BLOCK_SIZE,
    Bytes,
    Doubles,
    Floats,
    Halves,
    Indices,
    compile_block_function,
    compile_kernel,
    create_aligned_zeros,
)
from pullpush.algorithm.settings import ResolvedSettings

# The drift correction divides by one round's learning rate and is multiplied by a later round's, so it amplifies any
# part of the aggregate that is not proportional to the rate. Two limits bound that: see journal/low-rate-rounds.md.
MAX_RESIDUAL_GROWTH = 2
"""The factor by which a falling learning rate may enlarge the quantization residual, relative to the update."""
MIN_RATE_FRACTION = 0.1
"""The smallest divisor of the drift correction, as a fraction of the recent peak rate."""
_MAX_UPDATE_RATIO = 30
"""An update has diverged if its distance from the aggregate exceeds this multiple of both the spread and the
aggregate's norm.
"""


@compile_block_function
def _widen(bits: np.uint16) -> np.float32:
    """Returns the value of a bfloat16."""
    return np.uint32(np.uint32(bits) << np.uint32(16)).view(np.float32)


@compile_block_function
def _narrow(value: np.float32) -> np.uint16:
    """Returns the nearest bfloat16."""
    return np.uint16(np.uint32(np.float32(value).view(np.uint32) + np.uint32(0x8000)) >> np.uint32(16))


@compile_block_function
def _add_offset(base: np.float32, factor: float, deviation: np.uint16) -> np.float32:
    """Returns `base + factor * deviation`. With a `factor` of 0, a non-finite `deviation` is ignored."""
    return base + factor * _widen(deviation) if factor != 0 else base


@compile_kernel()
def _compute_start(base: Floats, factor: float, deviation: Halves, start: Floats) -> None:
    for j in range(len(base)):
        start[j] = _add_offset(base[j], factor, deviation[j])


@compile_kernel()
def _widen_values(values: Halves, output: Floats) -> None:
    for j in range(len(values)):
        output[j] = _widen(values[j])


@compile_kernel()
def _narrow_values(values: Floats, output: Halves) -> None:
    for j in range(len(values)):
        output[j] = _narrow(values[j])


@compile_kernel(reassociate=True)
def measure_norm(values: Halves) -> float:
    """Returns the Euclidean norm of bfloat16 values, whose number is a multiple of BLOCK_SIZE."""
    squared_norm = 0.0
    for first in range(0, len(values), BLOCK_SIZE):
        block, total = values[first : first + BLOCK_SIZE], np.float32(0)
        for j in range(len(block)):
            total += _widen(block[j]) * _widen(block[j])
        squared_norm += float(total)
    return math.sqrt(squared_norm)


@compile_block_function
def _add_block_difference(
    local: Floats, base: Floats, factor: float, deviation: Halves, gain: float, residual: Halves, total: Floats
) -> None:
    """Sets one block of `total` to `gain * residual + local - start`."""
    for j in range(BLOCK_SIZE):
        total[j] = gain * _widen(residual[j]) + (local[j] - _add_offset(base[j], factor, deviation[j]))


@compile_kernel()
def _add_difference(
    local: Floats, base: Floats, factor: float, deviation: Halves, gains: Floats, residual: Halves, total: Floats
) -> None:
    for block in range(len(gains)):
        i = slice(block * BLOCK_SIZE, (block + 1) * BLOCK_SIZE)
        _add_block_difference(local[i], base[i], factor, deviation[i], gains[block], residual[i], total[i])


@compile_kernel()
def _fit_difference(
    local: Floats,
    base: Floats,
    factor: float,
    deviation: Halves,
    gains: Floats,
    residual: Halves,
    scales: Floats,
    codes: Bytes,
) -> None:
    """Like `_add_difference`, but encodes each block in 4 bits at once, which saves a third of the time."""
    total, levels = np.empty(BLOCK_SIZE, np.float32), np.empty(BLOCK_SIZE, np.float32)
    for block in range(len(gains)):
        i = slice(block * BLOCK_SIZE, (block + 1) * BLOCK_SIZE)
        error = residual[i]
        _add_block_difference(local[i], base[i], factor, deviation[i], gains[block], error, total)
        fit_block(total, 4, block, levels, scales, codes)
        for j in range(BLOCK_SIZE):
            error[j] = _narrow(total[j])


@compile_kernel(reassociate=True)
def _update_correction(
    update: Floats,
    model: Floats,
    base: Floats,
    factor: float,
    gains: Floats,
    decay: float,
    local: Floats,
    correction: Floats,
    deviation: Halves,
) -> Doubles:
    """Advances `correction`, and sets `deviation` to `local` minus the average, which is `model + update`.

    Returns the squared norms of that deviation, of the aggregate minus the worker's update, and of the aggregate.
    """
    squared_norms = np.zeros(3)
    for block in range(len(gains)):
        i = slice(block * BLOCK_SIZE, (block + 1) * BLOCK_SIZE)
        u, x, b, y, c, d = update[i], model[i], base[i], local[i], correction[i], deviation[i]
        gain = gains[block]
        total = difference_total = update_total = np.float32(0)
        for j in range(BLOCK_SIZE):
            difference = u[j] - (y[j] - _add_offset(b[j], factor, d[j]))
            c[j] = decay * c[j] + gain * difference
            distance = (y[j] - x[j]) - u[j]
            d[j] = _narrow(distance)
            total += distance * distance
            difference_total += difference * difference
            update_total += u[j] * u[j]
        squared_norms[0] += total
        squared_norms[1] += difference_total
        squared_norms[2] += update_total
    return squared_norms


class ConsensusState:
    """The state that a worker keeps between rounds. One round is:

    1. `begin_round`, which sets `local` to the round's start;
    2. local steps on `local`, each followed by `local += learning_rate * correction`;
    3. `record_work`, then `encode_update` for every slice;
    4. `absorb_aggregate` for every slice, only if the commit included this update. Otherwise the next
       `begin_round` drops the offset and the quantization residual, so refused work never reaches a later round.

    The start is the committed model plus a multiple of `deviation`, so it needs no array. `deviation` and `residual`
    are the bits of bfloat16 values: see journal/memory-passes.md.
    """

    def __init__(self, settings: ResolvedSettings, block_tensors: Indices, gain_factor: float = 1.0) -> None:
        self._settings = settings
        self.gain_factor = gain_factor
        self._block_tensors = block_tensors
        size = len(block_tensors) * BLOCK_SIZE
        self.local, self.correction = create_aligned_zeros(size), create_aligned_zeros(size)
        self.deviation, self.residual = (create_aligned_zeros(size // 2).view(np.uint16) for _ in range(2))
        self.offset_length = 0.0
        """The distance of the round's start from the committed model."""
        self._model, self._offset_factor = self.local, 0.0
        self._start: Floats | None = None
        self._block_gains = np.zeros(len(block_tensors), np.float32)
        self._residual_factors = np.ones(len(block_tensors), np.float32)
        # Per block, the learning rate summed over H steps: in the previous round, and its decaying maximum.
        self._previous_rates = np.zeros(len(block_tensors), np.float32)
        self._peak_rates = np.zeros_like(self._previous_rates)
        self._squared_deviation: float | None = None
        self._squared_difference = self._squared_aggregate = 0.0
        self._reset_count = 0

    @property
    def start(self) -> Floats:
        """The round's start, writable. The array is allocated on first use, which must be within a round."""
        if self._start is None:
            self._start = create_aligned_zeros(len(self.local))
            _compute_start(self._model, self._offset_factor, self.deviation, self._start)
        return self._start

    def begin_round(self, model: Floats, spread: float) -> None:
        """Makes the pull-push step against the committed `model`. `spread` is from the same commit.

        `model` must keep its values until the round's aggregate is absorbed. The push is relative to `spread`, so the
        offset vanishes with the learning rate. Under a lasting offset, the run optimizes the workers' starts and not
        the committed model: see journal/push-schedule.md.
        """
        self._model, self._offset_factor, self.offset_length = model, 0.0, 0.0
        if self._squared_deviation is None or not math.isfinite(self._squared_deviation):
            self.residual[:] = 0
        elif distance := math.sqrt(self._squared_deviation):
            self._offset_factor = 1 - self._settings.pull + self._settings.push * spread / distance
            self.offset_length = self._offset_factor * distance
        if self._start is not None:
            _compute_start(model, self._offset_factor, self.deviation, self._start)
        self.rewind_round()
        self.drop_offset()
        self._squared_difference = self._squared_aggregate = 0.0

    def rewind_round(self) -> None:
        """Sets `local` to the round's start."""
        _compute_start(*self._get_start_terms(self._model), self.deviation, self.local)

    def drop_offset(self) -> None:
        """Makes the next round start from the committed model, with no residual."""
        self._squared_deviation = None

    def record_work(self, learning_rate_sums: Floats, step_fraction: float) -> None:
        """Records each tensor's learning rate summed over the steps taken. `step_fraction` is those steps over H."""
        rates = np.zeros_like(self._previous_rates)
        if step_fraction > 0:
            rates[:] = learning_rate_sums[self._block_tensors] / step_fraction
        self._peak_rates = np.maximum(rates, self._settings.drift_decay * self._peak_rates)

        divisors = np.maximum(rates, MIN_RATE_FRACTION * self._peak_rates)
        self._block_gains[:] = 0
        np.divide(self._settings.drift_gain * self.gain_factor, divisors, out=self._block_gains, where=rates > 1e-20)

        limits = MAX_RESIDUAL_GROWTH * rates
        self._residual_factors[:] = 1
        np.divide(limits, self._previous_rates, out=self._residual_factors, where=self._previous_rates > limits)
        self._previous_rates = rates

    def encode_update(self, blocks: slice = slice(None), output: Bytes | None = None) -> Bytes:
        """Returns the payload of `local - start` in `blocks`, with error feedback."""
        values = get_value_range(blocks)
        local, residual = self.local[values], self.residual[values]
        start = *self._get_start_terms(self._model[values], values), self.deviation[values]
        terms = local, *start, self._residual_factors[blocks], residual
        bits, quantizer = self._settings.upload_bits, self._settings.quantizer
        payload = np.empty(get_encoded_size(len(local), bits), np.uint8) if output is None else output
        if bits == 4 and quantizer == "fitted":
            _fit_difference(*terms, *split_payload(payload, len(local), bits))
            return payload
        total = np.empty_like(local)
        _add_difference(*terms, total)
        encode(total, bits, quantizer, output=payload)
        _narrow_values(total, residual)
        return payload

    def absorb_aggregate(self, update: Floats, previous_model: Floats, blocks: slice = slice(None)) -> None:
        """Updates the correction and the deviation of `blocks` from the decoded aggregate `update`.

        `previous_model` has the committed values of `blocks` before the outer step.
        """
        values = get_value_range(blocks)
        squared_deviation, squared_difference, squared_aggregate = _update_correction(
            update,
            previous_model,
            *self._get_start_terms(previous_model, values),
            self._block_gains[blocks],
            self._settings.drift_decay,
            self.local[values],
            self.correction[values],
            self.deviation[values],
        ).tolist()
        self._squared_deviation = (self._squared_deviation or 0.0) + squared_deviation
        self._squared_difference += squared_difference
        self._squared_aggregate += squared_aggregate

    def compute_implied_correction(self) -> Floats:
        """Call after `absorb_aggregate`. Returns the correction as if this round had used its rounded upload."""
        return self.correction + np.repeat(self._block_gains, BLOCK_SIZE) * decode_halves(self.residual)

    def has_diverged(self, spread: float) -> bool:
        """Call after `absorb_aggregate`. Returns whether the update was far larger than the other workers'."""
        return self._squared_difference > _MAX_UPDATE_RATIO**2 * max(spread**2, self._squared_aggregate)

    def reset(self) -> None:
        """Forgets the offset and the drift correction, after local training diverged."""
        self.correction[:] = 0
        self._peak_rates = np.zeros_like(self._peak_rates)
        self.drop_offset()
        self._reset_count += 1

    def export_state(self) -> dict[str, NDArray[Any]]:
        """Returns the state, with the deviation and the residual only if the next round uses them.

        Call before `begin_round`. The arrays are not copied, and keep their values until `record_work`.
        """
        has_offset = self._squared_deviation is not None and math.isfinite(self._squared_deviation)
        state = self._get_vectors(has_offset)
        state["reset_count"] = np.array(self._reset_count, np.int64)
        return state | ({"squared_deviation": np.array(self._squared_deviation)} if has_offset else {})

    def import_state(self, state: Mapping[str, NDArray[Any]]) -> None:
        """Loads a result of `export_state`. Raises ValueError if a dtype or shape does not match."""
        has_offset = "squared_deviation" in state
        for name, vector in self._get_vectors(has_offset).items():
            if (actual := (state[name].dtype, state[name].shape)) != (vector.dtype, vector.shape):
                raise ValueError(f"{name} has the dtype and shape {actual}, expected {vector.dtype, vector.shape}")
            vector[:] = state[name]
        self._squared_deviation = float(state["squared_deviation"]) if has_offset else None
        self._reset_count = int(state["reset_count"])

    def _get_vectors(self, has_offset: bool) -> dict[str, NDArray[Any]]:
        vectors = {"correction": self.correction, "rates": self._previous_rates, "peak_rates": self._peak_rates}
        return vectors | ({"deviation": self.deviation, "residual": self.residual} if has_offset else {})

    def _get_start_terms(self, model: Floats, values: slice = slice(None)) -> tuple[Floats, float]:
        """Returns the kernels' `base` and `factor`. `model` has the committed values of the range `values`."""
        return (model, self._offset_factor) if self._start is None else (self._start[values], 0.0)


def decode_halves(values: Halves) -> Floats:
    """Returns the values of `ConsensusState.deviation` or `residual`."""
    _widen_values(values, output := np.empty(len(values), np.float32))
    return output


def get_value_range(blocks: slice) -> slice:
    """Converts a range of blocks to the range of their values."""
    return blocks if blocks.start is None else slice(blocks.start * BLOCK_SIZE, blocks.stop * BLOCK_SIZE)
