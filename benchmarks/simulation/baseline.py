"""Every-step synchronization, with all workers taking all their steps."""

from itertools import product

import numpy as np

from benchmarks.simulation.network import Network, Optimizer
from benchmarks.simulation.problem import Scenario, create_problem, get_learning_rate
from pullpush.algorithm.adjusted_loss import Adjustment
from pullpush.worker.torch.preconditioner import Preconditioner


def train_baseline(scenario: Scenario, night_count: int = 1) -> dict:
    """Returns the final scores, and the accuracy at every tenth of each night under "curve".

    Each step averages one batch per worker from the union of the shards. BatchNorm sees groups of up to 128
    samples from that union, which stands for BatchNorm synchronized across workers. Each later night repeats the
    schedule with a new optimizer, from the previous night's model.
    """
    problem = create_problem(scenario)
    generator = np.random.default_rng([scenario.seed, 4])
    union = tuple(np.concatenate(arrays) for arrays in zip(*problem.shards, strict=True))
    group_size = problem.batch_size * int(np.gcd(scenario.worker_count, 128 // problem.batch_size))
    shape = scenario.local_steps, scenario.worker_count * problem.batch_size // group_size, group_size
    network = Network(problem.module, union[0].shape[1:], group_size)
    parameters = network.initial_parameters
    statistics = network.initial_statistics
    adjustment = Adjustment(np.zeros(problem.module[-1].out_features, np.float32), 0.0)
    curve = []
    for _, round_number in product(range(night_count), range(1, scenario.round_count + 1)):
        if round_number == 1:
            optimizer = Optimizer(scenario.optimizer, problem.weight_decay, len(parameters))
        if scenario.has_input_shape:
            network.load_bases(Preconditioner(network.load(parameters, statistics), union[0].shape[1:]).bases)
        samples = generator.integers(len(union[1]), size=shape)
        rate = get_learning_rate(scenario, problem, round_number)
        network.train(union, samples, parameters, statistics, optimizer, rate, adjustment=adjustment)
        if round_number * 10 % scenario.round_count < 10:
            curve.append(problem.evaluate(network.load(parameters, statistics)))
    return curve[-1] | {"curve": [round(scores["accuracy"], 2) for scores in curve]}
