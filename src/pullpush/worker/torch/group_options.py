"""Reads and assigns the options of an optimizer's parameter groups that a schedule can change."""

from typing import Any

import torch

from pullpush.worker.torch.tensors import get_learning_rate

RATE_NAME = "learning rate"


def read_rates(optimizer: torch.optim.Optimizer) -> list[float]:
    """Returns each group's learning rate."""
    return [get_learning_rate(group) for group in optimizer.param_groups]


def assign_rates(optimizer: torch.optim.Optimizer, rates: list[Any]) -> None:
    """Sets the learning rates of the first groups."""
    for group, rate in zip(optimizer.param_groups, rates, strict=False):
        assign_options(group, {RATE_NAME: rate})


def assign_options(group: dict[str, Any], options: dict[str, float]) -> None:
    """Sets `options`, whose names are those of `read_options`, in `group`."""
    for name, value in options.items():
        if name.startswith("betas"):
            group["betas"] = tuple(options.get(f"betas[{index}]", beta) for index, beta in enumerate(group["betas"]))
        elif name != RATE_NAME:
            group[name] = value
        elif isinstance(group["lr"], torch.Tensor):
            group["lr"].fill_(value)
        else:
            group["lr"] = value


def read_options(group: dict[str, Any]) -> dict[str, float]:
    """Returns the options that scripts schedule. Some optimizers keep their own state under other keys."""
    values = {name: group.get(name) for name in ("momentum", "weight_decay")}
    values |= {f"betas[{index}]": beta for index, beta in enumerate(group.get("betas") or ())}
    numbers = {name: float(value) for name, value in values.items() if isinstance(value, int | float)}
    return {RATE_NAME: get_learning_rate(group)} | numbers
