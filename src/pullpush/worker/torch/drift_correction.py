"""Applies the drift correction after each optimizer step, on the module's device.

The correction is a control variate, as in SCAFFOLD (Karimireddy et al., 2020, arXiv:1910.06378).
"""

from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor, nn

from pullpush.worker.round_arrays import RoundArrays
from pullpush.worker.torch.tensors import convert_to_tensor, get_learning_rate, get_tensors, list_optimizer_parameters


@dataclass
class _Group:
    options: dict[str, Any]
    names: list[str]
    parameters: list[Tensor]
    corrections: tuple[Tensor, ...]
    """A tuple, since the search for moving averages would mistake a list for a copy of the parameters."""
    learning_rate_sum: float = 0.0


class DriftCorrection:
    """One round's drift correction, and the learning rates summed over its steps."""

    def __init__(self, model: nn.Module, optimizer: torch.optim.Optimizer, arrays: RoundArrays) -> None:
        tensors = get_tensors(model)
        self._optimizer = optimizer
        self._arrays = arrays
        self._specs = {id(tensors[spec.name]): spec for spec in arrays.layout.get_specs("parameter")}
        self._groups: list[_Group] = []
        self.adopt_new_groups()

    @property
    def has_new_groups(self) -> bool:
        """Whether the script has added a parameter group that `adopt_new_groups` must include."""
        return len(self._optimizer.param_groups) > len(self._groups)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def adopt_new_groups(self) -> None:
        """Includes the groups added since the round began, as by a restarted or replayed script that catches up."""
        optimizer, arrays, specs = self._optimizer, self._arrays, dict(self._specs)
        # Of parameters that are views of the same values, as in a transposed tie, only the last is corrected.
        trained = [parameter for parameter in list_optimizer_parameters(optimizer) if id(parameter) in specs]
        owners = {_get_memory_range(parameter): specs[id(parameter)].name for parameter in trained}
        for options in optimizer.param_groups[len(self._groups) :]:
            group = _Group(options, names=[], parameters=[], corrections=())
            for parameter in options["params"]:
                if spec := specs.pop(id(parameter), None):
                    correction = convert_to_tensor(arrays.layout.get_view(spec, arrays.correction))
                    if correction.device != parameter.device or correction.stride() != parameter.stride():
                        correction = torch.empty_like(parameter, dtype=torch.float32).copy_(correction)
                    group.names.append(spec.name)
                    if owners[_get_memory_range(parameter)] != spec.name:
                        continue
                    group.parameters.append(parameter)  # Not detached, since a step may replace its `data`.
                    group.corrections += (correction,)
            self._groups.append(group)

    def apply_step(self) -> None:
        """Adds each group's current learning rate times the correction to its parameters."""
        for group in self._groups:
            learning_rate = get_learning_rate(group.options)
            group.learning_rate_sum += learning_rate
            if not group.parameters:
                continue
            with torch.no_grad():
                torch._foreach_add_(group.parameters, group.corrections, alpha=learning_rate)

    def get_learning_rate_sums(self) -> dict[str, float]:
        """Returns the sums by parameter name; zero for a parameter that the optimizer does not hold."""
        sums = {name: group.learning_rate_sum for group in self._groups for name in group.names}
        return {spec.name: 0.0 for spec in self._specs.values()} | sums


def _get_memory_range(tensor: Tensor) -> tuple[torch.device, int, int]:
    return tensor.device, tensor.data_ptr(), tensor.numel()
