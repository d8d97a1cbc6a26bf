"""The adjusted loss as a PyTorch criterion."""

from collections.abc import Callable

import torch
from numpy.typing import ArrayLike
from torch import Tensor, nn

from pullpush.algorithm.adjusted_loss import compute_logit_offsets


class AdjustedLoss(nn.Module):
    """Wraps a criterion on logits of shape [batch, class, ...] for a shard with skewed labels. For training only.

    `class_counts[k]` is the number of samples of class k in this worker's shard. `fleet_class_counts` are the counts
    or frequencies in all shards together; without them, the model is trained for equally frequent classes.
    """

    def __init__(
        self,
        criterion: Callable[[Tensor, Tensor], Tensor],
        class_counts: ArrayLike,
        fleet_class_counts: ArrayLike | None = None,
    ) -> None:
        super().__init__()
        self.criterion = criterion
        self._offsets = torch.from_numpy(compute_logit_offsets(class_counts, fleet_class_counts))

    def forward(self, logits: Tensor, targets: Tensor) -> Tensor:
        """Returns `criterion(logits + offsets, targets)`."""
        if logits.ndim < 2 or logits.shape[1] != len(self._offsets):
            raise ValueError(f"class_counts has {len(self._offsets)} classes, but the logits are {list(logits.shape)}")
        self._offsets = self._offsets.to(logits.device)
        return self.criterion(logits + self._offsets.view(-1, *[1] * (logits.ndim - 2)), targets)
