"""The training loop of one demo worker: an ordinary PyTorch loop, plus its straggling and its attack."""

import gc
import importlib
import time
from collections.abc import Callable

import numpy as np
import torch
from msgspec import Struct
from torch import Tensor, nn

from pullpush.config import Config
from pullpush.demo.attacks import corrupt_labels, corrupt_model
from pullpush.demo.stragglers import get_slowdowns
from pullpush.demo.tasks import Task
from pullpush.worker.array_worker import ArrayWorker
from pullpush.worker.torch.loss import AdjustedLoss
from pullpush.worker.torch.worker import Worker

# A straggler sleeps after this much work, so that a sleep's overhead is negligible.
_SLEEP_INTERVAL_SECONDS = 0.02


class Scenario(Struct, frozen=True, kw_only=True):
    """What the demo's workers do, beyond the cluster file."""

    task: str
    seed: int
    attack: str
    attacker_count: int
    """The attackers are the workers with the lowest indices, so they fill one site first."""


class _ShuffledBatches:
    """A sequence of batches from tensors in memory. A DataLoader would cost more than the training step."""

    def __init__(self, inputs: Tensor, labels: Tensor, batch_size: int) -> None:
        self._inputs = inputs
        self._labels = labels
        self._batch_size = batch_size
        self.set_epoch(0)

    def set_epoch(self, epoch: int) -> None:
        """Draws a new order. The worker has seeded torch's generator from the epoch."""
        order = torch.randperm(len(self._labels))
        self._batch_indices = order[: len(order) - len(order) % self._batch_size].view(-1, self._batch_size)

    def __len__(self) -> int:
        return len(self._batch_indices)

    def __getitem__(self, offset: int) -> tuple[Tensor, Tensor]:
        indices = self._batch_indices[offset]
        return self._inputs.index_select(0, indices), self._labels.index_select(0, indices)


def _take_step(
    model: nn.Module, optimizer: torch.optim.Optimizer, criterion: nn.Module, batch: tuple[Tensor, Tensor]
) -> None:
    inputs, labels = batch
    optimizer.zero_grad()
    criterion(model(inputs), labels).backward()
    optimizer.step()


def prepare_for_fork(task: Task) -> None:
    """Loads everything that training loads lazily, so that forked workers share it instead of each loading it."""
    for name in ("numpy.ma", "encodings.idna"):  # Numba's first call and the first TLS connection import these
        importlib.import_module(name)
    torch.set_num_threads(1)
    model = task.create_model()
    optimizer = task.create_optimizer(model)
    batches = _ShuffledBatches(*task.get_shard(0), task.batch_size)
    for offset in range(min(len(batches), 3)):
        _take_step(model, optimizer, nn.CrossEntropyLoss(), batches[offset])
    gc.freeze()  # A collection in a fork would write to the shared objects, and so copy their pages.


def train_worker(config: Config, task: Task, scenario: Scenario, index: int, on_joined: Callable[[], None]) -> None:
    """Trains as worker `index` until the run ends."""
    generator = np.random.default_rng([scenario.seed, 4, index])
    is_attacker = index < scenario.attacker_count
    inputs, labels = task.get_shard(index)
    if is_attacker:
        labels = torch.from_numpy(corrupt_labels(scenario.attack, labels.numpy(), task.class_count))
    model = task.create_model()
    optimizer = task.create_optimizer(model)
    class_counts = labels.bincount(minlength=task.class_count)
    criterion = AdjustedLoss(
        nn.CrossEntropyLoss(), class_counts, task.get_reference_prior(index), worker_count=config.worker_count
    )
    round_number = 0
    slowdown = 1.0
    resumed_at = 0.0
    has_corrupted = False

    def corrupt_upload(arrays: ArrayWorker) -> None:
        # The upload is `parameters - start`. Editing `start` keeps the attack out of the next round's offset.
        nonlocal has_corrupted
        corrupted = arrays.parameters.copy()
        corrupt_model(scenario.attack, corrupted, arrays.start, round_number=round_number, generator=generator)
        has_corrupted = not np.array_equal(corrupted, arrays.parameters)
        arrays.start[:] -= corrupted - arrays.parameters

    with Worker(
        model,
        optimizer,
        config.path,
        scheduler=lambda completed_rounds: task.get_learning_rate_factor(completed_rounds / config.run.rounds),
        index=index,
        on_round_end=corrupt_upload if is_attacker else None,
    ) as worker:
        on_joined()
        for batch in worker.iterate(_ShuffledBatches(inputs, labels, task.batch_size)):
            if worker.round and worker.step_count == 0:
                round_number = worker.round.number
                resumed_at = time.monotonic()
                slowdown = get_slowdowns(len(task.shard_sizes), round_number, scenario.seed)[index]
                if has_corrupted:
                    worker.array_worker.correction[:] = 0  # or drift correction would cancel the attack
            _take_step(model, optimizer, criterion, batch)
            work_seconds = time.monotonic() - resumed_at
            if work_seconds > _SLEEP_INTERVAL_SECONDS:
                time.sleep((slowdown - 1) * work_seconds)
                resumed_at = time.monotonic()
