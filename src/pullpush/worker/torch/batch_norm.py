"""Makes BatchNorm layers train on the fleet's statistics, which under label skew differ from a batch's.

A layer whose inputs have a mean of several deviations uses only its batch's statistics and the worker's offset. Nearly
dead channels train as in plain BatchNorm, and so does a whole layer after a ReLU if over 15% of its channels are nearly
dead. A subclass that updates `running_mean` itself trains on its own statistics, and may be refused under
`torch.compile`. A subclass that passes slices of its buffers to `batch_norm` is refused.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Literal

import numpy as np
import torch
from msgspec.structs import replace
from numpy.typing import ArrayLike
from torch import Tensor, nn

from pullpush.algorithm.batch_norm.channel_map import Mask
from pullpush.algorithm.batch_norm.measurement import MIN_WINDOW_VALUE_COUNT
from pullpush.algorithm.batch_norm.offsets import measure_offsets
from pullpush.algorithm.fleet_statistics import FleetStatistics
from pullpush.algorithm.kernels import Doubles
from pullpush.protocol.batch_norm import BatchNormReport, FirstLayerSample
from pullpush.protocol.layout import Array
from pullpush.worker.round_arrays import Round
from pullpush.worker.state_fields import export_fields, import_fields
from pullpush.worker.torch.batch_norm_calibration import MAX_SKIPPED_BATCH_COUNT, Calibration, count_calibration_steps
from pullpush.worker.torch.batch_norm_layers import RedirectedLayers
from pullpush.worker.torch.batch_norm_report import LayerCatalog
from pullpush.worker.torch.input_centering import InputCentering
from pullpush.worker.torch.ranks import Ranks
from pullpush.worker.torch.single_class_detector import SingleClassDetector


@dataclass
class _Progress:
    """The state of one round. Masks have a value per layer."""

    round: Round
    is_unmeasured: Mask
    is_pretrained: Mask
    """The unmeasured layers whose outputs must be preserved."""
    phase: Literal["starting", "calibrating", "calibrated", "training"] = "starting"
    """The first batch with a step decides between "calibrating" and "training". "calibrated" ends the round."""
    is_fleet_calibration: bool = False
    undone_step_count: int = 0
    skipped_batch_count: int = 0
    next_record_step_count: int = 0
    first_layer: FirstLayerSample | None = None


@dataclass
class _LayerHistory:
    """The state that the layers keep on their device from round to round."""

    recent_moments: Doubles
    sums: Doubles
    value_counts: Doubles


class FleetBatchNorm:
    """Applies `FleetStatistics` to a model's layers, from each `begin_round` until the next `close`.

    A call in evaluation mode is not affected. Neither it nor a call with `momentum=0` changes the buffers. A trained
    layer without offsets is first calibrated: its steps count toward the round, but are undone. If the run has never
    trained that layer, the round is a calibration round, and contributes the measurement instead of an update.
    """

    def __init__(self, model: nn.Module, local_steps: int, optimizer: torch.optim.Optimizer | None = None) -> None:
        self._model = model
        self._optimizer = optimizer
        self.layers = layers = RedirectedLayers(model)
        self.catalog = LayerCatalog(model, layers.modules)
        self.statistics = FleetStatistics(layers.channels.counts, layers.epsilons, local_steps)
        self.statistics.roles.is_data[: layers.channels.counts[0]] = layers.may_normalize_data
        self._detector = SingleClassDetector(layers.channels)
        self._calibration = Calibration(np.full((2, layers.channels.total_count), np.nan))
        self._progress: _Progress
        self.centering: InputCentering

    @property
    def may_undo_steps(self) -> bool:
        """Whether `review_batch` can still return True in this round."""
        return self._progress.phase in ("starting", "calibrating") and bool(self._find_layers_without_offsets().any())

    @property
    def is_calibrating(self) -> bool:
        """Whether a calibration is in progress, so that the round must continue regardless of its deadline."""
        return self._progress.phase == "calibrating"

    @property
    def has_ended_round(self) -> bool:
        """Whether this is a calibration round, and has all of its steps."""
        return self._progress.phase == "calibrated"

    def begin_round(self, current: Round, learning_rates: ArrayLike) -> None:
        """Starts round `current` from the model's buffers, which must hold the committed values."""
        layers, statistics = self.layers, self.statistics
        layers.redirect()
        layers.reset_call_order()
        self._configure_mean_limits(current)
        normalizer = layers.normalizers[0]
        self.centering = InputCentering(self._model, layers.modules[0], normalizer, current.batch_norm.input_mean)
        needs_mean = statistics.mean_limits.has_adaptive_steps and current.batch_norm.has_centered_inputs is None
        normalizer.observe_inputs = self.centering.measure_mean if needs_mean else None
        buffers = layers.read_buffers()
        is_unmeasured = self.catalog.create_mask(current.batch_norm.unmeasured_layers)
        is_kept = is_unmeasured & (current.batch_norm.start == "keep")
        is_trained = statistics.find_trained_layers(buffers) & (is_kept | ~layers.find_barely_trained_layers())
        is_reset = is_trained & is_unmeasured & (current.batch_norm.start == "reset")
        is_trained &= ~is_reset
        statistics.offsets.forget(is_reset[layers.channels.layer_indices])
        statistics.predictor.forget(is_reset[layers.channels.layer_indices])
        statistics.begin_round(current.number, buffers, learning_rates, is_trained)
        self._progress = _Progress(current, is_unmeasured, is_unmeasured & is_trained)
        # The rebase has preserved the layers' outputs, so the calibration round's measurement still holds.
        self._calibration.moments[:, is_unmeasured[layers.channels.layer_indices]] = np.nan
        statistics.calibrate(self._calibration.moments, has_exact_buffers=True)
        self._calibration.moments[:] = np.nan
        if self._calibration.step_count == 0:
            layers.averages.reset()
        self._load_coefficients()

    def review_batch(self, step_count: int, has_stepped: bool = True, ranks: Ranks | None = None) -> bool:
        """Call after each batch. Returns whether the model and the optimizer must return to the round's start.

        Keeps the buffers close to the local model, for the caller's validation.
        """
        progress = self._progress
        self.layers.finish_batch(is_decaying=not self.may_undo_steps, ranks=ranks)
        progress.skipped_batch_count = 0 if has_stepped else progress.skipped_batch_count + 1
        is_stalled = progress.skipped_batch_count == MAX_SKIPPED_BATCH_COUNT and self._is_pretrained_layer_called()
        if progress.phase == "starting" and (has_stepped or is_stalled):
            self._choose_phase()
        if progress.phase == "calibrating" and (has_stepped or (is_stalled and progress.is_fleet_calibration)):
            self._continue_calibration(step_count, is_stalled)
            return True
        if progress.phase == "training" and has_stepped:
            self._continue_training(step_count - progress.undone_step_count)
        return False

    def set_learning_rates(self, learning_rates: ArrayLike) -> None:
        """Call between batches, with each parameter group's rate for the next step."""
        if self.statistics.rate_factor.set_rates(learning_rates):
            self._load_coefficients()

    def list_called_layers(self) -> list[nn.Module]:
        """Returns the layers that have measured a batch for the fleet's statistics in this round."""
        return [layer for layer, flag in zip(self.layers.modules, self._find_called_layers(), strict=True) if flag]

    def finish_round(self, step_count: int, significance: float = 1.0) -> BatchNormReport:
        """Sets the buffers to this worker's contribution. `significance` is from `ParameterChange`."""
        progress, layers, statistics = self._progress, self.layers, self.statistics
        if progress.phase == "calibrating":  # The calibration continues in the next round.
            return BatchNormReport()
        can_rebase = None
        if progress.phase == "calibrated":
            is_reported = progress.is_pretrained[layers.channels.layer_indices]
            buffers = np.where(is_reported, self._calibration.moments, np.nan)
            can_rebase = layers.read_layer_values("has_other_affine") == 0
        else:
            self._calibration.step_count = 0
            is_called = self._record(step_count - progress.undone_step_count)
            self._detector.finish_round(
                progress.round.number, self._list_biases(), layers.read_layer_values("sample_count")
            )
            buffers = np.where(is_called, statistics.finish_round(progress.round.outer_momentum, significance), np.nan)
            self._widen_window()
        is_undecided = progress.round.batch_norm.has_centered_inputs is None
        vote = statistics.mean_limits.has_centered_inputs if is_undecided else None
        report = self.catalog.create_report(layers.store_buffers(buffers), can_rebase, progress.first_layer, vote)
        if vote is not None:
            report = replace(report, input_mean=self.centering.own_mean)
        return replace(report, calibration_step_count=step_count) if report.is_calibration else report

    def reset(self) -> None:
        """Forgets the earlier rounds, after local training diverged."""
        self.statistics.reset()
        self.layers.averages.recent_moments.fill_(torch.nan)
        self._calibration.step_count = 0
        self._calibration.moments[:] = np.nan

    def export_state(self) -> dict[str, Array]:
        """See `StateHolder`."""
        return export_fields(self._list_state_parts(self._read_layer_history()))

    def import_state(self, state: Mapping[str, Array]) -> None:
        """See `StateHolder`."""
        history = self._read_layer_history()
        import_fields(self._list_state_parts(history), state, resizable_names={"rate_factor.peak_rates"})
        self.layers.averages.load_history(torch.from_numpy(history.recent_moments), torch.from_numpy(history.sums))
        self.layers.load_value_counts(history.value_counts)

    def close(self) -> None:
        """Restores the layers' original behavior."""
        self.layers.close()
        self._detector.close()

    def _read_layer_history(self) -> _LayerHistory:
        averages = self.layers.averages
        recent_moments, sums = (tensor.cpu().double().numpy() for tensor in (averages.recent_moments, averages.sums))
        return _LayerHistory(recent_moments, sums, self.layers.read_value_counts())

    def _list_state_parts(self, layer_history: _LayerHistory) -> dict[str, object]:
        parts = {"layers": layer_history, "calibration": self._calibration, "single_class": self._detector.observation}
        return self.statistics.list_state_parts() | parts

    def _configure_mean_limits(self, current: Round) -> None:
        limits = self.statistics.mean_limits
        if current.batch_norm.has_centered_inputs is not None:
            limits.has_centered_inputs = current.batch_norm.has_centered_inputs
        if type(self._optimizer) is torch.optim.SGD:  # Other optimizers' steps are not proportional to the gradient.
            if not current.batch_norm.has_centered_inputs:  # The factors cost a pass over the weights.
                limits.step_factors = self.layers.compute_step_factors(self._optimizer)
        elif self._optimizer:
            limits.has_adaptive_steps = not {"betas", "eps"}.isdisjoint(self._optimizer.param_groups[0])
        if limits.has_adaptive_steps and limits.has_single_class is None:
            limits.has_single_class = self._detector.begin_round(current.number, self._list_biases())

    def _list_biases(self) -> list[Tensor | None]:
        return [getattr(layer, "bias", None) for layer in self.layers.modules]

    def _find_layers_without_offsets(self) -> Mask:
        return self.layers.channels.find_layers(self.statistics.lacks_offsets)

    def _find_called_layers(self) -> Mask:
        return np.isfinite(self.layers.read_layer_values("call_index"))

    def _is_pretrained_layer_called(self) -> bool:
        is_candidate = self._progress.is_pretrained & self._find_layers_without_offsets()
        return bool(is_candidate.any() and (is_candidate & self._find_called_layers()).any())

    def _choose_phase(self) -> None:
        progress = self._progress
        is_calibrating = (
            self.may_undo_steps and (self._find_layers_without_offsets() & self._find_called_layers()).any()
        )
        progress.is_fleet_calibration = self._is_pretrained_layer_called()
        if is_calibrating and count_calibration_steps(progress.round, 1) > 0:
            progress.phase = "calibrating"
            return
        progress.phase = "training"
        progress.next_record_step_count = self.statistics.window
        self._calibration.step_count = 0
        if (progress.is_unmeasured & ~progress.is_pretrained).any():  # Only this batch has seen the committed weights.
            moments, _ = self.layers.averages.read_moments(accepts_outliers=True)
            self._sample_first_layer(moments, ~progress.is_pretrained)

    def _continue_calibration(self, step_count: int, is_stalled: bool) -> None:
        progress, calibration = self._progress, self._calibration
        calibration.step_count += step_count - progress.undone_step_count
        progress.undone_step_count = step_count
        self._widen_window()
        if self._update_data_channels():  # The batches so far have used other coefficients.
            self.layers.averages.reset()
        elif is_stalled or calibration.step_count >= count_calibration_steps(progress.round, self.statistics.window):
            self._finish_calibration()
        self._load_coefficients()

    def _finish_calibration(self) -> None:
        progress = self._progress
        moments, _ = self.layers.averages.read_moments(accepts_outliers=True)
        self._sample_first_layer(moments, progress.is_pretrained)
        self.statistics.calibrate(moments)
        self._calibration.step_count = 0
        self._detector.discard_gradients()
        self.layers.averages.reset()
        progress.next_record_step_count = self.statistics.window
        progress.phase = "calibrated" if progress.is_fleet_calibration else "training"
        if progress.is_fleet_calibration:
            self._calibration.moments = moments

    def _continue_training(self, step_count: int) -> None:
        """Updates the statistics when they are due. `step_count` excludes the undone steps."""
        if step_count >= self._progress.next_record_step_count or self._has_unfrozen_layer():
            self._record(step_count)
            self.layers.store_buffers(self.statistics.estimate_buffers())
            self._progress.next_record_step_count = self.statistics.get_next_step_count(step_count)
            self._load_coefficients()
        if (self._progress.is_pretrained & self._find_layers_without_offsets()).any():
            self.layers.reset_call_order()  # A backbone that is unfrozen later then precedes its head.

    def _has_unfrozen_layer(self) -> bool:
        """Returns whether a layer without offsets has begun to train, and has seen enough values to be measured."""
        if not self.statistics.lacks_offsets.any():
            return False
        is_waiting = self._find_layers_without_offsets() & [layer.training for layer in self.layers.modules]
        if not (is_waiting & self.layers.averages.may_have_call).any():
            return False
        _, channel_call_counts = self.layers.averages.read_moments()
        call_counts = np.array([part[0] for part in self.layers.channels.split_layers(channel_call_counts)])
        value_counts = (call_counts * self.layers.read_value_counts())[is_waiting & (call_counts > 0)]
        return bool(len(value_counts) and value_counts.min() >= MIN_WINDOW_VALUE_COUNT)

    def _record(self, step_count: int) -> Mask:
        """Records the current moments, and returns the mask of the channels that were measured in this round."""
        statistics = self.statistics
        self._update_data_channels()
        moments, call_counts = self.layers.averages.read_moments()
        self._sample_first_layer(moments, self._progress.is_pretrained & self._find_layers_without_offsets())
        statistics.record(step_count, moments * (1 - (1 - statistics.averaging_rate) ** call_counts), call_counts)
        return call_counts > 0

    def _sample_first_layer(self, moments: Doubles, is_candidate: Mask) -> None:
        """Finds the first layer, and samples it for the fleet's checks if it is an unmeasured candidate."""
        progress, statistics = self._progress, self.statistics
        is_candidate = is_candidate & progress.is_unmeasured
        if not is_candidate.any() and statistics.mean_limits.has_centered_inputs is not None:
            return
        index, is_hidden = self.layers.find_first_layer()
        statistics.roles.first_channel = sum(self.layers.channels.counts[: 0 if is_hidden else index])
        is_pretrained = bool(progress.is_pretrained[index])
        is_replaceable = progress.first_layer is None or (progress.first_layer.is_hidden and not is_hidden)
        if is_candidate[index] and is_replaceable and (is_pretrained or not is_hidden):
            offsets = measure_offsets(statistics.channels.encode(moments), statistics.committed)
            layer_offsets = statistics.channels.split_layers(offsets)[index]
            progress.first_layer = self.catalog.create_sample(index, layer_offsets, is_pretrained, is_hidden)

    def _update_data_channels(self) -> bool:
        """Unmarks data channels that the autograd graph shows to be hidden, and returns whether any were."""
        is_data = self.statistics.roles.is_data
        if not is_data.any() or not (is_data & (is_hidden := self.layers.read_hidden_channels())).any():
            return False
        self.statistics.set_data_channels(is_data & ~is_hidden)
        return True

    def _widen_window(self) -> None:
        value_counts = self.layers.read_value_counts()
        self.statistics.measurement.widen_window(float(np.min(value_counts, where=value_counts > 1, initial=2**31)))

    def _load_coefficients(self) -> None:
        self.layers.load_coefficients(self.statistics.compute_coefficients(), self.statistics.averaging_rate)
