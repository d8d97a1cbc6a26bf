"""Relates one worker's BatchNorm statistics to the fleet's: see journal/fleet-batch-norm.md.

Arrays are [2, channel], over all layers. Buffers hold means and variances. All other statistics hold means and
logarithmic standard deviations, in which offsets and extrapolation are additive, and NaN where nothing was measured.
"""

import math

import numpy as np
from numpy.typing import ArrayLike, NDArray

from pullpush.algorithm.kernels import Doubles

SKEW_FACTOR = 3.0
"""The weight of the committed statistics per unit of skew, which is the share of a layer's variance in the offset."""
MAX_COMMITTED_WEIGHT = 0.5
"""The limit of that weight at the peak learning rate. A deep network diverges on committed statistics alone."""
MAX_CENTERED_MEAN = 1.0
"""The inputs count as centered if the first layer's typical mean, in deviations, is within this, and no untrained
layer's is beyond twice it. The next two limits then do not apply: see journal/wrong-32-site-brightness.md."""
MAX_MEAN_SENSITIVITY = 0.5
"""The limit of the committed statistics' weight times the rate factor and the square of a layer's typical mean. They
pass the gradient of the batch's mean, along which the loss's curvature grows with that square."""
MAX_COMMITTED_MEAN = 2.5
"""A layer whose typical committed mean exceeds this is off-center, and gives the committed statistics no weight. The
buffers cancel a change of that mean, so its gradient would persist and distort the offsets."""
REFERENCE_STEP_SIZE = 50.0
"""Both squared means count in proportion less if the peak learning rate times a layer's step factor is below this."""
MAX_MEAN_PER_OFFSET = 25.0
MAX_MEAN_ABOVE_OFFSET = 8.0
"""The buffers' error grows with a layer's typical committed mean, and a worker measures that error as an offset. Its
offsets are negligible if the mean exceeds their root mean square by this factor, or by this many deviations."""
MAX_OFFSET_AGE = 4
"""For this many rounds, a worker's last offsets are more accurate than a calibration against a large committed mean."""
MAX_APPLIED_OFFSET = 6.0
"""The limit of the root mean square of the offsets that a layer adds. Later layers cannot train on larger ones."""
SPARSE_DEVIATION_FRACTION = 0.3
"""A channel below this fraction of its layer's mean committed deviation, as after a nearly dead ReLU, trains as in
plain BatchNorm. That deviation is no usable unit once it fires: see journal/wrong-67-dead-channels.md."""
MAX_SPARSE_FRACTION = 0.15
"""If more of a rectified layer's channels are that small, all of its channels train as in plain BatchNorm."""
MIN_RECTIFIED_RATIO = 0.9
"""A layer is rectified if the sum of its committed means exceeds this fraction of the sum of their absolute values."""
MIN_RECTIFIED_MEAN = 0.1
"""That sum must also exceed this fraction of the sum of the deviations."""
MIN_WINDOW_VALUE_COUNT = 64
"""Statistics from fewer values per channel are so noisy that a deep network diverges on them."""
OFFSET_RATE = 0.3
"""The part of its measured error by which an offset moves each round."""
ANCHOR_WEIGHT = 0.05
"""Keeps the median offset near its first value, so that a persistent error of the buffers does not accumulate."""
MOMENTUM_FACTOR = 0.8
"""The part of the outer momentum by which the statistics are extrapolated; all of it amplifies their noise."""
BIAS_RATE = 0.4
"""The part of the last prediction's error that is added to later predictions."""
MIN_TRACKED_BATCH_COUNT = 20
"""Buffers that have seen fewer batches, as after a trial forward pass, still hold a tenth of their initial values."""
MAX_OUTPUT_SIZE = 2.0
MIN_OUTPUT_DEVIATION = 0.15
"""Buffers fit a worker's data if a typical channel's root mean square and standard deviation are within these."""
LATER_ROUND_TOLERANCE = 10.0
"""Widens both limits once the buffers are the fleet's own and a large offset is the worker's skew."""
MAX_INPUT_SIZE_FACTOR = 1.6
"""With round 0's buffers, the root mean square of the first layer's output must be within this factor of 1."""
MAX_INPUT_DEVIATION_FACTOR = 1.25
MAX_INPUT_MEAN = 0.4
"""After a convolution, which hardly separates classes, its deviation and its mean must also be within these."""
MAX_DEVIATION_DROP = 0.3
"""After a later convolution, the log deviation may be lower by this plus twice the size of the earlier layers' offsets.
See journal/wrong-120-reinitialized-layers.md."""
SKIPPED_LAYERS_OFFSET = 0.5
"""Frozen earlier layers count as having offsets of this size times their share of all layers."""
RATE_FACTOR_MARGIN = 1.25
"""Lets a rising learning rate change the coefficients a few times in a round, and not at every step."""


class FleetStatistics:
    """One worker's offsets from the fleet's statistics, and its prediction of those at the next commit.

    Before gain and bias, a layer in training mode computes `batch_scale * normalized + input_scale * input + shift`.
    On average that equals the layer in evaluation mode, whatever the worker's data. One round is:

    1. `begin_round`;
    2. steps on `compute_coefficients`, with `record` at each `get_next_step_count` and after the last step, and with
       `set_learning_rates` if they change;
    3. `finish_round`.
    """

    def __init__(self, channel_counts: list[int], epsilons: list[float], local_steps: int) -> None:
        self.window = min(max(local_steps // 5, 1), 32)
        """The number of steps over which statistics are averaged."""
        self.step_factors = np.full(len(channel_counts), np.inf)
        """Per layer, the curvature along its mean per squared mean, over 1 - momentum; infinity if unknown."""
        self.has_adaptive_steps = False
        """Whether the optimizer normalizes its steps. The offsets, and not the curvature, then set the limit."""
        self.has_single_class: bool | None = None
        """Whether one class dominates the shard, so that it needs the gradient of the batch's mean; None if unknown."""
        self.is_data = np.zeros(sum(channel_counts), np.bool_)
        """The channels that are features of the data itself, and so cannot die."""
        self.call_order = list(range(len(channel_counts)))
        """The indices of the layers that have run in training mode, in the order of their first calls."""
        self.is_convolutional = np.zeros(len(channel_counts), np.bool_)
        """Per layer, whether it normalizes the feature maps of a convolutional network."""
        self.is_deferred = np.zeros_like(self.is_data)
        """The channels that wait for `judge_deferred_layers`."""
        self._local_steps = local_steps
        self._layer_indices = np.repeat(np.arange(len(channel_counts)), channel_counts)
        self._epsilons = np.repeat(epsilons, channel_counts)
        self._round_number = 0
        self._finished_round_number: int | None = None
        self._peak_learning_rates: dict[int, float] = {}
        self._is_pretrained = np.ones_like(self.is_data)
        """The channels whose buffers the fleet has not trained, as far as this worker has seen."""
        self._committed, self._start = np.full((2, 2, len(self._epsilons)), np.nan)
        self._has_run, self._was_deferred = np.zeros((2, len(self._epsilons)), np.bool_)
        self._is_unfit = np.zeros(len(self._epsilons), np.bool_)
        # The largest so far, because training can shrink a mean without lowering the curvature along it.
        self._peak_own_means, self._peak_committed_means = np.zeros((2, len(self._epsilons)))
        self._has_centered_inputs = True
        self._last_offsets = np.full((2, len(self._epsilons)), np.nan)
        """The mean offsets and their anchors after round `_last_offsets_round`; NaN unless the mean is large."""
        self._last_offsets_round = 0
        self._fallback_round_count = 0
        self._fallback_end = 0
        """The first round in which the committed statistics have weight again, after a divergence."""
        self._reset_measurements()

    @property
    def averaging_rate(self) -> float:
        """The weight of a batch in the moving averages."""
        return 2 / (self.window + 1)

    def widen_window(self, value_count: float) -> bool:
        """Takes a batch's values per channel, before `begin_round`. Returns whether `window` has grown."""
        previous_window = self.window
        self.window = max(self.window, math.ceil(MIN_WINDOW_VALUE_COUNT / value_count))
        return self.window > previous_window

    def reset(self) -> None:
        """Call after local training diverged. The committed statistics, a possible cause, get no weight for a while.

        That is one round after a single bad batch, and four times as long whenever the divergence returns at once.
        """
        has_returned = self._round_number <= self._fallback_end
        self._fallback_round_count = max(4 * self._fallback_round_count * has_returned, 1)
        self._fallback_end = self._round_number + self._fallback_round_count
        self._last_offsets[:] = np.nan
        self._reset_measurements()

    def export_state(self) -> Doubles | None:
        """Returns what a restarted worker cannot measure, if anything."""
        state = self._export_large_means()
        if (self._is_pretrained & self._is_calibrating).any():  # Also after the round that unfreezes the last layer.
            has_run = self._get_is_measured() | self._was_deferred
            frozen_buffers = np.where(self._is_pretrained & ~has_run, self._committed, np.nan)
            state = np.concatenate([[-len(self._epsilons)], *frozen_buffers, state])
        return state if len(state) else None

    def _export_large_means(self) -> Doubles:
        if self._has_centered_inputs:
            return np.empty(0)
        arrays = *self._last_offsets, self._peak_own_means, self._peak_committed_means
        flag = math.nan if self.has_single_class is None else self.has_single_class
        scalars = self._last_offsets_round, flag, *self._peak_learning_rates.values()
        return np.concatenate([[len(self._epsilons)], *arrays, scalars])

    def import_state(self, state: Doubles) -> None:
        """Takes a result of `export_state` before the first `begin_round`. Ignores one of other layers."""
        if state[0] == -len(self._epsilons):
            frozen_buffers, state = np.split(state[1:], [2 * len(self._epsilons)])
            self._committed = frozen_buffers.reshape(2, -1)
        if len(state) == 0 or state[0] != len(self._epsilons):
            return
        arrays, scalars = np.split(state[1:].copy(), [4 * len(self._epsilons)])
        self._last_offsets, (self._peak_own_means, self._peak_committed_means) = arrays.reshape(2, 2, -1)
        self._last_offsets_round = int(scalars[0])
        self.has_single_class = None if np.isnan(scalars[1]) else bool(scalars[1])
        self._peak_learning_rates = dict(enumerate(scalars[2:].tolist()))
        self._has_centered_inputs = False

    def _reset_measurements(self) -> None:
        shape = 2, len(self._epsilons)
        self._offsets, self._anchors, self._prediction_bias = np.zeros((3, *shape))
        self._previous_end, self._prediction = np.full((2, *shape), np.nan)
        self._has_offsets = np.zeros(shape[1], np.bool_)
        self._sums = np.zeros((3, shape[1]))
        """The moving averages of the means and variances, and their total weight."""

    def begin_round(
        self,
        round_number: int,
        buffers: Doubles,
        learning_rate: ArrayLike,
        tracked_batch_counts: list[int] | None = None,
    ) -> None:
        """Takes the committed buffers, the first step's learning rates, and each layer's batch count (0 if unknown)."""
        is_first_round = self._finished_round_number != round_number - 1
        if is_first_round:
            self._reset_measurements()
        # A window that is longer than a round continues the last round's averages.
        is_continued = (self.window > self._local_steps) & np.isfinite(self._sums).all(axis=0)
        self._previous_sums = np.where(is_continued, self._sums, 0)
        if round_number != self._round_number:
            self._has_run |= self._get_is_measured() | self._was_deferred
            is_unchanged = self._average_by_layer((self._encode(buffers) != self._committed).any(axis=0)) == 0
            self._is_pretrained = (round_number == 1) | is_unchanged & ~self._has_run
        self.is_deferred[:] = self._was_deferred[:] = False
        self._round_number = round_number
        self._has_stepped = False
        self._rate_factor = 0.0
        self.set_learning_rates(learning_rate, margin=1)
        self._committed = self._encode(buffers)
        self._is_sparse = self._find_sparse_channels()
        for values in (self._offsets, self._anchors, self._prediction_bias):
            values[:, self._is_sparse] = 0
        self._start, self._end = np.full((2, *buffers.shape), np.nan)
        # A layer that has never trained has no function to preserve, so its offsets start at zero.
        has_trained = self._average_by_layer((buffers[0] != 0) | (buffers[1] != 1)) > 0
        has_trained &= ~self._is_unfit
        if tracked_batch_counts is not None:
            counts = np.array(tracked_batch_counts)[self._layer_indices]
            has_trained &= (counts == 0) | (counts >= MIN_TRACKED_BATCH_COUNT)
        self._is_initial = ~self._has_offsets & ~has_trained
        self._is_calibrating = ~self._has_offsets & has_trained
        self.calibration_step_count = self.window if is_first_round and self._is_calibrating.any() else 0
        """The number of steps' batches that the first `record` should have seen, all on the committed weights."""

    def _find_sparse_channels(self) -> NDArray[np.bool_]:
        is_sparse = np.zeros_like(self.is_data)
        indices = np.flatnonzero(~self.is_data)
        for part in filter(len, np.split(indices, np.flatnonzero(np.diff(self._layer_indices[indices])) + 1)):
            is_sparse[part] = _find_dead_channels(self._committed[0, part], np.exp(self._committed[1, part]))
        return is_sparse

    def set_learning_rates(self, learning_rates: ArrayLike, margin: float = RATE_FACTOR_MARGIN) -> bool:
        """Takes each parameter group's rate for the next step. Returns whether the coefficients have changed."""
        fractions = []
        for index, rate in enumerate(np.ravel(learning_rates).tolist()):
            peak = self._peak_learning_rates[index] = max(self._peak_learning_rates.get(index, 0.0), rate)
            if peak > 0:
                fractions.append(max(rate, 0) / peak)
        rate_factor = math.sqrt(max(fractions, default=1))
        if rate_factor <= self._rate_factor:
            return False
        self._rate_factor = min(margin * rate_factor, 1)
        return True

    def compute_coefficients(self) -> Doubles:
        """Returns the batch scales, the input scales and the shifts."""
        weights = self._compute_batch_weights()
        input_scales = (1 - weights) * np.exp(-self._committed[1])
        shifts = weights * self._limit_offsets(self._offsets[0]) - input_scales * self._committed[0]
        return np.stack([weights * np.exp(self._offsets[1]), input_scales, shifts])

    def get_next_step_count(self, step_count: int) -> int:
        """Returns when to call `record` next, given the round's steps so far."""
        if step_count == 0 and self._is_calibrating.any():
            return 1
        return (step_count // self.window + 1) * self.window

    def record(self, step_count: int, averages: Doubles, batch_counts: Doubles | int) -> None:
        """Takes moving averages of the batch means and variances, which began the round at zero."""
        decays = np.broadcast_to((1 - self.averaging_rate) ** batch_counts, len(self._epsilons))
        self._sums = np.vstack([averages, 1 - decays]) + decays * self._previous_sums
        statistics = self._encode(self._sums[:2] / np.where(decays < 1, self._sums[2], np.nan))
        is_finite = np.isfinite(statistics).all(axis=0)
        is_first = is_finite & ~self._get_is_measured() if self._has_stepped else is_finite
        self._has_stepped = step_count > 0
        is_start = is_finite if step_count <= self.window else is_first
        np.copyto(self._end, statistics, where=is_finite)
        np.copyto(self._start, statistics, where=is_start)
        # Offsets that followed later steps would undo the normalization, and a deep network would diverge.
        np.copyto(
            self._anchors, self._measure_offsets(self._start), where=is_first & self._is_calibrating & ~self._is_sparse
        )
        np.copyto(self._offsets, self._anchors, where=self._is_calibrating)
        if is_start.any():
            reference = np.where(self._is_initial, self._start, self._committed)
            inverse_deviations = np.exp(-reference[1])
            self._raise_peaks(self._peak_own_means, self._start[0] * inverse_deviations)
            self._raise_peaks(self._peak_committed_means, self._committed[0] * inverse_deviations * ~self._is_initial)
            first_layer = 0 if self._count_skipped_layers() else next(iter(self.call_order), 0)
            channel = np.searchsorted(self._layer_indices, first_layer)
            input_mean = max(self._peak_own_means[channel], self._peak_committed_means[channel])
            initial_mean = np.max(self._peak_own_means, where=self._is_initial, initial=0)
            self._has_centered_inputs &= bool(max(input_mean, initial_mean / 2) <= MAX_CENTERED_MEAN)
        if self._round_number > 1 and self._is_calibrating.any():
            is_buffer_error = self._is_calibrating & self._get_is_off_center() & self._get_has_negligible_offsets()
            # The data's own mean does not move, and an error below one deviation is cheaper than a lost offset.
            is_buffer_error &= ~self.is_data & (self._compute_offset_sizes() > 1) & (not self.has_single_class)
            self._anchors[0, is_buffer_error] = self._offsets[0, is_buffer_error] = 0
            if 0 <= self._round_number - self._last_offsets_round <= MAX_OFFSET_AGE:
                is_known = self._is_calibrating & ~self._is_sparse & np.isfinite(self._last_offsets[0])
                self._offsets[0, is_known], self._anchors[0, is_known] = self._last_offsets[:, is_known]

    def _raise_peaks(self, peaks: Doubles, values: Doubles) -> None:
        """Raises each channel's peak to the median absolute value of its layer."""
        np.fmax(peaks, self._compute_layer_medians(np.abs(values)), out=peaks)

    def _compute_layer_medians(self, values: Doubles) -> Doubles:
        parts = np.split(values, np.flatnonzero(np.diff(self._layer_indices)) + 1)
        return np.array([np.median(part) for part in parts])[self._layer_indices]

    def discard_unfit_buffers(self, batch_counts: Doubles) -> bool:
        """Call after the round's first `record`. Returns whether to undo the steps so far and begin the round again.

        A layer whose buffers come from very different data then starts like one that has never trained, since its
        committed function would make training diverge.
        """
        has_overflowed = self._average_by_layer((batch_counts > 0) & ~self._get_is_measured()) > 0
        is_unfit = self._find_unfit_layers(self._offsets, self._is_calibrating) | self._is_calibrating & has_overflowed
        is_judged = self._is_calibrating & self._is_pretrained & self._get_is_measured() & self._has_stepped
        is_first_layer = self._layer_indices == next(iter(self.call_order), 0)
        if is_unfit[is_first_layer].any() or self._find_other_input_range(self._offsets, is_judged).any():
            is_unfit = is_first_layer  # The later layers may fit once the first one does.
        else:
            is_unfit |= self._find_reinitialized_layers(self._offsets, is_judged)
        self._is_unfit |= is_unfit
        if is_unfit.any():
            self._peak_own_means[:] = self._peak_committed_means[:] = 0
            self._has_centered_inputs = True
        return bool(is_unfit.any())

    def defer_uncalled_layers(self) -> None:
        """Call once no step can be undone. Pretrained layers that have not run then start as plain BatchNorm."""
        self.is_deferred = self._is_pretrained & self._is_calibrating & ~self._get_is_measured() & ~self._was_deferred

    def judge_deferred_layers(self, averages: Doubles, batch_counts: Doubles) -> NDArray[np.bool_]:
        """Call before `record`. Returns the channels of the deferred layers that have run, and whose buffers fit.

        They must be measured again, on the committed function. The others go on like layers that have never trained.
        """
        totals = np.where(batch_counts > 0, 1 - (1 - self.averaging_rate) ** batch_counts, np.nan)
        offsets = self._measure_offsets(self._encode(averages / totals)) * ~self._is_sparse
        is_judged = self.is_deferred & (self._average_by_layer(~np.isfinite(offsets[0] + offsets[1])) == 0)
        offsets[:, ~is_judged] = 0
        is_unfit = self._find_unfit_layers(offsets, is_judged) | self._find_other_input_range(offsets, is_judged)
        offsets[:, is_unfit] = 0
        is_unfit |= self._find_reinitialized_layers(offsets, is_judged)
        self._is_unfit |= is_unfit
        self._is_initial |= is_unfit
        self._is_calibrating &= ~is_unfit
        self._was_deferred |= is_judged
        self.is_deferred &= ~is_judged
        is_fit: NDArray[np.bool_] = is_judged & ~is_unfit
        return is_fit

    def _find_unfit_layers(self, offsets: Doubles, is_judged: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Returns the channels of the layers whose output is far from normalized."""
        with np.errstate(over="ignore", divide="ignore"):
            log_sizes = np.log(offsets[0] ** 2 + np.exp(2 * offsets[1])) / 2
        tolerances = np.where(self._is_pretrained, 1, LATER_ROUND_TOLERANCE)
        is_too_large = self._average_by_layer(log_sizes) > np.log(MAX_OUTPUT_SIZE * tolerances)
        is_too_small = self._average_by_layer(offsets[1]) < np.log(MIN_OUTPUT_DEVIATION / tolerances)
        is_unfit: NDArray[np.bool_] = is_judged & (is_too_large | is_too_small)
        return is_unfit

    def _find_other_input_range(self, offsets: Doubles, is_judged: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Returns the first layer's channels if round 0's buffers are for other inputs.

        Unless most workers agree, the median keeps those buffers.
        """
        index = next(iter(self.call_order), 0)
        is_first_layer: NDArray[np.bool_] = is_judged & (self._layer_indices == index)
        if not is_first_layer.any() or self._count_skipped_layers() > 0:
            return np.zeros_like(is_judged)
        means, log_deviations = offsets[:, is_first_layer]
        with np.errstate(over="ignore", divide="ignore"):
            log_size = np.log(np.mean(means**2 + np.exp(2 * log_deviations))) / 2
        is_scaled = abs(np.mean(log_deviations)) > math.log(MAX_INPUT_DEVIATION_FACTOR)
        is_shifted = np.mean(means**2) > MAX_INPUT_MEAN**2
        has_other_size = abs(log_size) > math.log(MAX_INPUT_SIZE_FACTOR)
        return is_first_layer & bool(has_other_size or (self.is_convolutional[index] and (is_scaled or is_shifted)))

    def _find_reinitialized_layers(self, offsets: Doubles, is_judged: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Returns the channels from the first layer on whose deviation falls abruptly. Skew grows with the depth."""
        offset_size = SKIPPED_LAYERS_OFFSET * self._count_skipped_layers() / len(self.is_convolutional)
        for position, index in enumerate(self.call_order):
            layer_offsets = offsets[:, is_judged & (self._layer_indices == index)]
            if layer_offsets.size == 0:
                continue
            if self.is_convolutional[index] and -layer_offsets[1].mean() > MAX_DEVIATION_DROP + 2 * offset_size:
                return is_judged & np.isin(self._layer_indices, self.call_order[position:])
            offset_size = max(offset_size, math.sqrt(np.square(layer_offsets).sum(axis=0).mean()))
        return np.zeros_like(is_judged)

    def _count_skipped_layers(self) -> int:
        """Counts the frozen or unused layers that are registered before the first one that has run."""
        return len(set(range(next(iter(self.call_order), 0))) - set(self.call_order))

    def estimate_buffers(self) -> Doubles:
        """Returns the buffers that fit the local model; NaN for a layer that has not trained in this round."""
        return self._convert_to_buffers(self._end, self._offsets, self._compute_batch_weights())

    def finish_round(self, outer_momentum: float) -> Doubles:
        """Returns the buffers that should fit the next commit; NaN for a layer that has not trained in this round."""
        weights = self._compute_batch_weights()
        # The mean of an off-center layer moves by many deviations a round, which is neither an offset nor a bias.
        changes = np.nan_to_num((self._end[0] - self._previous_end[0]) * np.exp(-self._committed[1]))
        gains = ~self._is_sparse / (1 + self._get_is_off_center() * self._average_by_layer(changes**2))
        self._offsets += (
            OFFSET_RATE * gains * np.nan_to_num(self._measure_offsets(self._start) - self._offsets) * self._has_offsets
        )
        self._has_offsets |= self._get_is_measured()
        self._is_unfit[:] = False
        self._finished_round_number = self._last_offsets_round = self._round_number
        has_large_mean = (self._peak_committed_means > MAX_COMMITTED_MEAN) & (not self._has_centered_inputs)
        has_large_mean &= self._has_offsets & ~self.is_data
        self._last_offsets = np.where(has_large_mean, [self._offsets[0], self._anchors[0]], np.nan)
        offsets = self._offsets + ANCHOR_WEIGHT * (self._anchors - self._offsets)
        return self._convert_to_buffers(self._predict_statistics(outer_momentum, gains), offsets, weights)

    def _predict_statistics(self, outer_momentum: float, gains: Doubles) -> Doubles:
        """Returns this worker's own statistics at the next commit."""
        # The outer step continues the line through the last two averages of the local models.
        origin = np.where(self._is_initial, self._end, self._start)
        np.copyto(origin, self._previous_end, where=np.isfinite(self._previous_end))
        # A local model differs from that average by noise and drift, whose effect persists from round to round.
        self._prediction_bias += BIAS_RATE * gains * np.nan_to_num(self._start - self._prediction)
        change = MOMENTUM_FACTOR * outer_momentum * (self._end - origin) * ~self._is_sparse
        self._prediction[:] = self._end + change + self._prediction_bias
        self._previous_end[:] = self._end
        prediction: Doubles = self._prediction
        return prediction

    def _compute_batch_weights(self) -> Doubles:
        """Returns the weight of the batch's statistics; the committed statistics have the rest.

        Batch statistics keep training stable, but hide from the gradient what the worker's samples have in common,
        which under label skew is their class. So their weight falls with the skew and with the learning rate.
        """
        squares = self._offsets[0] ** 2
        skews = self._average_by_layer(squares / (squares + np.exp(2 * self._offsets[1])))
        weights: Doubles = self._rate_factor * (1 - np.minimum(SKEW_FACTOR * skews, MAX_COMMITTED_WEIGHT))
        sensitivities = np.maximum(
            self._rate_factor * self._get_step_fractions() * self._peak_own_means**2, MAX_MEAN_SENSITIVITY
        )
        np.maximum(weights, 1 - MAX_MEAN_SENSITIVITY / sensitivities, out=weights)
        is_off_center = self._get_is_off_center() & (not self.has_single_class)
        weights[self._is_initial | is_off_center | (self._round_number < self._fallback_end)] = 1
        weights[self._is_calibrating & ~self._get_is_measured()] = 0
        weights[self._is_sparse | self.is_deferred] = 1
        return weights

    def _get_step_fractions(self) -> Doubles:
        """Returns the factor by which each channel's squared mean counts toward the limits."""
        if self._has_centered_inputs or self.has_adaptive_steps:
            return np.zeros(len(self._epsilons))
        peak_rate = max(self._peak_learning_rates.values(), default=0) or math.inf
        step_sizes: Doubles = peak_rate * self.step_factors[self._layer_indices]
        return np.minimum(step_sizes, REFERENCE_STEP_SIZE) / REFERENCE_STEP_SIZE

    def _get_is_off_center(self) -> NDArray[np.bool_]:
        if self.has_adaptive_steps and not self._has_centered_inputs:
            return self._get_has_negligible_offsets()  # The gradient of the batch's mean is then only noise.
        return self._get_step_fractions() * self._peak_committed_means**2 > MAX_COMMITTED_MEAN**2

    def _get_has_negligible_offsets(self) -> NDArray[np.bool_]:
        sizes = self._compute_offset_sizes()
        limits: Doubles = np.clip(MAX_MEAN_PER_OFFSET * sizes, MAX_CENTERED_MEAN, MAX_MEAN_ABOVE_OFFSET + sizes)
        return self._peak_committed_means > limits

    def _convert_to_buffers(self, own: Doubles, offsets: Doubles, weights: Doubles) -> Doubles:
        log_deviations = own[1] - offsets[1]
        fleet = np.stack([own[0] - self._limit_offsets(offsets[0]) * np.exp(log_deviations), log_deviations])
        # The rest of the change passed through the committed statistics, so it is a part of what was learned.
        means, log_deviations = self._committed + weights * (fleet - self._committed)
        return np.stack([means, np.maximum(np.exp(2 * log_deviations) - self._epsilons, 0)])

    def _limit_offsets(self, mean_offsets: Doubles) -> Doubles:
        """Applies MAX_APPLIED_OFFSET, which training and the buffers must share to compute the same function."""
        limited: Doubles = mean_offsets / np.maximum(self._compute_offset_sizes() / MAX_APPLIED_OFFSET, 1)
        return limited

    def _compute_offset_sizes(self) -> Doubles:
        """Returns the root mean square of each layer's mean offsets."""
        return np.sqrt(self._average_by_layer(self._offsets[0] ** 2))

    def _measure_offsets(self, statistics: Doubles) -> Doubles:
        means, log_deviations = statistics - self._committed
        return np.stack([means * np.exp(-self._committed[1]), log_deviations])

    def _get_is_measured(self) -> NDArray[np.bool_]:
        is_measured: NDArray[np.bool_] = np.isfinite(self._start[0])
        return is_measured

    def _average_by_layer(self, values: NDArray[np.generic]) -> Doubles:
        means = np.bincount(self._layer_indices, values.astype(np.float64)) / np.bincount(self._layer_indices)
        return means[self._layer_indices]

    def _encode(self, buffers: Doubles) -> Doubles:
        return np.stack([buffers[0], np.log(np.maximum(buffers[1], 0) + self._epsilons) / 2])


def _find_dead_channels(means: Doubles, deviations: Doubles) -> NDArray[np.bool_]:
    """Takes a layer's hidden channels. Returns the nearly dead ones, or all if it is rectified and has many."""
    is_dead: NDArray[np.bool_] = deviations < SPARSE_DEVIATION_FRACTION * deviations.mean()
    if means.mean() > max(MIN_RECTIFIED_RATIO * np.abs(means).mean(), MIN_RECTIFIED_MEAN * deviations.mean()):
        is_dead |= is_dead.mean() > MAX_SPARSE_FRACTION
    else:  # One large feature can set the mean. Only a rectified layer can have a dead channel as its median.
        is_dead &= deviations < SPARSE_DEVIATION_FRACTION * np.median(deviations)
    return is_dead
