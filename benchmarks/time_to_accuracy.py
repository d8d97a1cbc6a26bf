"""Multiplies simulated round counts by measured round times, for the time to within one point of synchronization.

python -m benchmarks.time_to_accuracy
python -m benchmarks.time_to_accuracy --system pullpush pullpush 276 2.4 3.7 14.1 --system gloo diloco 256 4.7 6 16.4

The counts are those of the suite `peers` of benchmarks.accuracy. Each system gets its fastest number of local steps.
"""

import argparse
import math
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.accuracy import REPORTED_SEEDS, RESULTS_PATH
from benchmarks.simulation.suites import LADDERS, METHODS, TARGET_BASELINE
from benchmarks.sweep import format_table, read_results, select_results

MAX_GAP = 1.0
LOCAL_STEP_COUNTS = (50, 100, 500)


class RoundCount(NamedTuple):
    """`bound` is ">" if the longest run missed the target, "<" if the shortest reached it, and otherwise empty."""

    value: float
    bound: str = ""


def interpolate_round_count(gaps: dict[int, float]) -> RoundCount:
    """Takes the final gap by run length. Returns the length at which it falls to MAX_GAP, linearly in the logarithm."""
    lengths = sorted(gaps)
    last_miss = max((length for length in lengths if gaps[length] > MAX_GAP), default=None)
    if last_miss is None:
        return RoundCount(lengths[0], "<")
    if last_miss == lengths[-1]:
        return RoundCount(last_miss, ">")
    next_length = lengths[lengths.index(last_miss) + 1]
    fraction = (gaps[last_miss] - MAX_GAP) / (gaps[last_miss] - gaps[next_length])
    return RoundCount(last_miss * (next_length / last_miss) ** fraction)


def compute_mean_gaps(results: list[dict], ladder: list[dict]) -> dict[int, float]:
    """Returns the gap to the baseline by run length, as the mean over the seeds for which both runs have finished."""
    gaps = {}
    for options in ladder:
        differences = [
            baseline["accuracy"] - run["accuracy"]
            for seed in REPORTED_SEEDS
            for baseline in select_results(results, TARGET_BASELINE, [seed])
            for run in select_results(results, options, [seed])
        ]
        if differences:
            gaps[options["round_count"]] = float(np.mean(differences))
    return gaps


def format_times(counts: dict[tuple, RoundCount], systems: list[list[str]], data: str) -> str:
    """Returns a table with each system's best time on `data`, and the ratios to the first system's."""
    lines, first_costs = [], None
    for name, method, machine_count, *round_seconds in systems:
        candidates = [
            (count.value * float(seconds) / 60, local_steps, count)
            for local_steps, seconds in zip(LOCAL_STEP_COUNTS, round_seconds, strict=True)
            if (count := counts.get((method, data, local_steps))) and math.isfinite(float(seconds))
        ]
        if not candidates:
            raise ValueError(f"{name} has no round time for a simulated number of local steps of {method} on {data}")
        minutes, local_steps, count = min(candidates)
        costs = np.array([minutes, minutes / 60 * int(machine_count)])
        first_costs = costs if first_costs is None else first_costs
        cells = [f"{count.bound}{value:.2f}" for value in (*costs, *costs / first_costs)]
        lines.append([name, local_steps, f"{count.bound}{count.value:.0f}", *cells])
    return format_table([data, "H", "rounds", "minutes", "machine-hours", "time ratio", "machine-hour ratio"], lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument(
        "--system",
        nargs=6,
        action="append",
        default=[],
        metavar=("NAME", "METHOD", "MACHINE_COUNT", *(f"SECONDS_AT_H{count}" for count in LOCAL_STEP_COUNTS)),
        help=f"METHOD is one of {', '.join(METHODS)}; count servers and auditors; nan stands for an unmeasured time",
    )
    parser.add_argument("--results", type=Path, default=RESULTS_PATH)
    arguments = parser.parse_args()
    results = read_results(arguments.results)
    gaps = {key: values for key, ladder in LADDERS.items() if (values := compute_mean_gaps(results, ladder))}
    counts = {key: interpolate_round_count(values) for key, values in gaps.items()}
    lines = [
        [*key, f"{count.bound}{count.value:.0f}", "; ".join(f"{item[0]}: {item[1]:.2f}" for item in gaps[key].items())]
        for key, count in counts.items()
    ]
    print(format_table(["method", "data", "H", "rounds", "gap by run length"], lines))
    for data in ("skewed", "shuffled") if arguments.system else ():
        print(f"\n{format_times(counts, arguments.system, data)}")


if __name__ == "__main__":
    main()
