"""Measures the accuracy that Byzantine workers cost, in the single-process simulation.

    python -m benchmarks.attacks headline --jobs 10
    python -m benchmarks.attacks custom --set 'attack="ipm"' --set strength=0.3 --set worker_count=64

Results are appended to --results, and a run that the file already has is not repeated.
"""

import argparse
import dataclasses
import json
import multiprocessing
import time
import tomllib
from pathlib import Path

import msgspec
import numpy as np
import torch
from threadpoolctl import threadpool_limits

from benchmarks.accuracy import HELD_OUT_SEEDS, read_results, select_results
from benchmarks.attack_suites import SUITES
from benchmarks.colluding_attacks import AttackOptions, ColludingAttack, measure_backdoor_success
from benchmarks.simulation.cluster import Simulation
from benchmarks.simulation.problem import Scenario, create_problem
from pullpush.algorithm.settings import AlgorithmSettings

RESULTS_PATH = Path(__file__).parent / "results" / "attacks.jsonl"
_COLUMNS = ("worst_class_accuracy", "worst_site_accuracy", "honest_trust", "attacker_trust")


def _select_fields(options: dict, kind: type) -> dict:
    return {field.name: options[field.name] for field in dataclasses.fields(kind) if field.name in options}


def get_reference_options(options: dict) -> dict:
    """Returns the options of the fault-free run that a run is compared with: same scenario, default settings."""
    return _select_fields(options, Scenario)


class _RecordingSimulation(Simulation):
    trusts: tuple = ()

    def run_round(self) -> None:
        super().run_round()
        self.trusts += (self.trust.copy(),)


def run_attack(options: dict) -> dict:
    """Trains once. `options` has fields of Scenario, AttackOptions and AlgorithmSettings."""
    threadpool_limits(1)
    torch.set_num_threads(1)
    started, scenario = time.process_time(), Scenario(**_select_fields(options, Scenario))
    attack_fields = _select_fields(options, AttackOptions)
    settings = {name: options[name] for name in options.keys() - vars(scenario).keys() - attack_fields.keys()}
    shard_sizes = [len(labels) for _, labels in create_problem(scenario).shards]
    attack = ColludingAttack(AttackOptions(**attack_fields), scenario.worker_count, shard_sizes)
    simulation = _RecordingSimulation(scenario, msgspec.convert(settings, AlgorithmSettings), attack)
    scores = {name: score for name, score in simulation.run().items() if name not in ("spreads", "offsets")}
    if "diverged_round" not in scores:
        trusts, is_attacker = np.array(simulation.trusts), np.isin(range(scenario.worker_count), attack.attackers)
        samples = {"honest_trust": trusts[:, ~is_attacker], "attacker_trust": trusts[:, is_attacker]}
        for name, values in (samples | {"mean_strength": np.array(attack.strengths)}).items():
            if np.isfinite(values).any():
                scores[name] = round(float(np.nanmean(values)), 3)
        scores["backdoor_success"] = round(measure_backdoor_success(simulation), 2)
    return {"options": options, **scores, "cpu_seconds": round(time.process_time() - started)}


def format_table(rows: dict[str, dict], results: list[dict], seeds: tuple[int, ...]) -> str:
    """Returns a Markdown table of the means over the seeds. Points lost are paired by seed with the fault-free run."""
    header = ["run", "seeds", "accuracy", "points lost", "worst seed", *(name.replace("_", " ") for name in _COLUMNS)]
    lines = [header, ["---"] * len(header)]
    for label, options in rows.items():
        runs = select_results(results, options, seeds)
        losses = [
            reference["accuracy"] - run["accuracy"]
            for run in runs
            for reference in select_results(results, get_reference_options(options), (run["options"]["seed"],))
        ]
        if losses:
            means = [np.mean([run.get(name, np.nan) for run in runs]) for name in ("accuracy", *_COLUMNS)]
            values = [means[0], np.mean(losses), max(losses), *means[1:]]
            lines.append([label, str(len(runs)), *("" if np.isnan(value) else f"{value:.2f}" for value in values)])
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("suites", nargs="+", choices=SUITES)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a TOML value for every run")
    parser.add_argument("--seeds", type=int, nargs="+", default=HELD_OUT_SEEDS)
    parser.add_argument("--jobs", type=int, default=multiprocessing.cpu_count(), help="0 only prints the tables")
    parser.add_argument("--results", type=Path, default=RESULTS_PATH)
    arguments = parser.parse_args()

    overrides, results = tomllib.loads("\n".join(arguments.set)), read_results(arguments.results)
    tables = {name: {label: row | overrides for label, row in SUITES[name].items()} for name in arguments.suites}
    runs = [row | {"seed": seed} for rows in tables.values() for seed in arguments.seeds for row in rows.values()]
    unique = {json.dumps(run, sort_keys=True): run for row in runs for run in (get_reference_options(row), row)}
    pending = [run for run in unique.values() if not select_results(results, run, (run["seed"],))]
    if pending and arguments.jobs:
        arguments.results.parent.mkdir(parents=True, exist_ok=True)
        with multiprocessing.get_context("spawn").Pool(min(arguments.jobs, len(pending))) as pool:
            for result in pool.imap_unordered(run_attack, pending):
                with arguments.results.open("a") as file:
                    file.write(json.dumps(result) + "\n")
    for name, rows in tables.items():
        print(f"\n{name}\n\n{format_table(rows, read_results(arguments.results), arguments.seeds)}")


if __name__ == "__main__":
    main()
