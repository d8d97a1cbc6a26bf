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
"""The distance from the aggregate beyond which an update has diverged, in spreads and in norms of the aggregate."""


@compile_block_function
def _add_block_difference(local: Floats, start: Floats, factors: Floats, block: int, total: Floats) -> None:
    """Multiplies one block of `total` by its factor, and adds `local - start`."""
    first, last = block * BLOCK_SIZE, (block + 1) * BLOCK_SIZE
    y, s, t = local[first:last], start[first:last], total[first:last]
    factor = factors[block]
    for j in range(BLOCK_SIZE):
        t[j] = factor * t[j] + (y[j] - s[j])


@compile_kernel()
def _add_difference(local: Floats, start: Floats, factors: Floats, total: Floats) -> None:
    for block in range(len(factors)):
        _add_block_difference(local, start, factors, block, total)


@compile_kernel()
def _fit_difference(local: Floats, start: Floats, factors: Floats, total: Floats, scales: Floats, codes: Bytes) -> None:
    """Also encodes each block in 4 bits, which overlaps the next block's loads and saves a third of the time."""
    levels = np.empty(BLOCK_SIZE, np.float32)
    for block in range(len(factors)):
        _add_block_difference(local, start, factors, block, total)
        fit_block(total[block * BLOCK_SIZE : (block + 1) * BLOCK_SIZE], 4, block, levels, scales, codes)


@compile_kernel(reassociate=True)
def _update_correction(
    update: Floats, model: Floats, start: Floats, gains: Floats, decay: float, local: Floats, correction: Floats
) -> Doubles:
    """Advances `correction`, and replaces `local` by its deviation from the average.

    Returns the squared norms of that deviation, of the aggregate less the worker's update, and of the aggregate.
    """
    squared_norms = np.zeros(3)
    for block in range(len(gains)):
        first, last = block * BLOCK_SIZE, (block + 1) * BLOCK_SIZE
        u, x, s = update[first:last], model[first:last], start[first:last]
        y, c = local[first:last], correction[first:last]
        gain = gains[block]
        total = difference_total = update_total = np.float32(0)
        for j in range(BLOCK_SIZE):
            difference = u[j] - (y[j] - s[j])
            c[j] = decay * c[j] + gain * difference
            y[j] = (y[j] - x[j]) - u[j]
            total += y[j] * y[j]
            difference_total += difference * difference
            update_total += u[j] * u[j]
        squared_norms[0] += total
        squared_norms[1] += difference_total
        squared_norms[2] += update_total
    return squared_norms


@compile_kernel()
def _compute_start(model: Floats, factor: float, local: Floats, start: Floats) -> None:
    for j in range(len(model)):
        local[j] = start[j] = model[j] + factor * local[j]


class ConsensusState:
    """What a worker carries between rounds. One round is:

    1. `begin_round`, which sets `start` and `local`;
    2. local steps on `local`, each followed by `local += learning_rate * correction`;
    3. `record_work`, then `encode_update` for every slice;
    4. `absorb_aggregate` for every slice, only if the commit included this update. Otherwise the next
       `begin_round` drops the offset and the quantization residual, so refused work never reaches a later round.
    """

    def __init__(self, settings: ResolvedSettings, block_tensors: Indices, gain_factor: float = 1.0) -> None:
        self._settings = settings
        self.gain_factor = gain_factor
        self._block_tensors = block_tensors
        size = len(block_tensors) * BLOCK_SIZE
        self.start, self.local, self.correction, self._residual = (create_aligned_zeros(size) for _ in range(4))
        self._block_gains = np.zeros(len(block_tensors), np.float32)
        self._residual_factors = np.ones(len(block_tensors), np.float32)
        # Per block, the learning rate summed over H steps: in the previous round, and its decaying maximum.
        self._previous_rates = np.zeros(len(block_tensors), np.float32)
        self._peak_rates = np.zeros_like(self._previous_rates)
        self._squared_deviation: float | None = None
        self._squared_difference = self._squared_aggregate = 0.0
        self._reset_count = 0

    def begin_round(self, model: Floats, spread: float) -> None:
        """Makes the pull-push step against the committed `model`. `spread` is that of its commit.

        The push is relative to that spread, so the offset vanishes with the learning rate. Under a lasting offset, the
        run optimizes the workers' starts and not the committed model: see journal/push-schedule.md.
        """
        if self._squared_deviation is None or not math.isfinite(self._squared_deviation):
            self.start[:] = self.local[:] = model
            self._residual[:] = 0
        else:
            distance = math.sqrt(self._squared_deviation)
            push = self._settings.push * spread / distance if distance else 0.0
            _compute_start(model, 1 - self._settings.pull + push, self.local, self.start)
        self._squared_deviation = None
        self._squared_difference = self._squared_aggregate = 0.0

    def record_work(self, learning_rate_sums: Floats, step_fraction: float) -> None:
        """Takes each tensor's learning rate summed over the steps taken, and those steps as a fraction of H."""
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
        local, start, residual = (array[get_value_range(blocks)] for array in (self.local, self.start, self._residual))
        factors = self._residual_factors[blocks]
        bits, quantizer = self._settings.upload_bits, self._settings.quantizer
        payload = np.empty(get_encoded_size(len(local), bits), np.uint8) if output is None else output
        if bits == 4 and quantizer == "fitted":
            _fit_difference(local, start, factors, residual, *split_payload(payload, len(local), bits))
            return payload
        _add_difference(local, start, factors, residual)
        return encode(residual, bits, quantizer, output=payload)

    def absorb_aggregate(self, update: Floats, previous_model: Floats, blocks: slice = slice(None)) -> None:
        """Takes the decoded aggregate of `blocks` and the same values of the model before the outer step."""
        values = get_value_range(blocks)
        squared_deviation, squared_difference, squared_aggregate = _update_correction(
            update,
            previous_model,
            self.start[values],
            self._block_gains[blocks],
            self._settings.drift_decay,
            self.local[values],
            self.correction[values],
        ).tolist()
        self._squared_deviation = (self._squared_deviation or 0.0) + squared_deviation
        self._squared_difference += squared_difference
        self._squared_aggregate += squared_aggregate

    def compute_implied_correction(self) -> Floats:
        """Call after `absorb_aggregate`. Returns the correction as if this round had used its rounded upload."""
        return self.correction + np.repeat(self._block_gains, BLOCK_SIZE) * self._residual

    def has_diverged(self, spread: float) -> bool:
        """Call after `absorb_aggregate`. Returns whether the update was far larger than the other workers'."""
        return self._squared_difference > _MAX_UPDATE_RATIO**2 * max(spread**2, self._squared_aggregate)

    def reset(self) -> None:
        """Forgets the offset and the drift correction, after local training diverged."""
        self.correction[:] = 0
        self._peak_rates[:] = 0
        self._squared_deviation = None
        self._reset_count += 1

    def export_state(self) -> dict[str, NDArray[Any]]:
        """Call before `begin_round`. Has the deviation and the residual only if those are used.

        The correction and the residual are not copied. They keep their values until `record_work`.
        """
        has_offset = self._squared_deviation is not None and math.isfinite(self._squared_deviation)
        vectors = self._get_vectors(has_offset).items()
        state = {name: vector if name in ("correction", "residual") else vector.copy() for name, vector in vectors}
        state["reset_count"] = np.array(self._reset_count, np.int64)
        return state | ({"squared_deviation": np.array(self._squared_deviation)} if has_offset else {})

    def import_state(self, state: Mapping[str, NDArray[Any]]) -> None:
        """Adopts a result of `export_state`. Raises ValueError if a dtype or shape does not fit."""
        has_offset = "squared_deviation" in state
        for name, vector in self._get_vectors(has_offset).items():
            if (actual := (state[name].dtype, state[name].shape)) != (vector.dtype, vector.shape):
                raise ValueError(f"{name} has the dtype and shape {actual}, expected {vector.dtype, vector.shape}")
            vector[:] = state[name]
        self._squared_deviation = float(state["squared_deviation"]) if has_offset else None
        self._reset_count = int(state["reset_count"])

    def _get_vectors(self, has_offset: bool) -> dict[str, NDArray[Any]]:
        vectors = {"correction": self.correction, "rates": self._previous_rates, "peak_rates": self._peak_rates}
        return vectors | ({"deviation": self.local, "residual": self._residual} if has_offset else {})


def get_value_range(blocks: slice) -> slice:
    """Converts a range of blocks to the range of their values."""
    return blocks if blocks.start is None else slice(blocks.start * BLOCK_SIZE, blocks.stop * BLOCK_SIZE)
