"""The baseline of `pullpush compare`: the workers of one machine average their gradients before every step.

Their models then stay identical, so that a round changes nothing, and the script needs no second code path.
"""

import os
from collections.abc import Callable
from contextlib import ExitStack
from datetime import timedelta
from pathlib import Path
from typing import Any

import torch
from torch import distributed

from pullpush.errors import ConfigError
from pullpush.worker.environment import GRADIENT_STORE_VARIABLE
from pullpush.worker.torch.tensors import list_optimizer_parameters

_TIMEOUT = timedelta(hours=1)


def attach_gradient_averaging(
    stack: ExitStack, optimizer: torch.optim.Optimizer, index: int, worker_count: int
) -> None:
    """Does nothing outside the baseline. Otherwise blocks until all workers have called it, and adds a hook."""
    if not (directory := os.environ.get(GRADIENT_STORE_VARIABLE)):
        return
    rank = distributed.get_rank() if distributed.is_initialized() else 0  # Each rank of a worker has its own group.
    try:
        Path(directory, f"worker-{index}-{rank}").touch(exist_ok=False)
    except FileExistsError:
        raise ConfigError(
            f"worker {index} was restarted, which every-step synchronization does not survive; see the workers' logs"
        ) from None
    store = torch._C._distributed_c10d.FileStore(str(Path(directory, f"store-{rank}")), worker_count)
    store.set_timeout(_TIMEOUT)
    group = distributed.ProcessGroupGloo(store, index, worker_count, _TIMEOUT)

    def average_before_step(_: object, arguments: tuple[Any, ...], options: dict[str, Any]) -> Any:
        closure: Callable[[], Any] | None = arguments[1] if len(arguments) > 1 else options.get("closure")
        if closure is None:
            _average_gradients(group, optimizer, worker_count)
            return None

        def call_and_average() -> Any:
            loss = closure()
            _average_gradients(group, optimizer, worker_count)
            return loss

        return arguments[:1], options | {"closure": call_and_average}

    stack.enter_context(optimizer.register_step_pre_hook(average_before_step))


@torch.no_grad()
def _average_gradients(group: Any, optimizer: torch.optim.Optimizer, worker_count: int) -> None:
    """A parameter keeps a gradient of None only if no worker has one."""
    # A scaler calls a fused optimizer with scaled gradients, and even for a step that it skips.
    if getattr(optimizer, "found_inf", None):
        return
    scale = float(getattr(optimizer, "grad_scale", None) or 1)
    parameters = [parameter for parameter in list_optimizer_parameters(optimizer) if parameter.requires_grad]
    gradients = [torch.zeros_like(parameter) if parameter.grad is None else parameter.grad for parameter in parameters]
    pieces = [gradient.to_dense().flatten().float().cpu() / scale for gradient in gradients]
    presence = torch.tensor([0.0 if parameter.grad is None else 1.0 for parameter in parameters], device="cpu")
    total = torch.cat([*pieces, presence])
    group.allreduce([total]).wait()
    *sums, counts = total.split([len(piece) for piece in (*pieces, presence)])
    for parameter, gradient, gradient_sum, count in zip(parameters, gradients, sums, counts.tolist(), strict=True):
        if count > 0:
            mean = (gradient_sum * (scale / worker_count)).view(parameter.shape).to(parameter)
            parameter.grad = mean.to_sparse(1) if gradient.is_sparse else gradient.copy_(mean)
