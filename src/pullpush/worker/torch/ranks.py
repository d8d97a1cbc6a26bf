"""The processes that form one worker: the DDP ranks of a machine. Rank 0 takes every decision. See journal/ranks.md."""

import contextlib
from collections.abc import Callable, Mapping
from datetime import timedelta
from typing import Any, TypeVar, cast

import numpy as np
import torch
from torch import Tensor, distributed

from pullpush.errors import ConfigError, PullPushError, RefusedError
from pullpush.protocol.layout import Array
from pullpush.worker.state import StateHolder

_JOIN_TIMEOUT = timedelta(minutes=5)
_CONTROL_TIMEOUT = timedelta(days=30)
"""Rank 0 waits as long as the run is paused. A rank that dies closes its connections, which ends the wait at once."""

_Result = TypeVar("_Result")


class Ranks:
    """The ranks of a single-process worker. In a `RankGroup`, every rank must make the same calls in the same order."""

    rank = 0
    count = 1

    @property
    def is_first(self) -> bool:
        """Whether this is rank 0, which alone talks to the servers."""
        return self.rank == 0

    def call_on_first(self, function: Callable[[], _Result]) -> _Result:
        """Calls `function` on rank 0. Every rank gets its result or its exception."""
        if not self.is_first:
            return cast(_Result, self.receive_result())
        try:
            result = function()
        except (Exception, SystemExit) as error:
            self.send_error(error)
            raise
        self.send_result(result)
        return result

    def send_result(self, result: object) -> None:
        """Sends `result` from rank 0 to the other ranks, which must call `receive_result`."""

    def send_error(self, error: BaseException) -> None:
        """Sends `error` from rank 0 to the other ranks, whose `receive_result` raises it."""

    def receive_result(self) -> Any:
        """Returns the result that rank 0 sends, or raises its error. Call it on the other ranks."""

    def share_flags(self, step_count: int, *flags: bool) -> list[bool]:
        """Returns the `flags` of rank 0. Raises ConfigError if `step_count` differs."""
        return list(flags)

    def share_state(self, holder: StateHolder) -> None:
        """Gives `holder` the state that it has on rank 0."""
        if self.count > 1:
            state = self.call_on_first(holder.export_state)
            if not self.is_first:
                holder.import_state(state)

    def gather_objects(self, value: _Result) -> list[_Result]:
        """Returns the `value` of each rank."""
        return [value]

    def gather_tensors(self, tensor: Tensor) -> Tensor:
        """Returns a row with the flat `tensor` of each rank, on its device, without synchronizing with the host."""
        return tensor[None]

    def broadcast_arrays(self, *arrays: Array) -> None:
        """Overwrites flat arrays with those of rank 0."""

    def close(self) -> None:
        """Releases the process group. It is idempotent, and needs no other rank."""


class RankGroup(Ranks):
    """All ranks of the default process group. Decisions travel over gloo, so that no device has to synchronize."""

    def __init__(self) -> None:
        self.rank, self.count = distributed.get_rank(), distributed.get_world_size()
        try:
            distributed.new_group(backend="gloo", timeout=_JOIN_TIMEOUT)
        except RuntimeError as error:
            raise ConfigError(
                f"not all {self.count} ranks created a Worker within {_JOIN_TIMEOUT}, but they are one worker, so each "
                f"of them must: {error}"
            ) from error
        self._group = distributed.new_group(backend="gloo", timeout=_CONTROL_TIMEOUT)

    def send_result(self, result: object) -> None:
        self._broadcast_object((result, None))

    def send_error(self, error: BaseException) -> None:
        is_picklable = isinstance(error, PullPushError | SystemExit) and not isinstance(error, RefusedError)
        self._broadcast_object((None, error if is_picklable else RuntimeError(f"rank 0 raised {error!r}")))

    def receive_result(self) -> Any:
        result, error = self._broadcast_object(None)
        if error:
            raise error
        return result

    def share_flags(self, step_count: int, *flags: bool) -> list[bool]:
        values = [step_count, -step_count, *(flag and self.is_first for flag in flags)]
        maxima = torch.tensor(values, device="cpu")
        distributed.all_reduce(maxima, distributed.ReduceOp.MAX, self._group)
        most, negative_fewest, *shared = maxima.tolist()
        if most != -negative_fewest:
            raise ConfigError(
                f"one rank has taken {most} optimizer steps in this round, and another {-negative_fewest}; the ranks "
                "of a worker must skip the same steps, so decide that from the gradients and not from a rank's loss"
            )
        return [bool(flag) for flag in shared]

    def gather_objects(self, value: _Result) -> list[_Result]:
        values = [value] * self.count
        distributed.all_gather_object(values, value, self._group)
        return values

    def gather_tensors(self, tensor: Tensor) -> Tensor:
        rows = tensor.new_empty(self.count, len(tensor))
        distributed.all_gather(list(rows), tensor)
        return rows

    def broadcast_arrays(self, *arrays: Array) -> None:
        for array in arrays:
            if array.size:
                distributed.broadcast(torch.from_numpy(array), 0, self._group)

    def close(self) -> None:
        # A thread of gloo that frees its last tensor while the interpreter exits aborts the process.
        if (group := vars(self).pop("_group", None)) and distributed.is_initialized():
            with contextlib.suppress(ValueError):  # The script has destroyed the group, and started another.
                distributed.destroy_process_group(group)

    def _broadcast_object(self, value: object) -> Any:
        values = [value]
        distributed.broadcast_object_list(values, 0, self._group)
        return values[0]


class RankStates:
    """A `StateHolder` whose state differs between the ranks. Each array gets a row for each rank."""

    def __init__(self, holder: StateHolder, ranks: Ranks) -> None:
        self._holder = holder
        self._ranks = ranks

    def export_state(self) -> dict[str, Array]:
        """See `StateHolder`."""
        states = self._ranks.gather_objects(self._holder.export_state())
        return {name: np.stack([state[name] for state in states]) for name in states[0]}

    def import_state(self, state: Mapping[str, Array]) -> None:
        """See `StateHolder`."""
        if any(array.shape[:1] != (self._ranks.count,) for array in state.values()):
            raise ValueError(f"it is not the state of a worker with {self._ranks.count} ranks")
        self._holder.import_state({name: array[self._ranks.rank] for name, array in state.items()})
