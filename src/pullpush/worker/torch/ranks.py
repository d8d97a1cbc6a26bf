"""The processes that form one worker, such as the DDP ranks of a machine. See journal/pytorch-ranks.md."""

import ctypes
import os
import signal
import sys
from collections.abc import Callable
from datetime import timedelta
from typing import Any, TypeVar

import torch
from torch import Tensor, distributed, nn
from torch.nn.parallel import DistributedDataParallel

from pullpush.algorithm.kernels import Doubles
from pullpush.errors import ConfigError, PullPushError, RefusedError
from pullpush.worker.environment import WORKER_INDEX_VARIABLE
from pullpush.worker.torch.instances import find_instances

JOIN_TIMEOUT = timedelta(minutes=5)
_CONTROL_TIMEOUT = timedelta(days=30)
"""Rank 0 waits as long as the run is paused. A rank that dies closes its connections, which ends the wait at once."""
_BROADCAST_BUCKET_BYTES = 2**28
_MIN_TOLERANCE = 1e-4
_PR_SET_PDEATHSIG = 1

_Result = TypeVar("_Result")


class Ranks:
    """A worker that is one process. Every rank of a `RankGroup` must make the same calls in the same order."""

    is_first = True

    def call_on_first(self, function: Callable[[], _Result]) -> _Result:
        """Calls `function` on rank 0. Every rank gets its result or its exception."""
        return function()

    def decide_on_first(self, predicate: Callable[[], bool]) -> bool:
        """A faster `call_on_first`, for every step."""
        return predicate()

    def broadcast_tensors(self, tensors: list[Tensor]) -> None:
        """Overwrites each rank's tensors with those of rank 0."""

    def average_values(self, values: Doubles) -> Doubles:
        """Returns the mean over the ranks."""
        return values

    def check_weights(self, sample: Tensor, epsilon: float) -> None:
        """Raises ConfigError unless all ranks have the same sample of weights, whose precision is `epsilon`."""


class RankGroup(Ranks):
    """All ranks of the default process group. Decisions travel over gloo, so that no device waits for them."""

    def __init__(self) -> None:
        self.is_first = distributed.get_rank() == 0
        try:
            distributed.new_group(backend="gloo", timeout=JOIN_TIMEOUT)
        except RuntimeError as error:
            raise ConfigError(
                f"not all {distributed.get_world_size()} ranks created a Worker within {JOIN_TIMEOUT}, but they are "
                f"one worker, so each of them must: {error}"
            ) from error
        self._control_group = distributed.new_group(backend="gloo", timeout=_CONTROL_TIMEOUT)

    def call_on_first(self, function: Callable[[], _Result]) -> _Result:
        if not self.is_first:
            result, error = self._broadcast_object(None)
            if error:
                raise error
            return result  # type: ignore[no-any-return]
        try:
            result = function()
        except (Exception, SystemExit) as error:
            is_picklable = isinstance(error, PullPushError | SystemExit) and not isinstance(error, RefusedError)
            self._broadcast_object((None, error if is_picklable else RuntimeError(f"rank 0 raised {error!r}")))
            raise
        self._broadcast_object((result, None))
        return result

    def decide_on_first(self, predicate: Callable[[], bool]) -> bool:
        decision = torch.tensor([self.is_first and predicate()], device="cpu")
        distributed.broadcast(decision, 0, self._control_group)
        return bool(decision)

    def broadcast_tensors(self, tensors: list[Tensor]) -> None:
        # As DistributedDataParallel does at its start, on the script's own backend.
        assert distributed.group.WORLD is not None
        torch._C._distributed_c10d._broadcast_coalesced(distributed.group.WORLD, tensors, _BROADCAST_BUCKET_BYTES, 0)

    def average_values(self, values: Doubles) -> Doubles:
        total = torch.tensor(values, device="cpu")
        distributed.all_reduce(total, group=self._control_group)
        return (total / distributed.get_world_size()).numpy()

    def check_weights(self, sample: Tensor, epsilon: float) -> None:
        expected, *others = self.gather_objects(sample)
        for rank, actual in enumerate(others, start=1):
            if (actual - expected).norm() > max(_MIN_TOLERANCE, 4 * epsilon) * expected.norm():
                raise ConfigError(
                    f"the weights of rank {rank} differ from those of rank 0, which alone are uploaded; train through "
                    "DistributedDataParallel, so that the ranks of a worker average their gradients"
                )

    def gather_objects(self, value: _Result) -> list[_Result]:
        """Returns the `value` of each rank."""
        values = [value] * distributed.get_world_size()
        distributed.all_gather_object(values, value, self._control_group)
        return values

    def _broadcast_object(self, value: object) -> Any:
        values = [value]
        distributed.broadcast_object_list(values, 0, self._control_group)
        return values[0]


def unwrap_model(model: nn.Module) -> nn.Module:
    """Returns the module inside DistributedDataParallel, whose names are those of the model."""
    uncompiled = getattr(model, "_orig_mod", model)
    return uncompiled.module if isinstance(uncompiled, DistributedDataParallel) else model


def connect_ranks(model: nn.Module, index: int | None) -> Ranks:
    """Returns the ranks that have this worker's index. Raises ConfigError if gradients are averaged across workers."""
    assigned_index = os.environ.get(WORKER_INDEX_VARIABLE)
    has_other_ranks = distributed.is_available() and distributed.is_initialized() and distributed.get_world_size() > 1
    if assigned_index is not None and "TORCHELASTIC_RUN_ID" in os.environ:
        if not has_other_ranks and (world_size := os.environ.get("WORLD_SIZE", "1")) != "1":
            raise ConfigError(
                f"the {world_size} ranks of torchrun would all join as worker {assigned_index}; call "
                "init_process_group before creating the Worker"
            )
        if sys.platform == "linux":
            # torchrun gives each rank its own session, so it would outlive a SIGKILL of the launcher's process group.
            ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if not has_other_ranks:
        return Ranks()
    wrapper = _find_wrapper(model)
    if wrapper is None and index is not None and assigned_index is None:
        return Ranks()  # The script numbers its workers itself, and the other ranks may never create one.
    if wrapper is not None and wrapper.process_group.size() != distributed.get_world_size():
        raise ConfigError(
            f"DistributedDataParallel spans {wrapper.process_group.size()} of {distributed.get_world_size()} ranks, "
            "but a worker is all ranks of the default process group; start one torchrun per worker"
        )
    group = RankGroup()
    indices = group.gather_objects(assigned_index if index is None else str(index))
    if len(set(indices)) == 1:
        return group
    if wrapper is None and len(set(indices)) == len(indices):
        return Ranks()
    raise ConfigError(
        f"the ranks of the process group are workers {', '.join(map(str, indices))}, but only the ranks of one worker "
        "may average their gradients; omit `index`, and start one torchrun per worker"
    )


def _find_wrapper(model: nn.Module) -> DistributedDataParallel | None:
    # A module has no reference to its wrapper, and a script may pass either of them.
    parameter_ids = set(map(id, model.parameters()))
    for wrapper in find_instances(DistributedDataParallel):
        if not parameter_ids.isdisjoint(map(id, wrapper.parameters())) and wrapper.process_group.size() > 1:
            return wrapper
    return None
