"""A batch that is far larger or smaller than the others harms neither the weights nor the BatchNorm buffers."""

import contextlib
from functools import partial

import msgspec
import pytest
import torch
from torch import nn

from harness.audited_runs import create_config
from harness.torch_training import (
    PLAIN_AVERAGE,
    create_batches,
    create_classifier,
    measure_accuracy,
    read_records,
    read_state_dict,
    run_workers,
    start_cluster,
    take_step,
)
from pullpush import Worker
from pullpush.worker.torch.batch_norm import FleetBatchNorm
from pullpush.worker.torch.batch_norm_control import BatchNormControl
from pullpush.worker.torch.gradient_clip import GradientClip
from tests.inspection.commands import read_json, run_command
from tests.pytorch.batch_norm_rounds import create_round, run_round

ALGORITHM = msgspec.structs.replace(PLAIN_AVERAGE, batch_norm="fleet")


@pytest.mark.parametrize("clip_gradients", [None, False])
def test_one_unscaled_batch_does_not_change_the_export_unless_the_clip_is_off(tmp_path, clip_gradients):
    """WRONG-240"""

    def train_worker(index):
        model = create_classifier()
        optimizer = torch.optim.SGD(model.parameters(), 0.01, 0.9)
        with Worker(model, optimizer, cluster.config.path, scheduler=lambda count: 0.5**count, index=index) as worker:
            for step, (inputs, labels) in enumerate(worker.iterate(create_batches(index))):
                factor = 1000 if (index, step) == (0, 50) else 1
                take_step(model, optimizer, (factor * inputs, labels))

    options = {"worker_count": 2, "rounds": 3, "local_steps": 20, "algorithm": ALGORITHM, "deadline_seconds": 600}
    with start_cluster(tmp_path, create_classifier(), clip_gradients=clip_gradients, **options) as cluster:
        run_workers(train_worker, 2)
        previous, final = read_state_dict(cluster, 2), read_state_dict(cluster)
        counts = [member.clipped_step_count for record in read_records(cluster) for member in record.sealed]
        status, text = read_json("status", cluster.config.path), run_command("status", cluster.config.path)
    change = (final["0.weight"] - previous["0.weight"]).abs().max()
    if clip_gradients is False:
        assert change > 1
        assert not any(counts)
        return
    assert change < 0.1
    assert (final["1.running_var"] / previous["1.running_var"]).max() < 2
    assert measure_accuracy(final) > 0.95
    assert counts == [0, 0, 0, 0, 1, 0]
    assert status["clipped_step_counts"] == {"0": 1}
    assert "#0 1" in text


@pytest.mark.parametrize("is_trained", [False, True])
@pytest.mark.parametrize("bad_step", [0, 1, 3, 5, 19])
@pytest.mark.parametrize(("scale", "shift"), [(0, 0), (1.6, 0), (1e15, 0), (1e30, 0), (1, 100)])
def test_one_batch_does_not_move_the_statistics(scale, shift, bad_step, is_trained):
    """Steps 0 to 3 of a trained layer are its calibration."""
    torch.manual_seed(0)
    layer = nn.BatchNorm1d(16)
    layer.running_var += 0.01 * is_trained
    batches = torch.randn(20, 512, 16)
    batches[bad_step] = scale * batches[bad_step] + shift
    batch_norm = FleetBatchNorm(layer, 20)
    report = run_round(batch_norm, layer, create_round(2, 20), lambda index: layer(batches[index]))
    batch_norm.close()
    assert any(report.callers)
    assert layer.running_mean.abs().max() < 0.25
    assert layer.running_var.log().abs().max() < 0.35


@pytest.mark.parametrize(
    ("create_batch", "expected_variance"),
    [
        (lambda index, batch: batch * (1000 if index > 20 else 1), 1e6),
        (lambda index, batch: batch * (10 if index % 2 else 1), 50),
        (lambda index, batch: batch * torch.tensor([30.0 * (index % 9 == 0), 1, 1, 1]), 100),
    ],
    ids=["lasting change", "alternating sources", "rare feature"],
)
def test_batches_that_are_no_single_outlier_are_averaged(create_batch, expected_variance):
    torch.manual_seed(0)
    layer = nn.BatchNorm1d(4)
    batch_norm = FleetBatchNorm(layer, 160)
    run_round(batch_norm, layer, create_round(1, 160), lambda index: layer(create_batch(index, torch.randn(512, 4))))
    batch_norm.close()
    assert layer.running_var[0].item() == pytest.approx(expected_variance, rel=0.3)


@pytest.mark.parametrize("is_sparse", [False, True])
def test_clip_compares_unscaled_norms_and_ignores_overflows(is_sparse):
    """A scaler gives a fused optimizer the scaled gradient, and its scale."""
    parameter = nn.Parameter(torch.zeros(1))
    optimizer = torch.optim.SGD([parameter], 1)
    clip = GradientClip(optimizer)

    def clip_gradient(value, scale):
        parameter.grad, optimizer.grad_scale = torch.tensor([value * scale]), torch.tensor(scale)
        parameter.grad = parameter.grad.to_sparse() if is_sparse else parameter.grad
        clip.clip_gradients()
        return parameter.grad.to_dense().item() / scale

    assert [clip_gradient(value, scale) for value, scale in ((0, 1.0), (2, 1.0), (2, 4096.0))] == [0, 2, 2]
    clip_gradient(torch.inf, 4096.0)
    assert clip.take_clipped_count() == 0
    assert clip_gradient(1000, 0.25) == pytest.approx(20)
    assert clip.take_clipped_count() == 1


def test_zero_gradients_do_not_lower_the_limit_of_the_clip():
    """WRONG-1105"""
    parameter = nn.Parameter(torch.zeros(1))
    clip = GradientClip(torch.optim.SGD([parameter], 1))
    for value in [1.0, *[0.0] * 200, 1.0]:
        parameter.grad = torch.tensor([value])
        clip.clip_gradients()
    assert parameter.grad == 1


@pytest.mark.parametrize("cause", ["loss", "inputs", "run of inputs"])
def test_rare_large_gradients_are_clipped_in_later_rounds_only_if_their_batches_are_outliers(tmp_path, cause):
    """WRONG-1105. Each round restarts from the exported state."""
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 8), nn.BatchNorm1d(8))
    optimizer = torch.optim.SGD(model.parameters(), 0)
    large_steps = range(25, 37) if cause == "run of inputs" else [25, 35]
    state = None
    for round_number in 1, 2, 3:
        with contextlib.closing(BatchNormControl(model, optimizer, create_config(tmp_path))) as control:
            if state:
                control.import_state(state)
            control.begin_round(create_round(round_number, 50), [0.0])
            for step_index in range(50):
                is_large = step_index in large_steps
                model(torch.randn(256, 4) * (100 if is_large and cause != "loss" else 1))
                model[1].bias.grad = torch.full([8], 1.0 if is_large else 1e-6)
                control.begin_step()
                control.review_batch(step_index + 1, True)
            clipped_count, state = control.finish_round(50)[1], control.export_state()
    assert clipped_count == (0 if cause == "loss" else len(large_steps))


def test_run_of_clipped_steps_hardly_raises_the_limit():
    """WRONG-1051"""
    parameter = nn.Parameter(torch.zeros(1))
    clip = GradientClip(torch.optim.SGD([parameter], 1))
    for value in [1.0, *[1e6] * 20]:
        parameter.grad = torch.tensor([value])
        clip.clip_gradients()
    assert parameter.grad < 40


@pytest.mark.parametrize(("local_steps", "bad_steps"), [(20, range(76, 80)), (20, range(80, 86)), (4, range(70, 80))])
@pytest.mark.parametrize(("scale", "shift"), [(255, 0), (1, 100)])
def test_several_bad_batches_of_one_worker_are_forgotten(scale, shift, local_steps, bad_steps):
    """WRONG-1051. At a low rate, the buffers follow only a small part of an ordinary change."""
    torch.manual_seed(0)
    layers = [nn.BatchNorm1d(16) for _ in range(2)]
    workers = [FleetBatchNorm(layer, local_steps) for layer in layers]

    def forward(index, first_step, step):
        inputs = torch.randn(512, 16)
        layers[index](scale * inputs + shift if index == 0 and first_step + step in bad_steps else inputs)

    for number, first_step in enumerate(range(0, 120, local_steps), 1):
        for index, batch_norm in enumerate(workers):
            current, rate = create_round(number, local_steps), 0.1 if first_step < 40 else 0.01
            run_round(batch_norm, layers[index], current, partial(forward, index, first_step), rate)
        midpoint = {name: (value + layers[1].state_dict()[name]) / 2 for name, value in layers[0].state_dict().items()}
        for layer in layers:
            layer.load_state_dict(midpoint)
    for batch_norm in workers:
        batch_norm.close()
    assert layers[0].running_mean.abs().max() < 0.25
    assert layers[0].running_var.log().abs().max() < 0.35
