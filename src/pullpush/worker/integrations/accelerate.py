"""Unwraps what Accelerate's `prepare` returns. Its wrappers step the originals, which the worker then observes."""

import sys
from typing import Any

from torch.optim import Optimizer


def unwrap_optimizer(optimizer: Any) -> Optimizer:
    """Returns the optimizer that takes the real steps: none during accumulation or after an overflow."""
    module = sys.modules.get("accelerate.optimizer")
    while module and isinstance(optimizer, module.AcceleratedOptimizer):
        optimizer = optimizer.optimizer
    return optimizer  # type: ignore[no-any-return]


def unwrap_scheduler(scheduler: Any) -> tuple[Any, int]:
    """Returns the scheduler and its steps per optimizer step, which by Accelerate's default is one per process."""
    module = sys.modules.get("accelerate.scheduler")
    if not (module and isinstance(scheduler, module.AcceleratedScheduler)):
        return scheduler, 1
    is_per_process = scheduler.step_with_optimizer and not scheduler.split_batches
    return scheduler.scheduler, module.AcceleratorState().num_processes if is_per_process else 1
