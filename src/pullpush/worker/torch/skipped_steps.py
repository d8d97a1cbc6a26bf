"""Counts the steps that a gradient scaler skips inside a fused optimizer, without waiting for a device."""

import torch
from torch import Tensor


class SkippedSteps:
    """A scaler calls a fused optimizer even for a skipped step, and signals the skip through `found_inf`."""

    def __init__(self) -> None:
        self.stalled_count = 0
        """The steps in a row that `collect_count` has found to be skipped."""
        self._flags: list[Tensor] = []

    def is_known_skip(self, found_inf: Tensor | None) -> bool:
        """Call after each step. A flag on a device is kept for `collect_count`, and the step counts until then."""
        if isinstance(found_inf, Tensor) and not found_inf.is_cpu:
            self._flags.append(found_inf.bool())
            return False
        return bool(found_inf)

    def collect_count(self) -> int:
        """Returns how many of the steps that were counted since the last call were skipped."""
        if not self._flags:
            return 0
        count = int(torch.stack(self._flags).sum())
        self.stalled_count = self.stalled_count + count if count == len(self._flags) else 0
        self._flags = []
        return count
