"""WRONG-1050: a pass after which the loop restores the buffers stays out of the statistics."""

import contextlib
import copy

import pytest
import torch
from torch import nn

from pullpush import ConfigError
from pullpush.worker.torch.batch_norm import FleetBatchNorm
from tests.pytorch.batch_norm_rounds import create_round, run_round


@contextlib.contextmanager
def restore_state_dict(layer):
    state = copy.deepcopy(layer.state_dict())
    yield
    layer.load_state_dict(state)


@contextlib.contextmanager
def restore_data(layer):
    mean, variance = layer.running_mean.data.clone(), layer.running_var.data.clone()
    yield
    layer.running_mean.data.copy_(mean)
    layer.running_var.data = variance


def measure_mean(restore_buffers, is_first=False, interval=1, wrap=lambda layer: layer):
    """Every `interval` steps, a second pass has a mean of 1, which is no outlier."""
    torch.manual_seed(0)
    layer = nn.BatchNorm1d(4)
    forward = wrap(layer)

    def take_step(step_index):
        if not is_first:
            forward(torch.randn(4096, 4))
        if step_index % interval == interval - 1:
            with restore_buffers(layer):
                forward(1 + torch.randn(4096, 4))
        if is_first:
            forward(torch.randn(4096, 4))

    with contextlib.closing(FleetBatchNorm(layer, 60)) as batch_norm:
        run_round(batch_norm, layer, create_round(1, 60), take_step)
    return layer.running_mean.mean()


@pytest.mark.parametrize("interval", [1, 2])
@pytest.mark.parametrize("is_first", [False, True])
@pytest.mark.parametrize("restore_buffers", [restore_state_dict, restore_data])
def test_pass_after_which_the_loop_restores_the_buffers_is_not_measured(restore_buffers, is_first, interval):
    assert measure_mean(restore_buffers, is_first, interval).abs() < 0.05


def test_second_pass_without_a_restoration_is_measured():
    assert measure_mean(contextlib.nullcontext) > 0.4


def compile_layer(layer):
    return torch.compile(lambda inputs: layer(inputs), backend="eager")


NO_COUNTER = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="WRONG-1050: the counter is not restored"
)


@pytest.mark.parametrize("restore_buffers", [restore_state_dict, pytest.param(restore_data, marks=NO_COUNTER)])
def test_compiled_pass_after_which_the_loop_restores_the_buffers_is_refused(restore_buffers):
    with pytest.raises(ConfigError, match="restored the buffers of a compiled BatchNorm layer"):
        measure_mean(restore_buffers, wrap=compile_layer)


def test_second_compiled_pass_without_a_restoration_is_measured():
    assert measure_mean(contextlib.nullcontext, wrap=compile_layer) > 0.4
