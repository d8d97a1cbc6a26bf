"""Removes the fleet's input mean from the first layer's gradient. See journal/bugs/wrong-32-site-brightness.md.

The committed statistics pass the gradient of a batch's mean. An adaptive optimizer then moves all weights of a row at
once along the inputs' mean, which carries no information, by several deviations of the layer's output in each step.
"""

from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from pullpush.protocol.batch_norm import MAX_INPUT_FEATURE_COUNT
from pullpush.worker.torch.normalizer import Normalizer
from pullpush.worker.torch.tensors import list_optimizer_parameters

_SAVED_OPERANDS = {"AddmmBackward0": "_saved_mat1", "MmBackward0": "_saved_self"}
"""The attribute that holds a linear layer's input, by the name of the layer's autograd node."""


class InputCentering:
    """One round's handling of the first `nn.Linear`, if `layer`, the first BatchNorm layer, reads its output."""

    def __init__(self, model: nn.Module, layer: Any, normalizer: Normalizer, committed_mean: bytes) -> None:
        self._linear = linear = next((module for module in model.modules() if isinstance(module, nn.Linear)), None)
        self._layer = layer
        self._normalizer = normalizer
        self.own_mean = b""
        """The float32 mean of the inputs in the batch that `measure_mean` has seen."""
        self.fleet_mean: Tensor | None = None
        if linear is not None and committed_mean and len(committed_mean) == 4 * linear.in_features:
            self.fleet_mean = torch.tensor(np.frombuffer(committed_mean, "<f4"), device=linear.weight.device)

    def measure_mean(self, outputs: Tensor) -> None:
        """Sets `own_mean` if the linear layer has computed `outputs`, the BatchNorm layer's input."""
        self._normalizer.observe_inputs = None
        node: Any = outputs.grad_fn
        if self._linear is None or node is None or node.name() not in _SAVED_OPERANDS:
            return
        source = node.next_functions[-1][0]
        while source is not None and source.next_functions:  # The weight is transposed, and autocast casts it.
            source = source.next_functions[0][0]
        # Reading a parametrized `weight` would compute it again, and advance a spectral norm's iteration.
        is_weight = getattr(source, "variable", None) is self._linear._parameters.get("weight", False)
        if is_weight and self._linear.in_features <= MAX_INPUT_FEATURE_COUNT:
            inputs = getattr(node, _SAVED_OPERANDS[node.name()]).detach()
            if inputs.layout == torch.strided:
                self.own_mean = inputs.float().mean(0).cpu().numpy().astype("<f4").tobytes()

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    @torch.no_grad()
    def center_gradient(self, optimizer: torch.optim.Optimizer) -> None:
        """Call before each step if `fleet_mean` is set. Zeros stay zero, since the script may have masked them."""
        assert self._linear is not None and self.fleet_mean is not None
        stepped = {parameter for parameter in list_optimizer_parameters(optimizer) if parameter.grad is not None}
        weight, (gain, bias) = self._linear.weight, self._normalizer.own_affine
        if weight not in stepped or weight.grad is None:
            return
        if self._linear.bias in stepped:
            errors: Any = self._linear.bias.grad
        elif bias is not None and bias in stepped and gain is not None and self._layer.training:
            assert bias.grad is not None
            errors = gain * self._normalizer.coefficients[1] * bias.grad  # The batch's statistics pass no sum.
        else:
            return
        # The script may have clipped the weight's gradient more than the bias's. No row loses more than it has.
        mean = self.fleet_mean
        parts = (weight.grad * mean).sum(1) / mean.square().sum().clamp(min=1e-30)
        errors = errors.to(mean).clamp(parts.clamp(max=0), parts.clamp(min=0))
        weight.grad -= errors.outer(mean).masked_fill_(weight.grad == 0, 0)
