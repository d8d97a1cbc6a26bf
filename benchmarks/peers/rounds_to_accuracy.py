"""Simulates the rounds that a method needs to end within 1 point of every-step synchronization, for each H.

python -m benchmarks.peers.rounds_to_accuracy pullpush-mixture diloco-mixture --results rounds.jsonl

Each run's schedule fits its length. The reference is the stored baseline of `benchmarks.accuracy` with the same seed.
"""

import itertools
import math

import numpy as np

from benchmarks.accuracy import select_best_baseline
from benchmarks.peers.methods import METHODS, compute_decay_factor
from benchmarks.peers.tuned_settings import ATTACKS, TUNED_SETTINGS
from benchmarks.simulation.suites import SUITES as ACCURACY_SUITES
from benchmarks.sweep import RESULTS_PATH, format_table, read_results, run_suites, select_results
from pullpush.algorithm.settings import AUTO

TARGET_GAPS = 1.0, 1.5, 2.0


def resize_run(options, round_count):
    """Returns `options` for another length, with the same total decay and the same horizon per square root of it."""
    resized = options | {"round_count": round_count}
    if options["outer_momentum"] != AUTO:
        length_ratio = round_count / options["round_count"]
        resized["outer_momentum"] = round(1 - (1 - options["outer_momentum"]) / math.sqrt(length_ratio), 4)
    weight_decay = options["weight_decay"] * compute_decay_factor(options) / compute_decay_factor(resized)
    return resized | {"weight_decay": float(f"{weight_decay:.3g}")}


def lengthen_run(options, length_factor):
    """Returns `options` for a much longer run. Without drift correction, only a lower learning rate lowers the gap."""
    return options | {
        "round_count": length_factor * options["round_count"],
        "outer_momentum": round(1 - (1 - options["outer_momentum"]) / math.sqrt(length_factor), 4),
        "learning_rate": round(options["learning_rate"] / math.sqrt(length_factor), 4),
        "weight_decay": float(f"{options['weight_decay'] * length_factor**-0.25:.3g}"),
    }


def list_runs(row):
    options = {name: value for name, value in row.items() if name not in ("round_counts", "long_factors")}
    runs = [resize_run(options, round_count) for round_count in row["round_counts"]]
    return runs + [lengthen_run(options, factor) for factor in row["long_factors"]]


def estimate_round_count(gaps, target_gap):
    """Returns where `gaps`, by ascending round count, first reach `target_gap`, or a bound outside the runs.

    It interpolates in the logarithm of the round count.
    """
    if gaps[min(gaps)] <= target_gap:
        return f"under {min(gaps)}"
    for shorter, longer in itertools.pairwise(gaps):
        if gaps[longer] <= target_gap:
            fraction = (gaps[shorter] - target_gap) / (gaps[shorter] - gaps[longer])
            return str(round(shorter * (longer / shorter) ** fraction))
    return f"over {max(gaps)}"


def format_rows(rows, results, seeds):
    stored_results = read_results(RESULTS_PATH)
    lines = []
    for label, row in rows.items():
        baselines = select_best_baseline(ACCURACY_SUITES[row["task"]], stored_results, seeds)
        references = {baseline["options"]["seed"]: baseline["accuracy"] for baseline in baselines}
        gaps = {}
        for options in list_runs(row):
            if len(runs := select_results(results, options, references)) == len(seeds):
                gaps[options["round_count"]] = np.mean(
                    [references[run["options"]["seed"]] - run["accuracy"] for run in runs]
                )
        if len(gaps) > 1:
            counts = [estimate_round_count(gaps, target) for target in TARGET_GAPS]
            lines.append([label, ", ".join(f"{count}: {gap:.2f}" for count, gap in gaps.items()), *counts])
    return format_table(["run", "mean gap by round count", *(f"rounds to {gap:g}" for gap in TARGET_GAPS)], lines)


def create_suites():
    suites = {}
    for (method, task), settings in TUNED_SETTINGS.items():
        rows = {f"H = {row['local_steps']}": METHODS[method] | {"task": task} | row for row in settings}
        suites[f"{method}-{task}"] = rows
        best_row = next(iter(rows.values()))
        suites[f"{method}-{task}-attacked"] = {label: best_row | attack for label, attack in ATTACKS.items()}
    return suites


if __name__ == "__main__":
    run_suites(__doc__, create_suites(), format_rows, list_runs)
