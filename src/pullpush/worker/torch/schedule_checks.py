"""Validates a script's schedulers before the worker joins, and selects the unit that a scheduler counts."""

from collections.abc import Callable
from typing import Literal

import torch
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from pullpush.errors import ConfigError
from pullpush.worker.torch.instances import find_instances
from pullpush.worker.torch.schedule_fit import find_late_decay, find_mismatch, is_sized_for
from pullpush.worker.torch.tensors import list_optimizer_parameters

Scheduler = LRScheduler | Callable[[int], float]
SchedulerUnit = Literal["round", "step"]

_PLATEAU_MESSAGE = "ReduceLROnPlateau follows a local metric, so workers would disagree; use a fixed schedule"
_SIZE_ADVICE = (
    "size the scheduler from pullpush.load_worker_config().run, or, if this is intended, pass a function as scheduler="
)


def check_scheduler(optimizer: torch.optim.Optimizer, scheduler: Scheduler | None, unit: SchedulerUnit | None) -> None:
    """Raises ConfigError unless the scheduler can follow the committed round."""
    if unit not in (None, "round", "step"):
        raise ConfigError(f'scheduler_unit = {unit!r}; use "round" or "step"')
    if scheduler is None:
        if any("initial_lr" in group for group in optimizer.param_groups):
            raise ConfigError("the optimizer has a scheduler; pass it as scheduler=, or a restarted worker repeats it")
    elif isinstance(scheduler, ReduceLROnPlateau):
        raise ConfigError(_PLATEAU_MESSAGE)
    elif not callable(scheduler) and not isinstance(scheduler, LRScheduler):
        raise ConfigError(f"scheduler is a {type(scheduler).__name__}; pass an LRScheduler or a function of the round")
    elif getattr(scheduler, "optimizer", optimizer) is not optimizer:
        raise ConfigError("scheduler belongs to another optimizer than the one passed to Worker")


def check_other_schedulers(model: torch.nn.Module, optimizer: torch.optim.Optimizer) -> None:
    """Raises ConfigError for a scheduler that the worker cannot position, and that would first act in mid-run."""
    optimizer_ids = _get_parameter_ids(optimizer)
    trainable_ids = {id(parameter) for parameter in model.parameters() if parameter.requires_grad}
    for scheduler in find_instances(LRScheduler):
        other_optimizer = getattr(scheduler, "optimizer", None)
        if not other_optimizer:
            continue
        if other_optimizer is optimizer and isinstance(scheduler, ReduceLROnPlateau):
            raise ConfigError(_PLATEAU_MESSAGE)
        other_ids = _get_parameter_ids(other_optimizer)
        if other_ids & trainable_ids and other_ids.isdisjoint(optimizer_ids):
            raise ConfigError(
                f"a second optimizer ({type(other_optimizer).__name__}) trains a part of the model with its own "
                f"{type(scheduler).__name__}, which a restarted worker would repeat; use one optimizer with parameter "
                "groups"
            )


def _get_parameter_ids(optimizer: torch.optim.Optimizer) -> set[int]:
    return {id(parameter) for parameter in list_optimizer_parameters(optimizer)}


def select_unit(
    scheduler: Scheduler | None, unit: SchedulerUnit | None, rounds: int, local_steps: int
) -> SchedulerUnit | None:
    """Returns the unit, or None if the loop's calls select it. Raises ConfigError if no possible unit fits the run."""
    if not isinstance(scheduler, LRScheduler):
        return unit or "round"
    if unit is None and is_sized_for(scheduler, rounds * local_steps):
        return "step"
    if unit:
        check_fit(scheduler, unit, rounds, local_steps, is_explicit=True)
    elif (mismatch := find_mismatch(scheduler, rounds)) and find_mismatch(scheduler, rounds * local_steps):
        raise ConfigError(
            f"{mismatch}, but the run has {rounds:,} rounds and {rounds * local_steps:,} steps; {_SIZE_ADVICE}"
        )
    return unit


def check_fit(
    scheduler: LRScheduler, unit: SchedulerUnit, rounds: int, local_steps: int, *, is_explicit: bool = False
) -> None:
    """Raises ConfigError unless the scheduler is sized for the run when it counts `unit`."""
    run_length = rounds * local_steps if unit == "step" else rounds
    if mismatch := find_mismatch(scheduler, run_length):
        raise ConfigError(f"{mismatch}, but the run has {run_length:,} {unit}s; {_SIZE_ADVICE}")
    # A slow decay in rounds looks the same, so the script's own unit decides.
    if unit == "round" and not is_explicit and (late_decay := find_late_decay(scheduler, rounds, local_steps)):
        raise ConfigError(f'{late_decay}, but the run has {rounds:,} rounds; pass scheduler_unit="step" or "round"')
