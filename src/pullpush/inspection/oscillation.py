"""Detects a run whose outer step kept oscillating. See journal/bugs/accuracy-1-outer-oscillation.md."""

from pullpush.inspection.run_statistics import RunStatistics

_UNSETTLED_RATE_FRACTION = 0.3


def describe_oscillation(statistics: RunStatistics) -> list[str]:
    """Returns a degradation message if the damping held the outer rate near its minimum in most rounds."""
    manifest = statistics.records[0].manifest
    limit = _UNSETTLED_RATE_FRACTION * (manifest.settings.get("algorithm.outer_rate", 0) if manifest else 0)
    damped_count = sum(record.commit.outer_rate < limit for record in statistics.rounds)
    if 2 * damped_count <= len(statistics.rounds):
        return []
    return [
        f"training oscillated, so the outer rate was under {_UNSETTLED_RATE_FRACTION:.0%} of outer_rate in "
        f"{damped_count} of {len(statistics.rounds)} rounds (mix the shards' data, or lower the learning rate)"
    ]
