"""WRONG-32: the first linear layer's gradient loses the part along the fleet's input mean."""

import copy

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from harness.torch_training import create_batches, read_records, run_workers, start_cluster, take_step
from pullpush import Worker
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.worker.torch.batch_norm_layers import RedirectedLayers
from pullpush.worker.torch.input_centering import InputCentering


def create_model(*middle_layers, has_bias=True):
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(8, 6, has_bias), *middle_layers, nn.BatchNorm1d(6), nn.ReLU(), nn.Linear(6, 4))


def create_centering(model, committed_mean=b""):
    layers = RedirectedLayers(model)
    layers.redirect()
    layers.load_coefficients(np.repeat([[0.5], [0.3], [0.0]], 6, axis=1), 0.1)
    centering = InputCentering(model, layers.modules[0], layers.normalizers[0], committed_mean)
    layers.normalizers[0].observe_inputs = centering.measure_mean
    return layers, centering


@pytest.mark.parametrize("has_bias", [True, False])
def test_gradient_is_that_of_centered_inputs(has_bias):
    model, (inputs, labels) = create_model(has_bias=has_bias), create_batches(0)[0]
    layers, centering = create_centering(model, np.full(8, 10, "<f4").tobytes())
    outputs = model[0](inputs)
    outputs.retain_grad()
    nn.functional.cross_entropy(model[1:](outputs), labels).backward()
    original = model[0].weight.grad.clone()
    centering.center_gradient(torch.optim.Adam(model.parameters()))
    layers.close()
    expected = outputs.grad.T @ (inputs - 10)
    is_shrunk = (expected.sum(1) / original.sum(1) - 0.5).abs() < 0.5
    assert is_shrunk.any()
    torch.testing.assert_close(model[0].weight.grad[is_shrunk], expected[is_shrunk], rtol=0, atol=1e-4)


def test_gradient_that_the_script_has_clipped_or_masked_is_not_reversed():
    model = create_model()
    layers, centering = create_centering(model, np.full(8, 10, "<f4").tobytes())
    model[0].weight.grad, model[0].bias.grad = torch.full((6, 8), 0.01), torch.ones(6)
    model[0].weight.grad[0, 0] = 0
    centering.center_gradient(torch.optim.Adam(model.parameters()))
    layers.close()
    assert model[0].weight.grad[0, 0] == 0 and model[0].weight.grad.min() > -1e-6 > model[0].weight.grad.max() - 0.002


@pytest.mark.parametrize("variant", ["plain", "no bias", "autocast", "checkpoint", "activation", "second layer"])
def test_mean_is_measured_only_if_batch_norm_reads_the_first_linear_layer(variant):
    middle_layers = {"activation": [nn.ReLU()], "second layer": [nn.Linear(6, 6)]}.get(variant, [])
    model, inputs = create_model(*middle_layers, has_bias=variant != "no bias"), create_batches(0)[0][0]
    layers, centering = create_centering(model)
    with torch.autocast("cpu", enabled=variant == "autocast"):
        outputs = checkpoint(model, inputs, use_reentrant=False) if variant == "checkpoint" else model(inputs)
    outputs.sum().backward()
    layers.close()
    expected = [] if middle_layers else inputs.mean(0).tolist()
    assert np.frombuffer(centering.own_mean, "<f4").tolist() == pytest.approx(expected, rel=0.01)


def test_measurement_does_not_advance_a_spectral_norm():
    model, inputs = create_model(), create_batches(0)[0][0]
    nn.utils.parametrizations.spectral_norm(model[0])
    expected = copy.deepcopy(model)
    expected(inputs)
    layers, _ = create_centering(model)
    model(inputs)
    layers.close()
    torch.testing.assert_close(model[0].state_dict(), expected[0].state_dict(), rtol=0, atol=0)


@pytest.mark.parametrize(
    ("optimizer_class", "shift"), [(torch.optim.Adam, 0), (torch.optim.Adam, 10.6), (torch.optim.SGD, 0)]
)
def test_mean_is_committed_only_for_uncentered_inputs_and_an_adaptive_optimizer(tmp_path, optimizer_class, shift):
    initial = create_model()

    def train_worker(index):
        model = copy.deepcopy(initial)
        optimizer = optimizer_class(model.parameters(), lr=0.001)
        with Worker(model, optimizer, cluster.config.path, index=index) as worker:
            for inputs, labels in worker.iterate(create_batches(index)):
                take_step(model, optimizer, (inputs - shift, labels))

    options = {"worker_count": 2, "rounds": 2, "local_steps": 4, "algorithm": AlgorithmSettings()}
    with start_cluster(tmp_path, initial, **options) as cluster:
        run_workers(train_worker, 2)
        mean = np.frombuffer(read_records(cluster)[-1].commit.batch_norm.input_mean, "<f4")
    is_expected = optimizer_class is torch.optim.Adam and not shift
    assert mean.tolist() == pytest.approx(([11.25] * 4 + [10] * 4) * is_expected, abs=1.5)
