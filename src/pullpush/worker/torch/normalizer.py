"""One BatchNorm layer's computation in training mode, with the coefficients of `FleetStatistics`."""

from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor, nn

from pullpush.worker.torch.hidden_channels import find_hidden_channels
from pullpush.worker.torch.joined_factors import ErrorSums, Factors, JoinedPass, LayerJoin, bind_apply

_MAX_CACHED_VALUE_COUNT = 2**15
"""On a CPU, an extra pass over an input with more values costs more than the four operators that it saves."""
_is_transforming = torch._C._are_functorch_transforms_active
_backpropagate = torch.ops.aten.native_batch_norm_backward.default._op
_ALL_GRADIENTS = True, True, True


class Normalizer:
    """Normalizes batches, and averages their statistics until `BatchAverages` takes them.

    The output depends on no state that a forward pass changes, so activation checkpointing recomputes it exactly.
    """

    def __init__(
        self,
        running_mean: Tensor,
        epsilon: float,
        own_affine: tuple[Tensor | None, Tensor | None],
        call_count: Tensor,
        is_input_candidate: bool = False,
    ) -> None:
        self.epsilon = epsilon
        self._channel_count = len(running_mean)
        self.averaging_rate = 1.0
        self._zeros = torch.zeros_like(running_mean, dtype=torch.promote_types(running_mean.dtype, torch.float32))
        self._ones = self._zeros + 1
        self.coefficients = [self._zeros.clone() for _ in range(3)]
        self.mean, self.variance, self.batch_count = (self._zeros.clone() for _ in range(3))
        """The averages of the calls of `_normalize_plainly`. A compiler needs tensors that share no memory."""
        self.eager_averages = self.mean, self.variance
        """The averages of the eager calls. `BatchAverages` replaces them by views of one tensor for all layers."""
        self.discarded_averages = self._zeros.clone(), self._zeros.clone()
        """Receive the calls with `momentum=0`, and are never read. A rate of 0 would pass on NaN."""
        self.eager_batch_count = 0
        self.before_measurement: Callable[[], None] | None = None
        """Called before each eager call that enters the statistics."""
        self.observe_inputs: Callable[[Tensor], None] | None = None
        """Called with the inputs of each such call."""
        self.is_suspended = False
        """Whether calls stay out of the statistics, whatever their `momentum`."""
        self.is_captured = False
        """Whether a CUDA graph may repeat a call, which changes no tensor's version."""
        self.value_count = self._zeros.clone()
        """The values per channel in the largest batch so far."""
        self.sample_count = self._zeros.clone()
        """The samples in the largest batch so far."""
        self.is_hidden = self._zeros + (not is_input_candidate)
        """1 for a channel that an earlier layer has computed, and 0 for a channel of the input data."""
        self.call_index = self._zeros + torch.inf
        """The value of `call_count`, which the layers on a device share, at this layer's first call."""
        self.has_other_affine = self._zeros.clone()
        """1 if a call had another gain or bias than the layer's parameters `own_affine`."""
        self.own_affine = own_affine
        self.join: tuple[LayerJoin | None, int] = None, 0
        """The LayerJoin of this layer, if any, and the layer's index in it."""
        self._largest_counts = 0, 0
        self._call_count = call_count
        self._has_call_index = False
        self._is_input_candidate = is_input_candidate
        self._has_read_graph = False

    def reset_averages(self) -> None:
        """Discards the batches so far."""
        torch._foreach_zero_([self.mean, self.variance, self.batch_count])
        self.eager_batch_count = 0

    def load_value_count(self, value_count: float) -> None:
        """Replaces `value_count`."""
        self.value_count.fill_(value_count)
        self._largest_counts = 0, 0

    def reset_call_index(self) -> None:
        """Makes the next call count as the first."""
        self.call_index.fill_(torch.inf)
        self._has_call_index = False

    def normalize(self, inputs: Tensor, gain: Tensor | None, bias: Tensor | None, is_measured: bool) -> Tensor:
        """Returns the layer's output, in place of `batch_norm`. `is_measured` affects only the statistics."""
        is_measured = is_measured and not self.is_suspended
        has_own_affine = gain is self.own_affine[0] and bias is self.own_affine[1]
        if not has_own_affine:
            self.has_other_affine.fill_(1)
        gain = self._ones if gain is None else gain
        bias = self._zeros if bias is None else bias
        # Under compilation, changing an attribute would cause a recompilation.
        is_compiling = torch.compiler.is_compiling()
        counts = inputs.numel() // self._channel_count, inputs.size(0)
        if is_measured:
            if is_compiling or counts[0] > self._largest_counts[0] or counts[1] > self._largest_counts[1]:
                self._record_counts(*counts)
            if is_compiling or not self._has_call_index:
                self._record_call_index()
        if self._is_input_candidate and inputs.requires_grad:
            self._record_hidden_channels(inputs)
        # A compiler fuses the plain form, which also has the error messages for a batch of one value and for `vmap`.
        if is_compiling or counts[0] <= 1 or inputs.device != self.mean.device or _is_transforming():
            return self._normalize_plainly(inputs, gain, bias, is_measured)
        if inputs.is_cuda and torch.cuda.is_current_stream_capturing():  # A CUDA graph repeats no Python.
            self.is_captured = True
            return self._normalize_plainly(inputs, gain, bias, is_measured)
        if self.before_measurement and is_measured:
            self.before_measurement()
        if self.observe_inputs and is_measured and inputs.requires_grad:
            self.observe_inputs(inputs)
        self.eager_batch_count += is_measured
        averages = self.eager_averages if is_measured else self.discarded_averages
        join, index = self.join
        if join and join.is_usable and has_own_affine and gain.dtype == self.mean.dtype and torch.is_grad_enabled():
            joined, token = join.take_pass(index)
            return _apply_normalization(inputs, token, None, (self, joined, index, averages))
        return _apply_normalization(inputs, gain, bias, (self, None, 0, averages))

    def _record_counts(self, value_count: int, sample_count: int) -> None:
        if not torch.compiler.is_compiling():
            self._largest_counts = value_count, sample_count
        self.value_count.clamp_(min=value_count)
        self.sample_count.clamp_(min=sample_count)

    def _record_call_index(self) -> None:
        if not torch.compiler.is_compiling():
            self._has_call_index = True
        self.call_index.clamp_(max=self._call_count.add_(1))

    def _record_hidden_channels(self, inputs: Tensor) -> None:
        if not torch.compiler.is_compiling():  # A changed attribute would cause a second compilation.
            if self._has_read_graph:
                return
            self._has_read_graph = True
        self.is_hidden.copy_(find_hidden_channels(inputs))

    def _normalize_plainly(self, inputs: Tensor, gain: Tensor, bias: Tensor, is_measured: bool) -> Tensor:
        averages = (self.mean, self.variance) if is_measured else self.discarded_averages
        # A replica of `nn.DataParallel` on another device gets copies, so only the first device's statistics count.
        tensors = gain, bias, *averages, self.batch_count, *self.coefficients
        gain, bias, mean, variance, batch_count, batch_scale, input_scale, shift = (
            tensor.to(inputs.device) for tensor in tensors
        )
        if is_measured:
            batch_count.add_(min(inputs.numel(), 1))  # An empty batch leaves the averages unchanged.
        outputs = nn.functional.batch_norm(
            inputs, mean, variance, gain * batch_scale, gain * shift + bias, True, self.averaging_rate, self.epsilon
        )
        return outputs + inputs * _align_channels(gain * input_scale, inputs).to(inputs.dtype)


_Source = tuple[Normalizer, JoinedPass | None, int, tuple[Tensor, Tensor]]
"""A call's normalizer, its pass and its index in that, and the moving averages that it updates."""


class _Normalization(torch.autograd.Function):
    """The eager normalization: one or two more passes over memory than `batch_norm`, against five in the plain form.

    In a `JoinedPass`, `gain` is the pass's token and `bias` is None.
    """

    @staticmethod
    def forward(context: Any, inputs: Tensor, gain: Tensor, bias: Tensor, source: _Source) -> Tensor:
        normalizer, joined, index, averages = source
        if joined:
            batch_scale, input_scale, shift = joined.factors.layers[index]
            aligned_scales, key = joined.factors.aligned_scales, (index, inputs.dim())
            if (aligned_scale := aligned_scales.get(key)) is None:
                aligned_scale = aligned_scales[key] = _align_channels(input_scale, inputs)
            context.save_for_backward(inputs)
        else:
            batch_scale, input_scale, shift = Factors.from_affine(normalizer.coefficients, gain, bias)
            aligned_scale = _align_channels(input_scale, inputs)
            context.save_for_backward(inputs, gain)
        rate, epsilon = normalizer.averaging_rate, normalizer.epsilon
        if inputs.is_cpu and inputs.numel() > _MAX_CACHED_VALUE_COUNT:
            mean, variance = torch.batch_norm_update_stats(inputs, *averages, rate)
            inverse_deviation = (variance + epsilon).rsqrt_()
            affine = batch_scale.addcdiv(input_scale, inverse_deviation), shift.addcmul(input_scale, mean)
            outputs = torch.batch_norm(inputs, *affine, mean, variance, False, 0.0, epsilon, False)
        else:
            outputs, mean, inverse_deviation = torch.native_batch_norm(
                inputs, batch_scale, shift, *averages, True, rate, epsilon
            )
            outputs.addcmul_(inputs, aligned_scale)
        context.source = normalizer, joined, index, batch_scale, aligned_scale, mean, inverse_deviation
        return outputs

    @staticmethod
    def backward(context: Any, errors: Tensor) -> tuple[Tensor, Tensor | None, Tensor | None, None]:
        inputs, *gains = context.saved_tensors
        normalizer, joined, index, batch_scale, aligned_scale, mean, inverse_deviation = context.source
        coefficients = normalizer.coefficients
        if is_differentiated := torch.is_grad_enabled():
            gain = normalizer.own_affine[0] if joined else gains[0]
            batch_scale, aligned_scale = gain * coefficients[0], _align_channels(gain * coefficients[1], inputs)
        input_errors, scale_errors, bias_errors = _backpropagate(
            errors, inputs, batch_scale, None, None, mean, inverse_deviation, True, normalizer.epsilon, _ALL_GRADIENTS
        )
        input_errors.addcmul_(errors, aligned_scale)
        if is_differentiated:  # A second derivative must not treat the batch's statistics as constants.
            products = (errors * inputs).sum([0, *range(2, inputs.dim())])
            gain_errors = scale_errors * coefficients[0] + products * coefficients[1] + bias_errors * coefficients[2]
            if not joined:
                return input_errors, gain_errors, bias_errors, None
            scale_errors = gain_errors
        elif not joined:
            sums = ErrorSums(scale_errors, bias_errors, mean, inverse_deviation)
            return input_errors, sums.compute_gain_errors(coefficients), bias_errors, None
        joined.add_sums(index, (scale_errors, bias_errors, mean, inverse_deviation))
        return input_errors, None, None, None


_apply_normalization = bind_apply(_Normalization)


def _align_channels(values: Tensor, inputs: Tensor) -> Tensor:
    return values.view(-1, *[1] * (inputs.dim() - 2))
