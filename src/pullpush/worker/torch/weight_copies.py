"""Refuses an optimizer that writes its own copy of the weights back, which would undo the synchronization.

Merely having a copy is harmless (ASGD, Prodigy), so the check observes the optimizer's steps instead of its state.
"""

import copy
import warnings
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer

from pullpush.errors import ConfigError
from pullpush.worker.torch.model_checks import sample_values

_PROBE_STEP_COUNT = 24
_MIN_PROBE_SIZE = 16
MAX_UNDONE_FRACTION = 0.05
_MAX_FORGOTTEN_FRACTION = 0.2
_MIN_COSINE = 0.99
WRITE_BACK_CONSEQUENCE = (
    "as Lookahead, schedule-free optimizers and master weights do; that would undo each round's synchronization, so "
    "use a plain optimizer such as SGD or AdamW (the outer step already acts as Lookahead does)"
)


def check_optimizer(optimizer: Optimizer) -> None:
    """Raises ConfigError if the optimizer has no step hooks, or its steps undo an external change of the weights."""
    name = type(optimizer).__name__
    if not type(optimizer).__module__.startswith("torch.optim."):
        try:
            with torch.random.fork_rng(devices=[]), warnings.catch_warnings(action="ignore"):
                undone_fraction = _measure_undone_fraction(_copy_optimizer(optimizer))
                if undone_fraction <= MAX_UNDONE_FRACTION:
                    undone_fraction = _measure_forgotten_fraction(optimizer)
        except Exception:  # A valid optimizer may be impossible to copy, or may need a loss to step.
            undone_fraction = 0.0
        if undone_fraction > MAX_UNDONE_FRACTION:
            raise ConfigError(
                f"optimizer {name} undid {undone_fraction:.0%} of a change of the weights in {_PROBE_STEP_COUNT} "
                f"steps, so it writes its own copy of them back, {WRITE_BACK_CONSEQUENCE}"
            )
    if not isinstance(optimizer, Optimizer) or not hasattr(optimizer, "_optimizer_step_post_hooks"):
        raise ConfigError(
            f"optimizer {name} has no step hooks, so its steps cannot be counted; pass the torch.optim.Optimizer that "
            "it wraps, or call Optimizer.__init__ in its constructor"
        )


def _copy_optimizer(optimizer: Optimizer) -> Any:
    """Copies the optimizer and its parameters. `deepcopy` would drop a subclass's attributes, and keep `step`."""
    duplicate = object.__new__(type(optimizer))
    attributes = {name: value for name, value in vars(optimizer).items() if name != "step"}
    attributes |= {name: type(value)() for name, value in attributes.items() if name.endswith("_hooks")}
    vars(duplicate).update(copy.deepcopy(attributes, {id(optimizer): duplicate}))
    return duplicate


def _measure_undone_fraction(optimizer: Any) -> float:
    """Returns the largest part of a shift that the steps undo, in the shift's direction."""
    samples = _run_probe(optimizer, lambda weights: 0.1 * weights.abs() + 0.1)
    return max(_get_fraction_along(final - shifted, original - shifted) for original, shifted, final in samples)


def _measure_forgotten_fraction(optimizer: Optimizer) -> float:
    """Compares steps with and without a shift, for an optimizer whose own steps hide the direction, such as FTRL."""
    controls = _run_probe(_copy_optimizer(optimizer), torch.zeros_like)
    # Normalizing the weights changes a small shift only a little.
    samples = _run_probe(_copy_optimizer(optimizer), lambda weights: 0.1 * weights.abs().mean())
    largest = 0.0
    for (original, shifted, final), (*_, control) in zip(samples, controls, strict=True):
        is_usable = (shifted != original) & (control != 0)  # Pruning forgets the shift of a weight that it zeroes.
        if is_usable.sum() >= _MIN_PROBE_SIZE:
            fractions = 1 - (final - control)[is_usable] / (shifted - original)[is_usable]
            largest = max(largest, float(fractions.quantile(0.25)))  # A clamp undoes up to half of the shifts.
    return largest if largest > _MAX_FORGOTTEN_FRACTION else 0.0


def _run_probe(optimizer: Any, compute_shift: Callable[[Tensor], Tensor]) -> list[tuple[Tensor, Tensor, Tensor]]:
    """Shifts some weights between steps at a negligible rate. Returns their original, shifted and final samples."""
    torch.default_generator.manual_seed(0)
    for group in optimizer.param_groups:
        if group.get("lr"):
            group["lr"] = 1e-8
        if group.get("weight_decay"):
            group["weight_decay"] = 0.0
        for parameter in group["params"]:
            parameter.grad = None
    parameters = _select_parameters(optimizer)
    generator = torch.Generator().manual_seed(0)

    def draw_values(parameter: Tensor) -> Tensor:
        return torch.randn(parameter.shape, generator=generator).to(parameter)

    def take_step() -> None:
        for parameter in parameters:
            parameter.grad = draw_values(parameter)
        optimizer.step()

    if callable(getattr(optimizer, "train", None)):  # Schedule-free optimizers step only in training mode.
        optimizer.train()
    take_step()
    original_values = [sample_values(parameter) for parameter in parameters]
    for parameter in parameters:
        parameter.data += draw_values(parameter).sign() * compute_shift(parameter.data)
    shifted_values = [sample_values(parameter) for parameter in parameters]
    for _ in range(_PROBE_STEP_COUNT):
        take_step()
    return list(zip(original_values, shifted_values, map(sample_values, parameters), strict=True))


def _select_parameters(optimizer: Optimizer) -> list[Tensor]:
    """Returns a small parameter of each kind that an optimizer may treat differently, so that a step is cheap."""
    selected: dict[object, Tensor] = {}
    for index, group in enumerate(optimizer.param_groups):
        # The smallest parameter with at least _MIN_PROBE_SIZE elements sorts first.
        candidates = sorted(group["params"], key=lambda tensor: (tensor.numel() < _MIN_PROBE_SIZE, tensor.numel()))
        for parameter in candidates:
            if parameter.requires_grad and parameter.numel() > 0:
                selected.setdefault((index, parameter.dtype, parameter.ndim), parameter)
    return list(selected.values())


def _get_fraction_along(change: Tensor, path: Tensor) -> float:
    """Returns the fraction of `path` that `change` covers, or 0 if it has another direction, as a step has."""
    is_parallel = change @ path > _MIN_COSINE * change.norm() * path.norm()
    return float(change.norm() / path.norm()) if is_parallel else 0.0
