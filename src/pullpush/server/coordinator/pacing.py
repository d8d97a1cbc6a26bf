"""Fits the rest of the schedule into the time until `finish_by`. See journal/finish-by.md."""

import math
import statistics
import time
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, replace

from pullpush.config import Config
from pullpush.protocol.messages import ContributionHeader
from pullpush.protocol.records import NO_PAUSES, PauseTotals, Record
from pullpush.server.coordinator.round_state import estimate_deadline

EXPORT_RESERVE_SECONDS = 5.0
COST_WINDOW_SIZE = 9
"""The number of recent rounds that the estimate uses."""
MIN_COST_COUNT_TO_SKIP = 3
"""The measured rounds that skipping needs. Skipping cannot be undone, so a single slow round must not cause it."""
MAX_SKIPPED_FRACTION = 0.1
"""The most of the schedule that one round may skip. A run that needs more misses `finish_by`, and stays resumable."""
STRAGGLER_SLOWDOWN = 3
"""A shortened round keeps this multiple of `min_local_steps`, so that a worker this much slower still contributes."""


@dataclass(frozen=True)
class RoundCost:
    """A round of n steps takes `n * step_seconds + overhead_seconds`."""

    step_seconds: float
    overhead_seconds: float


@dataclass(frozen=True)
class Pace:
    """The schedule's position after the sealed round, and the local steps of the next round."""

    schedule_round: int
    next_local_steps: int
    pauses: PauseTotals = NO_PAUSES
    """The script's pauses up to and including the sealed round."""


def measure_round_cost(
    headers: Sequence[ContributionHeader],
    seconds_between_seals: float | None,
    collect_seconds: float = 0.0,
    reserved_seconds: float = 0.0,
) -> RoundCost:
    """Returns the cost of a sealed round, from its median worker.

    `seconds_between_seals` is None in a leader's first round, whose duration includes the wait for the workers.
    `collect_seconds` is how long the round was open, up to its fixed deadline, and 0 without one. Pauses up to
    `reserved_seconds` do not count as cost, since the plan has reserved that time.
    """
    step_seconds = statistics.median(
        (header.loop_seconds - min(header.paused_seconds, reserved_seconds)) / header.steps for header in headers
    )
    if seconds_between_seals is None:
        return RoundCost(step_seconds, 0.0)
    train_seconds = statistics.median(header.loop_seconds for header in headers)
    # The wait for stragglers is not overhead: it shrinks with the steps, as the deadline does.
    straggler_seconds = max(collect_seconds - estimate_deadline(list(headers)), 0.0)
    step_seconds += straggler_seconds / statistics.median(header.steps for header in headers)
    return RoundCost(step_seconds, max(seconds_between_seals - train_seconds - straggler_seconds, 0.0))


def compute_pause_reserve(
    pause_seconds: float,
    pauses: PauseTotals,
    planned_step_count: int,
    step_seconds: float,
    available_seconds: float,
    spare_seconds: float,
) -> float:
    """Returns the part of `available_seconds` to reserve for the declared `pause_seconds` that `pauses` have not used.

    `pause_seconds` is the total for `planned_step_count` steps. A run without time for all steps reserves only the
    share of the steps that fit, plus one pause. The first pause may be the whole total, so until then it also reserves
    the `spare_seconds` that the shortest rounds would leave. See journal/bugs/wrong-116-periodic-validation.md.
    """
    paused_step_seconds = max(pause_seconds / planned_step_count, pauses.seconds / max(pauses.step_count, 1))
    step_count = max(available_seconds - pauses.longest_seconds, 0) / (step_seconds + paused_step_seconds)
    expected_seconds = step_count * paused_step_seconds + pauses.longest_seconds
    if not pauses.seconds:
        expected_seconds = max(expected_seconds, spare_seconds)
    return min(max(pause_seconds - pauses.seconds, 0), expected_seconds, available_seconds)


def plan_pace(
    *,
    completed_count: int,
    round_count: int,
    local_steps: int,
    min_local_steps: int,
    deadline_seconds: float | None,
    seconds_left: float | None,
    costs: Sequence[RoundCost],
    pause_seconds: float = 0.0,
    pauses: PauseTotals = NO_PAUSES,
) -> Pace:
    """Shortens the rounds of a late run, and skips rounds of its schedule only if the shortest would not fit.

    `completed_count` is the schedule's position before the sealed round, and the last of `costs` is the sealed round's.
    `pause_seconds` is `run.pause_seconds`, and `pauses` is the part of it that has been used.
    """
    unchanged = Pace(completed_count + 1, local_steps)
    remaining_count = round_count - completed_count - 1
    if seconds_left is None or seconds_left <= 0 or remaining_count <= 0:
        return unchanged
    # The median leaves out rounds that contain an outage or a warm-up.
    recent_costs = costs[-COST_WINDOW_SIZE:]
    step_seconds = max(statistics.median_low(cost.step_seconds for cost in recent_costs), 1e-9)
    overhead_seconds = statistics.median_low(cost.overhead_seconds for cost in recent_costs)
    available_seconds = max(seconds_left - EXPORT_RESERVE_SECONDS - overhead_seconds, 0)
    most_steps = local_steps
    if deadline_seconds is not None:  # A fixed deadline limits the steps that a round can have.
        most_steps = min(max(int(deadline_seconds / step_seconds), min_local_steps), local_steps)
    fewest_steps = min(STRAGGLER_SLOWDOWN * min_local_steps, most_steps)
    shortest_order = fewest_steps if fewest_steps < most_steps else local_steps
    available_seconds -= compute_pause_reserve(
        pause_seconds,
        pauses,
        round_count * local_steps,
        step_seconds + overhead_seconds / local_steps,
        available_seconds,
        available_seconds - remaining_count * (fewest_steps * step_seconds + overhead_seconds),
    )
    fitting_steps = int((available_seconds / remaining_count - overhead_seconds) / step_seconds)
    if fitting_steps >= most_steps:
        return unchanged
    if fitting_steps >= fewest_steps:
        return Pace(completed_count + 1, fitting_steps)
    if len(costs) < MIN_COST_COUNT_TO_SKIP:
        return Pace(completed_count + 1, shortest_order)

    # At least one round remains, so that the final model is trained at the end of the schedule.
    fitting_count = int(available_seconds / (fewest_steps * step_seconds + overhead_seconds))
    fitting_count = min(max(fitting_count, 1), remaining_count)
    excess_per_round = (remaining_count - fitting_count) / fitting_count
    # A small excess may still be made up. A large excess is rounded up, or the last rounds would exceed
    # MAX_SKIPPED_FRACTION.
    skipped_count = round(excess_per_round) if excess_per_round < 1 else math.ceil(excess_per_round)
    if skipped_count > math.ceil(MAX_SKIPPED_FRACTION * round_count):
        return unchanged
    return Pace(completed_count + 1 + skipped_count, shortest_order)


class Pacer:
    """Keeps the costs of one leader's recent rounds."""

    def __init__(self) -> None:
        self._costs: deque[RoundCost] = deque(maxlen=COST_WINDOW_SIZE - 1)
        self._previous_sealed_at: float | None = None
        self._planned: tuple[RoundCost, float] | None = None

    def plan_round(
        self,
        config: Config,
        parent: Record,
        headers: Sequence[ContributionHeader],
        sealed_at: float,
        collect_seconds: float = 0.0,
    ) -> Pace:
        """Returns the pace for an attempt after `parent` whose contributions have `headers`."""
        seconds_between_seals = None if self._previous_sealed_at is None else sealed_at - self._previous_sealed_at
        planned_seconds = config.run.pause_seconds or 0.0
        reserved_seconds = max(planned_seconds - parent.pauses.seconds, 0.0)
        cost = measure_round_cost(headers, seconds_between_seals, collect_seconds, reserved_seconds)
        pauses = parent.pauses.add_round(
            statistics.median(header.paused_seconds for header in headers),
            statistics.median_low(header.steps for header in headers),
        )
        self._planned = cost, sealed_at
        pace = plan_pace(
            completed_count=parent.commit.schedule_round,
            round_count=config.run.rounds,
            local_steps=config.run.local_steps,
            min_local_steps=config.min_local_steps,
            deadline_seconds=config.run.deadline_seconds,
            seconds_left=config.run.finish_by.timestamp() - time.time() if config.run.finish_by else None,
            costs=[*self._costs, cost],
            pause_seconds=planned_seconds,
            pauses=pauses,
        )
        return replace(pace, pauses=pauses)

    def close_round(self) -> None:
        """Records the cost of the last planned attempt, which has committed."""
        assert self._planned is not None
        cost, self._previous_sealed_at = self._planned
        self._costs.append(cost)
