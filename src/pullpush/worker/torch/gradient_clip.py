"""Limits the step of one outlying batch, whose scale the committed statistics pass on to the gradient.

See journal/batch-norm-outliers.md.
"""

from collections import defaultdict

import torch
from torch import Tensor

from pullpush.worker.torch.batch_norm_averages import RECENT_BATCH_COUNT
from pullpush.worker.torch.tensors import list_optimizer_parameters

MAX_NORM_FACTOR = 10.0
_MAX_JOINED_LENGTH = 4096
_AVERAGING_RATE = 0.05
_RARE_NORM_DECAY = 0.999
"""The decay of `rare_norm` per step. It remembers gradients that one step in 2,000 has."""
_REPEATED_NORM_FACTOR = 2.0
"""A clipped step that follows another counts as this multiple of the average, so that the limit holds for a run of bad
batches.
"""


def _compute_norms(gradients: list[Tensor]) -> Tensor:
    """Returns the norms of parts of `gradients`. Short vectors are joined, since each part costs an allocation."""
    parts: list[Tensor] = []
    vectors: list[Tensor] = []
    for gradient in gradients:
        is_short = gradient.dim() == 1 and gradient.numel() <= _MAX_JOINED_LENGTH and gradient.dtype is torch.float32
        (vectors if is_short else parts).append(gradient)
    return torch.stack(torch._foreach_norm([*parts, torch.cat(vectors)] if vectors else parts))


class GradientClip:
    """Clips the unscaled gradient's norm to MAX_NORM_FACTOR times its running average, and never waits for a device."""

    def __init__(self, optimizer: torch.optim.Optimizer) -> None:
        self._optimizer = optimizer
        self.average_norm = torch.zeros((), dtype=torch.float32, device="cpu")
        """The running average of the finite, nonzero norms; zero until the first. A masked loss often gives zero."""
        self.rare_norm = 0.0
        """The decaying maximum of the norms above MAX_NORM_FACTOR averages that no outlying batch explains."""
        self.batch_count = 0
        """The batches since `finish_round`, which the caller counts."""
        self._steps: list[tuple[int, Tensor, Tensor]] = []
        """The batch index, the norm and the average of each step."""
        self._clipped_count = self.average_norm.clone()
        self._was_clipped = self.average_norm.bool()

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    @torch.no_grad()
    def clip_gradients(self) -> None:
        """Call before each optimizer step."""
        groups = defaultdict[torch.device, list[Tensor]](list)
        for parameter in list_optimizer_parameters(self._optimizer):
            if (gradient := parameter.grad) is not None:
                groups[gradient.device].append(gradient._values() if gradient.is_sparse else gradient)
        if not groups:
            return
        device = next(iter(groups))
        norms = [_compute_norms(group).to(device, torch.float32) for group in groups.values()]
        norm = torch.linalg.vector_norm(torch.cat(norms))
        # A scaler leaves the gradients scaled for a fused optimizer, which then also sees the steps that overflow.
        if (scale := getattr(self._optimizer, "grad_scale", None)) is not None:
            norm = norm / scale.to(device).reshape(())
        average = self.average_norm.to(device)
        self._steps.append((self.batch_count, norm, average))
        limit = (MAX_NORM_FACTOR * average).where(average > 0, torch.inf)
        step_limit = limit.maximum(limit.new_tensor(MAX_NORM_FACTOR * self.rare_norm)) if self.rare_norm else limit
        is_clipped = norm > step_limit
        factor = (step_limit / norm).where(is_clipped, 1)
        for group_device, group in groups.items():
            if not is_clipped.is_cpu or is_clipped:  # On other devices, this test would synchronize.
                torch._foreach_mul_(group, factor.to(group_device))
        is_finite = norm.isfinite()
        was_clipped = self._was_clipped.to(device)
        counted_norm = (_REPEATED_NORM_FACTOR * average).where(is_clipped & was_clipped, norm.minimum(limit))
        self._was_clipped = is_clipped
        updated = average.lerp(counted_norm, _AVERAGING_RATE).where(average > 0, norm)
        self.average_norm = updated.where(is_finite & (norm > 0), average)
        self._clipped_count = self._clipped_count.to(device) + (is_clipped & is_finite)

    def finish_round(self, outlier_flags: list[bool]) -> None:
        """Updates `rare_norm`. `outlier_flags` has an entry for each of the `batch_count` batches, or none.

        A run of bad batches is no outlier from its third on, so a step counts only if its recent batches were no
        outliers, and the previous step was not large.
        """
        steps, self._steps, self.batch_count = self._steps, [], 0
        if not (steps and outlier_flags):
            return
        indices, *columns = zip(*steps, strict=True)
        norms, averages = (torch.stack(column).tolist() for column in columns)
        was_large, first_index = False, 0
        for index, norm, average in zip(indices, norms, averages, strict=True):
            self.rare_norm *= _RARE_NORM_DECAY
            is_large = 0 < MAX_NORM_FACTOR * average < norm < torch.inf
            if is_large and not (was_large or any(outlier_flags[max(first_index - RECENT_BATCH_COUNT, 0) : index + 1])):
                self.rare_norm = max(self.rare_norm, norm)
            was_large, first_index = is_large, index + 1

    def take_clipped_count(self) -> int:
        """Returns the number of clipped steps since the last call."""
        count, self._clipped_count = self._clipped_count, torch.zeros_like(self._clipped_count)
        self._was_clipped = self._clipped_count.bool()  # It is no part of the carried state.
        return int(count)
