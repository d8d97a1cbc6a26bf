"""The values that training scripts log, and their robust summary in each record. journal/training-metrics.md."""

import math
import statistics
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Annotated

from msgspec import Meta, Struct

MAX_METRIC_COUNT = 16
MAX_NAME_BYTES = 40
LEARNING_RATE = "learning_rate"

MetricValues = Annotated[
    dict[Annotated[str, Meta(max_length=MAX_NAME_BYTES)], float], Meta(max_length=MAX_METRIC_COUNT)
]
"""One worker's mean of each metric over one round."""


class MetricSummary(Struct, frozen=True):
    """One metric in one round. Whatever f workers report, each value lies between two honest workers' values."""

    median: float
    site_medians: dict[str, float]


def is_valid_name(name: object) -> bool:
    """Returns whether `name` is short text without control characters, which a terminal would interpret."""
    return isinstance(name, str) and name.isprintable() and 0 < len(name.encode()) <= MAX_NAME_BYTES


def summarize_metrics(
    reports: Mapping[int, MetricValues], worker_sites: Sequence[str], byzantine_count: int
) -> dict[str, MetricSummary]:
    """Returns the summary of each name that more than `2 * byzantine_count` workers report with a finite value."""
    samples = defaultdict[str, list[tuple[float, str]]](list)
    for worker, report in reports.items():
        for name, value in report.items():
            if is_valid_name(name) and math.isfinite(value):
                samples[name].append((value, worker_sites[worker]))
    names = sorted(samples, key=lambda name: (-len(samples[name]), name))[:MAX_METRIC_COUNT]
    return {
        name: _summarize_samples(sorted(samples[name]), byzantine_count)
        for name in sorted(names)
        if len(samples[name]) > 2 * byzantine_count
    }


def _summarize_samples(samples: Sequence[tuple[float, str]], byzantine_count: int) -> MetricSummary:
    # The attackers may be most of one site, so the fleet's `byzantine_count` extreme values at each end are clamped
    # first.
    lowest, highest = samples[byzantine_count][0], samples[-1 - byzantine_count][0]
    site_values = defaultdict[str, list[float]](list)
    for value, site in samples:
        site_values[site].append(min(max(value, lowest), highest))
    site_medians = {site: _compute_median(values) for site, values in sorted(site_values.items())}
    return MetricSummary(_compute_median([value for value, _ in samples]), site_medians)


def _compute_median(values: Sequence[float]) -> float:
    """Returns the median. The two middle values are halved first, since their sum could overflow."""
    return float(f"{statistics.median_low(values) / 2 + statistics.median_high(values) / 2:.6g}")
