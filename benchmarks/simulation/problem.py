"""What is trained, on which fleet, and how the result is scored."""

from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import torch
from torch import nn

from benchmarks.simulation.fashion import FASHION_TASKS, read_fashion_mnist
from pullpush.algorithm.adjusted_loss import STRENGTH
from pullpush.algorithm.kernels import Doubles, Floats, Indices
from pullpush.demo.data import draw_class_priors
from pullpush.demo.stragglers import get_slowdowns
from pullpush.demo.tasks import TASKS, Task, create_task
from pullpush.server.coordinator.round_state import DEADLINE_FACTOR

Shard = tuple[Floats, Indices]


@dataclass(frozen=True, kw_only=True)
class Scenario:
    """Everything about a run except the product's `AlgorithmSettings`."""

    task: str = "mixture"
    """A built-in task, or one of FASHION_TASKS."""
    fashion_directory: str = ""
    worker_count: int = 256
    site_count: int = 4
    concentration: float = 0.1
    seed: int = 0
    round_count: int = 300
    local_steps: int = 500
    optimizer: str = "sgd"
    learning_rate: float | None = None
    """None takes the task's value, as does `weight_decay`."""
    weight_decay: float | None = None
    adjustment_strength: float = STRENGTH
    """Of the adjusted loss; 0 is plain cross-entropy."""
    has_stragglers: bool = True
    """The persistent stragglers are the workers that hold most of the last two classes."""
    deadline_factor: float = DEADLINE_FACTOR
    """The deadline, as a multiple of the median worker's time for `local_steps`."""
    pretraining_steps: int = 0
    """For a warm start: the synchronous steps of 256 samples that train the initial model."""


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
            logits = torch.cat([module(chunk) for chunk in torch.from_numpy(inputs).split(512)])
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


def _create_fashion_problem(scenario: Scenario) -> Problem:
    generator = np.random.default_rng(scenario.seed)
    worker_count = scenario.worker_count
    task = FASHION_TASKS[scenario.task]
    inputs, labels = read_fashion_mnist(Path(scenario.fashion_directory), "train", task.is_flat)
    held_out = read_fashion_mnist(Path(scenario.fashion_directory), "t10k", task.is_flat)
    sites = np.arange(worker_count) * scenario.site_count // worker_count
    priors = draw_class_priors(generator, sites, np.ones(worker_count, int), np.full(10, 0.1), scenario.concentration)
    thresholds = (priors / priors.sum(axis=0)).cumsum(axis=0).T[:, :-1]
    owners, held_out_owners = (
        (generator.random((len(classes), 1)) >= thresholds[classes]).sum(axis=1) for classes in (labels, held_out[1])
    )
    torch.manual_seed(scenario.seed)
    shards = [(inputs[owners == worker], labels[owners == worker]) for worker in range(worker_count)]
    reference_priors = [np.ones(10)] * worker_count
    rates = task.learning_rate, task.weight_decay
    return Problem(task.create_model(), shards, sites, held_out, sites[held_out_owners], reference_priors, *rates)


def _create_builtin_problem(scenario: Scenario) -> Problem:
    fleet = {name: getattr(scenario, name) for name in ("worker_count", "site_count", "seed", "concentration")}
    task = create_task(scenario.task, **fleet)
    definition = TASKS[scenario.task]
    tensors = [*map(task.get_shard, range(scenario.worker_count)), task.held_out]
    *shards, held_out = [(inputs.numpy(), labels.numpy()) for inputs, labels in tensors]
    rates = definition.learning_rate, definition.weight_decay
    held_out_sites = task.sites[task.held_out_workers]
    priors = list(map(task.get_reference_prior, range(len(shards))))
    return Problem(task.create_model(), shards, task.sites, held_out, held_out_sites, priors, *rates)


def create_problem(scenario: Scenario) -> Problem:
    """Generates or reads the scenario's data."""
    problem = (_create_fashion_problem if scenario.task in FASHION_TASKS else _create_builtin_problem)(scenario)
    overrides = {name: getattr(scenario, name) for name in ("learning_rate", "weight_decay")}
    return replace(problem, **{name: value for name, value in overrides.items() if value is not None})


def get_learning_rate(scenario: Scenario, problem: Problem, round_number: int) -> float:
    """Returns the inner learning rate of a round, counted from 1."""
    return problem.learning_rate * Task.get_learning_rate_factor((round_number - 1) / scenario.round_count)
