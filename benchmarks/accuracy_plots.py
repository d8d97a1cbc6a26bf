"""Draws the plots of docs/accuracy.md from the results of benchmarks/accuracy.py."""

from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

from benchmarks.accuracy import select_best_baseline
from benchmarks.simulation.suites import SUITES
from benchmarks.sweep import HELD_OUT_SEEDS, RESULTS_PATH, read_results, select_results

_PROGRESS = np.arange(10, 101, 10)


def compute_mean(results, options: dict, name: str) -> np.ndarray:
    return np.mean([run[name] for run in select_results(results, options)], axis=0)


def plot_accuracy(results) -> Figure:
    figure = Figure(figsize=(10, 3), layout="constrained")
    for axes, task in zip(figure.subplots(1, 3), ("mixture", "long-tail", "cnn"), strict=True):
        baselines = select_best_baseline(SUITES[task], results, HELD_OUT_SEEDS)
        axes.plot(_PROGRESS, np.mean([run["curve"] for run in baselines], axis=0), label="baseline")
        for label in ("1,500 x 100", "300 x 500"):
            axes.plot(_PROGRESS, compute_mean(results, SUITES[task][label], "curve"), label=label)
        axes.set(title=task, xlabel="progress (%)", ylabel="held-out accuracy (%)")
        axes.legend()
    return figure


def plot_spread(results) -> Figure:
    figure = Figure(figsize=(6, 3), layout="constrained")
    axes = figure.subplots()
    options = SUITES["mixture"]["1,500 x 100"]
    axes.plot(_PROGRESS, compute_mean(results, options, "spreads"), label="spread of the updates")
    axes.plot(_PROGRESS, compute_mean(results, options, "offsets"), label="offset of a worker's start")
    axes.set(xlabel="progress (%)", ylabel="median distance")
    axes.legend()
    return figure


def main() -> None:
    results = read_results(RESULTS_PATH)
    output_directory = Path(__file__).parents[1] / "docs" / "images"
    output_directory.mkdir(exist_ok=True)
    plot_accuracy(results).savefig(output_directory / "accuracy.png", dpi=90)
    plot_spread(results).savefig(output_directory / "spread.png", dpi=90)


if __name__ == "__main__":
    main()
