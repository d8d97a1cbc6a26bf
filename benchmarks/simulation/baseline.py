"""Every-step synchronization, with all workers taking all their steps."""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np
from torch import nn

from benchmarks.simulation.autograd_network import create_network
from benchmarks.simulation.network import Optimizer
from benchmarks.simulation.problem import Problem, Scenario, create_problem, get_learning_rate
from pullpush.algorithm.adjusted_loss import Adjustment
from pullpush.demo.tasks import Task

_PRETRAINING_ROUND_COUNT = 50


def train_synchronously(scenario: Scenario, problem: Problem) -> Iterator[nn.Module]:
    """Yields `problem.module` after every round.

    Each step averages worker_count x 16 samples from the union of the shards. BatchNorm sees groups of up to 128
    samples from that union, which stands for BatchNorm synchronized across workers.
    """
    generator = np.random.default_rng([scenario.seed, 4])
    union = tuple(np.concatenate(arrays) for arrays in zip(*problem.shards, strict=True))
    group_size = Task.batch_size * int(np.gcd(scenario.worker_count, 8))
    shape = scenario.local_steps, scenario.worker_count * Task.batch_size // group_size, group_size
    network = create_network(problem.module, union[0].shape[1:], group_size)
    parameters = network.initial_parameters
    statistics = network.initial_statistics
    optimizer = Optimizer(scenario.optimizer, problem.weight_decay, len(parameters))
    adjustment = Adjustment(np.zeros(problem.module[-1].out_features, np.float32), 0.0)
    for round_number in range(1, scenario.round_count + 1):
        samples = generator.integers(len(union[1]), size=shape)
        rate = get_learning_rate(scenario, problem, round_number)
        network.train(union, samples, parameters, statistics, optimizer, rate, adjustment=adjustment)
        yield network.load(parameters, statistics)


def train_baseline(scenario: Scenario) -> dict:
    """Returns the final scores, and the accuracy at every tenth of the run under "curve"."""
    problem = create_problem(scenario)
    rounds = enumerate(train_synchronously(scenario, problem), start=1)
    curve = [problem.evaluate(module) for number, module in rounds if number * 10 % scenario.round_count < 10]
    return curve[-1] | {"curve": [round(scores["accuracy"], 2) for scores in curve]}


def pretrain_module(scenario: Scenario, problem: Problem) -> None:
    """Trains `problem.module` on the same shards for `scenario.pretraining_steps`, with a whole cosine schedule."""
    local_steps = scenario.pretraining_steps // _PRETRAINING_ROUND_COUNT
    schedule = Scenario(
        seed=scenario.seed, worker_count=16, round_count=_PRETRAINING_ROUND_COUNT, local_steps=local_steps
    )
    list(train_synchronously(schedule, replace(problem, learning_rate=0.1, weight_decay=2e-4)))
