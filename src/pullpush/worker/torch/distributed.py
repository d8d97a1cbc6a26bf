"""Finds the ranks that form this worker, and refuses those whose models would not stay equal."""

import copy
import ctypes
import functools
import os
import signal
from collections.abc import Iterable
from typing import Any

import torch
from torch import Tensor, distributed, nn
from torch._C._distributed_c10d import GradBucket
from torch.nn.parallel import DistributedDataParallel

from pullpush.errors import ConfigError
from pullpush.worker.environment import WORKER_INDEX_VARIABLE
from pullpush.worker.torch.instances import find_instances
from pullpush.worker.torch.model_checks import sample_parameters
from pullpush.worker.torch.ranks import RankGroup, Ranks

_ADVICE = (
    "wrap the model in DistributedDataParallel before creating the Worker. FSDP, DeepSpeed and tensor parallelism are "
    "not supported"
)
_PR_SET_PDEATHSIG = 1
_MAX_WEIGHT_DIFFERENCE = 1e-4
"""The largest relative difference between ranks. Different kinds of device round their steps differently."""


def unwrap_model(model: nn.Module) -> nn.Module:
    """Returns the module without any DistributedDataParallel, whose tensor names are the run's.

    A container of wrappers is replaced by a shallow copy, since the script still calls the wrappers through it.
    """
    uncompiled = getattr(model, "_orig_mod", model)
    if isinstance(uncompiled, DistributedDataParallel):
        return unwrap_model(uncompiled.module)
    if not any(isinstance(module, DistributedDataParallel) for module in uncompiled.modules()):
        return model
    container: nn.Module = copy.copy(uncompiled)
    children = uncompiled._modules.items()
    container._modules = {name: None if child is None else unwrap_model(child) for name, child in children}
    return container


def connect_ranks(model: nn.Module, index: int | None) -> Ranks:
    """Returns the ranks that average the gradients of `model`. Raises ConfigError unless they are one worker."""
    if "TORCHELASTIC_RUN_ID" in os.environ and WORKER_INDEX_VARIABLE in os.environ:
        # torchrun gives each rank its own session, so a rank would outlive a SIGKILL of the process group.
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if not (wrappers := _find_wrappers(model)):
        _check_single_process()
        return Ranks()
    for wrapper in wrappers:
        if (size := wrapper.process_group.size()) != distributed.get_world_size():
            raise ConfigError(
                f"DistributedDataParallel spans {size} of {distributed.get_world_size()} ranks, but a worker is all "
                "ranks of the default process group; start one torchrun for each worker"
            )
    ranks = RankGroup()
    indices = ranks.gather_objects(os.environ.get(WORKER_INDEX_VARIABLE) if index is None else str(index))
    if len(set(indices)) > 1:
        raise ConfigError(
            f"the ranks of DistributedDataParallel are workers {', '.join(map(str, indices))}, but only the ranks of "
            "one worker may average their gradients; omit `index`, and start one torchrun for each worker"
        )
    return ranks


def check_rank_support(
    model: nn.Module,
    optimizers: Iterable[torch.optim.Optimizer],
    unfrozen_later: list[Tensor],
    *,
    uses_fleet_statistics: bool,
) -> None:
    """Raises ConfigError for what a worker of several ranks cannot train."""
    wrappers = _find_wrappers(model)
    owners = {id(parameter): wrapper for wrapper in wrappers for parameter in wrapper.parameters()}
    for name, parameter in model.named_parameters():
        if parameter.requires_grad and id(parameter) not in owners:
            raise ConfigError(f"no DistributedDataParallel averages the gradient of {name!r} over the ranks; {_ADVICE}")
    if not all(tensor.requires_grad and owners[id(tensor)].find_unused_parameters for tensor in unfrozen_later):
        raise ConfigError(
            "DistributedDataParallel ignores a parameter that was frozen when it was created; leave the modules of "
            "`unfreeze` trainable, since the Worker freezes them, and pass find_unused_parameters=True"
        )
    if uses_fleet_statistics and any(isinstance(module, nn.SyncBatchNorm) for module in model.modules()):
        raise ConfigError(
            "SyncBatchNorm cannot use the fleet's statistics, which already cover all ranks; do not convert the "
            'BatchNorm layers, or set algorithm.batch_norm = "local"'
        )
    if any(type(optimizer).__name__ == "ZeroRedundancyOptimizer" for optimizer in optimizers):
        raise ConfigError("ZeroRedundancyOptimizer divides its state among the ranks; use the optimizer that it wraps")


def check_unwrapped(model: nn.Module) -> None:
    """Raises ConfigError if a single-process worker's model has a wrapper of several ranks.

    A wrapper of one rank, which Accelerate creates from the launcher's WORLD_SIZE, becomes a pass-through. It would
    otherwise fail on a parameter without a gradient.
    """
    if _find_wrappers(model):
        raise ConfigError(f"the ranks would join as separate workers; {_ADVICE}")
    for wrapper in _find_wrappers(model, min_rank_count=1):
        if not wrapper.static_graph:  # A static graph needs the reduction, and allows unused parameters.
            wrapper.require_backward_grad_sync = False


def fix_summation_order(model: nn.Module) -> None:
    """Makes the gradients independent of DDP's buckets, which a process rebuilds after its first step.

    An all-reduce sums each part of a bucket in another order of the ranks, which matters from three ranks on.
    """
    for wrapper in _find_wrappers(model):
        try:
            wrapper.register_comm_hook(wrapper.process_group, _average_in_rank_order)
        except RuntimeError as error:
            raise ConfigError(f"an audited run cannot replay the script's DDP communication hook: {error}") from None


def _average_in_rank_order(group: Any, bucket: GradBucket) -> torch.futures.Future[Tensor]:
    """Averages a bucket in rank order. It sends as much as a ring all-reduce, but does not overlap with backward."""
    gradients, count = bucket.buffer(), group.size()
    padded = nn.functional.pad(gradients / count, (0, -len(gradients) % count))
    parts = torch.empty_like(padded)
    distributed.all_to_all_single(parts, padded, group=group)
    distributed.all_gather(list(padded.view(count, -1)), functools.reduce(torch.add, parts.view(count, -1)), group)
    future = torch.futures.Future[Tensor](devices=[gradients.device] if gradients.is_cuda else None)
    future.set_result(gradients.copy_(padded[: len(gradients)]))
    return future


def check_equal_weights(model: nn.Module, ranks: Ranks) -> None:
    """Raises ConfigError on every rank if a parameter differs from that of rank 0, which alone is uploaded."""
    if ranks.count == 1:
        return
    expected, *others = ranks.gather_objects(sample_parameters(model))
    for rank, samples in enumerate(others, 1):
        for name, values in samples.items():
            if (values - expected[name]).norm() > _MAX_WEIGHT_DIFFERENCE * expected[name].norm():
                raise ConfigError(
                    f"parameter {name!r} differs between ranks 0 and {rank} at the end of a round; call the "
                    "DistributedDataParallel wrapper in the loop, and not the module inside it, and change the weights "
                    "alike on all ranks"
                )


def _check_single_process() -> None:
    """Raises ConfigError if several ranks would join as one worker. No collectives: other ranks may have no Worker."""
    has_process_group = distributed.is_available() and distributed.is_initialized()
    rank_count = distributed.get_world_size() if has_process_group else 1
    if worker_count := os.environ.get("PULLPUSH_WORKER_COUNT"):  # Set by the launcher, and inherited by every rank.
        index = os.environ.get(WORKER_INDEX_VARIABLE)
        world_size = os.environ.get("WORLD_SIZE", "1")
        if "TORCHELASTIC_RUN_ID" in os.environ and world_size != "1":
            raise ConfigError(f"the {world_size} ranks of torchrun would all join as worker {index}; {_ADVICE}")
        if rank_count > 1 and (str(distributed.get_rank()) != index or str(rank_count) != worker_count):
            raise ConfigError(
                f"the {rank_count} ranks of the process group would all join as worker {index}; {_ADVICE}"
            )


def _find_wrappers(model: nn.Module, min_rank_count: int = 2) -> list[DistributedDataParallel]:
    has_process_group = distributed.is_available() and distributed.is_initialized()
    if not has_process_group or distributed.get_world_size() < min_rank_count:
        return []
    # A module has no reference to its wrapper, and a script may pass either of them.
    parameter_ids = set(map(id, model.parameters()))
    return [
        wrapper
        for wrapper in find_instances(DistributedDataParallel)
        if not parameter_ids.isdisjoint(map(id, wrapper.parameters()))
        and wrapper.process_group.size() >= min_rank_count
    ]
