"""Compares the default settings with every-step synchronization, in the single-process simulation.

    python -m benchmarks.accuracy headline --jobs 12
    python -m benchmarks.accuracy custom --set worker_count=64 --set push=0.2

Results are appended to --results, and a run that the file already has is not repeated.
"""

import argparse
import dataclasses
import json
import multiprocessing
import time
import tomllib
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import torch
from threadpoolctl import threadpool_limits

from benchmarks.simulation.baseline import train_baseline
from benchmarks.simulation.cluster import Simulation
from benchmarks.simulation.flatness import measure_flatness
from benchmarks.simulation.problem import Scenario
from benchmarks.simulation.suites import SUITES
from pullpush.algorithm.settings import AlgorithmSettings

RESULTS_PATH = Path(__file__).parent / "results" / "accuracy.jsonl"
HELD_OUT_SEEDS = (10, 11, 12)
"""Tuning used seeds 0 to 4 only."""
_COLUMNS = ("worst_class_accuracy", "worst_site_accuracy", "loss")
_VALLEY_COLUMNS = ("top_eigenvalue", "valley_width")


def run_once(options: dict, fashion_directory: str) -> dict:
    """Trains once. `options` has fields of Scenario and AlgorithmSettings, and optionally `is_baseline`."""
    threadpool_limits(1)
    torch.set_num_threads(1)
    started, remaining = time.process_time(), dict(options)
    fields = {field.name: remaining.pop(field.name) for field in dataclasses.fields(Scenario) if field.name in options}
    scenario = Scenario(fashion_directory=fashion_directory, **fields)
    if remaining.pop("is_baseline", False):
        scores = train_baseline(scenario)
    else:
        simulation = Simulation(scenario, msgspec.convert(remaining, AlgorithmSettings))
        scores = simulation.run()
        if "diverged_round" not in scores:
            scores |= measure_flatness(simulation)
    return {"options": options, **scores, "cpu_seconds": round(time.process_time() - started)}


def read_results(path: Path) -> list[dict]:
    """Returns the finished runs."""
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def select_results(results: list[dict], options: dict, seeds: tuple[int, ...] = HELD_OUT_SEEDS) -> list[dict]:
    """Returns the runs with exactly these options, at any of the seeds."""
    return [result for seed in seeds for result in results if result["options"] == options | {"seed": seed}]


def format_table(rows: dict[str, dict], results: list[dict], seeds: tuple[int, ...]) -> str:
    """Returns a Markdown table of the means over the seeds."""
    columns = _COLUMNS + _VALLEY_COLUMNS
    lines = [["configuration", "seeds", "accuracy", "worst seed", *(name.replace("_", " ") for name in columns)]]
    lines.append(["---"] * len(lines[0]))
    for label, options in rows.items():
        if runs := select_results(results, options, seeds):
            accuracies = [run["accuracy"] for run in runs]
            means = [np.mean([run.get(name, np.nan) for run in runs]) for name in columns]
            cells = ["" if np.isnan(mean) else f"{mean:.3g}" for mean in means]
            lines.append([label, str(len(runs)), f"{np.mean(accuracies):.2f}", f"{min(accuracies):.2f}", *cells])
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("suites", nargs="+", choices=SUITES)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a TOML value for every run")
    parser.add_argument("--seeds", type=int, nargs="+", default=HELD_OUT_SEEDS)
    parser.add_argument("--jobs", type=int, default=multiprocessing.cpu_count())
    parser.add_argument("--results", type=Path, default=RESULTS_PATH)
    parser.add_argument("--fashion-directory", default="", help="holds the four .gz files of Fashion-MNIST")
    arguments = parser.parse_args()
    if "fashion" in arguments.suites and not arguments.fashion_directory:
        parser.error("the fashion suite needs --fashion-directory")

    overrides = tomllib.loads("\n".join(arguments.set))
    tables = {name: {label: row | overrides for label, row in SUITES[name].items()} for name in arguments.suites}
    known, pending = [result["options"] for result in read_results(arguments.results)], []
    for rows in tables.values():
        for options in (row | {"seed": seed} for row in rows.values() for seed in arguments.seeds):
            if options not in known + pending:
                pending.append(options)
    arguments.results.parent.mkdir(parents=True, exist_ok=True)
    with multiprocessing.get_context("spawn").Pool(min(arguments.jobs, len(pending)) or 1) as pool:
        for result in pool.imap_unordered(partial(run_once, fashion_directory=arguments.fashion_directory), pending):
            with arguments.results.open("a") as file:
                print(json.dumps(result), file=file)
    for name, rows in tables.items():
        print(f"\n{name}\n\n{format_table(rows, read_results(arguments.results), arguments.seeds)}")


if __name__ == "__main__":
    main()
