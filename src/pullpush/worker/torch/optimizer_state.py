"""Copies and restores the state of an optimizer, and of those that it wraps, as SAM does."""

import copy
from typing import Any

from torch import Tensor
from torch.optim import Optimizer

OptimizerStates = dict[Optimizer, dict[Tensor, Any]]


def copy_states(optimizer: Optimizer) -> OptimizerStates:
    """Returns a copy for `restore_states`."""
    return {part: _copy_state(part.state) for part in _list_optimizers(optimizer)}


def restore_states(optimizer: Optimizer, states: OptimizerStates) -> None:
    """Also clears the gradients. `states` can be restored again."""
    optimizer.zero_grad()
    for part in _list_optimizers(optimizer):
        part.state.clear()
        part.state.update(_copy_state(states.get(part, {})))


def list_state_tensors(optimizer: Optimizer) -> list[Tensor]:
    """Returns the dense tensors of the state."""
    states = [state for part in _list_optimizers(optimizer) for state in part.state.values() if isinstance(state, dict)]
    return [value for state in states for value in state.values() if isinstance(value, Tensor) and not value.is_sparse]


def _list_optimizers(optimizer: Optimizer) -> list[Optimizer]:
    parts = [optimizer]
    for part in parts:
        parts.extend(value for value in vars(part).values() if isinstance(value, Optimizer) and value not in parts)
    return parts


def _copy_state(state: dict[Tensor, Any]) -> dict[Tensor, Any]:
    return {parameter: copy.deepcopy(values) for parameter, values in state.items()}
