"""Validates a script's schedulers before the worker joins, and selects the unit that a scheduler counts."""

from collections.abc import Callable

import torch
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from pullpush.errors import ConfigError
from pullpush.worker.integrations.timm import is_timm_scheduler
from pullpush.worker.torch.instances import find_instances
from pullpush.worker.torch.optimizer_group import list_members
from pullpush.worker.torch.run_length import RunLength, SchedulerUnit
from pullpush.worker.torch.schedule_fit import find_late_decay, find_mismatch, is_sized_for
from pullpush.worker.torch.tensors import list_optimizer_parameters

Scheduler = LRScheduler | Callable[[int], float]

_PLATEAU_MESSAGE = "ReduceLROnPlateau follows a local metric, so workers would disagree; use a fixed schedule"
_SIZE_ADVICE = (
    "size the scheduler from pullpush.load_worker_config().run, or state what it counts with scheduler_unit= or "
    "epochs=, or, if this is intended, pass a function as scheduler="
)


def check_scheduler(optimizer: torch.optim.Optimizer, scheduler: Scheduler | None, unit: SchedulerUnit | None) -> None:
    """Raises ConfigError unless the scheduler can follow the committed round."""
    if unit not in (None, "round", "step", "epoch"):
        raise ConfigError(f'scheduler_unit = {unit!r}; use "round" or "step", or "epoch" with epochs=')
    if scheduler is None:
        if any("initial_lr" in group for group in optimizer.param_groups):
            raise ConfigError("the optimizer has a scheduler; pass it as scheduler=, or a restarted worker repeats it")
    elif isinstance(scheduler, ReduceLROnPlateau):
        raise ConfigError(_PLATEAU_MESSAGE)
    elif not (callable(scheduler) or isinstance(scheduler, LRScheduler) or is_timm_scheduler(scheduler)):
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
        if other_optimizer in list_members(optimizer) and isinstance(scheduler, ReduceLROnPlateau):
            raise ConfigError(_PLATEAU_MESSAGE)
        other_ids = _get_parameter_ids(other_optimizer)
        if other_ids & trainable_ids and other_ids.isdisjoint(optimizer_ids):
            raise ConfigError(
                f"a second optimizer ({type(other_optimizer).__name__}) trains a part of the model with its own "
                f"{type(scheduler).__name__}, which a restarted worker would repeat; pass lists of both, as in "
                "Worker(model, [first, second], scheduler=[first_scheduler, second_scheduler])"
            )


def _get_parameter_ids(optimizer: torch.optim.Optimizer) -> set[int]:
    return {id(parameter) for parameter in list_optimizer_parameters(optimizer)}


def select_unit(scheduler: Scheduler | None, unit: SchedulerUnit | None, length: RunLength) -> SchedulerUnit | None:
    """Returns the unit, or None if the loop's calls select it. Raises ConfigError if no possible unit fits the run."""
    if unit == "epoch" and not length.epochs:
        raise ConfigError('scheduler_unit = "epoch" needs the number of epochs; pass epochs=')
    if not isinstance(scheduler, LRScheduler):
        return unit or length.coarse_unit
    coarse_count, step_count = length.count(None), length.count("step")
    if unit is None and is_sized_for(scheduler, step_count):
        return "step"
    if unit:
        check_fit(scheduler, unit, length, is_explicit=True)
    elif (mismatch := find_mismatch(scheduler, coarse_count)) and (other := find_mismatch(scheduler, step_count)):
        mismatch += "" if other == mismatch else f" (if it counts steps, {other})"
        raise ConfigError(
            f"{mismatch}, but the run has {coarse_count:,} {length.coarse_unit}s and {step_count:,} steps; "
            f"{_SIZE_ADVICE}"
        )
    return unit


def check_fit(scheduler: LRScheduler, unit: SchedulerUnit, length: RunLength, *, is_explicit: bool = False) -> None:
    """Raises ConfigError unless the scheduler is sized for the run when it counts `unit`."""
    count = length.count(unit)
    if mismatch := find_mismatch(scheduler, count):
        raise ConfigError(f"{mismatch}, but the run has {count:,} {unit}s; {_SIZE_ADVICE}")
    # A slow decay in rounds looks like a decay in steps, so an explicit unit skips this check.
    steps_per_unit = max(length.count("step") // count, 1)
    if unit != "step" and not is_explicit and (late_decay := find_late_decay(scheduler, count, steps_per_unit)):
        raise ConfigError(f'{late_decay}, but the run has {count:,} {unit}s; pass scheduler_unit="step" or "{unit}"')
