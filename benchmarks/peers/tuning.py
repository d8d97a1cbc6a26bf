"""Tunes one method on one task for a fixed wall-clock time, by Bayesian optimization over simulated runs.

python -m benchmarks.peers.tuning diloco mixture --seconds 2000 --runs 60 --results tuning.jsonl

For each H in turn, Thompson sampling from a Gaussian process chooses the inner learning rate and the weight decay.
Unless the method fixes them, it also chooses the outer rate and momentum, and the strength of the adjusted loss.
"""

import argparse
import itertools
import json
import math
import multiprocessing
from concurrent.futures import FIRST_COMPLETED, ProcessPoolExecutor, wait
from pathlib import Path

import numpy as np

from benchmarks.peers.methods import METHODS, compute_decay_factor, compute_round_seconds, get_outer_step
from benchmarks.sweep import read_results, run_once

_BOUNDS = np.log([(0.005, 0.25), (0.8, 3), (4, 40), (1, 16), (0.15, 1.2)])
"""Of the inner and the outer rate, the momentum's horizon in rounds, the run's total decay and the loss's strength."""
_LENGTH_SCALES = np.array([1.5, 1.2, 0.8, 1.2, 1.5, 1.8])
"""Of the logarithms of H and of the five values above."""
_PARENT_COUNT = 5
_MUTATION_SCALE = 0.3
"""Candidates lie around the best runs, at about this fraction of each length scale."""
_NOISE_POINTS = 0.2
_SIGNAL_POINTS = 1.2
_MAX_DEFICIT_POINTS = 3.0
"""A diverged run counts as this far behind the best, since it would otherwise dominate the fit."""
_CANDIDATE_COUNT = 1000


def create_options(base_options, point):
    """Returns `base_options` with each searched value that it does not set."""
    learning_rate, outer_rate, horizon, total_decay, strength = np.exp(point[1:]).tolist()
    searched = {
        "learning_rate": round(learning_rate, 4),
        "outer_rate": round(outer_rate, 2),
        "outer_momentum": round(1 - 1 / min(horizon, math.sqrt(base_options["round_count"])), 4),
        "adjustment_strength": round(strength, 2),
    }
    options = searched | base_options
    return options | {"weight_decay": float(f"{total_decay / compute_decay_factor(options):.3g}")}


def get_point(options):
    outer_rate, horizon = get_outer_step(options)
    total_decay = options["weight_decay"] * compute_decay_factor(options)
    rates = options["learning_rate"], outer_rate
    return np.log([options["local_steps"], *rates, horizon, total_decay, options["adjustment_strength"]])


def compute_covariance(left, right):
    """The Matérn 5/2 kernel."""
    distances = math.sqrt(5) * np.linalg.norm((left[:, None] - right) / _LENGTH_SCALES, axis=2)
    return _SIGNAL_POINTS**2 * (1 + distances + distances**2 / 3) * np.exp(-distances)


def compute_posterior(results, candidates):
    """Returns the mean and the covariance of the accuracy at `candidates`."""
    prior_covariance = compute_covariance(candidates, candidates)
    if not results:
        return np.zeros(len(candidates)), prior_covariance
    points = np.array([get_point(result["options"]) for result in results])
    accuracies = np.array([result["accuracy"] for result in results])
    accuracies = np.maximum(accuracies, accuracies.max() - _MAX_DEFICIT_POINTS)
    prior_mean = accuracies.mean() - _SIGNAL_POINTS / 2  # Untried settings are mostly worse than the chosen ones.
    cross_covariance = compute_covariance(points, candidates)
    gains = np.linalg.solve(
        compute_covariance(points, points) + _NOISE_POINTS**2 * np.eye(len(points)), cross_covariance
    )
    return prior_mean + (accuracies - prior_mean) @ gains, prior_covariance - cross_covariance.T @ gains


def merge_results(results, earlier_results):
    """Adds an earlier search, shifted so that its best run is one noise level behind the best of `results`."""
    if not results or not earlier_results:
        return results or earlier_results
    best_accuracy, earlier_accuracy = (max(run["accuracy"] for run in runs) for runs in (results, earlier_results))
    shift = best_accuracy - _NOISE_POINTS - earlier_accuracy
    return results + [run | {"accuracy": run["accuracy"] + shift} for run in earlier_results]


def choose_options(results, base_options, generator, exploration):
    """Returns the best options under the posterior mean plus `exploration` times a draw, and the mean there."""
    points = np.zeros((_CANDIDATE_COUNT, len(_LENGTH_SCALES)))
    points[:, 1:] = generator.uniform(*_BOUNDS.T, (_CANDIDATE_COUNT, len(_BOUNDS)))
    if results:
        best_results = sorted(results, key=lambda result: result["accuracy"])[-_PARENT_COUNT:]
        parents = generator.choice([get_point(result["options"]) for result in best_results], _CANDIDATE_COUNT)
        mutations = generator.normal(0, _MUTATION_SCALE * _LENGTH_SCALES, parents.shape)
        points[:, 1:] = np.clip((parents + mutations)[:, 1:], *_BOUNDS.T)
    candidates = [create_options(base_options, point) for point in points]
    mean, covariance = compute_posterior(results, np.array([get_point(options) for options in candidates]))
    draw = np.linalg.cholesky(covariance + 1e-6 * np.eye(len(mean))) @ generator.standard_normal(len(mean))
    best_index = np.argmax(mean + exploration * draw)
    return candidates[best_index], mean[best_index]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("method", choices=METHODS)
    parser.add_argument("task")
    parser.add_argument("--seconds", type=float, required=True, help="the modeled duration of every run")
    parser.add_argument("--overhead-seconds", type=float, default=1.5, help="of a round, beside its local steps")
    parser.add_argument("--local-steps", type=int, nargs="+", default=[25, 50, 100, 250])
    parser.add_argument("--runs", type=int, default=0, help="to add to those in --results")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=multiprocessing.cpu_count())
    parser.add_argument("--results", type=Path, required=True, help="of this search alone; appended to")
    parser.add_argument("--start-from", type=Path, help="an earlier search, whose shape this one assumes at first")
    arguments = parser.parse_args()
    earlier_results = read_results(arguments.start_from) if arguments.start_from else []

    common_options = METHODS[arguments.method] | {"task": arguments.task, "seed": arguments.seed}
    sizes = []
    for local_steps in arguments.local_steps:
        round_count = round(arguments.seconds / compute_round_seconds(local_steps, arguments.overhead_seconds))
        sizes.append(common_options | {"local_steps": local_steps, "round_count": round_count})
    generator = np.random.default_rng()
    remaining_sizes = itertools.islice(itertools.cycle(sizes), arguments.runs)
    pending = set()
    with ProcessPoolExecutor(arguments.jobs, multiprocessing.get_context("spawn")) as pool:
        while True:
            results = merge_results(read_results(arguments.results), earlier_results)
            for size in itertools.islice(remaining_sizes, arguments.jobs - len(pending)):
                options, _ = choose_options(results, size, generator, exploration=0.3)
                pending.add(pool.submit(run_once, options))
            if not pending:
                break
            finished, pending = wait(pending, return_when=FIRST_COMPLETED)
            with arguments.results.open("a") as file:
                file.writelines(json.dumps(future.result()) + "\n" for future in finished)
    for size in sizes:
        options, accuracy = choose_options(results, size, generator, exploration=0)
        print(f"{accuracy:.2f}", json.dumps({name: options[name] for name in options if name not in common_options}))


if __name__ == "__main__":
    main()
