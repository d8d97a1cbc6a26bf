"""Makes BatchNorm layers train on their committed statistics, which under label skew differ from a batch's."""

from functools import partial

from torch import nn
from torch.nn.modules.batchnorm import _BatchNorm


class FrozenBatchNorm:
    """Keeps the layers that track statistics in evaluation mode until `close`. Their gain and bias still train."""

    def __init__(self, model: nn.Module) -> None:
        layers = [each for each in model.modules() if isinstance(each, _BatchNorm) and each.track_running_stats]
        self._requested_modes = {layer: layer.training for layer in layers}
        for layer in layers:
            # Replacing `train` covers a loop that calls `model.train()`. A compiled model would ignore a new hook.
            vars(layer.eval())["train"] = partial(self._record_mode, layer)

    def close(self) -> None:
        """Gives each layer the mode that the caller last asked for."""
        for layer, mode in self._requested_modes.items():
            del vars(layer)["train"]
            layer.train(mode)

    def _record_mode(self, layer: _BatchNorm, mode: bool = True) -> _BatchNorm:
        self._requested_modes[layer] = mode
        return layer
