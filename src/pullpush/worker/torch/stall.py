"""Distinguishes gradient accumulation from a loop that has stopped stepping."""

import math

import torch

from pullpush.errors import RunFailedError
from pullpush.worker.torch.tensors import list_optimizer_parameters

_CHECK_INTERVAL = 256
_MAX_BATCH_COUNT = 4096


class StallDetector:
    """Counts the batches since the last optimizer step. A diverged worker takes no step, since a scaler skips them."""

    def __init__(self, optimizer: torch.optim.Optimizer, worker_index: int) -> None:
        self._optimizer = optimizer
        self._worker_index = worker_index
        self.batch_count = 0
        self.previous_norm = 0.0

    def reset(self) -> None:
        """Call after a batch with a step."""
        self.batch_count = 0

    def count_batch(self) -> bool:
        """Call after a batch without a step. Returns whether the round may end: not while a gradient accumulates."""
        self.batch_count += 1
        if self.batch_count > _MAX_BATCH_COUNT:
            raise RunFailedError(
                f"worker {self._worker_index} took no optimizer step in {_MAX_BATCH_COUNT} batches; the loop steps "
                "another optimizer or accumulates more batches than that, or a gradient scaler skips every step "
                "because the loss is not finite"
            )
        if self.batch_count % (_CHECK_INTERVAL // 2) != 0:
            return False
        norm = self._measure_gradient_norm()
        is_accumulating = math.isfinite(norm) and norm not in (0, self.previous_norm)
        self.previous_norm = norm
        return self.batch_count % _CHECK_INTERVAL == 0 and not is_accumulating

    def _measure_gradient_norm(self) -> float:
        gradients = [parameter.grad for parameter in list_optimizer_parameters(self._optimizer)]
        norms = [float(gradient.float().norm()) for gradient in gradients if gradient is not None]
        return math.hypot(*norms)
