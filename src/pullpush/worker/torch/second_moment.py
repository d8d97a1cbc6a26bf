"""Gives Adam one second moment per tensor, as Adam-mini does (Zhang et al., 2024, arXiv:2406.16793).

With one second moment per element, Adam scales a small gradient up to a full step. The small gradients of the many
workers that lack a class then outweigh the large gradients of the few that hold it. journal/adam.md has the
measurements.
"""

import math
from collections.abc import Mapping
from typing import Any

import torch
from torch import nn

from pullpush.algorithm.settings import SecondMoment
from pullpush.worker.torch.logit_rows import LogitRows

_MAX_ELEMENTWISE_FRACTION = 0.032
"""The fraction of a second moment that may come from an element's own gradients before it is averaged again."""
MAX_STEP_SIZE = 3.0
"""The largest step, in learning rates; about Adam's own bound. Without it a rarely used row could step by 90."""
_RARE_FEATURE_RATIO = 0.3
"""A feature is rare if its mean second moment is below this fraction of the tensor's."""
_ADAGRAD_DECAY = 0.999
"""Gives Adagrad, whose sum never decays, the averaging interval of Adam."""


def get_averaging_interval(decay: float) -> int:
    """Returns the number of steps between averages, for a second moment that decays by `decay` per step."""
    return max(1, round(_MAX_ELEMENTWISE_FRACTION / (1 - decay)))


def select_averaged_parameters(model: nn.Module, second_moment: SecondMoment) -> set[torch.Tensor]:
    """Returns the parameters that get one second moment each."""
    if second_moment == "element":
        return set()
    return set(model.parameters() if second_moment in ("feature", "tensor") else list_output_parameters(model))


def list_output_parameters(model: nn.Module) -> list[nn.Parameter]:
    """Returns the last parameter with two or more dimensions, and those that follow it."""
    parameters = list(model.parameters())
    weight_indices = [index for index, parameter in enumerate(parameters) if parameter.dim() > 1]
    return parameters[max(weight_indices, default=0) :]


def find_linear_weight(model: nn.Module) -> torch.Tensor | None:
    """Returns the weight of a linear model, whose only matrix belongs to an `nn.Linear`, or None."""
    matrices = {name: parameter for name, parameter in model.named_parameters() if parameter.dim() > 1}
    if len(matrices) != 1:
        return None
    name, weight = matrices.popitem()
    return weight if isinstance(dict(model.named_modules()).get(name.rpartition(".")[0]), nn.Linear) else None


def find_feature_axes(model: nn.Module, second_moment: SecondMoment) -> dict[torch.Tensor, int]:
    """Under "feature", returns the weights that read the data's features, each with its feature axis.

    These weights are the embeddings, and the first matrix if it belongs to an `nn.Linear`.
    """
    first_matrix = next((parameter for parameter in model.parameters() if parameter.dim() > 1), None)
    axes: dict[torch.Tensor, int] = {}
    for module in model.modules() if second_moment == "feature" else ():
        for weight in module.parameters(recurse=False):
            if isinstance(module, nn.Embedding | nn.EmbeddingBag) and weight.dim() == 2:
                axes[weight] = 0
            elif isinstance(module, nn.Linear) and weight is first_matrix:
                axes.setdefault(weight, 1)
    return axes


def average_second_moments(
    optimizer: torch.optim.Optimizer,
    parameters: set[torch.Tensor],
    step_index: int,
    linear_weight: torch.Tensor | None = None,
    feature_axes: Mapping[torch.Tensor, int] | None = None,
    logit_rows: LogitRows | None = None,
) -> None:
    """Replaces the second moment of each of `parameters` by its mean, if due after step `step_index` of a round.

    A rare input feature of `linear_weight` gets its own mean, or the frequent features would set its step. If any other
    weight in `feature_axes` has a rare feature, each of its features gets its own mean. Only `logit_rows`
    share a mean in their layer, and its other rows stay unchanged. RMSprop, Adagrad and Adamax change only the
    rows of a softmax.
    """
    # ADOPT clips its own steps, and its first moment is not in units of the gradient.
    is_adopt = any(base.__name__.lower() == "adopt" for base in type(optimizer).__mro__)
    for group in optimizer.param_groups:
        if not (kind := _describe_moment(optimizer, group)) or step_index % get_averaging_interval(kind[1]) != 0:
            continue
        if parameters and logit_rows and logit_rows.is_pending:
            logit_rows.find_indices(optimizer, kind[0], group)
        if kind[0] != "exp_avg_sq":
            if logit_rows:
                for parameter in set(logit_rows.softmax_parameters).intersection(group["params"]):
                    rows = logit_rows.indices.get(parameter, slice(None))
                    _average_softmax_moment(optimizer.state[parameter], kind[0], rows)
            continue
        for parameter in parameters.intersection(group["params"]):
            state = optimizer.state.get(parameter, {})
            if (second_moment := state.get("exp_avg_sq")) is not None:
                indices = logit_rows.indices.get(parameter) if logit_rows else None
                shared = second_moment if indices is None else second_moment[indices]
                _average_moment(shared, parameter is linear_weight, (feature_axes or {}).get(parameter))
                if indices is not None:
                    second_moment[indices] = shared
                if not is_adopt:
                    _bound_step(state, *map(float, group["betas"][:2]))


def _describe_moment(optimizer: torch.optim.Optimizer, group: dict[str, Any]) -> tuple[str, float] | None:
    """Returns the state's key of the second moment, and its decay per step; None for an optimizer without one."""
    if "betas" in group:
        return "exp_inf" if isinstance(optimizer, torch.optim.Adamax) else "exp_avg_sq", float(group["betas"][1])
    if isinstance(optimizer, torch.optim.RMSprop):
        return "square_avg", float(group["alpha"])
    return ("sum", _ADAGRAD_DECAY) if isinstance(optimizer, torch.optim.Adagrad) else None


def _average_softmax_moment(state: dict[str, Any], name: str, rows: torch.Tensor | slice) -> None:
    """Averages `state[name][rows]`, except for rare input features. If most are rare, as words are, it changes none."""
    if name not in state:  # A frozen bias has no state.
        return
    squared_means = state["grad_avg"][rows].square() if "grad_avg" in state else 0  # Centered RMSprop subtracts them.
    values = state[name][rows] - squared_means
    averages = values.mean()
    if values.dim() > 1:
        # Adamax's maximum does not show how often a feature occurs.
        feature_means = (state["exp_avg"][rows].square() if name == "exp_inf" else values).mean(0)
        limit = _RARE_FEATURE_RATIO * feature_means.mean()
        averages = values.where((feature_means.median() < limit) | (feature_means < limit), averages)
    state[name][rows] = averages + squared_means


def _average_moment(second_moment: torch.Tensor, is_linear: bool, feature_axis: int | None) -> None:
    mean = second_moment.mean()
    if is_linear:
        feature_means = second_moment.mean(0)
        mean = torch.where(feature_means < _RARE_FEATURE_RATIO * mean, feature_means, mean)
    elif feature_axis is not None:
        feature_means = second_moment.mean(1 - feature_axis, keepdim=True)
        mean = torch.where(feature_means.min() < _RARE_FEATURE_RATIO * mean, feature_means, mean)
    second_moment.copy_(mean)


def _bound_step(state: dict[str, Any], first_decay: float, second_decay: float) -> None:
    second_moment = state["exp_avg_sq"]
    if (first_moment := state.get("exp_avg")) is not None and first_moment.shape == second_moment.shape:
        step_count = torch.as_tensor(state.get("step", math.inf), dtype=torch.float32).clamp(min=1)
        floor = first_moment / (MAX_STEP_SIZE * (1 - first_decay**step_count))
        second_moment.clamp_(min=floor.square_().mul_(1 - second_decay**step_count))
