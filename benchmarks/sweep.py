"""Runs suites of simulations in parallel and stores their results, for accuracy.py and attacks.py."""

import argparse
import dataclasses
import hashlib
import json
import multiprocessing
import time
import tomllib
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import msgspec
import numpy as np
import torch
from threadpoolctl import threadpool_limits

import pullpush
from benchmarks.colluding_attacks import AttackOptions, ColludingAttack, measure_backdoor_success
from benchmarks.independent_attacks import CYCLES, OrthogonalShift
from benchmarks.search_attacks import DECOY_LAYOUTS, DecoyShift
from benchmarks.simulation.baseline import train_baseline
from benchmarks.simulation.cluster import Simulation
from benchmarks.simulation.fashion import FASHION_TASKS
from benchmarks.simulation.flatness import measure_flatness
from benchmarks.simulation.problem import Scenario, create_problem
from benchmarks.simulation.warm_start import measure_synchronous_warm_start, measure_warm_start
from pullpush.algorithm.settings import AlgorithmSettings

RESULTS_PATH = Path(__file__).parent / "results" / "simulations.jsonl"
"""The runs behind the manual's figures. They are printed on request, and never stand in for a new run."""
HELD_OUT_SEEDS = (20, 21, 22)
"""Tuning and earlier reports used seeds 0 to 15."""

Rows = dict[str, dict]
"""Options by label. Options are fields of Scenario, AttackOptions and AlgorithmSettings, or `is_baseline`."""


def select_fields(options: dict, kind: type) -> dict:
    """Returns the options that are fields of the dataclass `kind`."""
    return {field.name: options[field.name] for field in dataclasses.fields(kind) if field.name in options}


def _create_attack(options: AttackOptions, scenario: Scenario) -> ColludingAttack:
    shard_sizes = [len(labels) for _, labels in create_problem(scenario).shards] if options.has_largest_shards else []
    attack_types = dict.fromkeys(CYCLES, OrthogonalShift) | dict.fromkeys(DECOY_LAYOUTS, DecoyShift)
    attack_type = attack_types.get(options.attack, ColludingAttack)
    return attack_type(options, scenario.worker_count, shard_sizes)


def run_once(options: dict, fashion_directory: str = "", process_count: int = 1) -> dict:
    """Trains once, and returns the options with the scores."""
    threadpool_limits(1)
    torch.set_num_threads(1)
    started = time.monotonic()
    attack_fields = select_fields(options, AttackOptions)
    scenario = Scenario(fashion_directory=fashion_directory, **select_fields(options, Scenario))
    if options.get("is_baseline"):
        scores = (measure_synchronous_warm_start if scenario.pretraining_steps else train_baseline)(scenario)
    else:
        settings = {name: options[name] for name in options.keys() - vars(scenario).keys() - attack_fields.keys()}
        attack = _create_attack(AttackOptions(**attack_fields), scenario)
        simulation = Simulation(scenario, msgspec.convert(settings, AlgorithmSettings), attack, process_count)
        if scenario.pretraining_steps:
            return {"options": options, **measure_warm_start(simulation)}
        scores = simulation.run()
        if "diverged_round" not in scores:
            scores |= measure_flatness(simulation) if not attack_fields and scenario.task not in FASHION_TASKS else {}
            scores["backdoor_success"] = round(measure_backdoor_success(simulation), 2)
    return {"options": options, **scores, "cpu_seconds": round((time.monotonic() - started) * process_count)}


def compute_source_hash() -> str:
    """Returns a hash of the source files of the product and the benchmarks, any of which may change a result."""
    digest = hashlib.sha256()
    for directory in (Path(pullpush.__file__).parent, Path(__file__).parent):
        for path in sorted(directory.rglob("*.py")):
            digest.update(path.read_bytes())
    return digest.hexdigest()[:16]


def read_results(path: Path) -> list[dict]:
    """Returns the finished runs."""
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def read_current_results(path: Path) -> list[dict]:
    """Returns the finished runs of the current source."""
    source_hash = compute_source_hash()
    return [result for result in read_results(path) if result.get("source_hash") == source_hash]


def select_results(results: list[dict], options: dict, seeds: Iterable[int] = HELD_OUT_SEEDS) -> list[dict]:
    """Returns the latest run with exactly these options for each of the seeds that has one."""
    matches = ([result for result in results if result["options"] == options | {"seed": seed}] for seed in seeds)
    return [runs[-1] for runs in matches if runs]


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


def list_missing_runs(runs: list[dict], seeds: Iterable[int], results: list[dict]) -> list[dict]:
    """Returns each distinct run with each seed that `results` lacks, the longest first."""
    missing = [
        run | {"seed": seed}
        for run in {json.dumps(run, sort_keys=True): run for run in runs}.values()
        for seed in seeds
        if not select_results(results, run, [seed])
    ]
    return sorted(missing, key=_count_steps, reverse=True)


def run_all(
    runs: list[dict], results_path: Path | None, job_count: int, process_count: int, fashion_directory: str = ""
) -> list[dict]:
    """Returns the results of `runs`, and appends each to `results_path` as soon as it exists."""
    source_hash = compute_source_hash()
    results = []
    with ProcessPoolExecutor(max(job_count, 1), multiprocessing.get_context("spawn")) as executor:
        futures = [executor.submit(run_once, run, fashion_directory, process_count) for run in runs]
        for future in as_completed(futures):
            results.append(future.result() | {"source_hash": source_hash})
            if results_path:
                results_path.parent.mkdir(parents=True, exist_ok=True)
                with results_path.open("a") as file:
                    file.write(json.dumps(results[-1]) + "\n")
    return results


def run_suites(
    description: str,
    suites: dict[str, Rows],
    format_rows: Callable[[Rows, list[dict], list[int]], str],
    list_runs: Callable[[dict], list[dict]] = lambda options: [options],
) -> None:
    """Runs the suites that the command line names, and prints their tables. `list_runs` gives what a row needs."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("suites", nargs="+", choices=suites)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a TOML value for every run")
    parser.add_argument("--seeds", type=int, nargs="+", default=HELD_OUT_SEEDS)
    parser.add_argument(
        "--jobs",
        type=int,
        default=multiprocessing.cpu_count(),
        help="concurrent runs; 0 only prints the stored runs of --results, by default those of the manual",
    )
    parser.add_argument("--processes", type=int, default=1, help="for the local steps of each run")
    parser.add_argument("--results", type=Path, help="appended to; its runs are not repeated if the source is the same")
    parser.add_argument("--fashion-directory", default="", help="holds the four .gz files of Fashion-MNIST")
    arguments = parser.parse_args()

    overrides = tomllib.loads("\n".join(arguments.set))
    if arguments.jobs == 0:
        results = read_results(arguments.results or RESULTS_PATH)
        print("Stored runs, which the current source may not reproduce:")
    else:
        results = read_current_results(arguments.results) if arguments.results else []
    tables = {name: {label: row | overrides for label, row in suites[name].items()} for name in arguments.suites}
    runs = [run for rows in tables.values() for row in rows.values() for run in list_runs(row)]
    pending = list_missing_runs(runs, arguments.seeds, results) if arguments.jobs else []
    if not arguments.fashion_directory and any(run.get("task") in FASHION_TASKS for run in pending):
        parser.error("a task on Fashion-MNIST needs --fashion-directory")
    results += run_all(pending, arguments.results, arguments.jobs, arguments.processes, arguments.fashion_directory)
    for name, rows in tables.items():
        print(f"\n{name}\n\n{format_rows(rows, results, arguments.seeds)}")
