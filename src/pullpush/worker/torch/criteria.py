"""The criteria that `AdjustedLoss` can adjust. See journal/bugs/wrong-1060-label-smoothing.md."""

import contextlib
import copy
import functools
from collections.abc import Callable
from typing import NamedTuple

import torch
from torch import Tensor, nn
from torch.nn import functional

from pullpush.errors import ConfigError

Criterion = Callable[[Tensor, Tensor], Tensor]

_CERTAIN_LOGIT = 40.0
_MAX_CERTAIN_GRADIENT = 1e-5
"""Covers only rounding: a softmax or a sigmoid leaves a gradient of 4e-18 at _CERTAIN_LOGIT."""


class CrossEntropy(NamedTuple):
    """The arguments of `torch.nn.functional.cross_entropy`."""

    weight: Tensor | None = None
    ignore_index: int = -100
    reduction: str = "mean"
    label_smoothing: float = 0.0

    def compute_loss(self, logits: Tensor, targets: Tensor, offsets: Tensor) -> Tensor:
        """Returns the cross-entropy, with smoothing toward `softmax(offsets)`, which is [class, 1, ...]."""
        weight, smoothing = self.weight, self.label_smoothing
        loss = functional.cross_entropy(
            logits, targets, weight, ignore_index=self.ignore_index, reduction=self.reduction
        )
        if not smoothing:
            return loss
        smoothed_targets = offsets.softmax(0).to(logits.dtype).expand_as(logits)
        if targets.ndim == logits.ndim:
            return loss.lerp(
                functional.cross_entropy(logits, smoothed_targets, weight, reduction=self.reduction), smoothing
            )
        is_counted = targets != self.ignore_index
        smoothed = functional.cross_entropy(logits, smoothed_targets, weight, reduction="none") * is_counted
        if self.reduction != "none":
            smoothed = smoothed.sum()
        if self.reduction == "mean":
            smoothed = smoothed / (is_counted if weight is None else weight[targets * is_counted] * is_counted).sum()
        return loss.lerp(smoothed, smoothing)


def convert_to_cross_entropy(criterion: Criterion) -> CrossEntropy | None:
    """Returns the current arguments of a criterion of a known type, or None. NLLLoss gets log-probabilities."""
    if type(criterion) is nn.CrossEntropyLoss or type(criterion) is nn.NLLLoss:
        smoothing = getattr(criterion, "label_smoothing", 0.0)
        return CrossEntropy(criterion.weight, criterion.ignore_index, criterion.reduction, smoothing)
    if (type(criterion).__module__, type(criterion).__name__) == (
        "timm.loss.cross_entropy",
        "LabelSmoothingCrossEntropy",
    ):
        return CrossEntropy(label_smoothing=vars(criterion)["smoothing"])
    call = criterion if isinstance(criterion, functools.partial) else functools.partial(criterion)
    if call.func in (functional.cross_entropy, functional.nll_loss) and call.keywords.keys() <= set(
        CrossEntropy._fields
    ):
        return CrossEntropy(**call.keywords)
    return None


def check_criterion(criterion: Criterion, class_count: int) -> None:
    """Raises ConfigError if `criterion` has a gradient for a certain, correct prediction, as one that smooths does.

    Its optimum is then at finite logits, which the offsets would shift. A criterion that needs other shapes than
    [batch, class] is not checked.
    """
    device = next(criterion.buffers(), torch.zeros(0)).device if isinstance(criterion, nn.Module) else "cpu"
    labels = torch.tensor([0, class_count - 1], device=device)
    probabilities = functional.one_hot(labels, class_count).float()
    gradients = []
    for targets in (labels, probabilities):
        for top_logit in (_CERTAIN_LOGIT, 0.0):  # A sigmoid needs the first, and a penalty on the logits the second.
            logits = torch.where(probabilities > 0, top_logit, -_CERTAIN_LOGIT).requires_grad_()
            with contextlib.suppress(Exception), torch.enable_grad(), torch.random.fork_rng([]):
                (gradient,) = torch.autograd.grad(copy.deepcopy(criterion)(logits, targets).sum(), logits)
                gradients.append(gradient.abs().sum().item())
    if gradients and all(gradient > _MAX_CERTAIN_GRADIENT for gradient in gradients):
        raise ConfigError(
            f"AdjustedLoss cannot adjust {criterion!r:.100}, which has a gradient for a certain, correct prediction; "
            "for label smoothing, use nn.CrossEntropyLoss(label_smoothing=...) or smoothed targets, and add any other "
            "term outside AdjustedLoss"
        )
