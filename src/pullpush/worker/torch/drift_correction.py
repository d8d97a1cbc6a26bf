"""Applies the drift correction after each optimizer step, on the module's device.

The correction is a control variate, as in SCAFFOLD (Karimireddy et al., 2020, arXiv:1910.06378).
"""

from typing import Any

import torch
from torch import Tensor, nn

from pullpush.worker.round_arrays import RoundArrays
from pullpush.worker.torch.tensors import convert_to_tensor, get_learning_rate, get_tensors, list_optimizer_parameters


class _Group:
    """A parameter group. Its frozen parameters get no correction and no rate, so that their update is exactly zero."""

    def __init__(
        self, options: dict[str, Any], parameters: dict[str, Tensor], corrections: tuple[Tensor | None, ...]
    ) -> None:
        self._options = options
        self._names = list(parameters)
        # Tuples, since the search for moving averages would mistake a list or a dict for a copy of the parameters.
        self._parameters = tuple(parameters.values())  # Not detached, since a step may replace their `data`.
        self._corrections = corrections
        self._earlier_sums: dict[str, float] = {}
        self._flags = [False] * len(parameters)
        self._learning_rate_sum = 0.0
        """The sum since `_flags`, which has each parameter's `requires_grad`, last changed."""
        self._select_trainable()

    def apply_step(self) -> None:
        """See `DriftCorrection`."""
        if [parameter.requires_grad for parameter in self._parameters] != self._flags:
            self._select_trainable()
        learning_rate = get_learning_rate(self._options)
        self._learning_rate_sum += learning_rate
        if self._targets:
            with torch.no_grad():
                torch._foreach_add_(self._targets, self._addends, alpha=learning_rate)

    def get_learning_rate_sums(self) -> dict[str, float]:
        """See `DriftCorrection`."""
        pairs = zip(self._names, self._flags, strict=True)
        return {name: self._earlier_sums.get(name, 0.0) + flag * self._learning_rate_sum for name, flag in pairs}

    def _select_trainable(self) -> None:
        self._earlier_sums, self._learning_rate_sum = self.get_learning_rate_sums(), 0.0
        self._flags = [parameter.requires_grad for parameter in self._parameters]
        pairs = [
            (parameter, correction)
            for parameter, correction in zip(self._parameters, self._corrections, strict=True)
            if parameter.requires_grad and correction is not None
        ]
        self._targets, self._addends = (tuple(pair[index] for pair in pairs) for index in range(2))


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
            parameters, corrections = {}, []
            for parameter in options["params"]:
                if spec := specs.pop(id(parameter), None):
                    correction = convert_to_tensor(arrays.layout.get_view(spec, arrays.correction))
                    if correction.device != parameter.device or correction.stride() != parameter.stride():
                        correction = torch.empty_like(parameter, dtype=torch.float32).copy_(correction)
                    parameters[spec.name] = parameter
                    corrections.append(correction if owners[_get_memory_range(parameter)] == spec.name else None)
            self._groups.append(_Group(options, parameters, tuple(corrections)))

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def apply_step(self) -> None:
        """Adds each group's current learning rate times the correction to its trainable parameters."""
        for group in self._groups:
            group.apply_step()

    def get_learning_rate_sums(self) -> dict[str, float]:
        """Returns the sums by parameter name; zero for a parameter that is frozen or not in the optimizer."""
        sums = {name: value for group in self._groups for name, value in group.get_learning_rate_sums().items()}
        return {spec.name: 0.0 for spec in self._specs.values()} | sums


def _get_memory_range(tensor: Tensor) -> tuple[torch.device, int, int]:
    return tensor.device, tensor.data_ptr(), tensor.numel()
