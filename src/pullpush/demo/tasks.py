"""The built-in tasks: a model, an optimizer and shards with label skew per site and per worker."""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from typing import Literal

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn

from pullpush.algorithm.kernels import Doubles, Indices
from pullpush.demo.data import (
    Mixture,
    concentrate_last_class,
    create_image_mixture,
    create_vector_mixture,
    draw_class_priors,
)
from pullpush.demo.fashion_mnist import assign_owners, read_fashion_mnist
from pullpush.demo.resnet import create_resnet
from pullpush.errors import ConfigError

_SAMPLE_COUNT = 512_000
_HELD_OUT_COUNT = 40_000


def _create_mlp(class_count: int) -> nn.Sequential:
    return nn.Sequential(nn.Linear(32, 128), nn.ReLU(), nn.Linear(128, 64), nn.ReLU(), nn.Linear(64, class_count))


def _create_cnn(class_count: int) -> nn.Sequential:
    return nn.Sequential(
        nn.Conv2d(3, 16, 4, stride=2, padding=1, bias=False),
        nn.BatchNorm2d(16),
        nn.ReLU(),
        nn.Conv2d(16, 32, 3, stride=2, padding=1, bias=False),
        nn.BatchNorm2d(32),
        nn.ReLU(),
        nn.Flatten(),
        nn.Linear(128, class_count),
    )


@dataclass(frozen=True)
class TaskDefinition:
    """The part of a task that does not depend on the fleet or the seed."""

    create_layers: Callable[[int], nn.Sequential] = _create_mlp
    create_mixture: Callable[[int, int], Mixture] | None = create_vector_mixture
    """None stands for the images of Fashion-MNIST."""
    class_count: int = 20
    batch_size: int = 16
    size_sigma: float = 0.0
    """Standard deviation of the logarithm of the shard sizes."""
    zipf_exponent: float = 0.0
    """Class k has a frequency proportional to k ** -zipf_exponent, in the shards and in the held-out set."""
    last_class_holders: Literal["all", "tenth", "site", "none"] = "all"
    """Which workers hold the last class. "tenth" is the last f + 1 workers at the default `byzantine_fraction`, and
    "site" is the last site.
    """
    learning_rate: float = 0.025
    weight_decay: float = 1e-4


TASKS = {
    "mlp": TaskDefinition(size_sigma=0.5),
    "mixture": TaskDefinition(),
    "cnn": TaskDefinition(
        _create_cnn, create_image_mixture, class_count=10, size_sigma=0.5, learning_rate=0.01, weight_decay=2e-4
    ),
    "resnet": TaskDefinition(create_resnet, None, class_count=10, batch_size=32, learning_rate=0.02, weight_decay=2e-3),
    "long-tail": TaskDefinition(size_sigma=1.2, zipf_exponent=1.0),
    "minority": TaskDefinition(last_class_holders="tenth"),
    "site-class": TaskDefinition(last_class_holders="site"),
    "missing-class": TaskDefinition(last_class_holders="none"),
}


@dataclass(frozen=True)
class Task(ABC):
    """One draw of a task. Every process that passes the same arguments to `create_task` gets the same data."""

    definition: TaskDefinition
    seed: int
    sites: Indices
    shard_sizes: list[int]
    class_shares: Doubles
    class_priors: Doubles
    """[worker, class]"""

    @property
    def batch_size(self) -> int:
        return self.definition.batch_size

    @property
    def class_count(self) -> int:
        return self.definition.class_count

    def create_model(self) -> nn.Sequential:
        """Returns the initial model, which depends only on the seed."""
        model = self.definition.create_layers(self.class_count)
        generator = torch.Generator().manual_seed(self.seed)
        for layer in model.modules():
            if isinstance(layer, nn.Linear | nn.Conv2d):
                nn.init.kaiming_normal_(layer.weight, generator=generator)
                if layer.bias is not None:
                    nn.init.zeros_(layer.bias)
        return model

    def create_optimizer(self, model: nn.Module) -> torch.optim.Optimizer:
        """Returns momentum SGD at the peak learning rate."""
        return torch.optim.SGD(
            model.parameters(),
            lr=self.definition.learning_rate,
            momentum=0.9,
            weight_decay=self.definition.weight_decay,
        )

    @staticmethod
    def get_learning_rate_factor(progress: float) -> float:
        """Returns a short warm-up times a cosine. `progress` is the completed rounds over all rounds."""
        warm_up_factor = min(1.0, 1 / 3 + 100 * progress)
        return warm_up_factor * (1 + math.cos(math.pi * progress)) / 2

    def get_reference_prior(self, worker_index: int) -> Doubles:
        """Returns the class frequencies for a worker's adjusted loss: its site's, if the inputs differ by site."""
        return self.class_shares

    @abstractmethod
    def get_shard(self, worker_index: int) -> tuple[torch.Tensor, torch.Tensor]:
        """Returns one worker's inputs and labels."""

    @property
    @abstractmethod
    def held_out(self) -> tuple[torch.Tensor, torch.Tensor]:
        """Other inputs and labels with the distribution of the union of the shards."""

    @property
    @abstractmethod
    def held_out_workers(self) -> Indices:
        """The worker from whose distribution each held-out sample is drawn."""


@dataclass(frozen=True)
class SyntheticTask(Task):
    """A task whose samples are generated."""

    mixture: Mixture

    def get_reference_prior(self, worker_index: int) -> Doubles:
        if np.ptp(self.mixture.site_offsets) == 0:
            return self.class_shares
        is_member = self.sites == self.sites[worker_index]
        weights = np.where(is_member, self.shard_sizes, 0)
        prior: Doubles = np.average(self.class_priors, axis=0, weights=weights)
        return prior

    def get_shard(self, worker_index: int) -> tuple[torch.Tensor, torch.Tensor]:
        return self._draw_samples(1 + worker_index, np.full(self.shard_sizes[worker_index], worker_index))

    @cached_property
    def held_out(self) -> tuple[torch.Tensor, torch.Tensor]:
        return self._draw_samples(0, self.held_out_workers)

    @cached_property
    def held_out_workers(self) -> Indices:
        workers = np.repeat(np.arange(len(self.sites)), self.shard_sizes)
        return workers[np.arange(_HELD_OUT_COUNT) * len(workers) // _HELD_OUT_COUNT]

    def _draw_samples(self, stream: int, workers: Indices) -> tuple[torch.Tensor, torch.Tensor]:
        generator = np.random.default_rng([self.seed, 1, stream])
        thresholds = self.class_priors.cumsum(axis=1)[workers, :-1]
        quantiles = generator.random((len(workers), 1))
        labels = np.count_nonzero(quantiles >= thresholds, axis=1)  # inverse transform sampling
        inputs = self.mixture.draw_inputs(generator, labels, self.sites[workers])
        return torch.from_numpy(inputs), torch.from_numpy(labels)


@dataclass(frozen=True)
class FashionTask(Task):
    """A task whose shards partition the training set of Fashion-MNIST. The test set is held out."""

    training_set: tuple[NDArray[np.uint8], Indices]
    test_set: tuple[NDArray[np.uint8], Indices]

    def get_shard(self, worker_index: int) -> tuple[torch.Tensor, torch.Tensor]:
        images, labels = (array[self._owners == worker_index] for array in self.training_set)
        return _standardize_images(images), torch.from_numpy(labels)

    @cached_property
    def held_out(self) -> tuple[torch.Tensor, torch.Tensor]:
        return _standardize_images(self.test_set[0]), torch.from_numpy(self.test_set[1])

    @cached_property
    def held_out_workers(self) -> Indices:
        return self._assign_owners(self.test_set[1])

    @cached_property
    def _owners(self) -> Indices:
        return self._assign_owners(self.training_set[1])

    def _assign_owners(self, labels: Indices) -> Indices:
        generator = np.random.default_rng([self.seed, 1])
        return assign_owners(generator, labels, np.array(self.shard_sizes), self.class_priors)


def _standardize_images(images: NDArray[np.integer]) -> torch.Tensor:
    return (torch.tensor(images, dtype=torch.float32) / 255 - 0.286) / 0.353


def create_task(name: str, *, worker_count: int, site_count: int, seed: int, concentration: float = 0.1) -> Task:
    """Splits the task `name` over the workers. A lower Dirichlet `concentration` gives more label skew."""
    if name not in TASKS:
        raise ValueError(f"unknown task {name!r}; the tasks are {', '.join(TASKS)}")
    if min(worker_count, site_count, concentration) <= 0 or seed < 0:
        raise ValueError("worker_count, site_count and concentration must be positive, and seed must not be negative")
    definition = TASKS[name]
    generator = np.random.default_rng(seed)
    sites = np.arange(worker_count) * site_count // worker_count
    sizes = generator.lognormal(sigma=definition.size_sigma, size=worker_count)
    if definition.create_mixture:
        shard_sizes = np.maximum(np.rint(_SAMPLE_COUNT * sizes / sizes.sum()), definition.batch_size).astype(np.int64)
    else:
        data_sets = read_fashion_mnist("train"), read_fashion_mnist("t10k")
        shard_sizes = np.diff(np.arange(worker_count + 1) * len(data_sets[0][1]) // worker_count)
        if shard_sizes.min() < definition.batch_size:
            limit = len(data_sets[0][1]) // definition.batch_size
            raise ConfigError(f"the task {name} has one batch each for at most {limit} workers, got {worker_count}")
    class_shares = np.arange(1.0, definition.class_count + 1) ** -definition.zipf_exponent
    class_shares /= class_shares.sum()
    priors = draw_class_priors(generator, sites, shard_sizes, class_shares, concentration)
    if definition.last_class_holders != "all":
        is_holder = {
            "tenth": np.arange(worker_count)[::-1] <= worker_count // 10,
            "site": sites == sites[-1],
            "none": np.zeros(worker_count, np.bool_),
        }[definition.last_class_holders]
        if not is_holder.any():
            class_shares[-1] = 0
            class_shares /= class_shares.sum()
        priors = concentrate_last_class(priors, is_holder, shard_sizes, class_shares)
    fields = definition, seed, sites, shard_sizes.tolist(), class_shares, priors
    if definition.create_mixture:
        return SyntheticTask(*fields, definition.create_mixture(definition.class_count, site_count))
    return FashionTask(*fields, *data_sets)
