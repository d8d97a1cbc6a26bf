"""Simulates what it costs to replace workers mid-run: `python -m benchmarks.replacement`. docs/algorithm.md."""

import copy
import itertools
from multiprocessing import Pool

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.simulation.cluster import Simulation
from benchmarks.simulation.problem import Scenario
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.protocol.correction_copy import COPY_INTERVAL, decode_correction, encode_correction

OBSERVED_ROUND_COUNT = 8
SMALL_RUN = {"worker_count": 20, "local_steps": 100, "adjustment_strength": 0.0}
CASES = {
    "Dirichlet 0.1, constant rate": ({"is_rate_constant": True}, [(40, 30), (300, 100)]),
    "five classes per worker, decaying rate": ({"class_group_count": 4}, [(60, 30), (300, 150)]),
    "five classes per worker, constant rate": (
        {"class_group_count": 4, "is_rate_constant": True},
        [(40, 30), (300, 100)],
    ),
}
"""A scenario, and pairs of the run's rounds and the round after which workers are replaced."""


def train_with_copies(scenario: Scenario, round_count: int) -> tuple[Simulation, dict[int, np.ndarray]]:
    """Returns the run after `round_count` rounds, and the copy that an aggregator then holds of each worker."""
    simulation = Simulation(scenario, AlgorithmSettings())
    copies = {}
    for round_number in range(1, round_count + 1):
        simulation.run_round()
        for worker, state in enumerate(simulation.states):
            if round_number == 1 or (round_number + worker) % COPY_INTERVAL == 0:
                copies[worker] = np.concatenate(list(encode_correction(state.correction, "", round_number)))
    return simulation, copies


def continue_run(original: Simulation, replaced: range | list[int], copies: dict[int, np.ndarray]) -> np.ndarray:
    """Returns the accuracy of the next commits. The `replaced` workers keep only what `copies` has."""
    simulation = copy.deepcopy(original, {id(part): part for part in (original.problem, original.network)})
    for worker in replaced:
        simulation.states[worker].reset()
        simulation._optimizers[worker].moments[:] = 0
        if worker in copies:
            decode_correction(copies[worker], "", simulation.states[worker].correction)
    accuracies = []
    for _ in range(OBSERVED_ROUND_COUNT):
        simulation.run_round()
        accuracies.append(simulation.evaluate()["accuracy"])
    return np.array(accuracies)


def measure_losses(options: dict, seed: int, round_count: int, replaced_after: int) -> list[float]:
    """Returns the most that a commit is below the undisturbed run's, without and with copies, for a random quarter."""
    with threadpool_limits(1):
        scenario = Scenario(**SMALL_RUN, **options, seed=seed, round_count=round_count)
        simulation, copies = train_with_copies(scenario, replaced_after)
        replaced = np.random.default_rng(seed).permutation(20)[:5].tolist()
        expected = continue_run(simulation, [], {})
        return [float((expected - continue_run(simulation, replaced, kept)).max()) for kept in ({}, copies)]


def main() -> None:
    with Pool(6) as pool:
        for name, (options, round_pairs) in CASES.items():
            cases = itertools.product(range(70, 80), round_pairs)
            losses = np.array(pool.starmap(measure_losses, [(options, seed, *rounds) for seed, rounds in cases]))
            for label, column in zip(("without copies", "with copies"), losses.T, strict=True):
                figures = f"mean {column.mean():.1f}, worst {column.max():.1f}, over 2 points in {sum(column > 2)}"
                print(f"{name}, {label}: {figures} of {len(column)} runs")


if __name__ == "__main__":
    main()
