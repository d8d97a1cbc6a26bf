"""Round times, and the time that each fault added, from a recorded history."""

import itertools
import statistics

import numpy as np

from tests.faults.history import Fault


def get_round_intervals(evidence):
    """Returns (round, start, end), bounded by the first times that anyone saw the round's parent and the round."""
    seen = sorted((number, event.time) for number, event in evidence.first_observed.items())
    return [(number, start, end) for (_, start), (number, end) in itertools.pairwise(seen) if number > 1]


def get_added_seconds(evidence):
    """Returns (fault, seconds): the longest round that overlaps the fault or follows it, minus the median round."""
    intervals = get_round_intervals(evidence)
    median = statistics.median(end - start for _, start, end in intervals) if intervals else 0.0
    added = []
    for fault in evidence.events[Fault]:
        durations = [end - start for _, start, end in intervals if end > fault.started_at and start < fault.time]
        durations += [end - start for _, start, end in intervals if start >= fault.time][:1]
        if durations:
            added.append((fault, max(0.0, max(durations) - median)))
    return added


def format_distributions(seconds_by_kind):
    """Returns a Markdown table with a row per kind."""
    lines = ["| Fault | Count | Median s | p90 s | Max s |", "|---|--:|--:|--:|--:|"]
    for kind, values in sorted(seconds_by_kind.items()):
        cells = " | ".join(f"{value:.1f}" for value in np.percentile(values, [50, 90, 100]))
        lines.append(f"| {kind} | {len(values)} | {cells} |")
    return "\n".join(lines)
