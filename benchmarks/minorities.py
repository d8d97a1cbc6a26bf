"""Measures the accuracy of a class that few workers hold, under the default rule and `mean`, with no attacker.

python -m benchmarks.minorities --seeds 5 6 --jobs 8
"""

import argparse
import multiprocessing
from dataclasses import dataclass, replace
from itertools import product

import numpy as np
import torch
from threadpoolctl import threadpool_limits

from benchmarks.simulation.cluster import Simulation
from benchmarks.simulation.problem import Scenario
from benchmarks.sweep import format_table
from pullpush.algorithm.kernels import Floats
from pullpush.algorithm.settings import AlgorithmSettings

_PRETRAINING_ROUND_COUNT = 100
_RULES = ("mean", "spectral")


@dataclass(frozen=True)
class Case:
    """A scenario whose last class has few holders. With stragglers, those are the persistent ones."""

    scenario: Scenario
    is_warm_start: bool = False
    """The run starts from a model of the task `missing-class`, so the class is new."""


_FROM_SCRATCH = Scenario(task="minority", round_count=600, local_steps=100)
_FINE_TUNING = Scenario(task="minority", round_count=30, learning_rate=0.01)
CASES = {
    "f + 1 workers": Case(replace(_FROM_SCRATCH, has_stragglers=False)),
    "f + 1 slow workers": Case(_FROM_SCRATCH),
    "one site": Case(replace(_FROM_SCRATCH, task="site-class")),
    "f + 1 workers, new class": Case(replace(_FINE_TUNING, has_stragglers=False), is_warm_start=True),
    "f + 1 slow workers, new class": Case(_FINE_TUNING, is_warm_start=True),
    "one site, new class": Case(replace(_FINE_TUNING, task="site-class"), is_warm_start=True),
}


def pretrain_model(seed: int) -> Floats:
    """Returns the parameters of a model that has never seen the last class."""
    scenario = Scenario(task="missing-class", worker_count=16, seed=seed, round_count=_PRETRAINING_ROUND_COUNT)
    pretraining = Simulation(scenario, AlgorithmSettings(rule="mean"))
    pretraining.run()
    return pretraining.model


def measure_last_class_accuracy(simulation: Simulation) -> float:
    """Returns the last class's held-out accuracy in percent."""
    inputs, labels = simulation.problem.held_out
    module = simulation.network.load(simulation.model, simulation.statistics)
    with torch.no_grad():
        predictions = module(torch.from_numpy(inputs[labels == labels.max()])).argmax(dim=1).numpy()
    return 100 * float(np.mean(predictions == labels.max()))


def measure_last_class(case: Case, rule: str) -> float:
    """Trains once, and returns the last class's held-out accuracy in percent."""
    threadpool_limits(1)
    torch.set_num_threads(1)
    simulation = Simulation(case.scenario, AlgorithmSettings(rule=rule))
    if case.is_warm_start:
        simulation.model[:] = pretrain_model(case.scenario.seed)
    simulation.run()
    return measure_last_class_accuracy(simulation)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workers", type=int, default=256)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument("--jobs", type=int, default=multiprocessing.cpu_count())
    arguments = parser.parse_args()

    runs = [
        (replace(case, scenario=replace(case.scenario, worker_count=arguments.workers, seed=seed)), rule)
        for case, seed, rule in product(CASES.values(), arguments.seeds, _RULES)
    ]
    with multiprocessing.get_context("spawn").Pool(arguments.jobs) as pool:
        accuracies = np.reshape(pool.starmap(measure_last_class, runs, chunksize=1), (len(CASES), -1, len(_RULES)))
    rows = [
        [label, *values.mean(axis=0), (values[:, 0] - values[:, 1]).max()]
        for label, values in zip(CASES, accuracies, strict=True)
    ]
    print(format_table(["holders", *_RULES, "points lost, worst seed"], rows))


if __name__ == "__main__":
    main()
