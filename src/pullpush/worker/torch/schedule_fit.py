"""Checks that a scheduler is sized for the run, from its parameters: replaying a million steps would take too long.

A scheduler does not fit if a cosine or one-cycle schedule ends before the run or its next phase; if a decay ends, or a
stepwise decay begins, beyond 1.5 times the run's length; if a warm-up or a phase's start lies beyond the run's end; if
the rate is zero for more than the last tenth of the run; or if, in the first tenth, a stepwise or exponential decay
reaches 1%, or a linear decay reaches a floor below half of its peak.

The same limits apply to the sampled values of a `LambdaLR`, a `MultiplicativeLR` and a script's own class. If the rate
is no function of the position, a copy of the scheduler is stepped.
"""

import contextlib
import itertools
from collections.abc import Callable

import numpy as np
from torch.optim import lr_scheduler as schedulers
from torch.optim.lr_scheduler import LRScheduler

from pullpush.worker.torch.schedule_digest import has_custom_formula
from pullpush.worker.torch.scheduler_parts import compute_factor, create_factor_function, simulate_factors

MIN_RATE = -1e-9
"""A rate that decays to zero can be negative by a rounding error."""
_MAX_LENGTH_FACTOR = 1.5
"""A cosine that is this much longer than the run ends at a quarter of its peak."""
_MAX_ZERO_RATE_FRACTION = 0.1
"""The largest part of the run that may remain after the rate has reached zero."""
_EARLY_FRACTION = 0.1
_MIN_EARLY_FACTOR = 0.011
"""A stepwise or exponential decay must still be above this factor after _EARLY_FRACTION of the run."""
_MAX_FLOOR_FRACTION = 0.5
"""A decay that ends within _EARLY_FRACTION of the run must stay above this part of its peak."""
_SAMPLE_COUNT = 201
_MAX_SAMPLED_LENGTH_FACTOR = 10_000
"""How many run lengths are searched for the end of a decay. It covers a length in steps under a count of rounds."""
_MIN_SIMULATED_COUNT = 100_000
"""A copy of a scheduler is stepped this far, which takes about a second, or through two run lengths."""
_UNDERFLOW_FACTOR = 1e-30
"""Only an exponential decay has a positive factor below this, and it reaches zero by underflow."""


def get_length(scheduler: LRScheduler) -> int | None:
    """Returns the position at which the scheduler's last decay ends, if it has one."""
    if isinstance(scheduler, schedulers.SequentialLR):
        length = get_length(scheduler._schedulers[-1])
        return None if length is None else max(scheduler._milestones, default=0) + length
    if isinstance(scheduler, schedulers.ChainedScheduler):
        lengths = [get_length(part) for part in scheduler._schedulers]
        return max((length for length in lengths if length), default=None)
    if isinstance(scheduler, schedulers.LinearLR):
        return scheduler.total_iters if scheduler.end_factor < scheduler.start_factor else None
    if isinstance(scheduler, schedulers.PolynomialLR):
        return scheduler.total_iters
    return getattr(scheduler, "total_steps", getattr(scheduler, "T_max", None))


def is_sized_for(scheduler: LRScheduler, run_length: int) -> bool:
    """Returns whether the scheduler fits a run of `run_length` positions and has an end that is near the run's."""
    if isinstance(scheduler, schedulers.LambdaLR):
        has_end = _has_decay_end(scheduler, run_length)
    elif isinstance(scheduler, schedulers.SequentialLR | schedulers.ChainedScheduler) and not get_length(scheduler):
        start = max(getattr(scheduler, "_milestones", []), default=0)
        parts = scheduler._schedulers[-1:] if start else scheduler._schedulers
        has_end = start < run_length and any(is_sized_for(part, run_length - start) for part in parts)
    else:
        min_length = (1 - _MAX_ZERO_RATE_FRACTION) * run_length - 1
        length = get_length(scheduler)
        has_end = length is not None and length != 0 and length >= min_length
    return has_end and find_mismatch(scheduler, run_length) is None


def find_mismatch(scheduler: LRScheduler, run_length: int, phase: range | None = None) -> str | None:
    """Describes why the scheduler does not fit a run of `run_length` positions, or returns None.

    `phase` is the range of positions at which the scheduler is active as a part of a SequentialLR; by default the whole
    run.
    """
    phase = range(run_length) if phase is None else phase
    if isinstance(scheduler, schedulers.SequentialLR):
        starts = [phase.start + milestone for milestone in [0, *scheduler._milestones]]
        if starts[-1] > phase.stop:
            return f"the last phase of SequentialLR starts at {starts[-1]:,}"
        phases = [range(start, stop) for start, stop in itertools.pairwise([*starts, phase.stop])]
        for part, part_phase in zip(scheduler._schedulers, phases, strict=True):
            if part_phase and (mismatch := find_mismatch(part, run_length, part_phase)):
                return mismatch
        return None
    if isinstance(scheduler, schedulers.ChainedScheduler):
        for part in scheduler._schedulers:
            if mismatch := find_mismatch(part, run_length, phase):
                return mismatch
        return None
    is_lambda = isinstance(scheduler, schedulers.LambdaLR)
    if not is_lambda and (length := get_length(scheduler)) is not None:
        return _find_length_mismatch(scheduler, length, run_length, phase)
    get_factor, sampled_count = create_factor_function(scheduler), _MAX_SAMPLED_LENGTH_FACTOR * run_length
    is_recursive = has_custom_formula(scheduler) or isinstance(scheduler, schedulers.MultiplicativeLR)
    if not get_factor and is_recursive:
        factors = simulate_factors(scheduler, min(max(2 * run_length, _MIN_SIMULATED_COUNT), sampled_count))
        if len(factors) >= len(phase):
            get_factor, sampled_count = factors.__getitem__, len(factors)
    if get_factor:
        mismatch = _find_function_mismatch(get_factor, run_length, phase, sampled_count)
        return mismatch and f"{type(scheduler).__name__}'s {mismatch}"
    return _find_unbounded_mismatch(scheduler, run_length, phase) if phase.stop == run_length else None


def _find_length_mismatch(scheduler: LRScheduler, length: int, run_length: int, phase: range) -> str | None:
    end = phase.start + length
    if isinstance(scheduler, schedulers.LinearLR | schedulers.PolynomialLR):
        floor = getattr(scheduler, "end_factor", 0) / getattr(scheduler, "start_factor", 1)
        is_too_short = floor == 0 and _exceeds_zero_rate_limit(phase.stop - end, run_length)
        is_too_short |= phase.stop == run_length and _is_early_floor(end, floor, run_length)
    else:
        # Past its length, a cosine rises again and a one-cycle schedule raises ValueError.
        is_too_short = end < phase.stop - 1
    name = type(scheduler).__name__
    if is_too_short and phase.stop < run_length:
        return f"{name} ends at {end:,}, before the next phase starts at {phase.stop:,}"
    if is_too_short or (phase.stop == run_length and _exceeds_length_limit(end, run_length)):
        detail = f" ({name} of length {length:,} from {phase.start:,} on)" if phase.start else ""
        return f"the scheduler's length is {end:,}{detail}"
    return None


def _find_unbounded_mismatch(scheduler: LRScheduler, run_length: int, phase: range) -> str | None:
    """Checks a scheduler that has no end: it must finish its warm-up, and decay neither too late nor too early."""
    name = type(scheduler).__name__
    warm_up_length = 0
    first_decay = 0
    early_position = int(_EARLY_FRACTION * len(phase))
    early_factor = 1.0
    if isinstance(scheduler, schedulers.LinearLR) and scheduler.start_factor < scheduler.end_factor:
        warm_up_length = scheduler.total_iters
    elif isinstance(scheduler, schedulers.CyclicLR):
        warm_up_length = round(scheduler.total_size * scheduler.step_ratio)
    elif isinstance(scheduler, schedulers.CosineAnnealingWarmRestarts):
        first_decay = scheduler.T_0
    elif isinstance(scheduler, schedulers.StepLR) and scheduler.gamma < 1:
        first_decay = scheduler.step_size
        early_factor = scheduler.gamma ** (early_position // scheduler.step_size)
    elif isinstance(scheduler, schedulers.MultiStepLR) and scheduler.gamma < 1:
        first_decay = min(scheduler.milestones, default=0)
        decay_count = sum(count for milestone, count in scheduler.milestones.items() if milestone <= early_position)
        early_factor = scheduler.gamma**decay_count
    elif isinstance(scheduler, schedulers.ExponentialLR) and scheduler.gamma < 1:
        early_factor = scheduler.gamma**early_position
    if warm_up_length > len(phase):
        return f"the warm-up of {name} ends at {phase.start + warm_up_length:,}"
    if _exceeds_length_limit(phase.start + first_decay, run_length):
        return f"the first period of {name} ends at {phase.start + first_decay:,}"
    if early_factor < _MIN_EARLY_FACTOR:
        return f"{name} has multiplied the rate by {early_factor:.2g} at {phase.start + early_position:,}"
    return None


def _find_function_mismatch(
    get_factor: Callable[[int], float], run_length: int, phase: range, sampled_count: int
) -> str | None:
    positions = np.unique(np.linspace(0, len(phase) - 1, _SAMPLE_COUNT).astype(int))
    factors = np.array([get_factor(int(position)) for position in positions])
    is_invalid = np.isnan(factors) | (factors < MIN_RATE)
    if is_invalid.any():
        index = is_invalid.argmax()
        return f"factor is {factors[index]:.3g} at {phase.start + positions[index]:,}"
    if phase.stop < run_length or not factors.any():
        return None
    end = phase.start + int(positions[np.flatnonzero(factors)[-1]]) + 1
    if _exceeds_zero_rate_limit(run_length - end, run_length):
        return f"factor is 0 from about {end:,} on"
    if len(factors) > 2 and (np.diff(factors) > 0).all():
        return f"warm-up has not ended at {run_length - 1:,}"
    return _find_early_end(get_factor, run_length, phase) or _find_late_end(
        get_factor, run_length, phase, sampled_count
    )


def _find_late_end(get_factor: Callable[[int], float], run_length: int, phase: range, sampled_count: int) -> str | None:
    """Detects a decay that begins beyond the length limit, or that ends there and is less than half done in the run."""
    limit = _MAX_LENGTH_FACTOR * run_length + 1 - phase.start
    positions = np.geomspace(len(phase), sampled_count, 5 * _SAMPLE_COUNT)
    positions = np.unique(positions.round().astype(int)) - 1
    peak = max(get_factor(int(position)) for position in np.linspace(0, len(phase) - 1, _SAMPLE_COUNT))
    factors = [get_factor(len(phase) - 1)]
    with contextlib.suppress(Exception):  # The function need not be defined beyond the run.
        for position in positions[1:]:
            factor = max(get_factor(int(position)), 0)
            if factor > factors[-1] and factors[-1] < max(factors):  # A restart, or a cosine beyond its end.
                break
            factors.append(factor)
    if not len(falls := np.flatnonzero(np.diff(factors) < 0)):
        return None
    if factors[0] >= peak and positions[falls[0]] >= limit:
        return f"decay begins at about {phase.start + positions[falls[0] + 1]:,}"
    end, floor = positions[falls[-1] + 1], min(factors[falls[0] :])
    has_end = end < positions[-1] / 2 and not any(0 < factor < _UNDERFLOW_FACTOR for factor in factors)
    if has_end and end > limit and factors[0] > (peak + floor) / 2:
        return f"decay ends at about {phase.start + end:,}"
    return None


def _find_early_end(get_factor: Callable[[int], float], run_length: int, phase: range) -> str | None:
    """Detects a decay that is over early, or a cosine that rises again after its end."""
    # Evenly spaced samples would miss a decay that is sized in rounds and counts steps.
    positions = np.unique(np.geomspace(1, len(phase), 5 * _SAMPLE_COUNT).round().astype(int)) - 1
    factors = np.array([get_factor(int(position)) for position in positions])
    slopes = np.diff(factors)
    if not (slopes < 0).any():
        return None
    peak_index = int((slopes < 0).argmax())
    rises = np.flatnonzero(slopes[peak_index:] > 0)
    if len(rises) == 0:
        end = phase.start + int(positions[np.flatnonzero(slopes)[-1] + 1])
        if _is_early_floor(end, factors[-1] / factors[peak_index], run_length):
            return f"factor stays at {factors[-1]:.3g} from about {end:,} on"
        early_position = int(_EARLY_FRACTION * len(phase))
        early_factor = get_factor(early_position) / factors[peak_index]
        if early_position > positions[peak_index] and early_factor < _MIN_EARLY_FACTOR:
            return f"decay has multiplied the rate by {early_factor:.2g} at {phase.start + early_position:,}"
        return None
    end = int(positions[peak_index + rises[0]])
    distance = max(1, (end - int(positions[peak_index])) // 10)
    if end + 2 * distance >= len(phase) or not _exceeds_zero_rate_limit(len(phase) - end, run_length):
        return None
    before, after, later = (get_factor(end + multiple * distance) - get_factor(end) for multiple in (-1, 1, 2))
    # A cosine is symmetric and quadratic around its minimum, unlike a restart or a triangular cycle.
    if before / 2 < after < 2 * before and later > 2.5 * after:
        return f"cosine ends at about {phase.start + end:,} and then rises again"
    return None


def _is_early_floor(end: int, floor_fraction: float, run_length: int) -> bool:
    return end < _EARLY_FRACTION * run_length and floor_fraction < _MAX_FLOOR_FRACTION


def _has_decay_end(scheduler: schedulers.LambdaLR, run_length: int) -> bool:
    """Returns whether the factor only falls after its peak, and reaches zero or a floor near the run's end."""
    with contextlib.suppress(Exception):  # A function that is sized in another unit need not be defined here.
        # Evenly spaced samples of a periodic function can look like a single decay.
        positions = np.geomspace(1, run_length, _SAMPLE_COUNT).round()
        factors = np.array([compute_factor(scheduler, int(position)) for position in positions])
        if not (np.diff(factors[factors.argmax() :]) <= 0).all():
            return False
        last, drop = factors[-1], factors.max() - factors[-1]
        if compute_factor(scheduler, run_length // 2) - last <= 0.1 * drop:
            return False
        if abs(last) < 1e-9:
            return True
        # Unlike an inverse square root, a decay with an end does not fall much further.
        return bool(compute_factor(scheduler, int(_MAX_LENGTH_FACTOR * run_length)) > last - 0.01 * drop)
    return False


def find_late_decay(scheduler: LRScheduler, rounds: int, local_steps: int) -> str | None:
    """Describes a LambdaLR that decays within the run's steps but hardly within its rounds, or returns None."""
    for part in getattr(scheduler, "_schedulers", [])[-1:]:
        return find_late_decay(part, rounds, local_steps)
    if not isinstance(scheduler, schedulers.LambdaLR):
        return None
    with contextlib.suppress(Exception):  # A function that is sized in rounds need not be defined here.
        positions = np.linspace(0, _MAX_LENGTH_FACTOR * rounds + 1, _SAMPLE_COUNT)
        early = np.array([compute_factor(scheduler, int(position)) for position in positions])
        early_drop = (np.maximum.accumulate(early) - early).max()
        positions = np.linspace(0, rounds * local_steps - 1, _SAMPLE_COUNT)
        factors = np.array([compute_factor(scheduler, int(position)) for position in positions])
        drop = (np.maximum.accumulate(factors) - factors).max()
        if factors.min() >= MIN_RATE and drop > 0.25 * factors.max() and early_drop < 0.2 * drop:
            return f"LambdaLR's factor falls mostly after {int(_MAX_LENGTH_FACTOR * rounds):,}, as if sized in steps"
    return None


def _exceeds_zero_rate_limit(zero_rate_count: int, run_length: int) -> bool:
    return zero_rate_count > _MAX_ZERO_RATE_FRACTION * run_length + 1


def _exceeds_length_limit(position: int, run_length: int) -> bool:
    return position > _MAX_LENGTH_FACTOR * run_length + 1
