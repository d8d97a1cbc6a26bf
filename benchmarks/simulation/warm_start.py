"""How far a run from a trained model falls below that model."""

from itertools import islice

from benchmarks.simulation.baseline import pretrain_module, train_synchronously
from benchmarks.simulation.cluster import Simulation
from benchmarks.simulation.problem import Scenario, create_problem

_ROUND_COUNT = 200
"""The rounds that are scored. They cover the warm-ups of the built-in tasks' rate and of the outer gain."""


def measure_warm_start(simulation: Simulation, round_count: int = _ROUND_COUNT) -> dict:
    """Returns the initial accuracy, the largest fall below it, and the scores of the last round that was run."""
    scores = [simulation.evaluate()]
    while simulation.round_number < min(round_count, simulation.scenario.round_count):
        simulation.run_round()
        scores.append(simulation.evaluate())
    return _summarize_scores(scores)


def measure_synchronous_warm_start(scenario: Scenario) -> dict:
    """Does what `measure_warm_start` does, with every-step synchronization."""
    problem = create_problem(scenario)
    pretrain_module(scenario, problem)
    scores = [problem.evaluate(problem.module)]
    scores += map(problem.evaluate, islice(train_synchronously(scenario, problem), _ROUND_COUNT))
    return _summarize_scores(scores)


def _summarize_scores(scores: list[dict]) -> dict:
    accuracies = [round(round_scores["accuracy"], 2) for round_scores in scores]
    largest_fall = round(accuracies[0] - min(accuracies), 2)
    return scores[-1] | {"initial_accuracy": accuracies[0], "largest_fall": largest_fall, "curve": accuracies[::10]}
