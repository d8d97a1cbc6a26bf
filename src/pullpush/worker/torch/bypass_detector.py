"""Refuses BatchNorm layers that train on their own statistics, because their calls do not reach the worker."""

from collections.abc import Collection

import torch
from torch import nn

from pullpush.errors import ConfigError
from pullpush.worker.torch.batch_norm_calls import REDIRECTION_ADVICE, has_own_statistics, is_batch_norm
from pullpush.worker_status import record_error


class BypassDetector:
    """Copies the running means before a forward pass, which changes them only if a call is not redirected."""

    def __init__(self, model: nn.Module) -> None:
        self._entries = []
        for name, module in model.named_modules():
            mean = dict(module.named_buffers(recurse=False)).get("running_mean")
            # Tracing replaces a layer by a module that only holds its tensors, or by one that runs a graph.
            if mean is not None and (type(module) is nn.Module or _has_fx_graph(module) or is_batch_norm(module)):
                self._entries.append((name, module, mean, mean.clone()))

    def check_buffers(self, called_layers: Collection[nn.Module]) -> None:
        """Call at the next optimizer step, while the layers that the forward pass used have gradients."""
        for name, module, mean, expected in self._entries:
            has_gradient = any(parameter.grad is not None for parameter in module.parameters())
            if called_layers and is_batch_norm(module) and not has_gradient:
                continue  # The loop may write the buffers of an unused layer, as for a moving average.
            is_candidate = module not in called_layers and (module.training or not called_layers)
            if is_candidate and not has_own_statistics(module) and not torch.equal(mean, expected):
                error = ConfigError(
                    f"the forward pass changed running_mean of module {name or type(module).__name__!r} without the "
                    "worker, as a graph does that was traced or exported with BatchNorm in training mode, or a "
                    f"subclass that passes a slice of it, or that is compiled and updates it, {REDIRECTION_ADVICE}"
                )
                record_error(error)  # The script's own `optimizer.step()` receives it.
                raise error


def _has_fx_graph(module: nn.Module) -> bool:
    return not isinstance(module, torch.jit.ScriptModule) and isinstance(getattr(module, "graph", None), torch.fx.Graph)
