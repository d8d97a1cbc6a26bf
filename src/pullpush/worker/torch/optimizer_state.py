"""Copies and restores the state of an optimizer, and of those that it wraps, as SAM does."""

import copy
import itertools
from collections.abc import Mapping, Sequence
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils._pytree import tree_map_only

from pullpush.protocol.layout import Array
from pullpush.worker.torch.nested_state import flatten_state, unflatten_state
from pullpush.worker.torch.optimizer_group import list_members
from pullpush.worker.torch.tensors import get_tensors

OptimizerStates = dict[Optimizer, tuple[dict[Tensor, Any], list[dict[str, Any]]]]
"""The state by parameter, and the numbers and tensors of each parameter group."""

_SCHEDULED_KEYS = {"lr", "initial_lr", "momentum", "weight_decay"}


class OptimizerRollback:
    """Returns an optimizer to its state at construction, at the start of the round, or in a `CarriedState`."""

    def __init__(self, model: nn.Module, optimizer: Optimizer) -> None:
        self._model = model
        self._reset_count = 0
        self._optimizer = optimizer
        self._initial_states = _copy_states(optimizer)
        self._round_start_states: OptimizerStates | None = None
        self._group_keys: set[str] = set()
        """The entries of the parameter groups that steps change. Prodigy keeps a part of its state there."""
        self._previous_groups: list[dict[str, Any]] = []
        self._prepared_state: dict[str, Array] | None = None

    def list_group_keys(self) -> list[str]:
        """Returns the entries of the parameter groups that belong to the state."""
        return sorted(self._group_keys - _SCHEDULED_KEYS)

    def has_regular_state(self) -> bool:
        """Returns whether the state has only numbers, and dense tensors that broadcast to their parameter's shape."""

        def is_regular(value: object, shape: Sequence[int]) -> bool:
            if not isinstance(value, Tensor):
                return value is None or isinstance(value, int | float)
            sizes = itertools.zip_longest(reversed(value.shape), reversed(shape), fillvalue=1)
            return not value.is_sparse and all(size in (1, expected) for size, expected in sizes)

        states = [item for part in _list_optimizers(self._optimizer) for item in part.state.items()]
        if not all(isinstance(key, Tensor) and isinstance(state, dict) for key, state in states):
            return False
        groups = self._optimizer.param_groups
        numbers = (is_regular(group.get(key), ()) for group in groups for key in self.list_group_keys())
        return all(numbers) and all(is_regular(value, key.shape) for key, state in states for value in state.values())

    def begin_step(self) -> None:
        """Call before `optimizer.step`."""
        self._previous_groups = [dict(group) for group in self._optimizer.param_groups]

    def finish_step(self) -> None:
        """Call after `optimizer.step`. A tensor may have changed in place."""
        for previous, group in zip(self._previous_groups, self._optimizer.param_groups, strict=False):
            self._group_keys.update(
                key for key, value in group.items() if value is not previous.get(key) or type(value) is Tensor
            )

    def save_round_start(self) -> None:
        """Copies the state for `restore_round_start`."""
        self._round_start_states = _copy_states(self._optimizer)

    def discard_round_start(self) -> None:
        """Frees the copy, and the result of `prepare_export`."""
        self._round_start_states = self._prepared_state = None

    def restore_round_start(self) -> None:
        """Restores the copy from `save_round_start`, which stays valid. Without a copy, restores the initial state."""
        self._restore_states(self._round_start_states or self._initial_states)

    def reset(self) -> None:
        """Restores the state at construction."""
        self._restore_states(self._initial_states)
        self._reset_count += 1

    def prepare_export(self) -> dict[str, Array]:
        """Call after a round's last step. Returns what `export_state` returns until a reset or the next round."""
        self._prepared_state = self.export_state()
        return self._prepared_state

    def export_state(self) -> dict[str, Array]:
        """Returns the state by parameter name, since another process may add a parameter group at another time.

        The arrays share the memory of CPU tensors, so a step changes them.
        """
        if self._prepared_state is not None:
            return self._prepared_state
        names = {id(tensor): name for name, tensor in get_tensors(self._model).items()}
        keys = self.list_group_keys()
        parts = [
            (
                dict(
                    sorted((names[id(key)], value) for key, value in part.state.items() if id(key) in names and value)
                ),
                {key: value for key, value in part.state.items() if not isinstance(key, Tensor)},
                [
                    {key: numbers[key] for key in keys if key in numbers}
                    for numbers in map(_copy_numbers, part.param_groups)
                ],
            )
            for part in _list_optimizers(self._optimizer)
        ]
        return flatten_state((parts, keys), copy=False) | {"reset_count": np.array(self._reset_count, np.int64)}

    def import_state(self, state: Mapping[str, Array]) -> None:
        """Adopts a result of `export_state`."""
        tensors = dict(get_tensors(self._model))
        self._restore_states({})  # Frees memory for the new tensors.
        parts, keys = unflatten_state(state, next(self._model.parameters()).device)
        self._group_keys = set(keys)
        self._reset_count = int(state["reset_count"])
        self._restore_states(
            {
                part: (_assign_to_parameters(by_name, tensors) | shared_state, groups)
                for part, (by_name, shared_state, groups) in zip(_list_optimizers(self._optimizer), parts, strict=True)
            },
            must_copy=False,
        )

    def _restore_states(self, states: OptimizerStates, *, must_copy: bool = True) -> None:
        self._prepared_state = None
        self._optimizer.zero_grad()
        for part in _list_optimizers(self._optimizer):
            state, groups = states.get(part, ({}, []))
            part.state.clear()
            part.state.update(_copy_state(state) if must_copy else state)
            for group, saved in zip(part.param_groups, groups, strict=False):
                group.update({key: value for key, value in _copy_numbers(saved).items() if key in self._group_keys})


def _assign_to_parameters(states: Mapping[str, Any], parameters: Mapping[str, Tensor]) -> dict[Tensor, Any]:
    """Returns `states` by parameter, each on its parameter's device, since a model may span several devices."""

    def move_tensor(device: torch.device, tensor: Tensor) -> Tensor:
        return tensor.to(device) if tensor.device.type == device.type else tensor  # Adam keeps `step` on the CPU.

    return {
        parameters[name]: tree_map_only(Tensor, partial(move_tensor, parameters[name].device), state)
        for name, state in states.items()
    }


def _copy_states(optimizer: Optimizer) -> OptimizerStates:
    return {
        part: (_copy_state(part.state), [_copy_numbers(group) for group in part.param_groups])
        for part in _list_optimizers(optimizer)
    }


def list_state_tensors(optimizer: Optimizer) -> list[Tensor]:
    """Returns the dense tensors of the state."""
    states = [state for part in _list_optimizers(optimizer) for state in part.state.values() if isinstance(state, dict)]
    return [value for state in states for value in state.values() if isinstance(value, Tensor) and not value.is_sparse]


def _list_optimizers(optimizer: Optimizer) -> list[Optimizer]:
    parts = list(list_members(optimizer))
    for part in parts:
        parts.extend(value for value in vars(part).values() if isinstance(value, Optimizer) and value not in parts)
    return parts


def _copy_state(state: dict[Tensor, Any]) -> dict[Tensor, Any]:
    return {parameter: copy.deepcopy(values) for parameter, values in state.items()}


def _copy_numbers(group: dict[str, Any]) -> dict[str, Any]:
    return {
        key: value.detach().clone() if isinstance(value, Tensor) else value
        for key, value in group.items()
        if key not in _SCHEDULED_KEYS and (isinstance(value, int | float) or type(value) is Tensor)
    }
