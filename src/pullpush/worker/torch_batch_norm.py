"""Makes BatchNorm layers train on their committed statistics, which under label skew differ from a batch's."""

import math
from functools import partial

import torch
from torch import nn
from torch.nn.modules.batchnorm import _BatchNorm

# A deep network with frozen statistics diverges at a learning rate that is safe with batch statistics. Clipping
# prevents it: see journal/pytorch-frozen-batch-norm.md.
CLIP_FACTOR = 1.5
NORM_AVERAGING_RATE = 0.01


class BatchNormFreezer:
    """Keeps the layers that track statistics in evaluation mode, from `freeze` until `close`.

    Their gain and bias still train. Meanwhile the gradient's norm is clipped to CLIP_FACTOR times its running mean.
    """

    def __init__(self, model: nn.Module, optimizer: torch.optim.Optimizer) -> None:
        self._layers = [each for each in model.modules() if isinstance(each, _BatchNorm) and each.track_running_stats]
        self._requested_modes: dict[_BatchNorm, bool] = {}
        self._mean_norm = 0.0
        self._hook = optimizer.register_step_pre_hook(self._clip_gradient)

    def freeze(self) -> None:
        """Has no effect if the layers are frozen already."""
        for layer in self._layers:
            if layer not in self._requested_modes:
                self._requested_modes[layer] = layer.training
                # Replacing `train` covers a loop that calls `model.train()`. A compiled model would ignore a new hook.
                vars(layer.eval())["train"] = partial(self._record_mode, layer)

    def close(self) -> None:
        """Stops clipping, and gives each layer the mode that the caller last asked for."""
        self._hook.remove()
        while self._requested_modes:
            layer, mode = self._requested_modes.popitem()
            del vars(layer)["train"]
            layer.train(mode)

    def _record_mode(self, layer: _BatchNorm, mode: bool = True) -> _BatchNorm:
        self._requested_modes[layer] = mode
        return layer

    def _clip_gradient(self, optimizer: torch.optim.Optimizer, *arguments: object) -> None:
        # Layers that the caller keeps in evaluation mode were tuned for that, and need no clipping.
        if not any(self._requested_modes.get(layer, layer.training) for layer in self._layers):
            return
        gradients = [each.grad for group in optimizer.param_groups for each in group["params"] if each.grad is not None]
        if not (gradients := [each for each in gradients if not each.is_sparse]):
            return
        norms = [each.to(gradients[0].device) for each in torch._foreach_norm(gradients)]
        # A scaler leaves the gradients of a fused optimizer scaled, and tells it through `grad_scale`.
        norm = float(torch.stack(norms).double().norm()) / float(getattr(optimizer, "grad_scale", None) or 1)
        if not math.isfinite(norm):
            return
        self._mean_norm = self._mean_norm or norm
        if self._requested_modes and norm > (limit := CLIP_FACTOR * self._mean_norm):
            torch._foreach_mul_(gradients, limit / norm)
            norm = limit
        self._mean_norm += NORM_AVERAGING_RATE * (norm - self._mean_norm)
