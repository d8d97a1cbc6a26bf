"""Detects that local training has diverged or stalled, and decides what must be reset.

A `GradScaler`, or a loop that skips non-finite losses, keeps a diverged model's weights finite. The worker resets as
for NaN if the scale falls below 2^-24, or if the loop has skipped 256 batches in a row and the largest weight has grown
a hundredfold in the round, to above 100.
"""

from collections.abc import Iterable, Mapping
from typing import Literal

import torch
from torch import nn

from pullpush.algorithm.kernels import Floats
from pullpush.protocol.layout import Array
from pullpush.worker.round_arrays import Outcome
from pullpush.worker.torch.gradient_scalers import GradientScalers
from pullpush.worker.torch.nested_state import flatten_state, unflatten_state
from pullpush.worker.torch.optimizer_state import list_state_tensors
from pullpush.worker.torch.stall import StallDetector
from pullpush.worker.torch.tensors import get_tensors

_MAX_WEIGHT_GROWTH = 100
"""Finite weights have diverged if the largest exceeds this multiple of the largest committed weight, or of 1."""

ResetReason = Literal["diverged", "optimizer-overflowed", "stalled"]


class DivergenceMonitor:
    """Monitors one worker's training. `committed` is the flat array of the committed parameters."""

    def __init__(
        self, model: nn.Module, optimizer: torch.optim.Optimizer, committed: Floats, worker_index: int
    ) -> None:
        self.has_overflowed = False
        """Whether this attempt has diverged, although its weights may be finite."""
        self.scalers = GradientScalers()
        self._model = model
        self._optimizer = optimizer
        self._committed = committed
        self._stall_detector = StallDetector(optimizer, worker_index)
        self._is_stalled = False
        self._is_optimizer_finite: bool | None = None

    def record_stepped_batch(self) -> None:
        """Call after a batch with an optimizer step."""
        self._is_stalled = False
        self._stall_detector.reset()

    def record_skipped_batch(self, step_count: int) -> bool:
        """Call after a batch without a step. Returns whether the round may end: not while a gradient accumulates."""
        self._is_stalled = True
        if self.scalers.count_batch() and step_count > 0:  # Without a step, the data is at fault.
            self.has_overflowed = True
        elif self._stall_detector.count_batch():
            self.scalers.invalidate_cache()
            self.has_overflowed = self._has_excessive_weights()
        else:
            return False
        return True

    def check_optimizer(self) -> None:
        """Precomputes the slow part of `find_reset_reason`. Call it after a round's last step."""
        tensors = list_state_tensors(self._optimizer)
        self._is_optimizer_finite = _are_finite(tensor for tensor in tensors if tensor.ndim > 0)

    def find_reset_reason(self, outcome: Outcome, step_count: int) -> ResetReason | None:
        """Returns why the optimizer must be reset after a round of `step_count` steps, if it must."""
        if self._is_optimizer_finite is None:
            self.check_optimizer()
        is_optimizer_finite, self._is_optimizer_finite = self._is_optimizer_finite, None
        # No server checks the update of a worker that is late.
        if outcome.reason == "non-finite" or (not outcome.is_included and self._has_diverged()):
            return "diverged"
        if not is_optimizer_finite:
            return "optimizer-overflowed"  # A squared gradient overflowed, but no weight did.
        if self._is_stalled and step_count > 0 and not outcome.is_included:
            return "stalled"  # A large momentum could make every later round stall after its first steps.
        return None

    def reset(self) -> None:
        """Call after a round that diverged."""
        self.has_overflowed = False
        self.scalers.invalidate_cache()
        self.scalers.reset_scales(min_scale=1)

    def export_state(self) -> dict[str, Array]:
        """Returns the gradient scalers' state, and the counts of batches without a step."""
        stall = self._stall_detector
        return flatten_state((self.scalers.get_state(), stall.batch_count, stall.previous_norm))

    def import_state(self, state: Mapping[str, Array]) -> None:
        """Adopts a result of `export_state`."""
        scaler_state, self._stall_detector.batch_count, self._stall_detector.previous_norm = unflatten_state(state)
        self.scalers.set_state(scaler_state)

    def _has_excessive_weights(self) -> bool:
        """Returns whether the weights have exploded. A loop that skips overflowing losses keeps them finite."""
        limit = _MAX_WEIGHT_GROWTH * float(max(self._committed.max(initial=1), -self._committed.min(initial=0)))
        weights = [weight.detach() for weight in self._model.parameters() if weight.requires_grad and weight.numel()]
        return not all(float(weight.abs().max()) < limit for weight in weights)

    def _has_diverged(self) -> bool:
        if self.has_overflowed or self._has_excessive_weights():
            return True
        return not _are_finite([*get_tensors(self._model).values(), *list_state_tensors(self._optimizer)])


def _are_finite(tensors: Iterable[torch.Tensor]) -> bool:
    """Returns whether all values are finite. Tests each sum first, which is ten times as fast as `isfinite`."""
    return all(tensor.detach().sum().isfinite() or tensor.isfinite().all() for tensor in tensors)
