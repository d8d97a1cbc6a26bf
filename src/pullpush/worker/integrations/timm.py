"""Converts timm's schedulers, which are functions of a position that the loop passes, to torch schedulers."""

import functools
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from torch.optim.lr_scheduler import LambdaLR, ReduceLROnPlateau

from pullpush.errors import ConfigError
from pullpush.worker.torch.instances import find_instances
from pullpush.worker.torch.schedule_checks import SchedulerUnit
from pullpush.worker.torch.schedule_fit import SizedLambdaLR

_SCHEDULER_MODULE = "timm.scheduler.scheduler"


def find_schedulers() -> list[Any]:
    """Returns all of timm's schedulers that the script has created."""
    module = sys.modules.get(_SCHEDULER_MODULE)
    return find_instances(module.Scheduler) if module else []


def is_timm_scheduler(scheduler: object) -> bool:
    """Returns whether `scheduler` is one of timm's."""
    module = sys.modules.get(_SCHEDULER_MODULE)
    return module is not None and isinstance(scheduler, module.Scheduler)


def get_unit(scheduler: Any) -> SchedulerUnit:
    """A scheduler that counts epochs counts rounds instead, because epochs differ between shards."""
    return "round" if scheduler.t_in_epochs else "step"


@contextmanager
def convert_scheduler(scheduler: Any) -> Iterator[LambdaLR]:
    """Yields a torch scheduler with the same rates. Meanwhile the loop's `step` and `step_update` have no effect."""
    scheduler_class = type(scheduler)
    if isinstance(getattr(scheduler, "lr_scheduler", None), ReduceLROnPlateau):
        raise ConfigError(f"{scheduler_class.__name__} follows a local metric, so workers would disagree")
    if scheduler.param_group_field != "lr":
        raise ConfigError(
            f"{scheduler_class.__name__} schedules {scheduler.param_group_field!r}, not the learning rate; compute "
            "that from worker.global_step"
        )
    group_count = len(scheduler.optimizer.param_groups)
    set_position = scheduler_class.step if scheduler.t_in_epochs else scheduler_class.step_update

    @functools.lru_cache(maxsize=1)
    def compute_factors(position: int) -> list[float]:
        groups = scheduler.optimizer.param_groups[:group_count]
        rates = [group["lr"] for group in groups]
        set_position(scheduler, position)
        factors = [group["lr"] / (group["initial_lr"] or 1) for group in groups]
        for group, rate in zip(groups, rates, strict=True):
            group["lr"] = rate
        return factors

    def create_function(index: int) -> Callable[[int], float]:
        return lambda position: compute_factors(position)[index]

    functions = [create_function(index) for index in range(group_count)]
    if getattr(scheduler, "cycle_limit", None) == 1:
        converted: LambdaLR = SizedLambdaLR(scheduler.optimizer, functions, scheduler.get_cycle_length())
    else:
        converted = LambdaLR(scheduler.optimizer, functions)
    # An instance attribute would end up in the scheduler's state dict, so the methods are replaced in a subclass.
    methods = dict.fromkeys(("step", "step_update"), lambda *arguments, **options: None)
    scheduler.__class__ = type(scheduler_class.__name__, (scheduler_class,), methods)
    try:
        yield converted
    finally:
        scheduler.__class__ = scheduler_class
