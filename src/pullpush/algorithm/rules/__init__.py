"""The aggregation rules. To add a rule, subclass AggregationRule in a new file and list it in RULES."""

from __future__ import annotations

import pkgutil
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from pullpush.algorithm.rules.interface import AggregationRule
    from pullpush.algorithm.settings import AlgorithmSettings

RULES = {
    "spectral": "pullpush.algorithm.rules.spectral:SpectralRule",
    "audited": "pullpush.algorithm.rules.audited:AuditedRule",
    "trimmed_mean": "pullpush.algorithm.rules.coordinate_wise:TrimmedMeanRule",
    "median": "pullpush.algorithm.rules.coordinate_wise:MedianRule",
    "mean": "pullpush.algorithm.rules.mean:MeanRule",
}
"""Classes by value of `algorithm.rule`. They are imported on first use, so that loading a cluster file skips Numba."""


def create_rule(settings: AlgorithmSettings) -> AggregationRule:
    """Returns the rule that `settings.rule` names."""
    rule: AggregationRule = pkgutil.resolve_name(RULES[settings.rule])(settings)
    return rule
