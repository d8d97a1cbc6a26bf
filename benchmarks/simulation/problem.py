"""What is trained, on which fleet, and how the result is scored."""

from dataclasses import dataclass, replace
from itertools import pairwise

import numpy as np
import torch
from torch import nn

from pullpush.algorithm.adjusted_loss import STRENGTH
from pullpush.algorithm.kernels import Doubles, Floats, Indices
from pullpush.demo.data import draw_class_priors
from pullpush.demo.fashion_mnist import read_fashion_mnist
from pullpush.demo.stragglers import get_slowdowns
from pullpush.demo.tasks import TASKS, Task, create_task
from pullpush.server.coordinator.round_state import DEADLINE_FACTOR

Shard = tuple[Floats, Indices]
EXCLUSIVE_CLASS_COUNT = 4


def _create_wide_mlp(class_count: int) -> nn.Sequential:
    """Returns an MLP whose first layer has under 3% of the parameters."""
    layers = [layer for sizes in pairwise((32, 32, 256, 256, class_count)) for layer in (nn.Linear(*sizes), nn.ReLU())]
    return nn.Sequential(*layers[:-1])


def _create_deep_cnn(class_count: int) -> nn.Sequential:
    """Returns a CNN with six BatchNorm layers, for the inputs of the task `cnn`."""
    layers = []
    for index, (input_count, output_count) in enumerate(pairwise((3, 16, 32, 32, 32, 32, 32))):
        convolution = nn.Conv2d(input_count, output_count, 3, stride=2 if index < 2 else 1, padding=1, bias=False)
        layers += [convolution, nn.BatchNorm2d(output_count), nn.ReLU()]
    return nn.Sequential(*layers, nn.Flatten(), nn.Linear(128, class_count))


ARCHITECTURES = {"wide-mlp": _create_wide_mlp, "deep-cnn": _create_deep_cnn}


@dataclass(frozen=True, kw_only=True)
class Scenario:
    """Everything about a run except the product's `AlgorithmSettings`."""

    task: str = "mixture"
    """A built-in task, or "fashion-mnist" for an MLP on that data set."""
    worker_count: int = 256
    site_count: int = 4
    concentration: float = 0.1
    class_group_count: int = 0
    """If positive, workers and classes are split into this many groups, as when a data set is sorted by class."""
    exclusive_holder_count: int = 0
    """If positive, this many workers alone hold the last EXCLUSIVE_CLASS_COUNT classes. The other workers are IID."""
    is_shuffled: bool = False
    """Whether each worker gets a uniformly random, equal share of all samples, as after `pullpush shuffle`."""
    architecture: str = ""
    """A key of ARCHITECTURES, to replace the task's model."""
    seed: int = 0
    round_count: int = 300
    local_steps: int = 500
    optimizer: str = "sgd"
    learning_rate: float | None = None
    """None takes the task's value, as does `weight_decay`."""
    weight_decay: float | None = None
    is_rate_constant: bool = False
    """Whether to keep the peak learning rate, in place of the tasks' schedule."""
    adjustment_strength: float = STRENGTH
    """Of the adjusted loss; 0 is plain cross-entropy."""
    has_input_shape: bool = False
    """Whether the workers pass `input_shape` to `Worker`, which turns the preconditioner on."""
    has_stragglers: bool = True
    """The persistent stragglers are the workers that hold most of the last two classes."""
    deadline_factor: float = DEADLINE_FACTOR
    """The deadline, as a multiple of the median worker's time for `local_steps`."""
    stagger_fraction: float = 0.0
    """The part of that time over which the workers' stops are spread. It is 0 unless their uploads would queue."""


@dataclass(frozen=True)
class Problem:
    """The data and the initial model of a scenario."""

    module: nn.Sequential
    shards: list[Shard]
    sites: Indices
    held_out: Shard
    held_out_sites: Indices
    reference_priors: list[Doubles]
    """Of each worker's adjusted loss."""
    learning_rate: float
    weight_decay: float
    batch_size: int = 16

    def count_classes(self) -> Indices:
        """Returns the number of samples by [worker, class]."""
        return np.stack([np.bincount(labels, minlength=self.module[-1].out_features) for _, labels in self.shards])

    def get_slowdown_indices(self, seed: int) -> Indices:
        """Maps workers to slowdowns so that the persistent stragglers share classes, which a deadline can then lose."""
        counts = self.count_classes()
        lowest = np.min([get_slowdowns(len(counts), number, seed) for number in range(1, 9)], axis=0)
        return np.argsort(lowest)[np.argsort(np.argsort(counts[:, -2:].sum(axis=1) / counts.sum(axis=1)))]

    def evaluate(self, module: nn.Module) -> dict[str, float]:
        """Returns the held-out loss and accuracies in percent."""
        inputs, labels = self.held_out
        with torch.no_grad():
            logits = torch.cat([module(chunk) for chunk in torch.from_numpy(inputs).split(2048)])
        is_correct = (logits.argmax(dim=1).numpy() == labels) * 100.0
        class_accuracies = np.bincount(labels, is_correct) / np.bincount(labels)
        site_accuracies = [is_correct[self.held_out_sites == site].mean() for site in np.unique(self.sites)]
        scores = {
            "accuracy": is_correct.mean(),
            "loss": nn.functional.cross_entropy(logits, torch.from_numpy(labels)),
            "mean_class_accuracy": class_accuracies.mean(),
            "worst_class_accuracy": class_accuracies.min(),
            "worst_site_accuracy": min(site_accuracies),
        }
        return {name: round(float(score), 4) for name, score in scores.items()}


def _read_pooled_images(split: str) -> Shard:
    """Returns images pooled to 14x14 and padded to 208 values, and their labels."""
    images, labels = read_fashion_mnist(split)
    pooled = images.reshape(-1, 14, 2, 14, 2).mean(axis=(2, 4)).reshape(-1, 196) / 255
    return np.pad((pooled - 0.286) / 0.33, ((0, 0), (0, 12))).astype(np.float32), labels


def _create_fashion_problem(scenario: Scenario) -> Problem:
    generator = np.random.default_rng(scenario.seed)
    worker_count = scenario.worker_count
    inputs, labels = _read_pooled_images("train")
    held_out = _read_pooled_images("t10k")
    sites = np.arange(worker_count) * scenario.site_count // worker_count
    priors = draw_class_priors(generator, sites, np.ones(worker_count, int), np.full(10, 0.1), scenario.concentration)
    thresholds = (priors / priors.sum(axis=0)).cumsum(axis=0).T[:, :-1]
    owners, held_out_owners = (
        (generator.random((len(classes), 1)) >= thresholds[classes]).sum(axis=1) for classes in (labels, held_out[1])
    )
    torch.manual_seed(scenario.seed)
    module = nn.Sequential(nn.Linear(208, 64), nn.ReLU(), nn.Linear(64, 32), nn.ReLU(), nn.Linear(32, 10))
    shards = [(inputs[owners == worker], labels[owners == worker]) for worker in range(worker_count)]
    return Problem(module, shards, sites, held_out, sites[held_out_owners], [np.ones(10)] * worker_count, 0.01, 1e-3)


def _partition_classes(task: Task, scenario: Scenario) -> Task:
    """Returns `task` with each group of workers holding one group of classes, in equal parts."""
    workers, classes = np.arange(scenario.worker_count), np.arange(task.class_count)
    if count := scenario.class_group_count:
        worker_groups, class_groups = workers * count // len(workers), classes * count // len(classes)
    elif count := scenario.exclusive_holder_count:
        worker_groups, class_groups = workers[::-1] < count, classes[::-1] < EXCLUSIVE_CLASS_COUNT
    else:
        return task
    is_held = worker_groups[:, None] == class_groups
    priors = is_held / is_held.sum(axis=1, keepdims=True)
    return replace(task, class_priors=priors, class_shares=np.average(priors, axis=0, weights=task.shard_sizes))


def _create_builtin_problem(scenario: Scenario) -> Problem:
    fleet = {name: getattr(scenario, name) for name in ("worker_count", "site_count", "seed", "concentration")}
    task = _partition_classes(create_task(scenario.task, **fleet), scenario)
    definition = TASKS[scenario.task]
    tensors = [*map(task.get_shard, range(scenario.worker_count)), task.held_out]
    *shards, held_out = [(inputs.numpy(), labels.numpy()) for inputs, labels in tensors]
    rates = definition.learning_rate, definition.weight_decay
    held_out_sites = task.sites[task.held_out_workers]
    priors = list(map(task.get_reference_prior, range(len(shards))))
    torch.manual_seed(scenario.seed)
    module = ARCHITECTURES[scenario.architecture](task.class_count) if scenario.architecture else task.create_model()
    return Problem(module, shards, task.sites, held_out, held_out_sites, priors, *rates, task.batch_size)


def _shuffle_shards(problem: Problem, seed: int) -> Problem:
    inputs, labels = (np.concatenate(arrays) for arrays in zip(*problem.shards, strict=True))
    shares = np.array_split(np.random.default_rng([seed, 5]).permutation(len(labels)), len(problem.shards))
    shards = [(inputs[indices], labels[indices]) for indices in shares]
    return replace(problem, shards=shards, reference_priors=[np.bincount(labels) / len(labels)] * len(shards))


def create_problem(scenario: Scenario) -> Problem:
    """Generates or reads the scenario's data."""
    problem = (_create_fashion_problem if scenario.task == "fashion-mnist" else _create_builtin_problem)(scenario)
    if scenario.is_shuffled:
        problem = _shuffle_shards(problem, scenario.seed)
    overrides = {name: getattr(scenario, name) for name in ("learning_rate", "weight_decay")}
    return replace(problem, **{name: value for name, value in overrides.items() if value is not None})


def get_learning_rate(scenario: Scenario, problem: Problem, round_number: int) -> float:
    """Returns the inner learning rate of a round, counted from 1."""
    if scenario.is_rate_constant:
        return problem.learning_rate
    return problem.learning_rate * Task.get_learning_rate_factor((round_number - 1) / scenario.round_count)
