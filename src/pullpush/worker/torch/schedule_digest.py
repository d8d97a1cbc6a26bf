"""Summarizes a schedule, so that the leader can compare the workers of a round."""

from collections.abc import Iterable

import numpy as np
from blake3 import blake3
from torch.optim.lr_scheduler import LRScheduler

_POSITION_ATTRIBUTES = "T_0", "T_max", "_milestones", "milestones", "step_size", "total_iters", "total_steps"
_SAMPLE_COUNT = 33


def list_lengths(scheduler: LRScheduler | None) -> list[float]:
    """Returns the lengths and milestones of the scheduler and its phases, which do not depend on the initial rate."""
    values: list[float] = []
    for name in _POSITION_ATTRIBUTES:
        value = getattr(scheduler, name, None)
        positions = list(value) if isinstance(value, Iterable) else [value]
        values += [position for position in positions if isinstance(position, int | float)]
    return values + [value for part in getattr(scheduler, "_schedulers", []) for value in list_lengths(part)]


def describe_schedule(scheduler: LRScheduler, run_length: int) -> list[float]:
    """Returns numbers that determine later rates and do not change with the position, as far as they are known."""
    values = list_lengths(scheduler)
    for function in getattr(scheduler, "lr_lambdas", [])[-1:]:
        values += [float(function(int(position))) for position in np.linspace(0, run_length - 1, _SAMPLE_COUNT)]
    for part in getattr(scheduler, "_schedulers", []):
        # A function that belongs to a shorter phase need not be defined for the whole run.
        values += describe_schedule(part, run_length=1)
    return values


def compute_digest(values: list[float]) -> str:
    """Hashes `1 + values` in float32, because the last bits of a cosine differ between machines, most near zero."""
    return blake3((1 + np.array(values, np.float64)).astype(np.float32).tobytes()).hexdigest(8)
