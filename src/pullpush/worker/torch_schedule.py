"""Makes the learning rate a function of the committed round, so that joiners and partial workers agree."""

import copy
import warnings
from collections.abc import Callable
from typing import Any, Literal

import torch
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from pullpush.errors import ConfigError

Scheduler = LRScheduler | Callable[[int], float]
SchedulerUnit = Literal["round", "step"]

_MAX_IRREGULAR_STEP_COUNT = 8


def check_scheduler(optimizer: torch.optim.Optimizer, scheduler: Scheduler | None, unit: SchedulerUnit | None) -> None:
    """Raises ConfigError unless the scheduler can follow the committed round."""
    if unit not in (None, "round", "step"):
        raise ConfigError(f'scheduler_unit = {unit!r}; use "round" or "step"')
    if scheduler is None:
        if any("initial_lr" in group for group in optimizer.param_groups):
            raise ConfigError("the optimizer has a scheduler; pass it as scheduler=, or a restarted worker repeats it")
    elif isinstance(scheduler, ReduceLROnPlateau):
        raise ConfigError("ReduceLROnPlateau follows a local metric, so workers would disagree; use a fixed schedule")
    elif not callable(scheduler) and not isinstance(scheduler, LRScheduler):
        raise ConfigError(f"scheduler is a {type(scheduler).__name__}; pass an LRScheduler or a function of the round")
    elif getattr(scheduler, "optimizer", optimizer) is not optimizer:
        raise ConfigError("scheduler belongs to another optimizer than the one passed to Worker")


class Schedule:
    """Positions a scheduler at `schedule_round`, or at `schedule_round * local_steps + step_count`.

    Until `close`, the loop's own `scheduler.step()` calls are only counted. Without an explicit unit they select it:
    one call per optimizer step means steps, and no call means rounds. Any other pattern raises ConfigError.
    """

    def __init__(
        self,
        optimizer: torch.optim.Optimizer,
        scheduler: Scheduler | None,
        unit: SchedulerUnit | None,
        rounds: int,
        local_steps: int,
    ) -> None:
        self._optimizer, self._scheduler, self._local_steps = optimizer, scheduler, local_steps
        self._scheduler_class: Any = type(scheduler)
        length = getattr(scheduler, "total_steps", getattr(scheduler, "T_max", None))
        self._unit = unit or ("step" if length == rounds * local_steps else None)
        self._is_inferred = self._unit is None and isinstance(scheduler, LRScheduler)
        self._position = self._round_position = self._call_count = self._irregular_count = 0
        self._round_state: Any = None
        if isinstance(scheduler, LRScheduler):
            # An instance attribute would end up in the scheduler's state dict, so `step` is replaced in a subclass.
            scheduler.__class__ = type(type(scheduler).__name__, (type(scheduler),), {"step": self._count_call})

    def close(self) -> None:
        """Gives `step` back to the scheduler."""
        if isinstance(self._scheduler, LRScheduler):
            self._scheduler.__class__ = self._scheduler_class

    def begin_round(self, schedule_round: int) -> None:
        """Sets the rates for the first step of a round, which may be the current round again."""
        position = schedule_round * (self._local_steps if self._unit == "step" else 1)
        if not isinstance(self._scheduler, LRScheduler):
            self._advance(position)
            return
        if position < self._position:
            scheduler_state, group_options = self._round_state
            self._scheduler.load_state_dict(scheduler_state)
            for group, options in zip(self._optimizer.param_groups, group_options, strict=True):
                group.update(options)
            self._position = self._round_position
        with warnings.catch_warnings():
            warnings.filterwarnings("ignore", "Detected call of `lr_scheduler.step")
            self._advance(position)
        group_options = [
            {key: group[key] for key in group.keys() - {"params"}} for group in self._optimizer.param_groups
        ]
        self._round_state = copy.deepcopy((self._scheduler.state_dict(), group_options))
        self._round_position = position

    def infer_unit(self) -> bool:
        """Call once per optimizer step, before the next batch. Returns True when the unit changes to steps."""
        call_count, self._call_count = self._call_count, 0
        if not self._is_inferred:
            return False
        if self._unit is None:
            self._unit = "step" if call_count else "round"
            return self._unit == "step"
        # A gradient scaler that skips steps causes extra calls, but not for many steps in a row.
        self._irregular_count = 0 if call_count == 1 else self._irregular_count + 1
        if call_count if self._unit == "round" else self._irregular_count >= _MAX_IRREGULAR_STEP_COUNT:
            raise ConfigError(
                "the loop calls scheduler.step(), but not once per optimizer step; size the scheduler in rounds or in "
                'optimizer steps, and pass scheduler_unit="round" or scheduler_unit="step" to Worker'
            )
        return False

    def begin_step(self, schedule_round: int, step_count: int) -> None:
        """Sets the rates for the step that follows `step_count` steps of the current round."""
        if self._unit == "step":
            self._advance(schedule_round * self._local_steps + step_count)

    def _count_call(self, *arguments: object, **options: object) -> None:
        self._call_count += 1

    def _advance(self, position: int) -> None:
        if isinstance(self._scheduler, LRScheduler):
            for _ in range(self._position, position):
                self._scheduler_class.step(self._scheduler)
        elif self._scheduler is not None:
            factor = self._scheduler(position)
            for group in self._optimizer.param_groups:
                group["lr"] = group.setdefault("initial_lr", group["lr"]) * factor
        self._position = position
