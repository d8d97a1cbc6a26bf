"""Each call's own `momentum` decides whether it enters the statistics."""

import msgspec
import pytest
import torch
from torch import nn

from harness.torch_training import PLAIN_AVERAGE, start_cluster
from pullpush import Worker
from pullpush.worker.torch.batch_norm import FleetBatchNorm
from tests.pytorch.batch_norm_rounds import create_round, run_round


def add_hook(layer):
    layer.register_forward_hook(lambda *_: None)
    return layer


@pytest.mark.parametrize("final_momentum", [0, 0.1])
@pytest.mark.parametrize(
    "wrap_layer",
    [lambda layer: layer, add_hook, lambda layer: torch.compile(layer, backend="eager")],
    ids=["direct", "functional", "compiled"],
)
def test_pass_with_zero_momentum_has_the_same_function_and_is_not_measured(wrap_layer, final_momentum):
    """WRONG-1050. A SAM loop leaves the momentum at 0 between batches."""
    torch.manual_seed(0)
    layer = nn.BatchNorm1d(4)
    forward = wrap_layer(layer)

    def take_step(_):
        inputs = 5 + 2 * torch.randn(1024, 4)
        layer.momentum = 0.1
        expected = forward(inputs)
        layer.momentum = 0
        assert torch.equal(forward(inputs), expected)
        forward(1.3 * inputs + 3)
        forward(torch.inf * inputs)
        layer.momentum = final_momentum

    batch_norm = FleetBatchNorm(layer, 10)
    for number in 1, 2:
        run_round(batch_norm, layer, create_round(number, 10), take_step)
    batch_norm.close()
    assert layer.running_mean.tolist() == pytest.approx([5] * 4, abs=0.25)
    assert layer.running_var.tolist() == pytest.approx([4] * 4, rel=0.2)


def test_untrained_layer_with_zero_momentum_normalizes_by_its_batch():
    layer, inputs = nn.BatchNorm1d(4, momentum=0), 5 + 2 * torch.randn(64, 4)
    expected = layer(inputs)
    batch_norm = FleetBatchNorm(layer, 3)
    run_round(batch_norm, layer, create_round(1, 3), lambda _: torch.testing.assert_close(layer(inputs), expected))
    batch_norm.close()
    assert (layer.running_var == 1).all()


class LineSearch(torch.optim.Optimizer):
    """Tries a far too long step, and rejects it."""

    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.1})

    def step(self, closure=None):
        weight = self.param_groups[0]["params"][0]
        for factor in 1024, 1 / 1024:
            closure()
            weight.data.mul_(factor)


def test_trial_steps_of_a_line_search_are_not_measured(tmp_path):
    """WRONG-1065"""
    model = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4))
    nn.init.eye_(model[0].weight)
    optimizer = LineSearch(model.parameters())
    algorithm = msgspec.structs.replace(PLAIN_AVERAGE, batch_norm="fleet")
    with (
        start_cluster(tmp_path, model, rounds=2, local_steps=5, algorithm=algorithm) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
    ):
        for _ in worker.iterate([None]):
            optimizer.step(lambda: model(2 * torch.randn(1024, 4)))
    assert model[1].running_var.tolist() == pytest.approx([4] * 4, rel=0.25)
