"""Makes the learning rate a function of the committed round, so that joiners and partial workers agree."""

import copy
import math
import warnings
from collections.abc import Callable
from typing import Any

import torch
from torch.optim.lr_scheduler import ChainedScheduler, LambdaLR, LRScheduler

from pullpush.errors import ConfigError
from pullpush.worker.torch.schedule_checks import Scheduler, SchedulerUnit, check_fit, check_scheduler, select_unit
from pullpush.worker.torch.schedule_digest import compute_digest, describe_schedule
from pullpush.worker.torch.schedule_fit import MIN_RATE
from pullpush.worker.torch.tensors import get_learning_rate, read_number

_MAX_IRREGULAR_STEP_COUNT = 8
_RATE_NAME = "learning rate"
_UNIT_ADVICE = 'size the scheduler in rounds or in optimizer steps, and pass scheduler_unit="round" or "step" to Worker'


class Schedule:
    """Positions a scheduler at `schedule_round`, or at `schedule_round * local_steps + step_count`.

    Until `close`, the loop's own `scheduler.step()` calls are only counted. Without an explicit unit they select it:
    one call per optimizer step means steps, and no call means rounds. Any other pattern raises ConfigError, as does a
    scheduler that does not fit the run or is more than a round ahead of it, and a rate, a momentum or a weight
    decay that the loop assigns, unless `may_assign_options`. A step is `calls_per_step` positions.
    """

    def __init__(
        self,
        optimizer: torch.optim.Optimizer,
        scheduler: Scheduler | None,
        unit: SchedulerUnit | None,
        rounds: int,
        local_steps: int,
        calls_per_step: int = 1,
    ) -> None:
        local_steps *= calls_per_step
        self._calls_per_step = calls_per_step
        self._unit = select_unit(scheduler, unit, rounds, local_steps)
        if not isinstance(scheduler, LRScheduler):
            scheduler = _create_scheduler(optimizer, scheduler)
        self._optimizer = optimizer
        self._scheduler = scheduler
        self._rounds = rounds
        self._local_steps = local_steps
        self._is_inferred = self._unit is None
        self._position = 0
        self._round_position = 0
        self._schedule_round = 0
        self._call_count = 0
        self._irregular_step_count = 0
        self._round_state: Any = None
        self._options: list[dict[str, float]] = []
        self._initial_group_count = len(optimizer.param_groups)
        self._description: list[float] | None = None
        self._has_assigned_options = False
        self.may_assign_options = False
        """Whether the loop has read the run's step count, from which it may compute options."""
        self._scheduler_class: Any = type(scheduler)
        if scheduler:
            # An instance attribute would end up in the scheduler's state dict, so `step` is replaced in a subclass.
            base_class = self._scheduler_class
            scheduler.__class__ = type(base_class.__name__, (base_class,), {"step": self._count_call})

    def close(self) -> None:
        """Restores the scheduler's own `step` method."""
        if self._scheduler:
            self._scheduler.__class__ = self._scheduler_class

    def begin_round(self, schedule_round: int) -> None:
        """Sets the rates for the first step of a round, which may be the current round again."""
        if not self._scheduler:
            check_scheduler(self._optimizer, None, None)  # The script may have created one after the Worker.
            self._record_options()
            return
        if self._round_state is None:  # The script may have loaded a checkpoint, before or after creating the Worker.
            self._position = _get_position(self._scheduler)
        self._schedule_round = schedule_round
        position = schedule_round * self._get_round_length()
        if position < self._position and self._round_state:
            self._restore_round_state(self._scheduler)
        self._check_position()
        with warnings.catch_warnings():
            warnings.filterwarnings("ignore", "Detected call of `lr_scheduler.step")
            self._advance_scheduler(position)
        self._save_round_state(self._scheduler)
        self._record_options()

    def check_options(self) -> None:
        """Call after each batch. Raises ConfigError if the loop has assigned an option that it may not assign."""
        # The loop may add a group, whose options are recorded at the next step.
        for index, (expected, group) in enumerate(zip(self._options, self._optimizer.param_groups, strict=False)):
            for name, actual in _read_options(group).items():
                if actual == expected.get(name, actual):
                    continue
                if not self.may_assign_options or (name == _RATE_NAME and self._scheduler):
                    raise ConfigError(
                        f"the loop or a second scheduler changed the {name} of group {index} from {expected[name]:g} "
                        f"to {actual:g}, so a worker that restarts or stops early would differ from the others; "
                        "compute it from worker.global_step, or leave it to the scheduler that is passed to Worker"
                    )
                self._has_assigned_options = True

    def compute_digest(self) -> str:
        """Call after a round's first step. Returns a text that is equal on all workers with the same schedule.

        Rates are relative to the initial rate, which may depend on a worker's batch size. The text is empty if there
        is no schedule, and while a scheduler from a checkpoint is ahead of the round.
        """
        values = []
        if self._scheduler and self._position == self._schedule_round * self._get_round_length():
            if self._description is None:
                self._description = describe_schedule(self._scheduler, self._rounds * self._get_round_length())
            values += self._description
        elif self._scheduler or not self._has_assigned_options:
            return ""
        for group in self._optimizer.param_groups[: self._initial_group_count]:
            options = _read_options(group)
            initial_rate = read_number(group.get("initial_lr") or get_learning_rate(self._optimizer.defaults))
            values.append(options.pop(_RATE_NAME) / (initial_rate or 1))
            if not self._scheduler:
                values += options.values()
        return compute_digest(values)

    def infer_unit(self, batch_step_count: int = 1) -> bool:
        """Call after each batch that had optimizer steps. Returns True when the unit changes to steps."""
        call_count = self._call_count
        self._call_count = 0
        if not self._is_inferred:
            return False
        if self._unit is None:
            self._unit = "step" if call_count > 0 else "round"
            assert self._scheduler is not None
            check_fit(self._scheduler, self._unit, self._rounds, self._local_steps)
            self._check_position()
            return self._unit == "step"
        if call_count == batch_step_count * self._calls_per_step:
            self._irregular_step_count = 0
        else:
            self._irregular_step_count += 1
        if self._unit == "round":
            is_inconsistent = call_count > 0
        else:
            # A gradient scaler that skips steps causes extra calls, but not for many steps in a row.
            is_inconsistent = self._irregular_step_count >= _MAX_IRREGULAR_STEP_COUNT
        if is_inconsistent:
            raise ConfigError(f"the loop calls scheduler.step(), but not once per optimizer step; {_UNIT_ADVICE}")
        return False

    def begin_step(self, step_count: int) -> None:
        """Sets the rates for the step that follows `step_count` steps of the current round."""
        if self._scheduler and self._unit == "step":
            self._advance_scheduler(self._schedule_round * self._local_steps + step_count * self._calls_per_step)
        self._record_options()

    def _save_round_state(self, scheduler: LRScheduler) -> None:
        """Saves the state at the start of a round, because a scheduler cannot step back when that round is repeated."""
        group_options = []
        for group in self._optimizer.param_groups:
            group_options.append({key: value for key, value in group.items() if key != "params"})
        self._round_state = copy.deepcopy((scheduler.state_dict(), group_options))
        self._round_position = self._position

    def _restore_round_state(self, scheduler: LRScheduler) -> None:
        scheduler_state, group_options = self._round_state
        scheduler.load_state_dict(scheduler_state)
        for group, options in zip(self._optimizer.param_groups, group_options, strict=True):
            group.update(options)
        self._position = self._round_position

    def _record_options(self) -> None:
        self._options = list(map(_read_options, self._optimizer.param_groups))
        for index, options in enumerate(self._options):
            rate = options[_RATE_NAME]
            if not MIN_RATE <= rate < math.inf:
                raise ConfigError(
                    f"the learning rate of group {index} is {rate:g} after {self._position:,} {self._unit or 'round'}s "
                    f"of the schedule; the run has {self._rounds:,} rounds of {self._local_steps:,} steps"
                )

    def _get_round_length(self) -> int:
        return self._local_steps if self._unit == "step" else 1

    def _check_position(self) -> None:
        if self._unit is None:
            return
        round_length = self._get_round_length()
        if self._position > (self._schedule_round + 1) * round_length:
            raise ConfigError(
                f"the scheduler has already counted {self._position:,} {self._unit}s, but the run has completed "
                f"{self._schedule_round * round_length:,}; pass a new scheduler, which the worker positions"
            )

    def _count_call(self, *arguments: object, **options: object) -> None:
        if (arguments or options) and self._is_inferred:
            raise ConfigError(
                f"the loop calls scheduler.step() with an argument, whose unit is unknown; {_UNIT_ADVICE}"
            )
        self._call_count += 1

    def _advance_scheduler(self, position: int) -> None:
        while self._position < position:
            self._scheduler_class.step(self._scheduler)
            self._position += 1


def _read_options(group: dict[str, Any]) -> dict[str, float]:
    """Returns the options that scripts schedule. Some optimizers keep their own state under other keys."""
    options = {_RATE_NAME: get_learning_rate(group)}
    for name in ("momentum", "weight_decay"):
        if isinstance(value := group.get(name), int | float | torch.Tensor):
            options[name] = read_number(value)
    for index, beta in enumerate(group.get("betas") or ()):
        options[f"betas[{index}]"] = read_number(beta or 0)
    return options


def _create_scheduler(optimizer: torch.optim.Optimizer, function: Callable[[int], float] | None) -> LRScheduler | None:
    # LambdaLR's state dict would include the attributes of any callable but a plain function.
    return LambdaLR(optimizer, lambda position: function(position)) if function else None


def _get_position(scheduler: LRScheduler | None) -> int:
    """Returns the steps that the scheduler has taken, which is not 0 if the script has loaded a checkpoint."""
    if isinstance(scheduler, ChainedScheduler):
        return _get_position(scheduler._schedulers[0])
    return int(getattr(scheduler, "last_epoch", 0))
