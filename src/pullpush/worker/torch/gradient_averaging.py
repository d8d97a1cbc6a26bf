"""The baseline of `pullpush compare`: the workers of one machine average their gradients before every step.

Their models then stay identical, so that a round changes nothing, and the script needs no second code path.
"""

from collections.abc import Callable, Iterable, Sequence
from datetime import timedelta
from pathlib import Path
from typing import Any

import torch
from torch import distributed
from torch.optim import Optimizer

from pullpush.errors import ConfigError
from pullpush.worker.torch.tensors import list_optimizer_parameters

_TIMEOUT = timedelta(minutes=30)


def attach_gradient_averaging(
    directory: str, optimizers: Iterable[Optimizer], index: int, shard_sizes: Sequence[float]
) -> None:
    """Blocks until all workers have called it with the same new `directory`, and adds a hook to each optimizer."""
    rank = distributed.get_rank() if distributed.is_initialized() else 0  # Each rank of a worker has its own group.
    try:
        Path(directory, f"worker-{index}-{rank}").touch(exist_ok=False)
    except FileExistsError:
        raise ConfigError(f"worker {index} was restarted, which every-step synchronization does not survive") from None
    store = torch._C._distributed_c10d.FileStore(str(Path(directory, f"store-{rank}")), len(shard_sizes))
    group = distributed.ProcessGroupGloo(store, index, len(shard_sizes), _TIMEOUT)
    weight = shard_sizes[index] / sum(shard_sizes)

    def average_before_step(optimizer: Optimizer, arguments: tuple[Any, ...], options: dict[str, Any]) -> Any:
        closure: Callable[[], Any] | None = arguments[1] if len(arguments) > 1 else options.get("closure")
        if closure is None:
            return _average_gradients(group, optimizer, weight)

        def call_and_average() -> Any:
            loss = closure()
            _average_gradients(group, optimizer, weight)
            return loss

        return arguments[:1], options | {"closure": call_and_average}

    for optimizer in optimizers:
        optimizer.register_step_pre_hook(average_before_step)


@torch.no_grad()
def _average_gradients(group: Any, optimizer: Optimizer, weight: float) -> None:
    """Averages the gradients over the workers. A gradient stays None only if it is None on every worker."""
    # A scaler calls a fused optimizer with scaled gradients, and even for a step that it skips.
    if getattr(optimizer, "found_inf", None):
        return
    scale = float(getattr(optimizer, "grad_scale", None) or 1)
    parameters = [parameter for parameter in list_optimizer_parameters(optimizer) if parameter.requires_grad]
    gradients = [torch.zeros_like(parameter) if parameter.grad is None else parameter.grad for parameter in parameters]
    pieces = [gradient.to_dense().flatten().float().cpu() * (weight / scale) for gradient in gradients]
    presence = torch.tensor([0.0 if parameter.grad is None else 1.0 for parameter in parameters], device="cpu")
    total = torch.cat([*pieces, presence])
    group.allreduce([total]).wait()
    *means, counts = total.split([len(piece) for piece in (*pieces, presence)])
    for parameter, gradient, mean, count in zip(parameters, gradients, means, counts.tolist(), strict=True):
        if count > 0:
            scaled = (mean * scale).view(parameter.shape).to(parameter)
            parameter.grad = scaled.to_sparse(1) if gradient.is_sparse else gradient.copy_(scaled)
