"""Relates one worker's BatchNorm statistics to the fleet's. The package `batch_norm` defines the terms."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike

from pullpush.algorithm.batch_norm.channel_map import ChannelMap, Mask
from pullpush.algorithm.batch_norm.mean_limits import MeanLimits
from pullpush.algorithm.batch_norm.measurement import Measurement
from pullpush.algorithm.batch_norm.mismatch import Mismatch, measure_errors
from pullpush.algorithm.batch_norm.offsets import Offsets, Predictor, measure_offsets
from pullpush.algorithm.batch_norm.rate_factor import RateFactor
from pullpush.algorithm.batch_norm.sparse_channels import find_sparse_channels
from pullpush.algorithm.kernels import Doubles

SKEW_FACTOR = 3.0
"""The weight of the committed statistics per unit of skew. Skew is the offset's share of a layer's variance."""
MAX_COMMITTED_WEIGHT = 0.5
"""The largest weight of the committed statistics at the peak learning rate. A deep network diverges on committed
statistics alone.
"""


@dataclass
class RoundHistory:
    """A worker's record of its earlier rounds."""

    number: int = 0
    """The number of the round in progress, or else of the last round."""
    finished_number: int = -1
    has_calibrated: bool = False
    """Whether round `number` has measured offsets that were unknown."""
    fallback_round_count: int = 0
    fallback_end: int = 0
    """The first round in which the committed statistics have weight again, after a divergence."""


@dataclass
class ChannelRoles:
    """The properties of the channels that only the model's code reveals."""

    is_data: Mask
    """The channels that are features of the data itself."""
    first_channel: int = 0
    """The index of a channel of the layer that runs first."""


class FleetStatistics:
    """One worker's offsets from the fleet's statistics, and its prediction of those at the next commit.

    Before gain and bias, a layer in training mode computes `batch_scale * normalized + input_scale * input + shift`.
    On average that equals the layer in evaluation mode, whatever the worker's data. One round is:

    1. `begin_round`;
    2. steps on `compute_coefficients`, with `record` at each `get_next_step_count` and after the last step, and with
       `rate_factor.set_rates` if the learning rates change;
    3. `finish_round`.

    A trained layer without offsets computes the committed function until `record` or `calibrate` has measured them.
    """

    def __init__(self, channel_counts: list[int], epsilons: list[float], local_steps: int) -> None:
        self.channels = ChannelMap(channel_counts, epsilons)
        count = self.channels.total_count
        self.history = RoundHistory()
        self.roles = ChannelRoles(np.zeros(count, np.bool_))
        self.rate_factor = RateFactor()
        self.mean_limits = MeanLimits(np.zeros(count), np.zeros(count), np.full(count, np.inf))
        self.measurement = Measurement.create(count, local_steps)
        self.offsets = Offsets.create(count)
        self.predictor = Predictor.create(count)
        self.mismatch = Mismatch.create(count)
        self.committed = np.full((2, count), np.nan)
        self.lacks_offsets = np.zeros(count, np.bool_)
        """The channels of trained layers whose offsets must still be measured."""
        self._local_steps = local_steps
        self._is_untrained = np.zeros(count, np.bool_)
        self._is_sparse = np.zeros(count, np.bool_)

    @property
    def window(self) -> int:
        """The number of steps over which statistics are averaged."""
        return self.measurement.window

    @property
    def averaging_rate(self) -> float:
        """The weight of a batch in the moving averages."""
        return 2 / (self.window + 1)

    def reset(self) -> None:
        """Call after local training diverged. Gives the committed statistics, a possible cause, no weight for a time.

        The time is one round at first, and is multiplied by four whenever the divergence returns at once.
        """
        history = self.history
        has_returned = history.number <= history.fallback_end
        history.fallback_round_count = max(4 * history.fallback_round_count * has_returned, 1)
        history.fallback_end = history.number + history.fallback_round_count
        history.finished_number, history.has_calibrated = -1, False

    def list_state_parts(self) -> dict[str, object]:
        """Returns, by name, the dataclasses that hold all state that persists between rounds."""
        names = "history", "roles", "rate_factor", "mean_limits", "measurement", "offsets", "predictor", "mismatch"
        return {name: getattr(self, name) for name in names}

    def find_trained_layers(self, buffers: Doubles) -> Mask:
        """Returns whether each layer's buffers differ from a new layer's."""
        return self.channels.find_layers((buffers[0] != 0) | (buffers[1] != 1))

    def begin_round(
        self, round_number: int, buffers: Doubles, learning_rates: ArrayLike, is_trained: Mask | None = None
    ) -> None:
        """Starts a round from the committed `buffers` and the first step's `learning_rates`.

        `is_trained` marks the layers whose function must be preserved.
        """
        history = self.history
        if history.finished_number != round_number - 1:
            self.predictor = Predictor.create(self.channels.total_count)
            self.measurement.sums[:] = 0
            # A slow worker that has missed a round because it was calibrating would otherwise never train again.
            if not history.has_calibrated or history.finished_number != history.number:
                self.offsets = Offsets.create(self.channels.total_count)
                self.mismatch = Mismatch.create(self.channels.total_count)
        self.mismatch.is_transient = False
        history.number, history.has_calibrated = round_number, False
        self.measurement.begin_round(self._local_steps)
        self.rate_factor.begin_round(learning_rates)
        self.committed = self.channels.encode(buffers)
        self.set_data_channels(self.roles.is_data)
        is_trained = self.find_trained_layers(buffers) if is_trained is None else is_trained
        self._is_untrained = ~self.offsets.is_known & ~is_trained[self.channels.layer_indices]
        self.lacks_offsets = ~self.offsets.is_known & is_trained[self.channels.layer_indices]

    def set_data_channels(self, is_data: Mask) -> None:
        """Marks the channels in the mask `is_data` as features of the data itself."""
        self.roles.is_data = is_data
        self._is_sparse = find_sparse_channels(self.channels, self.committed, is_data)
        self.offsets.assign(0, self._is_sparse)
        self.predictor.bias[:, self._is_sparse] = 0

    def compute_coefficients(self) -> Doubles:
        """Returns the batch scales, the input scales and the shifts."""
        weights = self._compute_batch_weights()
        input_scales = (1 - weights) * np.exp(-self.committed[1])
        mean_offsets = self.offsets.limit_means(self.channels, self.offsets.values[0])
        shifts = weights * mean_offsets - input_scales * self.committed[0]
        return np.stack([weights * np.exp(self.offsets.values[1]), input_scales, shifts])

    def get_next_step_count(self, step_count: int) -> int:
        """Returns the step count at which to call `record` next. `step_count` is the round's steps so far."""
        if step_count == 0 and self.lacks_offsets.any():
            return 1
        return (step_count // self.window + 1) * self.window

    def calibrate(self, moments: Doubles, has_exact_buffers: bool = False) -> None:
        """Sets the unknown offsets from the worker's `moments` under the committed function.

        `moments` is NaN for a layer that was not called. The buffers are exact after a calibration round, and are
        predictions after later rounds.
        """
        statistics = self.channels.encode(moments)
        is_calibrated = self.lacks_offsets & np.isfinite(statistics).all(axis=0)
        if not is_calibrated.any():
            return
        self.offsets.assign(measure_offsets(statistics, self.committed), is_calibrated & ~self._is_sparse)
        self.lacks_offsets &= ~is_calibrated
        self.history.has_calibrated = True
        for own in (self.measurement.start, self.measurement.end):
            np.copyto(own, statistics, where=is_calibrated)
        self._record_means()
        if self.history.number > 1 and not has_exact_buffers:
            # The data's own mean does not move, and an error below one standard deviation costs less than a lost
            # offset.
            limits, sizes = self.mean_limits, self.offsets.compute_sizes(self.channels)
            is_buffer_error = self._find_off_center() & limits.find_negligible_offsets(sizes) & (sizes > 1)
            is_buffer_error &= is_calibrated & ~self.roles.is_data & (not limits.has_single_class)
            self.offsets.anchors[0, is_buffer_error] = self.offsets.values[0, is_buffer_error] = 0

    def record(self, step_count: int, averages: Doubles, batch_counts: Doubles | int) -> None:
        """Records `averages`, the moving averages of the batch means and variances, which start each round at zero."""
        decays = np.broadcast_to((1 - self.averaging_rate) ** batch_counts, self.channels.total_count)
        if self.measurement.record(self.channels, step_count, averages, decays).any():
            # Offsets that followed later steps would undo the normalization, and a deep network would diverge.
            self.calibrate(self.channels.decode(self.measurement.start))
            self.mismatch.update_verdict(self._measure_start_errors())
            if not self.mismatch.is_transient:
                self._record_means()

    def estimate_buffers(self) -> Doubles:
        """Returns the buffers that fit the local model; NaN for a layer that has not trained in this round."""
        return self._convert_to_buffers(self.measurement.end, self.offsets.values, self._compute_batch_weights())

    def finish_round(self, outer_momentum: float, significance: float = 1.0) -> Doubles:
        """Returns the buffers that should fit the next commit; NaN for a layer that has not trained in this round.

        A trained layer's buffers move by the fraction `significance` of the measured change.
        """
        start, end = self.measurement.start, self.measurement.end
        weights = self._compute_batch_weights() * np.where(self._is_untrained, 1, significance)
        # The mean of an off-center layer moves by many deviations a round, which is neither an offset nor a bias.
        changes = np.nan_to_num((end[0] - self.predictor.previous_end[0]) * np.exp(-self.committed[1]))
        gains = ~self._is_sparse / (1 + self._find_off_center() * self.channels.average_by_layer(changes**2))
        origin = np.where(self._is_untrained, end, start)
        if self.mismatch.is_transient:  # Only the round's end is reliable, and the buffers get all of its change.
            weights, origin = self._compute_batch_weights(), end
            gains[:] = 0
            self.predictor.previous_end[:] = np.nan
        self.mismatch.finish_round(start, self._measure_start_errors(), self._local_steps)
        self.offsets.update(measure_offsets(start, self.committed), gains)
        self.offsets.is_known |= self.measurement.is_measured
        self.history.finished_number = self.history.number
        momenta = np.where(self._is_sparse, 0.0, outer_momentum)
        prediction = self.predictor.predict(start, end, origin, momenta, gains)
        return self._convert_to_buffers(prediction, self.offsets.compute_anchored_values(), weights)

    def _measure_start_errors(self) -> Doubles:
        """Returns the larger error of `measurement.start` against the committed and against the worker's own past."""
        offsets, committed = self.offsets.values, self.committed
        expected = committed + np.stack([offsets[0] * np.exp(committed[1]), offsets[1]])
        start = np.where(self.offsets.is_known, self.measurement.start, np.nan)
        # A prediction from bad batches would match further bad batches.
        own = self.mismatch.reference if self.mismatch.was_transient else self.predictor.prediction
        has_stable_mean = ~self._find_off_center()
        errors: Doubles = np.fmax(
            measure_errors(self.channels, start, expected, has_stable_mean),
            measure_errors(self.channels, start, own, has_stable_mean),
        )
        return errors

    def _record_means(self) -> None:
        """Raises the peaks of the typical means, and votes on the inputs unless the fleet has decided."""
        limits, start = self.mean_limits, self.measurement.start
        inverse_deviations = np.exp(-np.where(self._is_untrained, start, self.committed)[1])
        for peaks, means in (
            (limits.peak_own_means, start[0]),
            (limits.peak_committed_means, self.committed[0] * ~self._is_untrained),
        ):
            np.fmax(peaks, self.channels.compute_layer_medians(np.abs(means * inverse_deviations)), out=peaks)
        if limits.has_centered_inputs is None:
            limits.has_centered_inputs = limits.judge_inputs(self.roles.first_channel, self._is_untrained)

    def _get_peak_rate(self) -> float:
        return float(self.rate_factor.peak_rates.max(initial=0))

    def _find_off_center(self) -> Mask:
        return self.mean_limits.find_off_center(self._get_peak_rate(), self.offsets.compute_sizes(self.channels))

    def _compute_batch_weights(self) -> Doubles:
        """Returns the weight of the batch's statistics; the committed statistics have the rest.

        Batch statistics keep training stable, but hide from the gradient what the worker's samples have in common,
        which under label skew is their class. So the batch's weight falls with the skew and with the learning rate.
        """
        squares = self.offsets.values[0] ** 2
        skews = self.channels.average_by_layer(squares / (squares + np.exp(2 * self.offsets.values[1])))
        factor, sizes = self.rate_factor.value, self.offsets.compute_sizes(self.channels)
        weights: Doubles = np.maximum(
            factor * (1 - np.minimum(SKEW_FACTOR * skews, MAX_COMMITTED_WEIGHT)),
            self.mean_limits.compute_min_batch_weights(factor, self._get_peak_rate(), sizes),
        )
        weights[self._is_untrained | (self.history.number < self.history.fallback_end) | self.mismatch.is_transient] = 1
        weights[self.lacks_offsets] = 0
        weights[self._is_sparse] = 1
        return weights

    def _convert_to_buffers(self, own: Doubles, offsets: Doubles, weights: Doubles) -> Doubles:
        log_deviations = own[1] - offsets[1]
        means = own[0] - self.offsets.limit_means(self.channels, offsets[0]) * np.exp(log_deviations)
        # The rest of the change passed through the committed statistics, so it is a part of what was learned.
        return self.channels.decode(self.committed + weights * (np.stack([means, log_deviations]) - self.committed))
