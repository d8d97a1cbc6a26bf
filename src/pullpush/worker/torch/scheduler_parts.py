"""Reads the position and the rates of a torch scheduler, which may hold other schedulers."""

import contextlib
import copy
import inspect
import warnings
from collections import deque
from collections.abc import Callable
from functools import partial
from types import SimpleNamespace
from typing import Any

from torch.optim.lr_scheduler import ChainedScheduler, LambdaLR, LRScheduler, SequentialLR

from pullpush.worker.torch.group_options import assign_rates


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
    return _compute_rates(scheduler, rates, _is_initial=True)


def _copy_scheduler(scheduler: LRScheduler) -> Any:
    """Also copies the containers that `get_lr` may consume, but no model or loader that it refers to."""
    duplicate = copy.copy(scheduler)
    vars(duplicate).update(_copy_container(vars(scheduler)))
    return duplicate


def _copy_container(value: Any) -> Any:
    if type(value) is list:
        return list(map(_copy_container, value))
    if type(value) is dict:
        return {key: _copy_container(member) for key, member in value.items()}
    return copy.copy(value) if isinstance(value, list | dict | set | deque) else value


def _copy_optimizer(scheduler: LRScheduler, rates: list[Any]) -> SimpleNamespace:
    groups = [group | {"lr": rate} for group, rate in zip(scheduler.optimizer.param_groups, rates, strict=True)]
    return SimpleNamespace(**vars(scheduler.optimizer) | {"param_groups": groups})


def _compute_rates(scheduler: LRScheduler, previous_rates: list[Any], **attributes: object) -> list[Any]:
    """Calls `get_lr` of a copy of the scheduler that has `attributes`."""
    duplicate = _copy_scheduler(scheduler)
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
    function = partial(compute_factor, scheduler)
    if isinstance(scheduler, LambdaLR):
        return function
    is_custom = type(scheduler).get_lr.__module__ != LRScheduler.__module__
    if is_custom and len(list_parts(scheduler)) == 1 and not _has_custom_step(scheduler):
        with contextlib.suppress(Exception):
            positions = [2**exponent for exponent in range(24)]
            # A scheduler that keeps its progress in attributes gives other rates once it has been at a late position.
            advanced = _copy_scheduler(scheduler)
            advanced.optimizer = _copy_optimizer(scheduler, scheduler.base_lrs)
            vars(advanced).update(last_epoch=positions[-1], _step_count=positions[-1] + 1, _is_initial=False)
            with warnings.catch_warnings(action="ignore"):
                advanced.get_lr()
            if all(function(position) == compute_factor(advanced, position, 0.5) for position in positions):
                return function
    return None


def get_position(scheduler: LRScheduler | None) -> int:
    """Returns the steps that the scheduler has taken, which is not 0 if the script has loaded a checkpoint."""
    if isinstance(scheduler, ChainedScheduler):
        return get_position(scheduler._schedulers[0])
    return int(getattr(scheduler, "last_epoch", 0))
