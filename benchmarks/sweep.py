"""Runs suites of simulations in parallel and stores their results, for accuracy.py and attacks.py."""

import argparse
import dataclasses
import json
import multiprocessing
import time
import tomllib
from collections.abc import Callable, Iterable
from pathlib import Path

import msgspec
import numpy as np
import torch
from threadpoolctl import threadpool_limits

from benchmarks.colluding_attacks import AttackOptions, ColludingAttack, measure_backdoor_success
from benchmarks.independent_attacks import CYCLES, OrthogonalShift
from benchmarks.simulation.baseline import train_baseline
from benchmarks.simulation.cluster import Simulation
from benchmarks.simulation.flatness import measure_flatness
from benchmarks.simulation.problem import Scenario, create_problem
from pullpush.algorithm.settings import AlgorithmSettings

RESULTS_PATH = Path(__file__).parent / "results" / "simulations.jsonl"
HELD_OUT_SEEDS = (13, 14, 15)
"""Tuning used seeds 0 to 12. Seeds 20 to 22 are reserved for the report of a method that no longer changes."""

Rows = dict[str, dict]
"""Options by label. Options are fields of Scenario, AttackOptions and AlgorithmSettings, or `is_baseline`."""


def select_fields(options: dict, kind: type) -> dict:
    """Returns the options that are fields of the dataclass `kind`."""
    return {field.name: options[field.name] for field in dataclasses.fields(kind) if field.name in options}


def _create_attack(options: AttackOptions, scenario: Scenario) -> ColludingAttack:
    shard_sizes = [len(labels) for _, labels in create_problem(scenario).shards] if options.has_largest_shards else []
    attack_type = OrthogonalShift if options.attack in CYCLES else ColludingAttack
    return attack_type(options, scenario.worker_count, shard_sizes)


def run_once(options: dict) -> dict:
    """Trains once, and returns the options with the scores."""
    threadpool_limits(1)
    torch.set_num_threads(1)
    started = time.process_time()
    attack_fields = select_fields(options, AttackOptions)
    scenario = Scenario(**select_fields(options, Scenario))
    if options.get("is_baseline"):
        scores = train_baseline(scenario)
    else:
        settings = {name: options[name] for name in options.keys() - vars(scenario).keys() - attack_fields.keys()}
        attack = _create_attack(AttackOptions(**attack_fields), scenario)
        simulation = Simulation(scenario, msgspec.convert(settings, AlgorithmSettings), attack)
        scores = simulation.run()
        if "diverged_round" not in scores:
            scores |= measure_flatness(simulation) if not attack_fields else {}
            scores["backdoor_success"] = round(measure_backdoor_success(simulation), 2)
    return {"options": options, **scores, "cpu_seconds": round(time.process_time() - started)}


def read_results(path: Path) -> list[dict]:
    """Returns the finished runs."""
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def select_results(results: list[dict], options: dict, seeds: Iterable[int] = HELD_OUT_SEEDS) -> list[dict]:
    """Returns the runs with exactly these options, at any of the seeds."""
    return [result for seed in seeds for result in results if result["options"] == options | {"seed": seed}]


def format_table(header: list[str], rows: list[list]) -> str:
    """Returns a Markdown table, with two decimals in floats and nothing for NaN."""
    lines = [[name.replace("_", " ") for name in header], ["---"] * len(header)]
    for row in rows:
        lines.append([f"{cell:.2f}".replace("nan", "") if isinstance(cell, float) else str(cell) for cell in row])
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def compute_means(runs: list[dict], names: Iterable[str]) -> list[float]:
    """Returns each score's mean over `runs`, or NaN if one of them lacks it."""
    return [float(np.mean([run.get(name, np.nan) for run in runs])) for name in names]


def _count_steps(options: dict) -> int:
    scenario = Scenario(**select_fields(options, Scenario))
    return scenario.worker_count * scenario.round_count * scenario.local_steps


def run_suites(
    description: str,
    suites: dict[str, Rows],
    format_rows: Callable[[Rows, list[dict], list[int]], str],
    list_runs: Callable[[dict], list[dict]] = lambda options: [options],
    *,
    run_function: Callable[..., dict] = run_once,
    results_path: Path = RESULTS_PATH,
    seeds: tuple[int, ...] = HELD_OUT_SEEDS,
) -> None:
    """Runs the suites that the command line names, and prints their tables. `list_runs` gives what a row needs."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("suites", nargs="+", choices=suites)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a TOML value for every run")
    parser.add_argument("--seeds", type=int, nargs="+", default=seeds)
    parser.add_argument("--jobs", type=int, default=multiprocessing.cpu_count(), help="0 only prints the tables")
    parser.add_argument("--results", type=Path, default=results_path, help="appended to; its runs are not repeated")
    arguments = parser.parse_args()

    overrides = tomllib.loads("\n".join(arguments.set))
    results = read_results(arguments.results)
    tables = {name: {label: row | overrides for label, row in suites[name].items()} for name in arguments.suites}
    runs = [run for rows in tables.values() for row in rows.values() for run in list_runs(row)]
    pending = [
        run | {"seed": seed}
        for run in {json.dumps(run, sort_keys=True): run for run in runs}.values()
        for seed in arguments.seeds
        if arguments.jobs and not select_results(results, run, [seed])
    ]
    if pending:
        arguments.results.parent.mkdir(parents=True, exist_ok=True)
        with multiprocessing.get_context("spawn").Pool(min(arguments.jobs, len(pending))) as pool:
            for result in pool.imap_unordered(run_function, sorted(pending, key=_count_steps, reverse=True)):
                with arguments.results.open("a") as file:
                    file.write(json.dumps(result) + "\n")
    for name, rows in tables.items():
        print(f"\n{name}\n\n{format_rows(rows, read_results(arguments.results), arguments.seeds)}")
