"""Draws the plots of docs/accuracy.md from the results of benchmarks/accuracy.py."""

from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

from benchmarks.simulation.suites import SUITES
from benchmarks.sweep import RESULTS_PATH, read_results, select_results

_PROGRESS = np.arange(10, 101, 10)


def main() -> None:
    results, directory = read_results(RESULTS_PATH), Path(__file__).parents[1] / "docs" / "images"
    directory.mkdir(exist_ok=True)

    def get_mean(options: dict, name: str) -> np.ndarray:
        return np.mean([run[name] for run in select_results(results, options)], axis=0)

    figure = Figure(figsize=(10, 3), layout="constrained")
    for axes, task in zip(figure.subplots(1, 3), ("mixture", "long-tail", "cnn"), strict=True):
        for label, options in SUITES[task].items():
            axes.plot(_PROGRESS, get_mean(options, "curve"), label=label.removeprefix(f"{task}, "))
        axes.set(title=task, xlabel="progress (%)", ylabel="held-out accuracy (%)")
        axes.legend()
    figure.savefig(directory / "accuracy.png", dpi=90)

    figure = Figure(figsize=(6, 3), layout="constrained")
    axes, options = figure.subplots(), SUITES["mixture"]["mixture, pullpush"]
    axes.semilogy(_PROGRESS, get_mean(options, "spreads"), label="spread of the updates")
    axes.semilogy(_PROGRESS, get_mean(options, "offsets"), label="offset of a worker's start")
    axes.set(xlabel="progress (%)", ylabel="median distance")
    axes.legend()
    figure.savefig(directory / "spread.png", dpi=90)


if __name__ == "__main__":
    main()
