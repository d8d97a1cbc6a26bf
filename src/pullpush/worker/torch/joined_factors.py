"""Does the per-channel arithmetic of all BatchNorm layers at once. See journal/step-overhead.md."""

import weakref
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import torch
from torch import Tensor


class Factors(NamedTuple):
    """A layer computes `batch_scale * normalized + input_scale * input + shift`, which includes its gain and bias."""

    batch_scale: Tensor
    input_scale: Tensor
    shift: Tensor

    @classmethod
    def from_affine(cls, coefficients: Sequence[Tensor], gain: Tensor, bias: Tensor) -> "Factors":
        """Returns the factors for the three rows of `FleetStatistics.compute_coefficients`."""
        batch_scale, input_scale, shift = coefficients
        return cls(gain * batch_scale, gain * input_scale, bias.addcmul(gain, shift))


class ErrorSums(NamedTuple):
    """The per-channel results of a layer's backward pass, from which its gain's gradient follows."""

    scale_errors: Tensor
    bias_errors: Tensor
    mean: Tensor
    inverse_deviation: Tensor

    def compute_gain_errors(self, coefficients: Sequence[Tensor]) -> Tensor:
        """Returns the gain's gradient. The input is `normalized / inverse_deviation + mean`, so the map is affine."""
        batch_scale, input_scale, shift = coefficients
        errors = self.scale_errors * batch_scale.addcdiv(input_scale, self.inverse_deviation)
        return errors.addcmul_(self.bias_errors, shift.addcmul(input_scale, self.mean))


class JoinedFactors:
    """The memory for the factors of all layers. Passes reuse it, since creating a view costs as much as an operator."""

    def __init__(self, template: Tensor, channel_counts: list[int]) -> None:
        self.channel_counts = channel_counts
        self.rows = Factors(*(torch.empty_like(template) for _ in Factors._fields))
        self.layers = tuple(map(Factors, *(row.split_with_sizes(channel_counts) for row in self.rows)))
        self.aligned_scales: dict[tuple[int, int], Tensor] = {}
        """Views of `input_scale` that broadcast over an input, by the layer's index and the input's dimensions."""

    @torch.no_grad()
    def load_affine(self, coefficients: Sequence[Tensor], gains: Sequence[Tensor], biases: Sequence[Tensor]) -> None:
        """Sets the factors to those of `Factors.from_affine`."""
        factors = Factors.from_affine(coefficients, torch.cat(list(gains)), torch.cat(list(biases)))
        torch._foreach_copy_(self.rows, factors)


class JoinedPass:
    """The factors of one forward pass. Its autograd node refers to it, and it must not refer back."""

    def __init__(self, coefficients: Sequence[Tensor], factors: JoinedFactors) -> None:
        self.factors = factors
        self._coefficients = coefficients
        self._sums: dict[int, dict[int, Sequence[Tensor]]] = defaultdict(dict)
        """By backward pass and layer index. A pass that needs no parameter's gradient leaves its entries here."""

    def add_sums(self, layer_index: int, sums: Sequence[Tensor]) -> None:
        """Call in a layer's backward pass, in place of returning its parameters' gradients.

        `sums` has the fields of `ErrorSums`. If the pass is differentiated, the first must be the gain's gradient.
        """
        self._sums[torch._C._current_graph_task_id()][layer_index] = sums

    def compute_parameter_errors(self) -> list[Tensor | None]:
        """Returns the gradients of the gains and then of the biases; None for a layer outside this backward pass."""
        sums = self._sums.pop(torch._C._current_graph_task_id(), {})
        if not sums:
            return [None] * (2 * len(self.factors.layers))
        rows = [sums.get(index) or (factors.shift,) * 4 for index, factors in enumerate(self.factors.layers)]
        joined = ErrorSums(*map(torch.cat, zip(*rows, strict=True)))
        gain_errors = joined.scale_errors if torch.is_grad_enabled() else joined.compute_gain_errors(self._coefficients)
        return [
            part if index in sums else None
            for errors in (gain_errors, joined.bias_errors)
            for index, part in enumerate(errors.split_with_sizes(self.factors.channel_counts))
        ]


class _ParameterErrors(torch.autograd.Function):
    """Computes all parameters' gradients. Its empty output is an input of every layer, so its backward runs last."""

    @staticmethod
    def forward(context: Any, joined: JoinedPass, *parameters: Tensor) -> Tensor:
        context.joined = joined
        context.set_materialize_grads(False)
        return parameters[0].new_empty(0)

    @staticmethod
    def backward(context: Any, _: None) -> tuple[Tensor | None, ...]:
        return None, *context.joined.compute_parameter_errors()


def bind_apply(function: type[torch.autograd.Function]) -> Callable[..., Tensor]:
    """Returns `function.apply` without its Python code, which only prepares for the transforms of `torch.func`."""
    apply: Callable[..., Tensor] = vars(torch._C._FunctionBase)["apply"].__get__(None, function)
    return apply


_apply_parameter_errors = bind_apply(_ParameterErrors)


class LayerJoin:
    """Layers whose gains and biases have the device and the dtype of `coefficients`.

    A layer's factors serve one call. A second call, a batch, a step or a changed parameter begins the next pass.
    """

    def __init__(self, gains: Sequence[Tensor], biases: Sequence[Tensor]) -> None:
        self.coefficients: Sequence[Tensor] = ()
        self.is_usable = False
        """False while a parameter has a gradient hook, which would be called with None if its layer is skipped."""
        self._gains, self._biases = gains, biases
        self._versions: dict[int, tuple[int, ...]] = {}
        """The parameters' versions for each layer that has not been called in this pass."""
        self._pass: tuple[JoinedPass, Tensor]
        self._unused_factors: list[JoinedFactors] = []
        """The factors of passes that no autograd graph refers to any longer."""

    def end_pass(self) -> None:
        """Call after a batch or a step, and after assigning to `coefficients`."""
        self._versions = {}
        parameters = *self._gains, *self._biases
        self.is_usable = not any(part._backward_hooks or part._post_accumulate_grad_hooks for part in parameters)

    def take_pass(self, layer_index: int) -> tuple[JoinedPass, Tensor]:
        """Returns the pass for one call of a layer, and the tensor through which the layer reaches its parameters."""
        gains, biases = self._gains, self._biases
        if self._versions.pop(layer_index, None) != _get_versions(gains[layer_index], biases[layer_index]):
            if not self._unused_factors:
                self._unused_factors.append(JoinedFactors(self.coefficients[0], [gain.numel() for gain in gains]))
            joined = JoinedPass(self.coefficients, self._unused_factors.pop())
            weakref.finalize(joined, self._unused_factors.append, joined.factors)
            joined.factors.load_affine(self.coefficients, gains, biases)
            self._pass = joined, _apply_parameter_errors(joined, *gains, *biases)
            self._versions = dict(enumerate(map(_get_versions, gains, biases)))
            del self._versions[layer_index]
        return self._pass


def _get_versions(gain: Tensor, bias: Tensor) -> tuple[int, ...]:
    """Returns what identifies a pass's parameters, including `requires_grad`: a frozen one gets no gradient."""
    return gain._version, bias._version, gain.requires_grad, bias.requires_grad
