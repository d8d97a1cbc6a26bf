"""The training loop of one demo worker: an ordinary PyTorch loop, plus its straggling and its attack."""

import gc
import importlib
import time
from collections.abc import Callable, Sequence

import torch
from msgspec import Struct
from torch import Tensor, nn

from pullpush.config import Config
from pullpush.demo.attacker import Attacker
from pullpush.demo.stragglers import get_slowdowns
from pullpush.demo.tasks import Task
from pullpush.worker.torch.loss import AdjustedLoss
from pullpush.worker.torch.worker import Worker

# A straggler sleeps after this much work, so that a sleep's overhead is negligible.
_SLEEP_INTERVAL_SECONDS = 0.02
_LOGGING_INTERVAL = 10


class Scenario(Struct, frozen=True, kw_only=True):
    """The settings of the demo's workers that the cluster file does not have."""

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
) -> Tensor:
    inputs, labels = batch
    optimizer.zero_grad()
    loss: Tensor = criterion(model(inputs), labels)
    loss.backward()
    optimizer.step()
    return loss


def _get_input_shape(inputs: Tensor) -> Sequence[int] | None:
    """Returns the shape of one sample, or None under torch 2.5, which cannot run the preconditioner."""
    return inputs.shape[1:] if torch.__version__ >= "2.6" else None


def prepare_for_fork(task: Task) -> None:
    """Loads everything that training loads lazily, so that the forked workers share one copy."""
    for name in ("numpy.ma", "encodings.idna"):  # Numba's first call and the first TLS connection import these
        importlib.import_module(name)
    torch.set_num_threads(1)
    model = task.create_model()
    optimizer = task.create_optimizer(model)
    batches = _ShuffledBatches(*task.get_shard(0), task.batch_size)
    for offset in range(min(len(batches), 3)):
        _take_step(model, optimizer, nn.CrossEntropyLoss(), batches[offset])
    gc.freeze()  # A garbage collection in a fork would write to the shared objects, and so copy their pages.


def train_worker(config: Config, task: Task, scenario: Scenario, index: int, on_joined: Callable[[], None]) -> None:
    """Trains as worker `index` until the run ends."""
    inputs, labels = task.get_shard(index)
    model = task.create_model()
    optimizer = task.create_optimizer(model)
    attacker = None
    if index < scenario.attacker_count:
        attacker = Attacker(scenario.attack, scenario.seed, index, optimizer)
        inputs, labels = attacker.corrupt_shard(inputs, labels, task.class_count)
    class_counts = labels.bincount(minlength=task.class_count)
    criterion = AdjustedLoss(
        nn.CrossEntropyLoss(), class_counts, task.get_reference_prior(index), worker_count=config.worker_count
    )
    slowdown = 1.0
    resumed_at = 0.0
    with Worker(
        model,
        optimizer,
        config.path,
        scheduler=lambda completed_rounds: task.get_learning_rate_factor(completed_rounds / config.run.rounds),
        input_shape=_get_input_shape(inputs),
        index=index,
        on_round_end=attacker.end_round if attacker else None,
    ) as worker:
        on_joined()
        for batch in worker.iterate(_ShuffledBatches(inputs, labels, task.batch_size)):
            if worker.round and worker.step_count == 0:
                resumed_at = time.monotonic()
                slowdown = get_slowdowns(len(task.shard_sizes), worker.round.number, scenario.seed)[index]
                if attacker:
                    attacker.begin_round(worker.array_worker)
            loss = _take_step(model, optimizer, criterion, batch)
            if worker.step_count % _LOGGING_INTERVAL == 1:
                worker.log_metrics({"loss": loss})
            work_seconds = time.monotonic() - resumed_at
            if work_seconds > _SLEEP_INTERVAL_SECONDS and not worker.is_replay:
                time.sleep((slowdown - 1) * work_seconds)
                resumed_at = time.monotonic()
