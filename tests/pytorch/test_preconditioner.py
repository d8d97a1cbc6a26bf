"""`Worker(input_shape=...)` shrinks gradients along each layer's strongest input directions."""

import copy

import numpy as np
import pytest
import torch
from torch import nn

from harness.torch_training import PLAIN_AVERAGE, create_batches, create_classifier, start_cluster, take_step
from pullpush import ConfigError, Worker
from pullpush.worker.torch.preconditioner import RANK, Preconditioner

pytestmark = pytest.mark.skipif(torch.__version__ < "2.6", reason="input_shape needs torch.compiler.set_stance")


class Scale(nn.Module):
    def __init__(self, scales):
        super().__init__()
        self.scales = scales

    def forward(self, inputs):
        return inputs * self.scales


class CallCounter(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("count", torch.zeros(()))

    def forward(self, inputs):
        self.count += 1
        return inputs


class PaddedConvolution(nn.Conv2d):
    def forward(self, inputs):
        return super().forward(nn.functional.pad(inputs, (2, 2, 2, 2)))


class Caller(nn.Module):
    def __init__(self, call_layer):
        super().__init__()
        self.layer = nn.Linear(8, 2)
        self.call_layer = call_layer

    def forward(self, inputs):
        return self.call_layer(self.layer, inputs)


def transform_gradient(model, input_shape, gradient):
    weight = model[-1].weight
    weight.grad = gradient.clone()
    Preconditioner(model, input_shape).transform_gradients(torch.optim.SGD([weight]))
    return weight.grad


@pytest.mark.parametrize("memory_format", [torch.contiguous_format, torch.channels_last], ids=str)
@pytest.mark.parametrize("padding", [0, "same"])
def test_gradient_is_multiplied_by_the_clipped_inverse_of_the_input_covariance(memory_format, padding):
    """The first channel has 25 times the variance of the others, so its 9 weights get about a 25th of the gradient."""
    scales = torch.tensor([5.0] + [1.0] * 7).view(8, 1, 1)
    model = nn.Sequential(Scale(scales), nn.Conv2d(8, 2, 3, padding=padding)).to(memory_format=memory_format)
    result = transform_gradient(model, (8, 20, 20), torch.ones_like(model[1].weight))
    assert result[:, 0].mean().item() == pytest.approx(1.2 / 25, rel=0.2)  # The noise's RANK-th eigenvalue is 1.2.
    assert result[:, 1:].mean().item() == pytest.approx(1, rel=0.05)


@pytest.mark.parametrize(("active_count", "expected"), [(0, 1), (1, 0.01)])
def test_layer_with_few_active_inputs_still_trains(active_count, expected):
    model = nn.Sequential(
        nn.Linear(4 * RANK, 4 * RANK), Scale(torch.arange(4 * RANK) < active_count), nn.Linear(4 * RANK, 2)
    )
    result = transform_gradient(model, (4 * RANK,), torch.ones(2, 4 * RANK))
    assert result[0].tolist() == pytest.approx([expected] + [1] * (4 * RANK - 1), rel=1e-3)


@pytest.mark.parametrize(
    ("model", "input_shape"),
    [
        (nn.Conv2d(2, 2, (1, 5), padding="same"), (2, 4, 4)),
        (nn.Conv2d(2, 2, 3, padding="same", dilation=3), (2, 2, 2)),
        (PaddedConvolution(2, 2, 5), (2, 2, 2)),
        (Caller(lambda layer, inputs: layer(input=inputs)), (np.int64(8),)),
    ],
)
def test_unusual_layer_gets_a_basis(model, input_shape):
    assert len(Preconditioner(model, input_shape).bases) == 1


def test_measurement_changes_no_buffer_mode_or_generator():
    model = nn.Sequential(create_classifier(), nn.Dropout(), CallCounter(), nn.Linear(4, 4).eval())
    state, random_state = copy.deepcopy(model.state_dict()), torch.get_rng_state()
    modes = [module.training for module in model.modules()]
    assert len(Preconditioner(model, (8,)).bases) == 3
    torch.testing.assert_close(model.state_dict(), state, rtol=0, atol=0)
    assert [module.training for module in model.modules()] == modes
    assert torch.equal(torch.get_rng_state(), random_state)


@pytest.mark.parametrize("variant", ["compiled", "autocast", "seeded"])
def test_bases_depend_only_on_the_weights(variant):
    model = create_classifier().eval()
    expected = list(Preconditioner(model, (8,)).bases.values())
    if variant == "compiled":
        model.compile(backend="eager")
        with torch.no_grad():
            model(torch.zeros(128, 8))
    torch.manual_seed(1)
    with torch.autocast("cpu", enabled=variant == "autocast"):
        actual = list(Preconditioner(model, (8,)).bases.values())
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


@pytest.mark.parametrize(
    ("model", "input_shape", "message"),
    [
        (nn.Linear(8, 2), 8, "the shape of one sample"),
        (nn.Linear(8, 2), (), "the shape of one sample"),
        (nn.Linear(8, 2), (-1, 8), "the shape of one sample"),
        (nn.Linear(8, 2), (7,), r"input_shape=\(7,\) does not fit.*\(128, 7\).*cannot be multiplied"),
        (nn.Sequential(nn.Embedding(3, 8), nn.Linear(8, 2)), (5,), "one floating-point tensor"),
        (nn.Conv1d(8, 2, 1), (8, 3), "no effect"),
        (Caller(lambda layer, inputs: inputs @ layer.weight.T), (8,), "no effect"),
    ],
)
def test_shape_that_does_not_fit_is_refused_before_joining(model, input_shape, message):
    with pytest.raises(ConfigError, match=message):
        Worker(model, torch.optim.SGD(model.parameters()), input_shape=input_shape)
    assert model.training


@pytest.mark.parametrize("has_closure", [False, True])
def test_worker_measures_each_round_on_the_committed_model(tmp_path, has_closure):
    models = [model := create_classifier(), copy.deepcopy(model)]
    optimizers = [torch.optim.SGD(model.parameters(), 0.1) for model in models]
    batches = create_batches(0, count=4)
    preconditioner = Preconditioner(models[0], (8,))
    optimizers[0].register_step_pre_hook(lambda optimizer, *_: preconditioner.transform_gradients(optimizer))
    for _ in range(3):
        preconditioner.measure_inputs()
        for batch in batches:
            take_step(models[0], optimizers[0], batch)

    def compute_gradients():
        optimizers[1].zero_grad()
        nn.functional.cross_entropy(models[1](batch[0]), batch[1]).backward()

    with (
        start_cluster(tmp_path, models[1], rounds=3, local_steps=4, algorithm=PLAIN_AVERAGE) as cluster,
        Worker(models[1], optimizers[1], cluster.config.path, index=0, input_shape=(8,)) as worker,
    ):
        for batch in worker.iterate(batches):
            optimizers[1].step(compute_gradients) if has_closure else take_step(models[1], optimizers[1], batch)
    torch.testing.assert_close(models[1].state_dict(), models[0].state_dict(), rtol=0, atol=1e-4)


def test_values_that_a_model_caches_in_evaluation_mode_are_dropped():
    """WRONG-1102"""

    class CachingLinear(nn.Linear):
        def __init__(self):
            super().__init__(4, 4)
            self.cache, self.last_shape = {}, None

        def forward(self, inputs):
            self.last_shape = inputs.shape
            return super().forward(inputs) + self.cache.setdefault("bias", self.bias.clone())

    Preconditioner(model := CachingLinear(), (4,))
    assert (model.cache, model.last_shape, model.training) == ({}, None, True)
