"""Converts timm's schedulers, which are functions of a position that the loop passes, to torch schedulers."""

import functools
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from torch.optim.lr_scheduler import LambdaLR, ReduceLROnPlateau

from pullpush.errors import ConfigError

_MAX_LENGTH_RATIO = 1.5
"""The largest ratio between the schedule's and the run's length, as for torch's schedulers. A shorter cycle leaves room
for timm's cool-down.
"""


def is_timm_scheduler(scheduler: object) -> bool:
    """Returns whether `scheduler` is one of timm's."""
    module = sys.modules.get("timm.scheduler.scheduler")
    return module is not None and isinstance(scheduler, module.Scheduler)


@contextmanager
def convert_scheduler(scheduler: Any, run_length: int, unit: str) -> Iterator[LambdaLR]:
    """Yields a torch scheduler with the same rates. Meanwhile the loop's `step` and `step_update` have no effect."""
    _check_scheduler(scheduler, run_length, unit)
    scheduler_class = type(scheduler)
    set_position = scheduler_class.step if scheduler.t_in_epochs else scheduler_class.step_update

    @functools.lru_cache(maxsize=1)
    def compute_factors(position: int) -> list[float]:
        groups = scheduler.optimizer.param_groups
        rates = [group["lr"] for group in groups]
        set_position(scheduler, position)
        factors = [group["lr"] / (group["initial_lr"] or 1) for group in groups]
        for group, rate in zip(groups, rates, strict=True):
            group["lr"] = rate
        return factors

    def create_function(index: int) -> Callable[[int], float]:
        return lambda position: compute_factors(position)[index]

    converted = LambdaLR(scheduler.optimizer, list(map(create_function, range(len(scheduler.optimizer.param_groups)))))
    # An instance attribute would end up in the scheduler's state dict, so the methods are replaced in a subclass.
    methods = dict.fromkeys(("step", "step_update"), lambda *arguments, **options: None)
    scheduler.__class__ = type(scheduler_class.__name__, (scheduler_class,), methods)
    try:
        yield converted
    finally:
        scheduler.__class__ = scheduler_class


def _check_scheduler(scheduler: Any, run_length: int, unit: str) -> None:
    name = type(scheduler).__name__
    if isinstance(getattr(scheduler, "lr_scheduler", None), ReduceLROnPlateau):
        raise ConfigError(f"{name} follows a local metric, so workers would disagree; use a fixed schedule")
    if scheduler.param_group_field != "lr":
        raise ConfigError(f"{name} schedules {scheduler.param_group_field!r}; only the learning rate is supported")
    if getattr(scheduler, "cycle_limit", None) == 1:
        length = scheduler.get_cycle_length()
        if not run_length / _MAX_LENGTH_RATIO <= length <= run_length * _MAX_LENGTH_RATIO:
            raise ConfigError(
                f"{name} decays over {length:,} {unit}s, but the run has {run_length:,}; pass its number of epochs as "
                "Worker(epochs=...), or size it from pullpush.load_worker_config().run"
            )
