"""One BatchNorm layer's computation in training mode, with the coefficients of `FleetStatistics`."""

from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor, nn

from pullpush.worker.torch.hidden_channels import find_hidden_channels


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
        self.averaging_rate = 1.0
        self._zeros = torch.zeros_like(running_mean, dtype=torch.promote_types(running_mean.dtype, torch.float32))
        self._ones = self._zeros + 1
        self.coefficients = [self._zeros.clone() for _ in range(3)]
        self.mean, self.variance, self.batch_count = (self._zeros.clone() for _ in range(3))
        self.value_count = self._zeros.clone()
        """The values per channel in the largest batch so far."""
        self.sample_count = self._zeros.clone()
        """The samples in the largest batch so far."""
        self.is_hidden = self._zeros + (not is_input_candidate)
        """1 for a channel that an earlier layer has computed, and 0 for one of the data."""
        self.call_index = self._zeros + torch.inf
        """The value of `call_count`, which the layers on a device share, at this layer's first call."""
        self.has_other_affine = self._zeros.clone()
        """1 if a call had another gain or bias than the layer's parameters `own_affine`."""
        self._own_gain, self._own_bias = own_affine
        self._call_count = call_count
        self._has_call_index = False
        self._is_input_candidate = is_input_candidate
        self._has_read_graph = False

    def reset_averages(self) -> None:
        """Discards the batches so far."""
        torch._foreach_zero_([self.mean, self.variance, self.batch_count])

    def reset_call_index(self) -> None:
        """Makes the next call count as the first."""
        self.call_index.fill_(torch.inf)
        self._has_call_index = False

    def normalize(self, inputs: Tensor, gain: Tensor | None, bias: Tensor | None) -> Tensor:
        """Replaces `batch_norm`."""
        if gain is not self._own_gain or bias is not self._own_bias:
            self.has_other_affine.fill_(1)
        gain = self._ones if gain is None else gain
        bias = self._zeros if bias is None else bias
        self.value_count.clamp_(min=inputs.numel() // self.mean.numel())
        self.sample_count.clamp_(min=inputs.shape[0])
        self._record_call_index()
        if self._is_input_candidate and inputs.requires_grad:
            self._record_hidden_channels(inputs)
        # A compiler fuses the plain form, which also has the error message for a batch of one value.
        is_plain = torch.compiler.is_compiling() or inputs.numel() <= self.mean.numel()
        if is_plain or inputs.device != self.mean.device:
            return self._normalize_plainly(inputs, gain, bias)
        apply: Callable[..., Tensor] = _Normalization.apply
        return apply(inputs, gain, bias, self)

    def _record_call_index(self) -> None:
        if not torch.compiler.is_compiling():
            if self._has_call_index:
                return
            self._has_call_index = True
        self.call_index.clamp_(max=self._call_count.add_(1))

    def _record_hidden_channels(self, inputs: Tensor) -> None:
        if not torch.compiler.is_compiling():  # A changed attribute would cause a second compilation.
            if self._has_read_graph:
                return
            self._has_read_graph = True
        self.is_hidden.copy_(find_hidden_channels(inputs))

    def _normalize_plainly(self, inputs: Tensor, gain: Tensor, bias: Tensor) -> Tensor:
        # A replica of `nn.DataParallel` on another device gets copies, so only the first device's statistics count.
        tensors = gain, bias, self.mean, self.variance, self.batch_count, *self.coefficients
        gain, bias, mean, variance, batch_count, batch_scale, input_scale, shift = (
            tensor.to(inputs.device) for tensor in tensors
        )
        batch_count.add_(min(inputs.numel(), 1))  # An empty batch leaves the averages unchanged.
        outputs = nn.functional.batch_norm(
            inputs, mean, variance, gain * batch_scale, gain * shift + bias, True, self.averaging_rate, self.epsilon
        )
        return outputs + inputs * _align_channels(gain * input_scale, inputs)


class _Normalization(torch.autograd.Function):
    """Makes one pass over memory more than `batch_norm`, where the plain form makes five more."""

    @staticmethod
    def forward(context: Any, inputs: Tensor, gain: Tensor, bias: Tensor, normalizer: Normalizer) -> Tensor:
        batch_scale, input_scale, shift = normalizer.coefficients
        normalizer.batch_count.add_(1)
        mean, variance = torch.batch_norm_update_stats(
            inputs, normalizer.mean, normalizer.variance, normalizer.averaging_rate
        )
        inverse_deviation = (variance + normalizer.epsilon).rsqrt_()
        # The input is `normalized / inverse_deviation + mean`, so the whole map is affine in the normalized input.
        total_scale = batch_scale.addcdiv(input_scale, inverse_deviation)
        total_shift = shift.addcmul(input_scale, mean)
        context.normalizer = normalizer
        context.save_for_backward(inputs, gain, mean, inverse_deviation, total_scale, total_shift)
        options = False, 0.0, normalizer.epsilon, False
        return torch.batch_norm(inputs, gain * total_scale, bias.addcmul(gain, total_shift), mean, variance, *options)

    @staticmethod
    def backward(context: Any, errors: Tensor) -> tuple[Tensor, Tensor, Tensor, None]:
        inputs, gain, mean, inverse_deviation, total_scale, total_shift = context.saved_tensors
        batch_scale, input_scale, shift = context.normalizer.coefficients
        options = True, context.normalizer.epsilon, [True, True, True]
        input_errors, scale_errors, bias_errors = torch.ops.aten.native_batch_norm_backward.default(
            errors, inputs, gain * batch_scale, None, None, mean, inverse_deviation, *options
        )
        input_errors.addcmul_(errors, _align_channels(gain * input_scale, inputs))
        if torch.is_grad_enabled():  # A second derivative must not treat the batch's statistics as constants.
            products = (errors * inputs).sum([0, *range(2, inputs.dim())])
            gain_errors = scale_errors * batch_scale + bias_errors * shift + products * input_scale
        else:
            gain_errors = (scale_errors * total_scale).addcmul_(bias_errors, total_shift)
        return input_errors, gain_errors, bias_errors, None


def _align_channels(values: Tensor, inputs: Tensor) -> Tensor:
    return values.to(inputs.dtype).view(-1, *[1] * (inputs.dim() - 2))
