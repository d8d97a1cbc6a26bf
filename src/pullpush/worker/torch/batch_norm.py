"""Makes BatchNorm layers train on the fleet's statistics, which under label skew differ from a batch's."""

import itertools
from contextlib import ExitStack
from typing import Any

import numpy as np
import torch
from numpy.typing import ArrayLike, NDArray
from torch import Tensor, nn

from pullpush.algorithm.fleet_statistics import MIN_WINDOW_VALUE_COUNT, FleetStatistics
from pullpush.algorithm.kernels import Doubles
from pullpush.worker.torch.batch_norm_calls import is_batch_norm, redirect_calls
from pullpush.worker.torch.normalizer import Normalizer
from pullpush.worker.torch.single_class_detector import SingleClassDetector


class FleetBatchNorm:
    """Applies `FleetStatistics` to a model's layers, from the first `begin_round` until `close`.

    A layer in evaluation mode is not affected, and the buffers of one that stays in it are not changed.
    """

    def __init__(self, model: nn.Module, local_steps: int, optimizer: torch.optim.Optimizer | None = None) -> None:
        self._model = model
        self._optimizer = optimizer
        self._layers: list[Any] = list(filter(is_batch_norm, model.modules()))
        self._channel_counts = [len(layer.running_mean) for layer in self._layers]
        epsilons = [layer.eps for layer in self._layers]
        self._has_convolution = any(weight.dim() > 2 for weight in model.parameters())
        self.statistics = FleetStatistics(self._channel_counts, epsilons, local_steps)
        modules = (
            module
            for module in model.modules()
            if is_batch_norm(module) or dict(nn.Module.named_parameters(module, recurse=False))
        )
        modules = (module for module in modules if not isinstance(module, nn.Embedding | nn.EmbeddingBag))
        self._has_input_candidate = is_batch_norm(next(modules, model))
        self.statistics.is_data[: self._channel_counts[0]] = self._has_input_candidate
        self._normalizers: list[Normalizer] = []
        self._redirected_means: list[Tensor] = []
        self._redirection = ExitStack()
        self._recorded_step_count = 0
        self._next_step_count = 0
        self._calibration_step_count = 0
        self._remeasured_indices: set[int] = set()
        self._deferred_indices: list[int] = []
        self._detectors: dict[Normalizer, SingleClassDetector] = {}
        self._round_number = 0
        self._observed_round_number: int | None = None

    def begin_round(self, round_number: int, learning_rate: ArrayLike) -> None:
        """Starts from the model's buffers, which must be the committed ones."""
        self._adopt_replaced_layers()
        self._widen_window()
        # Moving or casting a model replaces its buffers.
        means = [mean for mean, _ in self._get_buffers()]
        if list(map(id, means)) != list(map(id, self._redirected_means)):
            self._redirect_layers(means)
        for normalizer in self._normalizers:
            normalizer.reset_averages()
        counts = [int(getattr(layer, "num_batches_tracked", None) or 0) for layer in self._layers]
        if type(self._optimizer) is torch.optim.SGD:  # Other optimizers' steps are not proportional to the gradient.
            self.statistics.step_factors = self._compute_step_factors(self._optimizer)
        elif self._optimizer:
            self.statistics.has_adaptive_steps = not {"betas", "eps"}.isdisjoint(self._optimizer.param_groups[0])
        self._round_number = round_number
        self._detect_single_class()
        self.statistics.begin_round(round_number, _gather(self._get_buffers()), learning_rate, counts)
        self._calibration_step_count = self.statistics.calibration_step_count
        self._remeasured_indices.clear()
        self._prepare_steps(0)

    @property
    def is_calibrating(self) -> bool:
        """Whether the offsets are being measured on the committed weights, so that the next step may be undone."""
        return self._calibration_step_count > 0 and self._recorded_step_count == 0

    def count_calibration_step(self) -> bool:
        """Call after a step, before `record_steps`. Returns whether to undo it instead, and measure another batch."""
        self._calibration_step_count -= 1
        return self.is_calibrating and bool(self.list_called_layers()) and not self._has_other_data_channels()

    def discard_overflowed_buffers(self) -> bool:
        """Like `record_steps`, for a batch without a step: a gradient scaler skips every step that overflows."""
        return self.is_calibrating and self.statistics.discard_unfit_buffers(self._record(0))

    def list_called_layers(self) -> list[nn.Module]:
        """Returns the layers that have normalized a batch with the fleet's statistics in this round."""
        batch_counts = _gather([[normalizer.batch_count[:1]] for normalizer in self._normalizers])[0]
        return [layer for layer, count in zip(self._layers, batch_counts, strict=True) if count > 0]

    def set_learning_rates(self, learning_rates: ArrayLike) -> None:
        """Call between batches, with each parameter group's rate for the next step."""
        if self.statistics.set_learning_rates(learning_rates):
            self._load_coefficients()

    def record_steps(self, step_count: int) -> bool:
        """Call between batches. Returns whether the steps so far must be undone, and the round begun again.

        It keeps the buffers close to the local model, for the caller's validation.
        """
        if step_count < self._next_step_count and not self._has_unfrozen_layer():
            return False
        has_calibrated = self._recorded_step_count == 0 and self.statistics.calibration_step_count > 0
        if self._has_other_data_channels():
            self.statistics.is_data = self._find_data_channels()
            if has_calibrated:
                return True
        batch_counts = self._record(step_count)
        if self._recorded_step_count == 0 and self.statistics.discard_unfit_buffers(batch_counts):
            return True
        if has_calibrated and self._widen_window():
            return True
        if has_calibrated:
            for detector in self._detectors.values():
                detector.discard_gradients()
        self._store_buffers(self.statistics.estimate_buffers())
        self._prepare_steps(step_count)
        return False

    def finish_round(self, step_count: int, outer_momentum: float) -> None:
        """Sets the buffers to this worker's contribution."""
        self._record(step_count)
        for detector in self._detectors.values():
            if detector.finish_round():
                self._observed_round_number = self._round_number
        self._store_buffers(self.statistics.finish_round(outer_momentum))

    def close(self) -> None:
        """Gives the layers their own behavior back."""
        self._redirection.close()
        self._close_detectors()

    def _close_detectors(self) -> None:
        while self._detectors:
            self._detectors.popitem()[1].close()

    def _detect_single_class(self) -> None:
        """Decides on the previous round if the detectors have observed it, and otherwise has them observe this one."""
        if self._round_number - 1 == self._observed_round_number:
            self.statistics.has_single_class = any(
                detector.has_single_class(normalizer.sample_count[0].item())
                for normalizer, detector in self._detectors.items()
            )
        self._observed_round_number = None
        self._close_detectors()
        if self.statistics.has_adaptive_steps and self.statistics.has_single_class is None:
            for layer, normalizer in zip(self._layers, self._normalizers, strict=True):
                if isinstance(bias := getattr(layer, "bias", None), Tensor) and bias.requires_grad:
                    self._detectors[normalizer] = SingleClassDetector(bias)

    def _has_unfrozen_layer(self) -> bool:
        """Returns whether a pretrained layer has begun to train, and has seen enough values to be measured."""
        normalizers = [self._normalizers[index] for index in self._deferred_indices if self._layers[index].training]
        if not normalizers:
            return False
        counts = _gather([[normalizer.batch_count[:1], normalizer.value_count[:1]] for normalizer in normalizers])
        return bool(counts[0].any() and counts.prod(axis=0)[counts[0] > 0].min() >= MIN_WINDOW_VALUE_COUNT)

    def _find_data_channels(self) -> NDArray[np.bool_]:
        is_data: NDArray[np.bool_] = _gather([[normalizer.is_hidden] for normalizer in self._normalizers])[0] == 0
        return is_data

    def _has_other_data_channels(self) -> bool:
        """Returns whether the data flow contradicts the order of registration, by which a layer normalizes the data."""
        is_data = self.statistics.is_data
        return bool(is_data.any()) and not np.array_equal(is_data, self._find_data_channels())

    def _compute_step_factors(self, optimizer: torch.optim.Optimizer) -> Doubles:
        """Takes the module before a layer, if its outputs are the layer's channels, to produce the layer's input."""
        momentum = max(float(group["momentum"]) for group in optimizer.param_groups)
        previous_modules = {module: previous for previous, module in itertools.pairwise(self._model.modules())}
        factors = np.full(len(self._layers), np.inf)
        for index, layer in enumerate(self._layers):
            weight = dict(previous_modules.get(layer, nn.Module()).named_parameters(recurse=False)).get("weight")
            if weight is not None and weight.dim() > 1 and len(weight) == self._channel_counts[index]:
                # The curvature is the squared norm of the inputs' mean, which the weights project on a channel.
                divisor = (1 - momentum) * weight.detach().float().square().mean().item()
                factors[index] = 1 / divisor if divisor > 0 else np.inf
        return factors

    def _widen_window(self) -> bool:
        """Returns whether the largest batch is too small for the window. Only `begin_round` may follow True."""
        if not self._normalizers:
            return False
        value_counts = _gather([[normalizer.value_count[:1]] for normalizer in self._normalizers])[0]
        if not self.statistics.widen_window(float(np.min(value_counts, where=value_counts > 1, initial=2**31))):
            return False
        for normalizer in self._normalizers:
            normalizer.averaging_rate = self.statistics.averaging_rate
        return True

    def _adopt_replaced_layers(self) -> None:
        """The script may have replaced the layers, as `convert_sync_batchnorm` does."""
        layers: list[Any] = list(filter(is_batch_norm, self._model.modules()))
        if layers != self._layers and [len(layer.running_var) for layer in layers] == self._channel_counts:
            self._layers = layers
            self._redirection.close()
            self._redirected_means = []

    def _redirect_layers(self, means: list[Tensor]) -> None:
        self._redirection.close()
        self._redirected_means = means
        self._normalizers = []
        handlers = {}
        call_counts: dict[torch.device, Tensor] = {}
        for layer, mean in zip(self._layers, means, strict=True):
            is_input_candidate = self._has_input_candidate and not self._normalizers
            first_index = torch.full((1,), float(len(call_counts) * len(means)), device=mean.device)
            call_count = call_counts.setdefault(mean.device, first_index.float())
            normalizer = Normalizer(mean, layer.eps, self.statistics.averaging_rate, call_count, is_input_candidate)
            self._normalizers.append(normalizer)
            handlers[layer] = normalizer.normalize
        self._redirection.enter_context(redirect_calls(self._model, handlers))

    def _get_buffers(self) -> list[list[Tensor]]:
        # A redirected layer's attribute `running_mean` is an alias, not the buffer.
        return [[layer._buffers["running_mean"], layer._buffers["running_var"]] for layer in self._layers]

    def _record(self, step_count: int) -> Doubles:
        """Returns each channel's batch count."""
        values = _gather(
            [[normalizer.mean, normalizer.variance, normalizer.batch_count] for normalizer in self._normalizers]
        )
        batch_counts: Doubles = values[2]
        has_deferred_calls = batch_counts[self.statistics.is_deferred].any()
        if self._recorded_step_count == 0 or has_deferred_calls:
            self._record_calls()
        if has_deferred_calls:
            is_fit = self.statistics.judge_deferred_layers(values[:2], batch_counts)
            values[:, is_fit] = 0
            self._remeasured_indices = set(self._list_layer_indices(is_fit))
            for index in self._remeasured_indices:
                self._normalizers[index].reset_averages()
        self.statistics.record(step_count, values[:2], batch_counts)
        return batch_counts

    def _record_calls(self) -> None:
        indices, value_counts, sample_counts = _gather(
            [[part.call_index[:1], part.value_count[:1], part.sample_count[:1]] for part in self._normalizers]
        )
        self.statistics.call_order = np.argsort(indices)[: np.isfinite(indices).sum()].tolist()
        self.statistics.is_convolutional = self._has_convolution & (value_counts > sample_counts)

    def _list_layer_indices(self, channel_mask: NDArray[np.bool_]) -> list[int]:
        indices: list[int] = np.flatnonzero(channel_mask[np.cumsum(self._channel_counts) - 1]).tolist()
        return indices

    def _prepare_steps(self, step_count: int) -> None:
        self._recorded_step_count = step_count
        self._next_step_count = self.statistics.get_next_step_count(step_count)
        if not self.is_calibrating:
            self.statistics.defer_uncalled_layers()
        self._deferred_indices = [*self._list_layer_indices(self.statistics.is_deferred), *self._remeasured_indices]
        self._remeasured_indices.clear()
        self._load_coefficients()

    def _load_coefficients(self) -> None:
        parts = torch.from_numpy(self.statistics.compute_coefficients()).split(self._channel_counts, dim=1)
        for normalizer, part in zip(self._normalizers, parts, strict=True):
            torch._foreach_copy_(normalizer.coefficients, part.unbind())

    def _store_buffers(self, statistics: Doubles) -> None:
        parts = np.split(statistics, np.cumsum(self._channel_counts[:-1], dtype=np.int64), axis=1)
        for buffers, part in zip(self._get_buffers(), parts, strict=True):
            if np.isfinite(part).all():
                for buffer, values in zip(buffers, torch.from_numpy(part), strict=True):
                    buffer.copy_(values)


def _gather(tensors_by_layer: list[list[Tensor]]) -> Doubles:
    """Returns a row for each of a layer's tensors, with one transfer from the device."""
    device = tensors_by_layer[0][0].device
    joined = torch.cat([torch.stack(tensors).to(device) for tensors in tensors_by_layer], dim=1)
    return joined.cpu().double().numpy()
