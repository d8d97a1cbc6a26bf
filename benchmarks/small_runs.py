"""Compares the default settings with plain averaging, on fleets and runs that are too small for a high outer gain.

python -m benchmarks.small_runs grid --fashion-directory DIRECTORY   # about 4 core-hours
"""

import itertools

import numpy as np

from benchmarks.sweep import Rows, format_table, run_suites, select_results

_MAX_LOSS = 0.5
_PLAIN_AVERAGING = {
    "outer_rate": 1,
    "outer_momentum": 0,
    "drift_gain": 0,
    "pull": 1,
    "push": 0,
    "second_moment": "element",
}
_AXES = (
    [{"task": task} for task in ("mixture", "fashion-mnist")],
    [{}, {"optimizer": "adamw", "learning_rate": 0.002, "weight_decay": 0.01}],
    [{"concentration": concentration} for concentration in (0.1, 1000)],
    [{}, {"pretraining_steps": 2500}],
    [{"worker_count": count} for count in (4, 16, 64)],
    [{"round_count": rounds, "local_steps": steps} for rounds, steps in ((20, 20), (10, 100), (100, 40), (30, 300))],
)


def create_rows() -> Rows:
    """Returns every combination of `_AXES`. Both sides of the comparison have the rule `mean` and no stragglers."""
    rows = {}
    for parts in itertools.product(*_AXES):
        options = {name: value for part in parts for name, value in part.items()}
        label = " ".join(f"{name}={value}" for name, value in options.items())
        rows[label] = options | {"rule": "mean", "has_stragglers": False}
    return rows


def list_runs(options: dict) -> list[dict]:
    return [options, options | _PLAIN_AVERAGING]


def format_rows(rows: Rows, results: list[dict], seeds: list[int]) -> str:
    """Returns the mean gain over plain averaging, and a table of the settings that lose more than `_MAX_LOSS`."""
    gains = {}
    for label, options in rows.items():
        default_runs, plain_runs = (select_results(results, run, seeds) for run in list_runs(options))
        if default_runs and len(default_runs) == len(plain_runs):
            pairs = zip(default_runs, plain_runs, strict=True)
            gains[label] = float(np.mean([default["accuracy"] - plain["accuracy"] for default, plain in pairs]))
    losses = [[label, -gain] for label, gain in gains.items() if gain < -_MAX_LOSS]
    summary = f"{len(gains)} settings gain {np.mean(list(gains.values())):.2f} points on average."
    return f"{summary}\n\n{format_table(['setting', 'points lost'], losses)}"


if __name__ == "__main__":
    run_suites(__doc__, {"grid": create_rows()}, format_rows, list_runs)
