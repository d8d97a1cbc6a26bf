"""The adjusted loss as a criterion, for each form of its targets."""

from functools import partial

import pytest
import torch
from torch import nn
from torch.nn import functional

from pullpush import AdjustedLoss, ConfigError


def test_adjusted_loss_requires_a_larger_margin_on_rare_classes():
    criterion = AdjustedLoss(nn.CrossEntropyLoss(reduction="none"), torch.tensor([90, 10, 0]), worker_count=256)
    common, rare, absent = criterion(torch.zeros(3, 3), torch.arange(3))
    assert common < rare < absent < float("inf")
    torch.testing.assert_close(criterion(torch.zeros(1, 3, 2), torch.tensor([[0, 1]])), torch.tensor([[common, rare]]))
    torch.testing.assert_close(criterion(torch.zeros(3, 3), torch.eye(3)), torch.stack([common, rare, absent]))
    assert criterion(torch.zeros(1, 3), torch.tensor([-100])) == 0  # the default ignore_index
    with pytest.raises(ValueError, match=r"3 classes, but the logits are \[2, 4\]"):
        criterion(torch.zeros(2, 4), torch.arange(2))


def compute_soft_loss(logits, targets):
    return -(targets * logits.log_softmax(1)).sum(1).mean()


@pytest.mark.parametrize(
    ("criterion", "targets"),
    [
        (nn.CrossEntropyLoss(label_smoothing=0.1), torch.tensor([0])),
        (partial(functional.cross_entropy, label_smoothing=0.1), torch.tensor([0])),
        (nn.CrossEntropyLoss(label_smoothing=0.1), torch.tensor([[0.7, 0.3, 0, 0]])),
        (compute_soft_loss, 0.9 * torch.tensor([[0.7, 0.3, 0, 0]]) + 0.025),
    ],
)
def test_smoothing_gives_an_absent_class_no_higher_logit_than_a_present_one(criterion, targets):
    """WRONG-1060. Classes 2 and 3 have the same target, so their optimal plain logits must be equal."""
    adjusted = AdjustedLoss(criterion, [40, 30, 30, 0])
    logits = torch.zeros(1, 4, requires_grad=True)
    for _ in range(1500):
        logits.data -= 3 * torch.autograd.grad(adjusted(logits, targets), logits)[0]
    assert logits[0, 3].item() == pytest.approx(logits[0, 2].item(), abs=0.01)


@pytest.mark.parametrize("reduction", ["none", "sum", "mean"])
@pytest.mark.parametrize("weight", [None, torch.tensor([1.0, 2, 5])])
def test_smoothed_loss_without_skew_equals_the_plain_one(reduction, weight):
    logits = torch.randn(4, 3, 2, generator=torch.Generator().manual_seed(0))
    criterion = nn.CrossEntropyLoss(weight, reduction=reduction, label_smoothing=0.2)
    for targets in (torch.tensor([[0, 1], [2, -100], [1, 1], [-100, 0]]), logits.flip(0).softmax(1)):
        torch.testing.assert_close(AdjustedLoss(criterion, [1, 1, 1])(logits, targets), criterion(logits, targets))


def test_log_probabilities_are_adjusted_like_logits():
    logits, targets = torch.eye(3), torch.arange(3)
    expected = AdjustedLoss(nn.CrossEntropyLoss(), [9, 1, 0])(logits, targets)
    torch.testing.assert_close(AdjustedLoss(nn.NLLLoss(), [9, 1, 0])(logits.log_softmax(1), targets), expected)


def test_criterion_with_a_finite_optimum_is_refused():
    for criterion in (lambda *inputs: functional.cross_entropy(*inputs, label_smoothing=0.01), nn.MSELoss()):
        with pytest.raises(ConfigError, match="cannot adjust"):
            AdjustedLoss(criterion, [9, 1, 0])
    for criterion in (nn.BCEWithLogitsLoss(), nn.MultiMarginLoss(), compute_soft_loss):
        AdjustedLoss(criterion, [9, 1, 0])


def test_class_indices_may_have_a_class_axis_of_one():
    """WRONG-1150"""
    logits, labels, options = torch.eye(3), torch.tensor([2, 1, 2]), {"worker_count": 256}
    expected = AdjustedLoss(nn.CrossEntropyLoss(), [9, 1, 1], **options)(logits, labels)
    criterion = AdjustedLoss(lambda x, y: functional.cross_entropy(x, y.squeeze(1)), [9, 1, 1], **options)
    torch.testing.assert_close(criterion(logits, labels[:, None]), expected)
