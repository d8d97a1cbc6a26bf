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


@pytest.mark.xfail(strict=True, reason="ACCURACY-15: these optimizers scale up the gradient of an absent class")
@pytest.mark.parametrize("create_optimizer", [torch.optim.RMSprop, torch.optim.Adagrad, torch.optim.Adamax])
def test_other_adaptive_optimizers_keep_a_small_gradient_small(create_optimizer):
    parameter = nn.Parameter(torch.zeros(2))
    optimizer = create_optimizer([parameter])
    for step_index in range(40):
        previous = parameter.detach().clone()
        parameter.grad = torch.tensor([1.0, 0.01])
        optimizer.step()
        average_second_moments(optimizer, {parameter}, step_index)
    large_step, small_step = (previous - parameter.detach()).tolist()
    assert 0 < small_step < 0.1 * large_step


@pytest.mark.parametrize("optimizer_class", [torch.optim.RMSprop, torch.optim.Adagrad, torch.optim.Adamax])
def test_other_adaptive_optimizers_keep_the_full_step_of_a_rare_feature(optimizer_class):
    """ACCURACY-21"""
    weight = nn.Parameter(torch.zeros(3, 2))
    optimizer = optimizer_class([weight])
    for step_index in range(40):
        weight.grad = torch.tensor([1.0, 0.01]).repeat(3, 1)
        optimizer.step()
        average_second_moments(optimizer, {weight}, step_index)
    torch.testing.assert_close(weight[:, 1], weight[:, 0], rtol=1e-3, atol=0)


def test_centered_rmsprop_keeps_a_positive_variance():
    parameter = nn.Parameter(torch.zeros(10))
    optimizer = torch.optim.RMSprop([parameter], centered=True)
    for step_index in range(300):
        parameter.grad = torch.eye(10)[0]
        optimizer.step()
        average_second_moments(optimizer, {parameter}, step_index)
    assert parameter.isfinite().all()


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


@pytest.mark.xfail(strict=True, reason="WRONG-1106: only a softmax is told apart from outputs with large gradients")
def test_logits_keep_their_step_beside_an_unnormalized_regression_output():
    weight = nn.Parameter(torch.zeros(9, 4))
    optimizer = torch.optim.Adam([weight], lr=1)
    for step_index in range(40):
        previous = weight.detach().clone()
        weight.grad = torch.tensor([1.0] * 8 + [1000]).outer(torch.ones(4))
        optimizer.step()
        average_second_moments(optimizer, {weight}, step_index, logit_rows=LogitRows([weight]))
    assert (previous - weight.detach())[0, 0] > 0.3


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
