"""Turns a loader into an endless stream of batches that a restarted worker does not replay from its beginning."""

import itertools
from collections.abc import Generator, Iterable, Sized
from typing import Any, TypeVar

import numpy as np
import torch
from torch.utils.data import DataLoader, IterableDataset, SequentialSampler

from pullpush.config_error_file import EMPTY_SHARD_CAUSE
from pullpush.errors import ConfigError

Batch = TypeVar("Batch")


def repeat_batches(loader: Iterable[Batch], worker_index: int, past_step_count: int) -> Generator[Batch, None, None]:
    """Yields epoch after epoch. `past_step_count` is the number of steps in the rounds committed before this call.

    After such rounds, a loader that shuffles gets a new seed, and one in fixed order skips that many batches, modulo
    its length. Epochs are numbered from `past_step_count`, so that `set_epoch` does not repeat an earlier order.
    """
    batch_sampler = getattr(loader, "batch_sampler", None)
    sampler = getattr(batch_sampler, "sampler", getattr(loader, "sampler", None))
    components: list[Any] = [loader, sampler, batch_sampler, getattr(loader, "dataset", None)]
    skipped_count = 0
    if past_step_count > 0:
        _reseed_generators(components, [worker_index, past_step_count])
        is_stream = isinstance(loader, DataLoader) and isinstance(loader.dataset, IterableDataset)
        is_ordered = sampler is None or isinstance(sampler, SequentialSampler) or not getattr(sampler, "shuffle", True)
        if is_ordered and isinstance(loader, Sized) and not is_stream:
            skipped_count = past_step_count % max(len(loader), 1)
    for epoch in itertools.count(past_step_count):
        for component in components:
            if hasattr(component, "set_epoch"):
                component.set_epoch(epoch)
        is_empty = skipped_count == 0
        for batch in itertools.islice(loader, skipped_count, None):
            is_empty = False
            yield batch
        if is_empty:
            cause = EMPTY_SHARD_CAUSE if epoch == past_step_count else "it is an iterator that cannot restart"
            raise ConfigError(f"the loader of worker {worker_index} gave no batch; {cause}")
        skipped_count = 0


def _reseed_generators(components: list[Any], entropy: list[int]) -> None:
    def derive_seed(seed: int) -> int:
        return int(np.random.SeedSequence([seed, *entropy]).generate_state(1)[0])

    torch.manual_seed(derive_seed(torch.initial_seed()))
    for component in components:
        if isinstance(generator := getattr(component, "generator", None), torch.Generator):
            generator.manual_seed(derive_seed(generator.initial_seed()))
