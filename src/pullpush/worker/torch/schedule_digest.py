"""Describes a schedule's factors for the whole run, so that the leader can compare the workers of a round.

Stepping a torch scheduler through a million steps takes seconds, and its last bits depend on the initial rate. Its
parameters determine the same factors exactly. See journal/schedule-agreement.md.

Initial rates may differ between workers, and `eta_min` along with them. A user-defined scheduler class is compared
round by round. A worker that differs from at least half of a round's workers, and from more than f, raises ConfigError
after two such rounds.
"""

import math
from collections import Counter
from collections.abc import Iterable

import numpy as np
from blake3 import blake3
from torch.optim import lr_scheduler as schedulers
from torch.optim.lr_scheduler import LRScheduler

_LENGTH_ATTRIBUTES = "T_0", "T_max", "_milestones", "milestones", "step_size", "total_iters", "total_steps"
_SHAPE_ATTRIBUTES = "T_mult", "end_factor", "factor", "gamma", "power", "start_factor", "step_ratio", "total_size"
_OPTION_ATTRIBUTES = "_anneal_func_type", "mode", "scale_mode"
_FACTOR_RESOLUTION = 1e-4
"""Coarse enough for a rate in a float32 tensor, which is rounded differently for each initial rate."""


def describe_schedule(scheduler: LRScheduler, positions: list[int]) -> list[str]:
    """Returns texts that depend on the factors at `positions`, but not on the initial rate or on `eta_min`."""
    texts = [next(base.__name__ for base in type(scheduler).__mro__ if base.__module__ == LRScheduler.__module__)]
    for name in (*_LENGTH_ATTRIBUTES, *_SHAPE_ATTRIBUTES):
        value = getattr(scheduler, name, None)
        values = sorted(value.elements()) if isinstance(value, Counter) else value
        for number in values if isinstance(values, Iterable) else [values]:
            if isinstance(number, int | float | np.number):
                texts.append(f"{name}={number:.12g}")
    texts += [value for name in _OPTION_ATTRIBUTES if isinstance(value := getattr(scheduler, name, None), str)]
    texts += _describe_cycle(scheduler)
    for function in getattr(scheduler, "lr_lambdas", []):
        # The constructor of MultiplicativeLR does not call its function.
        first_position = int(isinstance(scheduler, schedulers.MultiplicativeLR))
        factors = [float(function(position)) for position in positions if position >= first_position]
        texts.append(compute_digest(factors))
    if scale := getattr(scheduler, "_scale_fn_custom", None):  # CyclicLR numbers its cycles from 1.
        texts.append(compute_digest([float(scale(position + 1)) for position in positions]))
    parts = getattr(scheduler, "_schedulers", [])
    starts = [0, *scheduler._milestones, math.inf] if isinstance(scheduler, schedulers.SequentialLR) else None
    for index, part in enumerate(parts):
        start, stop = starts[index : index + 2] if starts else (0, math.inf)
        texts += describe_schedule(part, [int(position - start) for position in positions if start <= position < stop])
    return texts


def _describe_cycle(scheduler: LRScheduler) -> list[str]:
    """Returns the rate ratios of OneCycleLR and CyclicLR, which take absolute rates instead of factors."""
    ratios = []
    if isinstance(scheduler, schedulers.OneCycleLR):
        group = scheduler.optimizer.param_groups[0]
        ratios = [group["initial_lr"] / group["max_lr"], group["min_lr"] / group["max_lr"]] if group["max_lr"] else []
        ratios += [phase["end_step"] for phase in scheduler._schedule_phases]
    elif isinstance(scheduler, schedulers.CyclicLR) and scheduler.max_lrs[0]:
        ratios = [scheduler.base_lrs[0] / scheduler.max_lrs[0]]
    return [f"{float(ratio):.5g}" for ratio in ratios]


def has_custom_formula(scheduler: LRScheduler) -> bool:
    """Returns whether a class of the script computes rates, so that `describe_schedule` does not determine them."""
    methods = [vars(base).get(name) for base in type(scheduler).__mro__ for name in ("get_lr", "step")]
    is_custom = any(method and not method.__module__.startswith(("torch.", "pullpush.")) for method in methods)
    return is_custom or any(map(has_custom_formula, getattr(scheduler, "_schedulers", [])))


def describe_factor(factor: float) -> str:
    """Rounds `factor`. The offset keeps simple factors, such as 1/32, away from the rounding boundaries."""
    return f"{factor / _FACTOR_RESOLUTION + 1 / math.pi:.0f}"


def compute_digest(values: list[float]) -> str:
    """Hashes `1 + values` in float32, because the last bits of a cosine differ between machines, most near zero."""
    return blake3((1 + np.array(values, np.float64)).astype(np.float32).tobytes()).hexdigest(8)


def hash_texts(texts: list[str]) -> str:
    """Hashes a result of `describe_schedule`."""
    return blake3(" ".join(texts).encode()).hexdigest(8)
