"""Bounds what a round that no verdict can follow, and what a failed audit, can change in the outer step.

Both bounds scale with the inner learning rate, since a round changes the model in proportion to that rate.
"""

import numpy as np

from pullpush.algorithm.audit.inputs import AuditInputs
from pullpush.algorithm.audit.policy import AuditPolicy
from pullpush.algorithm.audit.verdicts import MAX_FAILURE_COUNT
from pullpush.algorithm.settings import ResolvedSettings

_MAX_ALERT_COUNT = 2 * MAX_FAILURE_COUNT - 1
"""The most alerts of one host: a wrong correction, a missing state, and the failure that removes it."""


def measure_rate(inputs: AuditInputs) -> float:
    """Returns the median worker's largest learning rate, summed over H steps. No minority can set it."""
    return float(np.median(inputs.rate_sums.max(axis=1) / np.maximum(inputs.sealed.step_fractions, 1e-9)))


def compute_final_factor(inputs: AuditInputs, policy: AuditPolicy, byzantine_count: int, rate_ratio: float) -> float:
    """Returns the factor on the outer rate and momentum. `rate_ratio` is the inner rate over the run's peak rate.

    The k-th of the final rounds moves the model at most 1 / k as far as a round at the peak rate, so that the final
    model is their average. See journal/bugs/wrong-1042-last-round-strike.md.
    """
    final_count = min(int(policy.final_round_fraction * inputs.round_count), policy.max_final_round_count)
    position = final_count - max(inputs.round_count - inputs.schedule_round, 0)
    return 1 / max(position * rate_ratio, 1) if byzantine_count else 1.0


def compute_alert_strength(
    inputs: AuditInputs, settings: ResolvedSettings, policy: AuditPolicy, byzantine_count: int, rate_ratio: float
) -> float:
    """Returns the fraction of the velocity that a failed audit drops.

    The velocity holds the progress of `1 / (1 - outer_momentum)` rounds. All failures that f workers can cause then
    cost at most `alert_budget` of the run. See journal/bugs/wrong-1041-repeated-alerts.md.
    """
    budget = policy.alert_budget * inputs.round_count * (1 - settings.outer_momentum)
    cost = _MAX_ALERT_COUNT * byzantine_count * rate_ratio
    return budget / cost if cost > budget else 1.0
