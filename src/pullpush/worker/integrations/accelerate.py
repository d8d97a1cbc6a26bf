"""Unwraps what Accelerate's `prepare` returns. Its wrappers step the originals, which the worker then observes."""

import sys
from collections.abc import Callable
from functools import partial
from typing import Any

from torch.optim.lr_scheduler import LRScheduler
from torch.utils.data import IterableDataset

from pullpush.worker.torch.scheduler_parts import list_parts


def _is_instance(value: object, module_name: str, class_name: str) -> bool:
    module = sys.modules.get(f"accelerate.{module_name}")
    return module is not None and isinstance(value, getattr(module, class_name))


def unwrap_optimizer(optimizer: Any) -> Any:
    """Returns the inner optimizer, which takes no step during accumulation or after an overflow."""
    while _is_instance(optimizer, "optimizer", "AcceleratedOptimizer"):
        optimizer = optimizer.optimizer
    return optimizer


def unwrap_scheduler(scheduler: Any) -> Any:
    """Returns the scheduler, which then counts each optimizer step once, whatever the number of ranks."""
    if _is_instance(scheduler, "scheduler", "AcceleratedScheduler"):
        scheduler.split_batches = True
        scheduler = scheduler.scheduler
    if isinstance(scheduler, LRScheduler):  # The Trainer creates it on the optimizer's wrapper.
        for part in list_parts(scheduler):
            if hasattr(part, "optimizer"):
                part.optimizer = unwrap_optimizer(part.optimizer)
    return scheduler


def unwrap_loader(loader: Any) -> tuple[Any, Callable[[Any], Any] | None]:
    """Returns the inner loader, since the wrapper reads ahead, and a function that each batch must pass through."""
    if not _is_instance(loader, "data_loader", "DataLoaderStateMixin"):
        return loader, None
    if not _is_instance(loader, "data_loader", "DataLoaderShard") or isinstance(loader.dataset, IterableDataset):
        return loader, partial(_activate_stream, loader)
    return loader.base_dataloader, partial(_prepare_batch, loader)


def _activate_stream(loader: Any, batch: Any) -> Any:
    """Makes the open `loader` the active one if a validation has left another at its end."""
    if loader.gradient_state.end_of_dataloader and not loader.end_of_dataloader:
        loader.begin()
    return batch


def _prepare_batch(loader: Any, batch: Any) -> Any:
    """Moves `batch` to the device, and makes `loader` the active one if a validation has left another at its end."""
    if loader.gradient_state.end_of_dataloader:  # Accelerate would stop accumulating.
        loader.begin()
    if loader.device is None:
        return batch
    return sys.modules["accelerate.utils"].send_to_device(batch, loader.device, non_blocking=loader._non_blocking)
