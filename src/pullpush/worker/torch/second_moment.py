"""Gives Adam one second moment per tensor, as Adam-mini does (Zhang et al., 2024, arXiv:2406.16793).

With one per element, Adam scales a small gradient up to a full step. The small gradients of the many workers that lack
a class then outweigh the large gradients of the few that hold it. journal/adam.md has the measurements.
"""

import math
from collections.abc import Mapping
from typing import Any

import torch
from torch import nn

from pullpush.algorithm.settings import SecondMoment

_MAX_ELEMENTWISE_FRACTION = 0.032
"""The part of a second moment that may come from an element's own gradients before it is averaged again."""
MAX_STEP_SIZE = 3.0
"""In learning rates, about Adam's own bound. The mean alone would let a rarely used row take steps of 90."""
_RARE_FEATURE_RATIO = 0.3
"""A feature is rare if its mean second moment is below this part of the tensor's."""


def get_averaging_interval(decay: float) -> int:
    """Returns the number of steps between averages, for a second moment that decays by `decay` per step."""
    return max(1, round(_MAX_ELEMENTWISE_FRACTION / (1 - decay)))


def select_averaged_parameters(model: nn.Module, second_moment: SecondMoment) -> set[torch.Tensor]:
    """Returns the parameters that get one second moment each.

    The output layer is taken to be the last parameter with two or more dimensions, and those that follow it.
    """
    if second_moment == "element":
        return set()
    parameters = list(model.parameters())
    if second_moment in ("feature", "tensor"):
        return set(parameters)
    weight_indices = [index for index, parameter in enumerate(parameters) if parameter.dim() > 1]
    return set(parameters[max(weight_indices, default=0) :])


def find_feature_axes(model: nn.Module, second_moment: SecondMoment) -> dict[torch.Tensor, int]:
    """Returns the weights that read the data's features, each with the axis that indexes those.

    Under "feature" they are the embeddings, and the first matrix if it is that of an `nn.Linear`. Otherwise that matrix
    counts only in a linear model, which has no other.
    """
    matrices = [parameter for parameter in model.parameters() if parameter.dim() > 1]
    axes: dict[torch.Tensor, int] = {}
    for module in model.modules():
        weight = dict(module.named_parameters(recurse=False)).get("weight")
        if weight is None or not matrices:
            continue
        if isinstance(module, nn.Embedding | nn.EmbeddingBag) and second_moment == "feature":
            axes[weight] = 0
        elif isinstance(module, nn.Linear) and weight is matrices[0]:
            axes.setdefault(weight, 1)
    return axes if second_moment == "feature" or len(matrices) == 1 else {}


def average_second_moments(
    optimizer: torch.optim.Optimizer,
    parameters: set[torch.Tensor],
    step_index: int,
    feature_axes: Mapping[torch.Tensor, int] | None = None,
) -> None:
    """Replaces the second moment of each of `parameters` by its mean, if due after step `step_index` of a round.

    A rare feature of a weight in `feature_axes` gets its own mean, or the frequent features would set its step.
    """
    # ADOPT clips its own steps, and its first moment is not in units of the gradient.
    is_adopt = any(base.__name__.lower() == "adopt" for base in type(optimizer).__mro__)
    for group in optimizer.param_groups:
        if "betas" not in group or step_index % get_averaging_interval(float(group["betas"][1])) != 0:
            continue
        for parameter in parameters.intersection(group["params"]):
            state = optimizer.state.get(parameter, {})
            if (second_moment := state.get("exp_avg_sq")) is not None:
                _average_moment(second_moment, (feature_axes or {}).get(parameter))
                if not is_adopt:
                    _bound_step(state, *map(float, group["betas"][:2]))


def _average_moment(second_moment: torch.Tensor, feature_axis: int | None) -> None:
    mean = second_moment.mean()
    if feature_axis is not None:
        feature_means = second_moment.mean(1 - feature_axis, keepdim=True)
        mean = torch.where(feature_means < _RARE_FEATURE_RATIO * mean, feature_means, mean)
    second_moment.copy_(mean)


def _bound_step(state: dict[str, Any], first_decay: float, second_decay: float) -> None:
    second_moment = state["exp_avg_sq"]
    if (first_moment := state.get("exp_avg")) is not None and first_moment.shape == second_moment.shape:
        step_count = torch.as_tensor(state.get("step", math.inf), dtype=torch.float32).clamp(min=1)
        floor = first_moment / (MAX_STEP_SIZE * (1 - first_decay**step_count))
        second_moment.clamp_(min=floor.square_().mul_(1 - second_decay**step_count))
