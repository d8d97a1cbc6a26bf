"""Joining the layers' per-channel arithmetic changes no gradient, and a step needs few operators and no device wait."""

import contextlib
import copy
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn
from torch.profiler import profile
from torch.utils.checkpoint import checkpoint

from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import RunSettings
from pullpush.worker.torch import normalizer
from pullpush.worker.torch.batch_norm import FleetBatchNorm
from pullpush.worker.torch.batch_norm_averages import BatchAverages
from pullpush.worker.torch.batch_norm_control import BatchNormControl
from tests.pytorch.batch_norm_rounds import calibrate_on_batch, create_round


def create_blocks(count=3):
    torch.manual_seed(0)
    blocks = nn.Sequential(*(nn.Sequential(nn.Conv2d(3, 3, 1), nn.BatchNorm2d(3), nn.Tanh()) for _ in range(count)))
    for parameter in blocks.parameters():
        nn.init.uniform_(parameter, 0.3, 1)
    for _ in range(30):
        blocks(torch.randn(16, 3, 4, 4))
    return blocks


def backpropagate(outputs, **options):
    outputs.square().mean().backward(**options)


def skip_block(blocks, inputs):
    backpropagate(blocks[2](blocks[0](inputs)))


def use_separate_branches(blocks, inputs):
    backpropagate(blocks[0](inputs))
    backpropagate(blocks[1](inputs))


def differentiate_inputs_first(blocks, inputs):
    first, second = blocks[0](inputs), blocks[1](inputs)
    torch.autograd.grad(first.square().sum(), inputs)
    backpropagate(second)


def call_twice(blocks, inputs):
    backpropagate(blocks(inputs) + blocks(2 * inputs))


def backpropagate_twice(blocks, inputs):
    outputs = blocks(inputs)
    backpropagate(outputs, retain_graph=True)
    backpropagate(outputs)


def perturb_data_between_passes(blocks, inputs):
    backpropagate(blocks(inputs))
    blocks[2][1].weight.data.add_(1)
    backpropagate(blocks(inputs))


def keep_graph_across_passes(blocks, inputs):
    """The later passes have other factors, and may reuse the memory of all but the first."""
    outputs = blocks[0](inputs)
    for _ in range(4):
        blocks[0][1].weight.data.add_(1)
        backpropagate(blocks(inputs[:, :, 0, :, None]))
    blocks[0][1].weight.data.sub_(4)
    backpropagate(outputs)


def change_gain_within_pass(blocks, inputs):
    hidden = blocks[0](inputs)
    with torch.no_grad():
        blocks[1][1].weight.mul_(3)
    backpropagate(blocks[1](hidden))


def checkpoint_first_block(blocks, inputs):
    backpropagate(blocks[1:](checkpoint(blocks[0], inputs, use_reentrant=True)))


def checkpoint_each_block(blocks, inputs):
    for block in blocks:
        inputs = checkpoint(block, inputs, use_reentrant=False)
    backpropagate(inputs)


def freeze_gain(blocks, inputs):
    blocks[1][1].weight.requires_grad_(False)
    backpropagate(blocks(inputs))


def unfreeze_after_another_branch(blocks, inputs):
    blocks[1].requires_grad_(False)
    backpropagate(blocks[0](inputs))
    blocks[1].requires_grad_(True)
    backpropagate(blocks[1](inputs))


def penalize_gradients(blocks, inputs):
    loss = blocks[2](blocks[0](inputs)).square().mean()
    gradients = torch.autograd.grad(loss, [inputs, *blocks.parameters()], create_graph=True, allow_unused=True)
    assert [gradient is None for gradient in gradients] == [False] * 5 + [True] * 4 + [False] * 4
    sum(gradient.square().sum() for gradient in gradients if gradient is not None).backward()


def compute_gradients(function, image_size):
    blocks = create_blocks()
    inputs = 1 + 0.5 * torch.randn(8, 3, image_size, image_size)
    with contextlib.closing(FleetBatchNorm(blocks, 10)) as batch_norm:
        calibrate_on_batch(batch_norm, lambda: blocks(inputs))
        assert batch_norm.statistics.compute_coefficients()[1].max() > 0
        function(blocks, inputs.requires_grad_())
    return [inputs.grad, *(parameter.grad for parameter in blocks.parameters())]


@pytest.mark.parametrize("image_size", [4, 64])
@pytest.mark.parametrize(
    "function",
    [
        *(skip_block, use_separate_branches, differentiate_inputs_first, call_twice, backpropagate_twice),
        *(perturb_data_between_passes, change_gain_within_pass, checkpoint_first_block, checkpoint_each_block),
        *(freeze_gain, unfreeze_after_another_branch, penalize_gradients, keep_graph_across_passes),
    ],
)
def test_gradients_equal_those_of_plain_autograd(monkeypatch, function, image_size):
    gradients = compute_gradients(function, image_size)

    def call_plainly(*arguments):
        monkeypatch.setattr(normalizer, "_is_transforming", lambda: True)
        function(*arguments)

    torch.testing.assert_close(gradients, compute_gradients(call_plainly, image_size), rtol=1e-3, atol=1e-6)


def test_gradient_hook_of_a_skipped_layer_is_not_called():
    blocks, inputs = create_blocks(), torch.randn(8, 3, 4, 4)
    for parameter in blocks.parameters():
        parameter.register_hook(torch.ones_like)
    with contextlib.closing(FleetBatchNorm(blocks, 10)) as batch_norm:
        calibrate_on_batch(batch_norm, lambda: blocks(inputs))
        skip_block(blocks, inputs)
    assert blocks[1][1].weight.grad is None and blocks[2][1].weight.grad.tolist() == [1, 1, 1]


def test_step_that_writes_through_data_reaches_a_layer_that_was_not_called_before_it():
    blocks, inputs = create_blocks(), torch.randn(8, 3, 4, 4)
    config = SimpleNamespace(algorithm=AlgorithmSettings(), run=RunSettings(rounds=5, local_steps=10))
    with contextlib.closing(BatchNormControl(blocks, torch.optim.SGD(blocks.parameters(), 0.1), config)) as control:
        control.begin_round(create_round(2, 10), [0.1])
        blocks[0](inputs)
        blocks[1][1].weight.data.add_(1)
        control.record_step()
        torch.testing.assert_close(blocks[1](inputs), blocks[1](inputs))


@pytest.mark.parametrize("is_global", [False, True])
def test_hook_of_a_layer_is_called_and_changes_no_output(is_global):
    blocks, inputs = create_blocks(1), torch.randn(8, 3, 4, 4)
    layer, calls = blocks[0][1], []
    with contextlib.closing(FleetBatchNorm(blocks, 10)) as batch_norm:
        calibrate_on_batch(batch_norm, lambda: blocks(inputs))
        batch_count, expected = int(layer.num_batches_tracked), layer(inputs)
        register = nn.modules.module.register_module_forward_hook if is_global else layer.register_forward_hook
        with register(lambda module, *_: calls.append(module)):
            assert torch.equal(layer(inputs), expected)
        with pytest.raises(ValueError, match="expected 4D input"):
            layer(inputs[0])
    assert calls == [layer] and layer.num_batches_tracked == batch_count + 2


def test_calls_in_the_plain_form_and_eager_ones_enter_one_average(monkeypatch):
    def measure_moments(forms):
        blocks, inputs = create_blocks(), torch.randn(8, 3, 4, 4)
        with contextlib.closing(FleetBatchNorm(blocks, 10)) as batch_norm:
            batch_norm.begin_round(create_round(2, 10), 0.1)
            for index, is_plain in enumerate(forms):
                monkeypatch.setattr(normalizer, "_is_transforming", lambda is_plain=is_plain: is_plain)
                blocks(inputs + index)
            batch_norm.layers.finish_batch(True)
            return batch_norm.layers.averages.read_moments(accepts_outliers=True)

    for forms in (True, False, False), (True, True, True):
        torch.testing.assert_close(measure_moments(forms), measure_moments([False] * 3), rtol=1e-5, atol=1e-6)


def test_averages_do_not_depend_on_when_they_are_read():
    def measure_sums(read_interval):
        blocks, inputs = create_blocks(), torch.randn(21, 8, 3, 4, 4)
        with contextlib.closing(FleetBatchNorm(blocks, 100)) as batch_norm:
            batch_norm.begin_round(create_round(2, 100), 0.1)
            for index, batch in enumerate(inputs):
                blocks[: index % 4](batch * (100 if index == 7 else 1))
                batch_norm.layers.finish_batch(index > 2)
                if index % read_interval == 0:
                    batch_norm.layers.averages.read_moments()
            return batch_norm.export_state()

    np.testing.assert_equal(measure_sums(1), measure_sums(100))


def count_operators(function):
    with profile() as recording:
        function()
    counts = Counter()
    for event in recording.events():
        is_nested = event.cpu_parent is not None and event.cpu_parent.name.startswith("aten::")
        if event.name.startswith("aten::") and not is_nested and event.name not in ("aten::view", "aten::detach"):
            counts[event.name] += 1
    return counts


def test_each_layer_adds_two_operators_to_a_step():
    def count_added_operators(block_count):
        blocks, inputs = create_blocks(block_count), torch.randn(8, 3, 4, 4)
        plain = copy.deepcopy(blocks)
        with contextlib.closing(FleetBatchNorm(blocks, 10)) as batch_norm:
            calibrate_on_batch(batch_norm, lambda: blocks(inputs))
            batch_norm.layers.finish_batch(True)
            counts = count_operators(lambda: (backpropagate(blocks(inputs)), batch_norm.layers.finish_batch(True)))
        return counts.total() - count_operators(lambda: backpropagate(plain(inputs))).total()

    assert count_added_operators(13) - count_added_operators(3) == 2 * 10


def test_trained_layer_that_is_never_called_causes_no_read_in_each_step(monkeypatch):
    blocks, inputs = create_blocks(), torch.randn(8, 3, 4, 4)
    read_moments, reads = BatchAverages.read_moments, []
    monkeypatch.setattr(
        BatchAverages, "read_moments", lambda *values, **options: reads.append(0) or read_moments(*values, **options)
    )
    with contextlib.closing(FleetBatchNorm(blocks, 100)) as batch_norm:
        batch_norm.begin_round(create_round(2, 100), 0.1)
        for step_count in range(1, 101):
            blocks[:2](inputs)
            batch_norm.review_batch(step_count)
    assert 0 < len(reads) <= 100 // batch_norm.statistics.window
