"""Pretrained buffers that do not fit are measured anew, in whichever layer and step that shows. Others are kept."""

import copy

import pytest
import torch
from torch import nn

from pullpush.worker.torch.batch_norm import FleetBatchNorm

LOCAL_STEPS = 20
IMAGES = torch.randn(64, 3, 8, 8, generator=torch.Generator().manual_seed(0))
UNIT_IMAGES = 0.225 * IMAGES + 0.45


def create_backbone():
    torch.manual_seed(0)
    blocks = [
        nn.Sequential(nn.Conv2d(width, 16, 3, padding=1, padding_mode="circular"), nn.BatchNorm2d(16), nn.ReLU())
        for width in (3, 16, 16, 16)
    ]
    backbone = nn.Sequential(*blocks)
    torch.optim.swa_utils.update_bn([IMAGES] * 20, backbone)
    return backbone


@torch.no_grad()
def run_forward_passes(model, forward, round_count=4):
    """Calls `forward(step_index)` as a worker would whose learning rate is negligible."""
    batch_norm = FleetBatchNorm(model, LOCAL_STEPS)
    for round_number in range(1, round_count + 1):
        batch_norm.begin_round(round_number, 1e-9)
        step_count = 0
        while step_count < LOCAL_STEPS:
            forward((round_number - 1) * LOCAL_STEPS + step_count)
            step_count += 1
            if batch_norm.count_calibration_step():
                step_count = 0
            elif batch_norm.record_steps(step_count):
                batch_norm.begin_round(round_number, 1e-9)
                step_count = 0
        batch_norm.finish_round(step_count, outer_momentum=0)
    batch_norm.close()


def assert_buffers_fit(backbone, images):
    expected = copy.deepcopy(backbone)(images)
    torch.testing.assert_close(backbone.eval()(images), expected, rtol=0.05, atol=0.1)


@pytest.mark.parametrize("first_step", [3, 10, 19, 20, 50])
@pytest.mark.parametrize("images", [UNIT_IMAGES, 5 * IMAGES], ids=["unit-range", "scaled"])
def test_backbone_that_is_unfrozen_on_another_input_range(first_step, images):
    """WRONG-114"""
    backbone = create_backbone()
    expected = copy.deepcopy(backbone)(images)

    def forward(step_index):
        outputs = backbone.train(step_index >= first_step)(images)
        if backbone.training:
            torch.testing.assert_close(outputs, expected, rtol=0.05, atol=0.1)

    run_forward_passes(backbone, forward)
    assert_buffers_fit(backbone, images)


@pytest.mark.parametrize("first_step", [0, 10, 19, 20])
def test_backbone_keeps_its_function_on_a_skewed_shard(first_step):
    backbone = create_backbone()
    images = 0.85 * IMAGES + 0.25
    expected = copy.deepcopy(backbone).eval()(images)

    def forward(step_index):
        outputs = backbone.train(step_index >= first_step)(images)
        if step_index > first_step:
            torch.testing.assert_close(outputs, expected, rtol=0.01, atol=0.01)

    run_forward_passes(backbone, forward)
    torch.testing.assert_close(backbone.eval()(images), expected, rtol=0.01, atol=0.01)


@pytest.mark.parametrize("block_index", [1, 2, 3])
def test_convolution_with_new_and_smaller_weights(block_index):
    """WRONG-120"""
    backbone = create_backbone()
    nn.init.normal_(backbone[block_index][0].weight, std=0.02)
    run_forward_passes(backbone, lambda _: backbone(IMAGES))
    assert_buffers_fit(backbone, IMAGES)


def test_other_input_range_behind_a_frozen_stem():
    """WRONG-120"""
    backbone = create_backbone()
    backbone[0].eval()
    run_forward_passes(backbone, lambda _: backbone(UNIT_IMAGES))
    assert_buffers_fit(backbone, UNIT_IMAGES)


@pytest.mark.parametrize("is_compiled", [False, True])
def test_first_layer_is_the_one_that_runs_first(is_compiled):
    """WRONG-120"""
    backbone = create_backbone()
    torch.compiler.reset()
    forward = torch.compile(backbone, backend="aot_eager", fullgraph=True) if is_compiled else backbone
    run_forward_passes(backbone[::-1], lambda _: forward(IMAGES + 0.8))
    assert_buffers_fit(backbone, IMAGES + 0.8)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-120: one class also has a small deviation there")
def test_linear_layer_with_new_and_smaller_weights():
    torch.manual_seed(0)
    inputs = torch.randn(512, 16)
    model = nn.Sequential(*(nn.Sequential(nn.Linear(16, 16), nn.BatchNorm1d(16), nn.ReLU()) for _ in range(2)))
    torch.optim.swa_utils.update_bn([inputs] * 20, model)
    model[1][0].weight.data *= 0.3
    run_forward_passes(model, lambda _: model(inputs))
    assert_buffers_fit(model, inputs)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ACCURACY-60: a worker takes the drift for its skew")
def test_warm_start_removes_the_drift_of_the_buffers():
    backbone = create_backbone()
    backbone[2][1].running_var *= 0.7**2
    run_forward_passes(backbone, lambda _: backbone(IMAGES))
    assert_buffers_fit(backbone, IMAGES)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-246: such buffers are unstable at a high rate")
def test_export_whose_buffers_have_drifted_keeps_its_function():
    backbone = create_backbone()
    for (_, layer, _), output_size in zip(backbone, (1, 1.2, 1.5, 3.2), strict=True):
        layer.running_var /= output_size**2
        layer.weight.data /= output_size
    expected = copy.deepcopy(backbone).eval()(IMAGES)
    run_forward_passes(backbone, lambda _: backbone(IMAGES))
    torch.testing.assert_close(backbone.eval()(IMAGES), expected, rtol=0.01, atol=0.01)
