"""Makes the learning rate a function of the committed round, so that joiners and partial workers agree."""

import contextlib
import copy
import inspect
import math
import warnings
from collections.abc import Callable, Iterator
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
from torch.optim.lr_scheduler import ChainedScheduler, CosineAnnealingWarmRestarts, LambdaLR, LRScheduler, SequentialLR

from pullpush.errors import ConfigError
from pullpush.worker.statistics_file import StatisticsFile
from pullpush.worker.torch.schedule_checks import Scheduler, SchedulerUnit, check_fit, check_scheduler, select_unit
from pullpush.worker.torch.schedule_digest import compute_digest, describe_schedule, list_lengths
from pullpush.worker.torch.schedule_fit import MIN_RATE
from pullpush.worker.torch.tensors import get_learning_rate

_MAX_IRREGULAR_STEP_COUNT = 8
_MAX_MISSING_CALL_FRACTION = 0.02
"""A loop may leave out `scheduler.step()` whenever a gradient scaler changes its scale."""
_RATE_NAME = "learning rate"
_UNIT_ADVICE = 'size the scheduler in rounds or in optimizer steps, and pass scheduler_unit="round" or "step" to Worker'


class Schedule:
    """Positions a scheduler at `schedule_round`, or at `schedule_round * local_steps + step_count`.

    Until `close`, the loop's own `scheduler.step()` calls are only counted. Without an explicit unit they select it:
    one call per optimizer step means steps, and no call means rounds. Any other pattern raises ConfigError, as does a
    scheduler that does not fit the run or is more than a round ahead of it, and a rate that the loop assigns.
    `has_started` says that this worker has begun round 1 before, so that the rates can be a checkpoint from it.
    `rates_file` keeps the rates across restarts once the loop has added a parameter group.
    """

    def __init__(
        self,
        optimizer: torch.optim.Optimizer,
        scheduler: Scheduler | None,
        unit: SchedulerUnit | None,
        rounds: int,
        local_steps: int,
        *,
        has_started: bool = False,
        rates_file: StatisticsFile | None = None,
    ) -> None:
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
        self._missing_call_count = 0.0
        self._round_state: Any = None
        self._has_started = has_started
        self._round_unit_error: ConfigError | None = None
        """Raised if the unit turns out to be rounds. In steps, the rates are those of a checkpoint from round 1."""
        self._rates_file = rates_file
        self._initial_group_count = len(optimizer.param_groups)
        self._script_rates = [(math.nan, math.nan)] * self._initial_group_count
        """By group, the rate with which the loop added it, and that rate over the highest of the earlier groups."""
        state = rates_file.load_state() if rates_file else None
        self._stored_rates = np.reshape([] if state is None else state, (-1, 3))
        """By group, its last rate in the previous process, and its `_script_rates` there."""
        self._round_factor = 1.0
        self._description: list[float] | None = None
        self._options: list[dict[str, float]] = []
        self._scheduler_class: Any = type(scheduler)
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
        if self._scheduler:
            self._scheduler.__class__ = self._scheduler_class

    @property
    def has_new_groups(self) -> bool:
        """Whether the script has added a parameter group that `adopt_new_groups` must position."""
        return self._scheduler is not None and len(self._optimizer.param_groups) > len(self._script_rates)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def adopt_new_groups(self) -> None:
        """A restarted worker adds a group later than the others did, so the group takes its stored relative rate."""
        if not self.has_new_groups:
            return
        groups, stored = self._optimizer.param_groups, self._stored_rates
        function = self._scheduler.lr_lambdas[0] if isinstance(self._scheduler, _FunctionScheduler) else None
        for index in range(len(self._script_rates), len(groups)):
            group = groups[index]
            rate = get_learning_rate(group)
            self._script_rates.append((rate, rate / (max(_read_rates(self._optimizer)[:index]) or math.nan)))
            is_unedited = np.isclose(stored[index : index + 1, 1:], self._script_rates[index], atol=0).any()
            # Before the first round, the scheduler has yet to replay the group's decay.
            if is_unedited and self._round_state is not None and stored[:index, 0].max() > 0:
                reference = int(stored[:index, 0].argmax())
                rate = float(groups[reference]["initial_lr" if function else "lr"])
                rate *= float(stored[index, 0] / stored[reference, 0])
            if function:
                group["initial_lr"] = rate
                rate *= function(self._position)
            _assign_options(group, {_RATE_NAME: rate})
        self._store_rates()

    def _store_rates(self) -> None:
        # A restarted worker keeps the file until it has added all of its groups again.
        if self._rates_file and len(self._script_rates) >= max(self._initial_group_count + 1, len(self._stored_rates)):
            pairs = zip(_read_rates(self._optimizer), self._script_rates, strict=False)
            self._rates_file.save_state(np.array([(rate, *script_rates) for rate, script_rates in pairs]))

    def begin_round(self, schedule_round: int) -> None:
        """Sets the rates for the first step of a round, which may be the current round again."""
        if not self._scheduler:
            check_scheduler(self._optimizer, None, None)  # The script may have created one after the Worker.
            self._record_rates()
            return
        self.adopt_new_groups()
        self._schedule_round = schedule_round
        position = schedule_round * self._get_round_length()
        if self._round_state is None:  # The script may have loaded a checkpoint, before or after creating the Worker.
            self._position = _get_position(self._scheduler)
            self._adopt_rates(self._scheduler, schedule_round)
        elif position < self._position:
            self._repeat_round(self._scheduler)
        self._check_position()
        with _ignore_order_warning():
            if position < self._position and self._unit:
                self._rewind_scheduler(self._scheduler, position)
            self._advance_scheduler(position)
        self._save_round_state(self._scheduler)
        self._record_rates()
        self._store_rates()
        group = self._optimizer.param_groups[0]
        self._round_factor = get_learning_rate(group) / float(group.get("initial_lr") or 1)

    def compute_digest(self) -> str:
        """Call after a round's steps. Returns a text that is equal on all workers with the same schedule."""
        if self._unit is None:
            return ""
        if self._description is None:
            run_length = self._rounds * self._get_round_length()
            self._description = describe_schedule(self._scheduler, run_length) if self._scheduler else []
        # The initial rate may follow a worker's batch size, and a shared floor then changes the schedule's shape.
        group = self._optimizer.param_groups[0]
        rate_digest = compute_digest([float(group.get("initial_lr") or get_learning_rate(group))])
        factor_digest = compute_digest([self._round_factor, *self._description])
        return f"{rate_digest[:5]}:{factor_digest[:5]}|{compute_digest(list_lengths(self._scheduler))[:4]}"

    def check_rates(self) -> None:
        """Call after the script's code has run. Raises ConfigError if it changed a rate, a momentum or a decay."""
        self.adopt_new_groups()  # Their options are recorded at the next step.
        for index, (options, group) in enumerate(zip(self._options, self._optimizer.param_groups, strict=False)):
            for name, actual in _read_options(group).items():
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
            self._unit = "step" if call_count > 0 else "round"
            if self._unit == "round" and self._round_unit_error:
                raise self._round_unit_error
            assert self._scheduler is not None
            check_fit(self._scheduler, self._unit, self._rounds, self._local_steps)
            self._check_position()
            if self._position > self._schedule_round * self._get_round_length():
                self.begin_round(self._schedule_round)
            return self._unit == "step"
        if call_count == batch_step_count:
            self._irregular_step_count = 0
        else:
            self._irregular_step_count += 1
        if self._unit == "round":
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
            self._advance_scheduler(self._schedule_round * self._local_steps + step_count)
        self._record_rates()

    def _adopt_rates(self, scheduler: LRScheduler, schedule_round: int) -> None:
        """Undoes the decay in an optimizer's checkpoint of this run, but keeps rates that the script has assigned."""
        groups = self._optimizer.param_groups
        script_rates = _read_rates(self._optimizer)
        self._restore_options(scheduler)
        first_rates = _read_rates(self._optimizer)
        if self._position > 0 or self._are_close(script_rates, first_rates):
            return
        probe_rates = _compute_first_rates(scheduler, [rate + 1 for rate in first_rates])
        if probe_rates is None or self._are_close(probe_rates, first_rates):
            return  # The scheduler does not derive a rate from the last.
        # Constructing a warm-up scales the rates that the optimizer had.
        base_rates = [
            rate * float(group.get("initial_lr", first)) / first if first else rate
            for group, rate, first in zip(groups, script_rates, first_rates, strict=True)
        ]
        is_first_position = self._are_close(base_rates, first_rates)
        position = 0 if is_first_position else self._find_rates(scheduler, [script_rates, base_rates])
        if position is None:
            _assign_rates(self._optimizer, script_rates)
            for group, rate in zip(groups, base_rates, strict=True):
                group["initial_lr"] = rate  # A later checkpoint is then a point of this schedule.
        elif schedule_round == 0:
            error = ConfigError(
                f"the optimizer starts at the learning rates {script_rates}, which a schedule from its initial_lr has "
                f"at position {position:,}, so a restarted worker would take them for a checkpoint of this run; set "
                'both group["lr"] and group["initial_lr"] to the intended rate before creating the scheduler'
            )
            if not self._has_started or position > (0 if self._unit == "round" else self._local_steps):
                raise error
            self._round_unit_error = error if position > 0 else None

    def _find_rates(self, scheduler: LRScheduler, candidates: list[list[float]]) -> int | None:
        """Returns the first position in the run at which the optimizer's rates equal one of `candidates`."""
        self._save_round_state(scheduler)
        run_length = self._rounds * (1 if self._unit == "round" else self._local_steps)
        position = None
        # A scheduler that is sized in rounds can fail beyond its end.
        with _ignore_order_warning(), contextlib.suppress(ArithmeticError, LookupError, ValueError):
            while position is None and self._position < run_length:
                self._advance_scheduler(self._position + 1)
                if any(self._are_close(rates, _read_rates(self._optimizer)) for rates in candidates):
                    position = self._position
        self._restore_round_state(scheduler)
        return position

    def _are_close(self, first_rates: list[Any], second_rates: list[Any]) -> bool:
        """The tolerance covers rounding, in float32 for a tensor, but not one step of a long schedule."""
        return all(
            math.isclose(first, second, rel_tol=3e-7 if isinstance(group["lr"], torch.Tensor) else 1e-11)
            for group, first, second in zip(self._optimizer.param_groups, first_rates, second_rates, strict=False)
        )

    def _rewind_scheduler(self, scheduler: LRScheduler, position: int) -> None:
        """Replays a checkpointed scheduler from 0 to `position`, and checks that it reaches the checkpoint's rates."""
        saved_position = self._position
        saved_rates = _read_rates(self._optimizer)
        self._reset_position(scheduler, 0)
        self._restore_options(scheduler)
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
        """`position` is 0, or -1 to repeat the step that a scheduler takes in its constructor."""
        for part in _list_parts(scheduler):
            part.last_epoch, part._step_count = position, position + 1
            if isinstance(part, CosineAnnealingWarmRestarts):
                part.T_cur, part.T_i = 0, part.T_0
        self._position = position

    def _restore_options(self, scheduler: LRScheduler) -> None:
        """Sets the options that the scheduler's position determines, such as a momentum, which its state dict lacks."""
        lower_bounds, upper_bounds = (self._replay_options(scheduler, value) for value in (0.0, math.inf))
        for group, lower, upper in zip(self._optimizer.param_groups, lower_bounds, upper_bounds, strict=False):
            _assign_options(group, {name: value for name, value in lower.items() if value == upper.get(name)})
        _restore_rates(scheduler)

    def _replay_options(self, scheduler: LRScheduler, initial_value: float) -> list[dict[str, float]]:
        """Returns each group's options if all had begun at `initial_value`; nothing if the replay fails."""
        position, counters = self._position, _read_counters(scheduler)
        options = []
        attributes = [(vars(part), dict(vars(part))) for part in _list_parts(scheduler)]  # A state dict may omit some.
        self._save_round_state(scheduler)
        for group in self._optimizer.param_groups:
            _assign_options(group, dict.fromkeys(_read_options(group), initial_value))
        with warnings.catch_warnings(action="ignore"), contextlib.suppress(Exception):
            self._reset_position(scheduler, -1)
            self._advance_scheduler(position)
            if counters <= _read_counters(scheduler):
                options = [_read_options(group) for group in self._optimizer.param_groups]
        for current, saved in attributes:
            current.clear()
            current.update(saved)
        self._restore_round_state(scheduler)
        return options

    def _save_round_state(self, scheduler: LRScheduler) -> None:
        """Saves the state at the start of a round, because a scheduler cannot step back when that round is repeated."""
        group_options = []
        for group in self._optimizer.param_groups:
            group_options.append({key: value for key, value in group.items() if key != "params"})
        # A state dict can hold other schedulers, or their states. Restoring must keep them, and their optimizer.
        parts = _list_parts(scheduler)
        self._round_state = self._copy_state(([part.state_dict() for part in parts], group_options), parts)
        self._round_position = self._position

    def _repeat_round(self, scheduler: LRScheduler) -> None:
        """A group that was added during the round returns by the same factor as the saved groups."""
        rates, saved_count = _read_rates(self._optimizer), len(self._round_state[1])
        self._restore_round_state(scheduler)
        if (reference := max(rates[:saved_count])) > 0:
            saved_rates = _read_rates(self._optimizer)[:saved_count]
            for group, rate in zip(self._optimizer.param_groups[saved_count:], rates[saved_count:], strict=True):
                _assign_options(group, {_RATE_NAME: rate * max(saved_rates) / reference})

    def _restore_round_state(self, scheduler: LRScheduler) -> None:
        parts = _list_parts(scheduler)
        states, group_options = self._copy_state(self._round_state, parts)
        for part, state in zip(parts, states, strict=True):
            part.load_state_dict(state)
        for group, options in zip(self._optimizer.param_groups, group_options, strict=False):
            rate = options.pop("lr")
            group.update(options)
            _assign_options(group, {_RATE_NAME: rate})  # A tensor stays the one that the script may hold.
        self._position = self._round_position

    def _copy_state(self, state: Any, parts: list[LRScheduler]) -> Any:
        return copy.deepcopy(state, {id(shared): shared for shared in (self._optimizer, *parts)})

    def _record_rates(self) -> None:
        self._options = [_read_options(group) for group in self._optimizer.param_groups]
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


class _FunctionScheduler(LambdaLR):
    """Also applies the function to the parameter groups that are added later."""

    def get_lr(self) -> list[Any]:
        added_groups = self.optimizer.param_groups[len(self.base_lrs) :]
        added_rates = [group["initial_lr"] * self.lr_lambdas[0](self.last_epoch) for group in added_groups]
        return [*super().get_lr(), *added_rates]


def _create_scheduler(optimizer: torch.optim.Optimizer, function: Callable[[int], float] | None) -> LRScheduler | None:
    # LambdaLR's state dict would include the attributes of any callable but a plain function.
    return _FunctionScheduler(optimizer, lambda position: function(position)) if function else None


@contextlib.contextmanager
def _ignore_order_warning() -> Iterator[None]:
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Detected call of `lr_scheduler.step")
        yield


def _read_rates(optimizer: torch.optim.Optimizer) -> list[float]:
    return [get_learning_rate(group) for group in optimizer.param_groups]


def _assign_rates(optimizer: torch.optim.Optimizer, rates: list[Any]) -> None:
    for group, rate in zip(optimizer.param_groups, rates, strict=False):
        _assign_options(group, {_RATE_NAME: rate})


def _assign_options(group: dict[str, Any], options: dict[str, float]) -> None:
    """Takes some of the names that `_read_options` returns."""
    for name, value in options.items():
        if name.startswith("betas"):
            group["betas"] = tuple(options.get(f"betas[{index}]", beta) for index, beta in enumerate(group["betas"]))
        elif name != _RATE_NAME:
            group[name] = value
        elif isinstance(group["lr"], torch.Tensor):
            group["lr"].fill_(value)
        else:
            group["lr"] = value


def _read_options(group: dict[str, Any]) -> dict[str, float]:
    """Returns the options that scripts schedule. Some optimizers keep their own state under other keys."""
    values = {name: group.get(name) for name in ("momentum", "weight_decay")}
    values |= {f"betas[{index}]": beta for index, beta in enumerate(group.get("betas") or ())}
    numbers = {name: float(value) for name, value in values.items() if isinstance(value, int | float)}
    return {_RATE_NAME: get_learning_rate(group)} | numbers


def _read_counters(scheduler: LRScheduler) -> set[tuple[int, str, float]]:
    """Returns the numbers in the attributes of all parts. A subclass may keep its progress in any of them."""
    return {
        (index, name, max(number, 0))  # A part that has not begun is at -1 or 0.
        for index, part in enumerate(_list_parts(scheduler))
        for name, value in vars(part).items()
        if name not in ("_step_count", "_last_lr")
        for number in (value if isinstance(value, list | tuple) else [value])
        if isinstance(number, int | float)
    }


def _list_parts(scheduler: LRScheduler) -> list[LRScheduler]:
    """Returns the scheduler and all that it holds in attributes, also within a list, a tuple or a dict."""
    parts = [scheduler]
    for part in parts:
        for value in vars(part).values():
            members = list(value.values()) if isinstance(value, dict) else value
            for member in members if isinstance(members, list | tuple) else [members]:
                if isinstance(member, LRScheduler) and member not in parts:
                    parts.append(member)
    return parts


def _restore_rates(scheduler: LRScheduler) -> None:
    """Gives the optimizer the rates of the scheduler's position, since most schedulers derive a rate from the last.

    They differ if the script has loaded a checkpoint of only one of the two.
    """
    rates = _compute_first_rates(scheduler) if _get_position(scheduler) == 0 else None
    if rates is None:
        # The `step` of a subclass need not maintain `_last_lr`.
        is_current = _get_position(scheduler) == 0 or not _has_custom_step(scheduler)
        rates = getattr(scheduler, "_last_lr", []) if is_current else []
    _assign_rates(scheduler.optimizer, rates)


def _has_custom_step(scheduler: LRScheduler) -> bool:
    # Schedule's own `step` is a bound method.
    owners = [
        base for base in type(scheduler).__mro__ if "step" in vars(base) and not inspect.ismethod(vars(base)["step"])
    ]
    return owners[0].__module__ != LRScheduler.__module__


def _compute_first_rates(scheduler: LRScheduler, rates: list[Any] | None = None) -> list[Any] | None:
    """Repeats a scheduler's construction from `initial_lr`. The real one started from a checkpoint's rates, if any."""
    groups = scheduler.optimizer.param_groups
    rates = rates or [group.get("initial_lr", group["lr"]) for group in groups]
    if isinstance(scheduler, SequentialLR | ChainedScheduler):
        parts = scheduler._schedulers[:1] if isinstance(scheduler, SequentialLR) else scheduler._schedulers
        for part in parts:
            if (rates := _compute_first_rates(part, rates)) is None:
                break
        return rates
    if len(_list_parts(scheduler)) > 1 or _has_custom_step(scheduler) or type(scheduler).get_lr is LRScheduler.get_lr:
        return None
    duplicate: Any = copy.copy(scheduler)
    initial_groups = [group | {"lr": rate} for group, rate in zip(groups, rates, strict=True)]
    duplicate.optimizer = SimpleNamespace(**vars(scheduler.optimizer) | {"param_groups": initial_groups})
    duplicate._is_initial = duplicate._get_lr_called_within_step = True
    return list(duplicate.get_lr())


def _get_position(scheduler: LRScheduler | None) -> int:
    """Returns the steps that the scheduler has taken, which is not 0 if the script has loaded a checkpoint."""
    if isinstance(scheduler, ChainedScheduler):
        return _get_position(scheduler._schedulers[0])
    return int(getattr(scheduler, "last_epoch", 0))
