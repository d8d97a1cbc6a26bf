"""Makes the learning rate a function of the committed round, so that joiners and partial workers agree.

A scheduler from a checkpoint is moved to the committed round. Each group of the optimizer's state dict gets the entry
`pullpush_schedule_round`, so that a checkpoint from round 1 is recognized on any host. Setting only `lr` after loading
a checkpoint is refused if a schedule from the old `initial_lr` passes through that rate: a restarted worker could not
distinguish that rate from a checkpoint's. `add_param_group` is refused under a torch scheduler, since the group's rate
would depend on when each worker started.
"""

import contextlib
import itertools
import math
import warnings
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.optim.lr_scheduler import CosineAnnealingWarmRestarts, LambdaLR, LRScheduler

from pullpush.errors import ConfigError
from pullpush.protocol.layout import Array
from pullpush.worker.torch.group_options import RATE_NAME, assign_options, assign_rates, read_options, read_rates
from pullpush.worker.torch.run_length import RunLength, SchedulerUnit
from pullpush.worker.torch.schedule_checks import Scheduler, check_fit, check_scheduler, select_unit
from pullpush.worker.torch.schedule_digest import (
    compute_digest,
    describe_factor,
    describe_schedule,
    has_custom_formula,
    hash_texts,
)
from pullpush.worker.torch.schedule_fit import MIN_RATE
from pullpush.worker.torch.scheduler_isolation import isolate_scheduler
from pullpush.worker.torch.scheduler_parts import (
    compute_first_rates,
    copy_state,
    get_position,
    has_custom_steps,
    list_parts,
    preserve_attributes,
    read_counters,
    restore_rates,
    suppress_output,
)
from pullpush.worker.torch.tensors import get_learning_rate
from pullpush.worker_status import record_config_errors

_MAX_IRREGULAR_STEP_COUNT = 8
_MAX_MISSING_CALL_FRACTION = 0.02
"""The tolerated fraction of missing `scheduler.step()` calls, which a loop may skip when a scaler changes its scale."""
_UNITS: tuple[SchedulerUnit | None, ...] = None, "round", "step", "epoch"
_ROUND_KEY = "pullpush_schedule_round"
"""The key of the round in each group of an optimizer's checkpoint. It is not in the live groups, where it would
recompile a compiled step.
"""
_UNIT_ADVICE = 'size the scheduler in rounds or in optimizer steps, and pass scheduler_unit="round" or "step" to Worker'


class _RoundState(NamedTuple):
    states_and_options: Any
    """The state dict of each part of the scheduler, and the options of each parameter group."""
    position: int
    peak_rates: list[float]


class Schedule:
    """Positions a scheduler at `schedule_round`, at its epoch, or at `schedule_round * local_steps + step_count`.

    Until `close`, the loop's own `scheduler.step()` calls are only counted. Without an explicit unit they select the
    unit: one call per optimizer step means steps, and no call means rounds. Any other pattern raises ConfigError, as
    does a scheduler that does not fit the run or is more than a round ahead of it, and a rate that the loop assigns.
    """

    def __init__(
        self,
        optimizer: torch.optim.Optimizer,
        scheduler: Scheduler | None,
        unit: SchedulerUnit | None,
        rounds: int,
        local_steps: int,
        epochs: int | None = None,
    ) -> None:
        self._length = RunLength(rounds, local_steps, epochs)
        self._unit = select_unit(scheduler, unit, self._length)
        if not isinstance(scheduler, LRScheduler):
            scheduler = _create_scheduler(optimizer, scheduler)
        self._optimizer = optimizer
        self._scheduler = scheduler
        self._is_ignoring_calls = False
        self._is_inferred = self._unit is None
        self._position = 0
        self._schedule_round = 0
        self._call_count = 0
        self._irregular_step_count = 0
        self._missing_call_count = 0.0
        self._round_state: _RoundState | None = None
        self._round_unit_error: ConfigError | None = None
        """Raised if the unit turns out to be rounds. If it is steps, the rates fit a checkpoint from round 1."""
        self._group_count = len(optimizer.param_groups)
        self._peak_rates: list[float] = []
        self._round_factor = 1.0
        self._rate_ratios: dict[int, list[float]] = {}
        self._description: list[str] | None = None
        self._options: list[dict[str, float]] = []
        self._scheduler_class: Any = type(scheduler)
        self._hook = optimizer.register_state_dict_post_hook(lambda _, state: self._mark_groups(state["param_groups"]))
        if scheduler:
            # An instance attribute would end up in the scheduler's state dict, so `step` is replaced in a subclass.
            base_class = self._scheduler_class
            members = {
                "step": self._count_call,
                "__reduce_ex__": lambda instance, _: (object.__new__, (base_class,), instance.__getstate__()),
            }
            scheduler.__class__ = type(base_class.__name__, (base_class,), members)

    def close(self) -> None:
        """Restores the scheduler's own `step` method."""
        self._hook.remove()
        self._mark_groups(self._optimizer.param_groups)
        if self._scheduler:
            self._scheduler.__class__ = self._scheduler_class

    @property
    def has_new_groups(self) -> bool:
        """Whether the script has added a parameter group that `adopt_new_groups` must position."""
        return self._scheduler is not None and len(self._optimizer.param_groups) > self._group_count

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    @record_config_errors()
    def adopt_new_groups(self) -> None:
        """Applies the schedule's function to the added groups. Raises ConfigError under a torch scheduler."""
        if not self.has_new_groups:
            return
        groups = self._optimizer.param_groups
        if isinstance(self._scheduler, _FunctionScheduler):
            for group in groups[self._group_count :]:
                group["initial_lr"] = rate = get_learning_rate(group)
                assign_options(group, {RATE_NAME: rate * self._scheduler.lr_lambdas[0](self._position)})
        elif self._round_state is not None:  # Before the first round, the scheduler has yet to replay the decay.
            raise ConfigError(
                f"the loop called add_param_group under {self._scheduler_class.__name__}, so the group's rate would "
                "depend on when each worker started; pass the schedule as a function, as in scheduler=lambda "
                "completed_rounds: factor, or create the group before the scheduler, with a factor of 0 in a LambdaLR"
            )
        self._group_count = len(groups)

    def ignore_calls(self, is_ignoring: bool) -> None:
        """Sets whether to ignore `scheduler.step()`, which between two epochs says nothing about the unit."""
        self._is_ignoring_calls = is_ignoring

    def get_peak_rates(self) -> list[float]:
        """Returns each group's highest rate up to the current position, regardless of when this worker started."""
        return list(map(max, itertools.zip_longest(read_rates(self._optimizer), self._peak_rates, fillvalue=0.0)))

    def get_rate_ratios(self, decay: float) -> list[float]:
        """Call after a round's steps. Returns each group's ratio of the highest later rate to this round's, or [].

        Rates are means over a round, and each further round multiplies a later rate by `decay`. The first call steps
        the scheduler through the rest of the run, or an isolated copy if it has a `step` of the script's.
        """
        if not (self._scheduler and self._unit):
            return []
        if len(self._rate_ratios.get(self._schedule_round, ())) != len(self._optimizer.param_groups):
            rates = self._preview_rates(self._scheduler)
            later_peaks = np.zeros(rates.shape[1])
            for index, own in reversed(list(enumerate(rates, self._schedule_round))):
                self._rate_ratios[index] = np.divide(later_peaks, own, np.zeros_like(own), where=own > 0).tolist()
                later_peaks = np.maximum(own, decay * later_peaks)
        return self._rate_ratios[self._schedule_round]

    def begin_round(self, schedule_round: int) -> None:
        """Sets the rates for the first step of a round, which may be the current round again."""
        if not self._scheduler:
            check_scheduler(self._optimizer, None, None)  # The script may have created one after the Worker.
            self._record_rates()
            return
        self.adopt_new_groups()
        self._schedule_round = schedule_round
        position = self._length.locate(schedule_round, self._unit)
        if self._round_state is None:  # The script may have loaded a checkpoint, before or after creating the Worker.
            self._position = get_position(self._scheduler)
            self._adopt_rates(self._scheduler, schedule_round)
            self._peak_rates = self._replay_peak_rates(self._scheduler)
        elif position < self._position:
            self._repeat_round(self._scheduler)
        self._check_position()
        with _ignore_order_warning():
            if position < self._position and self._unit:
                self._rewind_scheduler(self._scheduler, position)
            self._advance_scheduler(position)
        self._save_round_state(self._scheduler)
        self._record_rates()
        group = self._optimizer.param_groups[0]
        self._round_factor = get_learning_rate(group) / float(group.get("initial_lr") or 1)

    def compute_digest(self) -> str:
        """Call after a round's steps. Returns a text that is equal on all workers with the same schedule."""
        if self._unit is None:
            return ""
        if self._description is None:
            round_length = self._length.local_steps if self._unit == "step" else 1
            positions = [*range(0, self._length.count(self._unit), round_length)]
            positions += [2**exponent for exponent in range((round_length - 1).bit_length())]  # A short warm-up.
            self._description = describe_schedule(self._scheduler, positions) if self._scheduler else []
        texts = self._description
        if self._scheduler and has_custom_formula(self._scheduler):
            texts = [*texts, describe_factor(self._round_factor)]
        # The initial rate may follow a worker's batch size, and a shared `eta_min` then changes the factors.
        group = self._optimizer.param_groups[0]
        rate_digest = compute_digest([float(group.get("initial_lr") or get_learning_rate(group))])
        return f"{rate_digest[:5]}:{compute_digest([self._round_factor])[:3]}|{hash_texts(texts)[:6]}"

    def export_state(self) -> dict[str, Array]:
        """Returns the inferred unit. The rates are a function of the round."""
        return {"unit": np.array(_UNITS.index(self._unit))}

    def import_state(self, state: Mapping[str, Array]) -> None:
        """Adopts a result of `export_state`."""
        unit = _UNITS[int(state["unit"])]
        if unit != self._unit and not self._is_inferred:
            raise ValueError(f"the scheduler's unit is {self._unit!r}, not {unit!r}")
        self._unit = unit

    def check_rates(self) -> None:
        """Call after the script's code has run. Raises ConfigError if it changed a rate, a momentum or a decay."""
        self.adopt_new_groups()  # The new groups' options are recorded at the next step.
        for index, (options, group) in enumerate(zip(self._options, self._optimizer.param_groups, strict=False)):
            for name, actual in read_options(group).items():
                if actual != (expected := options.get(name, actual)):
                    raise ConfigError(
                        f"the script or a second scheduler changed the {name} of group {index} from {expected:g} to "
                        f"{actual:g}, so a worker that restarts or stops early would differ from the others; pass the "
                        'schedule to Worker instead, as in scheduler=lambda step: factor, scheduler_unit="step", or '
                        "as an LRScheduler that sets the option"
                    )

    def infer_unit(self, batch_step_count: int = 1) -> bool:
        """Call after each batch that had optimizer steps. Returns True when the unit changes to steps."""
        call_count = self._call_count
        self._call_count = 0
        if not self._is_inferred:
            return False
        if self._unit is None:
            self._unit = "step" if call_count > 0 else self._length.coarse_unit
            if self._unit != "step" and self._round_unit_error:
                raise self._round_unit_error
            assert self._scheduler is not None
            check_fit(self._scheduler, self._unit, self._length)
            self._check_position()
            if self._position > self._length.locate(self._schedule_round, self._unit):
                self.begin_round(self._schedule_round)
            return self._unit == "step"
        if call_count == batch_step_count:
            self._irregular_step_count = 0
        else:
            self._irregular_step_count += 1
        if self._unit != "step":
            is_inconsistent = call_count > 0
        else:
            # A gradient scaler that skips steps causes extra calls, but not for many steps in a row.
            self._missing_call_count = max(self._missing_call_count - _MAX_MISSING_CALL_FRACTION, 0)
            self._missing_call_count += max(batch_step_count - call_count, 0)
            is_inconsistent = max(self._irregular_step_count, self._missing_call_count) >= _MAX_IRREGULAR_STEP_COUNT
        if is_inconsistent:
            raise ConfigError(f"the loop calls scheduler.step(), but not once per optimizer step; {_UNIT_ADVICE}")
        return False

    def begin_step(self, step_count: int) -> None:
        """Sets the rates for the step that follows `step_count` steps of the current round."""
        if self._scheduler and self._unit == "step":
            self._advance_scheduler(self._length.locate(self._schedule_round, "step") + step_count)
        self._record_rates()

    def _mark_groups(self, groups: list[dict[str, Any]]) -> None:
        if self._scheduler and self._options:  # A round has begun.
            for group in groups:
                group[_ROUND_KEY] = self._schedule_round

    def _adopt_rates(self, scheduler: LRScheduler, schedule_round: int) -> None:
        """Undoes the decay in an optimizer's checkpoint of this run, but keeps rates that the script has assigned."""
        groups = self._optimizer.param_groups
        script_rates = read_rates(self._optimizer)
        self._restore_options(scheduler)
        first_rates = read_rates(self._optimizer)
        if self._position > 0 or self._are_close(script_rates, first_rates):
            return
        probe_rates = compute_first_rates(scheduler, [rate + 1 for rate in first_rates])
        if probe_rates is None or self._are_close(probe_rates, first_rates):
            return  # The scheduler does not derive a rate from the previous rate.
        # Constructing a warm-up scales the rates that the optimizer had.
        base_rates = [
            rate * float(group.get("initial_lr", first)) / first if first else rate
            for group, rate, first in zip(groups, script_rates, first_rates, strict=True)
        ]
        is_first_position = self._are_close(base_rates, first_rates)
        position = 0 if is_first_position else self._find_rates(scheduler, [script_rates, base_rates])
        if position is None:
            assign_rates(self._optimizer, script_rates)
            for group, rate in zip(groups, base_rates, strict=True):
                group["initial_lr"] = rate  # A later checkpoint is then a point of this schedule.
        elif schedule_round == 0:
            error = ConfigError(
                f"the optimizer starts at the learning rates {script_rates}, which a schedule from its initial_lr has "
                f"at position {position:,}, so a restarted worker would take them for a checkpoint of this run; set "
                'both group["lr"] and group["initial_lr"] to the intended rate before creating the scheduler'
            )
            is_checkpoint = all(group.get(_ROUND_KEY) == 0 for group in groups)
            if not is_checkpoint or position > (self._length.local_steps if self._unit in ("step", None) else 0):
                raise error
            self._round_unit_error = error if position > 0 else None

    def _find_rates(self, scheduler: LRScheduler, candidates: list[list[float]]) -> int | None:
        """Returns the first position in the run at which the optimizer's rates equal one of `candidates`."""
        self._save_round_state(scheduler)
        run_length = self._length.count(self._unit or "step")
        position = None
        # A scheduler that is sized in rounds can fail beyond its end.
        with _ignore_order_warning(), contextlib.suppress(ArithmeticError, LookupError, ValueError):
            while position is None and self._position < run_length:
                self._advance_scheduler(self._position + 1)
                if any(self._are_close(rates, read_rates(self._optimizer)) for rates in candidates):
                    position = self._position
        self._restore_round_state(scheduler)
        return position

    def _are_close(self, first_rates: list[Any], second_rates: list[Any]) -> bool:
        """Compares rates with a tolerance that covers rounding, but not one step of a long schedule."""
        return all(
            math.isclose(first, second, rel_tol=3e-7 if isinstance(group["lr"], torch.Tensor) else 1e-11)
            for group, first, second in zip(self._optimizer.param_groups, first_rates, second_rates, strict=False)
        )

    def _rewind_scheduler(self, scheduler: LRScheduler, position: int) -> None:
        """Replays a checkpointed scheduler from 0 to `position`, and checks that it reaches the checkpoint's rates."""
        saved_position = self._position
        saved_rates = read_rates(self._optimizer)
        self._reset_position(scheduler, 0)
        self._restore_options(scheduler)
        self._peak_rates = []
        self._advance_scheduler(position)
        self._save_round_state(scheduler)
        self._advance_scheduler(saved_position)
        for group, expected in zip(self._optimizer.param_groups, saved_rates, strict=True):
            if not math.isclose(get_learning_rate(group), expected, rel_tol=1e-5, abs_tol=1e-12):
                raise ConfigError(
                    f"the scheduler's checkpoint is at {self._unit} {saved_position:,} and cannot be rewound to "
                    f"{position:,}, where the round starts; pass a new scheduler, which the worker positions"
                )
        self._restore_round_state(scheduler)

    def _reset_position(self, scheduler: LRScheduler, position: int) -> None:
        """Resets the scheduler to `position`: 0, or -1 to repeat the step that it takes in its constructor."""
        for part in list_parts(scheduler):
            part.last_epoch, part._step_count = position, position + 1
            if isinstance(part, CosineAnnealingWarmRestarts):
                part.T_cur, part.T_i = 0, part.T_0
        self._position = position

    def _restore_options(self, scheduler: LRScheduler) -> None:
        """Sets the options that the scheduler's position determines, such as a momentum, which its state dict lacks."""
        lower_bounds, upper_bounds = (self._replay_options(scheduler, value) for value in (0.0, math.inf))
        for group, lower, upper in zip(self._optimizer.param_groups, lower_bounds, upper_bounds, strict=False):
            assign_options(group, {name: value for name, value in lower.items() if value == upper.get(name)})
        restore_rates(scheduler)

    def _replay_options(self, scheduler: LRScheduler, initial_value: float) -> list[dict[str, float]]:
        """Returns each group's options as if all had begun at `initial_value`, or [] if the replay fails."""
        return self._replay_scheduler(scheduler, initial_value)[0]

    def _replay_peak_rates(self, scheduler: LRScheduler) -> list[float]:
        """Returns the peak rates before the position of a scheduler from a checkpoint."""
        return self._replay_scheduler(scheduler, None)[1] if self._position > 0 else []

    def _replay_scheduler(
        self, scheduler: LRScheduler, initial_value: float | None
    ) -> tuple[list[dict[str, float]], list[float]]:
        """Replays the schedule from `initial_value` or `initial_lr`, returns the options and peaks, and undoes it."""
        position, counters = self._position, read_counters(scheduler)
        result: tuple[list[dict[str, float]], list[float]] = [], []
        self._save_round_state(scheduler)
        with self._undo_changes(scheduler):
            for group in self._optimizer.param_groups:
                if initial_value is None:
                    assign_options(group, {RATE_NAME: float(group.get("initial_lr", group["lr"]))})
                else:
                    assign_options(group, dict.fromkeys(read_options(group), initial_value))
            self._reset_position(scheduler, -1)
            self._advance_scheduler(0)
            if initial_value is None:
                assign_rates(self._optimizer, compute_first_rates(scheduler) or [])
            self._peak_rates = []
            self._advance_scheduler(position)
            if counters <= read_counters(scheduler):
                result = [read_options(group) for group in self._optimizer.param_groups], self._peak_rates
        return result

    def _preview_rates(self, scheduler: LRScheduler) -> Array:
        """Returns the mean rate by [round, group] from the current round on, until the scheduler fails.

        The rounds from there on get a preview of their own, as they do in a process that starts there.
        """
        rounds = range(self._schedule_round, max(self._length.rounds, self._schedule_round + 1))
        means = np.zeros((len(rounds), len(self._optimizer.param_groups)))
        round_length = self._length.local_steps if self._unit == "step" else 1
        count = 1
        with self._undo_changes(scheduler):
            self._repeat_round(scheduler)
            step = self._scheduler_class.step
            if has_custom_steps(scheduler):
                scheduler = isolate_scheduler(scheduler)
                step = type(scheduler).step
            for index, schedule_round in enumerate(rounds):
                first, rates = self._length.locate(schedule_round, self._unit), []
                for position in range(first, first + round_length):
                    for _ in range(self._position, position):
                        step(scheduler)
                    self._position = position
                    rates.append(read_rates(scheduler.optimizer))
                means[index], count = np.mean(rates, axis=0), index + 1
        return np.nan_to_num(means[:count], posinf=0)

    @contextlib.contextmanager
    def _undo_changes(self, scheduler: LRScheduler) -> Iterator[None]:
        """Restores the scheduler and the groups' options after the block, and suppresses its warnings and errors."""
        round_state = self._round_state
        self._save_round_state(scheduler)
        current_state, self._round_state = self._round_state, round_state
        with preserve_attributes(scheduler), suppress_output(scheduler), contextlib.suppress(Exception):
            yield
        self._round_state = current_state
        self._restore_round_state(scheduler)
        self._round_state = round_state

    def _save_round_state(self, scheduler: LRScheduler) -> None:
        """Saves the state at the start of a round, because a scheduler cannot step back when that round is repeated."""
        group_options = []
        for group in self._optimizer.param_groups:
            group_options.append({key: value for key, value in group.items() if key != "params"})
        # A state dict can hold other schedulers, or their states. Restoring must keep them, and their optimizer.
        parts = list_parts(scheduler)
        saved = self._copy_state(([part.state_dict() for part in parts], group_options), parts)
        self._round_state = _RoundState(saved, self._position, self._peak_rates)

    def _repeat_round(self, scheduler: LRScheduler) -> None:
        self._restore_round_state(scheduler)
        if isinstance(scheduler, _FunctionScheduler):  # The saved state lacks a group that was added in the round.
            assign_rates(self._optimizer, scheduler.get_lr())

    def _restore_round_state(self, scheduler: LRScheduler) -> None:
        assert self._round_state is not None
        saved, self._position, self._peak_rates = self._round_state
        parts = list_parts(scheduler)
        states, group_options = self._copy_state(saved, parts)
        for part, state in zip(parts, states, strict=True):
            part.load_state_dict(state)
        for group, options in zip(self._optimizer.param_groups, group_options, strict=False):
            rate = options.pop("lr")
            group.update(options)
            assign_options(group, {RATE_NAME: rate})  # Keeps the same tensor, which the script may hold.

    def _copy_state(self, state: Any, parts: list[LRScheduler]) -> Any:
        return copy_state(state, {id(shared): shared for shared in (self._optimizer, *parts)})

    def _record_rates(self) -> None:
        self._options = [read_options(group) for group in self._optimizer.param_groups]
        for index, options in enumerate(self._options):
            rate = options[RATE_NAME]
            if not MIN_RATE <= rate < math.inf:
                raise ConfigError(
                    f"the learning rate of group {index} is {rate:g} after {self._position:,} {self._unit or 'round'}s "
                    f"of the schedule; the run has {self._length.rounds:,} rounds of {self._length.local_steps:,} steps"
                )

    def _check_position(self) -> None:
        if self._unit is None:
            return
        if self._position > self._length.locate(self._schedule_round + 1, self._unit):
            raise ConfigError(
                f"the scheduler has already counted {self._position:,} {self._unit}s, but the run has completed "
                f"{self._length.locate(self._schedule_round, self._unit):,}; pass a new scheduler, which the worker "
                "positions"
            )

    def _count_call(self, *arguments: object, **options: object) -> None:
        if self._is_ignoring_calls:
            return
        if (arguments or options) and self._is_inferred:
            with record_config_errors():
                raise ConfigError(
                    f"the loop calls scheduler.step() with an argument, whose unit is unknown; {_UNIT_ADVICE}"
                )
        self._call_count += 1

    def _advance_scheduler(self, position: int) -> None:
        while self._position < position:
            self._peak_rates = self.get_peak_rates()
            self._scheduler_class.step(self._scheduler)
            self._position += 1


class _FunctionScheduler(LambdaLR):
    """A LambdaLR that also applies its function to the parameter groups that are added later."""

    def get_lr(self) -> list[Any]:
        added_groups = self.optimizer.param_groups[len(self.base_lrs) :]
        added_rates = [group["initial_lr"] * self.lr_lambdas[0](self.last_epoch) for group in added_groups]
        return [*(rate * self.lr_lambdas[0](self.last_epoch) for rate in self.base_lrs), *added_rates]


def _create_scheduler(optimizer: torch.optim.Optimizer, function: Callable[[int], float] | None) -> LRScheduler | None:
    # LambdaLR's state dict would include the attributes of any callable but a plain function.
    return _FunctionScheduler(optimizer, lambda position: function(position)) if function else None


@contextlib.contextmanager
def _ignore_order_warning() -> Iterator[None]:
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Detected call of `lr_scheduler.step")
        yield
