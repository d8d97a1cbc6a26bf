"""Turns a loader into an endless stream of epochs that a restarted worker does not replay from its beginning."""

import itertools
from collections.abc import Generator, Iterable, Iterator, Sized
from typing import Any, Generic, TypeVar

import numpy as np
import torch
from torch.utils.data import DataLoader, IterableDataset, Sampler, SequentialSampler

from pullpush.errors import ConfigError

Batch = TypeVar("Batch")


class EpochBatches(Generic[Batch]):
    """The batches of one epoch. It has the loader's length and attributes, so it can take the loader's place."""

    def __init__(self, loader: Any, batches: Iterator[Batch]) -> None:
        self.was_iterated = False
        self._loader = loader
        self._batches = batches

    def __iter__(self) -> Iterator[Batch]:
        self.was_iterated = True
        return self._batches

    def __len__(self) -> int:
        return len(self._loader)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loader, name)


def repeat_batches(loader: Iterable[Batch], worker_index: int, past_step_count: int) -> Generator[Batch, None, None]:
    """Yields the batches of `repeat_epochs`."""
    for batches in repeat_epochs(loader, worker_index, past_step_count):
        yield from batches


def repeat_epochs(loader: Iterable[Batch], worker_index: int, past_step_count: int) -> Iterator[Iterator[Batch]]:
    """Yields epoch after epoch. `past_step_count` is the number of steps in the rounds committed before this call.

    After such rounds, a loader that shuffles gets a new seed, and one in fixed order skips that many batches, modulo
    its length. `set_epoch` counts from `past_step_count`, so that it does not repeat an earlier order.
    """
    skipped_count = 0
    if past_step_count > 0:
        reseed_loader(loader, worker_index, past_step_count)
        sampler = _get_sampler(loader)
        is_ordered = sampler is None or isinstance(sampler, SequentialSampler) or not getattr(sampler, "shuffle", True)
        if is_ordered and (length := _get_length(loader)):
            skipped_count = past_step_count % length
    for epoch in itertools.count(past_step_count):
        yield _iterate_epoch(loader, worker_index, epoch, skipped_count)
        skipped_count = 0


def estimate_epoch_count(loader: Iterable[Batch], past_step_count: int) -> int:
    """Returns the epochs that `past_step_count` steps of one batch each have completed; 0 if that is unknown."""
    length = _get_length(loader)
    return past_step_count // length if length else 0


def reseed_loader(loader: object, worker_index: int, position: int) -> None:
    """Derives new seeds for torch's generator and the loader's own from the old ones and a `position` in the run."""

    def derive_seed(seed: int) -> int:
        return int(np.random.SeedSequence([seed % 2**64, worker_index, position]).generate_state(1)[0])

    torch.manual_seed(derive_seed(torch.initial_seed()))
    for component in _list_components(loader):
        if isinstance(generator := getattr(component, "generator", None), torch.Generator):
            generator.manual_seed(derive_seed(generator.initial_seed()))
        # A framework's `set_epoch` starts at 0 again. These are the seeds of torch's and Accelerate's samplers.
        for name in ("seed", "initial_seed"):
            if isinstance(component, Sampler) and isinstance(seed := vars(component).get(name), int):
                setattr(component, name, derive_seed(seed))


def _iterate_epoch(loader: Iterable[Batch], worker_index: int, epoch: int, skipped_count: int) -> Iterator[Batch]:
    for component in _list_components(loader):
        if hasattr(component, "set_epoch"):
            component.set_epoch(epoch)
    is_empty = skipped_count == 0
    for batch in itertools.islice(loader, skipped_count, None):
        is_empty = False
        yield batch
    if is_empty:
        raise ConfigError(
            f"the loader of worker {worker_index} gave no batch; it is empty, smaller than one batch with "
            "drop_last=True, or an iterator that cannot restart"
        )


def _get_length(loader: object) -> int | None:
    is_stream = isinstance(loader, DataLoader) and isinstance(loader.dataset, IterableDataset)
    return len(loader) if isinstance(loader, Sized) and not is_stream else None


def _get_sampler(loader: object) -> Any:
    batch_sampler = getattr(loader, "batch_sampler", None)
    batch_sampler = getattr(batch_sampler, "batch_sampler", batch_sampler)  # Accelerate wraps it to shard it.
    return getattr(batch_sampler, "sampler", getattr(loader, "sampler", None))


def _list_components(loader: object) -> list[Any]:
    return [loader, _get_sampler(loader), getattr(loader, "batch_sampler", None), getattr(loader, "dataset", None)]
