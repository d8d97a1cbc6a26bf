from functools import partial

import pytest
import torch
from torch import nn

from pullpush.worker.torch.logit_rows import LogitRows
from pullpush.worker.torch.second_moment import average_second_moments, select_averaged_parameters


@pytest.mark.parametrize(
    ("second_moment", "expected_names"),
    [
        ("element", []),
        ("output", ["2.weight", "2.bias"]),
        ("tensor", ["0.weight", "0.bias", "1.weight", "1.bias", "2.weight", "2.bias"]),
    ],
)
def test_only_the_selected_tensors_get_one_second_moment(second_moment, expected_names):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 4), nn.LayerNorm(4), nn.Linear(4, 3))
    optimizer = torch.optim.AdamW(model.parameters())
    model(torch.randn(8, 4)).square().sum().backward()
    optimizer.step()
    average_second_moments(optimizer, select_averaged_parameters(model, second_moment), 0)
    moments = {name: optimizer.state[parameter]["exp_avg_sq"] for name, parameter in model.named_parameters()}
    assert [name for name, moment in moments.items() if moment.min() == moment.max()] == expected_names


OTHER_OPTIMIZERS = [torch.optim.RMSprop, torch.optim.Adagrad, torch.optim.Adamax]


def measure_last_step(optimizer_class, gradient, is_linear=False):
    weight = nn.Parameter(torch.zeros_like(gradient))
    optimizer, logit_rows = optimizer_class([weight]), LogitRows([weight])
    for step_index in range(40):
        previous = weight.detach().clone()
        weight.grad = gradient.clone()
        optimizer.step()
        average_second_moments(optimizer, {weight}, step_index, weight if is_linear else None, logit_rows=logit_rows)
    return previous - weight.detach()


@pytest.mark.parametrize("is_linear", [False, True])
@pytest.mark.parametrize("optimizer_class", [*OTHER_OPTIMIZERS, partial(torch.optim.RMSprop, centered=True)])
def test_other_adaptive_optimizers_keep_the_small_gradient_of_an_absent_class_small(optimizer_class, is_linear):
    """ACCURACY-15"""
    steps = measure_last_step(optimizer_class, torch.tensor([1.0, 0.01, -1.01]).outer(torch.ones(3)), is_linear)
    assert 0 < steps[1, 0] < 0.1 * steps[0, 0]


@pytest.mark.parametrize("optimizer_class", OTHER_OPTIMIZERS)
@pytest.mark.parametrize(
    ("rows", "is_linear"), [([1.0, 0.01, -1.01], True), ([1.0, 0.01, -1.01], False), ([1.0, 0.01, 1], False)]
)
def test_other_adaptive_optimizers_are_unchanged_on_rare_features_or_without_a_softmax(
    optimizer_class, rows, is_linear
):
    """ACCURACY-21"""
    steps = measure_last_step(optimizer_class, torch.tensor(rows).outer(torch.tensor([1, 0.01, 0.01])), is_linear).abs()
    assert steps.min() > 0.99 * steps.max()


def test_centered_rmsprop_keeps_a_positive_variance():
    gradient = torch.tensor([1.0, -1] + [1e-3, -1e-3] * 100).outer(torch.ones(2))
    assert measure_last_step(partial(torch.optim.RMSprop, centered=True, alpha=0.9), gradient).isfinite().all()


@pytest.mark.parametrize("optimizer_class", [torch.optim.Adam, torch.optim.Adamax])
@pytest.mark.parametrize("period", [1, 31])
def test_step_of_an_embedding_row_is_bounded(optimizer_class, period):
    """Adam's own bound is (1 - beta1) / sqrt(1 - beta2) for a single gradient."""
    embedding = nn.Embedding.from_pretrained(torch.zeros(10_000, 4), freeze=False)
    optimizer = optimizer_class(embedding.parameters(), lr=1.0)
    for step_index in range(98):
        optimizer.zero_grad()
        embedding(torch.tensor(step_index % period)).sum().backward()
        previous = embedding.weight.detach().clone()
        optimizer.step()
        average_second_moments(optimizer, {embedding.weight}, step_index)
    assert (embedding.weight - previous).abs().max() < 3.2


def test_normalized_first_moment_of_adopt_does_not_raise_its_second_moment():
    """ACCURACY-31"""

    class Adopt(torch.optim.Optimizer):
        pass

    parameter = nn.Parameter(torch.zeros(2))
    optimizer = Adopt([parameter], {"betas": (0.9, 0.9999)})
    second_moment = torch.tensor([1e-6, 3e-6])
    optimizer.state[parameter] = {"step": 10_000, "exp_avg": torch.full((2,), 0.5), "exp_avg_sq": second_moment}
    average_second_moments(optimizer, {parameter}, 0)
    assert second_moment.tolist() == pytest.approx([2e-6, 2e-6])


SMALL_SCALES = pytest.mark.xfail(strict=True, reason="WRONG-1106: gradients below 1 may be those of sigmoid outputs")


@pytest.mark.parametrize(
    "scales", [[0.1] * 8 + [100], [10] * 8 + [1e4], pytest.param([1e-3] * 8 + [0.5], marks=SMALL_SCALES)]
)
def test_outputs_keep_their_step_beside_an_unnormalized_regression_output(scales):
    layer = nn.Linear(4, 9)
    optimizer, logit_rows = torch.optim.Adam(layer.parameters(), lr=1), LogitRows(list(layer.parameters()))
    for step_index in range(40):
        previous = layer.weight.detach().clone()
        layer.weight.grad, layer.bias.grad = torch.tensor(scales).outer(torch.ones(4)), torch.tensor(scales) * 1.0
        optimizer.step()
        average_second_moments(optimizer, set(layer.parameters()), step_index, logit_rows=logit_rows)
    assert (previous - layer.weight.detach())[0, 0] > 0.3


@pytest.mark.xfail(strict=True, reason="WRONG-1106: without a bias, nothing bounds a logit's gradient")
def test_logits_keep_their_step_beside_an_unnormalized_regression_output_without_a_bias():
    weight = nn.Parameter(torch.zeros(9, 4))
    optimizer = torch.optim.Adam([weight], lr=1)
    for step_index in range(40):
        previous = weight.detach().clone()
        weight.grad = torch.tensor([1.0] * 8 + [1000]).outer(torch.ones(4))
        optimizer.step()
        average_second_moments(optimizer, {weight}, step_index, logit_rows=LogitRows([weight]))
    assert (previous - weight.detach())[0, 0] > 0.3


def test_unnormalized_regression_output_keeps_the_step_of_a_rare_feature():
    layer = nn.Linear(2, 1)
    optimizer, logit_rows = torch.optim.Adam(layer.parameters()), LogitRows(list(layer.parameters()))
    layer.weight.grad, layer.bias.grad = torch.tensor([[10, 0.1]]), torch.tensor([10.0])
    optimizer.step()
    average_second_moments(optimizer, set(layer.parameters()), 0, layer.weight, logit_rows=logit_rows)
    assert (optimizer.state[layer.weight]["exp_avg_sq"][0] / 1e-3).tolist() == pytest.approx([100, 0.01])


def train_output_layer(layer, compute_loss, **options):
    """Returns the second moments of the weight's rows and of the bias, after three short rounds."""
    optimizer = torch.optim.Adam(layer.parameters(), **options)
    for _ in range(3):
        logit_rows = LogitRows(list(layer.parameters()))
        for step_index in range(33):
            optimizer.zero_grad()
            with torch.autocast("cpu", torch.bfloat16):
                outputs = layer(torch.rand(16, 12, 1) if isinstance(layer, nn.Conv1d) else torch.rand(16, 12))
            compute_loss(outputs.flatten(1).float(), step_index).backward()
            optimizer.step()
            average_second_moments(optimizer, set(layer.parameters()), step_index, logit_rows=logit_rows)
    return [optimizer.state[parameter]["exp_avg_sq"].view(9, -1).mean(1) for parameter in layer.parameters()]


@pytest.mark.parametrize("variant", ["plain", "convolution", "weight decay", "masked"])
def test_softmax_shares_no_second_moment_with_regression_outputs(variant):
    """WRONG-1106. Rows 2 to 8 are logits, and the shard has two of their classes."""
    torch.manual_seed(0)

    def compute_loss(outputs, step_index):
        is_masked = variant == "masked" and step_index == 0
        regression_loss = nn.functional.mse_loss(outputs[:, :2], torch.tensor([40.0, 900]).expand(16, 2))
        return nn.functional.cross_entropy(outputs[:, 2:], torch.randint(2, (16,))) + regression_loss * (not is_masked)

    layer = nn.Conv1d(12, 9, 1) if variant == "convolution" else nn.Linear(12, 9)
    for moments in train_output_layer(layer, compute_loss, weight_decay=0.1 * (variant == "weight decay")):
        assert moments[2:].max() < 1.5 * moments[2:].min()
        assert 1000 * moments[2] < moments[0] < moments[1] / 100


@pytest.mark.parametrize("criterion", [nn.CrossEntropyLoss(), nn.BCEWithLogitsLoss()], ids=str)
def test_absent_classes_share_the_second_moment_of_present_ones(criterion):
    torch.manual_seed(0)

    def compute_loss(outputs, _):
        return criterion(outputs - 5 * (torch.arange(9) >= 2), torch.eye(9)[torch.randint(2, (16,))])

    for moments in train_output_layer(nn.Linear(12, 9), compute_loss):
        assert moments.max() < 1.5 * moments.min()
