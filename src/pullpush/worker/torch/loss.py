"""The adjusted loss as a PyTorch criterion."""

from collections.abc import Callable

import torch
from numpy.typing import ArrayLike
from torch import Tensor, nn
from torch.utils._pytree import tree_map_only

from pullpush.algorithm.adjusted_loss import compute_adjustment


class AdjustedLoss(nn.Module):
    """Wraps a criterion on logits of shape [batch, class, ...] for a shard with skewed labels. For training only.

    `class_counts[k]` is the number of samples of class k in this worker's shard. `reference_counts` are the counts or
    frequencies in all shards together or, if a sample shows which site it is from, in the shards of this worker's site.
    Without them, the model is trained for equally frequent classes. `worker_count`, the size of the fleet, adds a
    margin that gains accuracy with more than 16 workers.

    The offsets are the logit adjustment of Menon et al. (2021, arXiv:2007.07314).
    """

    def __init__(
        self,
        criterion: Callable[[Tensor, Tensor], Tensor],
        class_counts: ArrayLike,
        reference_counts: ArrayLike | None = None,
        *,
        worker_count: int = 1,
    ) -> None:
        super().__init__()
        self.criterion = criterion
        class_counts, reference_counts = tree_map_only(Tensor, Tensor.cpu, (class_counts, reference_counts))
        offsets, self._margin = compute_adjustment(class_counts, reference_counts, worker_count=worker_count)
        self._offsets = torch.from_numpy(offsets)
        self._classes = torch.arange(len(offsets))

    def forward(self, logits: Tensor, targets: Tensor) -> Tensor:
        """Returns the criterion of the adjusted logits. `targets` holds class indices or class probabilities."""
        if logits.ndim < 2 or logits.shape[1] != len(self._offsets):
            raise ValueError(f"class_counts has {len(self._offsets)} classes, but the logits are {list(logits.shape)}")
        self._offsets = self._offsets.to(logits.device)
        self._classes = self._classes.to(logits.device)
        class_axis_shape = [-1] + [1] * (logits.ndim - 2)
        if targets.ndim == logits.ndim:
            target_probabilities = targets
        else:
            is_target = targets.unsqueeze(1) == self._classes.view(class_axis_shape)
            target_probabilities = is_target.to(torch.get_default_dtype())
        adjustment = self._offsets.view(class_axis_shape) - self._margin * target_probabilities
        return self.criterion(logits + adjustment, targets)
