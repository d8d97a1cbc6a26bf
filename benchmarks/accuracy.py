"""Compares the README's loop under the audited rule with every-step synchronization, in the simulation.

python -m benchmarks.accuracy short night --jobs 12 --results results.jsonl
python -m benchmarks.accuracy custom --set worker_count=64 --set push=0.2 --results results.jsonl
"""

import time
from pathlib import Path

import msgspec
import torch
from threadpoolctl import threadpool_limits

from benchmarks.simulation.audited_cluster import AuditedSimulation
from benchmarks.simulation.auditors import AuditOptions
from benchmarks.simulation.baseline import train_baseline
from benchmarks.simulation.cluster import Simulation
from benchmarks.simulation.peer_cluster import PeerSimulation
from benchmarks.simulation.problem import Scenario
from benchmarks.simulation.suites import SUITES
from benchmarks.sweep import Rows, compute_means, format_table, run_suites, select_fields, select_results
from pullpush.algorithm.audit.policy import AuditPolicy
from pullpush.algorithm.settings import AlgorithmSettings

RESULTS_PATH = Path(__file__).parent / "results" / "accuracy.jsonl"
REPORTED_SEEDS = (70, 71, 72)
_COLUMNS = ("worst_class_accuracy", "worst_site_accuracy", "loss")


def _create_simulation(scenario: Scenario, options: dict) -> Simulation:
    names = options.keys() - {*vars(scenario), "is_baseline", "is_peer", "night_count"}
    settings = {name: options[name] for name in names}
    if options.get("is_peer"):
        return PeerSimulation(scenario, **settings)
    if "rule" in settings:
        return Simulation(scenario, msgspec.convert(settings, AlgorithmSettings))
    return AuditedSimulation(scenario, msgspec.convert(settings, AlgorithmSettings), AuditOptions(), AuditPolicy())


def _train_nights(scenario: Scenario, options: dict) -> dict:
    """Each later night is a new run on the same shards, from the previous night's final commit."""
    previous, curve = None, []
    for _ in range(options.get("night_count", 1)):
        simulation = _create_simulation(scenario, options)
        if previous:
            simulation.model[:], simulation.statistics[:] = previous.model, previous.statistics
        scores = simulation.run()
        if "diverged_round" in scores:
            return scores
        previous, curve = simulation, curve + scores["curve"]
    return {name: value for name, value in scores.items() if name not in ("spreads", "offsets")} | {"curve": curve}


def run_once(options: dict) -> dict:
    """Trains once, and returns the options with the scores. With `rule` or `is_peer`, the run has no audits."""
    threadpool_limits(1)
    torch.set_num_threads(1)
    started = time.process_time()
    scenario = Scenario(**select_fields(options, Scenario))
    if options.get("is_baseline"):
        scores = train_baseline(scenario, options.get("night_count", 1))
    else:
        scores = _train_nights(scenario, options)
    return {"options": options, **scores, "cpu_seconds": round(time.process_time() - started)}


def format_rows(rows: Rows, results: list[dict], seeds: list[int]) -> str:
    """Returns a table of the means over the seeds. A gap is paired by seed with the last baseline row above."""
    lines = []
    baselines = {}
    for label, options in rows.items():
        runs = select_results(results, options, seeds)
        accuracies = {run["options"]["seed"]: run["accuracy"] for run in runs}
        if options.get("is_baseline"):
            baselines = accuracies
        gaps = [baselines.get(seed, float("nan")) - accuracy for seed, accuracy in accuracies.items()]
        if runs:
            accuracy, *means = compute_means(runs, ("accuracy", *_COLUMNS))
            lines.append([label, len(runs), accuracy, sum(gaps) / len(gaps), max(gaps), *means])
    return format_table(["run", "seeds", "accuracy", "gap", "worst gap", *_COLUMNS], lines)


if __name__ == "__main__":
    run_suites(__doc__, SUITES, format_rows, run_function=run_once, results_path=RESULTS_PATH, seeds=REPORTED_SEEDS)
