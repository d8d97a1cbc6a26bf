"""Reads the position and the rates of a torch scheduler, which may hold other schedulers."""

import contextlib
import copy
import inspect
import io
import math
import warnings
from collections import deque
from collections.abc import Callable, Iterator
from functools import partial
from types import SimpleNamespace
from typing import Any

import numpy as np
from torch import Tensor
from torch.optim.lr_scheduler import ChainedScheduler, LambdaLR, LRScheduler, SequentialLR

from pullpush.errors import ConfigError
from pullpush.worker.torch.group_options import assign_rates, read_rates
from pullpush.worker.torch.scheduler_isolation import isolate_scheduler


def read_counters(scheduler: LRScheduler) -> set[tuple[int, str, float]]:
    """Returns the numbers in the attributes of all parts. A subclass may keep its progress in any of them."""
    return {
        (index, name, max(number, 0))  # A part that has not begun is at -1 or 0.
        for index, part in enumerate(list_parts(scheduler))
        for name, value in vars(part).items()
        if name not in ("_step_count", "_last_lr")
        for number in (value if isinstance(value, list | tuple) else [value])
        if isinstance(number, int | float)
    }


def list_parts(scheduler: LRScheduler) -> list[LRScheduler]:
    """Returns the scheduler and all that it holds in attributes, also within a list, a tuple or a dict."""
    parts = [scheduler]
    for part in parts:
        for value in vars(part).values():
            members = list(value.values()) if isinstance(value, dict) else value
            for member in members if isinstance(members, list | tuple) else [members]:
                if isinstance(member, LRScheduler) and member not in parts:
                    parts.append(member)
    return parts


def restore_rates(scheduler: LRScheduler) -> None:
    """Gives the optimizer the rates of the scheduler's position, from which most schedulers derive the next rates.

    The rates differ if the script has loaded a checkpoint of only the optimizer or only the scheduler.
    """
    rates = compute_first_rates(scheduler) if get_position(scheduler) == 0 else None
    if rates is None:
        # The `step` of a subclass need not maintain `_last_lr`.
        is_current = get_position(scheduler) == 0 or not _has_custom_step(scheduler)
        rates = getattr(scheduler, "_last_lr", []) if is_current else []
    assign_rates(scheduler.optimizer, rates)


def _has_custom_step(scheduler: LRScheduler) -> bool:
    # Schedule's own `step` is a bound method.
    owners = [
        base for base in type(scheduler).__mro__ if "step" in vars(base) and not inspect.ismethod(vars(base)["step"])
    ]
    return owners[0].__module__ != LRScheduler.__module__


def compute_first_rates(scheduler: LRScheduler, rates: list[Any] | None = None) -> list[Any] | None:
    """Returns the rates after constructing the scheduler from `rates` or `initial_lr`, or None if unknown.

    The actual scheduler may have been constructed from a checkpoint's rates.
    """
    groups = scheduler.optimizer.param_groups
    rates = rates or [group.get("initial_lr", group["lr"]) for group in groups]
    if isinstance(scheduler, SequentialLR | ChainedScheduler):
        parts = scheduler._schedulers[:1] if isinstance(scheduler, SequentialLR) else scheduler._schedulers
        for part in parts:
            if (rates := compute_first_rates(part, rates)) is None:
                break
        return rates
    if len(list_parts(scheduler)) > 1 or _has_custom_step(scheduler) or type(scheduler).get_lr is LRScheduler.get_lr:
        return None
    return _compute_rates(_copy_scheduler(scheduler), rates, _is_initial=True)


def _copy_scheduler(scheduler: LRScheduler) -> Any:
    """Returns a scheduler that shares no state or inner scheduler with `scheduler`, on copies of the groups."""
    optimizer, parts = scheduler.optimizer, list_parts(scheduler)
    stand_in = _copy_optimizer(scheduler, read_rates(optimizer))
    originals = [optimizer, optimizer.param_groups, *optimizer.param_groups, *parts]
    copies = [stand_in, stand_in.param_groups, *stand_in.param_groups, *map(copy.copy, parts)]
    memo = dict(zip(map(id, originals), copies, strict=True))
    for part in parts:
        vars(memo[id(part)]).update(_copy_attributes(part, memo))
    return memo[id(scheduler)]


@contextlib.contextmanager
def preserve_attributes(scheduler: LRScheduler) -> Iterator[None]:
    """Runs the block on copies of all parts' attributes, including those that a state dict omits."""
    optimizer, parts = scheduler.optimizer, list_parts(scheduler)
    memo = {id(shared): shared for shared in (optimizer, optimizer.param_groups, *optimizer.param_groups, *parts)}
    originals = [dict(vars(part)) for part in parts]
    for part in parts:
        vars(part).update(_copy_attributes(part, memo))
    yield
    for part, attributes in zip(parts, originals, strict=True):
        vars(part).clear()
        vars(part).update(attributes)


def _copy_attributes(part: LRScheduler, memo: dict[int, Any]) -> dict[str, Any]:
    """Copies deeply only what the state dict holds. Any other attribute may refer to a model or a trainer."""
    state = part.state_dict()
    state_ids = set(map(id, state.values()))
    return {
        name: copy_state(value, memo) if id(value) in state_ids else _copy_plain_data(value, memo)
        for name, value in vars(part).items()
    }


def _copy_plain_data(value: Any, memo: dict[int, Any]) -> Any:
    """Copies containers, arrays and scalar tensors, replaces the objects in `memo`, and shares all others."""
    if id(value) in memo:
        return memo[id(value)]
    if type(value) is tuple:
        return tuple(_copy_plain_data(member, memo) for member in value)
    if type(value) is Tensor and value.numel() == 1:
        return value.detach().clone()
    if not isinstance(value, list | dict | set | deque | np.ndarray):
        return value
    memo[id(value)] = duplicate = copy.copy(value)
    if isinstance(value, list | dict):
        for key, member in value.items() if isinstance(value, dict) else enumerate(value):
            if (member_copy := _copy_plain_data(member, memo)) is not member:
                memo[id(value)][key] = member_copy
    return duplicate


def copy_state(state: Any, memo: dict[int, Any]) -> Any:
    """Returns a deep copy of a scheduler's `state`. Raises ConfigError if it holds a generator or the like."""
    try:
        return copy.deepcopy(state, memo)
    except TypeError as error:
        raise ConfigError(
            f"the scheduler's state cannot be copied ({error}), so the worker could not repeat a round; compute the "
            "rate from last_epoch"
        ) from error


def _copy_optimizer(scheduler: LRScheduler, rates: list[Any]) -> SimpleNamespace:
    groups = [group | {"lr": rate} for group, rate in zip(scheduler.optimizer.param_groups, rates, strict=True)]
    return SimpleNamespace(**vars(scheduler.optimizer) | {"param_groups": groups})


def _compute_rates(scheduler: LRScheduler, previous_rates: list[Any], **attributes: object) -> list[Any]:
    """Calls `get_lr` of a shallow copy of the scheduler that has `attributes`."""
    duplicate: Any = copy.copy(scheduler)
    duplicate.optimizer = _copy_optimizer(scheduler, previous_rates)
    vars(duplicate).update(attributes, _get_lr_called_within_step=True)
    return list(duplicate.get_lr())


def compute_factor(scheduler: LRScheduler, position: int, previous_factor: float = 1.0) -> float:
    """Returns the largest factor of any group, since a single group may stop early."""
    if isinstance(scheduler, LambdaLR):
        return max(float(function(position)) for function in scheduler.lr_lambdas)
    rates = [previous_factor * rate for rate in scheduler.base_lrs]
    rates = _compute_rates(scheduler, rates, last_epoch=position, _step_count=position + 1, _is_initial=False)
    return max(float(rate / (base or 1)) for rate, base in zip(rates, scheduler.base_lrs, strict=True))


def create_factor_function(scheduler: LRScheduler) -> Callable[..., float] | None:
    """Returns `compute_factor` for a LambdaLR or a script's own class, if the position alone determines the rate."""
    if isinstance(scheduler, LambdaLR):
        return partial(compute_factor, scheduler)
    is_custom = type(scheduler).get_lr.__module__ != LRScheduler.__module__
    if is_custom and len(list_parts(scheduler)) == 1 and not _has_custom_step(scheduler):
        with contextlib.suppress(Exception):
            positions = [2**exponent for exponent in range(24)]
            # A scheduler that keeps its progress in attributes gives other rates once it has been at a late position.
            advanced = _copy_scheduler(scheduler)
            vars(advanced).update(last_epoch=positions[-1], _step_count=positions[-1] + 1, _is_initial=False)
            with warnings.catch_warnings(action="ignore"):
                advanced.get_lr()
            if all(
                compute_factor(_copy_scheduler(scheduler), position) == compute_factor(advanced, position, 0.5)
                for position in positions
            ):
                return partial(compute_factor, _copy_scheduler(scheduler))
    return None


def has_custom_steps(scheduler: LRScheduler) -> bool:
    """Returns whether any part has a `step` of the script's, which may have effects beyond the rates."""
    return any(map(_has_custom_step, list_parts(scheduler)))


def simulate_factors(scheduler: LRScheduler, count: int) -> list[float]:
    """Returns the largest rate at each of the first `count` positions, relative to the peak, from stepping a copy.

    The list ends where `step` raises. It is empty if the scheduler has begun.
    """
    rates: list[float] = []
    if get_position(scheduler) == 0:
        with suppress_output(scheduler), contextlib.suppress(Exception):
            duplicate = isolate_scheduler(scheduler)
            while len(rates) < count:
                rates.append(max(read_rates(duplicate.optimizer)))
                duplicate.step()
    peak = max(filter(math.isfinite, rates), default=0) or 1
    return [rate / peak for rate in rates]


@contextlib.contextmanager
def suppress_output(scheduler: LRScheduler) -> Iterator[None]:
    """Discards warnings, and what a `step` of the script's prints at positions that the run has not reached."""
    redirection = contextlib.redirect_stdout(io.StringIO()) if has_custom_steps(scheduler) else contextlib.nullcontext()
    with warnings.catch_warnings(action="ignore"), redirection:
        yield


def get_position(scheduler: LRScheduler | None) -> int:
    """Returns the steps that the scheduler has taken, which is not 0 if the script has loaded a checkpoint."""
    if isinstance(scheduler, ChainedScheduler):
        return get_position(scheduler._schedulers[0])
    return int(getattr(scheduler, "last_epoch", 0))
