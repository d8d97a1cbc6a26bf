"""Measures the accuracy that Byzantine workers cost, in the single-process simulation.

python -m benchmarks.attacks catalog --seeds 0 --jobs 10
python -m benchmarks.attacks custom --set 'attack="ipm"' --set strength=0.3 --set worker_count=64
"""

from benchmarks.attack_suites import SUITES
from benchmarks.simulation.problem import Scenario
from benchmarks.sweep import Rows, compute_means, format_table, run_suites, select_fields, select_results

_COLUMNS = ("worst_class_accuracy", "worst_site_accuracy", "honest_trust", "attacker_trust")


def list_runs(options: dict) -> list[dict]:
    """Returns a row's fault-free default run, and the row itself."""
    return [select_fields(options, Scenario), options]


def format_rows(rows: Rows, results: list[dict], seeds: list[int]) -> str:
    """Returns a table of the means over the seeds. Points lost are paired by seed with the fault-free default run."""
    lines = []
    for label, options in rows.items():
        runs = select_results(results, options, seeds)
        losses = [
            reference["accuracy"] - run["accuracy"]
            for run in runs
            for reference in select_results(results, select_fields(options, Scenario), [run["options"]["seed"]])
        ]
        if losses:
            accuracy, *means = compute_means(runs, ("accuracy", *_COLUMNS))
            lines.append([label, len(runs), accuracy, sum(losses) / len(losses), max(losses), *means])
    return format_table(["run", "seeds", "accuracy", "points lost", "worst seed", *_COLUMNS], lines)


if __name__ == "__main__":
    run_suites(__doc__, SUITES, format_rows, list_runs)
