"""Compares the default settings with every-step synchronization, in the simulation.

python -m benchmarks.accuracy mixture long-tail cnn --jobs 12
python -m benchmarks.accuracy custom --set worker_count=64 --set push=0.2
"""

import numpy as np

from benchmarks.simulation.suites import SUITES
from benchmarks.sweep import Rows, compute_means, format_table, run_suites, select_results

_COLUMNS = ("worst_class_accuracy", "worst_site_accuracy", "loss", "top_eigenvalue", "valley_width")


def select_best_baseline(rows: Rows, results: list[dict], seeds: list[int]) -> list[dict]:
    """Returns the runs of the baseline row with the highest mean accuracy."""
    candidates = [select_results(results, options, seeds) for options in rows.values() if options.get("is_baseline")]
    return max(filter(None, candidates), key=lambda runs: compute_means(runs, ["accuracy"]), default=[])


def format_rows(rows: Rows, results: list[dict], seeds: list[int]) -> str:
    """Returns a table of the means over the seeds. A gap is paired by seed with the best baseline."""
    runs_by_label = {label: runs for label, row in rows.items() if (runs := select_results(results, row, seeds))}
    if any("pretraining_steps" in row for row in rows.values()):
        return _format_warm_starts(runs_by_label)
    baselines = {run["options"]["seed"]: run["accuracy"] for run in select_best_baseline(rows, results, seeds)}
    lines = []
    for label, runs in runs_by_label.items():
        gaps = [baselines.get(run["options"]["seed"], np.nan) - run["accuracy"] for run in runs]
        early_accuracy = np.mean([run["curve"][3] if len(run.get("curve", ())) == 10 else np.nan for run in runs])
        accuracy, *means = compute_means(runs, ("accuracy", *_COLUMNS))
        lines.append([label, len(runs), accuracy, np.mean(gaps), max(gaps), early_accuracy, *means])
    return format_table(["run", "seeds", "accuracy", "gap", "worst gap", "at 40%", *_COLUMNS], lines)


def _format_warm_starts(runs_by_label: dict[str, list[dict]]) -> str:
    columns = "initial_accuracy", "largest_fall"
    lines = [
        [label, len(runs), *compute_means(runs, columns), max(run["largest_fall"] for run in runs)]
        for label, runs in runs_by_label.items()
    ]
    return format_table(["run", "seeds", *columns, "worst fall"], lines)


if __name__ == "__main__":
    run_suites(__doc__, SUITES, format_rows)
