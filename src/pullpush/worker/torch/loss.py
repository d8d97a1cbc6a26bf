"""The adjusted loss as a PyTorch criterion."""

import os

import torch
from numpy.typing import ArrayLike
from torch import Tensor, nn
from torch.utils._pytree import tree_map_only

from pullpush.algorithm.adjusted_loss import compute_adjustment
from pullpush.worker.environment import GRADIENT_STORE_VARIABLE
from pullpush.worker.torch.criteria import Criterion, check_criterion, convert_to_cross_entropy


class AdjustedLoss(nn.Module):
    """Wraps a criterion on logits of shape [batch, class, ...] for a shard with skewed labels. For training only.

    `class_counts[k]` is the number of samples of class k in this worker's shard. `reference_counts` are the counts or
    frequencies in all shards together or, if a sample shows which site it is from, in the shards of this worker's site.
    Without them, the model is trained for equally frequent classes. `worker_count`, the size of the fleet,
    strengthens the adjustment for more than 16 workers.

    Label smoothing, in the criterion or in the targets, is uniform for the plain logits and not for the adjusted ones.
    Raises ConfigError for a criterion that cannot be adjusted.

    The offsets are the logit adjustment of Menon et al. (2021, arXiv:2007.07314).
    """

    def __init__(
        self,
        criterion: Criterion,
        class_counts: ArrayLike,
        reference_counts: ArrayLike | None = None,
        *,
        worker_count: int = 1,
    ) -> None:
        super().__init__()
        self.criterion = criterion
        class_counts, reference_counts = tree_map_only(Tensor, Tensor.cpu, (class_counts, reference_counts))
        offsets, self._margin = compute_adjustment(class_counts, reference_counts, worker_count=worker_count)
        if GRADIENT_STORE_VARIABLE in os.environ:  # The synchronized run of `pullpush compare` has no skew to adjust.
            offsets[:], self._margin = 0, 0.0
        self._offsets = torch.from_numpy(offsets)
        self._classes = torch.arange(len(offsets))
        if convert_to_cross_entropy(criterion) is None:
            check_criterion(criterion, len(offsets))

    def forward(self, logits: Tensor, targets: Tensor) -> Tensor:
        """Returns the criterion of the adjusted logits. `targets` holds class indices or class probabilities."""
        if logits.ndim < 2 or logits.shape[1] != len(self._offsets):
            raise ValueError(f"class_counts has {len(self._offsets)} classes, but the logits are {list(logits.shape)}")
        self._offsets = self._offsets.to(logits.device)
        self._classes = self._classes.to(logits.device)
        class_axis_shape = [-1] + [1] * (logits.ndim - 2)
        has_probabilities = targets.shape == logits.shape
        if has_probabilities:
            target_probabilities = targets
        else:
            labels = targets if targets.ndim == logits.ndim else targets.unsqueeze(1)  # Some have a class axis of 1.
            is_target = labels == self._classes.view(class_axis_shape)
            target_probabilities = is_target.to(torch.get_default_dtype())
        offsets = self._offsets.view(class_axis_shape)
        logits = logits + (offsets - self._margin * target_probabilities)
        if has_probabilities:  # The part that all classes share is smoothing, as from timm's Mixup.
            floor = targets.amin(1, keepdim=True)
            targets = targets + floor * (len(offsets) * offsets.softmax(0) - 1)
        if (cross_entropy := convert_to_cross_entropy(self.criterion)) is None:
            return self.criterion(logits, targets)
        return cross_entropy.compute_loss(logits, targets, offsets)
